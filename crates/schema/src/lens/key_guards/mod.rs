//! Stops an older client's write where a stored key would find other rows than its own version's.
//!
//! A key's index goes by the newest types and formulas. By those, the new row may have the key of a
//! *stranger*, which the client tells apart, as `'7'` has that of `'007'` once both are numbers. Or the
//! index may miss a *twin*, which has the same key for the client, or there may be no index at all.

mod reading;
mod spellings;
mod twins;

pub use spellings::define_next_spelling;

use crate::keys::UniqueKey;
use crate::names::{HIDDEN, Names, column_mark};
use crate::sql::{commas, literal, quote, same_value};
use crate::storage::Storage;
use crate::text::Entry;
use reading::{Reader, Row};
use tidewater_model::schema::Schema;
use tidewater_sqlite::clients::{OnConflict, only_on};

/// The triggers that do it. `had` is the storage of the client's version, and `storage` has its
/// former keys as unique ones.
pub fn guards(storage: &Storage, had: &Storage, client: &Schema) -> Vec<Entry> {
    let (names, mut entries) = (Names::of(client), Vec::new());
    for table in &storage.tables {
        let Some((known, old)) = client.table(table.id).zip(had.table(table.id)) else { continue };
        if old == table && had.unique_indexes(table.id).eq(storage.unique_indexes(table.id)) {
            continue;
        }
        let former = storage.unique_indexes(table.id).filter(|it| it.last_known_in().is_some());
        let mut guards = Guards {
            reader: Reader { table, old, known },
            own: UniqueKey::all(had, old).map(|(key, _)| key).collect(),
            stored: UniqueKey::all(storage, table).map(|(key, _)| key).collect(),
            former: former.map(|index| UniqueKey::of_index(table, index)).collect(),
            names: &names,
            entries: &mut entries,
        };
        UniqueKey::all(had, old).for_each(|(key, resolution)| guards.guard_own(&key, resolution));
        guards.guard_successors();
    }
    entries
}

/// Makes those of one table.
struct Guards<'a> {
    reader: Reader<'a>,
    own: Vec<UniqueKey>,
    stored: Vec<UniqueKey>,
    /// Those of the stored keys that the newest version lacks.
    former: Vec<UniqueKey>,
    names: &'a Names,
    entries: &'a mut Vec<Entry>,
}

#[derive(Clone, Copy, PartialEq)]
enum Write {
    Insert,
    Update,
}

impl Guards<'_> {
    /// `resolution` is the word in the key's own `ON CONFLICT`.
    fn guard_own(&mut self, key: &UniqueKey, resolution: Option<&str>) {
        let stored = self.stored.iter().find(|it| *it == key).cloned();
        if stored.is_some() && !self.reader.differs_on(key) {
            return;
        }
        let has_twin = match &stored {
            Some(stored) => twins::seek(&self.reader, stored),
            None => self.reader.exists(&self.reader.own_conflict(key, Row::Other)),
        };
        // An update finds no conflict in a key that is gone.
        let is_kept = stored.is_some() && !self.former.contains(key);
        for write in [Write::Insert].into_iter().chain(is_kept.then_some(Write::Update)) {
            if stored.is_some() {
                self.refuse_strangers(HIDDEN, write, key);
            }
            self.meet_twins(write, (key, resolution), &has_twin);
        }
    }

    /// If 0.3.1 or earlier published a key's end, the newer keys stand in for it, and aren't
    /// [marked](super::newer_keys).
    fn guard_successors(&mut self) {
        if self.own.iter().all(|key| self.stored.contains(key)) {
            return;
        }
        let prefix = only_on(&[OnConflict::Overwrite]);
        for key in Vec::from_iter(self.stored.iter().filter(|it| !self.own.contains(it)).cloned()) {
            self.refuse_strangers(&prefix, Write::Insert, &key);
            self.refuse_strangers(&prefix, Write::Update, &key);
        }
    }

    /// It spares a row that any of the client's own keys singles out.
    fn refuse_strangers(&mut self, prefix: &str, write: Write, key: &UniqueKey) {
        let reader = &self.reader;
        let meant = self.own.iter().map(|it| reader.own_conflict(it, Row::Other));
        let meant = Vec::from_iter(meant.chain(self.is_old_row(write))).join(" OR ");
        let conflict = reader.stored_conflict(key);
        let condition = reader.exists(&format!("{conflict} AND NOT ifnull({meant}, 0)"));
        let refusal = self.refusal(key, "another row has it by its new definition");
        self.add(prefix, (write, key), &refusal, &condition);
    }

    /// A statement that says nothing about conflicts obeys just the newest keys, and looks for no twin.
    fn meet_twins(
        &mut self,
        write: Write,
        (key, resolution): (&UniqueKey, Option<&str>),
        has_twin: &str,
    ) {
        let reader = &self.reader;
        let is_twin = reader.own_conflict(key, Row::Other);
        // No twin is added if a stored key finds one, or if the row had that key already.
        let found = self.stored.iter().map(|it| reader.stored_conflict(it));
        let found = found.map(|it| reader.exists(&format!("{it} AND ifnull({is_twin}, 0)")));
        let had_it = (write == Write::Update).then(|| reader.own_conflict(key, Row::Old));
        let harmless = had_it.into_iter().chain(found).map(|it| format!("WHEN {it} THEN 0 "));
        let condition =
            format!("CASE WHEN 0 THEN 0 {}ELSE {has_twin} END", String::from_iter(harmless));
        let refusal = self.refusal(key, "it no longer finds the row that has it: update that row");
        for (word, clause, action) in
            [("REPLACE", OnConflict::Overwrite, &*refusal), ("IGNORE", OnConflict::Skip, "IGNORE")]
        {
            let unsaid = (resolution == Some(word)).then_some(OnConflict::Unsaid);
            let prefix = only_on(&Vec::from_iter(unsaid.into_iter().chain([clause])));
            self.add(&prefix, (write, key), action, &condition);
        }
    }

    fn is_old_row(&self, write: Write) -> Option<String> {
        let table = Some(self.reader.table).filter(|_| write == Write::Update)?;
        if !table.without_rowid() {
            return Some(format!("{0} = OLD.{0}", table.rowid_name(self.names)));
        }
        let marks = table.primary_key.iter().map(|id| column_mark(table.id, *id));
        Some(Vec::from_iter(marks.map(|it| same_value(&it, &format!("OLD.{it}")))).join(" AND "))
    }

    fn refusal(&self, key: &UniqueKey, cause: &str) -> String {
        let (table, name) = (self.reader.table, &self.reader.known.name);
        let columns = table.named_in(&key.template()).into_iter();
        let columns =
            commas(columns.map(|it| format!("{name}.{}", self.names.column(table.id, it.id))));
        let message = format!(
            "UNIQUE constraint failed: {columns}: a later release has changed this key, and {cause}"
        );
        format!("ABORT, {}", literal(&message))
    }

    fn add(&mut self, prefix: &str, (write, key): (Write, &UniqueKey), raised: &str, when: &str) {
        let event = match (write, commas(self.reader.inputs(key))) {
            (Write::Insert, _) => "INSERT".to_owned(),
            (Write::Update, inputs) if inputs.is_empty() => return,
            (Write::Update, inputs) => format!("UPDATE OF {inputs}"),
        };
        let name = format!("{prefix}key{}", self.entries.len());
        let table_name = self.reader.known.name.clone();
        let sql = self.names.render(&format!(
            "CREATE TRIGGER {name} BEFORE {event} ON {} BEGIN SELECT RAISE({raised}) WHERE {when}; END",
            quote(&table_name)
        ));
        let columns = Vec::new();
        self.entries.push(Entry { kind: "trigger", name, table_name, sql, table: None, columns });
    }
}
