//! A copy's pages at each of its recent revisions, read from its SQLite file and write-ahead log.
//!
//! SQLite never checkpoints that log, so nothing that a download may need is overwritten. Each page's
//! checksum is kept in memory from when it was written, and no page is read without it.

use crate::PAGE_BYTES;
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use tempfile::TempDir;
use tidewater_net::client_files;
use tokio::sync::SemaphorePermit;

const LOG_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;
const FRAME_BYTES: u64 = FRAME_HEADER_BYTES + PAGE_BYTES as u64;
/// The file and its log are open here, and in SQLite.
pub const OPEN_FILES: u32 = 4;

/// Its files are deleted when it is dropped.
pub struct Pages {
    file: File,
    log: File,
    /// The copy's page writes before the log's first.
    pub first_write: u64,
    /// The checksum of each page in the file.
    sums: Vec<u32>,
    logged: RwLock<Logged>,
    folder: TempDir,
    _files: SemaphorePermit<'static>,
}

/// What has been committed to the log.
#[derive(Default)]
struct Logged {
    /// Each frame's page and place, with the page's checksum.
    frames: BTreeMap<(u32, u64), u32>,
    /// That of all its bytes.
    sum: crc32fast::Hasher,
}

pub fn file_in(folder: &TempDir) -> PathBuf {
    folder.path().join("copy")
}

impl Pages {
    pub fn open(folder: TempDir, first_write: u64) -> io::Result<Self> {
        let _files = client_files::take(OPEN_FILES)
            .ok_or_else(|| io::Error::other("it has too many files open: try again"))?;
        let (file, log) =
            (File::open(file_in(&folder))?, File::open(folder.path().join("copy-wal"))?);
        let sum = |at| {
            let mut page = [0; PAGE_BYTES];
            file.read_exact_at(&mut page, at).map(|()| crc32fast::hash(&page))
        };
        let sums =
            (0..file.metadata()?.len()).step_by(PAGE_BYTES).map(sum).collect::<Result<_, _>>()?;
        Ok(Self { file, log, first_write, sums, logged: RwLock::default(), folder, _files })
    }

    pub fn logged(&self) -> u64 {
        self.logged.read().frames.len() as u64
    }

    /// How much disk it takes.
    pub fn bytes(&self) -> u64 {
        (self.sums.len() as u64 + self.logged()) * PAGE_BYTES as u64
    }

    /// Follows a commit, and gives the page of each frame that it added.
    pub fn take_in_commit(&self) -> io::Result<Vec<u32>> {
        let end = self.log.metadata()?.len().saturating_sub(LOG_HEADER_BYTES) / FRAME_BYTES;
        let (start, mut sum, mut new) = (self.logged(), self.logged.read().sum.clone(), Vec::new());
        for place in start..end {
            let frame = self.read_frame(place, &mut sum)?;
            let number = u32::from_be_bytes(*frame.first_chunk().expect("it has a header"));
            let page = &frame[FRAME_HEADER_BYTES as usize..];
            new.push(((number.checked_sub(1).ok_or_else(damaged)?, place), crc32fast::hash(page)));
        }
        let pages = Vec::from_iter(new.iter().map(|((number, _), _)| *number));
        // SQLite made each from the page as it was, which it read unchecked.
        pages.chunks(1).try_for_each(|it| self.read(self.first_write + start, it).map(drop))?;
        let mut logged = self.logged.write();
        logged.frames.extend(new);
        logged.sum = sum;
        Ok(pages)
    }

    /// The file for SQLite to open again. It would take a damaged log for a shorter one.
    pub fn checked_file(&self) -> io::Result<PathBuf> {
        let mut sum = crc32fast::Hasher::new();
        (0..self.logged()).try_for_each(|place| self.read_frame(place, &mut sum).map(drop))?;
        let is_sound = sum.finalize() == self.logged.read().sum.clone().finalize();
        is_sound.then(|| file_in(&self.folder)).ok_or_else(damaged)
    }

    /// Adds it to the log's checksum, after the log's header if it is the first.
    fn read_frame(&self, place: u64, sum: &mut crc32fast::Hasher) -> io::Result<Vec<u8>> {
        let mut read = |at, bytes| {
            let mut part = vec![0; bytes as usize];
            self.log.read_exact_at(&mut part, at)?;
            sum.update(&part);
            io::Result::Ok(part)
        };
        if place == 0 {
            read(0, LOG_HEADER_BYTES)?;
        }
        read(LOG_HEADER_BYTES + place * FRAME_BYTES, FRAME_BYTES)
    }

    /// These pages, end to end, as they were after that many of the copy's page writes.
    pub fn read(&self, writes: u64, numbers: &[u32]) -> io::Result<Vec<u8>> {
        let mut pages = vec![0; numbers.len() * PAGE_BYTES];
        for (&number, page) in numbers.iter().zip(pages.chunks_mut(PAGE_BYTES)) {
            let earlier = (number, 0)..(number, writes - self.first_write);
            let frame =
                self.logged.read().frames.range(earlier).next_back().map(|it| (it.0.1, *it.1));
            let (file, at, sum) = match (frame, self.sums.get(number as usize)) {
                (Some((place, sum)), _) => {
                    (&self.log, LOG_HEADER_BYTES + place * FRAME_BYTES + FRAME_HEADER_BYTES, sum)
                }
                (None, Some(sum)) => (&self.file, u64::from(number) * PAGE_BYTES as u64, *sum),
                // SQLite never writes the page that it keeps for locks.
                (None, None) => continue,
            };
            file.read_exact_at(page, at)?;
            (crc32fast::hash(page) == sum).then_some(()).ok_or_else(damaged)?;
        }
        Ok(pages)
    }
}

fn damaged() -> io::Error {
    io::Error::other("its disk has damaged one, which will be made anew: sync again")
}
