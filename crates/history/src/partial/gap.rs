//! Finds the entries of an index that lie between two others, or an even sample if they are many.

use super::btree::room_in_index;
use super::layout::IndexLayout;
use super::source::{Rowids, TableSource};
use crate::Shared;
use std::ops::{Bound, RangeBounds};
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use tidewater_model::{Result, ValueRef};

/// A key's bytes, and its rowid.
pub type Place = (Vec<u8>, i64);
pub type Gap = (Bound<Place>, Bound<Place>);

/// Rows of a gap with fewer others than this between them count as one range.
const NEARBY_ROWS: usize = 4096;

pub struct Entries {
    /// Each with its record, in order of rowid.
    pub kept: Vec<(Place, Vec<u8>)>,
    /// Whether those are all that the gap has.
    pub is_whole: bool,
    /// Ranges that hold all of the gap's rows, in order.
    pub rowids: Vec<Rowids>,
}

#[derive(Default)]
struct GapShare {
    kept: Vec<(Place, Vec<u8>)>,
    /// How often `kept` has been halved.
    halvings: u32,
    rowids: Vec<Rowids>,
    rows_since_last: usize,
    place: Place,
}

/// About how much memory an entry takes in a window.
pub fn cost(place: &Place, record: &[u8]) -> usize {
    4 * place.0.len() + 2 * room_in_index(record.len()) + 200
}

/// Each halving keeps half of the rows that the one before did, spread evenly.
fn survives(rowid: i64, halvings: u32) -> bool {
    (rowid as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).leading_zeros() >= halvings
}

impl Entries {
    /// Looks at these rowids, and keeps about `most_bytes`. `None` if a value is one that only
    /// SQLite can place.
    pub fn fetch(
        shared: &Shared,
        (source, layout): (&TableSource, &IndexLayout),
        rowids: &[Rowids],
        gap: &Gap,
        most_bytes: usize,
    ) -> Result<Option<Self>> {
        let (halvings, bytes) = (AtomicU32::new(0), AtomicUsize::new(0));
        let take = |share: &mut GapShare, rowid, values: &[ValueRef<'_>]| {
            share.place.0.clear();
            share.place.1 = rowid;
            layout.push_key(&mut share.place.0, values)?;
            share.rows_since_last += 1;
            if !gap.contains(&share.place) {
                return Some(0);
            }
            share.note(rowid);
            share.halve_to(halvings.load(Relaxed));
            if survives(rowid, share.halvings) {
                let mut record = Vec::new();
                layout.push_record(&mut record, rowid, values);
                let more = cost(&share.place, &record);
                share.kept.push((share.place.clone(), record));
                let add = |held| Some(if held > most_bytes { held / 2 } else { held } + more);
                let is_full =
                    bytes.fetch_update(Relaxed, Relaxed, add).is_ok_and(|it| it > most_bytes);
                halvings.fetch_add(is_full.into(), Relaxed);
            }
            Some(0)
        };
        let part = (rowids, &layout.columns[..]);
        let Some(shares) = source.fetch(shared, part, usize::MAX, take, |_| ())? else {
            return Ok(None);
        };
        let halvings = halvings.into_inner();
        let mut all = Self { kept: Vec::new(), is_whole: halvings == 0, rowids: Vec::new() };
        for mut share in shares {
            share.halve_to(halvings);
            all.kept.append(&mut share.kept);
            all.rowids.append(&mut share.rowids);
        }
        Ok(Some(all))
    }
}

impl GapShare {
    fn note(&mut self, rowid: i64) {
        let is_nearby = std::mem::take(&mut self.rows_since_last) < NEARBY_ROWS;
        match self.rowids.last_mut().filter(|_| is_nearby) {
            Some(last) => *last = *last.start()..=rowid,
            None => self.rowids.push(rowid..=rowid),
        }
    }

    fn halve_to(&mut self, halvings: u32) {
        if std::mem::replace(&mut self.halvings, halvings) < halvings {
            self.kept.retain(|((_, rowid), _)| survives(*rowid, halvings));
        }
    }
}
