//! Keeps the names of the result columns that repeat a dropped column. Each would take its hidden name,
//! and `*` would then leave it out of its view or subquery.

use crate::names::HIDDEN;
use crate::sql::tokens::Span;
use crate::sql::{Edits, Tokens, mentions, quote};
use crate::text::Rename;

const AFTER_RESULTS: [&str; 8] =
    ["FROM", "WHERE", "GROUP", "ORDER", "LIMIT", "UNION", "INTERSECT", "EXCEPT"];

/// `sql` has been through `renames`. `None` if it also reads a column that has taken such a name, which
/// the alias would get in the way of.
pub fn named(sql: &str, renames: &[Rename]) -> Option<String> {
    let tokens = Tokens::new(sql);
    let (mut edits, columns) = (Edits::new(&tokens), || renames.iter().filter(|it| it.is_column));
    for select in tokens.all().filter(|at| tokens.is(*at, "SELECT")) {
        let first = select + 1 + usize::from(tokens.is_any(select + 1, &["DISTINCT", "ALL"]));
        let ends = |at| tokens.is_any(at, &AFTER_RESULTS) && !tokens.follows(at, &["DISTINCT"]);
        for result in tokens.list(tokens.until(first, ends)) {
            let hidden = repeated(&tokens, result.clone()).filter(|it| it.starts_with(HIDDEN));
            let Some(Rename { from, .. }) = columns().find(|it| Some(&it.to) == hidden.as_ref())
            else {
                continue;
            };
            if columns().any(|it| it.to.eq_ignore_ascii_case(from)) && mentions(sql, from) {
                return None;
            }
            edits.surround(result, "", format!(" AS {}", quote(from)));
        }
    }
    Some(edits.apply(tokens.all()))
}

/// The column that SQLite names a result after.
fn repeated(tokens: &Tokens, mut result: Span) -> Option<String> {
    while result.len() > 2 {
        if tokens.is(result.end - 2, "COLLATE") {
            result.end -= 2;
        } else if tokens.after(result.start) == result.end {
            result = tokens.inside(result.start);
        } else if tokens.is(result.start + 1, ".") {
            result.start += 2;
        } else {
            break;
        }
    }
    (result.len() == 1).then(|| tokens.name(result.start))
}
