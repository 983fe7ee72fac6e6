//! A database as the caller stores it: numbered pages, and the deltas that change them.
//!
//! A delta holds absolute bytes and the new length. So replaying a run of deltas, in order, over
//! pages from any point within that run gives the same bytes: it repairs a torn checkpoint.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

pub const PAGE_BYTES: usize = 1024;
pub type Page = [u8; PAGE_BYTES];

/// One database's pages, numbered from zero. They are opaque: this is not a SQLite file.
pub trait Pages {
    fn count(&self) -> u32;

    /// Copies out a page whose number is below [`Pages::count`].
    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault>;

    /// A page that happens to be in memory, for a reader that needs no copy of it.
    fn peek(&self, _number: u32) -> Option<&Page> {
        None
    }

    /// Whether the pages are a stand-in's, so that their number says nothing about the database.
    fn are_rebuilt(&self) -> bool {
        false
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PageFault {
    /// The page is too slow to fetch here. The request ends as over budget.
    WouldBlock,
    /// The page is unreadable or damaged, for this reason. The request is refused.
    Failed(String),
}

/// What one commit did to a database's pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta(pub Bytes);

/// The changes to one page.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Patch<'a> {
    pub number: u32,
    /// The page starts from zeros, so its old bytes need not be fetched.
    pub fresh: bool,
    /// Encoded [`ChangedBytes`]s.
    #[serde(with = "serde_bytes")]
    runs: &'a [u8],
}

#[derive(Serialize, Deserialize)]
struct ChangedBytes<'a> {
    offset: usize,
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

impl Delta {
    /// Changes nothing in a database of this many pages.
    pub fn unchanged(page_count: u32) -> Self {
        DeltaWriter::new(page_count).finish()
    }

    /// How many pages the database has afterwards. Pages from here on are gone.
    pub fn page_count(&self) -> u32 {
        take::<u32>(&self.0).0
    }

    /// In order of page number. Every page that the delta adds has a fresh patch.
    pub fn patches(&self) -> impl Iterator<Item = Patch<'_>> + Clone {
        items(take::<u32>(&self.0).1)
    }
}

impl Patch<'_> {
    pub fn apply(&self, page: &mut Page) {
        if self.fresh {
            page.fill(0);
        }
        for ChangedBytes { offset, bytes } in items(self.runs) {
            page[offset..offset + bytes.len()].copy_from_slice(bytes);
        }
    }
}

/// Builds a [`Delta`] from pages that are given in order.
pub(crate) struct DeltaWriter {
    bytes: Vec<u8>,
    runs: Vec<u8>,
}

impl DeltaWriter {
    pub fn new(page_count: u32) -> Self {
        let mut bytes = Vec::with_capacity(PAGE_BYTES);
        put(&mut bytes, &page_count);
        Self { bytes, runs: Vec::with_capacity(PAGE_BYTES) }
    }

    /// `old` is `None` for a page that is added.
    pub fn patch(&mut self, number: u32, old: Option<&Page>, new: &Page) {
        self.runs.clear();
        for run in differences(old.unwrap_or(&[0; PAGE_BYTES]), new) {
            put(&mut self.runs, &ChangedBytes { offset: run.start, bytes: &new[run] });
        }
        if old.is_none() || !self.runs.is_empty() {
            put(&mut self.bytes, &Patch { number, fresh: old.is_none(), runs: &self.runs });
        }
    }

    pub fn finish(self) -> Delta {
        Delta(self.bytes.into())
    }
}

/// Compares by the word, for speed, and then trims each run's ends by the byte.
fn differences<'a>(old: &'a Page, new: &'a Page) -> impl Iterator<Item = Range<usize>> + 'a {
    const WORD: usize = size_of::<u64>();
    let (old, new) = (old.as_chunks::<WORD>().0, new.as_chunks::<WORD>().0);
    let changed_bits = |word: usize| u64::from_le_bytes(old[word]) ^ u64::from_le_bytes(new[word]);
    let mut next = 0;
    std::iter::from_fn(move || {
        let first = (next..new.len()).find(|&word| changed_bits(word) != 0)?;
        next = (first..new.len()).find(|&word| changed_bits(word) == 0).unwrap_or(new.len());
        let start = first * WORD + changed_bits(first).trailing_zeros() as usize / 8;
        Some(start..next * WORD - changed_bits(next - 1).leading_zeros() as usize / 8)
    })
}

fn put(out: &mut Vec<u8>, item: &impl Serialize) {
    postcard::to_io(item, out).expect("writing to memory can't fail");
}

fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> (T, &'a [u8]) {
    postcard::take_from_bytes(bytes).expect("checksums guard every delta")
}

fn items<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
) -> impl Iterator<Item = T> + Clone + use<'a, T> {
    std::iter::from_fn(move || {
        let item;
        (item, bytes) = (!bytes.is_empty()).then(|| take(bytes))?;
        Some(item)
    })
}

/// A database that is wholly in memory. It starts with no pages.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryPages(pub Vec<Page>);

impl MemoryPages {
    /// The delta that makes them from none.
    pub(crate) fn to_delta(&self) -> Delta {
        let mut delta = DeltaWriter::new(self.count());
        (0..).zip(&self.0).for_each(|(number, page)| delta.patch(number, None, page));
        delta.finish()
    }

    pub fn apply(&mut self, delta: &Delta) {
        self.0.resize(delta.page_count() as usize, [0; PAGE_BYTES]);
        for patch in delta.patches() {
            patch.apply(&mut self.0[patch.number as usize]);
        }
    }
}

impl Pages for MemoryPages {
    fn count(&self) -> u32 {
        self.0.len() as u32
    }

    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        *page = self.0[number as usize];
        Ok(())
    }
}
