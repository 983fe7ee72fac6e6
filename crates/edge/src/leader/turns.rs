//! Work that holds its database's lock, and waits for its turn at the lake or at the node's memory.

use crate::env::CallId;
use std::time::Duration;
use tidewater_model::DbId;

/// What the commits that wait may hold, of those that are too small to count against the node's budget.
const UNCOUNTED_BYTES: usize = 32 << 20;
/// The least that a commit counts for.
const LEAST_BYTES: usize = 2 << 10;

#[derive(Clone, Copy)]
pub enum Want {
    /// To log a record of this cost, in an item of this size.
    Commit { db: DbId, cost: u64, bytes: usize, is_upgrade: bool },
    /// To run an upgrade that may change this much.
    Upgrade(DbId, usize),
}

impl Want {
    pub fn db(self) -> DbId {
        let (Self::Commit { db, .. } | Self::Upgrade(db, _)) = self;
        db
    }

    fn uncounted_bytes(self) -> usize {
        match self {
            Self::Commit { bytes, .. } if bytes < crate::staged::LARGE_WRITE_BYTES => {
                bytes.max(LEAST_BYTES)
            }
            _ => 0,
        }
    }
}

pub struct Turn<Then> {
    pub want: Want,
    pub call: Option<CallId>,
    pub since: Duration,
    pub then: Then,
}

/// In order of arrival.
pub struct Turns<Then> {
    waiting: Vec<Turn<Then>>,
    uncounted_bytes: usize,
}

impl<Then> Turns<Then> {
    pub fn new() -> Self {
        Self { waiting: Vec::new(), uncounted_bytes: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.uncounted_bytes >= UNCOUNTED_BYTES
    }

    pub fn add(&mut self, turn: Turn<Then>) {
        self.uncounted_bytes += turn.want.uncounted_bytes();
        self.waiting.push(turn);
    }

    pub fn take_all(&mut self) -> Vec<Turn<Then>> {
        self.uncounted_bytes = 0;
        std::mem::take(&mut self.waiting)
    }

    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        self.waiting.iter().filter_map(|turn| turn.call)
    }
}
