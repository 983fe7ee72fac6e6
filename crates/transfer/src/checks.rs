//! Tells whether rows that met a table's `CHECK`s may break those that it has now.

use std::collections::BTreeMap;
use tidewater_schema::sql::Tokens;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, ColumnDefinition, TableDefinition};
use tidewater_schema::sql::tokens::Span;

#[derive(PartialEq)]
struct Check {
    text: String,
    /// The affinity, collation and formula of each column that it reads, itself or through another.
    columns: BTreeMap<String, (Affinity, [Option<String>; 2])>,
}

/// Takes two `CREATE TABLE`s.
pub fn has_new_check(now: &str, then: &str) -> bool {
    now != then && {
        let had = checks(then);
        checks(now).iter().any(|it| !had.contains(it))
    }
}

fn checks(sql: &str) -> Vec<Check> {
    let tokens = Tokens::new(sql);
    let table = TableDefinition::new(&tokens);
    let name = |at: usize| tokens.name(at).to_ascii_lowercase();
    let by_name = BTreeMap::from_iter(table.columns.iter().map(|it| (name(it.span.start), it)));
    let meaning = |column: &ColumnDefinition| {
        let end = column.clauses.first().map_or(column.span.end, |(_, clause)| clause.start);
        let words = Vec::from_iter((column.span.start + 1..end).map(|at| tokens.word(at)));
        let text = |kind| Some(tokens.text(column.clause(kind)?).to_owned());
        let clauses = [ClauseKind::Collate, ClauseKind::Generated].map(text);
        (Affinity::of(&words.join(" "), table.strict), clauses)
    };
    let check = |span: Span| {
        let (mut unread, mut columns) = (Vec::from_iter(span.clone()), BTreeMap::new());
        while let Some(name) = unread.pop().map(name) {
            if let Some(column) = by_name.get(&name)
                && columns.insert(name, meaning(column)).is_none()
            {
                unread.extend(column.clause(ClauseKind::Generated).into_iter().flatten());
            }
        }
        Check { text: tokens.text(span).into(), columns }
    };
    let opens = tokens.all().filter(|at| tokens.follows(*at, &["CHECK"]));
    opens.map(|at| check(tokens.inside(at))).collect()
}
