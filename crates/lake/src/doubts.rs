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

type Claims = BTreeMap<DbId, Claim>;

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
