//! Looks up in the databases' logs the records that ingest could not tell from memory.
//!
//! After a lake node has restarted, every group may ship records again to every shard, and all of them lie
//! in the same few files. So one task takes all the receipts that wait, and reads each shard's log once for
//! them. The more that wait, the less each costs, and nothing else ever reads for them.

use crate::files::{Columns, log};
use crate::layout::Envelope;
use crate::manifest::{Head, Lane};
use crate::objects::{Fault, Outcome};
use crate::protocol::Claim;
use crate::read::database::{STORED_ROW, stored_rows};
use crate::read::plan::Target;
use crate::read::scan::read;
use crate::read::source::{Values, Want};
use crate::{ALL_DATABASES, Cut, Focus, Lake, Rows};
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::lineage::Link;
use tidewater_model::shipping::Receipt;
use tidewater_model::{Code, DbId, Error, Lsn, ShardId, Timestamp};
use tidewater_net::Responder;
use tokio::sync::mpsc;

/// Past this many, a shipment is put off.
pub(crate) const MOST_WAITING: usize = 1 << 16;
/// Each takes a thread, and the others are left to ingest.
const SHARDS_AT_ONCE: usize = 4;

type Place = (DbId, Lsn);
/// The records that the lake has in some places.
type Held = FxHashMap<Place, Link>;

/// A receipt that lacks the word on some records.
pub(crate) struct Unsettled {
    pub caller: Responder,
    pub receipt: Receipt,
    pub doubts: Vec<Claim>,
}

fn place_of(claim: &Claim) -> Place {
    (claim.db, claim.lsn())
}

/// Retention has left nothing to compare an older record with, nor any read that it affects.
fn can_be_compared(claim: &Claim, head: &Head) -> bool {
    claim.link.time > head.horizon.time
}

pub(crate) async fn run(lake: Lake, mut queue: mpsc::Receiver<Unsettled>) {
    let mut waiting = Vec::new();
    while queue.recv_many(&mut waiting, MOST_WAITING).await > 0 {
        waiting.retain(|it| !it.caller.is_abandoned());
        let mut batches = vec![std::mem::take(&mut waiting)];
        while let Some(mut batch) = batches.pop() {
            match lake.look_up(&batch).await {
                Ok((head, held)) => batch.into_iter().for_each(|it| it.settle(&head, &held)),
                // A damaged file must hold up only those that need it.
                Err(fault) if fault.is_damage() && batch.len() > 1 => {
                    batches.extend([batch.split_off(batch.len() / 2), batch]);
                }
                Err(fault) => batch.into_iter().for_each(|it| it.refuse(fault.clone())),
            }
        }
    }
}

impl Unsettled {
    fn settle(self, head: &Head, held: &Held) {
        let Self { caller, mut receipt, doubts } = self;
        for claim in doubts {
            let is_held = held.get(&place_of(&claim)).is_some_and(|link| claim.is(*link));
            claim.settle(is_held || !can_be_compared(&claim, head), &mut receipt);
        }
        caller.reply(&Ok::<_, Error>(receipt));
    }

    fn refuse(self, fault: Fault) {
        self.caller.reply(&Err::<Receipt, _>(Error::from(fault)));
    }
}

impl Lake {
    pub(crate) fn settle(&self, unsettled: Unsettled) {
        let doubts = unsettled.doubts.len() as u64;
        metrics::counter!("tidewater_lake_doubted_records_total").increment(doubts);
        if let Err(refused) = self.unsettled.try_send(unsettled) {
            let busy = Code::NotYet.error("this lake node is busy: ship again shortly");
            refused.into_inner().refuse(busy.into());
        }
    }

    async fn look_up(&self, batch: &[Unsettled]) -> Outcome<(Arc<Head>, Held)> {
        let head = self.objects.newest().await?;
        let mut by_shard = BTreeMap::<ShardId, Vec<Claim>>::new();
        for claim in batch.iter().flat_map(|it| &it.doubts).filter(|it| can_be_compared(it, &head))
        {
            by_shard.entry(claim.db.shard(head.shard_count())).or_default().push(*claim);
        }
        let of_shard = |(shard, claims)| {
            let reading = self.clone().held_in(head.clone(), shard, claims);
            self.on_own_thread(tidewater_store::first_in_line(reading))
        };
        let reads = stream::iter(Vec::from_iter(by_shard.into_iter().map(of_shard)));
        let held = reads.buffer_unordered(SHARDS_AT_ONCE).try_concat().await?;
        Ok((head, held))
    }

    /// The records in the claims' places, as far as they are of the claims' times.
    async fn held_in(self, head: Arc<Head>, shard: ShardId, claims: Vec<Claim>) -> Outcome<Held> {
        metrics::counter!("tidewater_lake_look_ups_total").increment(1);
        let since = |claim: &Claim| if claim.is_adoption { claim.follows } else { claim.link.time };
        let after = claims.iter().map(since).min().map(|time| Timestamp(time.0 - 1));
        let rows =
            Rows::Changes { after_snapshot: None, after_time: after.max(Some(head.horizon.time)) };
        let until = claims.iter().map(|claim| claim.link.time).max();
        let cut = Cut { time: until, ..Cut::at(head.snapshot) };
        let focus = Focus::on(claims.iter().map(|claim| claim.db));
        let databases = focus.extent().unwrap_or(ALL_DATABASES);
        let target = Target { shard, lane: Lane::Log, cut, rows, databases };
        let envelope = [&STORED_ROW[..], &[Envelope::DbId]].concat();
        let want = Want {
            focus,
            rowids: Some([log::POSITION_ROW..=log::POSITION_ROW].into()),
            columns: Some(log::EVENT_COLUMNS.into()),
            ..Want::new(target, &envelope, Values::Encoded)
        };
        let places = FxHashSet::from_iter(claims.iter().map(place_of));
        let (mut batches, mut held) = (read(self.objects.clone(), want), Held::default());
        while let Some(batch) = batches.try_next().await? {
            let rows = batch.databases().iter().zip(batch.longs(Envelope::Lsn)).enumerate();
            for (row, place) in rows.map(|(row, (db, lsn))| (row, (DbId(*db), Lsn(*lsn as u64)))) {
                if places.contains(&place) {
                    held.insert(
                        place,
                        stored_rows(&batch.slice(row, 1))[0].logged_record()?.link(),
                    );
                }
            }
        }
        Ok(held)
    }
}
