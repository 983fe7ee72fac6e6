//! Decides what a database's next part holds, and reads it off the core.

use super::source::{Phase, Records};
use super::{Head, Part};
use crate::buffer::{Segment, is_blank, weight};
use crate::home::Home;
use crate::pages::{Fault, View, WholePages};
use crate::state::Identity;
use std::{io, sync::Arc};
use tidewater_engine::PAGE_BYTES;
use tidewater_model::planted::planted;
use tidewater_model::record::Record;
use tidewater_model::{DbId, Lsn};
use tidewater_replication::Disk;

/// All that a part will hold, without the bytes.
pub struct Plan {
    pub head: Head,
    view: View,
    pub numbers: Vec<u32>,
    /// Set if the part is the one that may carry records, to where those begin.
    pub records_from: Option<u64>,
    spooled: Vec<Arc<Segment>>,
    fresh: Vec<Record>,
    adopt: Option<(Identity, Lsn)>,
    pub bytes: usize,
}

pub enum Unreadable {
    Pages(Fault),
    Spool(Arc<Segment>, io::Error),
}

impl Plan {
    pub fn read(&mut self, disk: &dyn Disk, folder: &str) -> Result<Part, Unreadable> {
        let count = self.view.head.pages;
        let mut bytes = Vec::with_capacity(self.numbers.len() * PAGE_BYTES);
        let mut reader = self.view.reader(disk);
        for number in &self.numbers {
            bytes
                .extend_from_slice(&reader.read_at_least(*number).map_err(Unreadable::Pages)?.page);
        }
        let mut records = Vec::new();
        for segment in &self.spooled {
            let read =
                segment.read(disk, folder, self.records_from.unwrap_or(0), Some(self.head.db));
            records.append(&mut read.map_err(|error| Unreadable::Spool(segment.clone(), error))?);
        }
        records.append(&mut self.fresh);
        records.retain(|record| !is_blank(record));
        if planted("move-without-records") {
            records.clear();
        }
        let pages = WholePages::pack(self.numbers.clone(), &bytes);
        Ok(Part { head: self.head, count, pages, records, adopt: self.adopt.take() })
    }
}

impl Home<'_> {
    /// Whether a leaving database has a part that could be sent now.
    pub(super) fn can_send(&mut self, db: DbId) -> bool {
        let Some(leaving) = self.leader.moves.leaving.get(&db) else { return false };
        let idle = leaving.parts_in_flight == 0;
        let unsent = leaving.has_unsent_pages() || leaving.records == Records::Unsent;
        match leaving.phase {
            _ if leaving.born.is_none() && !idle => false,
            Phase::Copying => unsent,
            Phase::Sealed => unsent || idle,
            Phase::Ready | Phase::Sealing | Phase::Ending => false,
        }
    }

    /// Plans the database's next part, of about `room` bytes, and counts it as sent.
    pub(super) fn plan_part(&mut self, db: DbId, room: usize) -> Result<Plan, Fault> {
        let view = self.view(db)?;
        let (leaving, count) = (self.leaving(db), view.head.pages);
        let sealed = leaving.phase == Phase::Sealed;
        let (epoch, stamp, born) = (leaving.epoch.next(), leaving.stamp, leaving.born);
        leaving.unsent.end = leaving.unsent.end.min(count);
        let unsent =
            std::iter::from_fn(|| leaving.unsent.next().or_else(|| leaving.resend.pop_front()));
        let numbers: Vec<_> =
            unsent.filter(|number| *number < count).take(room.div_ceil(PAGE_BYTES)).collect();
        let mut plan = Plan {
            head: Head { db, epoch, stamp, born, sealed },
            bytes: numbers.len() * PAGE_BYTES + 256,
            records_from: None,
            spooled: Vec::new(),
            fresh: Vec::new(),
            adopt: None,
            numbers,
            view,
        };
        if !leaving.has_unsent_pages() && leaving.records == Records::Unsent {
            self.plan_records(&mut plan);
        }
        let leaving = self.leaving(db);
        let has_all_records =
            matches!(leaving.records, Records::Sent | Records::InFlight { last: true });
        let is_last =
            has_all_records && leaving.parts_in_flight == 0 && !leaving.has_unsent_pages();
        leaving.parts_in_flight += 1;
        if sealed && is_last && born.is_some() {
            let database = &self.replica.state.databases[&db];
            plan.adopt = Some((database.identity.clone(), database.position.lsn));
        }
        Ok(plan)
    }

    fn plan_records(&mut self, plan: &mut Plan) {
        let (db, buffer) = (plan.head.db, &self.replica.buffer);
        let end = buffer.queues[buffer.queue_of(db)].end;
        let leaving = self.leader.moves.leaving.get_mut(&db).expect("the database is leaving");
        let queue = buffer.queue_from(db, leaving.records_from);
        let from = leaving.records_from.max(queue.confirmed);
        plan.records_from = Some(from);
        // Only this group would hear if those parts came to nothing. A later round takes the records.
        if !plan.head.sealed && self.replica.state.pending_parts.iter().any(|it| it.db == db) {
            leaving.records = Records::InFlight { last: true };
            return;
        }
        let mut next = if buffer.bytes_of(db) == 0 { end } else { from };
        let full = plan.bytes + self.env.config.parcel_bytes;
        for segment in &queue.segments {
            if next < segment.end && plan.bytes < full {
                let weight = segment.weight_of(db) as usize;
                plan.spooled.extend((weight > 0).then(|| segment.clone()));
                (plan.bytes, next) = (plan.bytes + weight, segment.end);
            }
        }
        if plan.bytes < full && next < queue.end {
            let fresh = buffer.fresh_of(db, next).into_iter();
            let mut fresh = fresh.take_while(|(number, _)| *number < queue.end).peekable();
            while let Some((_, record)) = fresh.next_if(|_| plan.bytes < full) {
                plan.bytes += weight(record) as usize;
                plan.fresh.push(record.clone());
            }
            next = fresh.next().map_or(queue.end, |(number, _)| number);
        }
        let goal = if plan.head.sealed { end } else { *leaving.records_to.get_or_insert(end) };
        (leaving.records_from, leaving.records) = (next, Records::InFlight { last: next >= goal });
    }

    /// Takes back a part that could not be read.
    pub(super) fn unplan(&mut self, plan: Plan) {
        let leaving = self.leaving(plan.head.db);
        leaving.parts_in_flight -= 1;
        leaving.resend.extend(plan.numbers);
        if let Some(from) = plan.records_from {
            (leaving.records_from, leaving.records) = (from, Records::Unsent);
        }
    }
}
