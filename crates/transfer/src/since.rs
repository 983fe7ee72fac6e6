//! What the history between a restore's two files tells, and the files themselves can't.

use crate::digest;
use crate::keys::borrowed;
use crate::rows::{ComparedTable, Identity};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use tidewater_model::{Value, ValueRef};
use tidewater_schema::DroppedKey;

/// A digest of what a row is known by: its primary key, or its rowid if it has none or a NULL in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowId(u64);

impl RowId {
    pub fn new(table: &str, rowid: ValueRef<'_>, key: &[ValueRef<'_>]) -> Self {
        let has_key = !key.is_empty() && !key.contains(&ValueRef::Null);
        let key = if has_key { key } else { &[ValueRef::Null, rowid] };
        Self(digest([ValueRef::Text(table.as_bytes())].iter().chain(key).copied()))
    }
}

impl ComparedTable {
    pub(crate) fn id_of(&self, row: &[Value]) -> RowId {
        let key = self.primary_key_of(row).unwrap_or_default();
        RowId::new(&self.name, row[0].as_ref(), &borrowed(&key))
    }
}

#[derive(Default)]
pub struct Since {
    /// The keys that stand for other rows than they did.
    pub reused: HashSet<RowId>,
    /// The keys whose rows may only have been updated, in the time that a reseed stands for.
    pub in_doubt: HashSet<RowId>,
    /// The keys whose rows may live on under others, with those.
    pub moved: HashMap<RowId, RowId>,
    /// The tables that were made again or numbered anew, so that any rowid may be another row's. Each
    /// says whether its other keys have been followed.
    pub renumbered: BTreeMap<String, bool>,
    /// The virtual tables that triggers keep. Their entries go back only with the rows that made them.
    pub followers: BTreeSet<String>,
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
        let is_by_rowid = rows.identity == Identity::Id || rows.primary_key_of(row).is_none();
        self.renumbered.get(&rows.name).is_some_and(|is_followed| is_by_rowid || !is_followed)
            || self.reused.contains(&rows.id_of(row))
    }
}
