//! Walks through a group's stored checkpoint for a copy: offers each block and spool file, and reads
//! and checks those that the receiver wants.

use super::{CHECKPOINT, Offer, Piece};
use crate::buffer::Segment;
use crate::checkpoint::{self, Checkpoint};
use crate::packs::{Block, BlockId, Held, Packs, Pin, Source};
use crate::pages::FileId;
use bytes::Bytes;
use std::collections::{BTreeSet, VecDeque};
use std::{io, sync::Arc};
use tidewater_formats::stored::COPY;
use tidewater_model::GroupId;
use tidewater_replication::Base;
use tidewater_replication::disk::{Disk, damage};

/// What an offer, or a piece beyond its bytes, is taken to weigh.
const OVERHEAD_BYTES: usize = 64;

pub struct Reader {
    pub base: Base,
    /// As of the checkpoint.
    packs: Arc<Packs>,
    /// Later checkpoints leave those packs, and no others, so a slow copy can't fill the disk.
    _pin: Arc<Pin>,
    /// Where the offers go on, until all blocks have been offered.
    next_block: Option<(FileId, u32)>,
    /// Those that are still to be offered.
    segments: Vec<Arc<Segment>>,
    wanted: VecDeque<(Offer, Held)>,
    /// Files that may have holes.
    arriving: BTreeSet<FileId>,
    /// What is left of it.
    checkpoint: Bytes,
    /// How far the next spool file has been read, or else the checkpoint.
    offset: u64,
    /// Whether damage ends the copy.
    pub strict: bool,
}

impl Reader {
    pub fn open(disk: &dyn Disk, group: GroupId, live: &Packs, strict: bool) -> io::Result<Self> {
        let loaded = checkpoint::load(disk, group, 0).map_err(io::Error::other)?;
        let (replica, base) = loaded.ok_or(io::ErrorKind::NotFound)?;
        let (checkpoint, mut bytes) = (Checkpoint::whole(&replica, base.clone()), Vec::new());
        COPY.seal(&checkpoint, &mut bytes);
        Ok(Self {
            base,
            _pin: live.pin_packs_of(&replica.pages.packs),
            packs: replica.pages.packs,
            next_block: Some(Default::default()),
            segments: checkpoint.segments().cloned().collect(),
            wanted: VecDeque::new(),
            arriving: replica.state.arriving.iter().map(|(db, it)| it.stored.file(*db)).collect(),
            checkpoint: bytes.into(),
            offset: 0,
            strict,
        })
    }

    pub fn is_done(&self) -> bool {
        self.checkpoint.is_empty()
    }

    pub fn want(&mut self, offers: impl Iterator<Item = (Offer, Held)>) {
        self.wanted.extend(offers);
    }

    /// What is wanted comes first, then more offers, and the checkpoint once those are all answered.
    pub fn read(&mut self, disk: &dyn Disk, room: usize) -> io::Result<(Vec<Piece>, Vec<Offer>)> {
        let (mut pieces, room_left) = self.read_wanted(disk, room)?;
        let offers = if self.wanted.is_empty() { self.offer(room / 4) } else { Vec::new() };
        if self.wanted.is_empty() && offers.is_empty() && room_left > 0 {
            let bytes = self.checkpoint.split_to(room_left.min(self.checkpoint.len()));
            let offset = self.offset;
            self.offset += bytes.len() as u64;
            pieces.push(Piece::File { path: CHECKPOINT.into(), offset, bytes });
        }
        Ok((pieces, offers))
    }

    fn offer(&mut self, mut room: usize) -> Vec<Offer> {
        let mut offers = Vec::new();
        while room > 0 {
            let block = self.next_block.and_then(|(file, at)| self.packs.block_from(file, at));
            self.next_block = block.map(|(file, number, _)| (file, number + 1));
            let (offer, weight) = match (block, self.segments.pop_if(|_| block.is_none())) {
                (Some((file, number, head)), _) => {
                    (Offer::Block(BlockId::new(file, number, head)), 1)
                }
                (_, Some(it)) => (Offer::Spool(it.clone()), 1 + it.weights().count()),
                _ => break,
            };
            room = room.saturating_sub(weight * OVERHEAD_BYTES);
            offers.push(offer);
        }
        offers
    }

    /// Also returns how much room is left.
    fn read_wanted(&mut self, disk: &dyn Disk, mut room: usize) -> io::Result<(Vec<Piece>, usize)> {
        let mut source = Source::new(disk, self.packs.clone());
        let mut pieces = Vec::new();
        while let Some((offer, held)) = self.wanted.pop_front_if(|_| room > 0) {
            let piece = match offer {
                Offer::Block(id) => Some(self.read_block(&mut source, id, held)?),
                Offer::Spool(segment) => self.read_spool(disk, segment, room)?,
            };
            room = room.saturating_sub(piece.as_ref().map_or(0, Piece::bytes) + OVERHEAD_BYTES);
            pieces.extend(piece);
        }
        Ok((pieces, room))
    }

    fn read_block(&self, source: &mut Source<'_>, id: BlockId, held: Held) -> io::Result<Piece> {
        let slots = source.slots(id.file, id.numbers())?;
        let is_checked = self.strict && !self.arriving.contains(&id.file);
        if let Some(page) = slots.damaged().next().filter(|_| is_checked) {
            return Err(io::Error::other(format!("page {page} of {} is damaged", id.file.db)));
        }
        Ok(Piece::Block(Block::new(id, &source.head(id.file, id.number), &slots, held)))
    }

    /// What doesn't fit stays wanted.
    fn read_spool(
        &mut self,
        disk: &dyn Disk,
        segment: Arc<Segment>,
        most: usize,
    ) -> io::Result<Option<Piece>> {
        let (offset, size) = (std::mem::take(&mut self.offset), u64::from(segment.file_bytes()));
        let (folder, end) = (&self.packs.folder, size.min(offset + most as u64));
        // If it has been deleted since, the log will say so.
        let Some(file) = damage::unless_lost(disk.open(&segment.path(folder)))? else {
            return Ok(None);
        };
        let mut bytes = vec![0; (end - offset) as usize];
        damage::read_around(&*file, &mut bytes, offset)?;
        if self.strict {
            segment.check(disk, folder, offset..end)?;
        }
        let path = format!("spool/{}", segment.name());
        if end < size {
            self.offset = end;
            self.wanted.push_front((Offer::Spool(segment), Held::default()));
        }
        Ok(Some(Piece::File { path, offset, bytes: bytes.into() }))
    }
}
