//! One of the operating system's files.

use super::calls::Calls;
use super::{File, damage};
use rustix::fs::{Advice, fadvise};
use rustix::io::{Errno, ReadWriteFlags};
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, num::NonZero, ops::Range, sync::Arc, sync::Once};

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
    pub file: Arc<fs::File>,
    /// Whether a read may wait for the disk.
    pub may_wait: bool,
    pub read_errors: ReadErrors,
    pub calls: Calls,
}

impl RealFile {
    fn read_some(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        if !self.may_wait {
            let length = NonZero::new(buffer.len() as u64);
            let parts = &mut [IoSliceMut::new(buffer)];
            match rustix::io::preadv2(&self.file, parts, offset, ReadWriteFlags::NOWAIT) {
                Err(Errno::OPNOTSUPP) => warn_of_waiting(),
                // Only some kernels start to fetch what such a read has missed.
                Err(Errno::AGAIN) => {
                    _ = fadvise(&self.file, offset, length, Advice::WillNeed);
                    return Err(io::ErrorKind::WouldBlock.into());
                }
                // Linux 5.9 and 5.10 may say this before the file's end, which would look like damage.
                Ok(0) => {}
                other => return Ok(other?),
            }
        }
        self.calls.watch(|| self.file.read_at(buffer, offset))
    }
}

/// Some file systems and sandboxes can't tell whether a read would wait. Sending every read to
/// another thread would cost far more than waiting now and then.
pub fn warn_of_waiting() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        tracing::warn!(
            "this file system can't tell which reads would wait for the disk, so one request's \
             read may hold up others: ext4 and XFS can, from Linux 5.12"
        );
    });
}

pub fn stop_reading_ahead(file: &fs::File) {
    _ = fadvise(file, 0, None, Advice::Random);
}

impl File for RealFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match self.read_some(&mut buffer[filled..], offset + filled as u64) {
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
        stop_reading_ahead(&self.file);
    }

    fn prefetch(&self, bytes: Range<u64>) {
        if let length @ Some(_) = NonZero::new(bytes.end - bytes.start) {
            _ = self.calls.watch(|| fadvise(&self.file, bytes.start, length, Advice::WillNeed));
        }
    }
}
