//! The one record that makes the lake's rows of a database the home's.
//!
//! Both sides are read in order of key, so memory doesn't grow with the database. A row that differs
//! is a delete and an insert.

use super::home::{HomeCopy, stored_columns};
use super::skip::lsn_past;
use crate::{Shared, items, tables, wait};
use std::collections::{BTreeMap, HashSet};
use std::iter::Peekable;
use tidewater_engine::App;
use tidewater_lake::{Database, Lake, StoredRow};
use tidewater_model::changes::{Change, Changes, Key, Op, Row, UsedKey};
use tidewater_model::record::{Event, Record, Reseed};
use tidewater_model::schema::Table;
use tidewater_model::{Epoch, Result, TableId, Timestamp, ValueRef};

/// Changes up to this size travel in the record, and others ahead of it.
const RECORD_BYTES: usize = 256 << 10;
const PART_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub deleted: u64,
    pub inserted: u64,
}

/// Where the changes go. Without a record they are only counted.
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

    /// `table` is `None` if the lake shows it as dropped. Its rows are then no loss.
    fn delete(&mut self, row: &StoredRow, table: Option<&Table>) -> Result<()> {
        self.counts.deleted += u64::from(table.is_some());
        let (mut fields, columns) = (Vec::new(), table.map_or(&[][..], |table| &table.columns));
        for (column, value) in columns.iter().zip(row.values(columns)) {
            if table.is_some_and(|table| table.primary_key.contains(&column.id)) {
                Row::push_field(&mut fields, column.id, value);
            }
        }
        self.add(Change { table: row.table, op: Op::Delete, key: row.key(), row: Row(&fields) })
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
        let by_id = |tables: Vec<Table>| {
            tables.into_iter().map(|it| (it.id, it)).collect::<BTreeMap<_, _>>()
        };
        let (at_home, mut in_lake) =
            (by_id(tables::stored(self.app, &self.home.database)?), BTreeMap::new());
        if let Some(database) = self.in_lake {
            let release = self.shared.release(database.app, database.version)?;
            in_lake = by_id(tables::stored(release.app.as_ref(), database)?);
        }
        // Rows of a later version than the home's would show values in columns that it adds afresh.
        let is_newer = self.in_lake.is_some_and(|it| it.version > self.home.database.version);
        let own = self.in_lake.into_iter().flat_map(|it| items(self.lake.rows_without_app(it)));
        let mut own =
            own.filter(|row| !row.as_ref().is_ok_and(|row| row.table.belongs_to_app())).peekable();
        let ids: std::collections::BTreeSet<_> =
            at_home.keys().chain(in_lake.keys()).copied().collect();
        for id in ids {
            let (table, old) = (at_home.get(&id), in_lake.get(&id));
            if id.belongs_to_app() {
                let whole = self.in_lake.filter(|it| it.app.is_some());
                let mut rows =
                    whole.into_iter().flat_map(|it| items(self.lake.rows(it, id))).peekable();
                self.compare_table((id, table, old), !is_newer, &mut rows, &mut sink)?;
            } else {
                self.compare_table((id, table, old), table == old, &mut own, &mut sink)?;
            }
        }
        // The home may yet give out the ids of tables that only the lost history made and dropped.
        own.try_for_each(|row| sink.delete(&row?, None))?;
        sink.flush().map(|()| sink)
    }

    /// Takes the lake's `rows` up to the end of one table's.
    fn compare_table(
        &self,
        (id, table, old): (TableId, Option<&Table>, Option<&Table>),
        may_keep: bool,
        rows: &mut Peekable<impl Iterator<Item = Result<StoredRow>>>,
        sink: &mut Sink<'_>,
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
                sink.flush_if_full()?;
                while let Some(held) = next_up_to(Some(key))? {
                    let is_same = || {
                        held.values(&columns)
                            .into_iter()
                            .zip(row.fields())
                            .all(|(a, b)| same(a, b.1))
                    };
                    // The home may yet give out the id of a column that only the lost history had.
                    let has_lost_column =
                        || !id.belongs_to_app() && held.last_column() > last_column;
                    let is_here = (held.table, held.key()) == (id, key);
                    if may_keep && is_here && is_same() && !has_lost_column() {
                        return Ok(());
                    }
                    sink.flush_if_full()?;
                    sink.delete(&held, definition(&held))?;
                }
                sink.counts.inserted += 1;
                sink.add(Change { table: id, op: Op::Insert, key, row })
            })?;
        }
        while let Some(held) = next_up_to(None)? {
            sink.flush_if_full()?;
            sink.delete(&held, definition(&held))?;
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
