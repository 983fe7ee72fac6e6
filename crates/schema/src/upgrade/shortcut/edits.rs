//! Changes `sqlite_schema` row by row, so that the rest of it is neither read nor logged.

use crate::text::{self, Row};
use rusqlite::Connection;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA;
use std::collections::{BTreeMap, HashMap, HashSet};

/// How far apart the rowids of appended rows are.
const ROOM_AT_THE_END: i64 = 512;

#[derive(Default)]
pub struct Edits {
    deleted: Vec<i64>,
    put: Vec<Row>,
    /// The rowids of those rows, and of the neighbours of each that takes a new place.
    near: Vec<i64>,
}

impl Edits {
    /// Also gives the `new` rows their rowids.
    pub fn between(old: &[Row], new: &mut [Row]) -> Self {
        if !keep_rowids(old, new) {
            text::spread(new);
        }
        let mut left: BTreeMap<_, _> = old.iter().map(|row| (row.rowid, row)).collect();
        let mut edits = Self::default();
        for (at, row) in new.iter().enumerate() {
            let replaced = left.remove(&row.rowid);
            if replaced != Some(row) {
                edits.put.push(row.clone());
                let stays =
                    replaced.is_some_and(|it| (&it.kind, &it.name) == (&row.kind, &row.name));
                let reach = usize::from(!stays);
                let around = new.iter().take(at + 1 + reach).skip(at.saturating_sub(reach));
                edits.near.extend(around.filter_map(|row| row.rowid));
            }
        }
        edits.deleted.extend(left.into_keys().flatten());
        edits.near.extend(&edits.deleted);
        edits
    }

    pub fn is_empty(&self) -> bool {
        self.near.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.put.iter().map(Row::bytes).sum()
    }

    /// It leaves the loaded schema and the cookie as they are.
    pub fn apply(&self, connection: &Connection) -> rusqlite::Result<()> {
        connection.set_db_config(SQLITE_DBCONFIG_WRITABLE_SCHEMA, true)?;
        let delete = "DELETE FROM main.sqlite_schema WHERE rowid = ?";
        for rowid in &self.deleted {
            connection.prepare_cached(delete)?.execute([rowid])?;
        }
        let mut put = connection.prepare_cached(text::PUT)?;
        self.put.iter().try_for_each(|row| row.put(&mut put))
    }
}

/// Numbers the `new` rows in order, moving as few as it can. Returns false if they have no room.
fn keep_rowids(old: &[Row], new: &mut [Row]) -> bool {
    let had: HashMap<_, _> = old.iter().map(|row| ((&*row.kind, &*row.name), row.rowid)).collect();
    let had = Vec::from_iter(new.iter().map(|row| *had.get(&(&*row.kind, &*row.name))?));
    new.iter_mut().for_each(|row| row.rowid = None);
    longest_rise(&had).for_each(|at| new[at].rowid = had[at]);
    let (mut last, highest) = (0, new.iter().filter_map(|row| row.rowid).max().unwrap_or(0));
    new.iter_mut().all(|row| {
        let step = if last < highest { 1 } else { ROOM_AT_THE_END };
        let rowid = *row.rowid.get_or_insert(last + step);
        std::mem::replace(&mut last, rowid) < rowid
    })
}

/// The places of a longest increasing subsequence.
fn longest_rise(numbers: &[Option<i64>]) -> impl Iterator<Item = usize> {
    let (mut ends, mut before) = (Vec::<usize>::new(), vec![None; numbers.len()]);
    for at in (0..numbers.len()).filter(|at| numbers[*at].is_some()) {
        let length = ends.partition_point(|end| numbers[*end] < numbers[at]);
        before[at] = ends[..length].last().copied();
        match ends.get_mut(length) {
            Some(end) => *end = at,
            None => ends.push(at),
        }
    }
    std::iter::successors(ends.last().copied(), move |at| before[*at])
}

/// The rows that some edits rely on. Where these have the same rowids, and all rows the same order,
/// the edits give the same result.
pub struct Anchors(Vec<(Option<i64>, String, String)>);

impl Anchors {
    pub fn new<'a>(rows: Vec<Row>, edits: impl Iterator<Item = &'a Edits>) -> Self {
        let near: HashSet<_> = edits.flat_map(|it| &it.near).copied().map(Some).collect();
        let rows = rows.into_iter().filter(|row| near.contains(&row.rowid));
        let mut anchors = Vec::from_iter(rows.map(|row| (row.rowid, row.kind, row.name)));
        anchors.shrink_to_fit();
        Self(anchors)
    }

    pub fn hold(&self, connection: &Connection) -> rusqlite::Result<bool> {
        let find = "SELECT 1 FROM main.sqlite_schema WHERE rowid = ? AND type = ? AND name = ?";
        let mut find = connection.prepare_cached(find)?;
        self.0
            .iter()
            .try_fold(true, |all, (rowid, kind, name)| Ok(all && find.exists((rowid, kind, name))?))
    }
}
