//! What the history between a restore's two files tells, and the files themselves can't.

use crate::Keys;
use crate::rows::ComparedTable;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::Value;

#[derive(Default)]
pub struct Since {
    /// The rowids whose rows were deleted, and that have been given to other rows.
    pub reused: Keys,
    /// Those of them whose rows may only have been updated, in the time that a reseed stands for.
    pub in_doubt: Keys,
    /// The tables that were made again or numbered anew, so that any rowid may be another row's.
    pub renumbered: BTreeSet<String>,
    /// The highest that each `AUTOINCREMENT` counter has been, by the name that its table had then, in lower case.
    pub counters: BTreeMap<String, i64>,
}

impl Since {
    pub(crate) fn is_reused(&self, rows: &ComparedTable, row: &[Value]) -> bool {
        self.renumbered.contains(&rows.name) || rows.is_among(&self.reused, row)
    }
}
