//! A migration's temporary tables. They are SQLite's own, unless one holds a table's rows while
//! that is rebuilt: only an ordinary table can take over an id and hidden columns.

use super::Mistake;
use crate::sql::insert::Insert;
use crate::sql::tokens::Span;
use crate::sql::{Edits, Tokens};
use rusqlite::Connection;
use tidewater_model::schema::Schema;

/// The name and the definition of each temporary table and index.
pub fn definitions(connection: &Connection) -> rusqlite::Result<Vec<(String, String)>> {
    let select =
        "SELECT name, sql FROM temp.sqlite_schema WHERE sql NOTNULL AND name NOT GLOB 'sqlite_*'";
    connection.prepare_cached(select)?.query_map([], |row| row.try_into())?.collect()
}

/// The statement that makes one of the [`definitions`] again.
pub fn making(sql: &str) -> String {
    match sql.strip_prefix("CREATE TABLE") {
        Some(rest) => format!("CREATE TEMP TABLE{rest}"),
        None => sql.to_owned(),
    }
}

pub fn check(definitions: &[(String, String)], schema: &Schema) -> Result<(), Mistake> {
    for (name, sql) in definitions {
        if !Tokens::new(sql).is_any(1, &["TABLE", "INDEX", "UNIQUE"]) {
            return Err(Mistake::new(format!(
                "only a table or its index can be temporary here: make {name} without TEMP, and \
                 drop it at the end"
            )));
        }
        let is_object = schema.objects.iter().any(|it| it.name.eq_ignore_ascii_case(name));
        if is_object || schema.table_named(name).is_some() {
            return Err(Mistake::new(format!(
                "the temporary {name} would hide the app's {name}: choose another name"
            )));
        }
    }
    Ok(())
}

/// Whether the statements in `later` drop another table, and then insert from this one.
pub fn carries_rows(name: &str, tokens: &Tokens, later: &[Span]) -> bool {
    let names_it = |statement: &Span| statement.clone().any(|at| tokens.names(at, name));
    let drops_other =
        |it: &&Span| tokens.eat(&mut { it.start }, &["DROP", "TABLE"]) && !names_it(it);
    let drops_it = |it: &&Span| tokens.is(it.start, "DROP") && tokens.names(it.end - 1, name);
    later
        .iter()
        .take_while(|statement| !drops_it(statement))
        .skip_while(|statement| !drops_other(statement))
        .any(|statement| {
            let inserts =
                |at| Insert::at(tokens, at).is_some_and(|it| !it.table.eq_ignore_ascii_case(name));
            names_it(statement) && tokens.level(statement.clone()).any(inserts)
        })
}

/// The statement with `main.` for `temp.` before each of these tables.
pub fn in_main(tokens: &Tokens, tables: &[String]) -> String {
    let mut edits = Edits::new(tokens);
    for at in tokens.all().filter(|at| tokens.names(*at, "temp") && tokens.is(at + 1, ".")) {
        let is_index = tokens.is(0, "CREATE") && tokens.is(at + 3, "ON");
        if tables.iter().any(|table| tokens.names(at + if is_index { 4 } else { 2 }, table)) {
            edits.replace(at..at + 1, "main");
        }
    }
    edits.apply(tokens.all())
}
