//! Appends images and links to packs, and counts how much of each pack is still needed.

use super::common::{ANY_DATABASE, CommonImages, Shape};
use super::folding::Counts;
use super::index::Split;
use super::index::{Head, Index, NO_PACK, Place};
use super::slots::{SLOT_BYTES, Slot, retie};
use super::source::{self, Source};
use super::{BLOCK_PAGES, Edits, Packs, Pin, bit, image};
use crate::files::Failure;
use crate::pages::FileId;
use parking_lot::MutexGuard;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::io;
use std::sync::{Arc, Weak};
use tidewater_model::planted::planted;
use tidewater_replication::{Disk, File};

const MAGIC: [u8; 8] = *b"TWPACK\x00\x01";
/// A pack is synced this many times as it fills, so that no sync keeps the log's waiting for long.
const SYNCS_IN_A_PACK: u64 = 32;

/// Images and links go in different packs, since an image outlives many links.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Kind {
    Images,
    Links,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pack {
    /// Random, so that a file from another history is never taken for this one.
    pub(super) id: u32,
    pub(super) kind: Kind,
    /// Later packs have higher ones.
    pub(super) serial: u64,
    pub(super) bytes: u64,
    /// The size of the images in it, or of the chains that begin in it, that blocks still have.
    #[serde(skip)]
    pub(super) live_bytes: u64,
}

/// What the writer keeps between jobs.
pub(super) struct WriterState {
    pub packs: BTreeMap<u32, Pack>,
    pub pins: Vec<Weak<Pin>>,
    /// The pack that each kind is appended to. Every start begins new ones.
    pub open: [Option<u32>; 2],
    /// Each pack that has bytes to sync, and how many.
    unsynced: BTreeMap<u32, (Box<dyn File>, u64)>,
    has_new_names: bool,
    /// The blocks whose heads differ from those in the ledger.
    changed: BTreeSet<(FileId, u32)>,
    common: CommonImages,
    /// The demand for blocks that earlier checkpoints have left unfolded.
    pub demand: Counts,
    pub next_serial: u64,
    /// The packs with lower serials are emptied, however little garbage they have.
    pub condemned_below: u64,
    random: SmallRng,
}

impl WriterState {
    pub fn new(packs: Vec<Pack>, index: &Index, seed: u64) -> Self {
        let mut state = Self {
            next_serial: packs.iter().map(|pack| pack.serial + 1).max().unwrap_or(0),
            packs: packs.into_iter().map(|pack| (pack.id, pack)).collect(),
            condemned_below: 0,
            pins: Vec::new(),
            open: [None; 2],
            unsynced: BTreeMap::new(),
            has_new_names: false,
            changed: BTreeSet::new(),
            common: CommonImages::default(),
            demand: Counts::default(),
            random: SmallRng::seed_from_u64(seed),
        };
        index.blocks().for_each(|(_, block, head)| state.replace(block, &Head::default(), &head));
        state
    }

    pub fn has(&self, pack: u32) -> bool {
        self.packs.contains_key(&pack)
    }

    fn pack(&mut self, id: u32) -> &mut Pack {
        self.packs.get_mut(&id).expect("a pack stays while any block needs it")
    }

    fn replace(&mut self, block: u32, old: &Head, new: &Head) {
        let (is_first, is_last) = (self.common.add(block, new), self.common.remove(block, old));
        self.count(new, is_first, |live, bytes| *live += bytes);
        self.count(old, is_last, |live, bytes| *live -= bytes);
    }

    fn count(&mut self, head: &Head, with_image: bool, change: impl Fn(&mut u64, u64)) {
        if with_image && head.image.pack != NO_PACK {
            change(&mut self.pack(head.image.pack).live_bytes, head.image_bytes());
        }
        if head.links > 0 {
            change(&mut self.pack(head.first_link_pack).live_bytes, head.chain_bytes.into());
        }
    }

    fn open_pack(&mut self, kind: Kind) -> &mut Pack {
        while self.open[kind as usize].is_none() {
            let id = self.random.random_range(NO_PACK + 1..=u32::MAX);
            if let Entry::Vacant(place) = self.packs.entry(id) {
                place.insert(Pack { id, kind, serial: self.next_serial, bytes: 0, live_bytes: 0 });
                (self.open[kind as usize], self.has_new_names) = (Some(id), true);
                self.next_serial += 1;
            }
        }
        self.pack(self.open[kind as usize].expect("it has just been opened"))
    }

    /// Makes sure that nothing more comes to need these packs.
    pub fn close(&mut self, is_chosen: impl Fn(u32) -> bool) {
        self.open.iter_mut().for_each(|open| _ = open.take_if(|id| is_chosen(*id)));
        self.common.close(is_chosen);
    }
}

/// Nothing that it is given counts until [`Writer::commit`].
pub struct Writer<'a> {
    disk: &'a dyn Disk,
    pub(super) packs: &'a Packs,
    pub(super) state: MutexGuard<'a, WriterState>,
    pub(super) source: Source<'a>,
    pack_bytes: u64,
    buffers: [Vec<u8>; 2],
    heads: Vec<(FileId, u32, Head)>,
    /// The common images that it has read or written.
    seen: BTreeMap<Shape, (Place, Vec<u8>)>,
}

impl Packs {
    pub fn writer<'a>(self: &'a Arc<Self>, disk: &'a dyn Disk, pack_bytes: u64) -> Writer<'a> {
        let source = Source::new(disk, self.clone());
        let (buffers, heads, seen) = Default::default();
        Writer {
            disk,
            packs: self,
            state: self.state.lock(),
            source,
            pack_bytes,
            buffers,
            heads,
            seen,
        }
    }
}

/// An image, and its block's head but for the image's place.
fn packed(revision: u64, slots: &[u8]) -> (Head, Vec<u8>) {
    let ((sizes, bytes), pages) = (image::pack(slots), (slots.len() / SLOT_BYTES) as u8);
    (Head { revision, pages, image_pages: pages, sizes, ..Head::default() }, bytes)
}

impl Writer<'_> {
    pub(super) fn head(&self, file: FileId, block: u32) -> Head {
        self.packs.index.read().get(file, block)
    }

    pub(super) fn uncommitted_bytes(&self) -> u64 {
        self.buffers.iter().map(|buffer| buffer.len() as u64).sum()
    }

    fn append(&mut self, kind: Kind, write: impl FnOnce(&mut Vec<u8>)) -> (Place, u32) {
        let (pack, buffer) = (self.state.open_pack(kind), &mut self.buffers[kind as usize]);
        if pack.bytes == 0 && buffer.is_empty() {
            buffer.extend_from_slice(&MAGIC);
        }
        let start = buffer.len();
        write(buffer);
        let offset = (pack.bytes + start as u64).try_into().expect("packs and commits are bounded");
        (Place { pack: pack.id, offset }, (buffer.len() - start) as u32)
    }

    pub(super) fn add_image(&mut self, file: FileId, block: u32, revision: u64, slots: &[u8]) {
        let (head, bytes) = packed(revision, slots);
        self.replace_image(file, block, head, &bytes);
    }

    /// As [`Writer::add_image`], for one that other databases are likely to have too.
    pub(super) fn add_common_image(
        &mut self,
        file: FileId,
        block: u32,
        revision: u64,
        slots: &[u8],
    ) {
        let mut slots = slots.to_vec();
        retie(&mut slots, block * BLOCK_PAGES, file.db, ANY_DATABASE);
        let (head, bytes) = packed(revision, &slots);
        self.share_image(file, block, head, bytes);
    }

    /// Gives a block the common image with these bytes, which is stored unless it is found.
    pub(super) fn share_image(
        &mut self,
        file: FileId,
        block: u32,
        head: Head,
        bytes: Vec<u8>,
    ) -> Head {
        let shape = head.shape(block);
        let candidate = self.seen.remove(&shape).or_else(|| {
            let image = self.state.common.newest(shape)?;
            Some((image, self.source.stored(&Head { image, ..head }, 0..shape.1.into()).ok()?))
        });
        let image = match candidate.filter(|(_, found)| *found == bytes) {
            Some((image, _)) => image,
            None => self.append(Kind::Images, |buffer| buffer.extend_from_slice(&bytes)).0,
        };
        self.seen.insert(shape, (image, bytes));
        let head = Head { image, is_common: true, ..head };
        self.heads.push((file, block, head));
        head
    }

    /// Stores a block's image in a new place, and keeps its chain.
    pub fn replace_image(&mut self, file: FileId, block: u32, head: Head, slots: &[u8]) {
        let (image, _) = self.append(Kind::Images, |buffer| buffer.extend_from_slice(slots));
        self.heads.push((file, block, Head { image, ..head }));
    }

    /// `head` is the block's as it will be, but for the new link.
    pub(super) fn add_link(&mut self, file: FileId, block: u32, mut head: Head, edits: &[u8]) {
        let encode = |buffer: &mut _| source::encode_link(file, block, &head, edits, buffer);
        (head.last_link, head.last_link_bytes) = self.append(Kind::Links, encode);
        let edited = super::edits::decode(edits).fold(0, |mask, (_, it)| mask | bit(it.number()));
        match head.links {
            0 => {
                (head.first_link_pack, head.chain_bytes) = (head.last_link.pack, 0);
                let (first_offset, first_bytes) = (head.last_link.offset, head.last_link_bytes);
                head.split =
                    Split { first_offset, first_bytes, edited_first: edited, edited_later: 0 };
            }
            1 => head.split.edited_later = edited,
            _ => head.split.edited_later |= edited,
        }
        (head.links, head.chain_bytes) = (head.links + 1, head.chain_bytes + head.last_link_bytes);
        self.heads.push((file, block, head));
    }

    pub(super) fn drop_block(&mut self, file: FileId, block: u32) {
        self.heads.push((file, block, Head::default()));
    }

    pub(super) fn drop_file(&mut self, file: FileId) {
        let blocks = self.packs.index.read().heads(file).len() as u32;
        (0..blocks).rev().for_each(|block| self.drop_block(file, block));
    }

    pub fn retain_blocks(&mut self, is_kept: impl Fn(FileId, u32) -> bool) {
        let index = self.packs.index.read();
        let dropped = index.blocks().filter(|(file, block, _)| !is_kept(*file, *block));
        self.heads.extend(dropped.map(|(file, block, _)| (file, block, Head::default())));
    }

    /// Mends a file's `damaged` pages with those that are lent, which are in order, and returns
    /// the ones that are sound afterwards.
    ///
    /// A lent page will do if its block has not changed since its revision, however new it is: edits
    /// that it already has are skipped. An older one will do if it matches its slot's checksum.
    pub fn mend(
        &mut self,
        file: FileId,
        damaged: &BTreeSet<u32>,
        lent: &[(u32, Slot)],
    ) -> Result<Vec<u32>, Failure> {
        let mut mended = Vec::new();
        for lent in lent.chunk_by(|(a, _), (b, _)| a / BLOCK_PAGES == b / BLOCK_PAGES) {
            let block = lent[0].0 / BLOCK_PAGES;
            let (head, mut changed) = (self.head(file, block), 0);
            let mut read = self.read(file, &head, head.numbers(block), u64::MAX)?;
            for (number, Slot { revision, page }) in lent {
                let slots = &mut read.slots;
                if head.numbers(block).contains(number) {
                    let is_sound = slots.get(*number).is_some();
                    if *revision >= head.revision && (!is_sound || damaged.contains(number)) {
                        slots.put(*number, *revision, page);
                        changed |= bit(*number);
                    } else if !is_sound && slots.restore(*number, page) {
                        changed |= bit(*number);
                    }
                }
                let is_dropped = !head.numbers(block).contains(number);
                mended.extend((is_dropped || slots.get(*number).is_some()).then_some(*number));
            }
            if changed == 0 {
                continue;
            }
            if read.would_lose_pages() {
                let edits = Edits::of_pages(file, head.revision, &read.slots, changed);
                self.link_over(&edits, head, false)?;
            } else {
                self.add_image(file, block, head.revision, &read.slots.into_bytes());
            }
        }
        self.commit().map(|()| mended)
    }

    /// Writes what it has been given, and shows it to readers. If that fails, nothing has changed.
    pub fn commit(&mut self) -> Result<(), Failure> {
        for kind in [Kind::Images, Kind::Links] {
            self.write(kind).inspect_err(|error| {
                if error.kind() != io::ErrorKind::StorageFull {
                    self.state.open[kind as usize] = None;
                }
            })?;
        }
        for (kind, buffer) in self.buffers.iter_mut().enumerate() {
            let Some(id) = self.state.open[kind] else { continue };
            self.state.pack(id).bytes += buffer.len() as u64;
            metrics::counter!("tidewater_packed_bytes_total").increment(buffer.len() as u64);
            buffer.clear();
            if self.state.pack(id).bytes >= self.pack_bytes {
                self.state.open[kind] = None;
            }
        }
        for (file, block, head) in self.heads.drain(..) {
            let old = self.packs.index.write().set(file, block, head);
            self.state.replace(block, &old, &head);
            self.state.changed.insert((file, block));
        }
        self.sync_from(self.pack_bytes / SYNCS_IN_A_PACK).map_err(Failure::Sync)
    }

    fn write(&mut self, kind: Kind) -> io::Result<()> {
        let buffer = &self.buffers[kind as usize];
        if buffer.is_empty() {
            return Ok(());
        }
        let &mut Pack { id, bytes, .. } = self.state.open_pack(kind);
        let (file, unsynced) = match self.state.unsynced.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert((self.disk.create(&super::path(&self.packs.folder, id))?, 0))
            }
        };
        *unsynced += buffer.len() as u64;
        file.write_at(buffer, bytes)
    }

    /// Syncs the packs that are closed, or have at least this many bytes to sync.
    fn sync_from(&mut self, bytes: u64) -> io::Result<()> {
        let WriterState { unsynced, open, .. } = &mut *self.state;
        let due = unsynced.extract_if(.., |id, it| it.1 >= bytes || !open.contains(&Some(*id)));
        let mut due = due.filter(|_| !planted("checkpoint-without-sync"));
        due.try_for_each(|(_, (file, _))| file.sync())
    }

    /// Makes every block durable, and returns the packs that they need.
    pub fn finish(&mut self) -> io::Result<Vec<Pack>> {
        self.sync_from(0)?;
        if std::mem::take(&mut self.state.has_new_names) {
            self.disk.sync_folder(&super::packs_folder(&self.packs.folder))?;
        }
        self.state.forget_unused();
        Ok(self.state.packs.values().cloned().collect())
    }

    /// Visits the heads that have changed since this was last called, or else all of them.
    pub fn take_heads<E>(
        &mut self,
        all: bool,
        mut visit: impl FnMut((FileId, u32, Head)) -> Result<(), E>,
    ) -> Result<(), E> {
        let (changed, index) = (std::mem::take(&mut self.state.changed), self.packs.index.read());
        match all {
            true => index.blocks().try_for_each(visit),
            false => changed.into_iter().try_for_each(|(f, b)| visit((f, b, index.get(f, b)))),
        }
    }
}
