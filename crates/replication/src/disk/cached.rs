//! Reads that fail rather than wait for the disk.

use super::File;
use rustix::fs::{Mode, OFlags, ResolveFlags};
use rustix::io::{Errno, ReadWriteFlags};
use std::fs;
use std::io::{self, IoSliceMut};

pub struct CachedFile(fs::File);

impl CachedFile {
    pub fn open(folder: &fs::File, path: &str) -> io::Result<Self> {
        let (flags, mode) = (OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
        let file = match rustix::fs::openat2(folder, path, flags, mode, ResolveFlags::CACHED) {
            // Kernels before 5.12, and some sandboxes, can't tell.
            Err(Errno::NOSYS | Errno::INVAL | Errno::PERM) => {
                rustix::fs::openat(folder, path, flags, mode)
            }
            other => other,
        };
        Ok(Self(file?.into()))
    }
}

impl File for CachedFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            let (rest, at) =
                (&mut [IoSliceMut::new(&mut buffer[filled..])], offset + filled as u64);
            match rustix::io::preadv2(&self.0, rest, at, ReadWriteFlags::NOWAIT) {
                Ok(0) => break,
                Ok(read) => filled += read,
                // Nor can every file system. Those in memory have no need to.
                Err(Errno::OPNOTSUPP | Errno::NOSYS) => return self.0.read_at(buffer, offset),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.0.set_size(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}
