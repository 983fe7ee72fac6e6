//! `LIKE`, `SIMILAR TO` and regular expressions.
//!
//! PostgreSQL's patterns are translated for the `regex` crates. Those take the first alternative
//! that matches, and PostgreSQL the longest, so the longest match is sought separately.

use super::built;
use super::text::{length, may_grow_to, part};
use crate::dialect::binder::{Call, Value, exprs, parts};
use crate::dialect::kernel::computed;
use crate::dialect::overloads::Overload;
use datafusion::common::{Result, exec_datafusion_err, exec_err};
use datafusion::logical_expr::{Expr, lit};
use regex_automata::meta::Regex;
use regex_automata::util::captures::Captures;
use regex_automata::{Anchored, Input, MatchKind};
use std::cell::RefCell;
use std::rc::Rc;

/// How many compiled patterns each thread keeps.
const KEPT_PATTERNS: usize = 16;

pub fn all() -> Vec<Overload> {
    let built = built! {
        "~~"(Text, Text) = like;
        "~~*"(Text, Text) = |call, values| {
            let [text, pattern] = parts(values);
            call.to("~~", [call.to("lower", [text])?, call.to("lower", [pattern])?])
        };
        "~"(Text, Text) = |call, values| call.to("regexp_like", exprs(values));
        "~*"(Text, Text) = |call, values| call.to("regexp_like", exprs(values).into_iter().chain([lit("i")]));
        "regexp_like" | "regexp_match" | "regexp_split_to_array"(Text, Text) = without_flags;
        "regexp_replace"(Text, Text, Text) = without_flags;
        "substring"(Text, Bigint) = |call, values| call.to("substr", exprs(values));
        "regexp_count"(Text, Text, Bigint) = without_flags;
        "regexp_count" | "regexp_instr" | "regexp_substr"(Text, Text) =
            |call, values| call.to(call.name, exprs(values).into_iter().chain([lit(1i64)]));
    };
    let computed = computed! {
        "ESCAPE"(pattern: Text, escape: Text) -> Text = like_pattern(pattern, escape)?;
        "SIMILAR"(pattern: Text, escape: Text) -> Text = similar_pattern(pattern, escape)?;
        "regexp_like"(text: Text, pattern: Text, flags: Text) -> Boolean = Pattern::of(pattern, flags)?.first.is_match(text);
        "regexp_match"(text: Text, pattern: Text, flags: Text) -> Array =
            Pattern::of(pattern, flags)?.find(text, 0).map(|found| groups(&found, text));
        "substring"(text: Text, pattern: Text) -> Text =
            Pattern::of(pattern, "")?.find(text, 0).and_then(|found| groups(&found, text).swap_remove(0));
        "regexp_substr"(text: Text, pattern: Text, from: Bigint) -> Text =
            Pattern::of(pattern, "")?.all(text, start(text, from)?).next().map(|it| text[span(&it)].to_owned());
        "regexp_instr"(text: Text, pattern: Text, from: Bigint) -> Bigint =
            Pattern::of(pattern, "")?.all(text, start(text, from)?).next().map_or(0, |it| length(&text[..span(&it).start]) + 1);
        "regexp_count"(text: Text, pattern: Text, from: Bigint, flags: Text) -> Bigint =
            Pattern::of(pattern, flags)?.all(text, start(text, from)?).count() as i64;
        "regexp_replace"(text: Text, pattern: Text, new: Text, flags: Text) -> Text = replace(text, pattern, new, flags)?;
        "regexp_split_to_array"(text: Text, pattern: Text, flags: Text) -> Array = {
            let (mut pieces, mut done) = (Vec::new(), 0);
            for found in Pattern::of(pattern, flags)?.all(text, 0).map(|it| span(&it)) {
                if found.start < text.len() && found.end > done {
                    pieces.push(Some(text[done..found.start].to_owned()));
                    done = found.end;
                }
            }
            pieces.push(Some(text[done..].to_owned()));
            pieces
        };
    };
    built.into_iter().chain(computed).collect()
}

fn like(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let [text, pattern] = parts(values);
    Ok(text.like(call.to("ESCAPE", [pattern, lit("\\")])?))
}

fn without_flags(call: &Call, values: Vec<Value>) -> Result<Expr> {
    call.to(call.name, exprs(values).into_iter().chain([lit("")]))
}

/// A pattern's characters, each with whether it was escaped.
fn unescaped(pattern: &str, escape: &str) -> Result<Vec<(char, bool)>> {
    if length(escape) > 1 {
        return exec_err!("an ESCAPE is one character");
    }
    let (mut all, mut letters) = (Vec::new(), pattern.chars());
    while let Some(letter) = letters.next() {
        all.push(match escape.starts_with(letter) {
            true => (
                letters
                    .next()
                    .ok_or_else(|| exec_datafusion_err!("a pattern can't end with its escape"))?,
                true,
            ),
            false => (letter, false),
        });
    }
    Ok(all)
}

/// The same pattern with a backslash for its escape, and only where one is needed.
pub fn like_pattern(pattern: &str, escape: &str) -> Result<String> {
    let mut out = String::new();
    for (letter, is_escaped) in unescaped(pattern, escape)? {
        if letter == '\\' || (is_escaped && "%_".contains(letter)) {
            out.push('\\');
        }
        out.push(letter);
    }
    Ok(out)
}

fn similar_pattern(pattern: &str, escape: &str) -> Result<String> {
    let (mut out, mut in_set) = (String::from("^(?:"), false);
    for (letter, is_escaped) in unescaped(pattern, escape)? {
        match letter {
            _ if is_escaped || letter == '\\' => out.extend(['\\', letter]),
            _ if in_set => {
                in_set = letter != ']' || out.ends_with(':');
                out.push(letter);
            }
            '%' => out.push_str(".*"),
            '_' => out.push('.'),
            '.' | '^' | '$' => out.extend(['\\', letter]),
            _ => {
                in_set = letter == '[';
                out.push(letter);
            }
        }
    }
    Ok(out + ")$")
}

struct Pattern {
    key: (String, String),
    first: Regex,
    /// For a pattern whose first match may not be its longest: a search that goes on to the longest,
    /// and one that must reach the end of its text.
    longest: Option<[Regex; 2]>,
}

thread_local!(static COMPILED: RefCell<Vec<Rc<Pattern>>> = const { RefCell::new(Vec::new()) });

impl Pattern {
    fn of(pattern: &str, flags: &str) -> Result<Rc<Self>> {
        COMPILED.with_borrow_mut(|kept| {
            if let Some(found) = kept.iter().find(|it| it.key.0 == pattern && it.key.1 == flags) {
                return Ok(found.clone());
            }
            let compiled = Rc::new(Self::compile(pattern, flags)?);
            kept.truncate(KEPT_PATTERNS - 1);
            kept.insert(0, compiled.clone());
            Ok(compiled)
        })
    }

    fn compile(pattern: &str, flags: &str) -> Result<Self> {
        if let Some(flag) = flags.chars().find(|it| !"ic".contains(*it)) {
            return exec_err!("'{flag}' is not a flag here: there are i, c and regexp_replace's g");
        }
        let (source, is_lazy) = translate(pattern, flags.ends_with('i'))?;
        let source = format!("(?s{}:{source})", if flags.ends_with('i') { "i" } else { "" });
        let build = |source: &str, kind| {
            Regex::builder().configure(Regex::config().match_kind(kind)).build(source).map_err(|_| {
                exec_datafusion_err!("'{pattern:.100}' is not a regular expression, or looks ahead or behind, or is too large")
            })
        };
        let first = build(&source, MatchKind::LeftmostFirst)?;
        let longest = match is_lazy {
            true => None,
            false => Some([
                build(&source, MatchKind::All)?,
                build(&format!("{source}\\z"), MatchKind::LeftmostFirst)?,
            ]),
        };
        Ok(Self { key: (pattern.into(), flags.into()), first, longest })
    }

    fn find(&self, text: &str, from: usize) -> Option<Captures> {
        let mut found = self.first.create_captures();
        self.first.search_captures(&Input::new(text).range(from..), &mut found);
        let first = found.get_match()?;
        let here = |text| Input::new(text).range(first.start()..).anchored(Anchored::Yes);
        if let Some([longest, whole]) = &self.longest
            && let Some(end) = longest.search_half(&here(text)).map(|it| it.offset())
            && end > first.end()
        {
            found = whole.create_captures();
            whole.search_captures(&here(&text[..end]), &mut found);
        }
        found.is_match().then_some(found)
    }

    fn all(self: Rc<Self>, text: &str, mut from: usize) -> impl Iterator<Item = Captures> {
        std::iter::from_fn(move || {
            let found = (from <= text.len()).then(|| self.find(text, from))??;
            let span = span(&found);
            let step = text[span.end..].chars().next().map_or(1, char::len_utf8);
            from = span.end + if span.is_empty() { step } else { 0 };
            Some(found)
        })
    }
}

/// Also says whether the whole pattern prefers short matches, which its first quantifier decides.
fn translate(pattern: &str, ignores_case: bool) -> Result<(String, bool)> {
    let (mut out, mut letters, mut in_set) = (String::new(), pattern.chars().peekable(), false);
    let mut greeds = Vec::new();
    while let Some(letter) = letters.next() {
        match letter {
            '\\' => match letters.next() {
                Some('y') => out.push_str("\\b"),
                Some('Y') => out.push_str("\\B"),
                Some('m') => out.push_str("\\b{start}"),
                Some('M') => out.push_str("\\b{end}"),
                Some('Z') => out.push_str("\\z"),
                Some('d') => out.push_str("[0-9]"),
                Some('D') => out.push_str("[^0-9]"),
                Some(same @ ('A' | 's' | 'S' | 'w' | 'W' | 'n' | 'r' | 't' | 'f' | 'v' | 'u')) => {
                    out.extend(['\\', same])
                }
                Some(sign) if !sign.is_ascii_alphanumeric() => {
                    out += &format!("\\x{{{:x}}}", u32::from(sign))
                }
                other => {
                    let other = other.unwrap_or(' ');
                    return exec_err!(
                        "a regular expression can't have \\{other} here. A word's edge is \\y"
                    );
                }
            },
            '[' if in_set && letters.peek() == Some(&':') => {
                let name: String = letters.by_ref().take_while(|it| *it != ']').collect();
                out += &match &*name {
                    ":alpha:" => "\\p{Alphabetic}".into(),
                    ":upper:" | ":lower:" if ignores_case => "\\p{Alphabetic}".into(),
                    ":alnum:" => "\\p{Alphabetic}0-9".into(),
                    ":upper:" => "\\p{Uppercase}".into(),
                    ":lower:" => "\\p{Lowercase}".into(),
                    ":space:" => "\\s".into(),
                    ":punct:" => "[^\\p{Alphabetic}\\p{Nd}\\s\\p{Cc}\\p{Cn}]".into(),
                    ":digit:" | ":xdigit:" | ":blank:" => format!("[{name}]"),
                    _ => return exec_err!("a regular expression can't have [{name:.100}] here"),
                };
            }
            '[' | '&' | '~' if in_set => out.extend(['\\', letter]),
            '[' => {
                out.push('[');
                out.extend(letters.next_if_eq(&'^'));
                out.extend(letters.next_if_eq(&']'));
                in_set = true;
            }
            _ if in_set => {
                in_set = letter != ']';
                out.push(letter);
            }
            '{' if !letters.peek().is_some_and(char::is_ascii_digit) => out.push_str("\\{"),
            '*' | '+' | '?' | '}' if !out.ends_with('(') => {
                let lazy = letters.next_if_eq(&'?');
                greeds.push(lazy.is_none());
                out.extend([letter].into_iter().chain(lazy));
            }
            _ => out.push(letter),
        }
    }
    let is_lazy = greeds.contains(&false);
    if is_lazy && (greeds.contains(&true) || pattern.contains('|')) {
        return exec_err!(
            "a pattern can't mix a lazy quantifier with greedy ones or |: use a set such as [^,]*"
        );
    }
    Ok((out, is_lazy))
}

fn span(found: &Captures) -> std::ops::Range<usize> {
    found.get_match().map_or(0..0, |it| it.range())
}

/// What each group matched, or the whole match if there is no group.
fn groups(found: &Captures, text: &str) -> Vec<Option<String>> {
    let all = found.iter().skip(usize::from(found.group_len() > 1));
    all.map(|group| group.map(|it| text[it].to_owned())).collect()
}

fn start(text: &str, from: i64) -> Result<usize> {
    match from {
        ..1 => exec_err!("a search starts at 1 or later"),
        _ => Ok(part(text, 1, from).len() + usize::from(from > length(text) + 1)),
    }
}

fn replace(text: &str, pattern: &str, new: &str, flags: &str) -> Result<String> {
    let most = if flags.contains('g') { usize::MAX } else { 1 };
    let (mut out, mut done) = (String::new(), 0);
    for found in Pattern::of(pattern, &flags.replace('g', ""))?.all(text, 0).take(most) {
        out += &text[done..span(&found).start];
        done = span(&found).end;
        let mut letters = new.chars().peekable();
        while let Some(letter) = letters.next() {
            match letters.next_if(|next| letter == '\\' && "123456789&\\".contains(*next)) {
                None | Some('\\') => out.push(letter),
                Some(group) => {
                    out += found
                        .get_group(group.to_digit(10).unwrap_or(0) as usize)
                        .map_or("", |it| &text[it])
                }
            }
            may_grow_to(out.len().saturating_sub(text.len()))?;
        }
    }
    Ok(out + &text[done..])
}
