//! Leaves out of a parcel the records that the target has from an earlier stay, or an earlier try.
//!
//! A group gets a database's records in order, from the first that the lake may lack. So all that come
//! before the last one in its buffer are in that buffer too, or in the lake.

use super::Parcel;
use crate::buffer::{Segment, is_blank};
use crate::replica::Replica;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::record::{Event, Record};
use tidewater_model::{DbId, Epoch, Lsn, Timestamp};
use tidewater_replication::Disk;

/// Orders a database's records. An upgrade's parts come just before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    epoch: Epoch,
    lsn: Lsn,
    time: Timestamp,
    sequence: u64,
}

fn place(record: &Record) -> Place {
    let sequence = match record.event {
        Event::Part { first_sequence, .. } => first_sequence.into(),
        _ => u64::MAX,
    };
    Place { epoch: record.epoch, lsn: record.lsn, time: record.time, sequence }
}

fn last_place<'a>(records: impl Iterator<Item = &'a Record>) -> Option<Place> {
    records.filter(|record| !is_blank(record)).map(place).max()
}

/// The last buffered record of each of a parcel's databases, or the file that has it.
#[derive(Default)]
pub struct Overlap {
    known: BTreeMap<DbId, Place>,
    spooled: Vec<(DbId, Arc<Segment>)>,
}

impl Overlap {
    pub fn find(replica: &Replica, parcel: &Parcel) -> Self {
        let (mut found, buffer) = (Self::default(), &replica.buffer);
        // What a reseed has replaced will never reach the lake.
        if replica.state.lineage.has_void() {
            return found;
        }
        let bringing = parcel.parts.iter().filter(|part| !part.records.is_empty());
        for db in bringing.map(|part| part.head.db).filter(|db| buffer.bytes_of(*db) > 0) {
            let queues = buffer.queues_of(db).map(|queue| &buffer.queues[queue]);
            let mut segments = queues.flat_map(|queue| queue.segments.iter().rev());
            match buffer.newest_fresh_of(db).find(|(_, record)| !is_blank(record)) {
                Some((_, record)) => _ = found.known.insert(db, place(record)),
                None => {
                    let last = segments.find(|segment| segment.weight_of(db) > 0);
                    found.spooled.extend(last.map(|segment| (db, segment.clone())));
                }
            }
        }
        found
    }

    pub fn needs_reading(&self) -> bool {
        !self.spooled.is_empty()
    }

    /// A file that can't be read only costs room.
    pub fn read(mut self, disk: &dyn Disk, folder: &str) -> Self {
        for (db, segment) in self.spooled.drain(..) {
            let records = segment.read(disk, folder, 0, Some(db)).unwrap_or_default();
            self.known.extend(last_place(records.iter()).map(|last| (db, last)));
        }
        self
    }

    /// Also leaves out what the source itself has twice.
    pub fn leave_out_of(&self, parcel: &mut Parcel) {
        for part in &mut parcel.parts {
            let mut last = self.known.get(&part.head.db).copied();
            part.records.retain(|record| {
                // One that is later in time alone is of a history that has parted.
                let is_new = last.is_none_or(|it| place(record) > it || record.time > it.time);
                if is_new {
                    last = Some(place(record));
                }
                is_new
            });
        }
    }
}
