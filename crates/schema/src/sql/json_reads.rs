//! Keeps a formula from failing on a value that should be JSON, and isn't.

use super::tokens::Span;
use super::{Edits, Tokens};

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

/// Each one repeats its value, so this bounds the growth of a formula that nests them.
const MOST_GUARDS: usize = 64;
/// They bind more tightly than any other operator with two operands, and from the left.
const CHAINING: [&str; 3] = ["->", "->>", "||"];

/// The formula, which reads NULL in place of each value that it parses, that comes from a column, and that
/// fails its `test`. A value that has such a guard already gets no other.
pub fn guarded(
    formula: &str,
    is_column: impl Fn(&str) -> bool,
    test: impl Fn(&str) -> String,
) -> String {
    let with_one_more = |formula: &String| {
        let tokens = Tokens::new(formula);
        let opening = |value: Span| format!("CASE WHEN {} THEN ", test(tokens.text(value)));
        let needs_one = |value: &Span| {
            let mut results = value.clone().filter(|at| tokens.follows(*at, &["THEN"]));
            let is_guard =
                |at| tokens.text(value.start..at) == opening(at..value.end - 1).trim_end();
            value.clone().any(|at| !tokens.is_literal(at) && is_column(&tokens.name(at)))
                && !results.any(is_guard)
        };
        // An inner value is guarded before the guard of an outer one repeats it.
        let parsed = tokens.all().filter_map(|at| parsed_at(&tokens, at));
        let value = parsed.filter(needs_one).min_by_key(|it| it.end)?;
        let mut edits = Edits::new(&tokens);
        edits.surround(value.clone(), format!(" {}", opening(value)), " END ");
        Some(edits.apply(tokens.all()))
    };
    let all = std::iter::successors(Some(formula.to_owned()), with_one_more);
    all.take(1 + MOST_GUARDS).last().expect("the first is there")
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
