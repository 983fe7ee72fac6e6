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
        for (&number, page) in numbers.iter().zip(pages.chunks_mut(PAGE_BYTES)) {
            let earlier = (number, 0)..(number, writes - self.first_write);
            let frame = self.frames.read().range(earlier).next_back().map(|it| it.1);
            let (file, at) = match frame {
                Some(it) => (&self.log, LOG_HEADER_BYTES + it * FRAME_BYTES + FRAME_HEADER_BYTES),
                None => (&self.file, u64::from(number) * PAGE_BYTES as u64),
            };
            match file.read_exact_at(page, at) {
                // SQLite never writes the page that it keeps for locks.
                Err(error) if frame.is_none() && error.kind() == io::ErrorKind::UnexpectedEof => {}
                read => read?,
            }
        }
        Ok(pages)
    }
}
