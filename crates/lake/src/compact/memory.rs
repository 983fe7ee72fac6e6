//! How much memory a job takes, judged from its manifest, and the room that a node has for jobs.

use crate::layout::Envelope;
use crate::manifest::Run;
use tokio::sync::{Semaphore, SemaphorePermit};

/// No job is planned to take more, unless it reads only two runs. Nor do the jobs of one pool together.
pub(super) const POOL_BYTES: u64 = 512 << 20;
/// The open file, its open row group, and the batch on its way there.
const WRITER_BYTES: u64 = 96 << 20;
/// Of each run, two row groups are decoded at a time, and three more wait compressed.
const GROUPS_HELD: u64 = 3;
/// A cell takes up to this much even if it is NULL, and a batch up to a million times as much.
const CELL_BYTES: u64 = 16;
const BATCH_BYTES: u64 = CELL_BYTES << 20;
/// For runs of 0.3.1 and earlier, which don't record the size of their row groups.
const USUAL_COMPRESSION: u64 = 8;

/// The most that it takes to merge these.
pub(super) fn bytes_to_merge<'a>(runs: impl Iterator<Item = &'a Run> + Clone) -> u64 {
    let widest = runs.clone().map(|run| run.shreds.len()).max().unwrap_or(0);
    let group_bytes = |run: &Run| {
        let cells = |columns: usize| CELL_BYTES * run.rows() * columns as u64;
        let guess =
            || cells(Envelope::ALL.len() + run.shreds.len()) + USUAL_COMPRESSION * run.bytes();
        let own = if run.group_bytes > 0 { run.group_bytes } else { guess().min(BATCH_BYTES) };
        // Its batches are given the columns that they lack.
        let lacking = widest - run.shreds.len();
        let in_proportion = own * lacking as u64 / (Envelope::ALL.len() + run.shreds.len()) as u64;
        own + in_proportion.min(BATCH_BYTES)
    };
    WRITER_BYTES + GROUPS_HELD * runs.map(group_bytes).sum::<u64>()
}

/// Admits jobs while it has both threads and memory for them.
pub(super) struct Pool {
    mebibytes: Semaphore,
    threads: u64,
}

impl Pool {
    pub fn new(threads: usize) -> Self {
        Self { mebibytes: Semaphore::new((POOL_BYTES >> 20) as usize), threads: threads as u64 }
    }

    fn share(&self, bytes: u64) -> u32 {
        (bytes.clamp(POOL_BYTES / self.threads, POOL_BYTES) >> 20) as u32
    }

    pub async fn admit(&self, bytes: u64) -> SemaphorePermit<'_> {
        self.mebibytes.acquire_many(self.share(bytes)).await.expect("a pool is never closed")
    }

    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.mebibytes.available_permits() >= self.share(bytes) as usize
    }
}
