//! A whole index of a large table, made from just the columns that it has.

use super::btree::{Cell, MOST_BYTES, Tree, room_in_index};
use super::layout::IndexLayout;
use super::source::TableSource;
use crate::Shared;
use itertools::Itertools;
use tidewater_model::memory::MEMORY;
use tidewater_model::{Result, ValueRef};

/// A share's memory is claimed in steps of this many bytes.
const CLAIM_BYTES: usize = 4 << 20;
/// Making an index of more would take over a gigabyte.
const MOST_ROWS: u64 = 8_000_000;

pub struct Index {
    pub tree: Tree,
    /// In the order of the entries.
    rowids: Vec<i64>,
    /// The place of each leaf's first entry.
    leaves: Vec<usize>,
}

struct Entry {
    /// The first bytes of its key, which decide most comparisons.
    lead: u128,
    rowid: i64,
    /// Where its key starts in its share's bytes, where its record does, and where that ends.
    bounds: [u32; 3],
}

#[derive(Default)]
struct Share {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    claim: Option<tidewater_model::memory::Claim>,
}

impl Entry {
    fn order<'a>(&self, bytes: &'a [u8]) -> (u128, Option<&'a [u8]>, i64) {
        let key = &bytes[self.bounds[0] as usize..self.bounds[1] as usize];
        // `None` and not an empty slice, which `memcmp` is slow to compare.
        (self.lead, key.get(size_of::<u128>()..), self.rowid)
    }

    fn cell<'a>(&self, bytes: &'a [u8]) -> Cell<'a> {
        Cell {
            rowid: self.rowid,
            payload: &bytes[self.bounds[1] as usize..self.bounds[2] as usize],
        }
    }
}

impl Share {
    fn add(&mut self, layout: &IndexLayout, rowid: i64, values: &[ValueRef<'_>]) -> Option<usize> {
        let (mut lead, start) = ([0; size_of::<u128>()], self.bytes.len());
        layout.push_key(&mut self.bytes, values)?;
        let middle = self.bytes.len();
        layout.push_record(&mut self.bytes, rowid, values);
        lead.iter_mut().zip(&self.bytes[start..middle]).for_each(|(out, byte)| *out = *byte);
        let bounds = [start, middle, self.bytes.len()].map(|at| at as u32);
        self.entries.push(Entry { lead: u128::from_be_bytes(lead), rowid, bounds });
        Some(room_in_index(self.bytes.len() - middle))
    }

    /// With what its entries will take once they are merged and written.
    fn claim_memory(&mut self, user: &str) -> Option<()> {
        let entries = self.entries.len() * (size_of::<Entry>() + size_of::<Cell>() + 8);
        let (bytes, claim) = (2 * self.bytes.len() + entries, &mut self.claim);
        let claim = claim.get_or_insert_with(|| MEMORY.claim(user));
        (bytes <= claim.bytes() || claim.resize(bytes + CLAIM_BYTES).is_ok()).then_some(())
    }

    fn sort(&mut self) {
        let bytes = &self.bytes;
        self.entries.sort_unstable_by(|a, b| a.order(bytes).cmp(&b.order(bytes)));
    }
}

impl Index {
    /// `None` if it is too large for memory, fits in one page, or has a value that only SQLite can
    /// place.
    pub fn build(
        shared: &Shared,
        (source, layout): (&TableSource, &IndexLayout),
        number: usize,
        user: &str,
    ) -> Result<Option<Self>> {
        if source.most_rows > MOST_ROWS {
            return Ok(None);
        }
        let take = |share: &mut Share, rowid, values: &[ValueRef<'_>]| {
            share.claim_memory(user)?;
            share.add(layout, rowid, values)
        };
        let all = (&[i64::MIN..=i64::MAX][..], &layout.columns[..]);
        let Some(shares) = source.fetch(shared, all, MOST_BYTES, take, Share::sort)? else {
            return Ok(None);
        };
        let sorted = shares.iter().map(|it| it.entries.iter().map(|entry| (entry, &it.bytes[..])));
        let merged = sorted.kmerge_by(|(a, of_a), (b, of_b)| a.order(of_a) < b.order(of_b));
        let cells: Vec<_> = merged.map(|(entry, bytes)| entry.cell(bytes)).collect();
        let (mut tree, mut bounds, mut children) = (Tree::new(number), Vec::new(), Vec::new());
        let leaves = tree.index_leaves(&cells, &mut bounds, &mut children);
        tree.index_over(bounds, children);
        Ok((leaves.len() > 1).then(|| Self::new(tree, &cells, leaves)))
    }

    pub fn new(tree: Tree, entries: &[Cell<'_>], leaves: Vec<usize>) -> Self {
        Self { tree, rowids: entries.iter().map(|cell| cell.rowid).collect(), leaves }
    }

    pub fn bytes(&self) -> usize {
        self.tree.bytes() + size_of_val(&self.rowids[..]) + size_of_val(&self.leaves[..])
    }

    pub fn is_leaf(&self, node: usize) -> bool {
        node < self.leaves.len()
    }

    /// The rowids of a leaf's entries, and of so many on each side of it.
    pub fn rowids_around(&self, leaf: usize, reach: usize) -> &[i64] {
        let Some(first) = self.leaves.get(leaf) else { return &[] };
        let end = self.leaves.get(leaf + 1).map_or(self.rowids.len(), |next| *next);
        &self.rowids[first.saturating_sub(reach)..self.rowids.len().min(end + reach)]
    }
}
