//! Reads every file now and then, on every member, and at full speed around a copy.
//!
//! Followers never read their cold pages or their spool, and a copy takes files as they are. Without
//! this, damage would gather and spread unseen until the last good copy went.

use crate::buffer::Segment;
use crate::env::{Env, Lane};
use crate::group::Group;
use crate::pages::file::PageFile;
use crate::pages::{Extent, FileId, Reach};
use crate::replica::Replica;
use std::{ops::Range, sync::Arc, time::Duration};
use tidewater_model::DbId;
use tidewater_replication::Disk;

/// What one group checks each second: about 40 GB a day.
const PAGES: u32 = 512;
/// What one step checks in a hurry, when each follows the last at once.
const PAGES_IN_A_HURRY: u32 = 16_384;
/// Opening a file costs about as much as checking this many pages.
const PAGES_FOR_OPENING: u32 = 16;
/// How long a member that is no longer wanted is kept for what it might repair.
const KEEP_FOR_REPAIRS: Duration = Duration::from_secs(600);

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
    /// Since when the replica has been unchecked after a copy, or waiting for a repair.
    in_doubt_since: Option<Duration>,
}

#[derive(Default)]
struct Step {
    stretches: Vec<Stretch>,
    segments: Vec<Arc<Segment>>,
}

struct Stretch {
    file: FileId,
    filed: Extent,
    pages: Range<u32>,
}

impl Stretch {
    fn damaged(&self, disk: &dyn Disk, folder: &str) -> Vec<u32> {
        let mut file = PageFile::open(Reach::Disk(disk), folder, self.file, self.filed).ok();
        let mut is_sound =
            |page| file.as_mut().is_some_and(|it| matches!(it.read(page), Ok(Some(_))));
        self.pages.clone().filter(|number| !is_sound(*number)).collect()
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

    fn next_step(&mut self, replica: &Replica) -> Step {
        let mut room = if self.hurried { PAGES_IN_A_HURRY } else { PAGES };
        let mut step = Step::default();
        for (&db, database) in replica.state.databases.range(self.next_page.0..) {
            let start = if db == self.next_page.0 { self.next_page.1 } else { 0 };
            let (stored, filed) = (database.stored, replica.pages.filed(db, &database.stored));
            let is_steady =
                filed == stored.extent || (self.has_checkpointed && !replica.pages.has_holes(db));
            let count = if is_steady { filed.pages.min(stored.extent.pages) } else { 0 };
            let pages = start..count.min(start + room);
            room = room.saturating_sub(pages.len() as u32 + PAGES_FOR_OPENING);
            self.next_page = if pages.end < count { (db, pages.end) } else { (db.next(), 0) };
            let stretch = Stretch { file: stored.file(db), filed, pages };
            step.stretches.extend(Some(stretch).filter(|it| !it.pages.is_empty()));
            if room == 0 {
                return step;
            }
        }
        for segment in replica.buffer.lanes.iter().flat_map(|lane| &lane.segments) {
            if (segment.lane, segment.end) > self.next_record {
                self.next_record = (segment.lane, segment.end);
                step.segments.push(segment.clone());
                room = room.saturating_sub(segment.file_bytes() / 1024 + PAGES_FOR_OPENING);
                if room == 0 {
                    return step;
                }
            }
        }
        (self.next_page, self.next_record, self.hurried) = Default::default();
        step
    }
}

impl Group {
    /// A leader that has just restarted may have to send a copy before it can check its files. The
    /// member that is on its way out may then be the only one with a sound page, so it stays.
    pub fn keep_members_while_in_doubt(&mut self, env: &mut Env) {
        let is_in_doubt = self.scrub.is_hurrying() || !self.repairs.is_idle();
        let since = &mut self.scrub.in_doubt_since;
        *since = is_in_doubt.then(|| since.unwrap_or(env.now.steady));
        let may_remove = since.is_none_or(|since| env.since(since) > KEEP_FOR_REPAIRS);
        env.raft.set_may_remove(self.replica.id, may_remove);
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
        let Step { stretches, segments } = self.scrub.next_step(&self.replica);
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
