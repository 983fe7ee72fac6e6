//! Lets all of a node's loops write to one log, and share each of its syncs.
//!
//! There is always one *open frame*. A loop adds its records to that under a lock, and notes the frame's
//! number. Whoever has the [`Writing`] seals the frame, writes and syncs it, and only then publishes its
//! number. Frames are synced in order, so all that a loop added to a frame up to that number is durable.

use super::format::Record;
use super::journal::Journal;
use super::recovery::Recovered;
use super::writer::{Job, LogWriter};
use crate::log::Log;
use crate::steps::count;
use crate::{Base, Config, LogId, LoopId, LoopSet, timing};
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::{io, sync::Arc, time::Duration};
use tidewater_model::planted::planted;
use tidewater_model::{GroupId, NodeId, Term};

/// Counts the frames of one run, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FrameNumber(u64);

#[derive(Clone)]
pub(crate) struct SharedLog(Arc<Shared>);

struct Shared {
    state: Mutex<LogState>,
    synced: AtomicU64,
    /// The disk is full, and the log is living on its ballast or waits for room.
    is_short: AtomicBool,
}

pub(crate) struct LogState {
    pub journal: Journal,
    /// What each loop keeps in memory that no checkpoint covers, as of its last heartbeat.
    pub uncheckpointed_bytes: Vec<u64>,
    restated: Restated,
    segment_bytes: u64,
    salts: SmallRng,
    open: FrameNumber,
    /// The loops that wait for the open frame.
    waiting: LoopSet,
    /// Away while there is a [`Writing`].
    writer: Option<Box<LogWriter>>,
    /// A frame that has met a full disk. Until it is written, no later one is, and nothing is acknowledged.
    stalled: Option<Sealed>,
    retry_at: Option<Duration>,
}

struct Sealed {
    job: Job,
    number: FrameNumber,
    waiting: LoopSet,
}

/// What a new segment begins with: the outcome of all records so far, but for entries. It follows the
/// records and not the groups, so a group stays in it until its loop has recorded that it is gone.
#[derive(Default)]
struct Restated {
    groups: BTreeMap<GroupId, (Vec<NodeId>, Term)>,
    left: BTreeMap<GroupId, Base>,
    dead: BTreeSet<NodeId>,
}

impl Restated {
    fn follow(&mut self, record: &Record) {
        match record {
            Record::RaftGroup { group, founders, left } => {
                self.groups.entry(*group).or_default().0.clone_from(founders);
                self.set_left(*group, left.as_ref());
            }
            Record::Term { group, term } => {
                self.groups.get_mut(group).expect("a group is recorded before its term").1 = *term;
            }
            Record::Left { group, base } => {
                self.groups.remove(group);
                self.set_left(*group, base.as_ref());
            }
            Record::Dead(nodes) => self.dead.extend(nodes),
            Record::Entries { .. } | Record::Follows { .. } => {
                unreachable!("the journal adds these")
            }
        }
    }

    fn set_left(&mut self, group: GroupId, base: Option<&Base>) {
        self.left.remove(&group);
        self.left.extend(base.map(|base| (group, base.clone())));
    }

    fn add_to(&self, journal: &mut Journal) {
        journal.add(&Record::Dead(self.dead.iter().copied().collect()));
        for (&group, base) in self.left.iter().filter(|(id, _)| !self.groups.contains_key(id)) {
            journal.add(&Record::Left { group, base: Some(base.clone()) });
        }
        for (&group, (founders, term)) in &self.groups {
            let (founders, left) = (founders.clone(), self.left.get(&group).cloned());
            journal.add(&Record::RaftGroup { group, founders, left });
            journal.add(&Record::Term { group, term: *term });
        }
    }
}

impl SharedLog {
    pub fn new(
        (recovered, journal, writer): (&Recovered, Journal, LogWriter),
        config: &Config,
        loops: usize,
        seed: u64,
    ) -> Self {
        let groups = recovered.groups.iter().map(|(id, it)| (*id, (it.founders.clone(), it.term)));
        let (left, dead) = (recovered.left.clone(), recovered.dead.clone());
        let state = LogState {
            journal,
            uncheckpointed_bytes: vec![0; loops],
            restated: Restated { groups: groups.collect(), left, dead },
            segment_bytes: config.segment_bytes,
            salts: SmallRng::seed_from_u64(seed),
            open: FrameNumber(1),
            waiting: LoopSet::default(),
            writer: Some(Box::new(writer.with_ballast(config.ballast_bytes))),
            stalled: None,
            retry_at: None,
        };
        let (synced, is_short) = (AtomicU64::new(0), AtomicBool::new(false));
        Self(Arc::new(Shared { state: Mutex::new(state), synced, is_short }))
    }

    pub fn lock(&self) -> MutexGuard<'_, LogState> {
        self.0.state.lock()
    }

    /// This frame is durable, and so is every earlier one.
    pub fn synced(&self) -> FrameNumber {
        FrameNumber(self.0.synced.load(Ordering::Acquire))
    }

    pub fn is_short(&self) -> bool {
        self.0.is_short.load(Ordering::Acquire)
    }

    /// The right to write, if there is work and nobody has that right.
    pub fn start_writing(&self, state: &mut LogState, now: Duration) -> Option<Writing> {
        let is_due = match state.stalled {
            Some(_) => now >= *state.retry_at.get_or_insert(now + timing::FULL_DISK_RETRY),
            None => state.journal.has_work(),
        };
        let writer = state.writer.take_if(|_| is_due)?;
        Some(Writing { log: self.clone(), writer, sealed: state.stalled.take().map(Box::new) })
    }
}

impl LogState {
    pub fn open_frame(&self) -> FrameNumber {
        self.open
    }

    /// Has the loop woken once the open frame is synced.
    pub fn wait(&mut self, id: LoopId) {
        self.waiting.add(id);
    }

    pub fn add(&mut self, record: &Record) {
        self.begin_frame();
        self.restated.follow(record);
        self.journal.add(record);
    }

    /// Adds all of `log` after `previous`.
    pub fn add_entries(&mut self, group: GroupId, previous: LogId, log: &Log) {
        self.begin_frame();
        self.journal.add_entries(group, previous, log);
    }

    /// As [`Journal::carry_entries`].
    pub fn carry_entries(&mut self, group: GroupId, previous: LogId, log: &Log) {
        self.begin_frame();
        self.journal.carry_entries(group, previous, log);
    }

    /// A frame's segment is settled before its first record, so that a restatement comes first.
    fn begin_frame(&mut self) {
        if self.journal.frame_bytes() == 0 && self.journal.needs_segment(self.segment_bytes) {
            self.journal.start_segment(self.salts.random());
            self.restated.add_to(&mut self.journal);
        }
    }

    fn seal(&mut self) -> Sealed {
        self.begin_frame();
        let number = self.open;
        self.open = FrameNumber(number.0 + 1);
        Sealed { job: self.journal.take_job(), number, waiting: std::mem::take(&mut self.waiting) }
    }
}

/// The right to write the log's next frame. A node has at most one. It must be run, on a thread that may block.
pub struct Writing {
    log: SharedLog,
    writer: Box<LogWriter>,
    sealed: Option<Box<Sealed>>,
}

/// The end of one [`Writing`].
pub struct Written {
    /// These loops need a tick.
    pub woken: LoopSet,
    /// There is more to write already.
    pub next: Option<Writing>,
}

impl Writing {
    /// Leaves whatever is added from now on to a later frame. [`Writing::run`] does that too.
    pub fn seal(&mut self) {
        self.sealed.get_or_insert_with(|| Box::new(self.log.lock().seal()));
    }

    /// Writes and syncs. After an error the node must stop, and nothing more is ever synced.
    pub fn run(self) -> io::Result<Written> {
        let Self { log, mut writer, sealed } = self;
        let Sealed { job, number, waiting } = sealed.map_or_else(|| log.lock().seal(), |it| *it);
        let done = writer.run(job)?;
        let mut state = log.lock();
        let was_short = log.0.is_short.swap(done.is_short, Ordering::AcqRel);
        let all = LoopSet::all(state.uncheckpointed_bytes.len());
        let mut woken = if done.is_short == was_short { waiting } else { all };
        let has_more = match state.journal.finish(done) {
            Ok(()) => {
                let is_hasty = planted("ack-before-the-shared-sync");
                let before = log.0.synced.swap(number.0 + u64::from(is_hasty), Ordering::Release);
                assert!(before + 1 == number.0 || is_hasty, "frames are synced in order");
                woken = if is_hasty { all } else { woken };
                state.journal.has_work()
            }
            Err(job) => {
                count("log_disk_full");
                (state.stalled, state.retry_at) = (Some(Sealed { job, number, waiting }), None);
                false
            }
        };
        if !has_more {
            state.writer = Some(writer);
            return Ok(Written { woken, next: None });
        }
        drop(state);
        Ok(Written { woken, next: Some(Self { log, writer, sealed: None }) })
    }
}
