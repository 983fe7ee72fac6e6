//! What a node's loops know together: how its links are, and whether it is fit.
//!
//! A peer keeps one clock note for each node, and judges the node as a whole. So every batch, from
//! whichever loop, is sealed from this one record, and every note that arrives goes into it. Groups read
//! their loop's copy, which is renewed at the first tick after a verdict has changed.

use crate::contacts::{ClockNote, Contacts};
use crate::fitness::{Fitness, SLOW_WINDOWS, Standing};
use crate::relief::{Answers, Cores, Seat, Vitals, Window};
use crate::{Now, timing};
use parking_lot::{Mutex, MutexGuard};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::updates::ClusterVersion;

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
    /// What became of clients' calls in the present window, and how many reads of the device they needed.
    pub answers: Answers,
    pub reads: u32,
    /// The highest that any loop has learned. One that has no group learns it here.
    pub cluster_version: ClusterVersion,
}

/// How the node stands in one loop's groups. The catalog's is left out: it spans regions, and edges
/// serve without it.
#[derive(Clone, Default)]
pub(crate) struct Report {
    pub standings: Vec<Standing>,
    /// Whether any of them could spare this node, and whether any would do better without its disk.
    pub is_spared: bool,
    pub is_hung: bool,
    /// Whether any of them could do without it, if not as well.
    pub others_carry_on: bool,
    /// Whether the other voters of any of them all have ample room, and whether they all read far more quickly.
    pub others_have_room: bool,
    pub is_slow_to_read: bool,
    pub seats: Vec<Seat>,
    /// Their other members.
    pub peers: Vec<NodeId>,
}

impl Watch {
    pub fn new(contacts: Contacts, loops: usize, steady: Duration) -> Self {
        let (fitness, reports) = (Fitness::default(), vec![Report::default(); loops]);
        let (now, answers, reads, cluster_version) = Default::default();
        let watched =
            Watched { contacts, fitness, now, steady, reports, answers, reads, cluster_version };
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

    /// Takes what ends a peer's batch. Returns whether what is known of its clock has changed.
    pub fn hear(
        &mut self,
        from: NodeId,
        note: Option<ClockNote>,
        vitals: Option<Box<Vitals>>,
        time: Now,
    ) -> bool {
        self.fitness.stalls.note_heard(self.now);
        vitals.into_iter().for_each(|vitals| self.contacts.hear_vitals(from, vitals));
        note.is_some_and(|note| self.contacts.hear(from, &note, time))
    }

    pub fn end_window(&mut self, cores: Cores, span: Duration) {
        let is_behind = self.reports.iter().any(|it| it.standings.contains(&Standing::Behind));
        let is_lagging =
            self.fitness.is_warm() && (is_behind || self.contacts.own_lateness >= SLOW_WINDOWS);
        let answers = std::mem::take(&mut self.answers);
        self.fitness.relief.note(Window { span, cores, answers, is_lagging });
        self.fitness.disk_faults.reads_per_second =
            std::mem::take(&mut self.reads) as f32 / span.as_secs_f32();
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
        fitness.stalls.review(is_spare || reports.iter().any(|it| it.others_carry_on), *now);
        let disk = &mut fitness.disk_faults;
        disk.review_room(reports.iter().any(|it| it.others_have_room), is_spare, *now);
        disk.review_reads(reports.iter().any(|it| it.is_slow_to_read), *now);

        let seats = Vec::from_iter(reports.iter().flat_map(|it| &it.seats).cloned());
        let peers = contacts.vitals_of(reports.iter().flat_map(|it| &it.peers).copied());
        fitness.relief.review(&seats, &peers, *now);
        contacts.set_own_vitals(Vitals {
            has_ample_room: disk.has_ample_room(),
            is_full: disk.is_full,
            read_time: disk.read_time(),
            ..fitness.relief.vitals(&seats, &peers, *now)
        });
        contacts.own_condition = fitness.condition(is_stopping, *now);
    }
}
