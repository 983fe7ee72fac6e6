//! What a client's file has of a database's schema.
//!
//! It has no triggers or foreign keys. A client pushes every row that it changes, so what those did
//! there would be done again at the home.

use serde::{Deserialize, Serialize};
use tidewater_model::schema::{ObjectKind, Schema, Table};
use tidewater_model::{Code, Error, Result, TableId};
use tidewater_schema::PutAside;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, mentions, target};

/// What not every client can or may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Features {
    pub(crate) virtual_tables: bool,
    generated_columns: bool,
}

impl Features {
    /// Turso has none of SQLite's modules, and opens no file that has a generated column.
    pub const OF_TURSO: Self = Self { virtual_tables: false, generated_columns: false };

    /// The indexes of virtual tables keep pieces of deleted rows.
    pub fn of_libsql(may_read_all_history: bool) -> Self {
        Self { virtual_tables: may_read_all_history, generated_columns: true }
    }
}

pub struct Shape {
    pub(crate) features: Features,
    /// The kinds of constraint that a table goes without.
    loosened: Vec<(TableId, ClauseKind)>,
}

impl Shape {
    pub fn new(features: Features) -> Self {
        Self { features, loosened: Vec::new() }
    }

    /// A later version may have dropped a constraint, and stored rows that break it. This takes such
    /// constraints off a table that failed to load, or fails if there are none left to take.
    pub fn loosen(&mut self, table: TableId, failure: Error) -> Result<()> {
        let kinds = [("NOT NULL", ClauseKind::NotNull), ("UNIQUE", ClauseKind::Unique)];
        let has_failed = |name| failure.message.contains(&format!("{name} constraint failed"));
        let Some((_, kind)) = kinds.into_iter().find(|it| has_failed(it.0)) else {
            return Err(failure);
        };
        // Without its primary key, a client would push its changes to the wrong rows.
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
        tables.retain(|table| self.features.virtual_tables || !table.shadow);
        for table in &mut tables {
            table.sql = self.definition(table);
            table.columns.retain(|it| self.features.generated_columns || it.generated.is_none());
        }
        objects.retain(|object| match object.kind {
            ObjectKind::Trigger => false,
            ObjectKind::VirtualTable => self.features.virtual_tables,
            ObjectKind::Index => schema
                .table_named(&target(&object.sql))
                .is_none_or(|table| !self.names_a_lacking_column(&object.sql, table)),
            _ => !PutAside::is_note(object),
        });
        Schema { tables, objects }
    }

    fn names_a_lacking_column(&self, sql: &str, table: &Table) -> bool {
        !self.features.generated_columns
            && table.columns.iter().any(|it| it.generated.is_some() && mentions(sql, &it.name))
    }

    fn definition(&self, table: &Table) -> String {
        let tokens = Tokens::new(&table.sql);
        let (definition, mut edits) = (TableDefinition::new(&tokens), Edits::new(&tokens));
        let stays = |(kind, clause): &&(ClauseKind, Span)| match kind {
            ClauseKind::ForeignKey => false,
            _ if self.loosened.contains(&(table.id, *kind)) => false,
            ClauseKind::Check | ClauseKind::Unique => {
                !self.names_a_lacking_column(tokens.text(clause.clone()), table)
            }
            _ => true,
        };
        let text = |(_, clause): &(ClauseKind, Span)| tokens.text(clause.clone());
        let mut parts = Vec::new();
        for column in &definition.columns {
            if self.features.generated_columns || column.clause(ClauseKind::Generated).is_none() {
                let end = column.clauses.first().map_or(column.span.end, |it| it.1.start);
                let mut words = vec![tokens.text(column.span.start..end)];
                words.extend(column.clauses.iter().filter(stays).map(text));
                parts.push(words.join(" "));
            }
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
        assert_eq!(Shape::new(Features::OF_TURSO).definition(&table), left);
    }
}
