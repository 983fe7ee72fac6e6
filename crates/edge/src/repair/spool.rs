//! Lends buffered records, and replaces a spool file with those that are lent.

use super::lending::Loan;
use super::{Message, Need};
use crate::buffer::{Segment, Source};
use crate::env::Env;
use crate::group::Group;
use std::ops::Range;
use tidewater_model::record::Record;
use tidewater_replication::Disk;

impl Group {
    pub(super) fn loan_of_records(&self, queue: u32, numbers: Range<u64>) -> Option<Loan> {
        let held = self.replica.buffer.queues.get(queue as usize)?;
        if numbers.start < held.confirmed || numbers.end > held.end {
            return None;
        }
        let (first, count) = (numbers.start, (numbers.end - numbers.start) as usize);
        let (mut segments, mut fresh, mut next) = (Vec::new(), Vec::new(), first);
        while next < numbers.end {
            match held.read_from(next) {
                Source::Spooled(segment) => {
                    next = segment.end;
                    segments.push(segment);
                }
                Source::Fresh(records) => {
                    fresh.extend(records.take((numbers.end - next) as usize).cloned());
                    next = numbers.end;
                }
            }
        }
        let folder = self.replica.pages.folder.clone();
        Some(Box::new(move |disk| {
            let mut records = Vec::new();
            for segment in segments {
                records.append(&mut segment.read(disk, &folder, first, None).ok()?);
            }
            records.append(&mut fresh);
            records.truncate(count);
            Some(Message::Records { queue, first, records })
        }))
    }

    /// The file's first records may have been confirmed, and be gone from every member, so the
    /// rest make a new segment.
    pub(super) fn take_records(
        &mut self,
        env: &mut Env,
        queue: u32,
        first: u64,
        records: Vec<Record>,
    ) {
        let key = (queue, first + records.len() as u64);
        if records.is_empty() {
            return;
        }
        let Some(damaged) = self.repairs.segments.remove(&key) else { return };
        let folder = self.replica.pages.folder.clone();
        let write = move |disk: &dyn Disk| {
            let (segment, bytes) = Segment::encode(queue, first, &records);
            if segment.has_file() {
                disk.replace(&segment.path(&folder), &bytes)?;
            }
            Ok(segment)
        };
        self.write_repair(
            env,
            Need::Segment(key.0, key.1),
            write,
            |group, written| match written {
                Ok(segment) => {
                    metrics::counter!("tidewater_repairs_total").increment(1);
                    group.replica.buffer.replace_segment(segment);
                }
                Err(error) => group.repairs.want_segment(damaged, &error),
            },
        );
    }
}
