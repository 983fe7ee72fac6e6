//! Carries `AUTOINCREMENT` counters through renames and copies, so that no id is given twice.

use super::NamedStorage;
use super::rebuild::NEW;
use super::reshape::ReshapeOptions;
use rusqlite::Connection;
use std::collections::BTreeMap;

/// What `sqlite_sequence` must say of each name. `None` for a name that no table has any more.
#[derive(Default)]
pub struct Counters(BTreeMap<String, Option<i64>>);

impl Counters {
    /// To be called once the new b-trees are filled, and before the old ones are dropped.
    pub fn read(
        connection: &Connection,
        from: &NamedStorage,
        to: &NamedStorage,
        way: ReshapeOptions<'_>,
    ) -> rusqlite::Result<Self> {
        let mut counters = Self::default();
        let select = "SELECT max(CAST(seq AS INTEGER)) FROM sqlite_sequence WHERE name = ?";
        let counter_of = |name: &str| connection.query_row(select, [name], |row| row.get(0));
        for old in &from.storage.tables {
            let new = to.storage.table(old.id).map_or(&[][..], |table| &table.counters);
            let mut highest: Option<i64> = None;
            if !new.is_empty() {
                let copy = format!("{NEW}{}", to.names.table(old.id));
                highest = counter_of(&copy)?;
                counters.0.insert(copy, None);
            }
            // SQLite counts even a copy of no rows. Whether there was one depends on the database's path.
            highest = highest.filter(|it| *it != 0 || way.counts_empty_copies);
            let merged = way.merge.filter(|merge| merge.table == old.id);
            let replacement = merged.and_then(|merge| from.storage.table(merge.replacement));
            let inherited = replacement.into_iter().flat_map(|table| &table.counters);
            for name in old.counters.iter().chain(inherited) {
                highest = highest.max(counter_of(name)?);
                counters.0.entry(name.clone()).or_default();
            }
            for name in new {
                let counter = counters.0.entry(name.clone()).or_default();
                *counter = highest.max(*counter);
            }
        }
        Ok(counters)
    }

    pub fn write(self, connection: &Connection) -> rusqlite::Result<()> {
        for (name, counter) in &self.0 {
            let Some(counter) = counter else {
                connection.execute("DELETE FROM sqlite_sequence WHERE name = ?", [name])?;
                continue;
            };
            let update = "UPDATE sqlite_sequence SET seq = ?2 WHERE name = ?1";
            if connection.execute(update, (name, counter))? == 0 {
                connection.execute("INSERT INTO sqlite_sequence VALUES (?, ?)", (name, counter))?;
            }
        }
        Ok(())
    }
}
