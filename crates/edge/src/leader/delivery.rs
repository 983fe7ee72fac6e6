//! How far a large upgrade that has run is on its way to being committed: first its rows go to the
//! lake in parts, or into the buffer if the lake is away, then its pages into the log.

use bytes::Bytes;
use std::{ops::Range, time::Duration};
use tidewater_model::Version;
use tidewater_model::record::{PartKey, Record};
use tidewater_model::shipping::Part;

/// The database's writers wait this long for a lake that takes nothing, or as long again as the
/// upgrade has taken, since giving up throws that work away.
const WAIT_FOR_LAKE: Duration = Duration::from_secs(5);

/// The version at which an upgrade stopped, and why.
pub type UpgradeFailure = Option<(Version, String)>;

pub struct Delivery {
    failure: UpgradeFailure,
    progress: Progress,
    /// What the lake gave for each part so far, and how many changes they hold.
    parts: Vec<Bytes>,
    changes: u32,
    /// The size of the rows that are in no part yet, with the one that has been read.
    left_bytes: u64,
    /// Whether the rest go into the buffer.
    buffers: bool,
    buffered_bytes: u64,
    /// How many pages the database will have, and how many have been read.
    count: u32,
    read: u32,
    /// How many batches of them wait to be logged.
    queued: u32,
}

enum Progress {
    Rows,
    /// A part that the lake has not taken since this time, and the shipment that is out with it.
    Part(Box<Part>, Duration, Option<u64>),
    Pages,
    /// The new file is catching up with the log.
    Settling,
    /// A job or the log has the next move.
    Busy,
}

/// What to do next for a [`Delivery`].
pub enum Due {
    ReadPart,
    SendPart(Box<Part>),
    /// The lake is not taking the rows.
    GiveUp,
    BufferPart(Box<Part>),
    ReadPages,
    Swap,
}

impl Delivery {
    pub fn new(count: u32, failure: UpgradeFailure) -> Self {
        Self {
            failure,
            progress: Progress::Rows,
            parts: Vec::new(),
            changes: 0,
            left_bytes: 0,
            buffers: false,
            buffered_bytes: 0,
            count,
            read: 0,
            queued: 0,
        }
    }

    /// For an upgrade that `began` at this time.
    pub fn due(&self, began: Duration, now: Duration) -> Option<Due> {
        Some(match &self.progress {
            Progress::Rows => Due::ReadPart,
            Progress::Part(part, _, None) if self.buffers => Due::BufferPart(part.clone()),
            &Progress::Part(_, since, None) if now > since + WAIT_FOR_LAKE.max(since - began) => {
                Due::GiveUp
            }
            Progress::Part(part, _, None) => Due::SendPart(part.clone()),
            Progress::Pages => Due::ReadPages,
            Progress::Settling => Due::Swap,
            Progress::Part(..) | Progress::Busy => return None,
        })
    }

    /// Nothing is due until a job has ended.
    pub fn note_busy(&mut self) {
        self.progress = Progress::Busy;
    }

    /// The next part has this many changes.
    pub fn note_part_read(&mut self, record: Record, name: String, changes: u32, now: Duration) {
        let part = Part { record, name, first_sequence: self.changes };
        self.changes += changes;
        self.progress = Progress::Part(part.into(), now, None);
    }

    pub fn note_left(&mut self, bytes: u64) {
        self.left_bytes = bytes;
    }

    pub fn left_bytes(&self) -> u64 {
        self.left_bytes
    }

    pub fn buffer_the_rest(&mut self) {
        self.buffers = true;
    }

    pub fn buffered_bytes(&self) -> u64 {
        self.buffered_bytes
    }

    pub fn note_part_buffered(&mut self, key: PartKey, bytes: u64) {
        self.buffered_bytes += bytes;
        self.left_bytes = self.left_bytes.saturating_sub(bytes);
        self.parts.push(key.stand_in());
        self.progress = Progress::Rows;
    }

    pub fn note_part_sent(&mut self, number: Option<u64>) {
        if let Progress::Part(_, _, shipment) = &mut self.progress {
            *shipment = number;
        }
    }

    /// Says whether the lake has now stored the part that was out. If not, it is due again.
    pub fn take_receipt(&mut self, number: u64, stored: Option<Bytes>) -> bool {
        let Progress::Part(_, _, shipment) = &mut self.progress else { return false };
        let stored = shipment.take_if(|shipment| *shipment == number).and(stored);
        stored.map(|stored| self.parts.push(stored)).is_some()
    }

    /// Returns how many parts the rows made.
    pub fn note_rows_done(&mut self) -> usize {
        self.progress = Progress::Pages;
        self.parts.len()
    }

    /// The pages still to read, unless enough of them wait to be logged.
    pub fn pages_to_read(&self) -> Option<Range<u32>> {
        (self.queued <= 1).then_some(self.read..self.count)
    }

    /// A batch with the pages before `end` now waits to be logged.
    pub fn note_pages_read(&mut self, end: u32) {
        (self.read, self.queued) = (end, self.queued + 1);
        self.progress = if end == self.count { Progress::Busy } else { Progress::Pages };
    }

    pub fn note_pages_logged(&mut self) {
        self.queued -= 1;
    }

    pub fn note_pages_applied(&mut self) {
        self.progress = Progress::Settling;
    }

    /// What the swap must name: the number of pages, the lake's parts, and the number of their changes.
    pub fn take_for_swap(&mut self) -> (u32, Vec<Bytes>, u32) {
        (self.count, std::mem::take(&mut self.parts), self.changes)
    }

    pub fn take_failure(&mut self) -> UpgradeFailure {
        self.failure.take()
    }
}
