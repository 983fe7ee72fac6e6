//! What a node's loops know together: how its links are, and whether it is fit.
//!
//! A peer keeps one clock note for each node, and judges the node as a whole. So every batch, from
//! whichever loop, is sealed from this one record, and every note that arrives goes into it. Groups read
//! their loop's copy, which is renewed at the first tick after a verdict has changed.

use crate::contacts::Contacts;
use crate::fitness::{Fitness, Standing};
use crate::timing;
use parking_lot::{Mutex, MutexGuard};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

#[derive(Clone)]
pub(crate) struct Watch(Arc<Shared>);

struct Shared {
    watched: Mutex<Watched>,
    /// Rises whenever the loops' copies are out of date.
    changes: AtomicU64,
}

pub(crate) struct Watched {
    pub contacts: Contacts,
    pub fitness: Fitness,
    /// The clock of `fitness`: the steady one, less the time in which no loop ran.
    pub now: Duration,
    steady: Duration,
    /// Each loop's, as of its last heartbeat.
    pub reports: Vec<Report>,
}

/// How the node stands in one loop's groups. The catalog's is left out: it spans regions, and edges
/// serve without it.
#[derive(Clone, Default)]
pub(crate) struct Report {
    pub standings: Vec<Standing>,
    /// Whether any of them could spare this node, and whether any would do better without its disk.
    pub is_spared: bool,
    pub is_hung: bool,
}

impl Watch {
    pub fn new(contacts: Contacts, loops: usize, steady: Duration) -> Self {
        let (fitness, reports) = (Fitness::default(), vec![Report::default(); loops]);
        let watched = Watched { contacts, fitness, now: Duration::ZERO, steady, reports };
        Self(Arc::new(Shared { watched: Mutex::new(watched), changes: AtomicU64::new(0) }))
    }

    pub fn lock(&self) -> MutexGuard<'_, Watched> {
        self.0.watched.lock()
    }

    /// Says that a verdict has changed. It comes after the change.
    pub fn note_change(&self) {
        self.0.changes.fetch_add(1, Ordering::Release);
    }

    pub fn changes(&self) -> u64 {
        self.0.changes.load(Ordering::Acquire)
    }
}

impl Watched {
    /// Every loop says this at each heartbeat, so only a stall of all of them leaves a gap.
    pub fn advance(&mut self, steady: Duration) {
        let gap = steady.saturating_sub(self.steady);
        (self.steady, self.now) = (self.steady + gap, self.now + gap.min(timing::LONGEST_GAP));
        if gap >= timing::ELECTION {
            self.fitness.stalls.note_stall(self.now);
        }
    }

    pub fn review(&mut self, is_stopping: bool) {
        let Self { contacts, fitness, now, reports, .. } = self;
        let standings = Vec::from_iter(reports.iter().flat_map(|it| &it.standings).copied());
        // A spare has nobody to be compared with, and nothing rests on it.
        let is_spare = standings.is_empty();
        fitness.review_groups(&standings, *now);
        fitness.review_links(contacts, is_spare || reports.iter().any(|it| it.is_spared), *now);
        let is_hung = reports.iter().any(|it| it.is_hung) || is_spare && fitness.disk.is_stuck();
        fitness.review_disk(is_hung);
        contacts.own_condition = fitness.condition(is_stopping, *now);
    }
}
