//! The files of 0.1.0 and 0.2.0, one for each database: a header, then a slot for each page.
//!
//! 0.3.0 and 0.3.1 read such a file as its blocks' images until they had moved it, so those blocks may
//! have chains. Slots are copied as they are. A crash of 0.2.0 may have left pages torn or ahead of its
//! checkpoint: the log since mends the first and skips the second.

use crate::files::Failure;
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

/// One file's blocks that are still loose.
fn blocks_of(packs: &Packs, file: FileId) -> Vec<(u32, Head)> {
    let all = blocks_from(packs, file).take_while(|it| it.0 == file);
    all.filter(|it| is_loose(&it.2)).map(|(_, block, head)| (block, head)).collect()
}

fn offset(block: u32) -> u64 {
    HEADER_BYTES as u64 + u64::from(block * BLOCK_PAGES) * SLOT_BYTES as u64
}

/// Copies about this many bytes into packs, and at least one block. It takes a file from its end, so
/// that the file can shrink, and the disk needs no room for a second copy of it.
pub fn pack_some(
    disk: &dyn Disk,
    packs: &Arc<Packs>,
    pack_bytes: u64,
    bytes: u64,
) -> Result<(), Failure> {
    let (mut writer, mut copied, mut file) = (packs.writer(disk, pack_bytes), 0, FileId::default());
    while copied <= bytes
        && let Some((next, ..)) = blocks_from(packs, file).find(|it| is_loose(&it.2))
    {
        file = next;
        let opened = match disk.open(&path(&packs.folder, file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            opened => Some(opened?),
        };
        let blocks = blocks_of(packs, file);
        let fitting = 1 + (bytes - copied) as usize / (BLOCK_PAGES as usize * SLOT_BYTES);
        for &(block, head) in &blocks[blocks.len().saturating_sub(fitting)..] {
            writer.replace_image(file, block, head, &image(opened.as_deref(), block, &head)?);
            writer.commit()?;
            copied += head.image_bytes();
        }
    }
    Ok(())
}

/// What is lost or outdated comes out as zeros, which fail their checksums until a peer lends the pages.
/// A failed read is an error, since the file may be sound and is about to be deleted.
fn image(file: Option<&dyn File>, block: u32, head: &Head) -> io::Result<Vec<u8>> {
    let mut slots = vec![0; head.image_bytes() as usize];
    if let Some(file) = file
        && !is_outdated(file, head.image)?
    {
        file.read_at(&mut slots, offset(block))?;
    }
    Ok(slots)
}

/// Whether the file is older than its checkpoint left it. A torn header tells nothing, and each
/// page's own checksum still stands.
fn is_outdated(file: &dyn File, image: Place) -> io::Result<bool> {
    let mut header = [0; HEADER_BYTES];
    file.read_at(&mut header, 0)?;
    let sound = envelope::open(&header).filter(|body| body.starts_with(&MAGIC));
    let revision = sound.and_then(|body| body.last_chunk().copied()).map(u64::from_le_bytes);
    Ok(revision.is_some_and(|revision| revision < image.offset.into()))
}

/// Deletes or shortens the files to what is still loose. The stored checkpoint must have the index as it is.
pub fn remove_unused(disk: &dyn Disk, packs: &Packs) -> io::Result<()> {
    let parse = |name: &str| {
        let (db, born) = name.split_once('-')?;
        Some(FileId { db: DbId(db.parse().ok()?), born: born.parse().ok()? })
    };
    let folder = format!("{}/pages", packs.folder);
    for name in disk.list(&folder)? {
        let path = format!("{folder}/{name}");
        let Some((block, head)) = parse(&name).and_then(|file| blocks_of(packs, file).pop()) else {
            disk.remove(&path)?;
            continue;
        };
        let end = offset(block) + head.image_bytes();
        if let Some(file) = damage::unless_lost(disk.open(&path))?
            && file.size()? > end
        {
            file.set_size(end)?;
        }
    }
    Ok(())
}
