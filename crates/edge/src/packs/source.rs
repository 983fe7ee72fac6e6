//! Reads blocks. Whatever is missing or can't be read comes out as pages that fail their checksums.

use super::common::ANY_DATABASE;
use super::index::{Head, Place};
use super::read_ahead::ReadAhead;
use super::slots::{Slots, retie};
use super::{BLOCK_PAGES, Packs, Pin, bit, image};
use crate::pages::FileId;
use std::collections::VecDeque;
use std::{io, ops::Range, sync::Arc};
use tidewater_replication::disk::{Disk, File, damage};

const OPEN_FILES: usize = 32;
/// A link is the place and size of the one before, its edits, and a checksum.
const LINK_HEADER_BYTES: usize = 12;

/// A disk, and whether the calling thread may wait for it.
#[derive(Clone, Copy)]
pub enum Reach<'a> {
    Disk(&'a dyn Disk),
    /// Only what the kernel has in memory. The rest fails with `WouldBlock`.
    Cached(&'a dyn Disk),
}

/// A block's edits since its image.
pub(super) struct Chain {
    pub edits: Vec<u8>,
    /// Whether a link is damaged, so that these are only the edits after it.
    pub is_broken: bool,
    /// The place and size of the link before those that were read.
    pub rest: (Place, u32),
}

struct OpenPack {
    id: u32,
    /// `None` if it is lost.
    file: Option<Box<dyn File>>,
    ahead: ReadAhead,
}

/// Keeps the files open that it has used lately.
pub struct Source<'a> {
    reach: Reach<'a>,
    packs: Arc<Packs>,
    open: VecDeque<OpenPack>,
    /// Whether it reads for requests, which may use files that the disk has kept open.
    is_scattered: bool,
    reads_ahead: bool,
    /// The last that was read, by its last link and its length.
    chain: Option<((Place, u8), Chain)>,
    has_missed_a_file: bool,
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
    pub fn new(reach: Reach<'a>, packs: Arc<Packs>) -> Self {
        Self {
            reach,
            packs,
            open: VecDeque::new(),
            is_scattered: false,
            reads_ahead: true,
            chain: None,
            has_missed_a_file: false,
            pin: None,
        }
    }

    /// One that reads only what it is asked for, until that is a run.
    pub fn scattered(reach: Reach<'a>, packs: Arc<Packs>, pin: Option<Arc<Pin>>) -> Self {
        Self { pin, is_scattered: true, reads_ahead: false, ..Self::new(reach, packs) }
    }

    pub fn head(&self, file: FileId, block: u32) -> io::Result<Head> {
        if let Some(pin) = &self.pin {
            return Ok(pin.head(block));
        }
        let index = match self.reach {
            Reach::Disk(_) => self.packs.index.read(),
            Reach::Cached(_) => self.packs.index.try_read().ok_or(io::ErrorKind::WouldBlock)?,
        };
        Ok(index.get(file, block))
    }

    /// Some pages of one block.
    pub fn slots(&mut self, file: FileId, numbers: Range<u32>) -> io::Result<Slots> {
        let wanted = numbers.clone().fold(0, |mask, number| mask | bit(number));
        self.newest(file, numbers, wanted)
    }

    /// A page, with those of the run around it that come at no further cost.
    pub fn run_with(&mut self, file: FileId, number: u32, run: Range<u32>) -> io::Result<Slots> {
        self.reads_ahead |= run.len() > 1 && matches!(self.reach, Reach::Disk(_));
        self.newest(file, run, bit(number))
    }

    /// The damaged pages among these, of any number of blocks.
    pub fn damaged(&mut self, file: FileId, numbers: Range<u32>) -> io::Result<Vec<u32>> {
        let mut damaged = Vec::new();
        for block in numbers.start / BLOCK_PAGES..numbers.end.div_ceil(BLOCK_PAGES) {
            let held = self.head(file, block)?.numbers(block);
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
            let head = self.head(file, block)?;
            let slots = self.read(file, &head, numbers.clone(), wanted)?;
            if !self.has_missed_a_file || self.head(file, block)? == head {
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
        let (block, first) = (numbers.start / BLOCK_PAGES, numbers.start % BLOCK_PAGES);
        let in_image = u32::from(head.image_pages).saturating_sub(first).min(numbers.len() as u32);
        let (mut slots, (head, lacking)) =
            (Slots::new(file.db, numbers.clone()), &head.cut_to(wanted));
        if in_image > 0 {
            let stored = self.stored(head, first..first + in_image);
            if stored.is_err() && head.links > 0 {
                // A thread that may not wait has the kernel fetch both at once.
                self.chain(file, block, head)?;
            }
            image::unpack(head.sizes, first, &stored?, slots.bytes_mut());
        }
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
        slots.spoil(*lacking);
        Ok(slots)
    }

    pub(super) fn chain(&mut self, file: FileId, block: u32, head: &Head) -> io::Result<&Chain> {
        let name = (head.last_link, head.links);
        let chain = match self.chain.take().filter(|(last, _)| *last == name) {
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
        let mut links = Vec::new();
        while links.len() < head.links.into() {
            let mut link = vec![0; size as usize];
            self.read_at(place.pack, &mut link, place.offset.into())?;
            let check = link.split_off(link.len() - 4);
            if check != link_check(file, block, &link) {
                break;
            }
            let word = |at: usize| u32::from_le_bytes(link.as_chunks().0[at]);
            (place, size) = (Place { pack: word(0), offset: word(1) }, word(2));
            links.push(link);
        }
        let edits: Vec<_> = links.iter().rev().map(|link| &link[LINK_HEADER_BYTES..]).collect();
        Ok(Chain {
            edits: edits.concat(),
            is_broken: links.len() < head.links.into(),
            rest: (place, size),
        })
    }

    /// Some pages of a block's image, as they are stored.
    pub(super) fn stored(&mut self, head: &Head, pages: Range<u32>) -> io::Result<Vec<u8>> {
        let [start, end] = [pages.start, pages.end].map(|count| head.sizes.of_first(count));
        let mut bytes = vec![0; end - start];
        self.read_at(head.image.pack, &mut bytes, u64::from(head.image.offset) + start as u64)?;
        Ok(bytes)
    }

    /// Leaves `bytes` as they are if the file is lost.
    fn read_at(&mut self, pack: u32, bytes: &mut [u8], at: u64) -> io::Result<()> {
        let known = match self.open.iter().position(|open| open.id == pack) {
            Some(known) => known,
            None => {
                let opened = self.open_file(pack)?;
                self.has_missed_a_file |= opened.is_none();
                self.open.truncate(OPEN_FILES - 1);
                self.open.push_front(OpenPack {
                    id: pack,
                    file: opened,
                    ahead: ReadAhead::default(),
                });
                0
            }
        };
        let OpenPack { file: Some(file), ahead, .. } = &mut self.open[known] else { return Ok(()) };
        if self.reads_ahead
            && let Some(range) = ahead.after(at..at + bytes.len() as u64)
        {
            file.prefetch(range);
        }
        damage::read_around(&**file, bytes, at).map(drop)
    }

    fn open_file(&self, pack: u32) -> io::Result<Option<Box<dyn File>>> {
        let path = super::path(&self.packs.folder, pack);
        damage::unless_lost(match self.reach {
            Reach::Disk(disk) if self.is_scattered => disk.open_scattered(&path),
            Reach::Disk(disk) => disk.open(&path).inspect(|file| file.stop_reading_ahead()),
            Reach::Cached(disk) => disk.open_cached(&path),
        })
    }
}
