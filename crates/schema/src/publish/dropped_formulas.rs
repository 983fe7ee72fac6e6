//! A generated column that is kept for older versions must not fail the writes of those that dropped it.

use crate::names::INTERNAL;
use crate::sql::tokens::Span;
use crate::sql::{Edits, Tokens};

/// Those that parse their first argument, less the `json` or `jsonb` that begins their names.
const READERS: [&str; 11] = [
    "",
    "_array_length",
    "_array_insert",
    "_extract",
    "_insert",
    "_patch",
    "_pretty",
    "_remove",
    "_replace",
    "_set",
    "_type",
];

/// Each one repeats its operand, so this bounds the growth of a formula that nests them.
const MOST_GUARDS: usize = 64;
const GUARD: [&str; 3] = ["CASE", "WHEN", "json_valid"];
/// They bind more tightly than any other operator with two operands, and from the left.
const CHAINING: [&str; 3] = ["->", "->>", "||"];

/// The template of a formula that reads NULL from each value which should be JSON, and isn't.
pub fn lenient(formula: &str) -> String {
    let all = std::iter::successors(Some(formula.to_owned()), |it| with_one_more_guard(it));
    all.take(1 + MOST_GUARDS).last().expect("the first is there")
}

fn with_one_more_guard(formula: &str) -> Option<String> {
    let tokens = Tokens::new(formula);
    let needs_one = |value: &Span| {
        let is_guarded = tokens.eat(&mut { value.start }, &GUARD)
            && start_of_operand(&tokens, value.end) == value.start;
        !is_guarded && value.clone().any(|at| tokens.name(at).starts_with(INTERNAL))
    };
    // An inner value is guarded before the guard of an outer one repeats it.
    let parsed = tokens.all().filter_map(|at| parsed_at(&tokens, at));
    let value = parsed.filter(needs_one).min_by_key(|it| it.end)?;
    // With these flags it takes all that the functions do: JSON5 and JSONB.
    let test = format!(" {}({}, 6) THEN ", GUARD.join(" "), tokens.text(value.clone()));
    let mut edits = Edits::new(&tokens);
    edits.surround(value, test, " END ");
    Some(edits.apply(tokens.all()))
}

/// The value that a function or an operator here parses, unless that is sure to be JSON.
fn parsed_at(tokens: &Tokens, at: usize) -> Option<Span> {
    let name = tokens.name(at).to_ascii_lowercase();
    let rest = name.strip_prefix("jsonb").or(name.strip_prefix("json"));
    if rest.is_some_and(|it| READERS.contains(&it)) && tokens.is(at + 1, "(") {
        return tokens.list(tokens.inside(at + 1)).into_iter().next();
    }
    let mut start = tokens.is_any(at, &CHAINING[..2]).then(|| start_of_operand(tokens, at))?;
    (!tokens.follows(start, &["->"])).then_some(())?;
    while tokens.follows(start, &CHAINING) || tokens.follows(start, &["COLLATE"]) {
        start = start_of_operand(tokens, start - 1);
    }
    Some(start..at)
}

/// Where the name, call, `CASE` or expression in parentheses begins that comes before `end`.
fn start_of_operand(tokens: &Tokens, end: usize) -> usize {
    const NO_CALLS: [&str; 15] = [
        "AND", "AS", "BETWEEN", "CASE", "ELSE", "ESCAPE", "FROM", "GLOB", "IN", "IS", "LIKE",
        "NOT", "OR", "THEN", "WHEN",
    ];
    let mut depth = 0;
    let is_start = |at: &usize| {
        depth += i32::from(tokens.is_any(*at, &[")", "END"]))
            - i32::from(tokens.is_any(*at, &["(", "CASE"]));
        depth <= 0
    };
    let start = (0..end).rfind(is_start).unwrap_or_default();
    let is_name = |at| tokens.is_identifier(at) || tokens.word(at).starts_with(char::is_alphabetic);
    let is_call = tokens.is(start, "(")
        && start > 0
        && is_name(start - 1)
        && !tokens.follows(start, &NO_CALLS);
    start - usize::from(is_call)
}
