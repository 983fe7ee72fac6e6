//! Gathers the next job for the log writer, and knows which groups each segment still serves.

use super::format::{FRAME_HEADER_BYTES, HEADER_BYTES, Record, SegmentName};
use super::recall::{Recall, Wanted};
use super::writer::{Done, Job};
use crate::codec::{put, put_entries};
use crate::log::Log;
use crate::steps::count;
use crate::{Index, LogId};
use std::collections::{BTreeMap, VecDeque};
use tidewater_model::GroupId;

/// A buffer that grew past this for one large job is not kept.
const KEPT_BUFFER_BYTES: usize = 4 << 20;

pub(crate) struct Segment {
    pub name: SegmentName,
    pub size_bytes: u64,
    /// The last index of each group that has entries here, until its loop lets go of them.
    pub last: BTreeMap<GroupId, Index>,
}

pub(crate) struct Journal {
    /// The oldest first. The last is being written.
    segments: VecDeque<Segment>,
    /// Each run starts a segment, so that nothing is ever written after a torn frame.
    has_own_segment: bool,
    frame: Vec<u8>,
    spare_buffer: Vec<u8>,
    start: Option<SegmentName>,
    obsolete: Vec<SegmentName>,
    /// The segments with lower numbers are condemned.
    condemned_below: u64,
    /// The same, as of the last job that left none of those, and as of the job that is out if it will.
    purged_below: u64,
    purging_below: u64,
    pub room_for_spares: usize,
}

impl Journal {
    pub fn new(segments: VecDeque<Segment>) -> Self {
        Self {
            segments,
            has_own_segment: false,
            frame: vec![0; FRAME_HEADER_BYTES],
            spare_buffer: Vec::new(),
            start: None,
            obsolete: Vec::new(),
            condemned_below: 0,
            purged_below: 0,
            purging_below: 0,
            room_for_spares: usize::MAX,
        }
    }

    /// What has been added since the last job was taken.
    pub fn frame_bytes(&self) -> usize {
        self.frame.len() - FRAME_HEADER_BYTES
    }

    pub fn has_work(&self) -> bool {
        self.frame_bytes() > 0
            || !self.obsolete.is_empty()
            || (!self.has_own_segment && !self.is_purged())
    }

    pub fn condemn(&mut self) {
        self.condemned_below = self.segments.back().map_or(0, |it| it.name.number) + 1;
        self.has_own_segment = false;
    }

    pub fn condemned(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().take_while(|it| it.name.number < self.condemned_below)
    }

    pub fn is_purged(&self) -> bool {
        self.purged_below == self.condemned_below
    }

    pub fn needs_segment(&self, segment_bytes: u64) -> bool {
        !self.has_own_segment
            || self.segments.back().is_none_or(|it| it.size_bytes >= segment_bytes)
    }

    /// The next job goes in a new segment, in which the caller must restate all but entries.
    pub fn start_segment(&mut self, salt: u64) {
        let (number, size_bytes) =
            self.segments.back().map_or((0, 0), |it| (it.name.number, it.size_bytes));
        self.add(&Record::Follows { size_bytes });
        let name = SegmentName { number: number + 1, salt };
        let size_bytes = HEADER_BYTES as u64;
        self.segments.push_back(Segment { name, size_bytes, last: BTreeMap::new() });
        (self.start, self.has_own_segment) = (Some(name), true);
    }

    pub fn add(&mut self, record: &Record) {
        put(&mut self.frame, record);
    }

    /// Adds all of `log` after `previous`.
    pub fn add_entries(&mut self, group: GroupId, previous: LogId, log: &Log) {
        let last = log.last().index;
        self.add(&Record::Entries { group, previous });
        put_entries(&mut self.frame, log.between(previous.index, last));
        self.segments.back_mut().expect("a segment was started").last.insert(group, last);
    }

    /// Adds all of `log` after `previous` again, so that no earlier segment is needed for it. If those
    /// entries were condemned, so is the segment that has them now.
    pub fn carry_entries(&mut self, group: GroupId, previous: LogId, log: &Log) {
        let was_condemned = self.condemned().any(|it| it.last.get(&group) > Some(&previous.index));
        count("carry_entries");
        self.cut(group, previous.index);
        self.add_entries(group, previous, log);
        if was_condemned {
            self.condemn();
        }
    }

    /// The group's entries after `index` are void, wherever they were written.
    pub fn cut(&mut self, group: GroupId, index: Index) {
        for segment in &mut self.segments {
            match segment.last.get_mut(&group) {
                Some(last) if index > 0 => *last = index.min(*last),
                _ => _ = segment.last.remove(&group),
            }
        }
    }

    /// There is no other until this one is finished.
    pub fn take_job(&mut self) -> Job {
        let mut next = std::mem::take(&mut self.spare_buffer);
        next.resize(FRAME_HEADER_BYTES, 0);
        let mut frame = std::mem::replace(&mut self.frame, next);
        if frame.len() == FRAME_HEADER_BYTES {
            frame.clear();
        }
        self.segments.back_mut().expect("a segment was started").size_bytes += frame.len() as u64;
        if self.condemned().next().is_none() {
            self.purging_below = self.condemned_below;
        }
        let (start, obsolete) = (self.start.take(), std::mem::take(&mut self.obsolete));
        let Self { condemned_below, room_for_spares, .. } = *self;
        Job { start, frame, obsolete, condemned_below, room_for_spares }
    }

    /// Gives the job back if it must be run again.
    pub fn finish(&mut self, done: Done) -> Result<(), Job> {
        let buffer = done.outcome?;
        self.purged_below = self.purging_below;
        if buffer.capacity() <= KEPT_BUFFER_BYTES {
            self.spare_buffer = buffer;
        }
        Ok(())
    }

    pub fn size_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.size_bytes).sum()
    }

    pub fn recall(&self, wanted: Wanted) -> Recall {
        let has_it = |it: &&Segment| it.last.get(&wanted.group) > Some(&wanted.after.index);
        Recall { wanted, segment: self.segments.iter().find(has_it).map(|it| it.name) }
    }

    /// The oldest first, and without the one that is being written.
    pub fn full_segments(&mut self) -> impl Iterator<Item = &mut Segment> {
        let count = self.segments.len().saturating_sub(1);
        self.segments.iter_mut().take(count)
    }

    /// Drops the oldest segments, for as long as no group has entries in them.
    pub fn drop_unneeded(&mut self) {
        while self.full_segments().next().is_some_and(|oldest| oldest.last.is_empty()) {
            count("drop_segment");
            self.drop_oldest();
        }
    }

    /// The writer removes it after the next job's sync, so after the restatement that replaces it.
    pub fn drop_oldest(&mut self) {
        self.obsolete.extend(self.segments.pop_front().map(|segment| segment.name));
    }
}
