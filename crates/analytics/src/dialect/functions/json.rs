//! Takes values out of JSON. `json` keeps its text as written, and a cast to `jsonb` tidies it.

use super::built;
use crate::dialect::advice;
use crate::dialect::binder::{Call, Value, exprs, parts};
use crate::dialect::kernel::{Batch, Operand, computed, held};
use crate::dialect::overloads::Overload;
use crate::dialect::types::Type;
use crate::mixed::MixedBuilder;
use datafusion::arrow::array::ArrayRef;
use datafusion::common::{Result, exec_datafusion_err, exec_err};
use datafusion::logical_expr::{Expr, lit, when};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use tidewater_schema::from_sqlite;

/// Tidying reads a value once for each level that it lies under.
const MAX_DEPTH: usize = 100;

pub fn all() -> Vec<Overload> {
    let computed = computed! {
        "->"(json: Json, key: Text) -> Json = member(json, key).map(String::from);
        "->"(json: Json, place: Bigint) -> Json = element(json, place).map(String::from);
        "#>"(json: Json, path: Array) -> Json = at_path(json, path).map(String::from);
        "->"(json: Jsonb, key: Text) -> Jsonb = member(json, key).map(String::from);
        // Its scalar is an array of one.
        "->"(json: Jsonb, place: Bigint) -> Jsonb = match json.starts_with(['[', '{']) {
            true => element(json, place),
            false => matches!(place, 0 | -1).then_some(json),
        }.map(String::from);
        "#>"(json: Jsonb, path: Array) -> Jsonb = at_path(json, path).map(String::from);
        "UNQUOTE"(json: Json) -> Text = match json.trim_ascii() {
            "null" => None,
            other if other.starts_with('"') => Some(serde_json::from_str(other).map_err(|_| advice::unreadable(other, "text"))?),
            other => Some(other.to_owned()),
        };
        "?"(json: Json, key: Text) -> Boolean = {
            let is_key = |it: &str| serde_json::from_str::<String>(it).is_ok_and(|it| it == key);
            member(json, key).is_some() || is_key(json) || elements(json).into_iter().flatten().any(is_key)
        };
        "json_typeof"(json: Json) -> Text = String::from(match json.trim_ascii().bytes().next() {
            Some(b'{') => "object",
            Some(b'[') => "array",
            Some(b'"') => "string",
            Some(b't' | b'f') => "boolean",
            Some(b'n') => "null",
            _ => "number",
        });
        "json_array_length"(json: Json) -> Bigint =
            elements(json).ok_or_else(|| advice::unreadable(json, "a JSON array"))?.len() as i64;
        "json_valid"(text: Text) -> Boolean = checked(text).is_ok();
    };
    let built = built! {
        "->>"(Json, Text) = unquoted;
        "->>"(Json, Bigint) = unquoted;
        "->>"(Jsonb, Text) = unquoted;
        "->>"(Jsonb, Bigint) = unquoted;
        "#>>"(Json, Array) = unquoted;
        "->" | "->>"(Text, Text) = by_key_or_path;
        "jsonb_typeof" | "jsonb_array_length"(Json) = |call, values| call.to(&call.name.replace("jsonb", "json"), exprs(values));
    };
    let repeating = built! {
        "json_extract_path" | "json_extract_path_text" | "jsonb_extract_path_text"(Json, Text) = along_path;
        "jsonb_extract_path"(Jsonb, Text) = along_path;
    };
    let by_path = [
        Overload::computed("json_extract", &[Type::Text; 2], Type::Mixed, |batch| {
            in_sqlite(batch, "SELECT json_extract(?1, ?2)")
        }),
        Overload::computed("AT PATH", &[Type::Text; 2], Type::Mixed, |batch| {
            in_sqlite(batch, "SELECT ?1 -> ?2")
        }),
    ];
    computed
        .into_iter()
        .chain(built)
        .chain(repeating.into_iter().map(Overload::repeating))
        .chain(by_path)
        .collect()
}

fn along_path(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let mut path = exprs(values);
    let json = path.remove(0);
    call.to(if call.name.ends_with("text") { "#>>" } else { "#>" }, [json, call.to("ARRAY", path)?])
}

fn unquoted(call: &Call, values: Vec<Value>) -> Result<Expr> {
    call.to("UNQUOTE", [call.to(&call.name[..2], exprs(values))?])
}

/// On text, which PostgreSQL wouldn't take, a key that begins with `$` is a path, as in SQLite.
fn by_key_or_path(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let is_path = values[1].text().map(|it| it.starts_with('$'));
    let [text, key] = parts(values);
    let as_json = |text| call.passed_as(call.value(text)?, Type::Json).map(|it| it.expr);
    let at_path =
        || as_json(call.to("as_text", [call.to("AT PATH", [text.clone(), key.clone()])?])?);
    let at_key = || call.to("->", [as_json(text.clone())?, key.clone()]);
    let json = match is_path {
        Some(true) => at_path()?,
        Some(false) => at_key()?,
        None => when(call.to("starts_with", [key.clone(), lit("$")])?, at_path()?)
            .otherwise(at_key()?)?,
    };
    if call.name == "->" { Ok(json) } else { call.to("UNQUOTE", [json]) }
}

/// SQLite's paths are left to SQLite, so that they give what a home would.
fn in_sqlite(batch: &Batch, sql: &str) -> Result<ArrayRef> {
    let failed = |error: rusqlite::Error| {
        exec_datafusion_err!("{error}: json_valid(c) tells which values are JSON")
    };
    let [texts, paths] = [0, 1].map(|place| Operand::<held::Text>::new(batch.columns.get(place)));
    let connection = rusqlite::Connection::open_in_memory().map_err(failed)?;
    let (mut statement, mut values) =
        (connection.prepare(sql).map_err(failed)?, MixedBuilder::default());
    for row in 0..batch.rows {
        let keep = |found: &rusqlite::Row| found.get_ref(0).map(|it| values.push(from_sqlite(it)));
        statement.query_row([texts.get(row), paths.get(row)], keep).map_err(failed)?;
    }
    Ok(values.finish())
}

pub fn is_extraction(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.name().starts_with("json_extract("))
}

pub fn checked(text: &str) -> Result<String> {
    serde_json::from_str::<&RawValue>(text).map_err(|_| advice::unreadable(text, "JSON"))?;
    Ok(text.into())
}

pub fn as_jsonb(text: &str) -> Result<String> {
    tidied(checked(text)?.trim_ascii(), MAX_DEPTH)
}

fn at_path<'a>(json: &'a str, path: Vec<Option<&str>>) -> Option<&'a str> {
    let step =
        |json, key: Option<&str>| member(json, key?).or_else(|| element(json, key?.parse().ok()?));
    path.into_iter().try_fold(json, step)
}

fn members(json: &str) -> Option<BTreeMap<String, &RawValue>> {
    serde_json::from_str(json).ok()
}

fn member<'a>(json: &'a str, key: &str) -> Option<&'a str> {
    members(json)?.remove(key).map(RawValue::get)
}

fn elements(json: &str) -> Option<Vec<&str>> {
    Some(
        serde_json::from_str::<Vec<&RawValue>>(json).ok()?.into_iter().map(RawValue::get).collect(),
    )
}

/// From 0, or back from -1.
fn element(json: &str, place: i64) -> Option<&str> {
    let all = elements(json)?;
    all.get(usize::try_from(if place < 0 { all.len() as i64 + place } else { place }).ok()?)
        .copied()
}

/// As PostgreSQL writes a `jsonb`: shorter keys first, and a space after each comma and colon.
fn tidied(json: &str, depth: usize) -> Result<String> {
    let Some(depth) = depth.checked_sub(1) else {
        return exec_err!("a jsonb may nest at most {MAX_DEPTH} deep: cast it to json");
    };
    let quoted = |text: String| serde_json::Value::from(text).to_string();
    if let Some(members) = members(json) {
        let mut members: Vec<_> = members.into_iter().collect();
        members.sort_by_key(|it| it.0.len());
        let all = members
            .into_iter()
            .map(|(key, it)| Ok(format!("{}: {}", quoted(key), tidied(it.get(), depth)?)));
        Ok(format!("{{{}}}", all.collect::<Result<Vec<_>>>()?.join(", ")))
    } else if let Some(elements) = elements(json) {
        let all = elements.into_iter().map(|it| tidied(it, depth));
        Ok(format!("[{}]", all.collect::<Result<Vec<_>>>()?.join(", ")))
    } else if json.starts_with('"') {
        serde_json::from_str(json).map(quoted).map_err(|_| advice::unreadable(json, "text"))
    } else if json.contains(['e', 'E']) && json.ends_with(|it: char| it.is_ascii_digit()) {
        Ok(super::numerics::parse(json)?.to_plain_string())
    } else {
        Ok(json.into())
    }
}
