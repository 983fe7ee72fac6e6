//! Where each block is. It takes 96 bytes of memory for a block of 64 KiB.

use super::image::Sizes;
use super::{BLOCK_PAGES, Span};
use crate::pages::FileId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// No pack has this id.
pub const NO_PACK: u32 = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub pack: u32,
    pub offset: u32,
}

/// The default is a block that doesn't exist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Head {
    /// The block has every edit up to this revision, and none came between that and the file's.
    pub revision: u64,
    pub pages: u8,
    pub image: Place,
    /// The chain may have added more.
    pub image_pages: u8,
    /// A bit for each page that the chain edits. The others are read from the image alone.
    pub edited: u64,
    pub links: u8,
    pub last_link: Place,
    pub last_link_bytes: u32,
    /// The chain lies in this pack and later ones.
    pub first_link_pack: u32,
    pub chain_bytes: u32,
    #[serde(default)]
    pub sizes: Sizes,
    /// Whether other blocks may have the same image.
    #[serde(default)]
    pub is_common: bool,
    #[serde(default)]
    pub split: Split,
}

/// Tells a chain's first link from the rest. Few pages are edited in both, so most need only one part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Split {
    pub first_offset: u32,
    /// Zero if the chain began before this was recorded.
    pub first_bytes: u32,
    pub edited_first: u64,
    pub edited_later: u64,
}

impl Head {
    pub fn exists(&self) -> bool {
        self.pages > 0
    }

    /// The numbers of its pages, if it is this block's.
    pub fn numbers(&self, block: u32) -> Range<u32> {
        super::pages_of(block, self.pages)
    }

    /// The head with as little of its chain as the pages in `wanted` need, and the mask of those that need more.
    pub(super) fn cut_to(&self, wanted: u64) -> (Self, u64) {
        let Split { first_offset: offset, first_bytes, edited_first, edited_later } = self.split;
        let is_split = first_bytes > 0;
        if self.edited & wanted == 0 {
            (Self { links: 0, ..*self }, self.edited)
        } else if is_split && edited_later & wanted == 0 {
            let last_link = Place { pack: self.first_link_pack, offset };
            (Self { links: 1, last_link, last_link_bytes: first_bytes, ..*self }, edited_later)
        } else if is_split && edited_first & wanted == 0 {
            (Self { links: self.links - 1, ..*self }, edited_first)
        } else {
            (*self, 0)
        }
    }

    /// Those of some pages of its block that the image has, counted from the block's start.
    pub(super) fn in_image(&self, numbers: Range<u32>) -> Range<u32> {
        let (first, pages) = (numbers.start % BLOCK_PAGES, u32::from(self.image_pages));
        first.min(pages)..(first + numbers.len() as u32).min(pages)
    }

    pub(super) fn image_span(&self, pages: Range<u32>) -> Span {
        let offset = self.image.offset + self.sizes.of_first(pages.start) as u32;
        let bytes = match pages.len() {
            1 => self.sizes.of(pages.start as usize) as u32,
            _ => self.image.offset + self.sizes.of_first(pages.end) as u32 - offset,
        };
        Span { pack: self.image.pack, offset, bytes }
    }

    pub(super) fn first_link(&self) -> Option<Span> {
        let Split { first_offset: offset, first_bytes: bytes, .. } = self.split;
        (self.links > 0 && bytes > 0).then_some(Span { pack: self.first_link_pack, offset, bytes })
    }

    pub fn image_bytes(&self) -> u64 {
        self.sizes.of_first(self.image_pages.into()) as u64
    }
}

#[derive(Clone, Default)]
pub struct Index {
    files: BTreeMap<FileId, Vec<Head>>,
}

impl Index {
    pub fn get(&self, file: FileId, block: u32) -> Head {
        self.heads(file).get(block as usize).copied().unwrap_or_default()
    }

    pub(super) fn heads(&self, file: FileId) -> &[Head] {
        self.files.get(&file).map_or(&[], Vec::as_slice)
    }

    /// Returns the head that it replaces.
    pub fn set(&mut self, file: FileId, block: u32, head: Head) -> Head {
        let (heads, block) = (self.files.entry(file).or_default(), block as usize);
        if block >= heads.capacity() {
            // Most databases have a block or two, and doubling would waste more than they need.
            heads.reserve_exact(block + 1 + block / 8 - heads.len());
        }
        heads.resize(heads.len().max(block + 1), Head::default());
        let old = std::mem::replace(&mut heads[block], head);
        while heads.pop_if(|head| !head.exists()).is_some() {}
        if heads.is_empty() {
            self.files.remove(&file);
        }
        old
    }

    pub fn blocks(&self) -> impl Iterator<Item = (FileId, u32, Head)> {
        self.blocks_from(FileId::default(), 0)
    }

    pub(super) fn blocks_from(
        &self,
        first: FileId,
        block: u32,
    ) -> impl Iterator<Item = (FileId, u32, Head)> {
        let all = self.files.range(first..).flat_map(move |(&file, heads)| {
            let start = if file == first { block } else { 0 };
            let heads = heads.get(start as usize..).unwrap_or_default();
            (start..).zip(heads).map(move |(block, head)| (file, block, *head))
        });
        all.filter(|(_, _, head)| head.exists())
    }

    /// A tree that is built at once has full nodes, and one that grew in order has them half empty.
    pub(super) fn compacted(self) -> Self {
        Self { files: self.files.into_iter().collect() }
    }
}
