//! The files of a copy that is being received.
//!
//! A draft begins as the member's own checkpoint, whose files it shares by hard links, and takes only
//! what differs. It outlasts an attempt that breaks off, so the next goes on from what has arrived,
//! whichever leader makes it.

use super::salvage::Salvage;
use super::{CHECKPOINT, Chunk, Offer, Piece, Want};
use crate::buffer::Segment;
use crate::checkpoint::{self, Checkpoint};
use crate::files::Failure;
use crate::packs::{Held, Packs};
use crate::pages::FileId;
use crate::replica;
use std::collections::BTreeSet;
use std::{io, sync::Arc};
use tidewater_formats::stored::COPY;
use tidewater_model::GroupId;
use tidewater_model::planted::planted;
use tidewater_replication::disk::damage;
use tidewater_replication::{Base, Disk};

pub struct Draft {
    group: GroupId,
    generation: u64,
    packs: Arc<Packs>,
    /// The folder of the replica that it began as, if any.
    origin: Option<Arc<str>>,
    /// The blocks that the present attempt has offered. The copy has no others.
    offered: BTreeSet<(FileId, u32)>,
    /// The blocks that any attempt has brought, and that aren't sound.
    damaged: BTreeSet<(FileId, u32)>,
}

impl Draft {
    /// For a copy of the group as of `base`.
    pub fn new(disk: &dyn Disk, group: GroupId, generation: u64, base: &Base) -> Self {
        let folder: Arc<str> = replica::folder(group, generation).into();
        let own = checkpoint::load(disk, group, 0).ok().flatten();
        let own = own.filter(|(_, own)| base.continues(own.id)).map(|(it, _)| it.pages.packs);
        let shared = own.as_ref().and_then(|own| {
            let shared = own.share(disk, folder.clone(), generation);
            shared.inspect_err(|error| tracing::info!(%group, %error, "a copy will be whole")).ok()
        });
        Self {
            group,
            generation,
            packs: shared.unwrap_or_else(|| Packs::empty(folder, !generation)),
            origin: own.map(|it| it.folder.clone()),
            offered: BTreeSet::new(),
            damaged: BTreeSet::new(),
        }
    }

    /// Writes a chunk's pieces, and returns the offers that it wants.
    pub fn take(
        &mut self,
        disk: &dyn Disk,
        chunk: &Chunk,
        pack_bytes: u64,
    ) -> Result<Vec<Want>, Failure> {
        if chunk.number == 0 {
            self.offered.clear();
        }
        let mut writer = self.packs.writer(disk, pack_bytes);
        for piece in &chunk.pieces {
            match piece {
                Piece::Block(block) => {
                    let is_sound = writer.add_block(block)?;
                    self.damaged.extend((!is_sound).then_some((block.id.file, block.id.number)));
                }
                Piece::File { path, offset, bytes } => {
                    let path = format!("{}/{path}", self.packs.folder);
                    if *offset == 0 {
                        disk.remove(&path)?;
                    }
                    disk.create(&path)?.write_at(bytes, *offset)?;
                }
            }
        }
        writer.commit()?;
        drop(writer);
        let mut wanted = Vec::new();
        for (place, offer) in (0..).zip(&chunk.offers) {
            let held = match offer {
                Offer::Block(id) => {
                    self.offered.insert((id.file, id.number));
                    let is_kept = planted("keep-a-stale-block") && self.origin.is_some();
                    self.packs.held_of(*id).filter(|_| !is_kept)
                }
                Offer::Spool(segment) => (!self.find_spool(disk, segment)?).then(Held::default),
            };
            wanted.extend(held.map(|held| Want { place, held }));
        }
        Ok(wanted)
    }

    /// Whether the draft has this file sound, or can share it. If not, it has none of that name.
    fn find_spool(&self, disk: &dyn Disk, segment: &Segment) -> io::Result<bool> {
        let path = segment.path(&self.packs.folder);
        let is_sound = |folder: &str| segment.read(disk, folder, 0, None).is_ok();
        if is_sound(&self.packs.folder) {
            return Ok(true);
        }
        damage::unless_lost(disk.remove(&path))?;
        let origin = self.origin.as_deref().filter(|origin| is_sound(origin));
        Ok(origin.is_some_and(|origin| disk.link(&segment.path(origin), &path).is_ok()))
    }

    /// Once the last chunk has been taken.
    pub fn finish(self, disk: &dyn Disk, pack_bytes: u64) -> Result<Salvage, Failure> {
        let mut writer = self.packs.writer(disk, pack_bytes);
        writer.retain_blocks(|file, number| self.offered.contains(&(file, number)));
        writer.commit()?;
        drop(writer);
        let path = format!("{}/{CHECKPOINT}", self.packs.folder);
        let bytes = disk.read(&path)?.unwrap_or_default();
        disk.remove(&path)?;
        let mut checkpoint: Checkpoint = COPY.open(&bytes).map_err(io::Error::other)?;
        checkpoint.generation = self.generation;
        let copied = checkpoint.clone().into_replica(self.group, |_| Ok(self.packs.clone()));
        Ok(Salvage::new(checkpoint, &copied.map_err(io::Error::other)?.0, &self.damaged))
    }
}
