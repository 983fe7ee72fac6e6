//! Mends a copy from the replica that it is about to replace, which may be the last sound one.
//!
//! The receiver mends the blocks that arrived damaged before it swaps. An old page is taken only if it is provably
//! right: its block has not changed since, or it matches the checksum beside the damaged page.
//! A record never changes, so any with the right number will do.

use crate::buffer::{self, Queue, Segment};
use crate::checkpoint::Checkpoint;
use crate::files::Failure;
use crate::packs::{BLOCK_PAGES, Packs, Slot, Source};
use crate::pages::{Backlog, FileId, Stored, View};
use crate::replica::Replica;
use crate::scrub::{CheckBatch, PageRange};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc};
use tidewater_replication::{Disk, LogId};

/// A whole copy that is not installed yet.
pub struct Salvage {
    pub checkpoint: Checkpoint,
    /// What the copy knows to be committed. The old replica may have more of it to apply.
    pub committed: Vec<LogId>,
    pub packs: Arc<Packs>,
    pub came_damaged: bool,
    /// What is still to be checked.
    ranges: Vec<PageRange>,
    segments: Vec<Arc<Segment>>,
    /// What the last step found.
    damaged_pages: Vec<(PageRange, Vec<u32>)>,
    damaged_segment: Option<Arc<Segment>>,
}

/// What the old replica has of what was found damaged.
pub struct OldPieces {
    packs: Arc<Packs>,
    backlogs: Vec<Option<Backlog>>,
    queue: Option<Queue>,
}

impl Salvage {
    pub fn new(
        checkpoint: Checkpoint,
        copied: &Replica,
        damaged: &BTreeSet<(FileId, u32)>,
    ) -> Self {
        let ranges_of = |(db, stored): (_, Stored)| {
            let (file, count) = (stored.file(db), stored.extent.pages);
            let blocks = damaged.range((file, 0)..(file, count.div_ceil(BLOCK_PAGES)));
            let pages = move |block| block * BLOCK_PAGES..count.min((block + 1) * BLOCK_PAGES);
            blocks.map(move |&(_, block)| PageRange { file, pages: pages(block) })
        };
        Self {
            committed: copied.committed_ends(),
            packs: copied.pages.packs.clone(),
            came_damaged: !damaged.is_empty(),
            ranges: copied.state.files().flat_map(ranges_of).collect(),
            segments: checkpoint.segments().cloned().collect(),
            damaged_pages: Vec::new(),
            damaged_segment: None,
            checkpoint,
        }
    }

    pub fn is_done(&self) -> bool {
        let has_checked_all = self.ranges.is_empty() && self.segments.is_empty();
        has_checked_all && self.damaged_pages.is_empty() && self.damaged_segment.is_none()
    }

    pub fn old_pieces(&self, old: &Replica) -> OldPieces {
        let queue = |it: &Arc<Segment>| {
            let queue = old.buffer.queues.get(it.queue as usize)?;
            Some(queue.up_to(it.end.min(queue.end)))
        };
        OldPieces {
            packs: old.pages.packs.clone(),
            backlogs: self.damaged_pages.iter().map(|(it, _)| old.backlog_of(it.file)).collect(),
            queue: self.damaged_segment.as_ref().and_then(queue),
        }
    }

    /// Mends what the last step found, and checks some more.
    pub fn step(
        &mut self,
        disk: &dyn Disk,
        old: OldPieces,
        pack_bytes: u64,
    ) -> Result<(), Failure> {
        for ((_, damaged), backlog) in self.damaged_pages.drain(..).zip(old.backlogs) {
            if let Some(backlog) = backlog {
                let lent = old_pages(disk, &old.packs, &backlog, &damaged).unwrap_or_default();
                self.packs.writer(disk, pack_bytes).mend(backlog.file, &BTreeSet::new(), &lent)?;
            }
        }
        if let Some((segment, queue)) = self.damaged_segment.take().zip(old.queue) {
            self.mend_segment(disk, &segment, &old.packs.folder, &queue)?;
        }
        let mut step = CheckBatch::urgent();
        while let Some(range) = self.ranges.pop_if(|_| step.room > 0) {
            let rest = step.add(range.clone(), range.pages.start);
            let left = |start| PageRange { pages: start..range.pages.end, ..range };
            self.ranges.extend(rest.map(left));
        }
        let mut source = Source::new(disk, self.packs.clone());
        let checked = step.ranges.into_iter().map(|it| (it.clone(), it.damaged(&mut source)));
        self.damaged_pages = checked.filter(|(_, pages)| !pages.is_empty()).collect();
        self.damaged_segment =
            self.segments.pop().filter(|it| it.read(disk, &self.packs.folder, 0, None).is_err());
        Ok(())
    }

    /// The old replica may end within the segment, so the two are put together record by record.
    fn mend_segment(
        &mut self,
        disk: &dyn Disk,
        damaged: &Segment,
        old_folder: &str,
        old: &Queue,
    ) -> io::Result<()> {
        let queue = self.checkpoint.queue_mut(damaged.queue);
        let wanted = damaged.first.max(queue.confirmed)..damaged.end;
        let mut found: BTreeMap<_, _> = damaged.sound_records(disk, &self.packs.folder).collect();
        let mut next = wanted.start.max(old.confirmed);
        while next < old.end {
            match old.read_from(next) {
                buffer::Source::Spooled(segment) => {
                    found.extend(segment.sound_records(disk, old_folder));
                    next = segment.end;
                }
                buffer::Source::Fresh(records) => {
                    found.extend((next..).zip(records.cloned()));
                    break;
                }
            }
        }
        let records: Option<Vec<_>> = wanted.clone().map(|number| found.remove(&number)).collect();
        let Some(records) = records.filter(|it| !it.is_empty()) else { return Ok(()) };
        let (segment, bytes) = Segment::encode(damaged.queue, wanted.start, &records);
        disk.create(&segment.path(&self.packs.folder))?.write_at(&bytes, 0)?;
        queue.replace_segment(Arc::new(segment));
        Ok(())
    }
}

/// The old replica's pages of these numbers. One that it can't vouch for has revision 0: it may
/// lack only its own checksum.
fn old_pages(
    disk: &dyn Disk,
    packs: &Arc<Packs>,
    backlog: &Backlog,
    numbers: &[u32],
) -> io::Result<Vec<(u32, Slot)>> {
    let mut view = View::load(packs.clone(), backlog);
    let (head, mut reader) = (view.head, view.reader(disk));
    let mut source = Source::new(disk, packs.clone());
    let old = |&number: &u32| {
        let sound = (number < head.pages).then(|| reader.fetch(number).ok()).flatten();
        let (revision, page) = match sound {
            Some(slot) => (head.revision, slot.page),
            None => (0, *source.slots(backlog.file, number..number + 1)?.unchecked(number)),
        };
        Ok((number, Slot { revision, page }))
    };
    numbers.iter().map(old).collect()
}
