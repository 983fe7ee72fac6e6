//! Files that a caller lends for work that doesn't fit in memory. Nothing in them outlives the work.

use crate::{PAGE_BYTES, Page};
use bytes::Bytes;
use std::{collections::VecDeque, io};
use tidewater_model::changes::Changes;

pub trait Scratch: Send + Sync {
    /// A new, empty file, which is deleted when it is dropped.
    fn file(&self) -> io::Result<Box<dyn ScratchFile>>;

    /// Once this is false, the work stops soon and is refused.
    fn is_wanted(&self) -> bool {
        true
    }
}

pub trait ScratchFile: Send + Sync {
    /// Fills `buffer` from bytes that have been written, or that lie before some that have.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl ScratchFile for std::fs::File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        std::os::unix::fs::FileExt::read_exact_at(self, buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        std::os::unix::fs::FileExt::write_all_at(self, bytes, offset)
    }
}

/// Some of a database's pages, each at its own place in a sparse file.
pub struct SpilledPages {
    file: Box<dyn ScratchFile>,
    /// A bit for each page.
    held: Vec<u64>,
}

impl SpilledPages {
    pub fn new(scratch: &dyn Scratch) -> io::Result<Self> {
        Ok(Self { file: scratch.file()?, held: Vec::new() })
    }

    pub fn write(&mut self, number: u32, page: &Page) -> io::Result<()> {
        let word = number as usize / 64;
        self.held.resize(self.held.len().max(word + 1), 0);
        self.held[word] |= 1 << (number % 64);
        self.file.write_at(page, u64::from(number) * PAGE_BYTES as u64)
    }

    /// Says whether it has the page.
    pub fn read(&self, number: u32, page: &mut Page) -> io::Result<bool> {
        let word = self.held.get(number as usize / 64);
        if word.is_none_or(|word| word >> (number % 64) & 1 == 0) {
            return Ok(false);
        }
        self.file.read_at(page, u64::from(number) * PAGE_BYTES as u64).map(|()| true)
    }
}

/// A queue of batches of changes, in a file.
pub struct SpilledChanges {
    file: Box<dyn ScratchFile>,
    lengths: VecDeque<usize>,
    start: u64,
    end: u64,
}

impl SpilledChanges {
    pub(crate) fn new(scratch: &dyn Scratch) -> io::Result<Self> {
        Ok(Self { file: scratch.file()?, lengths: VecDeque::new(), start: 0, end: 0 })
    }

    pub fn bytes(&self) -> u64 {
        self.end - self.start
    }

    pub(crate) fn push(&mut self, batch: &[u8]) -> io::Result<()> {
        if self.lengths.is_empty() {
            (self.start, self.end) = (0, 0);
        }
        if !batch.is_empty() {
            self.file.write_at(batch, self.end)?;
            self.end += batch.len() as u64;
            self.lengths.push_back(batch.len());
        }
        Ok(())
    }

    pub fn pop(&mut self) -> io::Result<Option<Changes>> {
        let Some(length) = self.lengths.pop_front() else { return Ok(None) };
        let mut batch = vec![0; length];
        self.file.read_at(&mut batch, self.start)?;
        self.start += length as u64;
        Ok(Some(Changes(Bytes::from(batch))))
    }
}
