//! What a libSQL replica's file has of a database's schema.
//!
//! It has none of the triggers or foreign keys, as the records that it takes already have what those did.

use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use tidewater_model::schema::{ObjectKind, Schema, Table, is_sync_table};
use tidewater_model::{Code, Error, Result, TableId};
use tidewater_schema::PutAside;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens};
use tidewater_transfer::is_sync_note;

/// What not every client may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Features {
    pub(crate) virtual_tables: bool,
    /// It is always set. A lake node of 0.4.1 needs to be told.
    generated_columns: bool,
}

impl Features {
    /// The indexes of virtual tables keep pieces of deleted rows.
    pub fn new(may_read_all_history: bool) -> Self {
        Self { virtual_tables: may_read_all_history, generated_columns: true }
    }
}

pub struct Shape {
    features: Features,
    /// The kinds of constraint that a table goes without.
    loosened: Vec<(TableId, ClauseKind)>,
    app_tables: HashSet<String>,
}

impl Shape {
    pub fn new(features: Features, app: Option<&Schema>) -> Self {
        let app_tables = app.iter().flat_map(|it| &it.tables).map(|it| it.name.clone()).collect();
        Self { features, loosened: Vec::new(), app_tables }
    }

    /// A database that was imported from a file of Turso's client may have the notes that 0.4.1 put there.
    pub(crate) fn has(&self, table: &Table) -> bool {
        (self.features.virtual_tables || !table.shadow)
            && !is_sync_table(&table.name)
            && !is_sync_note(&table.name)
    }

    pub(crate) fn is_of_app(&self, table: &str) -> bool {
        self.app_tables.contains(table)
    }

    /// A later version may have dropped a constraint, and stored rows that break it. This takes such
    /// constraints off a table that failed to load, or fails if there are none left to take.
    pub fn loosen(&mut self, table: TableId, failure: Error) -> Result<()> {
        let kinds = [("NOT NULL", ClauseKind::NotNull), ("UNIQUE", ClauseKind::Unique)];
        let has_failed = |name| failure.message.contains(&format!("{name} constraint failed"));
        let Some((_, kind)) = kinds.into_iter().find(|it| has_failed(it.0)) else {
            return Err(failure);
        };
        if self.loosened.contains(&(table, kind)) {
            let key = failure.message.rsplit(": ").next().unwrap_or_default();
            return Err(Code::Conflict.error(format!(
                "a later version has stored rows that break this version's primary key, {key}: \
                 sync at a later version"
            )));
        }
        self.loosened.push((table, kind));
        Ok(())
    }

    pub fn of(&self, schema: &Schema) -> Schema {
        let Schema { mut tables, mut objects } = schema.clone();
        tables.retain(|table| self.has(table));
        for table in &mut tables {
            table.sql = self.definition(table);
        }
        objects.retain(|object| match object.kind {
            ObjectKind::Trigger => false,
            ObjectKind::VirtualTable => self.features.virtual_tables,
            _ => !PutAside::is_note(object) && !is_sync_note(&object.name),
        });
        Schema { tables, objects }
    }

    fn definition(&self, table: &Table) -> String {
        let tokens = Tokens::new(&table.sql);
        let (definition, mut edits) = (TableDefinition::new(&tokens), Edits::new(&tokens));
        let stays = |(kind, _): &&(ClauseKind, Span)| {
            *kind != ClauseKind::ForeignKey && !self.loosened.contains(&(table.id, *kind))
        };
        let text = |(_, clause): &(ClauseKind, Span)| tokens.text(clause.clone());
        let mut parts = Vec::new();
        for column in &definition.columns {
            let end = column.clauses.first().map_or(column.span.end, |it| it.1.start);
            let mut words = vec![tokens.text(column.span.start..end)];
            words.extend(column.clauses.iter().filter(stays).map(text));
            parts.push(words.join(" "));
        }
        parts.extend(definition.constraints.iter().filter(stays).map(text).map(String::from));
        let open = tokens.all().find(|at| tokens.is(*at, "(")).unwrap_or_default();
        edits.replace(tokens.inside(open), parts.join(", "));
        edits.apply(tokens.all())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_of_foreign_key_goes_and_all_else_stays() {
        let sql = "CREATE TABLE t(a REFERENCES p ON DELETE SET DEFAULT NOT DEFERRABLE NOT NULL, \
                   b CONSTRAINT k REFERENCES p(x) ON UPDATE SET NULL DEFAULT 1, \
                   FOREIGN KEY (a) REFERENCES p, FOREIGN KEY (b) REFERENCES p UNIQUE (a), \
                   CONSTRAINT l FOREIGN KEY (b) REFERENCES p) STRICT";
        let table = Table { sql: sql.into(), ..tidewater_schema::sequence_table() };
        let left = "CREATE TABLE t(a NOT NULL, b DEFAULT 1, UNIQUE (a)) STRICT";
        assert_eq!(Shape::new(Features::new(false), None).definition(&table), left);
    }
}
