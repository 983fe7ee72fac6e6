//! Logs large items in chunks, between other traffic, and commits each with one small item.

use super::Asking;
use super::log::{Log, Ticket};
use crate::entry::Item;
use crate::env::{CallId, Env};
use crate::staged::LARGE_WRITE_BYTES;
use std::time::Duration;
use tidewater_model::updates::{ClusterVersion, Since};

/// Chunks are logged only while fewer than this many chunks' worth of log is uncommitted.
const CHUNKS_IN_FLIGHT: u64 = 3;
/// Items of more than this many chunks trickle in while the group has small writes, whose fsyncs
/// would otherwise carry them: a quarter of a chunk at a time, about 30 MB a second.
const TRICKLE_ABOVE_CHUNKS: usize = 16;
const TRICKLE_EVERY: Duration = Duration::from_millis(2);
const QUIET_AFTER: Duration = Duration::from_millis(200);

/// `Then` is what its owner will do with each item once that is ready.
pub struct Staging<Then> {
    queue: Vec<QueuedItems<Then>>,
    pub asking: Asking,
    /// Until when small writes count as going on.
    busy_until: Duration,
    next_trickle: Duration,
}

struct QueuedItems<Then> {
    id: u64,
    items: Vec<u8>,
    logged: usize,
    /// Nobody waits for it.
    goes_last: bool,
    /// Set if it may be called off for want of room.
    commit: Option<CommitKind>,
    call: Option<CallId>,
    then: Then,
}

#[derive(Clone, Copy, PartialEq)]
pub enum CommitKind {
    Write,
    Upgrade,
}

/// Items that one small step now commits or drops.
pub enum Ready {
    Whole(Vec<u8>),
    Staged(u64),
}

impl Ready {
    pub fn commit(self, env: &mut Env, log: &mut Log) -> Ticket {
        match self {
            Self::Whole(items) => log.add_encoded(env, &items),
            Self::Staged(id) => log.add(env, &Item::Unstage { id, apply: true }),
        }
    }

    pub fn discard(self, env: &mut Env, log: &mut Log) {
        if let Self::Staged(id) = self {
            log.add(env, &Item::Unstage { id, apply: false });
        }
    }
}

impl<Then> Staging<Then> {
    pub fn new() -> Self {
        Self {
            queue: Vec::new(),
            asking: Asking::default(),
            busy_until: Duration::ZERO,
            next_trickle: Duration::ZERO,
        }
    }

    pub fn add(
        &mut self,
        env: &mut Env,
        (items, commit): (Vec<u8>, Option<CommitKind>),
        (call, version): (Option<CallId>, ClusterVersion),
        then: Then,
    ) {
        let id = env.next_serial();
        let is_large = items.len() >= LARGE_WRITE_BYTES.max(env.config.chunk_bytes + 1);
        if let Some(bytes) = Since::new(version, items.len() as u64)
            && is_large
            && commit.is_some()
            && call.is_some()
        {
            self.asking.add(id, bytes, env.now.steady);
        }
        self.queue.push(QueuedItems { id, items, logged: 0, goes_last: false, commit, call, then });
    }

    pub fn count(&self) -> usize {
        self.queue.len()
    }

    pub fn has(&self, kind: CommitKind) -> bool {
        self.queue.iter().any(|it| it.commit == Some(kind))
    }

    /// Drops the commits of one kind, with what has been logged of them.
    pub fn call_off(&mut self, env: &mut Env, log: &mut Log, kind: CommitKind) -> Vec<Then> {
        let dropped = self.queue.extract_if(.., |it| it.commit == Some(kind));
        let discard = |it: QueuedItems<Then>| {
            self.asking.remove(it.id);
            if it.logged > 0 {
                Ready::Staged(it.id).discard(env, log);
            }
            it.then
        };
        dropped.map(discard).collect()
    }

    /// Repeats the requests for memory, and drops the commits that have waited too long for it.
    pub fn upkeep(&mut self, env: &mut Env, group: tidewater_model::GroupId) -> Vec<Then> {
        let has_left =
            |it: &QueuedItems<Then>| it.call.is_some_and(|call| env.callers.has_left(call));
        let is_over = |it: &mut QueuedItems<Then>| {
            self.asking.is_overdue(it.id, env.now.steady)
                || self.asking.must_wait(it.id) && has_left(it)
        };
        let dropped = Vec::from_iter(self.queue.extract_if(.., is_over));
        dropped.iter().for_each(|it| self.asking.remove(it.id));
        self.asking.go_on(env, group, true);
        dropped.into_iter().map(|it| it.then).collect()
    }

    /// For items that nobody waits for. They go last, however small.
    pub fn add_last(&mut self, env: &mut Env, items: Vec<u8>, then: Then) {
        let id = env.next_serial();
        let (commit, call) = (None, None);
        self.queue.push(QueuedItems { id, items, logged: 0, goes_last: true, commit, call, then });
    }

    pub fn bytes(&self) -> usize {
        self.queue.iter().map(|staged| staged.items.len()).sum()
    }

    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        self.queue.iter().filter_map(|staged| staged.call)
    }

    pub fn note_small_write(&mut self, now: Duration) {
        self.busy_until = now + QUIET_AFTER;
    }

    pub fn is_throttled(&self, now: Duration) -> bool {
        !self.queue.is_empty() && now < self.next_trickle
    }

    /// Whatever has least left to log goes first. No client's large write begins while a follower
    /// has no memory for it.
    fn next(&self, is_follower_short: bool) -> Option<usize> {
        let must_wait = |it: &QueuedItems<_>| {
            self.asking.must_wait(it.id)
                || is_follower_short
                    && it.call.is_some()
                    && it.logged == 0
                    && it.items.len() >= LARGE_WRITE_BYTES
        };
        let left = |it: &QueuedItems<_>| {
            if it.goes_last { usize::MAX } else { it.items.len() - it.logged }
        };
        (0..self.queue.len())
            .filter(|index| !must_wait(&self.queue[*index]))
            .min_by_key(|index| left(&self.queue[*index]))
    }

    /// Logs chunks until an item is ready, or the log has no room for more.
    pub fn log_chunks(&mut self, env: &mut Env, log: &mut Log) -> Option<(Then, Ready)> {
        self.asking.go_on(env, log.group, false);
        loop {
            let index = self.next(env.room.is_follower_short_of_memory(log.group))?;
            let size = self.next_chunk_bytes(env, log, index)?;
            let QueuedItems { id, ref items, ref mut logged, call, .. } = self.queue[index];
            if items.len() <= size {
                let staged = self.queue.remove(index);
                return Some((staged.then, Ready::Whole(staged.items)));
            }
            if let Some(call) = call.filter(|_| *logged == 0) {
                env.callers.pass_on_memory(call, items.len());
            }
            let bytes = &items[*logged..items.len().min(*logged + size)];
            log.add(env, &Item::Chunk { id, total: items.len() as u64, bytes });
            *logged += bytes.len();
            if *logged == items.len() {
                self.asking.remove(id);
                return Some((self.queue.remove(index).then, Ready::Staged(id)));
            }
        }
    }

    /// How much of a queued item may be logged now, if any.
    fn next_chunk_bytes(&mut self, env: &Env, log: &Log, index: usize) -> Option<usize> {
        let (chunk_bytes, now) = (env.config.chunk_bytes, env.now.steady);
        if log.is_behind_by(env, CHUNKS_IN_FLIGHT * chunk_bytes as u64) {
            return None;
        }
        let is_huge = self.queue[index].items.len() > TRICKLE_ABOVE_CHUNKS * chunk_bytes;
        if !is_huge || now >= self.busy_until {
            return Some(chunk_bytes);
        }
        (now >= self.next_trickle).then(|| {
            self.next_trickle = now + TRICKLE_EVERY;
            chunk_bytes / 4
        })
    }
}
