//! What a restore does, as its user sees it: rows are known by their primary key.

use crate::batches::payload;
use crate::{Keys, RowId};
use std::collections::{BTreeSet, HashSet};
use tidewater_model::Value;

/// A summary stops listing rows once they take this many bytes.
const LISTED_BYTES: usize = 16 << 20;

#[derive(Debug, Default, PartialEq)]
pub struct Summary {
    /// The statements that change the schema.
    pub schema: Vec<String>,
    /// What those do to the columns of the tables that they make anew, each as a sentence.
    pub columns: Vec<String>,
    /// The tables whose rows change, apart from SQLite's and virtual tables' bookkeeping.
    pub tables: Vec<TableSummary>,
    /// The rows that differ as they are stored, in the tables that are not made anew.
    pub keys: Keys,
    /// The deleted rows that come back, if only those are restored.
    pub returned: HashSet<RowId>,
    /// The tables in which one of those gets another rowid.
    pub renumbered: BTreeSet<String>,
    /// Whether it writes anything. It may, with no row to show, if only rowids differ.
    pub writes: bool,
    /// The least that the transaction can weigh. A new row counts as a change, and again as pages.
    pub least_bytes: u64,
    pub(crate) listed_bytes: usize,
}

#[derive(Debug, Default, PartialEq)]
pub struct TableSummary {
    pub table: String,
    /// A row has these, after its rowid if the table has one.
    pub columns: Vec<String>,
    /// How many of the last the restore drops. A row that it adds lacks them, and any other has NULL there.
    pub dropped: usize,
    pub has_rowid: bool,
    /// The places of the primary key in `columns`.
    pub primary_key: Vec<usize>,
    pub inserted: u64,
    pub updated: u64,
    pub deleted: u64,
    /// Deleted rows that can't come back without harm to a row that is there now.
    pub left_out: u64,
    pub listed: Vec<Difference>,
}

/// One row as it is now, and as it will be written.
#[derive(Debug, PartialEq)]
pub struct Difference {
    pub before: Option<Vec<Value>>,
    pub after: Option<Vec<Value>>,
}

impl Summary {
    /// Counts a row of the last table, and lists it if fewer than `limit` are.
    pub(crate) fn note(&mut self, before: Option<&[Value]>, after: Option<&[Value]>, limit: usize) {
        let table = self.tables.last_mut().expect("the table comes before its rows");
        match (before, after) {
            (None, _) => table.inserted += 1,
            (_, None) => table.deleted += 1,
            _ => table.updated += 1,
        }
        if table.listed.len() < limit && self.listed_bytes < LISTED_BYTES {
            let rows = [before, after].into_iter().flatten();
            self.listed_bytes += rows.map(|row| size_of_val(row) + payload(row)).sum::<usize>();
            table
                .listed
                .push(Difference { before: before.map(Vec::from), after: after.map(Vec::from) });
        }
    }

    /// Notes a row that is written.
    pub(crate) fn weigh(&mut self, row: &[Value], is_new: bool) {
        self.least_bytes += payload(row) as u64 * (1 + u64::from(is_new));
        self.writes = true;
    }
}

impl TableSummary {
    pub fn changed(&self) -> u64 {
        self.inserted + self.updated + self.deleted
    }
}
