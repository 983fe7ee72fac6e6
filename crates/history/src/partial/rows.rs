//! A table's b-tree that has some of its rows, and a hole in place of each range of the others.
//!
//! Every possible rowid is either in a hole, or known to be or not to be a row. So SQLite can't seek
//! to, step over or count a row that isn't here without reading a hole.

use super::btree::{Cell, Tree, Zone, page_number};
use super::record::push_record;
use super::source::{Rowids, TableSource, split};
use crate::Shared;
use std::collections::BTreeMap;
use tidewater_model::schema::Column;
use tidewater_model::{Result, ValueRef};

pub struct RowTree {
    number: usize,
    records: BTreeMap<i64, Vec<u8>>,
    /// In order.
    pub holes: Vec<Rowids>,
    pub tree: Tree,
}

impl RowTree {
    /// With no rows yet. A large table has at least two pieces.
    pub fn new(number: usize, source: &TableSource) -> Self {
        let holes = split(&(i64::MIN..=i64::MAX), &source.pieces);
        let mut rows = Self { number, records: BTreeMap::new(), holes, tree: Tree::new(number) };
        assert!(rows.build());
        rows
    }

    pub fn bytes(&self) -> usize {
        2 * self.tree.bytes()
    }

    /// The place of the first hole that doesn't end before a rowid.
    pub fn hole_from(&self, rowid: i64) -> usize {
        self.holes.partition_point(|hole| *hole.end() < rowid)
    }

    /// Fetches ranges that are in order, and each within a hole. `false` if they are over
    /// `most_bytes`, or if the table turns out to fit in one page.
    pub fn fill(
        &mut self,
        shared: &Shared,
        (source, columns): (&TableSource, &[Column]),
        ranges: &[Rowids],
        most_bytes: usize,
    ) -> Result<bool> {
        let take = |share: &mut Vec<_>, rowid, values: &[ValueRef<'_>]| {
            let mut record = Vec::new();
            push_record(&mut record, values.iter().copied());
            let bytes = record.len() + size_of::<(i64, Vec<u8>)>();
            share.push((rowid, record));
            Some(bytes)
        };
        let Some(shares) = source.fetch(shared, (ranges, columns), most_bytes, take, |_| ())?
        else {
            return Ok(false);
        };
        self.records.extend(shares.into_iter().flatten());
        self.holes = without(&self.holes, ranges);
        if !self.build() {
            // Its holes must still be those that its pages lead to.
            *self = Self::new(self.number, source);
            return Ok(false);
        }
        Ok(true)
    }

    fn build(&mut self) -> bool {
        let (mut tree, mut leaves) = (Tree::new(self.number), Vec::new());
        let records = self.records.iter().map(|(rowid, payload)| Cell { rowid: *rowid, payload });
        let cells: Vec<_> = records.collect();
        let mut rest = &cells[..];
        for (nth, hole) in self.holes.iter().enumerate() {
            let before;
            (before, rest) = rest.split_at(rest.partition_point(|cell| cell.rowid < *hole.start()));
            let mut written = tree.table_leaves(before);
            // A seek for a rowid that is known not to be there needn't fetch the next hole.
            written.last_mut().into_iter().for_each(|(_, last)| *last = hole.start() - 1);
            leaves.append(&mut written);
            leaves.push((page_number(self.number, Zone::Holes, nth), *hole.end()));
        }
        leaves.extend(tree.table_leaves(rest));
        if leaves.len() < 2 {
            return false;
        }
        tree.table_over(&leaves);
        self.tree = tree;
        true
    }
}

/// Each of `filled` lies within one of the holes.
fn without(holes: &[Rowids], filled: &[Rowids]) -> Vec<Rowids> {
    let (mut left, mut filled) = (Vec::new(), filled.iter().peekable());
    for hole in holes {
        let mut from = Some(*hole.start());
        while let Some(range) = filled.next_if(|range| range.end() <= hole.end()) {
            left.extend(from.filter(|from| from < range.start()).map(|it| it..=range.start() - 1));
            from = range.end().checked_add(1);
        }
        left.extend(from.filter(|from| from <= hole.end()).map(|from| from..=*hole.end()));
    }
    left
}
