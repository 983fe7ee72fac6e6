//! Reads every file now and then, on every member, and at full speed around a copy or an audit.
//!
//! Followers never read their cold pages or their spool, and a copy takes files as they are. Without
//! this, damage would gather and spread unseen until the last good copy went.

use crate::buffer::Segment;
use crate::env::{Env, Lane};
use crate::group::Group;
use crate::pages::file::PageFile;
use crate::pages::{Extent, FileId, Reach};
use crate::replica::Replica;
use std::collections::BTreeMap;
use std::{ops::Range, sync::Arc, time::Duration};
use tidewater_model::DbId;
use tidewater_replication::Disk;

/// What one group checks each second: about 40 GB a day.
const PAGES: u32 = 512;
/// What one step checks in a hurry, when each follows the last at once.
const PAGES_IN_A_HURRY: u32 = 16_384;
/// Opening a file costs about as much as checking this many pages.
const PAGES_FOR_OPENING: u32 = 16;
/// Questions that follow each other this closely are answered from one pass, whoever asks them.
const SAME_AUDIT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Scrub {
    /// Where the next step begins: a database and a page, then a lane and a record.
    next_page: (DbId, u32),
    next_record: (u32, u64),
    running: bool,
    hurried: bool,
    /// The step that is running belongs to a hurried pass, of which it may be the last.
    running_hurried: bool,
    /// Until then, a file with changes to come may still be torn from a crash.
    pub has_checkpointed: bool,
    /// Files that a hurried pass could not check yet, each with its next page.
    skipped: BTreeMap<FileId, u32>,
    /// The step that is running may have the last of them.
    revisiting: bool,
    last_audited: Option<Duration>,
}

#[derive(Default)]
pub struct Step {
    pub stretches: Vec<Stretch>,
    segments: Vec<Arc<Segment>>,
    /// How many more pages it takes.
    pub room: u32,
}

#[derive(Clone)]
pub struct Stretch {
    pub file: FileId,
    pub filed: Extent,
    pub pages: Range<u32>,
}

impl Stretch {
    /// All of a database's file, or `None` while it may have holes or be torn.
    fn of(db: DbId, replica: &Replica, has_checkpointed: bool) -> Option<Self> {
        let stored = replica.state.databases.get(&db)?.stored;
        let filed = replica.pages.filed(&stored);
        let is_steady =
            filed == stored.extent || (has_checkpointed && !replica.pages.has_holes(&stored));
        let pages = 0..filed.pages.min(stored.extent.pages);
        is_steady.then_some(Self { file: stored.file(db), filed, pages })
    }

    pub fn damaged(&self, disk: &dyn Disk, folder: &str) -> Vec<u32> {
        let mut file = PageFile::open(Reach::Disk(disk), folder, self.file, self.filed).ok();
        let mut is_sound =
            |page| file.as_mut().is_some_and(|it| matches!(it.read(page), Ok(Some(_))));
        self.pages.clone().filter(|number| !is_sound(*number)).collect()
    }
}

impl Step {
    pub fn in_a_hurry() -> Self {
        Self { room: PAGES_IN_A_HURRY, ..Self::default() }
    }

    /// Adds what there is room for of a stretch, from `start` on. Returns where to go on, if anywhere.
    pub fn add(&mut self, whole: Stretch, start: u32) -> Option<u32> {
        let pages = start..whole.pages.end.min(start + self.room);
        self.room = self.room.saturating_sub(pages.len() as u32 + PAGES_FOR_OPENING);
        let rest = (pages.end < whole.pages.end).then_some(pages.end);
        self.stretches.extend((!pages.is_empty()).then_some(Stretch { pages, ..whole }));
        rest
    }
}

impl Scrub {
    /// Starts a whole pass at full speed.
    pub fn hurry(&mut self) {
        (self.next_page, self.next_record, self.hurried) = (Default::default(), (0, 0), true);
    }

    /// Routine steps don't count: they never end, and a copy must not wait for ever.
    pub fn is_hurrying(&self) -> bool {
        self.hurried || (self.running && self.running_hurried)
    }

    fn has_checked_all(&self) -> bool {
        !self.is_hurrying() && self.skipped.is_empty() && !(self.running && self.revisiting)
    }

    /// Goes back to the skipped files that can be checked by now.
    fn revisit(&mut self, replica: &Replica, step: &mut Step) {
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
            let whole = Stretch::of(file.db, replica, self.has_checkpointed);
            let Some(whole) = whole.filter(|it| it.file == *file && step.room > 0) else {
                return true;
            };
            step.add(whole, *next).inspect(|rest| *next = *rest).is_some()
        });
    }

    fn next_step(&mut self, replica: &Replica) -> Step {
        let is_urgent = self.hurried || !self.skipped.is_empty();
        let mut step =
            if is_urgent { Step::in_a_hurry() } else { Step { room: PAGES, ..Step::default() } };
        if !self.hurried && is_urgent {
            self.revisit(replica, &mut step);
            step.room = step.room.min(PAGES);
        } else if self.hurried && self.next_page == Default::default() {
            let arriving = replica.state.arriving.iter().map(|(db, it)| (it.stored.file(*db), 0));
            self.skipped = arriving.collect();
        }
        for (&db, database) in replica.state.databases.range(self.next_page.0..) {
            let start = if db == self.next_page.0 { self.next_page.1 } else { 0 };
            let rest = match Stretch::of(db, replica, self.has_checkpointed) {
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
        for segment in replica.buffer.lanes.iter().flat_map(|lane| &lane.segments) {
            if (segment.lane, segment.end) > self.next_record {
                self.next_record = (segment.lane, segment.end);
                step.segments.push(segment.clone());
                let pages = segment.file_bytes() / 1024 + PAGES_FOR_OPENING;
                step.room = step.room.saturating_sub(pages);
                if step.room == 0 {
                    return step;
                }
            }
        }
        (self.next_page, self.next_record, self.hurried) = Default::default();
        step
    }
}

impl Group {
    /// Whether every file has been found sound, or repaired, since an audit began to ask.
    pub fn prove_whole(&mut self, env: &mut Env) -> bool {
        let last = self.scrub.last_audited.replace(env.now.steady);
        if last.is_none_or(|last| env.since(last) > SAME_AUDIT) {
            self.scrub.hurry();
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
        scrub.has_checked_all() && self.repairs.is_idle()
    }

    pub fn scrub_some(&mut self, env: &mut Env) {
        if self.scrub.running || !self.replica.is_settled() {
            return;
        }
        if self.scrub.hurried && !self.scrub.has_checkpointed {
            env.wants_checkpoint = true;
            return;
        }
        self.scrub.running_hurried = self.scrub.hurried;
        self.scrub.revisiting = !self.scrub.skipped.is_empty();
        let Step { stretches, segments, .. } = self.scrub.next_step(&self.replica);
        if stretches.is_empty() && segments.is_empty() {
            return;
        }
        self.scrub.running = true;
        let folder = self.replica.pages.folder.clone();
        let check = move |disk: &dyn Disk| {
            let pages = stretches.iter().map(|it| (it.file, it.damaged(disk, &folder)));
            let unreadable =
                |it: Arc<Segment>| it.read(disk, &folder, 0, None).err().map(|e| (it, e));
            let segments: Vec<_> = segments.into_iter().filter_map(unreadable).collect();
            (pages.collect::<Vec<_>>(), segments)
        };
        env.spawn_for(self.key(), Lane::Files, check, |group, env, (pages, segments)| {
            group.scrub.running = false;
            pages.iter().for_each(|(file, pages)| group.repairs.want_pages(*file, pages));
            for (segment, error) in segments {
                if group.replica.buffer.lanes[segment.lane as usize].segments.contains(&segment) {
                    group.repairs.want_segment(segment, &error);
                }
            }
            if group.scrub.hurried {
                group.scrub_some(env);
            }
        });
    }
}
