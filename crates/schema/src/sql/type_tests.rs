//! SQL that looks at the form of a retyped column's values. What weeds out those of the wrong type
//! must spare those that merely predate it, and what converts them must find them.

use super::tokens::Span;
use super::{Edits, Tokens, quote};

const ON_TEXT: [&str; 7] = ["||", "->", "->>", "LIKE", "GLOB", "REGEXP", "MATCH"];

/// Whether nothing in a statement could tell `'007'` from 7: it has no operator on text, and calls no
/// function but to fill NULLs.
pub fn only_copies(sql: &str) -> bool {
    const NO_CALLS: [&str; 13] = [
        "AND", "AS", "EXISTS", "FROM", "IN", "JOIN", "NOT", "OR", "SELECT", "VALUES", "WHERE",
        "coalesce", "ifnull",
    ];
    let tokens = Tokens::new(sql);
    let is_call = |at| {
        let is_name = tokens.is_identifier(at) || tokens.word(at).starts_with(char::is_alphabetic);
        is_name
            && tokens.is(at + 1, "(")
            && !tokens.is_any(at, &NO_CALLS)
            && !tokens.follows(at, &["INTO"])
    };
    !tokens.all().any(|at| tokens.is_any(at, &ON_TEXT) || is_call(at))
}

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

/// An expression that takes these quoted names in their declared types wherever it would take them as
/// written. Comparisons stay as they are, to keep the columns' affinities and collations.
pub fn converting(expression: &str, columns: &[&str]) -> String {
    const NO_CALLS: [&str; 12] = [
        "AND", "BETWEEN", "CASE", "CHECK", "IN", "IS", "NOT", "OR", "WHEN", "max", "min", "nullif",
    ];
    let tokens = Tokens::new(expression);
    let mut edits = Edits::new(&tokens);
    for at in tokens.all().filter(|at| columns.contains(&tokens.word(*at))) {
        let open = (1..at).rfind(|open| tokens.is(*open, "(") && tokens.after(*open) > at);
        let is_call = open.is_some_and(|open| {
            tokens.word(open - 1).starts_with(char::is_alphabetic)
                && !tokens.follows(open, &NO_CALLS)
        });
        let is_whole = tokens.follows(at, &["(", ","]) && tokens.is_any(at + 1, &[")", ",", "AS"]);
        let is_result = tokens.follows(at, &["THEN", "ELSE"])
            && tokens.is_any(at + 1, &["WHEN", "ELSE", "END"]);
        let next = at + 1 + usize::from(tokens.is(at + 1, "NOT"));
        let is_text = tokens.follows(at, &ON_TEXT) || tokens.is_any(next, &ON_TEXT);
        if (is_call && is_whole) || is_result || is_text {
            edits.surround(at..at + 1, "nullif(", ", NULL)");
        }
    }
    if edits.is_empty() { expression.to_owned() } else { edits.apply(tokens.all()) }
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
pub fn converts(tokens: &Tokens, column: &str) -> bool {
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
