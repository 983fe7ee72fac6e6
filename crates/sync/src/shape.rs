//! What a client's file has of a database's schema.
//!
//! It has none of the triggers or foreign keys. A client pushes every row that it changes, so what those did
//! there would be done again at the home.

use crate::notes::CLIENTS_TABLES;
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use tidewater_model::schema::{ObjectKind, Schema, Table};
use tidewater_model::{Code, DbId, Error, Result, TableId, Version};
use tidewater_schema::PutAside;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, mentions, target};
use tidewater_transfer::is_sync_note;

/// What not every client can or may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Features {
    pub(crate) virtual_tables: bool,
    pub(crate) generated_columns: bool,
}

impl Features {
    /// Turso has none of SQLite's modules, and opens no file that has a generated column.
    pub const OF_TURSO: Self = Self { virtual_tables: false, generated_columns: false };

    /// The indexes of virtual tables keep pieces of deleted rows.
    pub fn of_libsql(may_read_all_history: bool) -> Self {
        Self { virtual_tables: may_read_all_history, generated_columns: true }
    }

    /// Whether the client writes to its file, and pushes that.
    pub(crate) fn pushes(self) -> bool {
        self == Self::OF_TURSO
    }
}

pub struct Shape {
    pub(crate) features: Features,
    pub(crate) takes_notes: bool,
    pub(crate) origin: (DbId, Option<Version>),
    /// The kinds of constraint that a table goes without.
    loosened: Vec<(TableId, ClauseKind)>,
    /// The tables and columns that triggers' updates set, in lower case.
    set_by_triggers: HashSet<[String; 2]>,
    /// The same for foreign keys that have an action.
    following: HashSet<[String; 2]>,
    /// The tables whose deletes those may act on, or triggers.
    followed: HashSet<String>,
    app_tables: HashSet<String>,
}

impl Shape {
    pub fn new(
        features: Features,
        origin: (DbId, Option<Version>),
        app: Option<&Schema>,
        own: &Schema,
    ) -> Self {
        let objects = app.into_iter().chain([own]).flat_map(|it| &it.objects);
        let triggers = objects.filter(|it| it.kind == ObjectKind::Trigger);
        let set_by_triggers = triggers.clone().flat_map(|it| columns_set_by(&it.sql)).collect();
        let watched = triggers.filter_map(|it| table_whose_deletes_fire(&it.sql));
        let tables = app.into_iter().chain([own]).flat_map(|it| &it.tables);
        let app_tables = app.iter().flat_map(|it| &it.tables).map(|it| it.name.clone()).collect();
        Self {
            features,
            takes_notes: features.pushes(),
            loosened: Vec::new(),
            origin,
            set_by_triggers,
            followed: tables.clone().flat_map(parents_followed_by).chain(watched).collect(),
            following: tables.flat_map(columns_that_follow).collect(),
            app_tables,
        }
    }

    /// A database that was imported from a client's file has that client's records and notes.
    pub(crate) fn has(&self, table: &Table) -> bool {
        let is_of_client = self.features.pushes() && CLIENTS_TABLES.contains(&&*table.name);
        (self.features.virtual_tables || !table.shadow)
            && !is_of_client
            && !is_sync_note(&table.name)
    }

    pub(crate) fn is_of_app(&self, table: &str) -> bool {
        self.app_tables.contains(table)
    }

    pub(crate) fn is_set_by_trigger(&self, table: &str, column: &str) -> bool {
        self.set_by_triggers.contains(&[table, column].map(str::to_ascii_lowercase))
    }

    pub(crate) fn follows_parent(&self, table: &str, column: &str) -> bool {
        self.following.contains(&[table, column].map(str::to_ascii_lowercase))
    }

    pub(crate) fn has_followers(&self, table: &str) -> bool {
        self.followed.contains(&table.to_ascii_lowercase())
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
        tables.retain(|table| self.has(table));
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
            _ => !PutAside::is_note(object) && !is_sync_note(&object.name),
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
        // Turso can't write to a table without rowids, so there it gets some, apart from its key.
        let gains_rowids = table.without_rowid && self.features.pushes();
        for column in &definition.columns {
            if self.features.generated_columns || column.clause(ClauseKind::Generated).is_none() {
                let end = column.clauses.first().map_or(column.span.end, |it| it.1.start);
                let mut words = vec![tokens.text(column.span.start..end)];
                let mut key = table.columns.iter().filter(|it| table.primary_key.contains(&it.id));
                let of_key = key.find(|it| tokens.names(column.span.start, &it.name));
                let clause = column.clause(ClauseKind::PrimaryKey);
                let descends = clause.is_some_and(|mut it| it.any(|at| tokens.is(at, "DESC")));
                // Turso pushes the rowid for any key of this type, even one that isn't the rowid.
                if (gains_rowids || (descends && self.features.pushes()))
                    && of_key.is_some_and(|it| it.declared_type.eq_ignore_ascii_case("INTEGER"))
                {
                    words = vec![tokens.word(column.span.start), "INT"];
                }
                let is_implied = gains_rowids
                    && of_key.is_some()
                    && column.clause(ClauseKind::NotNull).is_none();
                words.extend(is_implied.then_some("NOT NULL"));
                words.extend(column.clauses.iter().filter(stays).map(text));
                parts.push(words.join(" "));
            }
        }
        parts.extend(definition.constraints.iter().filter(stays).map(text).map(String::from));
        let open = tokens.all().find(|at| tokens.is(*at, "(")).unwrap_or_default();
        edits.replace(tokens.inside(open), parts.join(", "));
        if gains_rowids {
            let options = tokens.after(open)..tokens.all().end;
            edits.replace(options, if definition.strict { "STRICT" } else { "" });
        }
        edits.apply(tokens.all())
    }
}

fn columns_that_follow(table: &Table) -> Vec<[String; 2]> {
    let tokens = Tokens::new(&table.sql);
    let definition = TableDefinition::new(&tokens);
    let acts = |(kind, span): &&(ClauseKind, Span)| {
        *kind == ClauseKind::ForeignKey
            && span.clone().any(|at| tokens.is_any(at, &["CASCADE", "SET"]))
    };
    let columns = definition.columns.iter().filter(|it| it.clauses.iter().any(|it| acts(&it)));
    let keys = definition.constraints.iter().filter(acts);
    let lists = keys.filter_map(|it| it.1.clone().find(|at| tokens.is(*at, "(")));
    let names = columns
        .map(|it| tokens.name(it.span.start))
        .chain(lists.flat_map(|at| tokens.names_in(at)));
    names.map(|name| [&table.name, &name].map(|it| it.to_ascii_lowercase())).collect()
}

/// Those of its foreign keys that have an action `ON DELETE`.
fn parents_followed_by(table: &Table) -> Vec<String> {
    let tokens = Tokens::new(&table.sql);
    let acts = |at: &usize| tokens.is(*at, "DELETE") && tokens.is_any(at + 1, &["CASCADE", "SET"]);
    let parent = |action: usize| {
        let references = (0..action).rfind(|at| tokens.is(*at, "REFERENCES"))?;
        Some(tokens.name(references + 1).to_ascii_lowercase())
    };
    tokens.all().filter(acts).filter_map(parent).collect()
}

fn table_whose_deletes_fire(trigger: &str) -> Option<String> {
    let tokens = Tokens::new(trigger);
    let on = tokens.all().find(|at| tokens.is(*at, "DELETE") && tokens.is(at + 1, "ON"))? + 1;
    let table = on + if tokens.is(on + 2, ".") { 3 } else { 1 };
    Some(tokens.name(table).to_ascii_lowercase())
}

fn columns_set_by(trigger: &str) -> Vec<[String; 2]> {
    let (tokens, mut found) = (Tokens::new(trigger), Vec::new());
    for update in tokens.all().filter(|at| tokens.is(*at, "UPDATE")) {
        let mut at = update + if tokens.is(update + 1, "OR") { 3 } else { 1 };
        let table = tokens.eat_name(&mut at);
        if tokens.eat(&mut at, &["SET"]) {
            let sets = tokens.list(tokens.until(at, |it| tokens.is(it, "WHERE")));
            let names = sets.into_iter().flat_map(|set| match tokens.is(set.start, "(") {
                true => tokens.names_in(set.start),
                false => vec![tokens.name(set.start)],
            });
            found.extend(names.map(|name| [&table, &name].map(|it| it.to_ascii_lowercase())));
        }
    }
    found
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
        assert_eq!(
            Shape::new(Features::OF_TURSO, (DbId(2), None), None, &Schema::default())
                .definition(&table),
            left
        );
    }
}
