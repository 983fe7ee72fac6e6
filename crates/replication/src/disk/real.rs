//! The operating system's files.

use super::cached::CachedFile;
use super::{Disk, File, folder_of};
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub struct RealDisk {
    root: PathBuf,
    /// Held from the start, because `syncfs` reports only errors since its descriptor was opened.
    root_handle: fs::File,
}

impl RealDisk {
    /// Makes `root` if it is missing.
    pub fn new(root: impl Into<PathBuf>) -> io::Result<Self> {
        let root = std::path::absolute(root.into())?;
        make_folder(&root)?;
        Ok(Self { root_handle: fs::File::open(&root)?, root })
    }

    /// Runs `act`, and again after making the folder of `path` if that was missing.
    fn in_folder<T>(&self, path: &str, act: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match act() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                make_folder(&self.root.join(folder_of(path)))?;
                act()
            }
            other => other,
        }
    }
}

/// Syncs each new folder's parent, so that callers need only think about files.
fn make_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else {
        return Ok(());
    };
    make_folder(parent)?;
    fs::create_dir_all(folder)?;
    fs::File::open(parent)?.sync_all()
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

impl Disk for RealDisk {
    fn open(&self, path: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(OpenOptions::new().read(true).write(true).open(self.root.join(path))?))
    }

    fn open_cached(&self, path: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(CachedFile::open(&self.root_handle, path)?))
    }

    fn create(&self, path: &str) -> io::Result<Box<dyn File>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(false);
        Ok(Box::new(self.in_folder(path, || options.open(self.root.join(path)))?))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        unless_missing(fs::remove_file(self.root.join(path)))
    }

    fn remove_folder(&self, folder: &str) -> io::Result<()> {
        unless_missing(fs::remove_dir_all(self.root.join(folder)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.in_folder(to, || fs::rename(self.root.join(from), self.root.join(to)))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        unless_missing(fs::read_dir(self.root.join(folder)).and_then(|entries| {
            for entry in entries {
                names.push(entry?.file_name().to_string_lossy().into_owned());
            }
            Ok(())
        }))?;
        names.sort();
        Ok(names)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        unless_missing(fs::File::open(self.root.join(folder)).and_then(|handle| handle.sync_all()))
    }

    fn sync_all(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.root_handle)?)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.root_handle)?;
        Ok(stats.f_bavail * stats.f_frsize)
    }
}

impl File for fs::File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match FileExt::read_at(self, &mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}
