//! A database as the caller stores it: numbered pages, and the deltas that change them.
//!
//! A delta holds absolute bytes and the new length. So replaying a run of deltas, in order, over
//! pages from any point within that run gives the same bytes: it repairs a torn checkpoint.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const PAGE_BYTES: usize = 1024;
pub type Page = [u8; PAGE_BYTES];

/// One database's pages, numbered from zero. They are opaque: this is not a SQLite file.
pub trait Pages {
    fn count(&self) -> u32;

    /// Copies out a page whose number is below [`Pages::count`].
    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault>;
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
    /// Encoded pairs of an offset and the bytes that go there.
    runs: &'a [u8],
}

impl Delta {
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
        for (offset, bytes) in items::<(usize, &[u8])>(self.runs) {
            page[offset..offset + bytes.len()].copy_from_slice(bytes);
        }
    }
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
