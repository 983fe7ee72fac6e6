//! What SQLite can tell of a statement that uses rows, from an empty database.

use super::Mistake;
use crate::sql::insert::Insert;
use crate::sql::{Tokens, cause, commas, quote, rowid_name};
use crate::storage::{TreeKey, key_of};
use rusqlite::Connection;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_DQS_DML;
use tidewater_model::schema::{Schema, Table};

/// Compiles it, and says whether it writes.
pub fn check(connection: &Connection, sql: &str) -> Result<bool, Mistake> {
    let statement = connection.prepare(sql)?;
    let (parameters, writes) = (statement.parameter_count(), !statement.readonly());
    drop(statement);
    if parameters > 0 {
        return Err(Mistake::new("a migration has no parameters: write the value in"));
    }
    match name_taken_for_text(connection, sql)? {
        Some(name) => Err(Mistake::new(format!(
            "no such column: {name}. SQLite would take it for text: leave a new column out of a \
             copy, and put text in single quotes"
        ))),
        None => Ok(writes),
    }
}

/// SQLite reads a double-quoted name that matches no column as a string. drizzle-kit selects a new
/// column from the old table when it rebuilds one, which would store that name in every row.
fn name_taken_for_text(connection: &Connection, sql: &str) -> rusqlite::Result<Option<String>> {
    connection.set_db_config(SQLITE_DBCONFIG_DQS_DML, false)?;
    let complaint = connection.prepare(sql).err().map(|error| cause(&error));
    connection.set_db_config(SQLITE_DBCONFIG_DQS_DML, true)?;
    let name = complaint.and_then(|it| Some(quote(it.split_once('"')?.1.rsplit_once('"')?.0)));
    // A trigger that the statement fires may have such strings, and can't be changed here.
    Ok(name.filter(|name| sql.contains(name)))
}

/// Whether it inserts a row though every table is empty, as a `SELECT` with an aggregate does.
pub fn inserts_from_nothing(connection: &Connection, tokens: &Tokens) -> bool {
    let Some(insert) = Insert::of(tokens) else { return false };
    let with = tokens.until(0, |at| tokens.is_any(at, &["INSERT", "REPLACE"]));
    let select = format!("{} SELECT 1 FROM ({})", tokens.text(with), tokens.text(insert.source));
    connection.prepare(&select).and_then(|mut select| select.exists([])).unwrap_or(true)
}

/// SQLite runs `INSERT INTO a SELECT * FROM b` between like tables as a transfer of records, in
/// order of rowid, and keeps their rowids if `a` has an index and is empty. A hidden column would
/// stop it from doing so. This is the statement that gives the same rowids regardless.
pub fn transfer(connection: &Connection, schema: &Schema, tokens: &Tokens) -> Option<String> {
    let insert = Insert::of(tokens)?;
    let mut at = insert.source.start;
    tokens.eat(&mut at, &["SELECT", "*", "FROM"]).then_some(())?;
    let from = schema.table_named(&tokens.eat_name(&mut at))?;
    let to = schema.table_named(&insert.table).filter(|to| key_of(to) == TreeKey::Rowid)?;
    let mut program = connection.prepare(&format!("EXPLAIN {}", tokens.sql)).ok()?;
    let opcodes = program.query_map([], |row| row.get::<_, String>(1)).ok()?;
    let trees = opcodes.flatten().filter(|opcode| opcode == "RowData").count();
    let ordinary = |table: &Table| {
        commas(table.columns.iter().filter(|c| c.generated.is_none()).map(|c| quote(&c.name)))
    };
    let rowid = |table: &Table| rowid_name(table.columns.iter().map(|c| c.name.as_str()));
    let (mut columns, mut values) = (ordinary(to), ordinary(from));
    if trees > 1 {
        columns += &format!(", {}", rowid(to)?);
        values +=
            &format!(", iif(EXISTS (SELECT 1 FROM {}), NULL, {})", quote(&to.name), rowid(from)?);
    }
    let (head, from) = (tokens.text(0..insert.column_list.start), quote(&from.name));
    (trees > 0).then(|| format!("{head}({columns}) SELECT {values} FROM {from} NOT INDEXED"))
}
