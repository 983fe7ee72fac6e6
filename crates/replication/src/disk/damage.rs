//! Files that the disk can't read all of.
//!
//! A block that can't be read is damage like any other. It reads as zeros here, so the checksums
//! over it fail and a peer repairs it, while the blocks around it stay of use.

use super::{Disk, File};
use std::io;
pub(super) use tidewater_files::BLOCK_BYTES;
pub use tidewater_files::{is_damage, unless_lost};

/// Fills `buffer`, with zeros for what is damaged or beyond the end. Says whether any was damaged.
pub fn read_around(file: &dyn File, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
    tidewater_files::read_around(|part, at| file.read_at(part, at), buffer, offset)
}

/// Writes even into a damaged block, which the kernel would have to read to change a part of it.
pub fn write_over(file: &dyn File, bytes: &[u8], offset: u64) -> io::Result<()> {
    match file.write_at(bytes, offset) {
        Err(error) if is_damage(&error) => {}
        other => return other,
    }
    let before = (offset % BLOCK_BYTES as u64) as usize;
    let mut blocks = vec![0; (before + bytes.len()).next_multiple_of(BLOCK_BYTES)];
    read_around(file, &mut blocks, offset - before as u64)?;
    blocks[before..][..bytes.len()].copy_from_slice(bytes);
    file.write_at(&blocks, offset - before as u64)
}

/// What is left of a file.
pub struct Remains {
    pub bytes: Vec<u8>,
    /// Whether some of it could not be read.
    pub is_damaged: bool,
}

/// A whole file with zeros for what is damaged, or `None` if there is no such file.
pub fn read_remains(disk: &dyn Disk, path: &str) -> io::Result<Option<Remains>> {
    let read = disk.open(path).and_then(|file| {
        let mut bytes = vec![0; file.size()? as usize];
        Ok(Remains { is_damaged: read_around(&*file, &mut bytes, 0)?, bytes })
    });
    match read {
        Err(error) if is_damage(&error) => Ok(Some(Remains { bytes: vec![], is_damaged: true })),
        other => unless_lost(other),
    }
}
