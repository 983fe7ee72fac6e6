//! A generated column that is kept for older versions must not fail the writes of those that dropped it.

use crate::names::INTERNAL;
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

/// The template of a formula that reads NULL from each column which should hold JSON, and doesn't.
pub fn lenient(formula: &str) -> String {
    let tokens = Tokens::new(formula);
    let mut edits = Edits::new(&tokens);
    let is_reader = |at: usize| {
        let name = tokens.name(at).to_ascii_lowercase();
        let rest = name.strip_prefix("jsonb").or(name.strip_prefix("json"));
        rest.is_some_and(|it| READERS.contains(&it))
    };
    for at in tokens.all().filter(|at| tokens.name(*at).starts_with(INTERNAL)) {
        let is_operand =
            tokens.is_any(at + 1, &["->", "->>"]) && !tokens.follows(at, &["->", "->>", "||"]);
        let is_argument =
            tokens.follows(at, &["("]) && tokens.is_any(at + 1, &[",", ")"]) && is_reader(at - 2);
        if is_operand || is_argument {
            // With these flags it takes all that the functions do: JSON5 and JSONB.
            let test = format!(" CASE WHEN json_valid({}, 6) THEN ", tokens.word(at));
            edits.surround(at..at + 1, test, " END ");
        }
    }
    if edits.is_empty() { formula.to_owned() } else { edits.apply(tokens.all()) }
}
