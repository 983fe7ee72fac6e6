//! One of the operating system's files.

use super::calls::Calls;
use super::{File, damage};
use rustix::fs::{Advice, fadvise};
use rustix::io::ReadWriteFlags;
use std::io::{self, IoSliceMut};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, num::NonZero, ops::Range, sync::Arc};

/// Counts the opens and reads on one disk that met damage.
#[derive(Clone, Default)]
pub struct ReadErrors(Arc<AtomicU64>);

impl ReadErrors {
    pub fn note(&self, error: &io::Error) {
        if damage::is_damage(error) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    pub fn count(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

pub struct RealFile {
    pub file: fs::File,
    /// As [`File::direct_descriptor`] gives it.
    pub direct: Option<(fs::File, usize)>,
    /// Whether its file system has no disk, so that no read waits.
    pub is_in_memory: bool,
    pub read_errors: ReadErrors,
    pub calls: Calls,
}

impl File for RealFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            let at = offset + filled as u64;
            match self.calls.watch(|| self.file.read_at(&mut buffer[filled..], at)) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => {
                    self.read_errors.note(&error);
                    return Err(error);
                }
            }
        }
        Ok(filled)
    }

    /// It always fails on a file system that can't tell whether a read would wait, such as overlayfs.
    fn read_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        if self.is_in_memory {
            return self.file.read_exact_at(buffer, offset).is_ok();
        }
        let (length, parts) = (buffer.len(), &mut [IoSliceMut::new(buffer)]);
        rustix::io::preadv2(&self.file, parts, offset, ReadWriteFlags::NOWAIT) == Ok(length)
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.file.as_fd())
    }

    fn direct_descriptor(&self) -> Option<(BorrowedFd<'_>, usize)> {
        self.direct.as_ref().map(|(file, unit)| (file.as_fd(), *unit))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.calls.watch(|| self.file.write_all_at(bytes, offset))
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.calls.watch(|| self.file.set_len(size))
    }

    fn sync(&self) -> io::Result<()> {
        // So that the next process reads what the disk has, and not what it was meant to have.
        let forget = |_: &_| _ = fadvise(&self.file, 0, None, Advice::DontNeed);
        self.calls.watch(|| self.file.sync_data()).inspect_err(forget)
    }

    fn stop_reading_ahead(&self) {
        _ = fadvise(&self.file, 0, None, Advice::Random);
    }

    fn prefetch(&self, bytes: Range<u64>) {
        if let length @ Some(_) = NonZero::new(bytes.end - bytes.start) {
            _ = self.calls.watch(|| fadvise(&self.file, bytes.start, length, Advice::WillNeed));
        }
    }
}
