//! Mends a copy from the replica that it is about to replace, which may be the last sound one.
//!
//! The receiver reads the whole copy before it swaps. An old page is taken only if it is provably
//! right: its database has not changed since, or it matches the checksum beside the damaged page.
//! A record never changes, so any with the right number will do.

use crate::buffer::{Lane, Segment, Source};
use crate::checkpoint::Checkpoint;
use crate::pages::file::{self, PageFile, Slot};
use crate::pages::{Backlog, Reach, Stored, View};
use crate::replica::Replica;
use crate::scrub::{Step, Stretch};
use std::collections::BTreeMap;
use std::{io, sync::Arc};
use tidewater_replication::{Disk, LogId};

/// A whole copy that is not installed yet.
pub struct Salvage {
    pub checkpoint: Checkpoint,
    /// What the copy knows to be committed. The old replica may have more of it to apply.
    pub committed: Vec<LogId>,
    folder: Arc<str>,
    /// What is still to be checked.
    stretches: Vec<Stretch>,
    segments: Vec<Arc<Segment>>,
    /// What the last step found.
    damaged_pages: Vec<(Stretch, Vec<u32>)>,
    damaged_segment: Option<Arc<Segment>>,
}

/// What the old replica has of what was found damaged.
pub struct Remains {
    folder: Arc<str>,
    backlogs: Vec<Option<Backlog>>,
    lane: Option<Lane>,
}

impl Salvage {
    pub fn new(checkpoint: Checkpoint, copied: &Replica) -> Self {
        let state = &copied.state;
        let held = state.databases.iter().map(|(db, it)| (db, it.stored));
        let files = held.chain(state.arriving.iter().map(|(db, it)| (db, it.stored)));
        let whole = |(db, stored): (&_, Stored)| Stretch {
            file: stored.file(*db),
            filed: stored.extent,
            pages: 0..stored.extent.pages,
        };
        Self {
            committed: copied.committed_ends(),
            folder: copied.pages.folder.clone(),
            stretches: files.map(whole).collect(),
            segments: checkpoint.segments().cloned().collect(),
            damaged_pages: Vec::new(),
            damaged_segment: None,
            checkpoint,
        }
    }

    pub fn is_done(&self) -> bool {
        let has_checked_all = self.stretches.is_empty() && self.segments.is_empty();
        has_checked_all && self.damaged_pages.is_empty() && self.damaged_segment.is_none()
    }

    pub fn remains(&self, old: &Replica) -> Remains {
        let lane = |it: &Arc<Segment>| {
            let lane = old.buffer.lanes.get(it.lane as usize)?;
            Some(lane.up_to(it.end.min(lane.end)))
        };
        Remains {
            folder: old.pages.folder.clone(),
            backlogs: self.damaged_pages.iter().map(|(it, _)| old.backlog_of(it.file)).collect(),
            lane: self.damaged_segment.as_ref().and_then(lane),
        }
    }

    /// Mends what the last step found, and checks some more.
    pub fn step(&mut self, disk: &dyn Disk, old: Remains) -> io::Result<()> {
        for (damaged, backlog) in std::mem::take(&mut self.damaged_pages).iter().zip(old.backlogs) {
            if let Some(backlog) = backlog {
                self.mend_pages(disk, damaged, &old.folder, &backlog)?;
            }
        }
        if let Some((segment, lane)) = self.damaged_segment.take().zip(old.lane) {
            self.mend_segment(disk, &segment, &old.folder, &lane)?;
        }
        let mut step = Step::in_a_hurry();
        while let Some(stretch) = self.stretches.pop_if(|_| step.room > 0) {
            let rest = step.add(stretch.clone(), stretch.pages.start);
            let left = |start| Stretch { pages: start..stretch.pages.end, ..stretch };
            self.stretches.extend(rest.map(left));
        }
        let checked =
            step.stretches.into_iter().map(|it| (it.clone(), it.damaged(disk, &self.folder)));
        self.damaged_pages = checked.filter(|(_, pages)| !pages.is_empty()).collect();
        self.damaged_segment =
            self.segments.pop().filter(|it| it.read(disk, &self.folder, 0, None).is_err());
        Ok(())
    }

    /// Some of the pages may only be torn. Replay mends those whether or not they are replaced.
    fn mend_pages(
        &self,
        disk: &dyn Disk,
        (stretch, damaged): &(Stretch, Vec<u32>),
        old_folder: &Arc<str>,
        backlog: &Backlog,
    ) -> io::Result<()> {
        let view = View::load_sound(Reach::Disk(disk), old_folder.clone(), backlog);
        let old = PageFile::open(Reach::Disk(disk), old_folder, backlog.file, backlog.filed);
        let (Ok((mut view, unsound)), Ok(old)) = (view, old) else { return Ok(()) };
        let (is_unchanged, mut reader) = (view.head == stretch.filed, view.reader(disk));
        let mut new = PageFile::create(disk, &self.folder, stretch.file, stretch.filed)?;
        for &number in damaged {
            let is_sound = unsound.binary_search(&number).is_err();
            match is_sound.then(|| reader.fetch(number).ok()).flatten() {
                Some(slot) if is_unchanged => {
                    new.write([(number, &slot, file::checksum(&slot.page))])?
                }
                Some(slot) => _ = new.restore(number, &slot.page)?,
                // The old file may be ahead of its state, or lack only its own checksum.
                None => {
                    let mut slot = Slot::EMPTY;
                    if old.read_unchecked(number, &mut slot.page).is_ok() {
                        new.restore(number, &slot.page)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// The old replica may end within the segment, so the two are put together record by record.
    fn mend_segment(
        &mut self,
        disk: &dyn Disk,
        damaged: &Segment,
        old_folder: &str,
        old: &Lane,
    ) -> io::Result<()> {
        let lane = self.checkpoint.lane_mut(damaged.lane);
        let wanted = damaged.first.max(lane.confirmed)..damaged.end;
        let mut found: BTreeMap<_, _> = damaged.sound_records(disk, &self.folder).collect();
        let mut next = wanted.start.max(old.confirmed);
        while next < old.end {
            match old.read_from(next) {
                Source::Spooled(segment) => {
                    found.extend(segment.sound_records(disk, old_folder));
                    next = segment.end;
                }
                Source::Fresh(records) => {
                    found.extend((next..).zip(records.cloned()));
                    break;
                }
            }
        }
        let records: Option<Vec<_>> = wanted.clone().map(|number| found.remove(&number)).collect();
        let Some(records) = records.filter(|it| !it.is_empty()) else { return Ok(()) };
        let (segment, bytes) = Segment::encode(damaged.lane, wanted.start, &records);
        disk.create(&segment.path(&self.folder))?.write_at(&bytes, 0)?;
        lane.replace_segment(Arc::new(segment));
        Ok(())
    }
}
