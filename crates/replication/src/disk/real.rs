//! The operating system's files.

use super::real_file::{ReadErrors, RealFile, warn_of_waiting};
use super::{Disk, File, folder_of};
use rustix::fs::{Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

pub struct RealDisk {
    root: PathBuf,
    root_handle: fs::File,
    read_errors: ReadErrors,
}

impl RealDisk {
    /// Makes `root` if it is missing.
    pub fn new(root: impl Into<PathBuf>) -> io::Result<Self> {
        let root = std::path::absolute(root.into())?;
        make_folder(&root)?;
        Ok(Self { root_handle: fs::File::open(&root)?, root, read_errors: ReadErrors::default() })
    }

    /// A read that updated the file's access time could wait for the file system's journal.
    fn open_with(&self, path: &str, flags: OFlags, may_wait: bool) -> io::Result<Box<dyn File>> {
        let (root, flags) = (&self.root_handle, flags | OFlags::CLOEXEC);
        let open = |flags| rustix::fs::openat(root, path, flags, Mode::from_raw_mode(0o666));
        let quiet = flags | OFlags::NOATIME;
        let opened = match may_wait {
            true => open(quiet),
            false => rustix::fs::openat2(root, path, quiet, Mode::empty(), ResolveFlags::CACHED),
        };
        let opened = match opened {
            // Only a file's owner may ask for that.
            Err(Errno::PERM) if may_wait => open(flags),
            Err(Errno::PERM | Errno::NOSYS | Errno::INVAL) if !may_wait => {
                warn_of_waiting();
                open(flags)
            }
            other => other,
        };
        let file = opened.map_err(io::Error::from).inspect_err(|it| self.read_errors.note(it))?;
        Ok(Box::new(RealFile {
            file: file.into(),
            may_wait,
            read_errors: self.read_errors.clone(),
        }))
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
    make_folder_with_mode(folder, 0o777)
}

/// Makes a folder and those above it, so that they outlast a power cut.
pub fn make_folder_with_mode(folder: &Path, mode: u32) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else {
        return Ok(());
    };
    make_folder_with_mode(parent, mode)?;
    fs::DirBuilder::new().recursive(true).mode(mode).create(&folder)?;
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
        self.open_with(path, OFlags::RDWR, true)
    }

    fn open_cached(&self, path: &str) -> io::Result<Box<dyn File>> {
        self.open_with(path, OFlags::RDONLY, false)
    }

    fn create(&self, path: &str) -> io::Result<Box<dyn File>> {
        self.in_folder(path, || self.open_with(path, OFlags::RDWR | OFlags::CREATE, true))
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

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.in_folder(to, || fs::hard_link(self.root.join(from), self.root.join(to)))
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

    fn free_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.root_handle)?;
        Ok(stats.f_bavail * stats.f_frsize)
    }

    fn read_errors(&self) -> u64 {
        self.read_errors.count()
    }
}
