//! Decides when a node checkpoints, and takes it through its groups one step at a time.

use super::pace::Progress;
use super::share::{Failure, Share};
use crate::core::Core;
use crate::env::Lane;
use crate::replica::Replica;
use rand::Rng;
use std::time::Duration;
use tidewater_replication::Disk;

/// A node on which only time passes checkpoints this many times less often.
const IDLE_FACTOR: u32 = 5;
const RETRY_AFTER: Duration = Duration::from_secs(2);

pub struct Checkpointer {
    run: Option<Run>,
    last_began: Duration,
    not_before: Duration,
    /// How early the next one comes, so that the members of a group drift apart.
    haste: f64,
}

struct Run {
    /// Those that are not stored yet. The current one is at the end.
    shares: Vec<Share>,
    files: usize,
    /// How much of `applied_bytes` it covers.
    covered: u64,
    urgent: bool,
    writing: bool,
}

impl Checkpointer {
    pub fn new(now: Duration) -> Self {
        Self { run: None, last_began: now, not_before: now, haste: 1.0 }
    }
}

impl Replica {
    /// Whether a checkpoint would write or free any file but its own.
    fn has_news(&self) -> bool {
        !self.pages.is_clean() || self.buffer.has_news() || !self.state.trash.is_empty()
    }
}

impl Core {
    pub(crate) fn tend_checkpoint(&mut self) {
        let growth: u64 = self.groups.values().map(|it| it.replica.pages.growth_bytes()).sum();
        self.env.room.unwritten = growth + self.env.applied_bytes;
        if self.checkpointer.run.is_none()
            && self.is_checkpoint_due(growth)
            && self.groups.values_mut().all(|it| it.prepare_checkpoint())
        {
            let shares =
                self.groups.values_mut().filter_map(|it| it.begin_checkpoint(&mut self.env));
            let shares: Vec<_> = shares.collect();
            let files = shares.iter().map(|share| share.files.len()).sum();
            let (covered, urgent) =
                (self.env.applied_bytes, std::mem::take(&mut self.env.wants_checkpoint));
            self.checkpointer.run = Some(Run { shares, files, covered, urgent, writing: false });
            self.checkpointer.last_began = self.env.now.steady;
            self.checkpointer.haste = self.env.random.random_range(0.85..1.0);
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
        let haste = self.checkpointer.haste;
        let is_due = env.wants_checkpoint
            || env.applied_bytes.max(growth / 4) as f64
                >= haste * env.config.checkpoint_bytes as f64
            || env.since(self.checkpointer.last_began) >= every.mul_f64(haste);
        is_due && env.now.steady >= self.checkpointer.not_before
    }

    fn continue_checkpoint(&mut self) {
        while let Some(run) = self.checkpointer.run.as_mut().filter(|run| !run.writing) {
            let env = &mut self.env;
            let progress = Progress {
                files_done: run.files - run.shares.iter().map(|it| it.files.len()).sum::<usize>(),
                files: run.files,
                elapsed: env.since(self.checkpointer.last_began),
                applied_bytes: env.applied_bytes - run.covered,
                urgent: run.urgent || env.wants_checkpoint || env.room.left_on_disk() == 0,
            };
            let Some(mut share) = run.shares.pop() else { return self.finish_checkpoint() };
            let key = share.key;
            let Some(group) = self.groups.get_mut(&key.id).filter(|it| it.key() == key) else {
                continue;
            };
            if !share.files.is_empty() {
                let step = progress
                    .step_bytes(&env.config)
                    .map(|bytes| group.next_step(&mut share, bytes));
                run.shares.push(share);
                let Some(step) = step else { return };
                let write = move |disk: &dyn Disk| step.write(disk);
                self.checkpoint_job(write, move |core, written| {
                    core.group_by_key(key).map(|(group, env)| group.step_written(env, written))
                });
            } else if let Some(ending) = group.end_checkpoint(share) {
                let segment_bytes = env.config.parcel_bytes as u64;
                let write = move |disk: &dyn Disk| ending.write(disk, segment_bytes);
                self.checkpoint_job(write, move |core, ending| {
                    core.group_by_key(key).map(|(group, env)| group.checkpointed(env, ending))
                });
            }
        }
    }

    /// `then` gives `None` if the replica has been replaced meanwhile.
    fn checkpoint_job<T: Send + 'static>(
        &mut self,
        write: impl FnOnce(&dyn Disk) -> Result<T, Failure> + Send + 'static,
        then: impl FnOnce(&mut Core, T) -> Option<()> + Send + 'static,
    ) {
        self.checkpointer.run.as_mut().expect("a checkpoint is running").writing = true;
        self.env.spawn(Lane::Files, write, |core, written| match written {
            Ok(written) => {
                then(core, written);
                core.checkpointer.run.as_mut().expect("it waits for its job").writing = false;
                core.continue_checkpoint();
            }
            Err(Failure::Write(error)) => {
                tracing::warn!(%error, "a checkpoint failed, and will be tried again");
                core.checkpointer.run = None;
                core.checkpointer.not_before = core.env.now.steady + RETRY_AFTER;
                core.env.wants_checkpoint = true;
            }
            Err(Failure::Sync(error)) => core.env.stop(error),
        });
    }

    fn finish_checkpoint(&mut self) {
        let run = self.checkpointer.run.take().expect("a checkpoint is running");
        metrics::counter!("tidewater_checkpoints_total").increment(1);
        tracing::debug!(files = run.files, took = ?self.env.since(self.checkpointer.last_began), "checkpointed");
        self.env.applied_bytes -= run.covered;
        self.measure_disk();
    }
}
