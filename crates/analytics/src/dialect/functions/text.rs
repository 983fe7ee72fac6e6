//! Functions of text and bytes. Places count characters, from 1.

use super::built;
use crate::dialect::advice;
use crate::dialect::binder::{Call, Value, exprs, parts};
use crate::dialect::casts::Mode;
use crate::dialect::kernel::{MAX_TEXT_BYTES, computed};
use crate::dialect::overloads::Overload;
use crate::dialect::types::Type;
use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use datafusion::common::utils::datafusion_strsim::levenshtein;
use datafusion::common::{Result, exec_datafusion_err, exec_err};
use datafusion::functions::{crypto, string};
use datafusion::logical_expr::{Expr, lit, when};

/// The time that `levenshtein` takes is the product of two lengths.
const MAX_DISTANCE_BYTES: usize = 10_000;

pub fn all() -> Vec<Overload> {
    let computed = computed! {
        "||"(a: Text, b: Text) -> Text = [a, b].concat();
        "||"(a: Blob, b: Blob) -> Blob = [a, b].concat();
        "length"(text: Text) -> Bigint = length(text);
        "length"(bytes: Blob) -> Bigint = bytes.len() as i64;
        "octet_length"(text: Text) -> Bigint = text.len() as i64;
        "octet_length"(bytes: Blob) -> Bigint = bytes.len() as i64;
        "bit_length"(text: Text) -> Bigint = 8 * text.len() as i64;
        "lower"(text: Text) -> Text = text.chars().map(lower).collect::<String>();
        "upper"(text: Text) -> Text = text.chars().map(upper).collect::<String>();
        "initcap"(text: Text) -> Text = {
            let before = [' '].into_iter().chain(text.chars());
            text.chars().zip(before).map(|(it, before)| if before.is_alphanumeric() { lower(it) } else { upper(it) }).collect::<String>()
        };
        "substr"(text: Text, from: Bigint) -> Text = part(text, from, i64::MAX).to_owned();
        "substr"(text: Text, from: Bigint, count: Bigint) -> Text = match count {
            ..0 => return exec_err!("a substring can't have a negative length"),
            _ => part(text, from, from.saturating_add(count)).to_owned(),
        };
        "left"(text: Text, n: Bigint) -> Text = part(text, 1, n.saturating_add(if n < 0 { length(text) + 1 } else { 1 })).to_owned();
        "right"(text: Text, n: Bigint) -> Text = part(text, if n < 0 { 1 } else { length(text) + 1 }.saturating_sub(n), i64::MAX).to_owned();
        "OVERLAY"(text: Text, new: Text, from: Bigint, count: Bigint) -> Text = match from {
            ..1 => return exec_err!("overlay counts from 1"),
            _ => [part(text, 1, from), new, part(text, from.saturating_add(count), i64::MAX)].concat(),
        };
        "strpos"(text: Text, sought: Text) -> Bigint = text.find(sought).map_or(0, |at| length(&text[..at]) + 1);
        "starts_with"(text: Text, start: Text) -> Boolean = text.starts_with(start);
        "ends_with"(text: Text, end: Text) -> Boolean = text.ends_with(end);
        "contains"(text: Text, sought: Text) -> Boolean = text.contains(sought);
        "btrim"(text: Text, set: Text) -> Text = text.trim_matches(|it| set.contains(it)).to_owned();
        "ltrim"(text: Text, set: Text) -> Text = text.trim_start_matches(|it| set.contains(it)).to_owned();
        "rtrim"(text: Text, set: Text) -> Text = text.trim_end_matches(|it| set.contains(it)).to_owned();
        "lpad"(text: Text, width: Bigint, fill: Text) -> Text = padding(text, width, fill)? + part(text, 1, width.saturating_add(1));
        "rpad"(text: Text, width: Bigint, fill: Text) -> Text = [part(text, 1, width.saturating_add(1)), &padding(text, width, fill)?].concat();
        "repeat"(text: Text, times: Bigint) -> Text = {
            let times = usize::try_from(times).unwrap_or(0);
            may_grow_to(text.len().saturating_mul(times))?;
            text.repeat(times)
        };
        "replace"(text: Text, old: Text, new: Text) -> Text = match old {
            "" => text.to_owned(),
            _ => {
                may_grow_to(new.len().saturating_sub(old.len()) * text.matches(old).count())?;
                text.replace(old, new)
            }
        };
        "translate"(text: Text, old: Text, new: Text) -> Text = {
            let swap = |letter| old.chars().position(|it| it == letter).map_or(Some(letter), |at| new.chars().nth(at));
            text.chars().filter_map(swap).collect::<String>()
        };
        "reverse"(text: Text) -> Text = text.chars().rev().collect::<String>();
        "split_part"(text: Text, separator: Text, n: Bigint) -> Text = {
            let all: Vec<_> = if separator.is_empty() { vec![text] } else { text.split(separator).collect() };
            let place = match n {
                0 => return exec_err!("split_part counts from 1, or back from -1"),
                1.. => n - 1,
                _ => all.len() as i64 + n,
            };
            usize::try_from(place).ok().and_then(|it| all.get(it)).map_or_else(String::new, |it| (*it).into())
        };
        "ascii"(text: Text) -> Bigint = text.chars().next().map_or(0, |it| i64::from(u32::from(it)));
        "chr"(code: Bigint) -> Text = {
            let letter = u32::try_from(code).ok().and_then(char::from_u32);
            letter.ok_or_else(|| exec_datafusion_err!("no character has the code {code}"))?.to_string()
        };
        "to_hex"(n: Bigint) -> Text = format!("{n:x}");
        "levenshtein"(a: Text, b: Text) -> Bigint = match a.len().max(b.len()) {
            ..=MAX_DISTANCE_BYTES => levenshtein(a, b) as i64,
            _ => return exec_err!("levenshtein takes at most {MAX_DISTANCE_BYTES} bytes"),
        };
        "encode"(bytes: Blob, format: Text) -> Text = match is_hex(format)? {
            true => hex::encode(bytes),
            false => bytes.chunks(57).map(|it| BASE64_STANDARD.encode(it) + if it.len() == 57 { "\n" } else { "" }).collect(),
        };
        "decode"(text: Text, format: Text) -> Blob = {
            let digits: String = text.split_ascii_whitespace().collect();
            let bytes = if is_hex(format)? { hex::decode(digits).ok() } else { BASE64_STANDARD.decode(digits).ok() };
            bytes.ok_or_else(|| advice::unreadable(text, format))?
        };
        "BYTES"(text: Text) -> Blob = text.as_bytes().to_vec();
    };
    let built = built! {
        "||"(Text, Any) = joined;
        "||"(Any, Text) = joined;
        "char_length" | "character_length"(Text) = |call, values| call.to("length", exprs(values));
        "instr"(Text, Text) = |call, values| call.to("strpos", exprs(values));
        "btrim" | "ltrim" | "rtrim"(Text) = with_space;
        "lpad" | "rpad"(Text, Bigint) = with_space;
        "OVERLAY"(Text, Text, Bigint) = |call, values| {
            let [text, new, from] = parts(values);
            call.to("OVERLAY", [text, new.clone(), from, call.to("length", [new])?])
        };
        "md5"(Text) = digest;
        "md5" | "sha224" | "sha256" | "sha384" | "sha512"(Blob) = digest;
        "sha224" | "sha256" | "sha384" | "sha512"(Text) = digest;
        "encode"(Text, Text) = |call, values| {
            let [text, format] = parts(values);
            call.to("encode", [call.to("BYTES", [text])?, format])
        };
    };
    let repeating = built! {
        "concat"(Any) = |call, values| Ok(string::concat().call(written(call, values)?));
        "concat_ws"(Text, Any) = |call, values| Ok(string::concat_ws().call(written(call, values)?));
    };
    computed
        .into_iter()
        .chain(built)
        .chain(repeating.into_iter().map(Overload::repeating))
        .collect()
}

fn with_space(call: &Call, values: Vec<Value>) -> Result<Expr> {
    call.to(call.name, exprs(values).into_iter().chain([lit(" ")]))
}

fn digest(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let function = crypto::functions().into_iter().find(|it| it.name() == call.name);
    Ok(function.expect("DataFusion has each of these").call(exprs(values)))
}

fn as_text(call: &Call, value: Value) -> Result<Expr> {
    match value.of {
        Type::Mixed if !call.is_blend(&value) => Err(advice::no_overload(call.name, &[value])),
        _ => Ok(call.cast(value, &Type::Text.data_type(), Mode::Implicit)?.expr),
    }
}

fn joined(call: &Call, values: Vec<Value>) -> Result<Expr> {
    if values.iter().any(|it| matches!(it.of, Type::Json | Type::Jsonb | Type::Array)) {
        return Err(advice::no_overload("||", &values));
    }
    call.to("||", values.into_iter().map(|it| as_text(call, it)).collect::<Result<Vec<_>>>()?)
}

/// As a reply would spell them, where a boolean is one letter.
fn written(call: &Call, values: Vec<Value>) -> Result<Vec<Expr>> {
    let text = |value: Value| match value.of {
        Type::Boolean => {
            let truth = call.passed_as(value, Type::Boolean)?.expr;
            as_text(call, call.value(when(truth.clone(), lit("t")).when(!truth, lit("f")).end()?)?)
        }
        _ => as_text(call, value),
    };
    values.into_iter().map(text).collect()
}

fn is_hex(format: &str) -> Result<bool> {
    match &*format.to_ascii_lowercase() {
        "hex" => Ok(true),
        "base64" => Ok(false),
        _ => exec_err!("the formats are 'hex' and 'base64', not '{format:.100}'"),
    }
}

pub fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// The characters from one place up to another, which is left out.
pub fn part(text: &str, from: i64, to: i64) -> &str {
    let offset =
        |text: &str, n: i64| text.char_indices().nth(n as usize).map_or(text.len(), |it| it.0);
    let from = from.max(1);
    let rest = &text[offset(text, from - 1)..];
    &rest[..offset(rest, to.max(from) - from)]
}

/// A letter whose other case is several letters, as that of ß is, stays as it is.
fn upper(letter: char) -> char {
    let mut upper = letter.to_uppercase();
    if upper.len() == 1 { upper.next().unwrap_or(letter) } else { letter }
}

pub fn lower(letter: char) -> char {
    letter.to_lowercase().next().unwrap_or(letter)
}

pub fn may_grow_to(bytes: usize) -> Result<()> {
    if bytes > MAX_TEXT_BYTES {
        exec_err!("a function may make text of at most 16 MiB")
    } else {
        Ok(())
    }
}

fn padding(text: &str, width: i64, fill: &str) -> Result<String> {
    let missing = usize::try_from(width.saturating_sub(length(text))).unwrap_or(0);
    may_grow_to(missing)?;
    Ok(fill.chars().cycle().take(missing).collect())
}
