//! Tells records that only wait in a group's buffer from those that the lake can never take.

use super::{Reseeding, WAITING};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_control::several_at_once;
use tidewater_lake::Database;
use tidewater_model::lineage::Rift;
use tidewater_model::mend::Buffered;
use tidewater_model::{DbId, GroupId, Lsn, Result};

/// A buffer that takes longer than this to ship is searched for a gap.
const SHIPPED_WITHIN: Duration = Duration::from_secs(10);

fn is_held(in_lake: &BTreeMap<DbId, Database>, db: DbId, lsn: Lsn) -> bool {
    lsn <= in_lake.get(&db).map_or(Lsn(0), |it| it.position().lsn)
}

fn can_follow(in_lake: &BTreeMap<DbId, Database>, db: DbId, first: Lsn) -> bool {
    match in_lake.get(&db) {
        Some(last) if last.is_deleted() => is_held(in_lake, db, first),
        _ => is_held(in_lake, db, Lsn(first.0.saturating_sub(1))),
    }
}

impl Reseeding {
    /// A group lets go only of what the lake has. So if the lake, read after the buffer, lacks the
    /// record before a database's first, it has lost it.
    pub(super) async fn has_a_gap(&self, group: GroupId) -> Result<bool> {
        let buffered = self.control().buffered(group).await?;
        let in_lake = self.lake.newest_of(&Vec::from_iter(buffered.firsts.keys().copied())).await?;
        Ok(!buffered.firsts.iter().all(|(db, first)| can_follow(&in_lake, *db, *first))
            || !self.lacking_parts(&buffered, &in_lake).await?.is_empty())
    }

    /// Waits a while for the groups to ship what they have, and returns those that never can.
    pub(super) async fn left_out_of_step(&self, groups: &[GroupId]) -> Result<BTreeSet<GroupId>> {
        let (began, mut late, mut parted) = (self.lake.now(), groups.to_vec(), BTreeSet::new());
        while !late.is_empty() && self.lake.now().since(began) < SHIPPED_WITHIN {
            tokio::time::sleep(WAITING.0).await;
            let asks = late.iter().map(|group| self.control().status_of(*group));
            let statuses = several_at_once(asks.collect()).await?;
            for (group, status) in std::mem::take(&mut late).into_iter().zip(statuses) {
                match (status.rift, status.oldest_unconfirmed) {
                    (None, Some(oldest)) if oldest <= began => late.push(group),
                    (None | Some(Rift::WrittenOff), _) => {}
                    (Some(_), _) => _ = parted.insert(group),
                }
            }
        }
        // Where a database has moved, only the group with its earliest record can have a gap.
        let mut earliest = BTreeMap::new();
        let asks = late.iter().map(|group| self.control().buffered(*group));
        let buffers = several_at_once(asks.collect()).await?;
        for (group, buffered) in late.into_iter().zip(buffers) {
            for (db, first) in buffered.firsts {
                let known = earliest.entry(db).or_insert((first, group));
                *known = (first, group).min(*known);
            }
        }
        let in_lake = self.lake.newest_of(&Vec::from_iter(earliest.keys().copied())).await?;
        earliest.retain(|db, (first, _)| !can_follow(&in_lake, *db, *first));
        parted.extend(earliest.into_values().map(|(_, group)| group));
        Ok(parted)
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
