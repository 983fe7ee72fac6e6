//! Reads every file now and then, on every member, and at full speed around a copy or an audit.
//!
//! Followers never read their cold pages or their spool, and a copy takes files as they are. Without
//! this, damage would gather and spread unseen until the last good copy went.

use crate::buffer::Segment;
use crate::env::{Env, JobKind};
use crate::group::Group;
use crate::packs::Source;
use crate::pages::FileId;
use crate::replica::Replica;
use std::collections::BTreeMap;
use std::{ops::Range, sync::Arc, time::Duration};
use tidewater_model::DbId;
use tidewater_replication::Disk;

/// What one group checks each second: about 40 GB a day.
const PAGES: u32 = 512;
/// What one step checks in a hurry, when each follows the last at once.
const PAGES_WHEN_URGENT: u32 = 16_384;
/// Finding a database's blocks costs about as much as checking this many pages.
const PAGES_FOR_OPENING: u32 = 16;
/// Questions that follow each other this closely are answered from one pass, whoever asks them.
const SAME_AUDIT: Duration = Duration::from_secs(2);
/// Routine passes, and checks of the ledger, are this many times `checkpoint_every` apart.
const REST_FACTOR: u32 = 5;

#[derive(Default)]
pub struct Scrub {
    /// Where the next step begins: a database and a page, then a queue and a record.
    next_page: (DbId, u32),
    next_record: (u32, u64),
    running: bool,
    hurried: bool,
    /// The step that is running belongs to a hurried pass, of which it may be the last.
    running_hurried: bool,
    next_pass: Duration,
    next_ledger_check: Duration,
    /// Files that a hurried pass could not check yet, each with its next page.
    skipped: BTreeMap<FileId, u32>,
    /// The step that is running may have the last of them.
    revisiting: bool,
    last_audited: Option<Duration>,
}

#[derive(Default)]
pub struct CheckBatch {
    pub ranges: Vec<PageRange>,
    segments: Vec<Arc<Segment>>,
    /// How many more pages it takes.
    pub room: u32,
}

#[derive(Clone)]
pub struct PageRange {
    pub file: FileId,
    pub pages: Range<u32>,
}

impl PageRange {
    /// All of a database's file, or `None` while it may have holes.
    fn of(db: DbId, replica: &Replica) -> Option<Self> {
        let stored = replica.state.databases.get(&db)?.stored;
        let pages = 0..replica.pages.filed(&stored).pages.min(stored.extent.pages);
        (!replica.pages.has_holes(&stored)).then_some(Self { file: stored.file(db), pages })
    }

    pub fn damaged(&self, source: &mut Source<'_>) -> Vec<u32> {
        source
            .damaged(self.file, self.pages.clone())
            .unwrap_or_else(|_| self.pages.clone().collect())
    }
}

impl CheckBatch {
    pub fn urgent() -> Self {
        Self { room: PAGES_WHEN_URGENT, ..Self::default() }
    }

    /// Adds what there is room for of a stretch, from `start` on. Returns where to go on, if anywhere.
    pub fn add(&mut self, whole: PageRange, start: u32) -> Option<u32> {
        let pages = start..whole.pages.end.min(start + self.room);
        self.room = self.room.saturating_sub(pages.len() as u32 + PAGES_FOR_OPENING);
        let rest = (pages.end < whole.pages.end).then_some(pages.end);
        self.ranges.extend((!pages.is_empty()).then_some(PageRange { pages, ..whole }));
        rest
    }
}

impl Scrub {
    /// Starts a whole pass at full speed.
    pub fn make_urgent(&mut self) {
        (self.next_page, self.next_record, self.hurried) = (Default::default(), (0, 0), true);
        self.next_ledger_check = Duration::ZERO;
    }

    /// Routine steps don't count: they never end, and a copy must not wait for ever.
    pub fn is_urgent(&self) -> bool {
        self.hurried || (self.running && self.running_hurried)
    }

    fn has_checked_all(&self) -> bool {
        !self.is_urgent() && self.skipped.is_empty() && !(self.running && self.revisiting)
    }

    /// Goes back to the skipped files that can be checked by now.
    fn revisit(&mut self, replica: &Replica, step: &mut CheckBatch) {
        self.skipped.retain(|file, next| {
            let arriving = replica.state.arriving.get(&file.db).map(|it| &it.stored);
            if replica
                .state
                .stored(file.db)
                .into_iter()
                .chain(arriving)
                .all(|it| it.born != file.born)
            {
                return false;
            }
            let whole = PageRange::of(file.db, replica);
            let Some(whole) = whole.filter(|it| it.file == *file && step.room > 0) else {
                return true;
            };
            step.add(whole, *next).inspect(|rest| *next = *rest).is_some()
        });
    }

    /// If it ends a pass, the next routine one waits until `rested`.
    fn next_step(&mut self, replica: &Replica, rested: Duration) -> CheckBatch {
        let is_urgent = self.hurried || !self.skipped.is_empty();
        let mut step = if is_urgent {
            CheckBatch::urgent()
        } else {
            CheckBatch { room: PAGES, ..CheckBatch::default() }
        };
        if !self.hurried && is_urgent {
            self.revisit(replica, &mut step);
            step.room = step.room.min(PAGES);
        } else if self.hurried && self.next_page == Default::default() {
            let arriving = replica.state.arriving.iter().map(|(db, it)| (it.stored.file(*db), 0));
            self.skipped = arriving.collect();
        }
        for (&db, database) in replica.state.databases.range(self.next_page.0..) {
            let start = if db == self.next_page.0 { self.next_page.1 } else { 0 };
            let rest = match PageRange::of(db, replica) {
                Some(whole) => step.add(whole, start),
                None => {
                    self.skipped.extend(self.hurried.then_some((database.stored.file(db), 0)));
                    step.room = step.room.saturating_sub(1);
                    None
                }
            };
            self.next_page = rest.map_or((db.next(), 0), |page| (db, page));
            if step.room == 0 {
                return step;
            }
        }
        for segment in replica.buffer.queues.iter().flat_map(|queue| &queue.segments) {
            if (segment.queue, segment.end) > self.next_record {
                self.next_record = (segment.queue, segment.end);
                step.segments.push(segment.clone());
                let pages = segment.file_bytes() / 1024 + PAGES_FOR_OPENING;
                step.room = step.room.saturating_sub(pages);
                if step.room == 0 {
                    return step;
                }
            }
        }
        (self.next_page, self.next_record, self.hurried) = Default::default();
        self.next_pass = rested;
        step
    }
}

impl Group {
    /// Whether every file has been found sound, or repaired, since an audit began to ask.
    pub fn prove_whole(&mut self, env: &mut Env) -> bool {
        let last = self.scrub.last_audited.replace(env.now.steady);
        if last.is_none_or(|last| env.since(last) > SAME_AUDIT) {
            self.scrub.make_urgent();
        }
        if self.scrub.hurried {
            self.scrub_some(env);
        }
        let (scrub, replica) = (&self.scrub, &self.replica);
        env.wants_checkpoint |= scrub.skipped.keys().any(|file| {
            replica
                .state
                .databases
                .get(&file.db)
                .is_some_and(|it| replica.pages.has_holes(&it.stored))
        });
        scrub.has_checked_all() && self.is_mended(env)
    }

    pub fn scrub_some(&mut self, env: &mut Env) {
        let (scrub, now) = (&mut self.scrub, env.now.steady);
        let is_urgent = scrub.hurried || !scrub.skipped.is_empty();
        if scrub.running || (!is_urgent && now < scrub.next_pass) {
            return;
        }
        (scrub.running_hurried, scrub.revisiting) = (scrub.hurried, !scrub.skipped.is_empty());
        let rested = now + REST_FACTOR * env.config.checkpoint_every;
        let CheckBatch { ranges, segments, .. } = scrub.next_step(&self.replica, rested);
        let ledger = self.replica.saving.ledger().filter(|_| now >= scrub.next_ledger_check);
        if ledger.is_some() {
            scrub.next_ledger_check = rested;
        } else if ranges.is_empty() && segments.is_empty() {
            return;
        }
        scrub.running = true;
        let packs = self.replica.pages.packs.clone();
        let check = move |disk: &dyn Disk| {
            let (folder, mut source) = (packs.folder.clone(), Source::new(disk, packs));
            let pages: Vec<_> =
                ranges.iter().map(|it| (it.file, it.damaged(&mut source))).collect();
            let unreadable =
                |it: Arc<Segment>| it.read(disk, &folder, 0, None).err().map(|e| (it, e));
            let segments: Vec<_> = segments.into_iter().filter_map(unreadable).collect();
            (pages, segments, ledger.filter(|ledger| ledger.is_damaged(disk, &folder)))
        };
        env.spawn_for(
            self.key(),
            JobKind::Files,
            check,
            |group, env, (pages, segments, ledger)| {
                group.scrub.running = false;
                pages.iter().for_each(|(file, pages)| group.repairs.want_pages(*file, pages));
                if let Some(damaged) = ledger {
                    group.replica.saving.note_damaged(damaged);
                    env.wants_checkpoint = true;
                }
                for (segment, error) in segments {
                    if group.replica.buffer.queues[segment.queue as usize]
                        .segments
                        .contains(&segment)
                    {
                        group.repairs.want_segment(segment, &error);
                    }
                }
                if group.scrub.hurried {
                    group.scrub_some(env);
                }
            },
        );
    }
}
