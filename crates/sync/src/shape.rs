//! What a client's file has of a database's schema.
//!
//! It has no triggers or foreign keys. A client pushes every row that it changes, so what those did
//! there would be done again at the home.

use tidewater_model::schema::{ObjectKind, Schema};
use tidewater_schema::PutAside;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::{Edits, Tokens};

#[derive(Clone, Copy)]
pub struct Shape {
    /// Turso has none of SQLite's modules. And their indexes keep pieces of deleted rows, which only a
    /// token for the whole past may read.
    pub has_virtual_tables: bool,
    /// A later version may have dropped one, and stored rows that clash in it.
    pub has_unique_constraints: bool,
}

impl Shape {
    pub fn of(self, schema: &Schema) -> Schema {
        let mut schema = schema.clone();
        schema.tables.retain(|table| self.has_virtual_tables || !table.shadow);
        schema.tables.iter_mut().for_each(|table| table.sql = self.table(&table.sql));
        schema.objects.retain(|object| match object.kind {
            ObjectKind::Trigger => false,
            ObjectKind::VirtualTable => self.has_virtual_tables,
            _ => !PutAside::is_note(object),
        });
        schema
    }

    fn table(self, sql: &str) -> String {
        let tokens = Tokens::new(sql);
        let (definition, mut edits) = (TableDefinition::new(&tokens), Edits::new(&tokens));
        let goes = |kind| match kind {
            ClauseKind::Unique => !self.has_unique_constraints,
            kind => kind == ClauseKind::ForeignKey,
        };
        let of_columns = definition.columns.iter().flat_map(|column| &column.clauses);
        for (_, clause) in of_columns.filter(|it| goes(it.0)) {
            edits.replace(clause.clone(), "");
        }
        for (_, clause) in definition.constraints.iter().filter(|it| goes(it.0)) {
            // SQLite needs no commas between a table's constraints.
            match tokens.follows(clause.start, &[","]) && tokens.is_any(clause.end, &[",", ")"]) {
                true => edits.replace(clause.start - 1..clause.end, ""),
                false => edits.replace(clause.clone(), "CHECK (1)"),
            }
        }
        edits.apply(tokens.all())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_of_foreign_key_goes_and_all_else_stays() {
        let shape = Shape { has_virtual_tables: false, has_unique_constraints: true };
        let sql = "CREATE TABLE t(a REFERENCES p ON DELETE SET DEFAULT NOT DEFERRABLE NOT NULL, \
                   b CONSTRAINT k REFERENCES p(x) ON UPDATE SET NULL DEFAULT 1, \
                   FOREIGN KEY (a) REFERENCES p, FOREIGN KEY (b) REFERENCES p UNIQUE (a), \
                   CONSTRAINT l FOREIGN KEY (b) REFERENCES p) STRICT";
        let left = "CREATE TABLE t(a  NOT NULL, b  DEFAULT 1, CHECK (1) UNIQUE (a)) STRICT";
        assert_eq!(shape.table(sql), left);
    }
}
