//! Makes `typeof` in a migration give the type that SQLite would have stored in a retyped column,
//! so that a statement which weeds out values of the wrong type spares those that merely predate it.

use super::tokens::Span;
use super::{Edits, Tokens};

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
