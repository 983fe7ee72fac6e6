//! The one statement of a migration that SQLite lacks.

use super::{Script, ScriptEventKind, scratch};
use crate::publish::{Mistake, temporary};
use crate::sql::definition::{ClauseKind, ColumnDefinition, TableDefinition};
use crate::sql::tokens::Span;
use crate::sql::{Edits, Tokens, cause, quote};
use tidewater_model::schema::{Schema, Table};

impl Script<'_> {
    /// Carries out libSQL's `ALTER TABLE t ALTER COLUMN c TO definition`, if that is what this is.
    pub(super) fn alter_column(&mut self, tokens: &Tokens) -> Result<bool, Mistake> {
        let mut at = 2;
        let table = tokens.eat_name(&mut at);
        if !tokens.eat(&mut at, &["ALTER"]) {
            return Ok(false);
        }
        tokens.eat(&mut at, &["COLUMN"]);
        if !tokens.is(at + 1, "TO") {
            return Ok(false);
        }
        let (old_name, name, definition) =
            (tokens.name(at), tokens.name(at + 2), at + 2..tokens.all().end);
        if definition.is_empty() || tokens.list(definition.clone()).len() > 1 {
            return Err(Mistake::new(
                "TO takes one column's whole definition, such as: value INTEGER",
            ));
        }
        // This also has SQLite check that the table and the column are there.
        let (quoted, from, to) = (quote(&table), quote(&old_name), tokens.word(at + 2));
        let rename = format!("ALTER TABLE {quoted} RENAME COLUMN {from} TO {to}");
        self.ddl(&rename).map_err(Mistake::without_line)?;
        let mut schema = Schema::clone(&self.schema);
        let table =
            schema.tables.iter_mut().find(|t| t.name.eq_ignore_ascii_case(&table) && !t.shadow);
        let table = table.ok_or_else(|| Mistake::new("only an ordinary table can be altered"))?;
        let before = table.clone();
        let place =
            table.columns.iter().position(|column| column.name == name).expect("just renamed");
        table.sql = redefine(&before.sql, place, tokens, definition);
        self.connection = scratch(&schema).map_err(|error| Mistake::new(cause(&error)))?;
        for (_, sql) in &self.temporary {
            self.connection.execute(&temporary::making(sql), [])?;
        }
        let after = self.follow("")?;
        let generated = |table: &Table| table.columns[place].generated;
        if after.table(before.id).map(generated) != Some(generated(&before)) {
            return Err(Mistake::new(
                "a column can't become or stop being generated: add a new one",
            ));
        }
        self.schema = after.into();
        self.note(tokens.sql, ScriptEventKind::Shape { checks_keys: true });
        self.events.last_mut().expect("just noted").altered =
            Some((before.id, before.columns[place].id));
        Ok(true)
    }
}

/// A `CREATE TABLE` with another definition for one column. As in libSQL, its keys stay.
fn redefine(sql: &str, place: usize, new_tokens: &Tokens, new: Span) -> String {
    let tokens = Tokens::new(sql);
    let old = &TableDefinition::new(&tokens).columns[place];
    let new = ColumnDefinition::new(new_tokens, new);
    let mut text = new_tokens.text(new.span.clone()).to_owned();
    for kind in [ClauseKind::PrimaryKey, ClauseKind::Unique] {
        if let (Some(clause), None) = (old.clause(kind), new.clause(kind)) {
            text = format!("{text} {}", tokens.text(clause));
        }
    }
    let mut edits = Edits::new(&tokens);
    edits.replace(old.span.clone(), text);
    edits.apply(tokens.all())
}
