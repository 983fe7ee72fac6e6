//! Compaction, retention and the sweep for orphans.
//!
//! Each node looks after the shards that it ingests, and the committer's node after the rest. That
//! only saves wasted work: any node may do any of it at any time, and no answer changes.

mod archive;
mod columns;
mod doomed;
mod earlier;
pub(crate) mod early_spares;
mod edit;
mod ended;
mod erasing;
mod file_copy;
mod held;
pub mod imagined;
mod job;
mod lanes;
mod layers;
mod long;
mod memory;
mod own_columns;
mod policy;
#[cfg(test)]
mod policy_tests;
mod purge;
mod purge_layers;
mod returned;
mod run_writer;
mod scrub;
mod shred;
pub(crate) mod spares;
mod steps;
mod sweep;
mod unoffered;

pub(crate) use long::Errand;

use crate::Lake;
use crate::manifest::{Head, Lane, ObjectId, STAMPS_IN_PAGE};
use crate::node::Call;
use crate::objects::{Fault, Outcome};
use memory::Pool;
use object_store::path::Path;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, atomic::AtomicBool};
use std::time::Duration;
use tidewater_model::{Code, Result, ShardId, SnapshotId, Timestamp};
use tidewater_net::Service;
use tokio::time::Instant;

/// When cores are short, compaction must not hold up ingest, or an
/// edge on the same machine. Queries have the same, so they can't starve it.
const NICENESS: i32 = 5;
/// How often a node looks for work.
const LOOK_TIME: Duration = Duration::from_secs(1);
/// A chore's rest after a failure. It doubles while the store refuses its puts, so that ingest gets the room.
const RETRY_TIME: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(40);
/// The policy looks at every file, so it rests for longer the more there are.
const POLICY_TIME_A_FILE: Duration = Duration::from_millis(1);
/// A sweep lists every file, so it rests for longer the more there are, within these bounds.
const SWEEP_TIME_A_FILE: Duration = Duration::from_millis(100);
const SWEEP_TIME: Range<Duration> = Duration::from_secs(2 * 60)..Duration::from_secs(60 * 60);
/// How long an operator's compaction of one shard may take, and for how long it is tried again.
const COMPACT_TIMEOUT: Duration = Duration::from_secs(60 * 60);
const COMPACT_RETRY_TIME: Duration = Duration::from_secs(20);
/// An operator's compaction could otherwise chase new runs for ever.
const COMPACT_PASSES: usize = 64;

pub(crate) struct Compactor {
    shards: Mutex<BTreeMap<ShardId, Arc<ShardJobs>>>,
    /// Apart from each other, so that longer jobs never hold up shorter ones.
    shredders: Pool,
    mergers: Pool,
    long_mergers: Pool,
    /// The objects of no shard that the last sweep found unused, and the end of their grace.
    unused: Mutex<BTreeMap<Path, Timestamp>>,
    /// Set once this node has checked the objects that scrubbing had found unsound.
    recalled: tokio::sync::OnceCell<()>,
    clearing: tokio::sync::Mutex<erasing::Clearing>,
    copies: std::sync::OnceLock<erasing::Copies>,
    returned: Mutex<returned::Returned>,
    /// As of the last listing.
    has_no_early_spares: AtomicBool,
}

/// Keeps one node's jobs in a shard from doing the same work twice.
#[derive(Default)]
struct ShardJobs {
    shred: tokio::sync::Mutex<()>,
    lanes: tokio::sync::Mutex<()>,
    edit: tokio::sync::Mutex<()>,
    purge: tokio::sync::Mutex<purge::Clean>,
    /// The shared files that are known to have spares, each with the last recovery, which may have lost those.
    spared: tokio::sync::Mutex<FxHashSet<(ObjectId, Timestamp)>>,
    long: Mutex<BTreeMap<Lane, Arc<tokio::sync::Mutex<()>>>>,
    /// The replaced objects that are gone, and that the next manifest needn't list.
    deleted: Mutex<Arc<FxHashSet<ObjectId>>>,
    /// How long a lane's last job took, if it wasn't committed. The fence may have passed it.
    wasted: Mutex<BTreeMap<Lane, Duration>>,
}

impl ShardJobs {
    fn long_turn(&self, lane: Lane) -> Arc<tokio::sync::Mutex<()>> {
        self.long.lock().entry(lane).or_default().clone()
    }
}

impl Default for Compactor {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = || Pool::new((cores / 2).clamp(1, 4));
        let (shards, unused, recalled, clearing, copies, returned) = Default::default();
        Self {
            shards,
            shredders: threads(),
            mergers: threads(),
            long_mergers: threads(),
            unused,
            recalled,
            clearing,
            copies,
            returned,
            has_no_early_spares: AtomicBool::new(false),
        }
    }
}

impl Compactor {
    fn jobs_of(&self, shard: ShardId) -> Arc<ShardJobs> {
        self.shards.lock().entry(shard).or_default().clone()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    Shred(ShardId),
    Lanes(ShardId),
    Purge(ShardId),
    Spare(ShardId),
    SweepShard(ShardId),
    Delete(ShardId),
    Horizon,
    Erasures,
    SweepShared,
    EarlySpares,
    RecheckDamage,
    Scrub,
}

impl Chore {
    fn of_shard(shard: ShardId) -> [Self; 6] {
        [Self::Shred, Self::Lanes, Self::Purge, Self::Spare, Self::SweepShard, Self::Delete]
            .map(|it| it(shard))
    }

    fn rest(self, head: &Head, erase_time: Duration) -> Duration {
        let sweep =
            |files| SWEEP_TIME_A_FILE.mul_f64(files as f64).clamp(SWEEP_TIME.start, SWEEP_TIME.end);
        match self {
            Self::SweepShard(shard) => sweep(head.shard(shard).map_or(0, |it| it.totals.files)),
            Self::SweepShared => {
                sweep((head.snapshot.0 - head.horizon.snapshot.0) / STAMPS_IN_PAGE)
            }
            Self::Lanes(shard) => {
                let files = head.shard(shard).map_or(0, |it| it.totals.files);
                POLICY_TIME_A_FILE.mul_f64(files as f64).clamp(3 * LOOK_TIME, 30 * LOOK_TIME)
            }
            Self::Erasures => (erase_time / 1000).min(60 * LOOK_TIME),
            Self::Purge(_) => (erase_time / 1000).min(3 * LOOK_TIME),
            Self::Spare(_) | Self::EarlySpares => 10 * LOOK_TIME,
            Self::Delete(_) | Self::RecheckDamage => 3 * LOOK_TIME,
            _ => LOOK_TIME,
        }
    }
}

/// A part of an operator's compaction.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum Phase {
    Shred,
    Lanes,
}

/// Starts each of this node's chores whenever it has rested since it last ended.
pub(crate) async fn run(lake: Lake) {
    let mut running = tokio::task::JoinSet::new();
    // No time while the chore runs.
    let mut due = BTreeMap::<Chore, Option<Instant>>::new();
    let mut retry_times = BTreeMap::<Chore, Duration>::new();
    loop {
        tokio::time::sleep(LOOK_TIME).await;
        while let Some(Ok((chore, rest, retry_time))) = running.try_join_next() {
            due.insert(chore, Some(rest));
            retry_times.insert(chore, retry_time);
        }
        lake.objects.cache.expire(lake.options.now());
        if lake.objects.trouble().is_some() {
            lake.objects.damage.forget_missing();
        }
        let Ok(head) = lake.objects.newest().await else {
            if let Err(fault) = lake.make_room_for_a_first_commit().await {
                tracing::debug!(%fault, "no room could be made in the store");
            }
            continue;
        };
        let me = lake.net.me();
        let mine = head.shard_ids().zip(&head.shards).filter(|(_, shard)| shard.ingester == me);
        let shared = [Chore::Horizon, Chore::Erasures, Chore::SweepShared, Chore::EarlySpares]
            .into_iter()
            .filter(|_| head.committer == me);
        let mine = mine.flat_map(|(id, _)| Chore::of_shard(id));
        // A dead node's shards pass to others only by a commit, and a full store takes none.
        let is_refused = lake.objects.put_error().is_some();
        let deletes = head.shard_ids().filter(|_| is_refused).map(Chore::Delete);
        for chore in mine.chain(shared).chain(deletes).chain([Chore::RecheckDamage, Chore::Scrub]) {
            let due = due.entry(chore).or_insert(Some(Instant::now()));
            if due.take_if(|due| *due <= Instant::now()).is_some() {
                let (lake, shards) = (lake.clone(), head.shard_count());
                let retry_time = retry_times.get(&chore).copied().unwrap_or(RETRY_TIME.start);
                running.spawn(async move {
                    let outcome =
                        lake.objects.planned(SnapshotId(0), |_| lake.perform(chore)).await;
                    if let Err(fault) = &outcome
                        && lake.objects.latest().shard_count() == shards
                    {
                        tracing::warn!(?chore, %fault, "compaction will try again");
                    }
                    let rest = chore.rest(&lake.objects.latest(), lake.options.config.erase_time());
                    let next_retry_time = match outcome.as_ref().is_err_and(Fault::is_of_put) {
                        true => RETRY_TIME.end.min(2 * retry_time),
                        false => RETRY_TIME.start,
                    };
                    (chore, Instant::now() + outcome.map_or(retry_time, |()| rest), next_retry_time)
                });
            }
        }
    }
}

impl Lake {
    async fn on_one_of<T: Send + 'static>(
        &self,
        (pool, memory_bytes): (&Pool, u64),
        job: impl Future<Output = Outcome<T>> + Send + 'static,
    ) -> Outcome<T> {
        let _permit = pool.admit(memory_bytes).await;
        self.on_thread_of_niceness(NICENESS, self.clone().leaving_nothing_on_failure(job)).await
    }

    fn looks_after(&self, shard: ShardId) -> bool {
        !self.options.automatic
            || self.objects.latest().shard(shard).is_ok_and(|it| it.ingester == self.net.me())
    }

    async fn perform(&self, chore: Chore) -> Outcome<()> {
        let is_mine = |shard| self.looks_after(shard);
        match chore {
            Chore::Shred(shard) => {
                while is_mine(shard) && self.shred_next(shard, SnapshotId(0)).await? {}
            }
            Chore::Lanes(shard) => while is_mine(shard) && self.tend_lanes(shard, false).await? {},
            Chore::Purge(shard) => while is_mine(shard) && self.purge_next(shard).await? {},
            Chore::Spare(shard) => self.make_spares(shard).await?,
            Chore::Erasures => self.tend_erasures().await?,
            Chore::SweepShard(shard) => {
                self.sweep_shard(shard).await?;
                self.delete_returned_to(shard).await?;
            }
            Chore::Horizon => self.move_horizon().await?,
            Chore::SweepShared => {
                self.sweep_shared().await?;
                self.delete_returned_by_name().await?;
                self.sweep_early_spares(Timestamp(0)).await?;
            }
            Chore::EarlySpares => self.tend_early_spares().await?,
            Chore::Delete(shard) => self.delete_due(shard).await?,
            Chore::RecheckDamage => self.recheck_damage().await,
            Chore::Scrub => while self.scrub_next().await? {},
        }
        Ok(())
    }

    /// Does now all that is due, for every shard. For use without [`Options::automatic`](crate::Options).
    pub async fn maintain(&self) -> Result<()> {
        let shards = self.objects.newest().await?.shards.len() as u32;
        self.perform(Chore::RecheckDamage).await?;
        self.perform(Chore::Horizon).await?;
        self.perform(Chore::Erasures).await?;
        let of_shard = async |shard| {
            for chore in Chore::of_shard(shard) {
                self.perform(chore).await?;
            }
            Outcome::Ok(())
        };
        futures::future::try_join_all(ShardId::all(shards).map(of_shard)).await?;
        Ok(self.perform(Chore::SweepShared).await?)
    }

    /// Checks the objects whose turn has come. For use without [`Options::automatic`](crate::Options).
    pub async fn scrub(&self) -> Result<()> {
        Ok(self.perform(Chore::Scrub).await?)
    }

    /// Shreds all that is in the lake now, merges what can be merged and applies retention. Each
    /// shard's work is done by its own node.
    pub async fn compact(&self) -> Result<()> {
        loop {
            let shards = self.objects.newest().await?.shard_count();
            let outcome = self.compact_all(shards).await;
            if outcome.is_ok() || self.objects.newest().await?.shard_count() == shards {
                return outcome;
            }
        }
    }

    async fn compact_all(&self, shards: u32) -> Result<()> {
        // A committer that is being replaced holds up the shards too, and they say so.
        drop(self.move_horizon().await);
        let of_shard = async |shard: ShardId, phase| {
            let give_up = Instant::now() + COMPACT_RETRY_TIME;
            loop {
                let owner = self.objects.newest().await?.shard(shard)?.ingester;
                let call = Call::Compact(shard, phase);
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
        // No era settles until every shard has been shredded.
        for phase in [Phase::Shred, Phase::Lanes] {
            let shards = ShardId::all(shards).map(|shard| of_shard(shard, phase));
            let _: Vec<()> = futures::future::try_join_all(shards).await?;
        }
        Ok(())
    }

    pub(crate) async fn compact_shard(&self, shard: ShardId, phase: Phase) -> Result<()> {
        let snapshot = self.objects.newest().await?.snapshot;
        let compact = |_| async {
            while phase == Phase::Shred && self.shred_next(shard, snapshot).await? {}
            for _ in 0..COMPACT_PASSES {
                if phase == Phase::Shred || !self.tend_lanes(shard, true).await? {
                    break;
                }
            }
            Ok::<_, Fault>(())
        };
        Ok(self.objects.planned(snapshot, compact).await?)
    }
}
