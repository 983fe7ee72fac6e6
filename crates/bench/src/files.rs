//! The servers' files: their size, and their copies in the kernel's cache.

use rustix::fs::{Advice, fadvise};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A running server may delete any of them at any moment.
fn within(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { within(&path) } else { vec![path] }).collect()
}

pub fn disk_bytes(folder: &Path) -> u64 {
    within(folder).iter().filter_map(|file| Some(file.metadata().ok()?.blocks() * 512)).sum()
}

/// The size of the embedded store's objects in one of the lake's folders.
pub fn bytes_under(store: &Path, folder: &str) -> u64 {
    let mut files = within(store);
    files.retain(|file| file.to_string_lossy().contains(&format!("{folder}%2F")));
    files.iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

/// Has the kernel forget all of a stopped server's files.
pub fn forget(folder: &Path) -> io::Result<()> {
    within(folder).iter().try_for_each(|path| {
        let file = File::open(path)?;
        // The kernel keeps what it has yet to write.
        file.sync_data()?;
        Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
    })
}

/// Has the kernel forget what it has written of a running server's files.
pub fn forget_written(folder: &Path) {
    for file in within(folder).iter().filter_map(|path| File::open(path).ok()) {
        let _ = fadvise(&file, 0, None, Advice::DontNeed);
    }
}
