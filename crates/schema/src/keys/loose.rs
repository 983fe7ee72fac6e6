//! Keeps a dropped foreign key whole for the versions that have it, under writers that don't.
//!
//! A key with no action may not refuse such a writer, and a cascade would take the children of a
//! parent that is only saved again. So the writer's changes to parents are noted, and once its
//! transaction is over, the children follow their parent or are parted from it.

use super::{Dropped, ForeignKey, OnDelete};
use crate::describe::to_sqlite;
use crate::names::Names;
use crate::sql::affinity::Affinity;
use crate::sql::{commas, quote};
use crate::storage::{Storage, TreeKey};
use crate::upgrade::{STOP_DEFERRING, without_triggers};
use rusqlite::{Connection, ErrorCode, params_from_iter};
use std::collections::BTreeSet;
use tidewater_model::schema::{Generated, Schema};
use tidewater_model::{TableId, ValueRef};
use tidewater_sqlite::has_deferred_violations;

/// The children may have no index, and each statement then reads them all.
const VALUES_TO_A_STATEMENT: usize = 4096;

/// A dropped foreign key that a writer's connection doesn't declare, in that writer's names.
#[derive(Debug)]
pub struct LooseKey {
    /// Its place among the stored version's dropped keys.
    number: u32,
    pub parent: TableId,
    /// Where the parent has the key's columns.
    pub places: Vec<usize>,
    pub is_rowid: bool,
    parent_name: String,
    child_name: String,
    columns: Vec<Joined>,
    /// Whether a child outlives its parent, with NULL for its key.
    empties: bool,
    has_triggers: bool,
}

/// A child's column and its parent's, which are compared by the parent's type and collation.
#[derive(Debug)]
struct Joined {
    child: String,
    parent: String,
    affinity: Affinity,
    collation: String,
}

/// What has become of a parent's key.
#[derive(Clone, Copy, Debug)]
pub enum Fate {
    Deleted,
    /// It comes with the old key's values, and then the new one's.
    Changed,
    /// SQLite has picked it as a new row's rowid. A key that the writer gives again means the same row.
    Picked,
}

/// What one transaction has done to the parents of loose keys, in order.
#[derive(Debug, Default)]
pub struct Fates {
    /// Each with its key's number, and where its values end.
    list: Vec<(u32, Fate, usize)>,
    values: Vec<u8>,
}

impl Fates {
    pub fn note(&mut self, key: &LooseKey, fate: Fate, values: &[ValueRef<'_>]) {
        values.iter().for_each(|value| value.encode(&mut self.values));
        self.list.push((key.number, fate, self.values.len()));
    }

    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.list) + self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn truncate(&mut self, len: usize) {
        self.list.truncate(len);
        self.values.truncate(self.list.last().map_or(0, |last| last.2));
    }

    fn of(&self, key: &LooseKey) -> impl Iterator<Item = (Fate, &[u8])> {
        let starts = std::iter::once(0).chain(self.list.iter().map(|it| it.2));
        let its = self.list.iter().zip(starts).filter(|(it, _)| it.0 == key.number);
        its.map(|(&(_, fate, end), start)| (fate, &self.values[start..end]))
    }

    /// Brings the children in line. It needs an open transaction with foreign keys on, and may
    /// delete the parents of other loose keys.
    pub fn settle(&self, connection: &Connection, keys: &[LooseKey]) -> rusqlite::Result<()> {
        for key in keys.iter().filter(|key| self.of(key).next().is_some()) {
            let settle = || key.settle(connection, self);
            if key.has_triggers { without_triggers(connection, settle) } else { settle() }?;
        }
        // A database's own deferred key to a dropped table may not refuse the writer either.
        match has_deferred_violations(connection) {
            true => connection.execute_batch(STOP_DEFERRING),
            false => Ok(()),
        }
    }
}

impl LooseKey {
    /// Those of the `dropped` keys that `writer` lacks, and that its `storage` doesn't declare.
    pub(crate) fn among(dropped: &[Dropped], storage: &Storage, writer: &Schema) -> Vec<Self> {
        if dropped.is_empty() {
            return Vec::new();
        }
        let (names, former) = (Names::of(writer), Vec::from_iter(ForeignKey::former(storage)));
        let is_loose = |key: &ForeignKey| {
            key.is_dropped_in(writer) && !former.iter().any(|it| it.joins_as(key))
        };
        let loose = dropped.iter().zip(0..).filter(|(it, _)| is_loose(&it.key));
        loose.filter_map(|(key, number)| Self::new(key, number, storage, &names)).collect()
    }

    fn new(dropped: &Dropped, number: u32, storage: &Storage, names: &Names) -> Option<Self> {
        let (key, with_table) = (&dropped.key, dropped.with_table);
        let (child, parent) = (storage.table(key.child)?, storage.table(key.parent)?);
        // SQLite reports no value for a virtual column.
        let is_stored = |at: &usize| parent.columns[*at].generated != Some(Generated::Virtual);
        let place = |id: &_| parent.columns.iter().position(|it| it.id == *id).filter(is_stored);
        let places: Vec<_> = key.parent_columns.iter().map(place).collect::<Option<_>>()?;
        let columns = key.columns.iter().zip(&places).map(|(id, place)| {
            let column = &parent.columns[*place];
            Joined {
                child: quote(&names.column(child.id, *id)),
                parent: quote(&names.column(parent.id, column.id)),
                affinity: parent.affinity(column, None),
                collation: column.collation(),
            }
        });
        let cascades = with_table && key.on_delete() == OnDelete::Cascade;
        let empties = !cascades && key.takes_null(child);
        (empties || with_table).then_some(Self {
            number,
            parent: parent.id,
            is_rowid: matches!(parent.key, TreeKey::RowidAlias(id) if key.parent_columns == [id]),
            parent_name: quote(&names.table(parent.id)),
            child_name: quote(&names.table(child.id)),
            columns: columns.collect(),
            places,
            empties,
            has_triggers: storage.triggers.iter().any(|it| it.table == child.id),
        })
    }

    fn settle(&self, connection: &Connection, fates: &Fates) -> rusqlite::Result<()> {
        // The keys that were deleted, and those of them that other rows have taken since.
        let (mut deleted, mut taken) = (BTreeSet::new(), Vec::new());
        for (fate, values) in fates.of(self) {
            match fate {
                Fate::Deleted => _ = deleted.insert(values),
                Fate::Picked => taken.extend(deleted.take(values)),
                Fate::Changed => {
                    let mut new = Vec::new();
                    let decoded = ValueRef::decode_all(values).skip(self.columns.len());
                    decoded.for_each(|value| value.encode(&mut new));
                    taken.extend(deleted.take(&*new));
                    self.part(connection, &std::mem::take(&mut taken), "1")?;
                    self.follow(connection, values)?;
                }
            }
        }
        self.part(connection, &taken, "1")?;
        let same = self.columns.iter().zip(1..).map(|(it, n)| {
            format!("parent.{} = {}", it.parent, it.affinity.stored(&format!("gone.column{n}")))
        });
        let same = Vec::from_iter(same).join(" AND ");
        let is_missing =
            format!("NOT EXISTS (SELECT 1 FROM main.{} parent WHERE {same})", self.parent_name);
        self.part(connection, &Vec::from_iter(deleted), &is_missing)
    }

    /// Parts the children from each of these keys for which `condition` holds.
    fn part(
        &self,
        connection: &Connection,
        keys: &[&[u8]],
        condition: &str,
    ) -> rusqlite::Result<()> {
        let (child, width) = (&self.child_name, self.columns.len());
        let emptied = commas(self.columns.iter().map(|it| format!("{} = NULL", it.child)));
        let action = match self.empties {
            true => format!("UPDATE OR IGNORE main.{child} SET {emptied}"),
            false => format!("DELETE FROM main.{child}"),
        };
        let (own, typed) = (self.childs_key(), self.typed("gone.column"));
        let row = format!("({})", commas(vec!["?"; width]));
        keys.chunks(VALUES_TO_A_STATEMENT / width).try_for_each(|keys| {
            let rows = commas(vec![&row; keys.len()]);
            let gone = format!("SELECT {typed} FROM (VALUES {rows}) gone WHERE {condition}");
            attempt(connection, &format!("{action} WHERE ({own}) IN ({gone})"), keys)
        })
    }

    fn follow(&self, connection: &Connection, old_and_new: &[u8]) -> rusqlite::Result<()> {
        let new = self.columns.iter().zip(self.columns.len() + 1..);
        let new = commas(new.map(|(it, n)| format!("{} = ?{n}", it.child)));
        let (child, own, old) = (&self.child_name, self.childs_key(), self.typed("?"));
        let update = format!("UPDATE OR IGNORE main.{child} SET {new} WHERE ({own}) = ({old})");
        attempt(connection, &update, &[old_and_new])
    }

    fn childs_key(&self) -> String {
        commas(self.columns.iter().map(|it| format!("{} COLLATE {}", it.child, it.collation)))
    }

    /// Values that are numbered from 1, with the parent's types.
    fn typed(&self, prefix: &str) -> String {
        let numbered = self.columns.iter().zip(1..);
        commas(numbered.map(|(it, n)| it.affinity.stored(&format!("{prefix}{n}"))))
    }
}

/// Children that a database's own foreign key holds stay as they are.
fn attempt(connection: &Connection, sql: &str, encoded: &[&[u8]]) -> rusqlite::Result<()> {
    let values = encoded.iter().flat_map(|bytes| ValueRef::decode_all(bytes));
    let values = values.map(to_sqlite);
    match connection.execute(sql, params_from_iter(values)) {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::ConstraintViolation) => Ok(()),
        done => done.map(drop),
    }
}
