//! Finds a database's buffered records by LSN, for its followers.
//!
//! A database that has left and come back may have some twice, and so not in order. A search may then
//! miss one that is here, which costs only a wait for the lake.

use super::{Buffer, Segment, weight};
use std::{io, sync::Arc};
use tidewater_model::record::Record;
use tidewater_model::{DbId, Lsn};
use tidewater_replication::Disk;

impl Buffer {
    /// Those in memory after an LSN, in order.
    pub fn fresh_after(&self, db: DbId, after: Lsn) -> Vec<&Record> {
        let records = self.newest_fresh_of(db).map(|it| it.1).filter(|it| !it.event.is_part());
        let mut found = Vec::from_iter(records.take_while(|record| record.lsn > after));
        found.reverse();
        found
    }

    /// The files that have any of its records, the oldest first.
    pub fn segments_of(&self, db: DbId) -> Vec<Arc<Segment>> {
        let queues = self.queues_of(db).filter(|_| self.bytes_of(db) > 0);
        let all = queues.flat_map(|queue| self.queues[queue].segments.iter().rev());
        let mut found = Vec::from_iter(all.filter(|it| it.weight_of(db) > 0).cloned());
        found.reverse();
        found
    }
}

/// The records after an LSN in the first of the files that has any.
pub fn spooled_after(
    (disk, folder): (&dyn Disk, &str),
    mut segments: Vec<Arc<Segment>>,
    db: DbId,
    after: Lsn,
) -> io::Result<Vec<Record>> {
    let mut found = Vec::new();
    while !segments.is_empty() {
        let middle = segments.len() / 2;
        let mut records = segments[middle].read(disk, folder, 0, Some(db))?;
        records.retain(|record| !record.event.is_part());
        match records.last() {
            None => drop(segments.remove(middle)),
            Some(last) if last.lsn <= after => drop(segments.drain(..=middle)),
            Some(_) => {
                segments.truncate(middle);
                records.retain(|record| record.lsn > after);
                found = records;
            }
        }
    }
    Ok(found)
}

/// The first of some records that follow on from an LSN, and hold their own rows. Each comes with the
/// weight of those before it.
pub fn following<'a>(
    after: Lsn,
    records: impl IntoIterator<Item = &'a Record>,
) -> impl Iterator<Item = (u64, &'a Record)> {
    records.into_iter().scan((after, 0), |(last, bytes), record| {
        let is_next = record.previous() == std::mem::replace(last, record.lsn);
        let before = std::mem::replace(bytes, *bytes + weight(record));
        (is_next && record.event.parts().is_empty()).then_some((before, record))
    })
}
