//! A copy's pages at each of its recent revisions, read from its SQLite file and write-ahead log.
//!
//! SQLite never checkpoints that log, so nothing that a download may need is overwritten.

use crate::PAGE_BYTES;
use parking_lot::RwLock;
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use tempfile::TempDir;

const LOG_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;
const FRAME_BYTES: u64 = FRAME_HEADER_BYTES + PAGE_BYTES as u64;

/// Its files are deleted when it is dropped.
pub struct Pages {
    file: File,
    log: File,
    /// The copy's page writes before the log's first.
    pub first_write: u64,
    /// Each committed frame, as its page and its place in the log.
    frames: RwLock<BTreeSet<(u32, u64)>>,
    _folder: TempDir,
}

pub fn file_in(folder: &TempDir) -> PathBuf {
    folder.path().join("copy")
}

impl Pages {
    pub fn open(folder: TempDir, first_write: u64) -> io::Result<Self> {
        let (file, log) =
            (File::open(file_in(&folder))?, File::open(folder.path().join("copy-wal"))?);
        Ok(Self { file, log, first_write, frames: RwLock::default(), _folder: folder })
    }

    pub fn logged(&self) -> u64 {
        self.frames.read().len() as u64
    }

    /// Follows a commit, and gives the page of each frame that it added.
    pub fn take_in_commit(&self) -> io::Result<Vec<u32>> {
        let end = self.log.metadata()?.len().saturating_sub(LOG_HEADER_BYTES) / FRAME_BYTES;
        let page_of = |frame| {
            let mut number = [0; 4];
            self.log.read_exact_at(&mut number, LOG_HEADER_BYTES + frame * FRAME_BYTES)?;
            Ok(u32::from_be_bytes(number) - 1)
        };
        let new = self.logged()..end;
        let pages = new.clone().map(page_of).collect::<io::Result<Vec<_>>>()?;
        self.frames.write().extend(pages.iter().copied().zip(new));
        Ok(pages)
    }

    /// These pages, end to end, as they were after that many of the copy's page writes.
    pub fn read(&self, writes: u64, numbers: &[u32]) -> io::Result<Vec<u8>> {
        let mut pages = vec![0; numbers.len() * PAGE_BYTES];
        for (&number, page) in numbers.iter().zip(pages.as_chunks_mut().0) {
            let earlier = (number, 0)..(number, writes - self.first_write);
            let frame = self.frames.read().range(earlier).next_back().map(|it| it.1);
            let (file, at) = match frame {
                Some(it) => (&self.log, LOG_HEADER_BYTES + it * FRAME_BYTES + FRAME_HEADER_BYTES),
                None => (&self.file, u64::from(number) * PAGE_BYTES as u64),
            };
            match file.read_exact_at(page.as_mut_slice(), at) {
                // SQLite never writes the page that it keeps for locks.
                Err(error) if frame.is_none() && error.kind() == io::ErrorKind::UnexpectedEof => {}
                read => read?,
            }
            clear_unused(page, number);
        }
        Ok(pages)
    }
}

/// `secure_delete` clears free pages and deleted cells, but not the places that cells have left when a
/// tree was balanced. Those would outlast their rows.
fn clear_unused(page: &mut [u8; PAGE_BYTES], number: u32) {
    let start = if number == 0 { 100 } else { 0 };
    // Any other page begins with a page's number, whose first byte is below 2 in a file under 128 GiB.
    let header_bytes = match page[start] {
        2 | 5 => 12,
        10 | 13 => 8,
        _ => return,
    };
    let field = |page: &[u8], at: usize| usize::from(u16::from_be_bytes([page[at], page[at + 1]]));
    let gap = start + header_bytes + 2 * field(page, start + 3)..field(page, start + 5);
    page[gap].fill(0);
    let mut free_block = field(page, start + 1);
    while free_block != 0 {
        let end = free_block + field(page, free_block + 2);
        page[free_block + 4..end].fill(0);
        free_block = field(page, free_block);
    }
}
