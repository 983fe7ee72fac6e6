//! Leaves out the files that would add nothing to a read of some of one database's rowids.
//!
//! An old table has a run for each week, and a row's live image is in just one. The keys tell which,
//! and cost far less than the values. They are used only if cached, or they would cost a wait for the store.

use super::Rows;
use super::part::meet;
use super::plan::{Form, Source};
use super::source::Want;
use crate::files::{Columns, OpenFile};
use crate::layout::Envelope;
use crate::manifest::{File, Lane};
use crate::objects::Objects;
use arrow::array::Array;
use rustc_hash::FxHashSet;

impl Want {
    pub(super) fn drop_superseded(&self, objects: &Objects, sources: &mut [Source]) {
        let mut settled = FxHashSet::default();
        for source in sources.iter_mut().rev().filter(|it| matches!(it.form, Form::Run(_))) {
            let supersedes = self.target.rows == Rows::Live
                && source.span.within(self.target.cut)
                && source.heir.is_none();
            let mut held = Vec::new();
            source.files.retain(|file| {
                let Some(rowids) = self.rowids_in(objects, file) else { return true };
                held.extend_from_slice(&rowids);
                rowids.iter().any(|rowid| !settled.contains(rowid))
            });
            if supersedes {
                settled.extend(held);
            }
        }
    }

    /// The wanted rowids that a run's file has, if that is known.
    fn rowids_in(&self, objects: &Objects, file: &File) -> Option<Vec<i64>> {
        let (db, last) = self.target.databases.clone().into_inner();
        let is_of_one_table = db == last && matches!(self.target.lane, Lane::Table(..));
        let wanted = self.rowids.as_deref().filter(|_| is_of_one_table)?;
        let (open, mut found) = (OpenFile::cached(objects, self.target.shard, file)?, Vec::new());
        for group in 0..open.group_rows().count() {
            if open.may_hold(group, &self.target.databases)
                && open.may_hold_any(group, wanted)
                && let Some(keys) = &*open.cached_keys_of(objects, group, db)?
            {
                // Without rowids, all of a table's rows have the same one.
                (keys.binaries(Envelope::Key).null_count() == keys.num_rows()).then_some(())?;
                let rowids = keys.longs(Envelope::Rowid).iter().copied();
                found.extend(rowids.filter(|rowid| meet(wanted, &(*rowid..=*rowid))));
            }
        }
        Some(found)
    }
}
