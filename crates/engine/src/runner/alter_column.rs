//! libSQL's `ALTER TABLE t ALTER COLUMN c TO c TYPE …`, which drizzle-kit sends, on own tables.
//!
//! The column's definition is replaced, and every row is written again: so each takes the new
//! affinity, meets the new constraints, and reaches the lake as it now reads.

use super::{Failure, Runner};
use crate::codes;
use crate::syntax::{self, Kind};
use rusqlite::Connection;
use rusqlite::config::DbConfig::{
    SQLITE_DBCONFIG_DEFENSIVE, SQLITE_DBCONFIG_ENABLE_FKEY, SQLITE_DBCONFIG_ENABLE_TRIGGER,
};
use tidewater_model::ValueRef;
use tidewater_model::schema::Table;
use tidewater_model::sql::{Rows, SqlError, Statement};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, ColumnDefinition, TableDefinition};
use tidewater_schema::sql::{Edits, Tokens, cause, literal, mentions, quote};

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
        self.host.capture.borrow_mut().now.may_add = true;
        self.connection.altered = true;
        // As in a copy of the table, writing its rows again sets nothing off.
        let reactions = [SQLITE_DBCONFIG_ENABLE_TRIGGER, SQLITE_DBCONFIG_ENABLE_FKEY];
        let handle = &self.connection.handle;
        let were_on = [handle.db_config(reactions[0])?, handle.db_config(reactions[1])?];
        reactions.iter().try_for_each(|it| handle.set_db_config(*it, false).map(drop))?;
        let outcome = match were_on {
            [_, true] => self.keeping_references(table, |it| it.redefine(alter, table, &sql)),
            [_, false] => self.redefine(alter, table, &sql),
        };
        for (reaction, was_on) in reactions.into_iter().zip(were_on) {
            self.connection.handle.set_db_config(reaction, was_on)?;
        }
        (self.session.changes, self.session.total_changes) = counters;

        let outcome = outcome.and_then(|()| self.as_client("RELEASE tidewater_alter"));
        if matches!(outcome, Err(Failure::Statement(_))) && !self.is_autocommit() {
            self.as_client("ROLLBACK TO tidewater_alter")?;
            self.as_client("RELEASE tidewater_alter")?;
        }
        outcome.map(|()| Rows::default())
    }

    /// Fails if `change` leaves more rows without their parents, in the table or in its children.
    fn keeping_references(
        &mut self,
        table: &Table,
        change: impl FnOnce(&mut Self) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let (shape, name) = (self.shape(), literal(&table.name));
        let related = shape.own.followed.schema.tables.iter();
        let counts = related.filter(|it| mentions(&it.sql, &table.name)).map(|it| {
            let child = literal(&it.name);
            let sql = format!(
                "SELECT count(*) FROM pragma_foreign_key_check({child}) \
                 WHERE {child} = {name} OR parent = {name} COLLATE NOCASE"
            );
            Statement::new(sql, Vec::new())
        });
        let counts: Vec<_> = counts.collect();
        let orphans = |runner: &mut Self, count| match runner.execute_within_limits(count) {
            Ok(rows) => Ok(match rows.values().next() {
                Some(ValueRef::Integer(count)) => Ok(count),
                _ => unreachable!("a count is a number"),
            }),
            // A key that has no index to check it by.
            Err(Failure::Statement(error)) if codes::is_plain(&error.code) => Ok(Err(error)),
            Err(failure) => Err(failure),
        };
        let before =
            counts.iter().map(|count| orphans(self, count)).collect::<Result<Vec<_>, _>>()?;
        change(self)?;
        for (count, before) in counts.iter().zip(before) {
            if let Ok(before) = before
                && orphans(self, count)?? > before
            {
                return Err(
                    syntax::error("SQLITE_CONSTRAINT", "FOREIGN KEY constraint failed").into()
                );
            }
        }
        Ok(())
    }

    fn redefine(&mut self, alter: &AlterColumn<'_>, old: &Table, sql: &str) -> Result<(), Failure> {
        let (table, column) = (&old.name, quote(&alter.column));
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
        self.connection.reload(self.host)?;

        self.as_client(&format!("REINDEX main.{}", quote(table)))?;
        let was_real = old.columns.iter().any(|it| {
            it.name.eq_ignore_ascii_case(&alter.column)
                && Affinity::of(&it.declared_type, false) == Affinity::Real
        });
        // A REAL column stores a whole number as an integer, and only its type turns that back.
        let real = format!("iif(typeof({column}) = 'integer', {column} + 0.0, {column})");
        let convert = format!("UPDATE OR ABORT {} SET {column} = {real}", quote(table));
        self.as_client(if was_real { &convert } else { &write_again })
    }

    fn as_client(&mut self, sql: &str) -> Result<(), Failure> {
        self.execute_within_limits(&Statement::new(sql, Vec::new())).map(drop)
    }
}

fn refusal(message: String) -> SqlError {
    syntax::error(codes::OTHER, message)
}
