//! Logs large items in chunks, between other traffic, and commits each with one small item.

use super::log::Then;
use super::{Home, Ticket};
use crate::entry::Item;
use crate::env::CallId;
use std::time::Duration;

/// Chunks are logged only while fewer than this many chunks' worth of log is uncommitted.
const CHUNKS_IN_FLIGHT: u64 = 3;
/// Items of more than this many chunks trickle in while the group has small writes, whose fsyncs
/// would otherwise carry them: a quarter of a chunk at a time, about 30 MB a second.
const TRICKLE_ABOVE_CHUNKS: usize = 16;
const TRICKLE_EVERY: Duration = Duration::from_millis(2);
const QUIET_AFTER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Staging {
    queue: Vec<Staged>,
    /// Until when small writes count as going on.
    busy_until: Duration,
    next_trickle: Duration,
}

struct Staged {
    id: u64,
    items: Vec<u8>,
    logged: usize,
    /// Nobody waits for it.
    patient: bool,
    call: Option<CallId>,
    then: Then<Ready>,
}

/// Items that one small step now commits or drops.
pub enum Ready {
    Whole(Vec<u8>),
    Staged(u64),
}

impl Staging {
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

    /// Whatever has least left to log goes first.
    fn next(&self) -> Option<usize> {
        let turn = |it: &Staged| if it.patient { usize::MAX } else { it.items.len() - it.logged };
        (0..self.queue.len()).min_by_key(|index| turn(&self.queue[*index]))
    }
}

impl Home<'_> {
    /// Gets items of any size ready to commit, without holding up other traffic.
    pub fn stage(
        &mut self,
        items: Vec<u8>,
        call: Option<CallId>,
        then: impl FnOnce(&mut Home<'_>, Ready) + Send + 'static,
    ) {
        if items.len() <= self.env.config.chunk_bytes {
            return then(self, Ready::Whole(items));
        }
        let (id, then) = (self.env.next_serial(), Box::new(then));
        self.leader.staging.queue.push(Staged { id, items, logged: 0, patient: false, call, then });
    }

    /// As [`Home::stage`], for items that nobody waits for. They go last, however small.
    pub fn stage_patiently(
        &mut self,
        items: Vec<u8>,
        then: impl FnOnce(&mut Home<'_>, Ready) + Send + 'static,
    ) {
        let (id, then, call) = (self.env.next_serial(), Box::new(then), None);
        self.leader.staging.queue.push(Staged { id, items, logged: 0, patient: true, call, then });
    }

    pub fn log_ready(&mut self, ready: Ready) -> Ticket {
        match ready {
            Ready::Whole(items) => self.log_encoded(&items),
            Ready::Staged(id) => self.log(&Item::Unstage { id, apply: true }),
        }
    }

    pub fn drop_ready(&mut self, ready: Ready) {
        if let Ready::Staged(id) = ready {
            self.log(&Item::Unstage { id, apply: false });
        }
    }

    pub(super) fn log_chunks(&mut self) {
        while let Some(index) = self.leader.staging.next() {
            let Some(size) = self.next_chunk_bytes(index) else { return };
            let mut staged = self.leader.staging.queue.remove(index);
            let Staged { id, ref items, logged, .. } = staged;
            if items.len() <= size {
                (staged.then)(self, Ready::Whole(staged.items));
                continue;
            }
            let bytes = &items[logged..items.len().min(logged + size)];
            self.log(&Item::Chunk { id, total: items.len() as u64, bytes });
            staged.logged += bytes.len();
            match staged.logged == staged.items.len() {
                true => (staged.then)(self, Ready::Staged(id)),
                false => self.leader.staging.queue.insert(index, staged),
            }
        }
    }

    /// How much of a queued item may be logged now, if any.
    fn next_chunk_bytes(&mut self, index: usize) -> Option<usize> {
        let (chunk_bytes, now) = (self.env.config.chunk_bytes, self.env.now.steady);
        let (proposed, gathered) = self.leader.log.backlog();
        let in_flight = self.env.raft.uncommitted_bytes(self.replica.id) + gathered as u64;
        if in_flight >= CHUNKS_IN_FLIGHT * chunk_bytes as u64 && proposed > 1 {
            return None;
        }
        let staging = &mut self.leader.staging;
        let is_huge = staging.queue[index].items.len() > TRICKLE_ABOVE_CHUNKS * chunk_bytes;
        if !is_huge || now >= staging.busy_until {
            return Some(chunk_bytes);
        }
        (now >= staging.next_trickle).then(|| {
            staging.next_trickle = now + TRICKLE_EVERY;
            chunk_bytes / 4
        })
    }
}
