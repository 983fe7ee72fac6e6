//! A number that a node's loops add up, so that a limit binds the node and not each loop.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// One loop's part, and the sum of all parts. A clone is another loop's, and begins at zero.
#[derive(Default)]
pub struct Tally {
    own: u64,
    total: Arc<Total>,
}

/// It has a line of the CPU's cache to itself.
#[derive(Default)]
#[repr(align(64))]
struct Total(AtomicU64);

impl Clone for Tally {
    fn clone(&self) -> Self {
        Self { own: 0, total: self.total.clone() }
    }
}

impl Tally {
    pub fn own(&self) -> u64 {
        self.own
    }

    /// It is never less than [`Tally::own`].
    pub fn total(&self) -> u64 {
        self.total.0.load(Relaxed)
    }

    pub fn set(&mut self, own: u64) {
        let before = std::mem::replace(&mut self.own, own);
        if own != before {
            self.total.0.fetch_add(own.wrapping_sub(before), Relaxed);
        }
    }

    pub fn add(&mut self, amount: u64) {
        self.set(self.own + amount);
    }

    pub fn subtract(&mut self, amount: u64) {
        self.set(self.own.checked_sub(amount).expect("a loop takes out only what it has put in"));
    }
}
