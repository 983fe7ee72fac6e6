//! One committed change to a database's pages, with the checksum of each page that it leaves.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_engine::{Delta, PAGE_BYTES, Page};

#[derive(Clone, Debug)]
pub enum PageChange {
    /// `checks` has four bytes for each of the delta's patches. A member that replays it needn't
    /// trust the bytes that it builds on: if the result matches, it is right.
    Delta { delta: Delta, checks: Bytes },
    /// Pages that a move brings. They may leave holes for later ones to fill.
    Whole { count: u32, pages: WholePages },
}

impl PageChange {
    pub fn page_count(&self) -> u32 {
        match self {
            Self::Delta { delta, .. } => delta.page_count(),
            Self::Whole { count, .. } => *count,
        }
    }

    /// Roughly what a replay or a checkpoint has to copy.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Delta { delta, checks } => delta.0.len() + 4 * checks.len(),
            Self::Whole { pages, .. } => pages.numbers.len() * PAGE_BYTES,
        }
    }
}

/// Whole pages, compressed until someone needs them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WholePages<Packed = Bytes> {
    numbers: Vec<u32>,
    packed: Packed,
}

impl<Packed> WholePages<Packed> {
    pub fn map<Other>(self, convert: impl FnOnce(Packed) -> Other) -> WholePages<Other> {
        WholePages { numbers: self.numbers, packed: convert(self.packed) }
    }
}

impl WholePages {
    /// `pages` holds one page for each of `numbers`.
    pub fn pack(numbers: Vec<u32>, pages: &[u8]) -> Self {
        assert_eq!(numbers.len() * PAGE_BYTES, pages.len());
        Self { numbers, packed: lz4_flex::compress(pages).into() }
    }

    pub fn numbers(&self) -> &[u32] {
        &self.numbers
    }

    pub fn for_each(&self, mut visit: impl FnMut(u32, &Page)) {
        if self.numbers.is_empty() {
            return;
        }
        let pages = lz4_flex::decompress(&self.packed, self.numbers.len() * PAGE_BYTES)
            .expect("checksums guard the log");
        for (number, page) in self.numbers.iter().zip(pages.as_chunks().0) {
            visit(*number, page);
        }
    }
}
