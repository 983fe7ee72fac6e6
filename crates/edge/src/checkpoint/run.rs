//! Decides when a node checkpoints, and takes it through its groups one step at a time.

use super::pace::Progress;
use super::share::Work;
use crate::core::Core;
use crate::env::{Env, JobKind};
use crate::files::Failure;
use crate::group::Group;
use crate::packs::Allowance;
use crate::replica::{GroupKey, Replica};
use rand::Rng;
use std::time::Duration;
use tidewater_model::memory::MEMORY;
use tidewater_replication::Disk;

/// A node on which only time passes checkpoints this many times less often.
const IDLE_FACTOR: u32 = 5;
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A checkpoint moves about this many times `checkpoint_bytes` at most, to clean packs.
const CLEANING_FACTOR: u64 = 4;
/// And this many to fold chains. Only the groups that the node leads use their parts of it.
const FOLDING_FACTOR: u64 = 12;
/// What a group's share weighs beyond its changes, so that idle groups' syncs are spread out too.
const SHARE_BYTES: u64 = 16 << 10;

pub struct Checkpointer {
    pass: Option<Pass>,
    last_began: Duration,
    not_before: Duration,
    /// How early the next one comes, so that the members of a group drift apart.
    jitter: f64,
}

struct Pass {
    /// The groups whose shares have not ended, with their weights. The current one is at the end.
    shares: Vec<(GroupKey, u64)>,
    /// The weights of the shares that have ended, and of all.
    done_bytes: u64,
    total_bytes: u64,
    /// How much of `applied_bytes` it covers.
    covered: u64,
    /// And how much of `large_bytes`.
    covered_large: usize,
    urgent: bool,
    writing: bool,
    has_failed: bool,
}

impl Pass {
    fn end_share(&mut self) {
        self.done_bytes += self.shares.pop().map_or(0, |(_, weight)| weight);
    }

    fn allowance(&self, env: &Env, weight: u64) -> Allowance {
        let (room, config) = (&env.room, &env.config);
        let part = weight as f64 / self.total_bytes as f64;
        Allowance {
            pack_bytes: config.pack_bytes(),
            left_bytes: room.left_on_disk(),
            room_bytes: room
                .disk_free
                .saturating_sub(room.unwritten + config.disk_reserve_bytes / 4),
            cleaning_bytes: (part * (CLEANING_FACTOR * config.checkpoint_bytes) as f64).ceil()
                as u64,
            folding_bytes: (part * (FOLDING_FACTOR * config.checkpoint_bytes) as f64) as u64,
        }
    }
}

impl Checkpointer {
    pub fn new(now: Duration) -> Self {
        Self { pass: None, last_began: now, not_before: now, jitter: 1.0 }
    }
}

impl Env {
    /// Whether large writes hold memory that others need, which only a checkpoint frees.
    fn needs_memory_back(&self) -> bool {
        self.large_bytes > 0
            && (MEMORY.is_awaited() || self.large_bytes >= MEMORY.limit_bytes() / 4)
    }
}

impl Replica {
    /// Whether a checkpoint would write or free any file but its own.
    fn has_news(&self) -> bool {
        let has_garbage = !self.state.trash.is_empty() || self.saving.cleaning_bytes > 0;
        !self.pages.is_clean()
            || self.buffer.has_news()
            || has_garbage
            || self.pages.packs.wants_folding()
    }
}

impl Core {
    pub(crate) fn tend_checkpoint(&mut self) {
        let growth: u64 = self.groups.values().map(|it| it.replica.pages.growth_bytes()).sum();
        self.env.room.unwritten = growth + self.env.applied_bytes;
        if self.checkpointer.pass.is_none() && self.is_checkpoint_due(growth) {
            let most_cleaning = CLEANING_FACTOR * self.env.config.checkpoint_bytes;
            let share = |Group { replica, .. }: &Group| {
                let cleaning = replica.saving.cleaning_bytes.min(most_cleaning);
                (replica.key(), SHARE_BYTES + replica.pages.queued_bytes() + cleaning)
            };
            let shares: Vec<_> = self.groups.values().map(share).collect();
            self.checkpointer.pass = Some(Pass {
                done_bytes: 0,
                total_bytes: shares.iter().map(|(_, weight)| weight).sum(),
                covered: self.env.applied_bytes,
                covered_large: self.env.large_bytes,
                urgent: std::mem::take(&mut self.env.wants_checkpoint),
                writing: false,
                has_failed: false,
                shares,
            });
            self.checkpointer.last_began = self.env.now.steady;
            self.checkpointer.jitter = self.env.random.random_range(0.85..1.0);
        }
        self.continue_checkpoint();
    }

    fn is_checkpoint_due(&self, growth: u64) -> bool {
        let (env, usual) = (&self.env, self.env.config.checkpoint_every);
        let every = match self.groups.values().any(|group| group.replica.has_news()) {
            false => IDLE_FACTOR * usual,
            true if env.room.left_on_disk() == 0 => RETRY_AFTER.min(usual),
            true => usual,
        };
        let every = every.min(self.purge_checkpoints_every().unwrap_or(every));
        let jitter = self.checkpointer.jitter;
        let is_due = env.wants_checkpoint
            || env.are_checkpoints_behind()
            || env.needs_memory_back()
            || self.cache_pressure() > 0.0
            || env.applied_bytes.max(growth / 4) as f64
                >= jitter * env.config.checkpoint_bytes as f64
            || env.since(self.checkpointer.last_began) >= every.mul_f64(jitter);
        is_due && env.now.steady >= self.checkpointer.not_before
    }

    /// It is 0 once changed pages that nobody uses fill a third of the cache, and 1 once they fill all.
    fn cache_pressure(&self) -> f64 {
        let budget = self.env.config.page_cache_bytes.max(self.env.config.parcel_bytes as u64);
        1.5 * self.eviction.stuck_bytes() as f64 / budget as f64 - 0.5
    }

    fn continue_checkpoint(&mut self) {
        let (cache_pressure, is_purge_urgent) = (self.cache_pressure(), self.is_purge_urgent());
        while let Some(pass) = self.checkpointer.pass.as_mut().filter(|pass| !pass.writing) {
            let Some(&(key, weight)) = pass.shares.last() else { return self.finish_checkpoint() };
            let Some(group) = self.groups.get_mut(&key.id).filter(|it| it.key() == key) else {
                pass.end_share();
                continue;
            };
            let (env, saving) = (&mut self.env, &group.replica.saving);
            let progress = Progress {
                done_bytes: pass.done_bytes + saving.done_bytes().min(weight),
                total_bytes: pass.total_bytes,
                elapsed: env.since(self.checkpointer.last_began),
                applied_bytes: env.applied_bytes - pass.covered,
                cache_pressure,
                urgent: pass.urgent
                    || is_purge_urgent
                    || env.wants_checkpoint
                    // Writers wait for it, so what is applied no longer sets its pace.
                    || env.are_checkpoints_behind()
                    || env.needs_memory_back()
                    || env.room.left_on_disk() == 0,
            };
            let step_bytes = progress.step_bytes(&env.config);
            let Some(step_bytes) = step_bytes.or(saving.is_ending().then_some(0)) else { return };
            let allowance = pass.allowance(env, weight);
            let Some(mut work) = group.next_work(env, step_bytes, allowance) else {
                pass.end_share();
                continue;
            };
            if let (Work::Step(flush, _), true) = (&mut work, progress.urgent) {
                flush.hurry();
            }
            pass.writing = true;
            let write = move |disk: &dyn Disk| (work.run(disk), work);
            env.spawn(JobKind::Files, write, move |core, (result, work)| {
                core.checkpoint_worked(key, work, result)
            });
        }
    }

    fn checkpoint_worked(&mut self, key: GroupKey, work: Work, result: Result<(), Failure>) {
        let has_failed = result.is_err();
        match result {
            Ok(()) => {}
            Err(Failure::Write(error)) => {
                tracing::warn!(group = %key.id, %error, "a checkpoint failed, and will be tried again")
            }
            Err(Failure::Sync(error)) => return self.env.stop(error),
        }
        let group = self.group_by_key(key);
        let has_ended = group.is_none_or(|(group, env)| group.work_done(env, work, has_failed));
        let pass = self.checkpointer.pass.as_mut().expect("it waits for its job");
        (pass.writing, pass.has_failed) = (false, pass.has_failed || has_failed);
        if has_ended {
            pass.end_share();
        }
        self.continue_checkpoint();
    }

    fn finish_checkpoint(&mut self) {
        let pass = self.checkpointer.pass.take().expect("a checkpoint is running");
        if pass.has_failed {
            self.checkpointer.not_before = self.env.now.steady + RETRY_AFTER;
            self.env.wants_checkpoint = true;
        } else {
            metrics::counter!("tidewater_checkpoints_total").increment(1);
            let took = self.env.since(self.checkpointer.last_began);
            tracing::debug!(bytes = pass.total_bytes, ?took, "checkpointed");
            self.eviction.note_checkpoint();
            self.env.applied_bytes -= pass.covered;
            self.env.large_bytes -= pass.covered_large;
        }
        self.measure_disk();
    }
}
