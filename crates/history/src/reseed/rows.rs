//! Compares a home's rows with the lake's, and makes the reseed's record that joins them.
//!
//! Both sides are read in order of key, so memory doesn't grow with the database. In that record, a row
//! that differs is a delete and an insert.

use super::home::{HomeCopy, stored_columns};
use super::skip::lsn_past;
use crate::{Shared, items, tables, wait};
use std::collections::{BTreeMap, HashSet};
use std::iter::Peekable;
use tidewater_engine::App;
use tidewater_lake::{Database, Lake, StoredRow};
use tidewater_model::changes::{Change, Changes, Key, Op, Row, UsedKey};
use tidewater_model::record::{Cause, Event, Record, Reseed};
use tidewater_model::schema::Table;
use tidewater_model::{Epoch, Result, TableId, Timestamp, ValueRef, Version};

/// Changes up to this size travel in the record, and others ahead of it.
const RECORD_BYTES: usize = 256 << 10;
const PART_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub deleted: u64,
    pub inserted: u64,
}

/// Takes the rows in which two sides differ, in order of table and key. A row of the lake's comes
/// with its table, or with `None` if the lake shows that as dropped. Such a row is no loss.
pub trait Differences {
    fn only_in_lake(&mut self, held: &StoredRow, table: Option<&Table>) -> Result<()>;
    fn only_at_home(&mut self, table: &Table, key: Key<'_>, row: Row<'_>) -> Result<()>;
    fn changed(
        &mut self,
        old: (&StoredRow, Option<&Table>),
        table: &Table,
        row: Row<'_>,
    ) -> Result<()>;
}

/// The change that deletes a row of the lake's. `fields` takes its primary key.
pub fn deletion<'a>(
    held: &'a StoredRow,
    table: Option<&Table>,
    fields: &'a mut Vec<u8>,
) -> Change<'a> {
    let columns = table.map_or(&[][..], |table| &table.columns);
    for (column, value) in columns.iter().zip(held.values(columns)) {
        if table.is_some_and(|table| table.primary_key.contains(&column.id)) {
            Row::push_field(fields, column.id, value);
        }
    }
    Change { table: held.table, op: Op::Delete, key: held.key(), row: Row(fields) }
}

/// Which of the lake's rows may stay, if they have the home's values.
#[derive(Clone, Copy, PartialEq)]
enum Keep {
    None,
    /// The home may yet give out the id of a column that only the lost history had.
    WithoutLostColumns,
    All,
}

/// Where a reseed's changes go. Without a record they are only counted.
struct Sink<'a> {
    lake: &'a Lake,
    record: Option<&'a Record>,
    counts: Counts,
    /// Of one table, and how many they are.
    waiting: (Vec<u8>, u32),
    table: TableId,
    next_sequence: u32,
    inline: Vec<u8>,
    parts: Vec<bytes::Bytes>,
}

impl Sink<'_> {
    fn add(&mut self, change: Change<'_>) -> Result<()> {
        if change.table != self.table {
            self.flush()?;
        }
        if self.record.is_some() {
            change.encode(&mut self.waiting.0);
            (self.waiting.1, self.table) = (self.waiting.1 + 1, change.table);
        }
        Ok(())
    }

    fn delete(&mut self, held: &StoredRow, table: Option<&Table>) -> Result<()> {
        self.counts.deleted += u64::from(table.is_some());
        self.add(deletion(held, table, &mut Vec::new()))
    }

    fn insert(&mut self, table: &Table, key: Key<'_>, row: Row<'_>) -> Result<()> {
        self.counts.inserted += 1;
        self.add(Change { table: table.id, op: Op::Insert, key, row })
    }

    /// Only between keys, so that a key's delete and insert stay in one file.
    fn flush_if_full(&mut self) -> Result<()> {
        if self.waiting.0.len() < PART_BYTES { Ok(()) } else { self.flush() }
    }

    fn flush(&mut self) -> Result<()> {
        let (changes, count) = std::mem::take(&mut self.waiting);
        match self.record {
            Some(record) if self.inline.len() + changes.len() > RECORD_BYTES => {
                let part =
                    self.lake.send_ahead(record, self.next_sequence, Changes(changes.into()));
                self.parts.push(wait(part)?);
                self.next_sequence += count;
            }
            _ => self.inline.extend(changes),
        }
        Ok(())
    }
}

impl Differences for Sink<'_> {
    fn only_in_lake(&mut self, held: &StoredRow, table: Option<&Table>) -> Result<()> {
        self.flush_if_full()?;
        self.delete(held, table)
    }

    fn only_at_home(&mut self, table: &Table, key: Key<'_>, row: Row<'_>) -> Result<()> {
        self.flush_if_full()?;
        self.insert(table, key, row)
    }

    fn changed(
        &mut self,
        (held, old): (&StoredRow, Option<&Table>),
        table: &Table,
        row: Row<'_>,
    ) -> Result<()> {
        self.only_in_lake(held, old)?;
        self.insert(table, held.key(), row)
    }
}

/// The two sides of one database.
pub struct Sides<'a> {
    pub shared: &'a Shared,
    pub lake: &'a Lake,
    pub app: Option<&'a App>,
    pub home: &'a HomeCopy,
    pub in_lake: Option<&'a Database>,
}

impl Sides<'_> {
    pub fn count(&self) -> Result<Counts> {
        Ok(self.compare(None)?.counts)
    }

    /// Its position is past any that either history can have given out or the catalog has `listed`,
    /// and its time is `now`.
    pub fn record(
        &self,
        region: &str,
        listed: Epoch,
        lost_after: Timestamp,
        now: Timestamp,
    ) -> Result<(Record, Counts)> {
        let (home, last) =
            (&self.home.database, self.in_lake.map(|it| it.last.link()).unwrap_or_default());
        let time = now.max(home.last.time).max(Timestamp(last.time.0 + 1));
        let known = [home.last.time, last.time].into_iter().filter(|time| *time > Timestamp(0));
        let highest = home.position().lsn.max(last.position.lsn);
        let reseed = Reseed {
            name: home.name.clone(),
            group: home.group,
            region: region.into(),
            lost_after: lost_after.max(last.time),
            is_first: self.in_lake.is_none_or(|it| it.first_lsn.is_none()),
            parts: Vec::new(),
        };
        let mut record = Record {
            db: home.db,
            epoch: home.position().epoch.max(last.position.epoch).max(listed).outranking(),
            lsn: lsn_past(highest, known.min().unwrap_or(time), time),
            time,
            follows: last.time,
            app: home.app,
            version: home.version,
            writer: home.version,
            event: Event::Reseed(reseed.clone().into()),
            own_schema: home.own_schema.clone(),
            changes: Changes::default(),
            cause: Some(Cause::Reseed),
        };
        let Sink { counts, inline, parts, .. } = self.compare(Some(&record))?;
        record.event = Event::Reseed(Reseed { parts, ..reseed }.into());
        record.changes = Changes(inline.into());
        Ok((record, counts))
    }

    /// The home's idempotency keys that the lake lacks.
    pub fn lost_keys(&self, now: Timestamp) -> Result<Vec<UsedKey>> {
        let held = self.in_lake.into_iter().flat_map(|it| items(self.lake.used_keys(it)));
        let held = held.map(|key| key.map(|it| (it.hash, it.expires)));
        let held = held.collect::<Result<HashSet<_>>>()?;
        let mut lost = self.home.keys.clone();
        lost.retain(|key| key.expires > now && !held.contains(&(key.hash, key.expires)));
        Ok(lost)
    }

    fn compare<'a>(&'a self, record: Option<&'a Record>) -> Result<Sink<'a>> {
        let (counts, waiting, table, inline, parts) = Default::default();
        let next_sequence = RECORD_BYTES as u32;
        let mut sink =
            Sink { lake: self.lake, record, counts, waiting, table, next_sequence, inline, parts };
        // Rows of a later version than the home's would show values in columns that it adds afresh.
        let is_newer = self.in_lake.is_some_and(|it| it.version > self.home.database.version);
        let keep = |id: TableId, is_same_table| match id.belongs_to_app() {
            true if !is_newer => Keep::All,
            false if is_same_table => Keep::WithoutLostColumns,
            _ => Keep::None,
        };
        self.compare_tables(keep, &mut sink)?;
        sink.flush().map(|()| sink)
    }

    /// For two sides that are at the same record.
    pub fn compare_one_history(&self, found: &mut impl Differences) -> Result<()> {
        self.compare_tables(|_, _| Keep::All, found)
    }

    fn tables_in_lake(&self, database: &Database) -> Result<Vec<Table>> {
        match (self.shared.release(database.app, database.version), database.app) {
            // A preview reads the store as it is, while the node's own lake has stopped.
            (Err(_), Some(app)) => {
                let versions = self.lake.stored_versions(app, [Version(1), database.version]);
                tables::stored(Some(&App::from_iter(wait(versions)?)), database)
            }
            (release, _) => tables::stored(release?.app.as_ref(), database),
        }
    }

    /// `keep` is also told whether both sides define the table alike.
    fn compare_tables(
        &self,
        keep: impl Fn(TableId, bool) -> Keep,
        found: &mut impl Differences,
    ) -> Result<()> {
        let by_id = |tables: Vec<Table>| {
            tables.into_iter().map(|it| (it.id, it)).collect::<BTreeMap<_, _>>()
        };
        let (at_home, mut in_lake) =
            (by_id(tables::stored(self.app, &self.home.database)?), BTreeMap::new());
        if let Some(database) = self.in_lake {
            in_lake = by_id(self.tables_in_lake(database)?);
        }
        let own = self.in_lake.into_iter().flat_map(|it| items(self.lake.rows_without_app(it)));
        let mut own =
            own.filter(|row| !row.as_ref().is_ok_and(|row| row.table.belongs_to_app())).peekable();
        let ids: std::collections::BTreeSet<_> =
            at_home.keys().chain(in_lake.keys()).copied().collect();
        for id in ids {
            let (table, old) = (at_home.get(&id), in_lake.get(&id));
            let keep = keep(id, table == old);
            if id.belongs_to_app() {
                let whole = self.in_lake.filter(|it| it.app.is_some());
                let mut rows =
                    whole.into_iter().flat_map(|it| items(self.lake.rows(it, id))).peekable();
                self.compare_table((id, table, old), keep, &mut rows, found)?;
            } else {
                self.compare_table((id, table, old), keep, &mut own, found)?;
            }
        }
        // The home may yet give out the ids of tables that only the lost history made and dropped.
        own.try_for_each(|row| found.only_in_lake(&row?, None))
    }

    /// Takes the lake's `rows` up to the end of one table's.
    fn compare_table(
        &self,
        (id, table, old): (TableId, Option<&Table>, Option<&Table>),
        keep: Keep,
        rows: &mut Peekable<impl Iterator<Item = Result<StoredRow>>>,
        found: &mut impl Differences,
    ) -> Result<()> {
        let mut next_up_to = |key: Option<Key<'_>>| {
            let is_due = |row: &StoredRow| {
                row.table < id || row.table == id && key.is_none_or(|key| row.key() <= key)
            };
            rows.next_if(|row| row.as_ref().map_or(true, is_due)).transpose()
        };
        let definition = |row: &StoredRow| old.filter(|_| row.table == id);
        if let Some(table) = table {
            let columns = stored_columns(table);
            let last_column = table.columns.iter().map(|column| column.id).max();
            self.home.in_order(table, |key, row| {
                while let Some(held) = next_up_to(Some(key))? {
                    if (held.table, held.key()) != (id, key) {
                        found.only_in_lake(&held, definition(&held))?;
                        continue;
                    }
                    let may_stay = keep == Keep::All
                        || keep == Keep::WithoutLostColumns && held.last_column() <= last_column;
                    let mut values = held.values(&columns).into_iter().zip(row.fields());
                    return match may_stay && values.all(|(a, b)| same(a, b.1)) {
                        true => Ok(()),
                        false => found.changed((&held, old), table, row),
                    };
                }
                found.only_at_home(table, key, row)
            })?;
        }
        while let Some(held) = next_up_to(None)? {
            found.only_in_lake(&held, definition(&held))?;
        }
        Ok(())
    }
}

fn same(a: ValueRef<'_>, b: ValueRef<'_>) -> bool {
    match (a, b) {
        (ValueRef::Real(a), ValueRef::Real(b)) => a.to_bits() == b.to_bits(),
        _ => a == b,
    }
}
