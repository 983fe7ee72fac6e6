//! Decides when a node checkpoints, and takes a loop through its groups one step at a time.

use super::pace::Progress;
use super::rounds::{Needs, Rounds};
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
    rounds: Rounds,
    /// The node's, as this loop last saw them.
    needs: Needs,
    /// What this loop's checkpoints have ever taken from `applied_bytes`.
    covered_bytes: u64,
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
    covered_large: u64,
    /// What the node had ever applied when it began.
    applied_before: u64,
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
        let part = weight as f64 / self.total_bytes as f64 / config.loops as f64;
        Allowance {
            pack_bytes: config.pack_bytes(),
            left_bytes: room.left_on_disk(),
            room_bytes: room
                .disk_free
                .saturating_sub(room.unwritten.total() + config.disk_reserve_bytes / 4),
            cleaning_bytes: (part * (CLEANING_FACTOR * config.checkpoint_bytes) as f64).ceil()
                as u64,
            folding_bytes: (part * (FOLDING_FACTOR * config.checkpoint_bytes) as f64) as u64,
        }
    }
}

impl Checkpointer {
    pub fn new(rounds: Rounds, now: Duration) -> Self {
        let (pass, needs, covered_bytes) = Default::default();
        Self { pass, last_began: now, not_before: now, jitter: 1.0, rounds, needs, covered_bytes }
    }
}

impl Env {
    /// Whether large writes hold memory that others need, which only a checkpoint frees.
    fn needs_memory_back(&self) -> bool {
        let large_bytes = self.large_bytes.total() as usize;
        large_bytes > 0
            && (MEMORY.is_awaited()
                || self.log_memory.is_awaited()
                || large_bytes >= MEMORY.limit_bytes() / 4)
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
    /// Returns this loop's growth.
    fn share_needs(&mut self) -> u64 {
        let (env, own) = (&self.env, &self.checkpointer);
        let needs = Needs {
            growth_bytes: self.groups.values().map(|it| it.replica.pages.growth_bytes()).sum(),
            ever_applied_bytes: own.covered_bytes + env.applied_bytes.own(),
            cache_pressure: self.cache_pressure(),
            is_urgent: env.wants_checkpoint
                || own.pass.as_ref().is_some_and(|pass| pass.urgent)
                || self.is_purge_urgent(),
        };
        self.checkpointer.needs = own.rounds.share(env.raft.loop_id(), needs);
        needs.growth_bytes
    }

    pub(crate) fn tend_checkpoint(&mut self) {
        let growth = self.share_needs();
        self.env.room.unwritten.set(growth + self.env.applied_bytes.own());
        if self.checkpointer.pass.is_none()
            && self.env.now.steady >= self.checkpointer.not_before
            && self.checkpointer.rounds.owes(self.env.raft.loop_id(), self.is_checkpoint_due())
        {
            let most_cleaning = CLEANING_FACTOR * self.env.config.checkpoint_bytes;
            let share = |Group { replica, .. }: &Group| {
                let cleaning = replica.saving.cleaning_bytes.min(most_cleaning);
                (replica.key(), SHARE_BYTES + replica.pages.queued_bytes() + cleaning)
            };
            let shares: Vec<_> = self.groups.values().map(share).collect();
            self.checkpointer.pass = Some(Pass {
                done_bytes: 0,
                total_bytes: shares.iter().map(|(_, weight)| weight).sum(),
                covered: self.env.applied_bytes.own(),
                covered_large: self.env.large_bytes.own(),
                applied_before: self.checkpointer.needs.ever_applied_bytes,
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

    fn is_checkpoint_due(&self) -> bool {
        let (env, usual) = (&self.env, self.env.config.checkpoint_every);
        let every = match self.groups.values().any(|group| group.replica.has_news()) {
            false => IDLE_FACTOR * usual,
            true if env.room.left_on_disk() == 0 => RETRY_AFTER.min(usual),
            true => usual,
        };
        let every = every.min(self.purge_checkpoints_every().unwrap_or(every));
        let Checkpointer { jitter, needs, .. } = self.checkpointer;
        env.wants_checkpoint
            || env.are_checkpoints_behind()
            || env.needs_memory_back()
            || self.cache_pressure() > 0.0
            || env.applied_bytes.total().max(needs.growth_bytes / 4) as f64
                >= jitter * env.config.checkpoint_bytes as f64
            || env.since(self.checkpointer.last_began) >= every.mul_f64(jitter)
    }

    /// It is 0 once changed pages that nobody uses fill a third of the cache, and 1 once they fill all.
    fn cache_pressure(&self) -> f64 {
        let budget = self.env.cache_share.budget_bytes().max(self.env.config.parcel_bytes as u64);
        1.5 * self.eviction.stuck_bytes() as f64 / budget as f64 - 0.5
    }

    fn continue_checkpoint(&mut self) {
        let needs = self.checkpointer.needs;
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
                applied_bytes: needs.ever_applied_bytes - pass.applied_before,
                cache_pressure: needs.cache_pressure,
                urgent: pass.urgent
                    || needs.is_urgent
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
        self.share_needs();
        self.continue_checkpoint();
    }

    fn finish_checkpoint(&mut self) {
        let pass = self.checkpointer.pass.take().expect("a checkpoint is running");
        if pass.has_failed {
            self.checkpointer.not_before = self.env.now.steady + RETRY_AFTER;
            self.env.wants_checkpoint = true;
        } else {
            let took = self.env.since(self.checkpointer.last_began);
            tracing::debug!(bytes = pass.total_bytes, ?took, "checkpointed");
            self.eviction.note_checkpoint();
            self.env.applied_bytes.subtract(pass.covered);
            self.checkpointer.covered_bytes += pass.covered;
            self.env.large_bytes.subtract(pass.covered_large);
        }
        // No loop may ask for the next round for the sake of what this one has just written.
        self.share_needs();
        if self.checkpointer.rounds.end_part(self.env.raft.loop_id(), pass.has_failed) {
            metrics::counter!("tidewater_checkpoints_total").increment(1);
        }
        self.measure_disk();
    }
}
