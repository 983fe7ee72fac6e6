//! Blocks as a copy carries them: without their zeros, and without the pages that the receiver has.

use super::image::{self, Sizes};
use super::{Edits, Head, Packs, SLOT_BYTES, Slots, Writer, bit, pages_of};
use crate::pages::FileId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{io, ops::Range};

/// Names what a block holds. Members of one history that agree in this have the same pages there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockId {
    pub file: FileId,
    pub number: u32,
    revision: u64,
    pages: u8,
}

/// What a receiver has of a block that has changed since. The default is nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Held {
    revision: u64,
    pages: u8,
}

/// Some pages of a block, with its chain folded in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub id: BlockId,
    /// A bit for each page that is here. The others are as the receiver has them.
    carried: u64,
    sizes: Sizes,
    image: Bytes,
    /// Whether other databases are likely to have the same.
    is_common: bool,
}

impl BlockId {
    pub fn new(file: FileId, number: u32, head: Head) -> Self {
        Self { file, number, revision: head.revision, pages: head.pages }
    }

    pub fn numbers(self) -> Range<u32> {
        pages_of(self.number, self.pages)
    }
}

impl Block {
    /// A damaged page goes as it is, since nothing says when it last changed.
    pub fn new(id: BlockId, head: &Head, slots: &Slots, held: Held) -> Self {
        let is_held = |number: &u32| {
            pages_of(id.number, held.pages).contains(number)
                && slots.get(*number).is_some_and(|(revision, _)| revision <= held.revision)
        };
        let (mut carried, mut bytes) = (0, Vec::with_capacity(id.numbers().len() * SLOT_BYTES));
        for number in id.numbers().filter(|number| !is_held(number)) {
            carried |= bit(number);
            bytes.extend_from_slice(slots.raw(number));
        }
        let (sizes, image) = image::pack(&bytes);
        Self {
            id,
            carried,
            sizes,
            image: image.into(),
            is_common: head.is_common && head.links == 0,
        }
    }

    pub fn bytes(&self) -> usize {
        self.image.len()
    }
}

impl Packs {
    /// `None` if they have this very block.
    pub fn held_of(&self, id: BlockId) -> Option<Held> {
        let own = BlockId::new(id.file, id.number, self.index.read().get(id.file, id.number));
        let held = Held { revision: own.revision, pages: own.pages };
        (own != id).then(|| if own.revision < id.revision { held } else { Held::default() })
    }
}

impl Writer<'_> {
    /// Lays a block's pages over those that are held. Says whether all of it is sound then.
    pub fn add_block(&mut self, block: &Block) -> io::Result<bool> {
        let (BlockId { file, number, revision, .. }, numbers) = (block.id, block.id.numbers());
        let mut carried = vec![0; block.carried.count_ones() as usize * SLOT_BYTES];
        image::unpack(block.sizes, 0, &block.image, &mut carried);
        let is_whole = numbers.clone().all(|number| block.carried & bit(number) != 0);
        let held = if is_whole { Head::default() } else { self.head(file, number) };
        let mut read = self.read(file, &held, numbers.clone(), !block.carried)?;
        let numbers = numbers.filter(|number| block.carried & bit(*number) != 0);
        numbers
            .zip(carried.chunks(SLOT_BYTES))
            .for_each(|(number, it)| read.slots.raw_mut(number).copy_from_slice(it));
        let is_sound = read.slots.damaged().next().is_none();
        // A link can't say that a page is damaged. Without one, the sender still has those that are held.
        if read.would_lose_pages() && read.slots.damaged().all(|it| block.carried & bit(it) == 0) {
            let edits = Edits::of_pages(file, revision, &read.slots, block.carried);
            return self.link_over(&edits, held, false).map(|()| false);
        }
        let add = if block.is_common { Self::add_common_image } else { Self::add_image };
        add(self, file, number, revision, &read.slots.into_bytes());
        Ok(is_sound)
    }
}
