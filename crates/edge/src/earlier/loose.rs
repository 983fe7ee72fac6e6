//! The files of 0.1.0 and 0.2.0, one for each database: a header, then a slot for each page.
//!
//! 0.3.0 and 0.3.1 read such a file as its blocks' images until they had moved it, so those blocks may
//! have chains. Slots are copied as they are. A crash of 0.2.0 may have left pages torn or ahead of its
//! checkpoint: the log since mends the first and skips the second.

use crate::files::{Failure, remove_others};
use crate::packs::{BLOCK_PAGES, Head, Index, NO_PACK, Packs, Place, SLOT_BYTES};
use crate::pages::{FileId, Stored};
use std::{io, sync::Arc};
use tidewater_formats::envelope;
use tidewater_model::DbId;
use tidewater_replication::disk::{Disk, File, damage};

const MAGIC: [u8; 8] = *b"TWPAGE\x00\x01";
const HEADER_BYTES: usize = 20;

/// Such a block's offset is the revision that its file must have.
fn is_loose(head: &Head) -> bool {
    head.exists() && head.image.pack == NO_PACK
}

/// The index of a group that has a file for each database.
pub fn index(files: impl Iterator<Item = (DbId, Stored)>) -> Index {
    let mut index = Index::default();
    for (db, stored) in files {
        let (revision, count) = (stored.extent.revision, stored.extent.pages);
        let image = Place { pack: NO_PACK, offset: revision.try_into().unwrap_or(u32::MAX) };
        for block in 0..count.div_ceil(BLOCK_PAGES) {
            let pages = (count - block * BLOCK_PAGES).min(BLOCK_PAGES) as u8;
            let head = Head { revision, pages, image, image_pages: pages, ..Head::default() };
            index.set(stored.file(db), block, head);
        }
    }
    index
}

pub fn path(folder: &str, file: FileId) -> String {
    format!("{folder}/pages/{}-{}", file.db, file.born)
}

pub fn has_any(disk: &dyn Disk, folder: &str) -> io::Result<bool> {
    Ok(!disk.list(&format!("{folder}/pages"))?.is_empty())
}

fn blocks_from(packs: &Packs, file: FileId) -> impl Iterator<Item = (FileId, u32, Head)> {
    let next = |(file, block, _): &(_, u32, _)| packs.block_from(*file, block + 1);
    std::iter::successors(packs.block_from(file, 0), next)
}

fn blocks_of(packs: &Packs, file: FileId) -> impl Iterator<Item = Head> {
    blocks_from(packs, file).take_while(move |it| it.0 == file).map(|(_, _, head)| head)
}

/// Copies whole files into packs up to `bytes` but at least one.
pub fn pack_some(
    disk: &dyn Disk,
    packs: &Arc<Packs>,
    pack_bytes: u64,
    bytes: u64,
) -> Result<(), Failure> {
    let (mut writer, mut copied) = (packs.writer(disk, pack_bytes), 0);
    let mut open: Option<(FileId, Option<Box<dyn File>>)> = None;
    for (file, block, head) in blocks_from(packs, FileId::default()).filter(|it| is_loose(&it.2)) {
        if open.as_ref().is_none_or(|(last, _)| *last != file) {
            let size: u64 = blocks_of(packs, file).map(|head| head.image_bytes()).sum();
            if copied > 0 && copied + size > bytes {
                break;
            }
            open = Some((file, damage::unless_lost(disk.open(&path(&packs.folder, file)))?));
        }
        let slots = image(open.as_ref().and_then(|it| it.1.as_deref()), block, &head)?;
        writer.replace_image(file, block, head, &slots);
        writer.commit()?;
        copied += slots.len() as u64;
    }
    Ok(())
}

/// What is lost or outdated comes out as zeros, which fail their checksums until a peer lends the pages.
fn image(file: Option<&dyn File>, block: u32, head: &Head) -> io::Result<Vec<u8>> {
    let mut slots = vec![0; head.image_bytes() as usize];
    if let Some(file) = file
        && !is_outdated(file, head.image)?
    {
        let offset = HEADER_BYTES as u64 + u64::from(block * BLOCK_PAGES) * SLOT_BYTES as u64;
        damage::read_around(file, &mut slots, offset)?;
    }
    Ok(slots)
}

/// Whether the file is older than its checkpoint left it. A torn header tells nothing, and each
/// page's own checksum still stands.
fn is_outdated(file: &dyn File, image: Place) -> io::Result<bool> {
    let mut header = [0; HEADER_BYTES];
    damage::read_around(file, &mut header, 0)?;
    let sound = envelope::open(&header).filter(|body| body.starts_with(&MAGIC));
    let revision = sound.and_then(|body| body.last_chunk().copied()).map(u64::from_le_bytes);
    Ok(revision.is_some_and(|revision| revision < image.offset.into()))
}

/// The stored checkpoint must have the index as it is.
pub fn remove_unused(disk: &dyn Disk, packs: &Packs) -> io::Result<()> {
    let parse = |name: &str| {
        let (db, born) = name.split_once('-')?;
        Some(FileId { db: DbId(db.parse().ok()?), born: born.parse().ok()? })
    };
    let is_needed = |file| blocks_of(packs, file).any(|head| is_loose(&head));
    remove_others(disk, &format!("{}/pages", packs.folder), |it| parse(it).is_some_and(is_needed))
}
