//! What databases have used, on its way from their homes to analysts. See `journal/caps-and-usage.md`.
//!
//! An edge adds up its replies in a [`Tally`]. Now and then it seals that into batches, and writes each
//! through a row of the catalog, whose history the lake keeps. A batch may be written twice, so
//! readers take each id once.

use crate::{AppId, DbId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use tidewater_formats::{Unreadable, stored::USAGE};

const HOUR_MICROSECONDS: i64 = 3_600_000_000;
const HOUR_BITS: u32 = 24;
const DATABASES_IN_A_BATCH: usize = 1024;
/// While nothing can be written, a tally keeps this many databases' hours, beside its newest hour.
const MOST_HELD: usize = 1 << 20;

/// What one request used. With no counts, it just gives a size.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Used {
    pub app: AppId,
    pub db: DbId,
    pub counts: Counts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    pub requests: u64,
    pub rows_read: u64,
    pub rows_written: u64,
    /// The largest that was seen.
    pub stored_bytes: u64,
}

impl Counts {
    pub fn add(&mut self, more: Self) {
        self.requests += more.requests;
        self.rows_read += more.rows_read;
        self.rows_written += more.rows_written;
        self.stored_bytes = self.stored_bytes.max(more.stored_bytes);
    }
}

/// Counted from 1970, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hour(u32);

impl Hour {
    pub fn of(time: Timestamp) -> Self {
        Self((time.0 / HOUR_MICROSECONDS).clamp(0, (1 << HOUR_BITS) - 1) as u32)
    }

    /// The first that starts later.
    pub fn after(time: Timestamp) -> Self {
        Self::of(Timestamp(time.0.saturating_add(HOUR_MICROSECONDS)))
    }

    pub fn start(self) -> Timestamp {
        Timestamp(i64::from(self.0) * HOUR_MICROSECONDS)
    }

    pub fn day(self) -> u32 {
        self.0 / 24
    }

    /// The catalog's row for an app's batches. The lake sorts by it, so a reader can skip the others.
    pub fn rowid(self, app: AppId) -> i64 {
        i64::from(app.0) << HOUR_BITS | i64::from(self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// It is random.
    pub id: u64,
    pub app: AppId,
    pub hour: Hour,
    pub databases: Vec<(DbId, Counts)>,
}

impl Batch {
    pub fn encode(&self) -> Vec<u8> {
        USAGE.encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        USAGE.decode(bytes)
    }
}

#[derive(Default)]
pub struct Tally {
    open: BTreeMap<Hour, BTreeMap<(AppId, DbId), Counts>>,
    /// These never change, as the catalog may have them already.
    sealed: VecDeque<Batch>,
}

impl Tally {
    /// Returns how many databases' hours it has dropped for want of room, the oldest first.
    pub fn add(&mut self, hour: Hour, used: impl IntoIterator<Item = Used>) -> usize {
        let open = self.open.entry(hour).or_default();
        used.into_iter().for_each(|it| open.entry((it.app, it.db)).or_default().add(it.counts));
        let held: usize = self.open.values().rev().skip(1).map(BTreeMap::len).sum();
        if held > MOST_HELD { self.open.pop_first().map_or(0, |it| it.1.len()) } else { 0 }
    }

    /// While earlier batches wait it seals nothing, so that later counts go on adding up.
    pub fn seal(&mut self, mut new_id: impl FnMut() -> u64) {
        if !self.sealed.is_empty() {
            return;
        }
        for (hour, all) in std::mem::take(&mut self.open) {
            let all = Vec::from_iter(all);
            let by_app = all.chunk_by(|a, b| a.0.0 == b.0.0);
            for part in by_app.flat_map(|it| it.chunks(DATABASES_IN_A_BATCH)) {
                let databases = part.iter().map(|((_, db), counts)| (*db, *counts)).collect();
                self.sealed.push_back(Batch { id: new_id(), app: part[0].0.0, hour, databases });
            }
        }
    }

    /// What the next write is to carry. It stays the same until [`Tally::note_written`].
    pub fn next_write(&self) -> Vec<Batch> {
        let mut carried = 0;
        let fits = |batch: &&Batch| {
            carried += batch.databases.len();
            carried <= 2 * DATABASES_IN_A_BATCH
        };
        self.sealed.iter().take_while(fits).cloned().collect()
    }

    pub fn note_written(&mut self, batches: usize) {
        self.sealed.drain(..batches);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn requests(databases: u64) -> impl Iterator<Item = Used> {
        let counts = Counts { requests: 1, ..Counts::default() };
        (0..databases).map(move |db| Used { app: AppId(db as u32 % 3), db: DbId(db), counts })
    }

    #[test]
    fn writes_that_fail_or_lose_their_replies_count_each_request_once() {
        let (mut tally, mut ids, mut stored) = (Tally::default(), 0.., BTreeMap::new());
        for round in 0..200 {
            tally.add(Hour(round / 7), requests(if round < 20 { 5000 } else { 0 }));
            tally.seal(|| ids.next().unwrap());
            let (batches, is_applied, is_answered) =
                (tally.next_write(), round % 3 > 0, round % 3 > 1);
            for batch in batches.iter().filter(|_| is_applied) {
                assert_eq!(stored.entry(batch.id).or_insert_with(|| batch.clone()), batch);
            }
            tally.note_written(if is_answered { batches.len() } else { 0 });
        }
        let all = stored.values().flat_map(|it| &it.databases).map(|it| it.1.requests);
        assert_eq!(all.sum::<u64>(), 100_000);
        assert!(tally.open.is_empty() && tally.sealed.is_empty());
    }

    #[test]
    fn a_long_outage_costs_the_oldest_hours() {
        let (mut tally, each) = (Tally::default(), MOST_HELD / 2);
        let dropped = [0, 1, 2, 3].map(|hour| tally.add(Hour(hour), requests(each as u64)));
        assert_eq!((dropped, tally.open.keys().next()), ([0, 0, 0, each], Some(&Hour(1))));
    }

    #[test]
    fn golden_bytes_keep_their_meaning() {
        tidewater_golden::stored::<Batch>("usage", USAGE);
    }
}
