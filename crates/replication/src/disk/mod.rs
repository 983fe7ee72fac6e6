//! A node's folder, real or simulated.
//!
//! Paths are relative, with `/` between their parts. A crash may drop or tear whatever was not
//! synced: a file's contents by [`File::sync`], and a name's creation, renaming or removal by
//! [`Disk::sync_folder`]. After a failed sync the caller must stop the node. The data may still be
//! readable from the kernel's memory, and a later sync succeeds without writing it: only writing it
//! again makes it durable.

mod calls;
pub mod damage;
mod handles;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the real disk")]
mod probe;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the real disk")]
mod real;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the real disk")]
mod real_file;
mod simulated;

pub use calls::OpenCall;
pub use real::RealDisk;
pub use simulated::SimDisk;

use std::{io, ops::Range, os::fd::BorrowedFd, sync::Arc, time::Duration};

pub trait Disk: Send + Sync + 'static {
    /// Fails with `NotFound` if there is no such file.
    fn open(&self, path: &str) -> io::Result<Box<dyn File>>;
    /// Opens a file for small reads, which fetch nothing beyond what they ask for. The disk keeps it
    /// open until it loses its name or too many are, so keep only a `Weak` of it.
    fn open_scattered(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.open(path).map(Arc::from)
    }
    /// Opens the file as it is, or makes it and its folders.
    fn create(&self, path: &str) -> io::Result<Box<dyn File>>;
    /// Succeeds if there is no such file.
    fn remove(&self, path: &str) -> io::Result<()>;
    /// Removes a folder with all that is in it. Succeeds if there is none.
    fn remove_folder(&self, folder: &str) -> io::Result<()>;
    /// Moves a folder, or a file in place of any at `to`. The folder of `to` is made if need be.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Gives a file a second name, whose folder is made if need be. Not every file system can.
    fn link(&self, from: &str, to: &str) -> io::Result<()>;
    /// The sorted names of the files and folders directly in `folder`, if it exists.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;
    fn sync_folder(&self, folder: &str) -> io::Result<()>;
    fn free_bytes(&self) -> io::Result<u64>;
    /// How many opens and reads have met [damage](damage::is_damage) so far.
    fn read_errors(&self) -> u64;
    /// A number for the oldest call that has not returned, which no other call has. It never waits.
    fn oldest_call(&self) -> Option<u64>;

    /// Reads a block that it has written itself, past the kernel's cache, and says how long that took.
    fn probe(&self) -> io::Result<Duration>;

    /// A whole file, or `None` if there is none.
    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        let mut bytes = vec![0; file.size()? as usize];
        let read = file.read_at(&mut bytes, 0)?;
        bytes.truncate(read);
        Ok(Some(bytes))
    }

    /// Replaces a whole file durably. A crash leaves the old contents or the new.
    fn replace(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = format!("{path}.new");
        let file = self.create(&draft)?;
        file.set_size(0)?;
        file.write_at(bytes, 0)?;
        file.sync()?;
        self.rename(&draft, path)?;
        self.sync_folder(folder_of(path))
    }
}

pub trait File: Send + Sync {
    /// Fills `buffer`, or as much of it as the file reaches, and returns how much that was.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Fills `buffer` if that needs no wait for the disk, and says whether it did.
    fn read_cached(&self, _buffer: &mut [u8], _offset: u64) -> bool {
        false
    }
    /// For reads that the kernel carries out by itself.
    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
    /// The same past the kernel's cache, with the unit that each offset, length and address must be a multiple of.
    fn direct_descriptor(&self) -> Option<(BorrowedFd<'_>, usize)> {
        None
    }
    /// Writes all of `bytes`. A gap before them reads as zeros.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Makes the contents and size durable.
    fn sync(&self) -> io::Result<()>;
    /// From now on, a read fetches nothing beyond what it asks for.
    fn stop_reading_ahead(&self) {}
    /// Starts to fetch bytes that will soon be read.
    fn prefetch(&self, _bytes: Range<u64>) {}
}

fn folder_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(folder, _)| folder)
}
