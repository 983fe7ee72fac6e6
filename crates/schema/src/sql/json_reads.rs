//! Keeps a formula from failing on a column that should hold JSON, and doesn't.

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

/// The formula, which reads NULL in place of each column that it parses and that fails its `test`.
pub fn guarded(
    formula: &str,
    is_column: impl Fn(&str) -> bool,
    test: impl Fn(&str) -> String,
) -> String {
    let tokens = Tokens::new(formula);
    let mut edits = Edits::new(&tokens);
    let is_reader = |at: usize| {
        let name = tokens.name(at).to_ascii_lowercase();
        let rest = name.strip_prefix("jsonb").or(name.strip_prefix("json"));
        rest.is_some_and(|it| READERS.contains(&it))
    };
    for at in tokens.all().filter(|at| !tokens.is_literal(*at) && is_column(&tokens.name(*at))) {
        let is_operand =
            tokens.is_any(at + 1, &["->", "->>"]) && !tokens.follows(at, &["->", "->>", "||"]);
        let is_argument =
            tokens.follows(at, &["("]) && tokens.is_any(at + 1, &[",", ")"]) && is_reader(at - 2);
        if is_operand || is_argument {
            let test = format!(" CASE WHEN {} THEN ", test(tokens.word(at)));
            edits.surround(at..at + 1, test, " END ");
        }
    }
    if edits.is_empty() { formula.to_owned() } else { edits.apply(tokens.all()) }
}
