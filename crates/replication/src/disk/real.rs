//! The operating system's files.

use super::calls::{Calls, OpenCall};
use super::handles::Handles;
use super::probe::Probe;
use super::real_file::{ReadErrors, RealFile};
use super::{Disk, File, folder_of};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use std::path::{Path, PathBuf};
use std::{fs, io, sync::Arc, time::Duration};

/// Files that are kept open take this fraction of the process's descriptors, two each. Clients may take three quarters.
const DESCRIPTOR_SHARE: u64 = 8;
const PROBE: &str = "probe";
const TMPFS_MAGIC: u32 = 0x0102_1994;

pub struct RealDisk {
    root: PathBuf,
    root_handle: fs::File,
    is_in_memory: bool,
    read_errors: ReadErrors,
    calls: Calls,
    handles: Handles,
    probe: Mutex<Option<Probe>>,
}

impl RealDisk {
    /// Makes `root` if it is missing.
    pub fn new(root: impl Into<PathBuf>) -> io::Result<Self> {
        let root = std::path::absolute(root.into())?;
        make_folder(&root)?;
        let root_handle = fs::File::open(&root)?;
        let is_in_memory =
            rustix::fs::fstatfs(&root_handle).is_ok_and(|it| it.f_type as u32 == TMPFS_MAGIC);
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
        let handles = Handles::new((descriptors / DESCRIPTOR_SHARE / 2) as usize);
        let (read_errors, calls, probe) = Default::default();
        Ok(Self { root, root_handle, is_in_memory, read_errors, calls, handles, probe })
    }

    /// Shows [`Disk::oldest_call`] some reads that no thread waits in. It gives `None` while the disk
    /// is [set to hang](Self::set_hung), and they must then go through [`File::read_at`].
    pub fn begin_call(&self) -> Option<OpenCall> {
        self.calls.begin_unless_hung()
    }

    /// While set, no call that may wait for the disk returns. It is a fault for tests.
    pub fn set_hung(&self, is_hung: bool) {
        self.calls.set_hung(is_hung);
    }

    /// A read that updated the file's access time could wait for the file system's journal.
    fn open_with(&self, path: &str, flags: OFlags) -> io::Result<RealFile> {
        let (root, flags) = (&self.root_handle, flags | OFlags::CLOEXEC);
        let mode = Mode::from_raw_mode(0o666);
        let open = |flags| self.calls.watch(|| rustix::fs::openat(root, path, flags, mode));
        let opened = match open(flags | OFlags::NOATIME) {
            // Only a file's owner may ask for that.
            Err(Errno::PERM) => open(flags),
            other => other,
        };
        let file = opened.map_err(io::Error::from).inspect_err(|it| self.read_errors.note(it))?;
        Ok(RealFile {
            file: file.into(),
            direct: None,
            is_in_memory: self.is_in_memory,
            read_errors: self.read_errors.clone(),
            calls: self.calls.clone(),
        })
    }

    /// `None` unless the file system says how such reads must be aligned, as it can since Linux 6.1.
    fn open_direct(&self, path: &str, file: &fs::File) -> Option<(fs::File, usize)> {
        let ask = || rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        let status = self.calls.watch(ask).ok().filter(|it| it.stx_dio_offset_align > 0)?;
        let direct = self.open_with(path, OFlags::RDONLY | OFlags::DIRECT).ok()?;
        Some((direct.file, status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize))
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
        Ok(Box::new(self.open_with(path, OFlags::RDWR)?))
    }

    fn open_scattered(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.handles.get(path, || {
            let file = self.open_with(path, OFlags::RDONLY)?;
            file.stop_reading_ahead();
            Ok(Arc::new(RealFile { direct: self.open_direct(path, &file.file), ..file }))
        })
    }

    fn create(&self, path: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(self.in_folder(path, || self.open_with(path, OFlags::RDWR | OFlags::CREATE))?))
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

    /// After an error its file is made anew, so that one bad block doesn't fail it for ever.
    fn probe(&self) -> io::Result<Duration> {
        let kept = self.probe.lock().take();
        let mut probe = match kept {
            Some(probe) => probe,
            None => {
                let file = self.open_with(PROBE, OFlags::RDWR | OFlags::CREATE)?;
                self.remove(PROBE)?;
                Probe::new(file)?
            }
        };
        probe.read().inspect(|_| *self.probe.lock() = Some(probe))
    }
}
