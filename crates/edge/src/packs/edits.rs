//! A file's changes, sorted into its blocks.

use super::{BLOCK_PAGES, Head, Slots, bit};
use crate::pages::{Extent, FileId, PageChange};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};
use tidewater_engine::Patch;

/// What one change does to one page.
#[derive(Serialize, Deserialize)]
pub enum Edit<'a> {
    /// `check` is the checksum of the page that it leaves.
    Patch {
        #[serde(borrow)]
        patch: Patch<'a>,
        check: [u8; 4],
    },
    Whole {
        number: u32,
        #[serde(with = "serde_bytes")]
        page: &'a [u8],
    },
}

impl Edit<'_> {
    pub fn number(&self) -> u32 {
        match self {
            Self::Patch { patch, .. } => patch.number,
            Self::Whole { number, .. } => *number,
        }
    }
}

/// Each edit with the revision that it belongs to.
pub fn decode(mut bytes: &[u8]) -> impl Iterator<Item = (u64, Edit<'_>)> {
    std::iter::from_fn(move || {
        let edit;
        (edit, bytes) = (!bytes.is_empty())
            .then(|| postcard::take_from_bytes(bytes).expect("checksums guard every link"))?;
        Some(edit)
    })
}

pub const ALL_PAGES: Range<u32> = 0..u32::MAX;

/// What some changes do to one block.
pub struct Edits {
    pub file: FileId,
    pub block: u32,
    /// How many pages the block has afterwards.
    pub pages: u8,
    /// That of the last edit, if there is any.
    pub revision: u64,
    /// A bit for each page that they edit.
    pub edited: u64,
    pub bytes: Vec<u8>,
}

impl Edits {
    pub fn none(file: FileId, block: u32, pages: u8) -> Self {
        Self { file, block, pages, revision: 0, edited: 0, bytes: Vec::new() }
    }

    /// Edits that give a block those pages of a mask which are sound in `slots`. `slots` has all of the
    /// block, which is at `revision` afterwards.
    pub(super) fn of_pages(file: FileId, revision: u64, slots: &Slots, mask: u64) -> Self {
        let numbers = slots.numbers();
        let mut edits = Self::none(file, numbers.start / BLOCK_PAGES, numbers.len() as u8);
        for number in numbers.filter(|number| mask & bit(*number) != 0) {
            if let Some((revision, page)) = slots.get(number) {
                edits.push(revision, Edit::Whole { number, page });
            }
        }
        Self { revision, ..edits }
    }

    /// A block's head once it has these edits, but for the link that holds them.
    pub(super) fn applied_to(&self, head: Head) -> Head {
        let (revision, edited) = (head.revision.max(self.revision), head.edited | self.edited);
        Head { revision, pages: self.pages, edited, ..head }
    }

    /// Sorts what the changes that follow `start` do to these pages. Blocks that they shorten are included.
    pub fn sort<'a>(
        file: FileId,
        start: Extent,
        numbers: Range<u32>,
        changes: impl Iterator<Item = &'a PageChange> + Clone,
    ) -> impl ExactSizeIterator<Item = Self> {
        let counts = changes.clone().map(PageChange::page_count);
        let (most, count) =
            counts.fold((start.pages, start.pages), |(most, _), next| (most.max(next), next));
        let none = |block: u32| {
            Self::none(
                file,
                block,
                count.saturating_sub(block * BLOCK_PAGES).min(BLOCK_PAGES) as u8,
            )
        };
        let shortened = (count / BLOCK_PAGES..most.div_ceil(BLOCK_PAGES)).filter(|_| most > count);
        let mut blocks: BTreeMap<_, _> = shortened.map(|block| (block, none(block))).collect();
        for (change, revision) in changes.zip(start.revision + 1..) {
            let mut add = |edit: Edit<'_>| {
                let block = edit.number() / BLOCK_PAGES;
                // A page that is dropped can come back only from zeros.
                if edit.number() < count && numbers.contains(&edit.number()) {
                    blocks.entry(block).or_insert_with(|| none(block)).push(revision, edit);
                }
            };
            match change {
                PageChange::Whole { pages, .. } => {
                    pages.for_each(|number, page| add(Edit::Whole { number, page }))
                }
                PageChange::Delta { delta, checks } => {
                    let patches = delta.patches().zip(checks.as_chunks().0);
                    patches.for_each(|(patch, &check)| add(Edit::Patch { patch, check }));
                }
            }
        }
        blocks.into_values()
    }

    fn push(&mut self, revision: u64, edit: Edit<'_>) {
        (self.revision, self.edited) = (revision, self.edited | bit(edit.number()));
        postcard::to_io(&(revision, edit), &mut self.bytes).expect("writing to memory can't fail");
    }

    /// Each with its revision.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Edit<'_>)> {
        decode(&self.bytes)
    }
}
