//! Walks through a group's stored checkpoint for a copy, checking what it reads.

use super::{CHECKPOINT, Piece};
use crate::buffer::Segment;
use crate::checkpoint::{self, Checkpoint};
use crate::packs::{Block, Packs, Reach, Source};
use crate::pages::FileId;
use bytes::Bytes;
use std::collections::BTreeSet;
use std::{io, sync::Arc};
use tidewater_formats::stored::COPY;
use tidewater_model::GroupId;
use tidewater_replication::disk::{Disk, damage};

pub struct Reader {
    /// As of the checkpoint, with the next block, until all have been read.
    blocks: Option<(Arc<Packs>, FileId, u32)>,
    /// Files that may have holes.
    arriving: BTreeSet<FileId>,
    folder: Arc<str>,
    /// Those that are left, with the next at the end.
    segments: Vec<Arc<Segment>>,
    /// What is left of it.
    checkpoint: Bytes,
    /// How far the next spool file has been read, or else the checkpoint.
    offset: u64,
    /// Whether damage ends the copy.
    strict: bool,
}

impl Reader {
    pub fn open(disk: &dyn Disk, group: GroupId, strict: bool) -> io::Result<Self> {
        let loaded = checkpoint::load(disk, group, 0).map_err(io::Error::other)?;
        let (replica, base) = loaded.ok_or(io::ErrorKind::NotFound)?;
        let (checkpoint, mut bytes) = (Checkpoint::whole(&replica, base), Vec::new());
        COPY.seal(&checkpoint, &mut bytes);
        Ok(Self {
            blocks: Some((replica.pages.packs, FileId::default(), 0)),
            arriving: replica.state.arriving.iter().map(|(db, it)| it.stored.file(*db)).collect(),
            folder: replica.pages.folder,
            segments: checkpoint.segments().cloned().collect(),
            checkpoint: bytes.into(),
            offset: 0,
            strict,
        })
    }

    pub fn is_done(&self) -> bool {
        self.checkpoint.is_empty()
    }

    pub fn read(&mut self, disk: &dyn Disk, mut room: usize) -> io::Result<Vec<Piece>> {
        let mut pieces = self.read_blocks(disk, &mut room)?;
        while room > 0 && !self.is_done() {
            let (offset, segment) = (self.offset, self.segments.last().cloned());
            let (path, bytes) = match segment {
                Some(segment) => {
                    (format!("spool/{}", segment.name()), self.read_spool(disk, &segment, room)?)
                }
                None => {
                    let bytes = self.checkpoint.split_to(room.min(self.checkpoint.len()));
                    self.offset += bytes.len() as u64;
                    (CHECKPOINT.into(), bytes)
                }
            };
            room = room.saturating_sub(bytes.len() + 64);
            pieces.extend((!bytes.is_empty()).then_some(Piece::File { path, offset, bytes }));
        }
        Ok(pieces)
    }

    fn read_blocks(&mut self, disk: &dyn Disk, room: &mut usize) -> io::Result<Vec<Piece>> {
        let mut pieces = Vec::new();
        let Some((packs, mut file, mut number)) = self.blocks.take() else { return Ok(pieces) };
        let mut source = Source::new(Reach::Disk(disk), packs.clone());
        while *room > 0 {
            let Some(found) = packs.block_from(file, number) else { return Ok(pieces) };
            let head;
            (file, number, head) = found;
            let slots = source.slots(file, head.numbers(number))?;
            let is_checked = self.strict && !self.arriving.contains(&file);
            if let Some(page) = slots.damaged().next().filter(|_| is_checked) {
                return Err(io::Error::other(format!("page {page} of {} is damaged", file.db)));
            }
            let block = Block::new(file, number, head, slots);
            (*room, number) = (room.saturating_sub(block.bytes()), number + 1);
            pieces.push(Piece::Block(block));
        }
        self.blocks = Some((packs, file, number));
        Ok(pieces)
    }

    fn read_spool(&mut self, disk: &dyn Disk, segment: &Segment, most: usize) -> io::Result<Bytes> {
        let (start, size) = (self.offset, u64::from(segment.file_bytes()));
        let (mut bytes, end) = (Vec::new(), size.min(start + most as u64));
        // If it has been deleted since, the log will say so.
        if let Some(file) = damage::unless_lost(disk.open(&segment.path(&self.folder)))? {
            bytes.resize((end - start) as usize, 0);
            damage::read_around(&*file, &mut bytes, start)?;
            if self.strict {
                segment.check(disk, &self.folder, start..end)?;
            }
        }
        self.offset = end;
        if end == size {
            self.segments.pop();
            self.offset = 0;
        }
        Ok(bytes.into())
    }
}
