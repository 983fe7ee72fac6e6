//! Bounds what a node's upgrades hold in memory together.
//!
//! No client can be refused for an upgrade's size, so each takes a share before it runs, and may change
//! only that much. It begins with a small one, and runs again with a larger if that was too little.
//! Small shares have a pool of their own, so that most upgrades never wait for a long one.

use crate::Config;
use std::sync::Arc;
use tidewater_model::memory::MEMORY;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A small share is this part of the most that an upgrade may change in memory, and so many fit their pool.
const SMALL_PARTS: usize = 128;
const SMALL_SHARES: usize = 32;
/// The leader holds a commit as it was made, in the log's entries, and put together again.
const COPIES: usize = 3;
/// A backfill changes each row and each page, and may make them larger.
const GROWTH: u64 = 3;

/// It goes back when it is dropped.
pub type Share = OwnedSemaphorePermit;

/// Clones share it.
#[derive(Clone)]
pub struct UpgradeMemory {
    most_bytes: usize,
    small: Arc<Semaphore>,
    /// A permit for each KiB.
    large: Arc<Semaphore>,
    large_permits: usize,
}

impl UpgradeMemory {
    pub fn new(config: &Config) -> Self {
        let most_bytes = config.upgrade_bytes;
        let large_permits = (MEMORY.limit_bytes() / COPIES).min(most_bytes).div_ceil(1 << 10);
        let [small, large] = [SMALL_SHARES, large_permits].map(|it| Arc::new(Semaphore::new(it)));
        Self { most_bytes, small, large, large_permits }
    }

    pub fn first_try(&self) -> usize {
        self.most_bytes / SMALL_PARTS
    }

    /// What to try once `tried` was too little for a database of this size, unless that was the most.
    pub fn next_try(&self, tried: usize, database_bytes: u64) -> Option<usize> {
        let likely = (GROWTH * database_bytes).min(self.most_bytes as u64) as usize;
        [likely, self.most_bytes].into_iter().find(|bytes| *bytes > tried)
    }

    /// One that is larger than its pool runs alone.
    pub fn take(&self, bytes: usize) -> Option<Share> {
        let (pool, permits) = match bytes <= self.first_try() {
            true => (&self.small, 1),
            false => (&self.large, bytes.div_ceil(1 << 10).min(self.large_permits)),
        };
        pool.clone().try_acquire_many_owned(permits as u32).ok()
    }
}
