//! Reads blocks. Whatever is missing or can't be read comes out as pages that fail their checksums.

use super::common::ANY_DATABASE;
use super::index::{Head, Place};
use super::open_packs::OpenPacks;
use super::slots::{Slots, retie};
use super::{BLOCK_PAGES, Packs, Pieces, Pin, Span, bit, image, pages_of};
use crate::pages::FileId;
use std::borrow::Cow;
use std::{io, ops::Range, sync::Arc};
use tidewater_model::planted::planted;
use tidewater_replication::Disk;

/// A link is the place and size of the one before, its edits, and a checksum.
const LINK_HEADER_BYTES: usize = 12;

/// Where the bytes come from.
enum Supply<'a> {
    Disk(OpenPacks<'a>),
    /// For a thread that may not wait. What it lacks fails with `WouldBlock`.
    AtHand(Pieces),
}

/// A block's edits since its image.
pub(super) struct Chain {
    pub edits: Vec<u8>,
    /// Whether a link is damaged, so that these are only the edits after it.
    pub is_broken: bool,
    /// The place and size of the link before those that were read.
    pub rest: (Place, u32),
    /// How many links were read, and their size.
    pub links: u8,
    pub bytes: u32,
}

pub struct Source<'a> {
    supply: Supply<'a>,
    packs: Arc<Packs>,
    /// The last that was read, by its last link and its length.
    chain: Option<((Place, u8), Chain)>,
    /// That of the block which was last read from what is at hand. A short request may keep to it.
    last_head: Option<((FileId, u32), Head)>,
    /// Where the blocks are, if only its file is read.
    pin: Option<Arc<Pin>>,
}

fn link_check(file: FileId, block: u32, bytes: &[u8]) -> [u8; 4] {
    let mut hasher =
        crc32fast::Hasher::new_with_initial((file.born as u32).rotate_left(18) ^ block);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

/// Appends a link that follows the last one of `head`.
pub(super) fn encode_link(file: FileId, block: u32, head: &Head, edits: &[u8], out: &mut Vec<u8>) {
    let start = out.len();
    let previous = [head.last_link.pack, head.last_link.offset, head.last_link_bytes];
    out.extend_from_slice(previous.map(u32::to_le_bytes).as_flattened());
    out.extend_from_slice(edits);
    out.extend_from_slice(&link_check(file, block, &out[start..]));
}

impl<'a> Source<'a> {
    pub fn new(disk: &'a dyn Disk, packs: Arc<Packs>) -> Self {
        Self {
            supply: Supply::Disk(OpenPacks::new(disk, false)),
            packs,
            chain: None,
            last_head: None,
            pin: None,
        }
    }

    /// One that reads only what it is asked for, until that is a run.
    pub fn scattered(disk: &'a dyn Disk, packs: Arc<Packs>, pin: Option<Arc<Pin>>) -> Self {
        Self {
            supply: Supply::Disk(OpenPacks::new(disk, true)),
            packs,
            chain: None,
            last_head: None,
            pin,
        }
    }

    /// One that never waits for the disk.
    pub fn at_hand(packs: Arc<Packs>) -> Self {
        Self {
            supply: Supply::AtHand(Pieces::default()),
            packs,
            chain: None,
            last_head: None,
            pin: None,
        }
    }

    /// `None` if it may wait for the disk.
    pub fn pieces(&mut self) -> Option<&mut Pieces> {
        match &mut self.supply {
            Supply::Disk(_) => None,
            Supply::AtHand(pieces) => Some(pieces),
        }
    }

    pub(super) fn failed_reads(&self) -> u64 {
        match &self.supply {
            Supply::Disk(open) => open.failed_reads,
            Supply::AtHand(_) => 0,
        }
    }

    /// Nobody holds the index's lock for writing over a call to the disk.
    pub fn head(&self, file: FileId, block: u32) -> Head {
        match &self.pin {
            Some(pin) => pin.head(block),
            None => self.packs.index.read().get(file, block),
        }
    }

    /// Some pages of one block.
    pub fn slots(&mut self, file: FileId, numbers: Range<u32>) -> io::Result<Slots> {
        let wanted = numbers.clone().fold(0, |mask, number| mask | bit(number));
        self.newest(file, numbers, wanted)
    }

    /// A page, for a reader that is likely to want the run around it next. It may come with more of that.
    /// `is_changed` says whether the reader has changes to the page that the packs lack.
    pub fn run_with(
        &mut self,
        file: FileId,
        (number, is_changed): (u32, bool),
        run: Range<u32>,
    ) -> io::Result<Slots> {
        if let Supply::Disk(open) = &mut self.supply {
            open.reads_ahead |= run.len() > 1;
            return self.newest(file, run, bit(number));
        }
        let block = (file, number / BLOCK_PAGES);
        let known = self.last_head.filter(|(last, _)| *last == block);
        let (_, head) = known.unwrap_or_else(|| (block, self.head(file, block.1)));
        self.last_head = Some((block, head));
        if let Some(pieces) = self.pieces().filter(|it| it.lacking.is_empty()) {
            pieces.run = match run.len() {
                1 => Span::default(),
                _ => head.image_span(head.in_image(run)),
            };
        }
        let slots = self.read(file, &head, number..number + 1, bit(number))?;
        if is_changed || head.edited & bit(number) != 0 {
            self.packs.note_fetch_of_changed_page(file, number / BLOCK_PAGES, &head);
        }
        Ok(slots)
    }

    /// The damaged pages among these, of any number of blocks.
    pub fn damaged(&mut self, file: FileId, numbers: Range<u32>) -> io::Result<Vec<u32>> {
        let mut damaged = Vec::new();
        for block in numbers.start / BLOCK_PAGES..numbers.end.div_ceil(BLOCK_PAGES) {
            let held = self.head(file, block).numbers(block);
            let checked = held.start.max(numbers.start)..held.end.min(numbers.end);
            if !checked.is_empty() {
                damaged.extend(self.slots(file, checked)?.damaged());
            }
        }
        Ok(damaged)
    }

    /// A checkpoint may move the block and delete its old pack between the look-up and the read.
    fn newest(&mut self, file: FileId, numbers: Range<u32>, wanted: u64) -> io::Result<Slots> {
        let block = numbers.start / BLOCK_PAGES;
        loop {
            let head = self.head(file, block);
            let slots = self.read(file, &head, numbers.clone(), wanted)?;
            let is_lost = matches!(&self.supply, Supply::Disk(open) if open.has_missed_a_file);
            if !is_lost || self.head(file, block) == head {
                return Ok(slots);
            }
        }
    }

    /// Pages that aren't in the mask `wanted` may be left failing their checksums.
    pub(super) fn read(
        &mut self,
        file: FileId,
        head: &Head,
        numbers: Range<u32>,
        wanted: u64,
    ) -> io::Result<Slots> {
        let (block, in_image) = (numbers.start / BLOCK_PAGES, head.in_image(numbers.clone()));
        let first_link = head.first_link();
        let (head, lacking) = &head.cut_to(wanted);
        let mut slots = Slots::new(file.db, numbers.clone());
        let mut unpacked = Ok(());
        if !in_image.is_empty() {
            let unpack = |stored: Cow<'_, [u8]>| {
                image::unpack(head.sizes, in_image.start, &stored, slots.bytes_mut())
            };
            unpacked = self.bytes(head.image_span(in_image.clone())).map(unpack);
        }
        // All that a page lacks is asked for at once, as far as the head says where it lies.
        if let (Supply::AtHand(pieces), 1..) = (&mut self.supply, head.links) {
            let last_link = Span::new(head.last_link, head.last_link_bytes);
            let first_link = first_link.filter(|_| head.split.edited_first & wanted != 0);
            for link in first_link.into_iter().chain([last_link]) {
                _ = pieces.get(&self.packs, link);
            }
        }
        unpacked?;
        if head.is_common {
            retie(slots.bytes_mut(), numbers.start, ANY_DATABASE, file.db);
        }
        if head.links > 0 {
            let chain = self.chain(file, block, head)?;
            if chain.is_broken {
                slots.spoil(head.edited);
            }
            slots.apply(&chain.edits);
        }
        // A block that has shrunk while it was unreadable still has its dropped pages' bytes.
        slots.spoil(lacking | u64::MAX.unbounded_shl(head.pages.into()));
        Ok(slots)
    }

    pub(super) fn chain(&mut self, file: FileId, block: u32, head: &Head) -> io::Result<&Chain> {
        let name = (head.last_link, head.links);
        let chain = match self.chain.take().filter(|(last, it)| *last == name && !it.is_broken) {
            Some((_, chain)) => chain,
            None => self.read_chain(file, block, head)?,
        };
        Ok(&self.chain.insert((name, chain)).1)
    }

    pub(super) fn read_chain(
        &mut self,
        file: FileId,
        block: u32,
        head: &Head,
    ) -> io::Result<Chain> {
        let (mut place, mut size) = (head.last_link, head.last_link_bytes);
        let (mut links, mut bytes) = (Vec::new(), 0);
        while links.len() < head.links.into() {
            let mut link = self.bytes(Span::new(place, size))?.into_owned();
            let check = link.split_off(link.len() - 4);
            if check != link_check(file, block, &link) {
                break;
            }
            bytes += size;
            let word = |at: usize| u32::from_le_bytes(link.as_chunks().0[at]);
            (place, size) = (Place { pack: word(0), offset: word(1) }, word(2));
            links.push(link);
        }
        let edits: Vec<_> = links.iter().rev().map(|link| &link[LINK_HEADER_BYTES..]).collect();
        Ok(Chain {
            edits: edits.concat(),
            is_broken: links.len() < head.links.into(),
            rest: (place, size),
            links: links.len() as u8,
            bytes,
        })
    }

    /// Some pages of a block's image, as they are stored.
    pub(super) fn stored(&mut self, head: &Head, pages: Range<u32>) -> io::Result<Vec<u8>> {
        self.bytes(head.image_span(pages)).map(Cow::into_owned)
    }

    /// A common image as it is stored, unless any of its pages fails its checksum.
    pub(super) fn sound_common_image(
        &mut self,
        block: u32,
        head: &Head,
    ) -> io::Result<Option<Vec<u8>>> {
        let stored = self.stored(head, 0..head.image_pages.into())?;
        let mut slots = Slots::new(ANY_DATABASE, pages_of(block, head.image_pages));
        image::unpack(head.sizes, 0, &stored, slots.bytes_mut());
        let is_sound = slots.damaged().next().is_none() || planted("store-a-failed-read");
        Ok(is_sound.then_some(stored))
    }

    fn bytes(&mut self, span: Span) -> io::Result<Cow<'_, [u8]>> {
        match &mut self.supply {
            Supply::Disk(open) => open.read(&self.packs, span).map(Cow::Owned),
            Supply::AtHand(pieces) => pieces.get(&self.packs, span).map(Cow::Borrowed),
        }
    }
}
