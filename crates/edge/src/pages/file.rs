//! A database's file: a header, then one checksummed slot for each page.
//!
//! A checkpoint writes in place, so a crash can tear it. Changes hold absolute bytes, so replaying
//! them over any mix of old and new bytes gives the right page, and the checksum that the leader
//! logged says whether it did. A page that still fails is damaged, and is never served.

use super::{Extent, FileId};
use std::{io, ops::Range};
use tidewater_engine::{PAGE_BYTES, Page};
use tidewater_model::DbId;
use tidewater_replication::disk::{Disk, File, damage};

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

/// The revision in a slot's trailer, if the trailer vouches for this page.
fn revision_of(page: &Page, trailer: &[u8], db: DbId, number: u32) -> Option<u64> {
    let revision = u64::from_le_bytes(trailer[..8].try_into().expect("eight bytes"));
    (trailer[8..] == seal(checksum(page), db, number, revision).to_le_bytes()).then_some(revision)
}

fn offset(number: u32) -> u64 {
    HEADER_BYTES as u64 + u64::from(number) * SLOT_BYTES as u64
}

fn read_padded(file: Option<&dyn File>, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    match file {
        Some(file) => _ = damage::read_around(file, buffer, offset)?,
        None => buffer.fill(0),
    }
    Ok(())
}

/// Whether the file is older than the last checkpoint left it. A torn header tells nothing, and
/// each page's own checksum still stands.
fn is_outdated(file: &dyn File, filed: Extent) -> io::Result<bool> {
    if filed.revision == 0 {
        return Ok(false);
    }
    let mut found = [0; HEADER_BYTES];
    read_padded(Some(file), &mut found, 0)?;
    let revision = u64::from_le_bytes(*found[MAGIC.len()..].first_chunk().expect("eight bytes"));
    Ok(revision < filed.revision && found[..] == header(revision))
}

fn header(revision: u64) -> Vec<u8> {
    let mut header = [MAGIC, revision.to_le_bytes()].concat();
    header.extend_from_slice(&crc32fast::hash(&header).to_le_bytes());
    header
}

/// Checks the pages that lie in some bytes of the file of this name. A move may have left holes.
pub fn check(disk: &dyn Disk, folder: &str, name: &str, bytes: Range<u64>) -> io::Result<()> {
    let parse = |(db, born): (&str, &str)| {
        Some(FileId { db: DbId(db.parse().ok()?), born: born.parse().ok()? })
    };
    let Some(id) = name.split_once('-').and_then(parse) else { return Ok(()) };
    let mut file = PageFile::open(Reach::Disk(disk), folder, id, Extent::default())?;
    let [start, end] = [bytes.start, bytes.end].map(|at| at.saturating_sub(HEADER_BYTES as u64));
    for number in (start / SLOT_BYTES as u64) as u32..end.div_ceil(SLOT_BYTES as u64) as u32 {
        if file.read(number)?.is_none() && file.slot_bytes(number)?.iter().any(|byte| *byte != 0) {
            return Err(io::Error::other(format!("page {number} of {name} fails its checksum")));
        }
    }
    Ok(())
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

/// A disk, and whether the calling thread may wait for it.
#[derive(Clone, Copy)]
pub enum Reach<'a> {
    Disk(&'a dyn Disk),
    /// Only what the kernel has in memory. The rest fails with `WouldBlock`.
    Cached(&'a dyn Disk),
}

/// An open file. A missing or outdated one reads as zeros, so that every page counts as damaged.
pub struct PageFile {
    db: DbId,
    /// `None` if it is missing or outdated.
    file: Option<Box<dyn File>>,
    /// The bytes of the run that was read last.
    run: Vec<u8>,
    run_start: u32,
}

impl PageFile {
    pub fn open(reach: Reach<'_>, folder: &str, id: FileId, filed: Extent) -> io::Result<Self> {
        let opened = match reach {
            Reach::Disk(disk) => disk.open(&path(folder, id)),
            Reach::Cached(disk) => disk.open_cached(&path(folder, id)),
        };
        let file = match damage::unless_lost(opened)? {
            Some(file) => (!is_outdated(&*file, filed)?).then_some(file),
            None => None,
        };
        Ok(Self { db: id.db, file, run: Vec::new(), run_start: u32::MAX })
    }

    /// Opens the file for writing. An outdated one is emptied, as its pages would look sound.
    pub fn create(disk: &dyn Disk, folder: &str, id: FileId, filed: Extent) -> io::Result<Self> {
        let file = match disk.create(&path(folder, id)) {
            Err(error) if damage::is_damage(&error) => {
                disk.remove(&path(folder, id))?;
                disk.create(&path(folder, id))?
            }
            other => other?,
        };
        if is_outdated(&*file, filed)? {
            file.set_size(0)?;
        }
        Ok(Self { db: id.db, file: Some(file), run: Vec::new(), run_start: u32::MAX })
    }

    /// Makes the next read go to the disk again.
    pub fn forget(&mut self) {
        self.run_start = u32::MAX;
    }

    fn slot_bytes(&mut self, number: u32) -> io::Result<&[u8]> {
        let start = number - number % RUN_PAGES;
        if self.run_start != start {
            self.forget();
            self.run.resize(RUN_PAGES as usize * SLOT_BYTES, 0);
            read_padded(self.file.as_deref(), &mut self.run, offset(start))?;
            self.run_start = start;
        }
        Ok(&self.run[(number - start) as usize * SLOT_BYTES..][..SLOT_BYTES])
    }

    /// A page's bytes as they are, torn or not, for a replay to build on.
    pub fn read_unchecked(&self, number: u32, page: &mut Page) -> io::Result<()> {
        read_padded(self.file.as_deref(), page, offset(number))
    }

    /// A page and its revision, or `None` if it fails its checksum.
    pub fn read(&mut self, number: u32) -> io::Result<Option<(u64, &Page)>> {
        let db = self.db;
        let (page, trailer) = self.slot_bytes(number)?.split_first_chunk().expect("a whole slot");
        Ok(revision_of(page, trailer, db, number).map(|revision| (revision, page)))
    }

    /// Puts a page in its slot if it is the very one that the slot's checksum was made for.
    pub fn restore(&mut self, number: u32, page: &Page) -> io::Result<bool> {
        let db = self.db;
        let is_right = revision_of(page, &self.slot_bytes(number)?[PAGE_BYTES..], db, number);
        self.forget();
        is_right.map_or(Ok(false), |_| {
            damage::write_over(self.handle(), page, offset(number)).map(|()| true)
        })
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
            damage::write_over(self.handle(), bytes, offset(start))?;
            bytes.clear();
        }
        Ok(())
    }

    pub fn write_header(&self, revision: u64) -> io::Result<()> {
        damage::write_over(self.handle(), &header(revision), 0)
    }

    pub fn truncate(&self, pages: u32) -> io::Result<()> {
        self.handle().set_size(offset(pages))
    }

    fn handle(&self) -> &dyn File {
        self.file.as_deref().expect("the file was opened with `create`")
    }
}
