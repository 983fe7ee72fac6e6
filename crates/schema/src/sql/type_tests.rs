//! `typeof` of a retyped column in a migration. A statement that weeds out values of the wrong type
//! must spare those that merely predate it, and one that converts them must find them.

use super::tokens::Span;
use super::{Edits, Tokens, quote};

/// `nullif` gives a retyped column's value in its declared type, and any other value as it is.
pub fn by_declared_type(sql: &str) -> String {
    let tokens = Tokens::new(sql);
    let mut edits = Edits::new(&tokens);
    for at in tokens.all().filter(|at| tokens.names(*at, "typeof") && tokens.is(at + 1, "(")) {
        let argument = tokens.inside(at + 1);
        if !tokens.follows(at, &["INTO"]) && !converts(&tokens, &tokens.name(argument.end - 1)) {
            edits.surround(argument, "nullif(", ", NULL)");
        }
    }
    edits.apply(tokens.all())
}

/// If `sql` only converts `column` where it has some type, this statement empties the column
/// `written` in each row that had that type as written. Those rows then stay converted.
pub fn settling(sql: &str, table: &str, column: &str, written: &str) -> Option<String> {
    let tokens = Tokens::new(sql);
    let mut name = if tokens.is(1, "OR") { 3 } else { 1 };
    (tokens.eat_name(&mut name).eq_ignore_ascii_case(table) && converts(&tokens, column))
        .then_some(())?;
    let find = |word| tokens.level(tokens.all()).find(|at| tokens.is(*at, word));
    let filter = tokens.until(find("WHERE")? + 1, |at| tokens.is(at, "RETURNING"));
    let (mut edits, written) = (Edits::new(&tokens), quote(written));
    for at in filter.clone().filter(|at| tokens.names(*at, "typeof") && tokens.is(at + 1, "(")) {
        let argument = tokens.inside(at + 1);
        if tokens.names(argument.end - 1, column) {
            edits.surround(argument, format!("coalesce({written}, "), ")");
        }
    }
    let head = tokens.text(0..find("SET")?);
    (!edits.is_empty()).then(|| {
        format!("{head} SET {written} = NULL WHERE {written} NOTNULL AND ({})", edits.apply(filter))
    })
}

/// Whether this is an `UPDATE` that only converts the column, and so looks for what was written.
fn converts(tokens: &Tokens, column: &str) -> bool {
    let Some(set) = tokens.level(tokens.all()).find(|at| tokens.is(*at, "SET")) else {
        return false;
    };
    let assignments = tokens.list(tokens.until(set + 1, |at| tokens.is(at, "WHERE")));
    let is_conversion = |Span { start, end }: &Span| {
        let value = start + 2;
        let is_cast = tokens.is(value, "CAST") && tokens.after(value + 1) == *end;
        let mut source = if is_cast { value + 2 } else { value };
        tokens.names(*start, &tokens.eat_name(&mut source))
            && if is_cast { tokens.is(source, "AS") } else { source == *end }
    };
    tokens.is(0, "UPDATE")
        && assignments.iter().all(is_conversion)
        && assignments.iter().any(|assignment| tokens.names(assignment.start, column))
}
