//! A database's file: a header, then one checksummed slot for each page.
//!
//! A checkpoint writes in place, so a crash can tear it. Changes hold absolute bytes, so replaying
//! them over any mix of old and new bytes gives the right page, and the checksum that the leader
//! logged says whether it did. A page that still fails is damaged, and is never served.

use super::{Extent, FileId};
use std::io;
use tidewater_engine::{PAGE_BYTES, Page};
use tidewater_model::DbId;
use tidewater_replication::{Disk, File};

const MAGIC: [u8; 8] = *b"TWPAGE\x00\x01";
const HEADER_BYTES: usize = 20;
/// A page, the revision that last changed it, and a checksum.
const SLOT_BYTES: usize = PAGE_BYTES + 12;
/// Slots are read this many at a time: a system call costs more than copying them.
pub const RUN_PAGES: u32 = 16;

pub fn path(folder: &str, file: FileId) -> String {
    format!("{folder}/pages/{}-{}", file.db, file.born)
}

pub fn checksum(page: &Page) -> u32 {
    crc32fast::hash(page)
}

/// Ties a checksum to its place, so that a page written to the wrong one fails it.
fn seal(checksum: u32, db: DbId, number: u32, revision: u64) -> u32 {
    let mix =
        |hash: u64, word: u64| (hash ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29);
    let place = [db.0, number.into(), revision].into_iter().fold(1, mix);
    checksum ^ (place ^ (place >> 32)) as u32
}

fn offset(number: u32) -> u64 {
    HEADER_BYTES as u64 + u64::from(number) * SLOT_BYTES as u64
}

/// A page with the revision that last changed it.
#[derive(Clone)]
pub struct Slot {
    pub revision: u64,
    pub page: Page,
}

impl Slot {
    pub const EMPTY: Self = Self { revision: 0, page: [0; PAGE_BYTES] };
}

/// An open file. A missing or outdated one reads as zeros, so that every page counts as damaged.
pub struct PageFile {
    db: DbId,
    file: Option<Box<dyn File>>,
    /// Whether the file has at least the revision that the last checkpoint gave it.
    current: bool,
    /// The bytes of the run that was read last, after room for the header.
    run: Vec<u8>,
    run_start: u32,
}

impl PageFile {
    pub fn open(disk: &dyn Disk, folder: &str, id: FileId, filed: Extent) -> io::Result<Self> {
        let file = match disk.open(&path(folder, id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            other => Some(other?),
        };
        Self::check(id.db, file, filed)
    }

    /// Opens the file for writing. An outdated one is emptied, as its pages would look sound.
    pub fn create(disk: &dyn Disk, folder: &str, id: FileId, filed: Extent) -> io::Result<Self> {
        let opened = Self::check(id.db, Some(disk.create(&path(folder, id))?), filed)?;
        if !opened.current {
            opened.handle().set_size(0)?;
        }
        Ok(opened)
    }

    fn check(db: DbId, file: Option<Box<dyn File>>, filed: Extent) -> io::Result<Self> {
        let mut opened = Self { db, file, current: true, run: Vec::new(), run_start: u32::MAX };
        if filed.revision > 0 {
            opened.read_run(0)?;
            // A torn header tells nothing, and each page's own checksum still stands.
            opened.current = opened.header_revision().is_none_or(|found| found >= filed.revision);
        }
        Ok(opened)
    }

    fn header_revision(&self) -> Option<u64> {
        let (fields, check) = self.run[..HEADER_BYTES].split_last_chunk()?;
        let revision = fields.strip_prefix(&MAGIC)?.try_into().ok()?;
        (crc32fast::hash(fields) == u32::from_le_bytes(*check))
            .then(|| u64::from_le_bytes(revision))
    }

    fn read_run(&mut self, start: u32) -> io::Result<()> {
        self.run.resize(offset(RUN_PAGES) as usize, 0);
        self.run_start = u32::MAX;
        let at = offset(start) - HEADER_BYTES as u64;
        let read = self.file.as_ref().map_or(Ok(0), |file| file.read_at(&mut self.run, at))?;
        self.run[read..].fill(0);
        self.run_start = start;
        Ok(())
    }

    /// Makes the next read go to the disk again.
    pub fn forget(&mut self) {
        self.run_start = u32::MAX;
    }

    fn slot_bytes(&mut self, number: u32) -> io::Result<&[u8]> {
        if !self.current {
            return Ok(&[0; SLOT_BYTES]);
        }
        let start = number - number % RUN_PAGES;
        if self.run_start != start {
            self.read_run(start)?;
        }
        Ok(&self.run[offset(number - start) as usize..][..SLOT_BYTES])
    }

    /// A page's bytes as they are, torn or not, for a replay to build on.
    pub fn read_unchecked(&mut self, number: u32, page: &mut Page) -> io::Result<()> {
        page.copy_from_slice(&self.slot_bytes(number)?[..PAGE_BYTES]);
        Ok(())
    }

    /// A page and its revision, or `None` if it fails its checksum.
    pub fn read(&mut self, number: u32) -> io::Result<Option<(u64, &Page)>> {
        let db = self.db;
        let (page, trailer) = self.slot_bytes(number)?.split_first_chunk().expect("a whole slot");
        let revision = u64::from_le_bytes(trailer[..8].try_into().expect("eight bytes"));
        let sound = trailer[8..] == seal(checksum(page), db, number, revision).to_le_bytes();
        Ok(sound.then_some((revision, page)))
    }

    /// Writes pages, given in order with the checksums that they should have. Neighbours share a
    /// system call.
    pub fn write<'a>(
        &mut self,
        slots: impl IntoIterator<Item = (u32, &'a Slot, u32)>,
    ) -> io::Result<()> {
        self.forget();
        let (mut bytes, mut start, mut next) = (std::mem::take(&mut self.run), 0, 0);
        bytes.clear();
        for (number, slot, checksum) in slots {
            if number != next || bytes.len() >= 1 << 20 {
                self.flush(&mut bytes, start)?;
                start = number;
            }
            bytes.extend_from_slice(&slot.page);
            bytes.extend_from_slice(&slot.revision.to_le_bytes());
            bytes.extend_from_slice(&seal(checksum, self.db, number, slot.revision).to_le_bytes());
            next = number + 1;
        }
        self.flush(&mut bytes, start)
    }

    fn flush(&self, bytes: &mut Vec<u8>, start: u32) -> io::Result<()> {
        if !bytes.is_empty() {
            self.handle().write_at(bytes, offset(start))?;
            bytes.clear();
        }
        Ok(())
    }

    pub fn write_header(&self, revision: u64) -> io::Result<()> {
        let mut header = [MAGIC, revision.to_le_bytes()].concat();
        header.extend_from_slice(&crc32fast::hash(&header).to_le_bytes());
        self.handle().write_at(&header, 0)
    }

    pub fn truncate(&self, pages: u32) -> io::Result<()> {
        self.handle().set_size(offset(pages))
    }

    fn handle(&self) -> &dyn File {
        self.file.as_deref().expect("the file was opened with `create`")
    }
}
