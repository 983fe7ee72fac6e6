//! The records that a shard took in its last rounds, so that one which is shipped again needs no look-up.
//!
//! An edge that has missed a receipt goes back, and sends records that may by then lie below their
//! databases' watermarks.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use tidewater_model::lineage::Link;
use tidewater_model::{DbId, Timestamp};

/// Two minutes of rounds, which is longer than an edge waits for a receipt.
const MOST_ROUNDS: usize = 200;
/// For all of a node's shards. They take 64 MB.
pub(super) const MOST_RECORDS: usize = 2 << 20;

/// In order of database and LSN.
type Taken = Vec<(DbId, Link)>;

#[derive(Default)]
pub(super) struct Recent {
    /// Oldest first, each with the times of its records.
    rounds: VecDeque<(RangeInclusive<Timestamp>, Taken)>,
    records: usize,
}

impl Recent {
    /// The last round stays, however many records it has.
    pub fn add(&mut self, taken: Taken, most_records: usize) {
        let times = || taken.iter().map(|(_, link)| link.time);
        let Some((earliest, latest)) = times().min().zip(times().max()) else { return };
        self.records += taken.len();
        while (self.rounds.len() >= MOST_ROUNDS || self.records > most_records)
            && let Some((_, oldest)) = self.rounds.pop_front()
        {
            self.records -= oldest.len();
        }
        self.rounds.push_back((earliest..=latest, taken));
    }

    /// The record in a link's place, if it is in the last round or in one that has the link's time.
    pub fn in_place_of(&self, db: DbId, link: Link) -> Option<Link> {
        let rounds = self.rounds.iter().rev().enumerate();
        let mut likely = rounds.filter(|(age, (times, _))| *age == 0 || times.contains(&link.time));
        likely.find_map(|(_, (_, taken))| {
            let place = |(db, link): &(DbId, Link)| (*db, link.position.lsn);
            Some(taken[taken.binary_search_by_key(&place(&(db, link)), place).ok()?].1)
        })
    }
}

#[test]
fn the_oldest_rounds_are_forgotten_at_either_bound() {
    let link = |n: usize| {
        let position =
            tidewater_model::Position { lsn: tidewater_model::Lsn(n as u64), ..<_>::default() };
        Link { position, time: Timestamp(n as i64) }
    };
    for (most_records, remembered) in [(MOST_RECORDS, MOST_ROUNDS), (10, 5), (1, 1)] {
        let mut recent = Recent::default();
        (0..300)
            .for_each(|n| recent.add(vec![(DbId(1), link(n)), (DbId(2), link(n))], most_records));
        let known = (0..300).filter(|n| recent.in_place_of(DbId(2), link(*n)) == Some(link(*n)));
        assert_eq!(Vec::from_iter(known), Vec::from_iter(300 - remembered..300));
        assert_eq!(recent.in_place_of(DbId(3), link(299)), None);
    }
}
