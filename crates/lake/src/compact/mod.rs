//! Compaction, retention and the sweep for orphans.
//!
//! Each node looks after the shards that it ingests, and the committer's node after the rest. That
//! only saves wasted work: any node may do any of it at any time, and no answer changes.

mod edit;
mod lanes;
mod policy;
#[cfg(test)]
mod policy_tests;
mod run_writer;
mod shred;
mod sweep;

use crate::Lake;
use crate::manifest::Lane;
use crate::node::Call;
use crate::objects::{Fault, Outcome};
use object_store::path::Path;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{Code, Result, ShardId, SnapshotId, Timestamp};
use tidewater_net::Service;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// How often a node looks for work.
const LOOK_TIME: Duration = Duration::from_secs(1);
const SWEEP_TIME: Duration = Duration::from_secs(60 * 60);
/// How long an operator's compaction of one shard may take, and for how long it is tried again.
const COMPACT_TIMEOUT: Duration = Duration::from_secs(60 * 60);
const COMPACT_RETRY_TIME: Duration = Duration::from_secs(20);
/// An operator's compaction could otherwise chase new runs for ever.
const COMPACT_PASSES: usize = 64;

pub(crate) struct Compactor {
    locks: Mutex<BTreeMap<ShardId, Arc<Locks>>>,
    /// Apart from each other, so that longer jobs never hold up shorter ones.
    shredders: Semaphore,
    mergers: Semaphore,
    long_mergers: Semaphore,
    /// The lanes that have a long job, and the last snapshot that it reads.
    pinned: Mutex<BTreeMap<(ShardId, Lane), SnapshotId>>,
    discarded: Mutex<BTreeSet<(Timestamp, Path)>>,
}

/// Keeps one node's jobs in a shard from doing the same work twice.
#[derive(Default)]
struct Locks {
    shred: tokio::sync::Mutex<()>,
    lanes: tokio::sync::Mutex<()>,
    edit: tokio::sync::Mutex<()>,
}

impl Default for Compactor {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = || Semaphore::new((cores / 2).clamp(1, 4));
        let (locks, pinned, discarded) = Default::default();
        Self {
            locks,
            shredders: threads(),
            mergers: threads(),
            long_mergers: threads(),
            pinned,
            discarded,
        }
    }
}

impl Compactor {
    fn locks(&self, shard: ShardId) -> Arc<Locks> {
        self.locks.lock().entry(shard).or_default().clone()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    Shred(ShardId),
    Lanes(ShardId),
    SweepShard(ShardId),
    Horizon,
    SweepShared,
    Delete,
}

impl Chore {
    fn of_shard(shard: ShardId) -> [Self; 3] {
        [Self::Shred(shard), Self::Lanes(shard), Self::SweepShard(shard)]
    }

    fn rest(self) -> Duration {
        match self {
            Self::SweepShard(_) | Self::SweepShared => SWEEP_TIME,
            Self::Lanes(_) => 3 * LOOK_TIME,
            _ => LOOK_TIME,
        }
    }
}

/// Starts each of this node's chores whenever it has rested since it last ended.
pub(crate) async fn run(lake: Lake) {
    let mut running = tokio::task::JoinSet::new();
    // No time while the chore runs.
    let mut due = BTreeMap::<Chore, Option<Instant>>::new();
    loop {
        tokio::time::sleep(LOOK_TIME).await;
        while let Some(Ok((chore, rest))) = running.try_join_next() {
            due.insert(chore, Some(rest));
        }
        let Ok(head) = lake.objects.newest().await else { continue };
        let me = lake.net.me();
        let mine = (0..).map(ShardId).zip(&head.shards).filter(|(_, shard)| shard.ingester == me);
        let shared =
            [Chore::Horizon, Chore::SweepShared].into_iter().filter(|_| head.committer == me);
        for chore in
            mine.flat_map(|(id, _)| Chore::of_shard(id)).chain(shared).chain([Chore::Delete])
        {
            let due = due.entry(chore).or_insert(Some(Instant::now()));
            if due.take_if(|due| *due <= Instant::now()).is_some() {
                let lake = lake.clone();
                running.spawn(async move {
                    let outcome = lake.perform(chore).await;
                    if let Err(fault) = &outcome {
                        tracing::warn!(?chore, %fault, "compaction will try again");
                    }
                    (chore, Instant::now() + outcome.map_or(5 * LOOK_TIME, |()| chore.rest()))
                });
            }
        }
    }
}

impl Lake {
    async fn on_one_of<T: Send + 'static>(
        &self,
        threads: &Semaphore,
        job: impl Future<Output = Outcome<T>> + Send + 'static,
    ) -> Outcome<T> {
        let _permit = threads.acquire().await;
        self.on_own_thread(job).await
    }

    async fn perform(&self, chore: Chore) -> Outcome<()> {
        let is_mine = |shard: ShardId| {
            !self.options.automatic
                || self.objects.latest().shards[shard.0 as usize].ingester == self.net.me()
        };
        match chore {
            Chore::Shred(shard) => {
                while is_mine(shard) && self.shred_next(shard, SnapshotId(0)).await? {}
            }
            Chore::Lanes(shard) => while is_mine(shard) && self.tend_lanes(shard, false).await? {},
            Chore::SweepShard(shard) => self.sweep_shard(shard).await?,
            Chore::Horizon => self.move_horizon().await?,
            Chore::SweepShared => self.sweep_shared().await?,
            Chore::Delete => self.delete_due().await?,
        }
        Ok(())
    }

    /// Does now all that is due, for every shard. For use without [`Options::automatic`](crate::Options).
    pub async fn maintain(&self) -> Result<()> {
        let shards = self.objects.newest().await?.shards.len() as u32;
        self.perform(Chore::Horizon).await?;
        let of_shard = async |shard| {
            for chore in Chore::of_shard(ShardId(shard)) {
                self.perform(chore).await?;
            }
            Outcome::Ok(())
        };
        futures::future::try_join_all((0..shards).map(of_shard)).await?;
        self.perform(Chore::SweepShared).await?;
        Ok(self.perform(Chore::Delete).await?)
    }

    /// Shreds all that is in the lake now, merges what can be merged and applies retention. Each
    /// shard's work is done by its own node.
    pub async fn compact(&self) -> Result<()> {
        let shards = self.objects.newest().await?.shards.len() as u32;
        // A committer that is being replaced holds up the shards too, and they say so.
        drop(self.move_horizon().await);
        let of_shard = async |shard: ShardId| {
            let give_up = Instant::now() + COMPACT_RETRY_TIME;
            loop {
                let owner = self.objects.newest().await?.shards[shard.0 as usize].ingester;
                let call = Call::Compact(shard);
                match self.net.call(owner, Service::Lake, &call, COMPACT_TIMEOUT).await {
                    Ok(outcome) => return outcome,
                    Err(_) if Instant::now() < give_up => tokio::time::sleep(LOOK_TIME).await,
                    Err(error) => {
                        let message =
                            format!("shard {shard} was not compacted, as {error}: try again");
                        return Err(Code::Unavailable.error(message));
                    }
                }
            }
        };
        let done: Result<Vec<()>> =
            futures::future::try_join_all((0..shards).map(ShardId).map(of_shard)).await;
        done.map(drop)
    }

    pub(crate) async fn compact_shard(&self, shard: ShardId) -> Result<()> {
        let snapshot = self.objects.newest().await?.snapshot;
        let compact = |_| async {
            while self.shred_next(shard, snapshot).await? {}
            for _ in 0..COMPACT_PASSES {
                if !self.tend_lanes(shard, true).await? {
                    break;
                }
            }
            Ok::<_, Fault>(())
        };
        Ok(self.objects.planned(snapshot, compact).await?)
    }
}
