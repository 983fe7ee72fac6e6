//! Where a group's pages lie on the disk: in packs, which are files that only grow.
//!
//! A database's pages are cut into blocks of 64. A block is an *image* of its pages, and a chain
//! of *links* with the edits since. A checkpoint appends one link for each block that changed, and
//! reads nothing to do so. Once a chain is long it is merged. Once it is heavy, or requests keep
//! reading it, it is folded into a new image. Nothing is overwritten, so a crash tears nothing
//! that a checkpoint names. A block that [can't be read](unreadable) is neither folded nor moved.
//!
//! Any thread may read. Only jobs of the files' queue write, so never two at once.

mod block;
mod cleaning;
mod common;
mod edits;
mod flush;
mod folding;
mod image;
mod index;
mod open_packs;
mod pieces;
mod pin;
mod read_ahead;
mod slots;
mod source;
#[cfg(test)]
mod tests;
mod unreadable;
mod writer;

pub use block::{Block, BlockId, Held};
pub use cleaning::Allowance;
pub use edits::{ALL_PAGES, Edit, Edits};
pub use flush::Flush;
pub use index::{Head, Index, NO_PACK, Place};
pub use pieces::{Pieces, Span};
pub use pin::Pin;
pub use slots::{SLOT_BYTES, Slot, Slots, checksum};
pub use source::Source;
pub use writer::{Pack, Writer};

use crate::pages::FileId;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use std::sync::{Arc, Weak};
use std::{io, ops::Range};
use tidewater_replication::{Disk, File};

pub const BLOCK_PAGES: u32 = u64::BITS;

pub struct Packs {
    pub folder: Arc<str>,
    index: RwLock<Index>,
    state: Mutex<writer::WriterState>,
    /// Those that the disk keeps open for requests.
    open: RwLock<FxHashMap<u32, Weak<dyn File>>>,
    demand: Mutex<folding::Demand>,
}

impl Packs {
    /// `seed` names new packs, and must differ from one run of the node to the next.
    pub fn new(folder: Arc<str>, index: Index, packs: Vec<Pack>, seed: u64) -> Arc<Self> {
        let state = writer::WriterState::new(packs, &index, seed).into();
        Arc::new(Self {
            folder,
            index: index.compacted().into(),
            state,
            open: RwLock::default(),
            demand: Mutex::default(),
        })
    }

    pub fn empty(folder: Arc<str>, seed: u64) -> Arc<Self> {
        Self::new(folder, Index::default(), Vec::new(), seed)
    }

    /// The same blocks in another folder, by hard links. Neither writes where the other reads.
    pub fn share(&self, disk: &dyn Disk, folder: Arc<str>, seed: u64) -> io::Result<Arc<Self>> {
        let (state, index) = (self.state.lock(), self.index.read());
        let link = |id: &u32| disk.link(&path(&self.folder, *id), &path(&folder, *id));
        let linked = state.packs.keys().try_for_each(link);
        linked.and_then(|()| disk.sync_folder(&packs_folder(&folder)))?;
        let packs = state.packs.values().map(|it| Pack { live_bytes: 0, ..it.clone() });
        Ok(Self::new(folder, index.clone(), packs.collect(), seed))
    }

    /// A pack's file, for scattered reads. It may block.
    pub fn open(&self, disk: &dyn Disk, pack: u32) -> io::Result<Arc<dyn File>> {
        if let Some(file) = self.if_open(pack) {
            return Ok(file);
        }
        let file = disk.open_scattered(&path(&self.folder, pack))?;
        self.open.write().insert(pack, Arc::downgrade(&file));
        Ok(file)
    }

    pub fn if_open(&self, pack: u32) -> Option<Arc<dyn File>> {
        self.open.read().get(&pack)?.upgrade()
    }

    /// The first block at or after this one.
    pub fn block_from(&self, file: FileId, number: u32) -> Option<(FileId, u32, Head)> {
        self.index.read().blocks_from(file, number).next()
    }

    /// Deletes the files that no block needs. The stored checkpoint must have the index as it is.
    pub fn remove_unused(&self, disk: &dyn Disk) -> io::Result<()> {
        let state = self.state.lock();
        let pins: Vec<_> = state.pins.iter().filter_map(Weak::upgrade).collect();
        let is_needed = |id| state.has(id) || pins.iter().any(|pin| pin.keeps(id));
        let is_used = |name: &str| u32::from_str_radix(name, 16).is_ok_and(is_needed);
        self.open.write().retain(|id, _| is_needed(*id));
        crate::files::remove_others(disk, &packs_folder(&self.folder), is_used)
    }
}

fn packs_folder(folder: &str) -> String {
    format!("{folder}/packs")
}

fn path(folder: &str, pack: u32) -> String {
    format!("{folder}/packs/{pack:08x}")
}

/// The numbers of a block's first `pages` pages.
fn pages_of(block: u32, pages: u8) -> Range<u32> {
    block * BLOCK_PAGES..block * BLOCK_PAGES + u32::from(pages)
}

/// A page's place in its block's mask.
fn bit(number: u32) -> u64 {
    1 << (number % BLOCK_PAGES)
}
