//! The operating system's files.

use super::calls::Calls;
use super::handles::Handles;
use super::real_file::{ReadErrors, RealFile, stop_reading_ahead, warn_of_waiting};
use super::{Disk, File, folder_of};
use rustix::fs::{Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use std::path::{Path, PathBuf};
use std::{fs, io, sync::Arc};

pub struct RealDisk {
    root: PathBuf,
    root_handle: fs::File,
    read_errors: ReadErrors,
    calls: Calls,
    handles: Handles,
}

impl RealDisk {
    /// Makes `root` if it is missing.
    pub fn new(root: impl Into<PathBuf>) -> io::Result<Self> {
        let root = std::path::absolute(root.into())?;
        make_folder(&root)?;
        let (read_errors, calls, handles) = Default::default();
        Ok(Self { root_handle: fs::File::open(&root)?, root, read_errors, calls, handles })
    }

    /// While set, no call that may wait for the disk returns. It is a fault for tests.
    pub fn set_hung(&self, is_hung: bool) {
        self.calls.set_hung(is_hung);
    }

    /// A read that updated the file's access time could wait for the file system's journal.
    fn open_with(&self, path: &str, flags: OFlags, may_wait: bool) -> io::Result<fs::File> {
        let (root, flags) = (&self.root_handle, flags | OFlags::CLOEXEC);
        let mode = Mode::from_raw_mode(0o666);
        let open = |flags| self.calls.watch(|| rustix::fs::openat(root, path, flags, mode));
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
        opened.map(Into::into).map_err(io::Error::from).inspect_err(|it| self.read_errors.note(it))
    }

    fn kept_open(&self, path: &str, may_wait: bool) -> io::Result<Box<dyn File>> {
        let open = || self.open_with(path, OFlags::RDONLY, may_wait).inspect(stop_reading_ahead);
        Ok(self.file(self.handles.get(path, open)?, may_wait))
    }

    fn file(&self, file: Arc<fs::File>, may_wait: bool) -> Box<dyn File> {
        let (read_errors, calls) = (self.read_errors.clone(), self.calls.clone());
        Box::new(RealFile { file, may_wait, read_errors, calls })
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
    tidewater_files::make_folder(folder, 0o777)
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

impl Disk for RealDisk {
    fn open(&self, path: &str) -> io::Result<Box<dyn File>> {
        Ok(self.file(self.open_with(path, OFlags::RDWR, true)?.into(), true))
    }

    fn open_scattered(&self, path: &str) -> io::Result<Box<dyn File>> {
        self.kept_open(path, true)
    }

    fn open_cached(&self, path: &str) -> io::Result<Box<dyn File>> {
        self.kept_open(path, false)
    }

    fn create(&self, path: &str) -> io::Result<Box<dyn File>> {
        let create = || self.open_with(path, OFlags::RDWR | OFlags::CREATE, true);
        Ok(self.file(self.in_folder(path, create)?.into(), true))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let removed = self.calls.watch(|| fs::remove_file(self.root.join(path)));
        self.handles.forget(path);
        unless_missing(removed)
    }

    /// It is not watched, as it takes long for a large folder on a sound disk.
    fn remove_folder(&self, folder: &str) -> io::Result<()> {
        let removed = fs::remove_dir_all(self.root.join(folder));
        self.handles.forget(folder);
        unless_missing(removed)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let rename = || fs::rename(self.root.join(from), self.root.join(to));
        let renamed = self.calls.watch(|| self.in_folder(to, rename));
        [from, to].into_iter().for_each(|path| self.handles.forget(path));
        renamed
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let link = || fs::hard_link(self.root.join(from), self.root.join(to));
        self.calls.watch(|| self.in_folder(to, link))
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
        unless_missing(self.calls.watch(|| fs::File::open(self.root.join(folder))?.sync_all()))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.root_handle)?;
        Ok(stats.f_bavail * stats.f_frsize)
    }

    fn read_errors(&self) -> u64 {
        self.read_errors.count()
    }

    fn oldest_call(&self) -> Option<u64> {
        self.calls.oldest()
    }
}
