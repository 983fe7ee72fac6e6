//! What the history between a restore's two files tells, and the files themselves can't.

use crate::Keys;
use crate::rows::ComparedTable;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::Value;
use tidewater_schema::DroppedKey;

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
    /// For each table, its columns that have been renamed: the name that each had then, and has now.
    pub renamed: BTreeMap<String, Vec<[String; 2]>>,
    /// The foreign keys that older clients still have, and that neither file declares.
    pub dropped_keys: Vec<DroppedKey>,
}

impl Since {
    /// The column that one of a table's columns of then is now.
    pub(crate) fn column_now<'a>(&self, now: &'a ComparedTable, then: &str) -> Option<&'a String> {
        let renamed = self.renamed.get(&now.name).map_or(&[][..], |it| it);
        let name = match renamed.iter().find(|[was, _]| was == then) {
            Some([_, is]) => is,
            None if renamed.iter().any(|[_, is]| is.eq_ignore_ascii_case(then)) => return None,
            None => then,
        };
        now.columns.iter().find(|it| it.eq_ignore_ascii_case(name))
    }

    pub(crate) fn is_reused(&self, rows: &ComparedTable, row: &[Value]) -> bool {
        self.renumbered.contains(&rows.name) || rows.is_among(&self.reused, row)
    }
}
