//! Tells records that only wait in a group's buffer from those that the lake can never take.

use super::Reseeding;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_lake::Database;
use tidewater_model::mend::Buffered;
use tidewater_model::{DbId, GroupId, Lsn, Result};

fn is_held(in_lake: &BTreeMap<DbId, Database>, db: DbId, lsn: Lsn) -> bool {
    lsn <= in_lake.get(&db).map_or(Lsn(0), |it| it.position().lsn)
}

impl Reseeding {
    /// A group lets go only of what the lake has. So if the lake, read after the buffer, lacks the
    /// record before a database's first, it has lost it.
    pub(super) async fn has_a_gap(&self, group: GroupId) -> Result<bool> {
        let buffered = self.control().buffered(group).await?;
        let in_lake = self.lake.newest_of(&Vec::from_iter(buffered.firsts.keys().copied())).await?;
        let can_follow = |(db, first): (&DbId, &Lsn)| match in_lake.get(db) {
            Some(last) if last.is_deleted() => is_held(&in_lake, *db, *first),
            _ => is_held(&in_lake, *db, Lsn(first.0.saturating_sub(1))),
        };
        Ok(!buffered.firsts.iter().all(can_follow)
            || !self.lacking_parts(&buffered, &in_lake).await?.is_empty())
    }

    /// The databases with a record still to come that names files which the store has lost.
    pub(super) async fn lacking_parts(
        &self,
        buffered: &Buffered,
        in_lake: &BTreeMap<DbId, Database>,
    ) -> Result<BTreeSet<DbId>> {
        let mut lacking = BTreeSet::new();
        for record in buffered.with_parts.iter().filter(|it| !is_held(in_lake, it.db, it.lsn)) {
            if !self.lake.has_parts_of(record).await? {
                lacking.insert(record.db);
            }
        }
        Ok(lacking)
    }
}
