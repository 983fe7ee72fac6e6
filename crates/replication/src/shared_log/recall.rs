//! Reads back entries that have left memory, for a member that is catching up.

use super::format::{self, HEADER_BYTES, Record, SegmentName};
use crate::codec::Reader;
use crate::disk::damage;
use crate::log::Entry;
use crate::{Disk, LogId};
use tidewater_formats::earlier;
use tidewater_model::{GroupId, NodeId};

/// A job that blocks, and may run beside the log's writer.
pub struct Recall {
    pub(crate) wanted: Wanted,
    /// The one that should have the first entry.
    pub(crate) segment: Option<SegmentName>,
}

#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    pub group: GroupId,
    pub member: NodeId,
    pub after: LogId,
}

pub struct Recalled {
    pub(crate) wanted: Wanted,
    /// As many as one segment has in a row. The last of them may have been replaced in a later one.
    pub(crate) entries: Vec<Entry>,
}

impl Recall {
    /// What can't be read is left out.
    pub fn run(self, disk: &dyn Disk) -> Recalled {
        let mut recalled = Recalled { wanted: self.wanted, entries: Vec::new() };
        self.segment.and_then(|name| recalled.read(disk, name));
        recalled
    }
}

impl Recalled {
    fn read(&mut self, disk: &dyn Disk, name: SegmentName) -> Option<()> {
        let bytes = damage::read_remains(disk, &name.path()).ok()??.bytes;
        let (mut end, mut ids) = (HEADER_BYTES, vec![self.wanted.after]);
        while let Some(body) = format::next_frame(&bytes, end, name.salt) {
            end = body.end;
            let converted = earlier::log_frame(&bytes[body.clone()]);
            let mut reader = Reader::new(converted.as_deref().unwrap_or(&bytes[body]));
            while !reader.is_empty() {
                if let Record::Entries { group, previous } = reader.take()? {
                    let entries = reader.take_entries()?;
                    if group == self.wanted.group {
                        self.join(&mut ids, previous, entries);
                    }
                }
            }
        }
        Some(())
    }

    /// Takes the entries that follow any of `ids`, in place of what did. Those are the ids of the
    /// entry before the first, and of each that is taken.
    fn join(&mut self, ids: &mut Vec<LogId>, mut previous: LogId, entries: Vec<Entry>) {
        for entry in entries {
            let id = entry.id_after(previous);
            let place = previous.index.checked_sub(ids[0].index).map(|place| place as usize);
            if let Some(place) = place.filter(|place| ids.get(*place) == Some(&previous)) {
                ids.splice(place + 1.., [id]);
                self.entries.splice(place.., [entry]);
            }
            previous = id;
        }
    }
}
