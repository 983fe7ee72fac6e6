//! Frees the room of a large upgrade's parts that no record will name.
//!
//! A queue's numbers can't change, so each such part leaves a blank, which is never shipped. Parts are
//! spooled apart from other records, so their files can go whole.

use super::{Buffer, Segment, weight};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_model::changes::Changes;
use tidewater_model::record::{Event, PartKey, Record};
use tidewater_model::{DbId, Epoch, Lsn, Timestamp, Version};

/// A part whose upgrade has neither committed nor been given up, and its number in its queue.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PendingPart {
    pub db: DbId,
    pub key: PartKey,
    pub number: u64,
}

pub fn is_blank(record: &Record) -> bool {
    record.event.is_part() && record.changes.0.is_empty()
}

pub fn blank(db: DbId, time: Timestamp) -> Record {
    Record {
        db,
        epoch: Epoch(0),
        lsn: Lsn(0),
        time,
        follows: Timestamp(0),
        app: None,
        version: Version(0),
        writer: Version(0),
        event: Event::Part { key: PartKey(0), name: String::new(), first_sequence: 0 },
        own_schema: None,
        changes: Changes(Bytes::new()),
        cause: None,
    }
}

/// Records share a spool file only if this is the same for all.
pub(super) fn sort_of(record: &Record) -> Option<(DbId, bool)> {
    record.event.is_part().then(|| (record.db, is_blank(record)))
}

impl Buffer {
    pub fn push_part(&mut self, part: Record) -> PendingPart {
        let Event::Part { key, .. } = part.event else { unreachable!("only parts come here") };
        let (db, number) = (part.db, self.queues[self.queue_of(part.db)].end);
        self.push(part);
        PendingPart { db, key, number }
    }

    /// Blanks those of these parts that the lake has not confirmed.
    pub fn drop_parts(&mut self, parts: &[PendingPart]) {
        for &PendingPart { db, number, .. } in parts {
            let index = self.queue_with(db, number);
            let queue = &mut self.queues[index];
            if let Some(place) = number.checked_sub(queue.first_fresh()) {
                let record = &mut queue.fresh[place as usize].record;
                let dropped = std::mem::replace(record, blank(db, record.time));
                self.usage.remove(db, weight(&dropped) - weight(record));
                continue;
            }
            let is_dropped = |at| parts.iter().any(|it| (it.db, it.number) == (db, at));
            let place = queue.segments.partition_point(|segment| segment.end <= number);
            let is_all = |it: &&mut Arc<Segment>| (it.first..it.end).all(is_dropped);
            if let Some(segment) = queue.segments.get_mut(place).filter(is_all) {
                segment.weights().for_each(|(db, bytes)| self.usage.remove(db, bytes));
                *segment = Arc::new(segment.blanked());
                self.has_dropped_files = true;
            }
        }
    }
}
