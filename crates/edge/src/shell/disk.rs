//! The node's real folder, on which the log waits out a full disk instead of failing.
//!
//! Writes are refused long before the edge itself could fill its disk, but something else can. A
//! write that found no room has lost nothing, unlike a failed sync, so it is safe to try again. To
//! its peers the node merely has a slow disk, and it goes on confirming reads.

use std::path::Path;
use std::{io, time::Duration};
use tidewater_replication::{Disk, File, RealDisk};

const RETRY_EVERY: Duration = Duration::from_millis(200);

pub struct PatientDisk(RealDisk);

struct PatientFile(Box<dyn File>);

impl PatientDisk {
    pub fn new(folder: &Path) -> io::Result<Self> {
        RealDisk::new(folder).map(Self)
    }
}

pub fn capacity_bytes(folder: &Path) -> io::Result<u64> {
    let stats = rustix::fs::statvfs(folder)?;
    Ok(stats.f_blocks * stats.f_frsize)
}

fn is_log(path: &str) -> bool {
    path.starts_with("log/")
}

fn until_there_is_room<T>(attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let is_full = |error: &io::Error| {
        matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
    };
    let mut result = attempt();
    if result.as_ref().is_err_and(is_full) {
        tracing::error!("the disk is full: this node logs nothing until some space is freed");
    }
    while result.as_ref().is_err_and(is_full) {
        std::thread::sleep(RETRY_EVERY);
        result = attempt();
    }
    result
}

impl Disk for PatientDisk {
    fn open(&self, path: &str) -> io::Result<Box<dyn File>> {
        self.0.open(path)
    }

    fn open_cached(&self, path: &str) -> io::Result<Box<dyn File>> {
        self.0.open_cached(path)
    }

    fn create(&self, path: &str) -> io::Result<Box<dyn File>> {
        if !is_log(path) {
            return self.0.create(path);
        }
        Ok(Box::new(PatientFile(until_there_is_room(|| self.0.create(path))?)))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.0.remove(path)
    }

    fn remove_folder(&self, folder: &str) -> io::Result<()> {
        self.0.remove_folder(folder)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.list(folder)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.0.sync_folder(folder)
    }

    fn sync_all(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

impl File for PatientFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        until_there_is_room(|| self.0.write_at(bytes, offset))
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
