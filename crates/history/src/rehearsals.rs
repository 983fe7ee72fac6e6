//! Runs a release on a throwaway copy, where its [record](tidewater_schema::Effects) leaves a doubt.

use crate::copy::{Copy, upgrade_inputs};
use crate::counterparts::{has_id, rowid_of};
use crate::file::OpenFile;
use crate::namesakes::name_in;
use crate::{Shared, failed};
use rusqlite::{Connection, params_from_iter};
use std::collections::HashMap;
use std::hash::{DefaultHasher, Hasher};
use tidewater_engine::App;
use tidewater_lake::Database;
use tidewater_model::schema::Table;
use tidewater_model::{Result, TableId, Value, Version};
use tidewater_schema::sql::{commas, quote};
use tidewater_schema::{GivenRowids, rehearse, to_sqlite};
use tidewater_transfer::{each_row, select_values};

/// A file of `state`'s rows, and the versions that it is to be taken from and to.
pub struct Rehearsal<'a> {
    pub shared: &'a Shared,
    pub state: &'a Database,
    pub app: &'a App,
    pub versions: [Version; 2],
}

impl Rehearsal<'_> {
    /// Gives the rowids that SQLite chose in `watched`, or `None` if the rows don't fit.
    pub fn run(&self, file: &mut OpenFile, watched: &[TableId]) -> Result<Option<GivenRowids>> {
        let inputs = upgrade_inputs(self.shared, self.state, Some(self.app))?;
        file.stop_loading()?;
        let given = rehearse(&file.connection, (self.app, self.versions), &inputs, watched);
        Ok(given.inspect_err(|cause| tracing::info!(cause, "a rehearsal failed")).ok())
    }

    pub fn run_on_state(&self, watched: &[TableId]) -> Result<Option<GivenRowids>> {
        let copy = self.shared.copy(self.state.clone(), None);
        self.run(&mut copy.change(|it: &mut Copy| it.open_as_file(self.shared))?, watched)
    }
}

/// The columns that hold values in both tables, as each names them.
fn shared_names([one, other]: [&Table; 2]) -> (Vec<String>, Vec<String>) {
    let holds =
        |table: &Table, id| table.columns.iter().any(|it| it.id == id && it.generated.is_none());
    let ids = one.columns.iter().map(|it| it.id).filter(|id| holds(one, *id) && holds(other, *id));
    ids.filter_map(|id| name_in(one, id).zip(name_in(other, id))).unzip()
}

/// Adds the rows of one table that another lacks, and says whether there were any. A row with no key
/// that differs from the one in its place may be another, so it is added too.
pub fn add_lacking([(from, old), (into, new)]: [(&Connection, &Table); 2]) -> Result<bool> {
    let (mut read, mut written) = shared_names([old, new]);
    let rowids = rowid_of(old).zip(rowid_of(new));
    let rowids = rowids.filter(|_| !has_id(into, new).unwrap_or(false));
    read.extend(rowids.map(|(old, _)| old.into()));
    written.extend(rowids.map(|(_, new)| new.into()));
    if read.is_empty() {
        return Ok(false);
    }
    let (table, places) = (quote(&new.name), commas(vec!["?"; written.len()]));
    let insert = format!("INSERT OR IGNORE INTO {table}({}) VALUES ({places})", commas(&written));
    let mut insert = into.prepare(&insert).map_err(failed)?;
    let mut add = |row: &[Value]| {
        // One that can't be there can't come back either.
        insert.execute(params_from_iter(row.iter().map(|it| to_sqlite(it.as_ref())))) == Ok(1)
    };
    let mut there = Rows::default();
    if new.primary_key.is_empty() {
        there.count(into, &select_values(&table, &written), 1)?;
    }
    let (mut has_added, mut displaced) = (false, Vec::new());
    each_row(from, &select_values(&quote(&old.name), &read), |row| {
        match add(&row) {
            true => has_added = true,
            false if rowids.is_some() && !there.has(&row) => displaced.push(row),
            false => {}
        }
        Ok(())
    })?;
    for mut row in displaced {
        *row.last_mut().expect("its rowid") = Value::Null;
        has_added |= add(&row);
    }
    Ok(has_added)
}

/// A table's rows, each with a count that may be below zero. They go by their values alone.
#[derive(Default)]
pub struct Rows(HashMap<u64, i64>);

impl Rows {
    /// How many more times each row is in the first file than in the second.
    pub fn beyond([one, other]: [&Connection; 2], table: &Table) -> Result<Self> {
        let mut rows = Self::default();
        rows.add(one, table, 1)?;
        rows.add(other, table, -1).map(|()| rows)
    }

    pub fn add(&mut self, file: &Connection, table: &Table, step: i64) -> Result<()> {
        self.count(file, &select_values(&quote(&table.name), &shared_names([table; 2]).0), step)
    }

    pub fn count(&mut self, file: &Connection, select: &str, step: i64) -> Result<()> {
        each_row(file, select, |row| {
            *self.0.entry(digest(&row)).or_default() += step;
            Ok(())
        })
    }

    fn has(&self, row: &[Value]) -> bool {
        self.0.contains_key(&digest(row))
    }

    pub fn has_surplus(&self) -> bool {
        self.0.values().any(|count| *count > 0)
    }

    pub fn has_shortfall(&self) -> bool {
        self.0.values().any(|count| *count < 0)
    }
}

fn digest(row: &[Value]) -> u64 {
    let (mut bytes, mut hasher) = (Vec::new(), DefaultHasher::new());
    row.iter().for_each(|value| value.as_ref().encode(&mut bytes));
    hasher.write(&bytes);
    hasher.finish()
}
