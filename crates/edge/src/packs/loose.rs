//! The files of 0.1.0 and 0.2.0, one for each database: a header, then a slot for each page.
//!
//! Such a file serves as its blocks' images, and is never written again. Cleaning moves them to
//! packs, and the file goes once a stored checkpoint needs none of it. A crash of the old release may
//! have left pages torn or ahead of its checkpoint. The log since mends the first and skips the second.

use super::index::{Head, Index, Place};
use super::{BLOCK_PAGES, slots::SLOT_BYTES};
use crate::pages::{FileId, Stored};
use std::io;
use tidewater_formats::envelope;
use tidewater_model::DbId;
use tidewater_replication::disk::{Disk, File, damage};

/// Stands for the pack of a loose image, whose offset is then the revision that its file must have.
pub const LOOSE: u32 = 0;
const MAGIC: [u8; 8] = *b"TWPAGE\x00\x01";
const HEADER_BYTES: usize = 20;

impl Index {
    /// The index of a group that has a file for each database.
    pub fn of_loose_files(files: impl Iterator<Item = (DbId, Stored)>) -> Self {
        let mut index = Self::default();
        for (db, stored) in files {
            let (revision, count) = (stored.extent.revision, stored.extent.pages);
            let image = Place { pack: LOOSE, offset: revision.try_into().unwrap_or(u32::MAX) };
            for block in 0..count.div_ceil(BLOCK_PAGES) {
                let pages = (count - block * BLOCK_PAGES).min(BLOCK_PAGES) as u8;
                let head = Head { revision, pages, image, image_pages: pages, ..Head::default() };
                index.set(stored.file(db), block, head);
            }
        }
        index
    }
}

pub fn path(folder: &str, file: FileId) -> String {
    format!("{folder}/pages/{}-{}", file.db, file.born)
}

pub fn offset(number: u32) -> u64 {
    HEADER_BYTES as u64 + u64::from(number) * SLOT_BYTES as u64
}

/// Whether the file is older than its checkpoint left it. A torn header tells nothing, and each
/// page's own checksum still stands.
pub fn is_outdated(file: &dyn File, image: Place) -> io::Result<bool> {
    let mut header = [0; HEADER_BYTES];
    damage::read_around(file, &mut header, 0)?;
    let sound = envelope::open(&header).filter(|body| body.starts_with(&MAGIC));
    let revision = sound.and_then(|body| body.last_chunk().copied()).map(u64::from_le_bytes);
    Ok(revision.is_some_and(|revision| revision < image.offset.into()))
}

pub fn remove_unused(disk: &dyn Disk, folder: &str, index: &Index) -> io::Result<()> {
    let parse = |name: &str| {
        let (db, born) = name.split_once('-')?;
        Some(FileId { db: DbId(db.parse().ok()?), born: born.parse().ok()? })
    };
    let is_loose = |head: &Head| head.exists() && head.image.pack == LOOSE;
    let is_used = |name: &str| parse(name).is_some_and(|it| index.heads(it).iter().any(is_loose));
    crate::files::remove_others(disk, &format!("{folder}/pages"), is_used)
}
