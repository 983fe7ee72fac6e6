//! Tells where a migration copies values to, by the names in its text.

use crate::sql::insert::Insert;
use crate::sql::{Tokens, mentions};
use tidewater_model::schema::{Column, Table};

/// A table, or one of its columns, by name.
pub type Named = (String, Option<String>);

enum Filled {
    Table(String),
    Columns(Vec<String>),
}

impl Filled {
    /// What a statement fills from anything with one of these names. An `UPDATE` counts only if it is
    /// of the table `updated`.
    fn by(sql: &str, names: &[&str], updated: Option<&str>) -> Option<Self> {
        let tokens = Tokens::new(sql);
        let is_read = |from: usize| {
            names.iter().any(|name| (from..tokens.all().end).any(|at| tokens.names(at, name)))
        };
        if let Some((name, _)) = filled_table(&tokens).filter(|(_, source)| is_read(*source)) {
            return Some(Self::Table(name));
        }
        let set = tokens.level(tokens.all()).find(|at| tokens.is(*at, "SET"))?;
        // A value may also be chosen by the rows that the statement picks.
        (mentions(tokens.text(0..set), updated?) && is_read(set)).then(|| {
            let assignments = tokens.list(tokens.until(set + 1, |at| tokens.is(at, "WHERE")));
            let targets = assignments.iter().flat_map(|it| it.start..tokens.after(it.start));
            Self::Columns(targets.map(|at| tokens.name(at)).collect())
        })
    }
}

/// The table that an `INSERT … SELECT` or a `CREATE TABLE … AS` fills, and where its query starts.
fn filled_table(tokens: &Tokens) -> Option<(String, usize)> {
    let from = tokens.all().find(|at| tokens.is(*at, "FROM"))?;
    let is_table = tokens.is(0, "CREATE") && (1..3).any(|at| tokens.is(at, "TABLE"));
    let made = tokens.level(2..from).find(|at| is_table && tokens.is(at + 1, "AS"));
    match Insert::of(tokens) {
        Some(insert) if insert.source.start < from => Some((insert.table, insert.source.start)),
        Some(insert) => Some((insert.table, from)),
        None => made.map(|at| (tokens.name(at), at + 1)),
    }
}

/// Takes the holders of some values through one statement.
pub fn follow(holders: &mut Vec<Named>, sql: &str) {
    let (tokens, mut at) = (Tokens::new(sql), 0);
    let is = |name: &String, other: &str| name.eq_ignore_ascii_case(other);
    if tokens.eat(&mut at, &["DROP", "TABLE"]) {
        tokens.eat(&mut at, &["IF", "EXISTS"]);
        let table = tokens.eat_name(&mut at);
        holders.retain(|it| !is(&it.0, &table));
    } else if tokens.eat(&mut at, &["ALTER", "TABLE"]) {
        let table = tokens.eat_name(&mut at);
        let of_table = holders.iter_mut().filter(|it| is(&it.0, &table));
        if tokens.eat(&mut at, &["RENAME", "TO"]) {
            return of_table.for_each(|it| it.0 = tokens.name(at));
        }
        let (verb, at) = (at, at + 1 + usize::from(tokens.is(at + 1, "COLUMN")));
        let is_it = |it: &Named| it.1.as_ref().is_some_and(|column| tokens.names(at, column));
        if tokens.is(verb, "RENAME") {
            of_table.filter(|it| is_it(it)).for_each(|it| it.1 = Some(tokens.name(at + 2)));
        } else if tokens.is(verb, "DROP") {
            holders.retain(|it| !(is(&it.0, &table) && is_it(it)));
        }
    } else {
        let names = Vec::from_iter(holders.iter().map(|it| it.1.as_deref().unwrap_or(&it.0)));
        let updated = holders.iter().find(|it| it.1.is_some()).map(|it| it.0.clone());
        match (Filled::by(sql, &names, updated.as_deref()), updated) {
            (Some(Filled::Table(table)), _) => holders.push((table, None)),
            (Some(Filled::Columns(columns)), Some(table)) => {
                holders.extend(columns.into_iter().map(|column| (table.clone(), Some(column))));
            }
            _ => {}
        }
    }
}

pub fn follow_file(holders: &mut Vec<Named>, sql: &str) {
    let tokens = Tokens::new(sql);
    tokens.statements().into_iter().for_each(|statement| follow(holders, tokens.text(statement)));
}

pub fn named<'a>(table: &'a Table, name: &str) -> Option<&'a Column> {
    table.columns.iter().find(|column| column.name.eq_ignore_ascii_case(name))
}
