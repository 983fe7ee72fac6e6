//! Looks up in the databases' logs the records that ingest could not tell from memory.

use crate::files::{Columns, log};
use crate::manifest::Lane;
use crate::objects::Outcome;
use crate::protocol::Claim;
use crate::read::database::{STORED_ROW, stored_rows};
use crate::read::plan::Target;
use crate::read::scan::read;
use crate::read::source::{Values, Want};
use crate::{Cut, Lake, LoggedRecord, Rows};
use futures::TryStreamExt;
use std::collections::BTreeMap;
use tidewater_model::shipping::Receipt;
use tidewater_model::{DbId, ShardId, Timestamp};
use tokio::sync::Semaphore;

type Claims = BTreeMap<DbId, Claim>;

/// After a lake node or a leader has changed, every group may ship records again to every shard, and
/// each look-up reads the same fresh files. All at once, they flood the store, and no commit gets through.
const LOOK_UPS_AT_ONCE: usize = 8;

/// A node's turns at looking up. One that waits holds only its claims, and is dropped if its edge gives up.
pub(crate) struct LookUps(Semaphore);

impl Default for LookUps {
    fn default() -> Self {
        Self(Semaphore::new(LOOK_UPS_AT_ONCE))
    }
}

impl LookUps {
    /// Runs `look_up` in its turn, unless its caller has gone by then.
    pub async fn in_turn<T>(
        &self,
        has_gone: impl FnOnce() -> bool,
        look_up: impl Future<Output = T>,
    ) -> Option<T> {
        let _turn = self.0.acquire().await;
        if has_gone() { None } else { Some(look_up.await) }
    }
}

impl Lake {
    pub(crate) async fn settle(
        &self,
        mut receipt: Receipt,
        doubts: Vec<Claim>,
    ) -> Outcome<Receipt> {
        metrics::counter!("tidewater_lake_doubted_records_total").increment(doubts.len() as u64);
        let head = self.objects.newest().await?;
        let mut by_shard = BTreeMap::<ShardId, Claims>::new();
        // Retention has left nothing to compare an older record with, nor any read that it affects.
        for claim in doubts.iter().filter(|claim| claim.link.time > head.horizon.time) {
            let shard = claim.db.shard(head.shards.len() as u32);
            by_shard.entry(shard).or_default().insert(claim.db, *claim);
        }
        let mut missing = Claims::new();
        for (shard, mut claims) in by_shard {
            let since = |claim: &Claim| match claim.is_adoption {
                true => claim.follows,
                false => claim.link.time,
            };
            let after = claims.values().map(since).min().map(|time| Timestamp(time.0 - 1));
            let after_time = after.max(Some(head.horizon.time));
            let until = claims.values().map(|claim| claim.link.time).max();
            let cut = Cut { time: until, ..Cut::at(head.snapshot) };
            let is_same = |claim: &Claim, record: &LoggedRecord| claim.is(record.link());
            self.strike(shard, cut, after_time, &mut claims, is_same).await?;
            missing.append(&mut claims);
        }
        doubts
            .iter()
            .for_each(|claim| claim.settle(!missing.contains_key(&claim.db), &mut receipt));
        Ok(receipt)
    }

    /// Removes each claim that a record of its database, between two times, `answers`.
    async fn strike(
        &self,
        shard: ShardId,
        cut: Cut,
        after_time: Option<Timestamp>,
        claims: &mut Claims,
        answers: impl Fn(&Claim, &LoggedRecord) -> bool,
    ) -> Outcome<()> {
        let (Some(first), Some(last)) = (claims.keys().next(), claims.keys().next_back()) else {
            return Ok(());
        };
        let rows = Rows::Changes { after_snapshot: None, after_time };
        let target = Target { shard, lane: Lane::Log, cut, rows, databases: *first..=*last };
        let envelope = [&STORED_ROW[..], &[crate::layout::Envelope::DbId]].concat();
        let mut batches = read(self.objects.clone(), Want::new(target, &envelope, Values::Encoded));
        while let Some(batch) = batches.try_next().await? {
            for (db, row) in batch.databases().iter().copied().map(DbId).zip(stored_rows(&batch)) {
                let claim = claims.get(&db).filter(|_| row.rowid == log::POSITION_ROW);
                if let Some(claim) = claim
                    && answers(claim, &row.logged_record()?)
                {
                    claims.remove(&db);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[tokio::test]
    async fn a_flood_of_look_ups_runs_few_at_once_and_none_for_a_caller_that_has_gone() {
        let (look_ups, running, most) = (LookUps::default(), Cell::new(0), Cell::new(0));
        let look_up = async || {
            running.update(|count| count + 1);
            most.update(|most| running.get().max(most));
            tokio::task::yield_now().await;
            running.update(|count| count - 1);
        };
        let flood = (0..100).map(|number| look_ups.in_turn(move || number % 2 == 1, look_up()));
        let done = futures::future::join_all(flood).await.into_iter().flatten().count();
        assert_eq!((done, most.get()), (50, LOOK_UPS_AT_ONCE));
    }
}
