//! Refuses an older client's write whose key is another row's only by a newer type.
//!
//! A key's index goes by the newest type, in which `'7'` may be `'007'`. A `REPLACE` or an upsert would
//! take a row that its version tells apart, and `INSERT OR IGNORE` would store nothing.

use crate::keys::{UniqueKey, marked};
use crate::names::{HIDDEN, Names, column_mark};
use crate::retyping::key_affinity;
use crate::sql::affinity::Affinity;
use crate::sql::definition::{ClauseKind, is_constant};
use crate::sql::{Edits, Tokens, as_written, commas, literal, quote, same_value};
use crate::storage::{Storage, StoredColumn, StoredTable};
use crate::text::Entry;
use tidewater_model::schema::{Schema, Table};

/// The triggers that refuse them. `had` is the storage of the client's version, and `storage` has its
/// former keys as unique ones.
pub fn guards(storage: &Storage, had: &Storage, client: &Schema) -> Vec<Entry> {
    let mut guards = Vec::new();
    for table in storage.tables.iter().filter(|it| it.columns.iter().any(|it| it.retyped)) {
        let Some((known, old)) = client.table(table.id).zip(had.table(table.id)) else { continue };
        let own = Vec::from_iter(UniqueKey::all(had, old).map(|(key, _)| key));
        let keys = Keys { table, known, own, names: Names::of(client) };
        let is_stored = |key: &_| UniqueKey::all(storage, table).any(|(it, _)| it == *key);
        for key in keys.own.iter().filter(|key| keys.is_retyped(key) && is_stored(key)) {
            let mut indexes = storage.indexes.iter().filter(|it| it.table == table.id);
            let is_former = indexes
                .any(|it| it.last_known_in().is_some() && UniqueKey::of_index(table, it) == *key);
            guards.push(keys.guard(key, guards.len(), "INSERT", "0"));
            // An update finds no conflict in a former key.
            if !is_former {
                guards.push(keys.guard(
                    key,
                    guards.len(),
                    &keys.update_of(key),
                    &keys.is_old_row(),
                ));
            }
        }
    }
    guards
}

/// The keys that the client's version has in one table.
struct Keys<'a> {
    table: &'a StoredTable,
    known: &'a Table,
    own: Vec<UniqueKey>,
    names: Names,
}

impl Keys<'_> {
    fn is_retyped(&self, key: &UniqueKey) -> bool {
        let columns = key.terms().iter().filter_map(|term| self.column(term));
        columns.map(|(column, _)| self.types(column)).any(|[own, newest]| own != newest)
    }

    /// For a term that is just a column: that column, and its collation.
    fn column<'t>(&self, term: &'t str) -> Option<(&StoredColumn, &'t str)> {
        let (mark, collation) = term.rsplit_once(" COLLATE ").filter(|it| !it.1.contains(' '))?;
        Some((marked(self.table, mark)?, collation))
    }

    /// The types by which the client compares a column, and by which its keys do.
    fn types(&self, column: &StoredColumn) -> [Affinity; 2] {
        let types =
            [self.table.affinity(column, Some(self.known)), key_affinity(self.table, column)];
        types.map(|it| if it == Affinity::Real { Affinity::Numeric } else { it })
    }

    /// SQL for whether a row has the new row's key, by the client's types or by the newest.
    fn conflict(&self, key: &UniqueKey, by_client: bool) -> String {
        let equal = |term: &String| {
            let Some((column, collation)) = self.column(term) else {
                return format!("({term}) = ({})", self.of_new_row(term));
            };
            let (mark, [own, newest]) = (column_mark(self.table.id, column.id), self.types(column));
            let new = as_written(&self.new_value(column));
            let [old, new] = match by_client {
                true => [as_written(&mark), new].map(|it| own.stored(&it)),
                false => [mark, newest.stored(&new)],
            };
            format!("{old} = {new} COLLATE {collation}")
        };
        let filter = key.condition().map(|it| format!("({it}) AND ({})", self.of_new_row(it)));
        Vec::from_iter(key.terms().iter().map(equal).chain(filter)).join(" AND ")
    }

    /// A `REPLACE` gives a `NOT NULL` column its default for a NULL.
    fn new_value(&self, column: &StoredColumn) -> String {
        let given = format!("NEW.{}", column_mark(self.table.id, column.id));
        match &column.default {
            Some(default) if column.has(ClauseKind::NotNull) && is_constant(default) => {
                let default = self.table.affinity(column, Some(self.known)).stored(default);
                format!("ifnull({given}, {default})")
            }
            _ => given,
        }
    }

    /// An index's expression on the new row. `NEW` gives its values no affinity, so a cast does, except
    /// for a function's argument, which an index takes as written.
    fn of_new_row(&self, template: &str) -> String {
        let tokens = Tokens::new(template);
        let mut edits = Edits::new(&tokens);
        for at in tokens.all() {
            let Some(column) = marked(self.table, tokens.word(at)) else { continue };
            let mut value = format!("NEW.{}", tokens.word(at));
            if !(tokens.follows(at, &["(", ","]) && tokens.is_any(at + 1, &[")", ","])) {
                value = key_affinity(self.table, column).stored(&as_written(&value));
            }
            edits.replace(at..at + 1, value);
        }
        edits.apply(tokens.all())
    }

    fn columns_of(&self, key: &UniqueKey) -> Vec<String> {
        let (table, template) = (self.table.id, key.template());
        let used = self.table.columns.iter().map(|it| it.id);
        let used = used.filter(|id| template.contains(&column_mark(table, *id)));
        used.map(|id| self.names.column(table, id)).collect()
    }

    fn update_of(&self, key: &UniqueKey) -> String {
        format!("UPDATE OF {}", commas(self.columns_of(key).iter().map(|it| quote(it))))
    }

    fn is_old_row(&self) -> String {
        let table = self.table;
        if !table.without_rowid() {
            return format!("{0} = OLD.{0}", table.rowid_name(&self.names));
        }
        let marks = table.primary_key.iter().map(|id| column_mark(table.id, *id));
        Vec::from_iter(marks.map(|it| same_value(&it, &format!("OLD.{it}")))).join(" AND ")
    }

    /// It spares a row that any of the client's own keys singles out, and one for which `spared` holds.
    fn guard(&self, key: &UniqueKey, number: usize, event: &str, spared: &str) -> Entry {
        let (name, table_name) = (format!("{HIDDEN}merged_key{number}"), self.known.name.clone());
        let meant = Vec::from_iter(self.own.iter().map(|it| self.conflict(it, true))).join(" OR ");
        let columns = commas(self.columns_of(key).iter().map(|it| format!("{table_name}.{it}")));
        let message = literal(&format!(
            "UNIQUE constraint failed: {columns}: a later release has retyped this key, and by \
             that type another row has it"
        ));
        let (table, conflict) = (quote(&table_name), self.conflict(key, false));
        let sql = self.names.render(&format!(
            "CREATE TRIGGER {name} BEFORE {event} ON {table} BEGIN \
             SELECT RAISE(ABORT, {message}) FROM {table} AS other \
             WHERE {conflict} AND NOT ifnull({spared} OR {meant}, 0); END"
        ));
        Entry { kind: "trigger", name, table_name, sql, table: None, columns: Vec::new() }
    }
}
