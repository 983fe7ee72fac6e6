//! Confirms a shipment's records only if they are the very ones that the lake holds.
//!
//! Records are chained, so the last one that a shipment has at or below a database's watermark
//! speaks for all before it. That is nearly always the watermark itself, or was taken in one of the
//! [last rounds](super::recent). Any other is looked up in the database's log.

use tidewater_model::lineage::{Link, Rift};
use tidewater_model::planted::planted;
use tidewater_model::record::{Event, Record};
use tidewater_model::shipping::Receipt;
use tidewater_model::{DbId, Lsn, Timestamp};

/// A sender's word that a record is in a database's log.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub db: DbId,
    pub link: Link,
    pub follows: Timestamp,
    /// The LSN of the record before it.
    pub previous: Lsn,
    /// When the lake gives a database back, it and the home each date the adoption.
    pub is_adoption: bool,
}

pub(super) enum Finding {
    /// The sender's records are held up to here.
    Held(Lsn),
    Doubt(Claim),
}

impl Claim {
    pub fn of(record: &Record) -> Self {
        let is_adoption = matches!(record.event, Event::Adopt { .. });
        let (follows, previous) = (record.follows, record.previous());
        Self { db: record.db, link: record.link(), follows, previous, is_adoption }
    }

    pub fn lsn(&self) -> Lsn {
        self.link.position.lsn
    }

    pub fn is(&self, held: Link) -> bool {
        held.position == self.link.position && (self.is_adoption || held.time == self.link.time)
    }

    /// Whether it is in the place after `last`, and yet follows another record.
    fn parts_from(&self, last: Link) -> bool {
        let is_chained = [Timestamp(0), last.time].contains(&self.follows);
        let is_next =
            self.previous == last.position.lsn && self.link.position.epoch >= last.position.epoch;
        (self.previous..self.lsn()).contains(&last.position.lsn) && !(is_next && is_chained)
    }

    /// Adds what the database's log showed.
    pub fn settle(&self, is_held: bool, receipt: &mut Receipt) {
        match is_held {
            true => receipt.watermarks.push((self.db, self.lsn())),
            false => _ = receipt.rift.get_or_insert(Rift::Parted(self.db, self.lsn())),
        }
    }
}

/// `claims` are one database's, in order. `taken` finds the record that was lately taken in a link's place.
pub(super) fn find(claims: &[Claim], last: Link, taken: impl Fn(Link) -> Option<Link>) -> Finding {
    let watermark = last.position.lsn;
    let (held, later) = claims.split_at(claims.partition_point(|claim| claim.lsn() <= watermark));
    match (held.last(), later.first()) {
        _ if planted("trust-the-lsn") => Finding::Held(watermark),
        (_, Some(next)) if next.parts_from(last) => Finding::Doubt(*next),
        (Some(claim), _) if claim.is(last) || taken(claim.link).is_some_and(|it| claim.is(it)) => {
            Finding::Held(claim.lsn())
        }
        (Some(claim), _) => Finding::Doubt(*claim),
        (None, _) => Finding::Held(watermark),
    }
}
