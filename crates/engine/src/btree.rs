//! The layout of SQLite's b-tree pages, as far as the engine reads or makes them itself.
//!
//! See <https://sqlite.org/fileformat.html#b_tree_pages>. Pages are numbered from zero here, as in the rest of
//! the engine, and from one within SQLite's own bytes.

use crate::{PAGE_BYTES, Page};
use std::ops::RangeInclusive;

/// The first byte of a b-tree's page says which kind it is.
const INDEX_BRANCH: u8 = 2;
const TABLE_BRANCH: u8 = 5;
const INDEX_LEAF: u8 = 10;
const TABLE_LEAF: u8 = 13;
const BRANCH_HEADER_BYTES: usize = 12;
const LEAF_HEADER_BYTES: usize = 8;
/// Other pages begin with a page's number, which in a file of twice this many can look like one of those kinds.
/// The rest is room for the pages that SQLite has yet to write.
const AMBIGUOUS_PAGES: u32 = 1 << 24;
/// From the second page on, one in this many maps pages to their parents. SQLite leaves out the page at 1 GiB.
const MAP_EVERY: u32 = PAGE_BYTES as u32 / 5 + 1;
const UNUSED_PAGE: u32 = (1 << 30) / PAGE_BYTES as u32;

/// Where the file's header has the highest root. Auto-vacuum keeps all roots at the file's start.
const HIGHEST_ROOT: usize = 52;

/// A stand-in has this many rows at most, and this many if its parent gives only one of its ends.
const MOST_ROWS: i64 = 60;
const OPEN_ROWS: i64 = 16;
/// A record of one NULL, after its length.
const EMPTY_RECORD: [u8; 2] = [2, 0];

pub fn is_branch(page: &Page) -> bool {
    matches!(page[0], INDEX_BRANCH | TABLE_BRANCH)
}

pub fn is_map(number: u32) -> bool {
    number % MAP_EVERY == 1 || number == UNUSED_PAGE + 1
}

/// Each page before this one is a root or a map.
pub fn end_of_roots(first_page: &Page) -> u32 {
    u32::from_be_bytes(*first_page[HIGHEST_ROOT..].first_chunk().expect("a page is longer"))
}

/// Whether a page with this first byte probably leads to others, and so serves more requests than one of rows.
pub fn leads_to_rows(first_byte: u8) -> bool {
    matches!(first_byte, INDEX_BRANCH | TABLE_BRANCH | INDEX_LEAF)
}

/// Zeroes the room between a page's list of cells and the cells, if it is a b-tree's.
///
/// SQLite never reads those bytes, and leaves there whatever the page held before: a root that has split still
/// has all its rows. Zeros take no room in the cache or on the disk.
pub fn clear_gap(number: u32, page_count: u32, page: &mut Page) {
    if is_map(number) || page_count >= AMBIGUOUS_PAGES {
        return;
    }
    let header_bytes = match page[0] {
        INDEX_BRANCH | TABLE_BRANCH => BRANCH_HEADER_BYTES,
        INDEX_LEAF | TABLE_LEAF => LEAF_HEADER_BYTES,
        _ => return,
    };
    let [cells, start] = [3, 5].map(|at| usize::from(u16::from_be_bytes([page[at], page[at + 1]])));
    if let Some(gap) = page.get_mut(header_bytes + 2 * cells..start) {
        gap.fill(0);
    }
}

/// It may be any bytes.
#[derive(Clone, Copy)]
pub struct Branch<'a>(pub &'a Page);

impl<'a> Branch<'a> {
    pub fn is_of_table(self) -> bool {
        self.0[0] == TABLE_BRANCH
    }

    fn short(self, at: usize) -> Option<usize> {
        Some(u16::from_be_bytes(*self.0.get(at..)?.first_chunk()?).into())
    }

    fn cells(self) -> usize {
        self.short(3).unwrap_or(0)
    }

    /// A child's number, and the bytes from its key on.
    fn cell(self, place: usize) -> Option<(&'a [u8; 4], &'a [u8])> {
        (place < self.cells()).then_some(())?;
        self.0.get(self.short(BRANCH_HEADER_BYTES + 2 * place)?..)?.split_first_chunk()
    }

    /// The last child has no cell.
    pub fn place_of(self, child: u32) -> Option<usize> {
        let child = (child + 1).to_be_bytes();
        if self.0[8..BRANCH_HEADER_BYTES] == child {
            return Some(self.cells());
        }
        (0..).map_while(|place| self.cell(place)).position(|(number, _)| *number == child)
    }

    /// A key is the highest rowid that may be under its cell.
    pub fn rowids_under(self, place: usize) -> Option<RangeInclusive<i64>> {
        let key = |place| Some(varint(self.cell(place)?.1)?.0 as i64);
        let (first, last) = match (place.checked_sub(1).and_then(key), key(place)) {
            (Some(before), Some(last)) => (before.checked_add(1)?, last),
            (Some(before), None) => (before.checked_add(1)?, before.saturating_add(OPEN_ROWS)),
            (None, last) => (last?.saturating_sub(OPEN_ROWS - 1).max(1), last?),
        };
        (first <= last).then(|| first.max(last.saturating_sub(MOST_ROWS - 1))..=last)
    }

    /// The key after the child, or else before it, with its length. Not one that runs on into other pages.
    pub fn key_near(self, place: usize) -> Option<&'a [u8]> {
        const MOST_LOCAL_BYTES: usize = (PAGE_BYTES - 12) * 64 / 255 - 23;
        let (_, key) = self.cell(place.min(self.cells().checked_sub(1)?))?;
        let (length, rest) = varint(key)?;
        (3..=MOST_LOCAL_BYTES as u64).contains(&length).then_some(())?;
        key.get(..key.len() - rest.len() + length as usize)
    }
}

/// One that is being made up.
pub struct Leaf<'a> {
    page: &'a mut Page,
    cells: usize,
    /// Cells fill the page from its end.
    start: usize,
}

impl<'a> Leaf<'a> {
    pub fn new(page: &'a mut Page) -> Self {
        page.fill(0);
        Self { page, cells: 0, start: PAGE_BYTES }
    }

    pub fn add_rows(&mut self, rowids: RangeInclusive<i64>) {
        for rowid in rowids {
            self.add(
                TABLE_LEAF,
                &[&[EMPTY_RECORD.len() as u8], &long_varint(rowid), &EMPTY_RECORD],
            );
        }
    }

    pub fn add_key(&mut self, key: &[u8]) {
        self.add(INDEX_LEAF, &[key]);
    }

    fn add(&mut self, kind: u8, parts: &[&[u8]]) {
        for part in parts.iter().rev() {
            self.start -= part.len();
            self.page[self.start..][..part.len()].copy_from_slice(part);
        }
        let pointer = LEAF_HEADER_BYTES + 2 * self.cells;
        self.cells += 1;
        self.page[0] = kind;
        for (at, value) in [(3, self.cells), (5, self.start), (pointer, self.start)] {
            self.page[at..][..2].copy_from_slice(&(value as u16).to_be_bytes());
        }
    }
}

/// SQLite's have seven bits in each of up to eight bytes, and then eight in a ninth.
fn varint(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let mut value = 0;
    for (at, &byte) in bytes.iter().enumerate() {
        value = if at == 8 {
            value << 8 | u64::from(byte)
        } else {
            value << 7 | u64::from(byte & 0x7f)
        };
        if at == 8 || byte < 0x80 {
            return Some((value, &bytes[at + 1..]));
        }
    }
    None
}

/// SQLite reads a number that takes all nine bytes, however small it is.
fn long_varint(value: i64) -> [u8; 9] {
    std::array::from_fn(|at| match at {
        8 => value as u8,
        _ => (value as u64 >> (8 + 7 * (7 - at))) as u8 | 0x80,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_gap_of_a_page_that_must_be_a_b_trees_is_cleared() {
        let mut page = [7; PAGE_BYTES];
        page[..7].copy_from_slice(&[TABLE_BRANCH, 0, 0, 0, 2, 3, 0]);
        let cleared = |number, count, mut page: Page| {
            clear_gap(number, count, &mut page);
            Vec::from_iter((7..PAGE_BYTES).filter(|at| page[*at] == 0))
        };
        assert_eq!(cleared(5, 9, page), Vec::from_iter(16..768));
        for map in [1, 206, UNUSED_PAGE + 1] {
            assert!(cleared(map, UNUSED_PAGE + 9, page).is_empty());
        }
        assert!(cleared(5, 1 << 25, page).is_empty());
        page[0] = 0;
        assert!(cleared(5, 9, page).is_empty());
    }
}
