//! libSQL's `ALTER TABLE t ALTER COLUMN c TO c TYPE …`, which drizzle-kit sends, on own tables.
//!
//! The column's definition is replaced, and every row is written again: so each takes the new
//! affinity, meets the new constraints, and reaches the lake as it now reads.

use super::{Failure, Runner};
use crate::syntax::{self, Kind};
use rusqlite::Connection;
use rusqlite::config::DbConfig::{SQLITE_DBCONFIG_DEFENSIVE, SQLITE_DBCONFIG_ENABLE_TRIGGER};
use tidewater_model::schema::Table;
use tidewater_model::sql::{Rows, SqlError, Statement};
use tidewater_schema::sql::definition::{ClauseKind, ColumnDefinition, TableDefinition};
use tidewater_schema::sql::{Edits, Tokens, cause, quote};

pub(super) struct AlterColumn<'a> {
    sql: &'a str,
    table: String,
    column: String,
    definition: &'a str,
}

impl<'a> AlterColumn<'a> {
    pub fn parse(sql: &'a str) -> Option<Self> {
        let tokens = Tokens::new(sql);
        let [statement] = tokens.statements().try_into().ok()?;
        let mut at = Some(statement.start).filter(|_| !tokens.is_unreadable(statement.end - 1))?;
        tokens.eat(&mut at, &["ALTER", "TABLE"]).then_some(())?;
        let table = tokens.eat_name(&mut at);
        tokens.eat(&mut at, &["ALTER", "COLUMN"]).then_some(())?;
        let column = tokens.eat_name(&mut at);
        let is_whole = tokens.eat(&mut at, &["TO"]) && at < statement.end;
        is_whole.then(|| Self { sql, table, column, definition: tokens.text(at..statement.end) })
    }

    /// The table's new `CREATE TABLE`, which SQLite has accepted.
    fn apply(&self, table: &Table) -> Result<String, SqlError> {
        let name = &self.column;
        let place = table.columns.iter().position(|column| column.name.eq_ignore_ascii_case(name));
        let place = place.ok_or_else(|| refusal(format!("no such column: {name}")))?;
        let (old_tokens, new_tokens) = (Tokens::new(&table.sql), Tokens::new(self.definition));
        let old = TableDefinition::new(&old_tokens).columns.swap_remove(place);
        let new = ColumnDefinition::new(&new_tokens, new_tokens.all());
        // These decide which b-trees the table has, and what a stored row holds.
        let is_plain = |column: &ColumnDefinition| {
            let kinds = [ClauseKind::PrimaryKey, ClauseKind::Unique, ClauseKind::Generated];
            kinds.iter().all(|kind| column.clause(*kind).is_none())
        };
        let is_one_column =
            new_tokens.level(new_tokens.all()).all(|at| !new_tokens.is_any(at, &[",", ")"]));
        let is_key = table.primary_key.contains(&table.columns[place].id);
        if is_key
            || !is_plain(&old)
            || !is_plain(&new)
            || !is_one_column
            || !new_tokens.names(0, name)
        {
            return Err(refusal(format!(
                "ALTER COLUMN can't rename {name}, or change a column that is part of a key, UNIQUE \
                 or generated: use RENAME COLUMN, or rebuild the table"
            )));
        }
        let mut edits = Edits::new(&old_tokens);
        edits.replace(old.span, self.definition);
        let sql = edits.apply(old_tokens.all());
        let accepted = Connection::open_in_memory().and_then(|trial| trial.execute(&sql, []));
        accepted.map(|_| sql).map_err(|error| refusal(cause(&error)))
    }
}

impl Runner<'_, '_> {
    pub(super) fn alter_column(&mut self, alter: &AlterColumn<'_>) -> Result<Rows, Failure> {
        self.admit_write(Kind::Ddl)?;
        let shape = self.shape();
        let table =
            shape.own.followed.schema.table_named(&alter.table).filter(|table| !table.shadow);
        let table = table.ok_or_else(|| {
            let advice = "an app's table is changed by publishing a new version";
            refusal(format!("the database has no table {} of its own: {advice}", alter.table))
        })?;
        let sql = alter.apply(table)?;

        let counters = (self.session.changes, self.session.total_changes);
        self.as_client("SAVEPOINT tidewater_alter")?;
        self.connection.altered = true;
        self.connection.handle.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
        let outcome = self.redefine(alter, &table.name, &sql);
        let triggers = !self.connection.key.settings.loading;
        self.connection.handle.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, triggers)?;
        (self.session.changes, self.session.total_changes) = counters;

        let outcome = outcome.and_then(|()| self.as_client("RELEASE tidewater_alter"));
        if matches!(outcome, Err(Failure::Statement(_))) && !self.is_autocommit() {
            self.as_client("ROLLBACK TO tidewater_alter")?;
            self.as_client("RELEASE tidewater_alter")?;
        }
        outcome.map(|()| Rows::default())
    }

    fn redefine(&mut self, alter: &AlterColumn<'_>, table: &str, sql: &str) -> Result<(), Failure> {
        let column = quote(&alter.column);
        let write_again = format!("UPDATE OR ABORT {} SET {column} = {column}", quote(table));
        // Rows that are older than the column must get its old default before that is gone.
        self.as_client(&write_again)?;

        let handle = &self.connection.handle;
        handle.set_db_config(SQLITE_DBCONFIG_DEFENSIVE, false)?;
        handle.pragma_update(None, "writable_schema", true)?;
        handle.execute(
            "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
            (sql, table),
        )?;
        handle.pragma_update(None, "writable_schema", false)?;
        // A new cookie makes SQLite load the schema again, now and after a rollback.
        let cookie: i32 = handle.pragma_query_value(None, "schema_version", |row| row.get(0))?;
        handle.pragma_update(None, "schema_version", cookie + 1)?;
        self.follow_ddl(alter.sql)?;
        self.reload_schema()?;

        self.as_client(&format!("REINDEX main.{}", quote(table)))?;
        self.as_client(&write_again)
    }

    fn as_client(&mut self, sql: &str) -> Result<(), Failure> {
        self.execute(&Statement::new(sql, Vec::new())).map(drop)
    }
}

fn refusal(message: String) -> SqlError {
    syntax::error(crate::codes::OTHER, message)
}
