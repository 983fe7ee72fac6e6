//! Part of an index that is too large for memory: some ranges of its entries, with holes between.
//!
//! Unlike a table's, the bounds between an index's pages are entries themselves. So a sample of real
//! entries gives it its shape. Filling a hole reads the index's columns for all rows, and keeps those
//! that fall in it. If they are too many it keeps a sample of them, which leaves narrower holes.

use super::btree::{Cell, Tree, Zone, page_number};
use super::gap::{Entries, Gap, Place, cost};
use super::index::Index;
use super::layout::IndexLayout;
use super::source::{Rowids, TableSource};
use crate::Shared;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;
use tidewater_model::Result;

const SAMPLED_PIECES: usize = 64;
const LEAST_STEP: usize = 5;
const MOST_BYTES: usize = 256 << 20;
const SAMPLE_BYTES: usize = 8 << 20;
const ALL: Gap = (Unbounded, Unbounded);

pub struct Window {
    /// Each with its record.
    entries: BTreeMap<Place, Vec<u8>>,
    /// Those that are known to come straight after the entry before, or to be the first.
    joined: BTreeSet<Place>,
    has_last: bool,
    /// In order.
    pub holes: Vec<Gap>,
    /// The gap that was last too large to keep, and where its rows lie.
    thinned: Option<(Gap, Vec<Rowids>)>,
    bytes: usize,
}

impl Window {
    pub fn sample(shared: &Shared, of: (&TableSource, &IndexLayout)) -> Result<Option<Self>> {
        let step = of.0.pieces.len().div_ceil(SAMPLED_PIECES).max(LEAST_STEP);
        let pieces = of.0.pieces.windows(2).step_by(step);
        let pieces: Vec<_> = pieces.map(|pair| pair[0]..=pair[1] - 1).collect();
        // Those pieces may be empty, if rows were deleted or their rowids lie far apart.
        for rowids in [&pieces[..], &[i64::MIN..=i64::MAX]] {
            let Some(found) = Entries::fetch(shared, of, rowids, &ALL, 2 * SAMPLE_BYTES)? else {
                break;
            };
            if found.kept.len() > 2 {
                let (entries, joined, holes, thinned) = Default::default();
                let mut window =
                    Self { entries, joined, has_last: false, holes, thinned, bytes: 0 };
                window.add(found.kept);
                return Ok(Some(window));
            }
        }
        Ok(None)
    }

    pub fn is_half_full(&self) -> bool {
        self.bytes > MOST_BYTES / 2
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Fetches a gap, and so many entries' worth on each side, which is at least two. So each range
    /// that is known has an entry for a leaf, between the two that bound it. A request's later
    /// fetches reach further, and may keep more. `false` if there is no room.
    pub fn fill(
        &mut self,
        shared: &Shared,
        of: (&TableSource, &IndexLayout),
        (gap, reach): (&Gap, usize),
    ) -> Result<bool> {
        let beyond = |bound: &Bound<Place>, is_upwards: bool| {
            let Excluded(place) = bound else { return Unbounded };
            let found = match is_upwards {
                true => self.entries.range(place..).nth(reach),
                false => self.entries.range(..=place).nth_back(reach),
            };
            found.map_or(Unbounded, |(place, _)| Included(place.clone()))
        };
        let wide = (beyond(&gap.0, false), beyond(&gap.1, true));
        let room = MOST_BYTES.saturating_sub(self.bytes) / 2;
        if room < SAMPLE_BYTES {
            return Ok(false);
        }
        let narrowed = self.thinned.as_ref().filter(|(outer, _)| is_within(&wide, outer));
        let rowids = narrowed.map_or(&[i64::MIN..=i64::MAX][..], |(_, rowids)| rowids);
        let most_bytes = room.min(SAMPLE_BYTES.saturating_mul(reach / super::GROWTH));
        let Some(found) = Entries::fetch(shared, of, rowids, &wide, most_bytes)? else {
            return Ok(false);
        };
        self.add(found.kept);
        if !found.is_whole {
            self.thinned = Some((wide, found.rowids));
            return Ok(true);
        }
        self.has_last |= wide.1 == Unbounded;
        let known = self.entries.range(wide.clone()).skip(usize::from(wide.0 != Unbounded));
        self.joined.extend(known.map(|(place, _)| place.clone()));
        Ok(true)
    }

    fn add(&mut self, entries: Vec<(Place, Vec<u8>)>) {
        self.entries.append(&mut entries.into_iter().collect());
        self.bytes = self.entries.iter().map(|(place, record)| cost(place, record)).sum();
    }

    /// Its b-tree. `None` if that turns out to be a single page.
    pub fn build(&mut self, number: usize) -> Option<Index> {
        let (mut tree, mut leaves) = (Tree::new(number), Vec::new());
        let places: Vec<_> = self.entries.keys().collect();
        let cells =
            self.entries.iter().map(|((_, rowid), payload)| Cell { rowid: *rowid, payload });
        let cells: Vec<_> = cells.collect();
        // The entries next to a hole are its bounds, and those between two holes' bounds are leaves.
        let is_hole_before =
            |at: &usize| places.get(*at).map_or(!self.has_last, |it| !self.joined.contains(it));
        let (mut bounds, mut children, mut holes, mut done) =
            (Vec::new(), Vec::new(), Vec::new(), 0);
        let mut leaves_of = |run: std::ops::Range<usize>, bounds: &mut _, children: &mut _| {
            let starts = tree.index_leaves(&cells[run.clone()], bounds, children);
            leaves.extend(starts.into_iter().map(|start| run.start + start));
        };
        let bound = |at: Option<usize>| match at.and_then(|at| places.get(at)) {
            Some(place) => Excluded((*place).clone()),
            None => Unbounded,
        };
        for at in (0..=places.len()).filter(is_hole_before) {
            if at > done {
                leaves_of(done..at - 1, &mut bounds, &mut children);
                bounds.push(cells[at - 1]);
            }
            children.push(page_number(number, Zone::Holes, holes.len()));
            bounds.extend(cells.get(at));
            holes.push((bound(at.checked_sub(1)), bound(Some(at))));
            done = at + 1;
        }
        leaves_of(done.min(cells.len())..cells.len(), &mut bounds, &mut children);
        self.holes = holes;
        let is_one_page = children.len() < 2;
        tree.index_over(bounds, children);
        (!is_one_page).then(|| Index::new(tree, &cells, leaves))
    }
}

fn is_within(inner: &Gap, outer: &Gap) -> bool {
    [(&inner.0, &outer.0), (&inner.1, &outer.1)].into_iter().all(|bounds| match bounds {
        (Included(place) | Excluded(place), _) => outer.contains(place),
        (Unbounded, outer) => *outer == Unbounded,
    })
}
