//! Files that the disk can't read all of.
//!
//! A block that can't be read is damage like any other. It reads as zeros here, so the checksums
//! over it fail and a peer repairs it, while the blocks around it stay of use.
//!
//! A node that starts gives up what is damaged, and the same fault may have struck all of a group's
//! members. So it first makes sure that the bytes are at fault, and not the disk's reads as such.

use super::{Disk, File};
use std::io;
pub(super) use tidewater_files::BLOCK_BYTES;
pub use tidewater_files::{is_damage, unless_lost};

/// How often a block is tried before it counts as lost, and how many probes show that the disk can read.
const TRIES: usize = 4;
const PROBES: usize = 64;

/// Fills `buffer`, with zeros for what is damaged or beyond the end. Says whether any was damaged.
pub fn read_around(file: &dyn File, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
    tidewater_files::read_around(|part, at| file.read_at(part, at), buffer, offset)
}

/// As [`read_around`], for a caller that gives up what is damaged. It fails if the disk fails other reads too.
pub fn read_surely(
    disk: &dyn Disk,
    file: &dyn File,
    buffer: &mut [u8],
    offset: u64,
) -> io::Result<bool> {
    if !read_around(file, buffer, offset)? {
        return Ok(false);
    }
    check_reads(disk)?;
    let read_at = |part: &mut [u8], at| patiently(|| file.read_at(part, at));
    let is_damaged = tidewater_files::read_around(read_at, buffer, offset)?;
    is_damaged.then(|| check_reads(disk)).transpose()?;
    Ok(is_damaged)
}

/// As [`Disk::open`], but it reports damage only as [`read_surely`] does.
pub fn open_surely(disk: &dyn Disk, path: &str) -> io::Result<Box<dyn File>> {
    let opened = patiently(|| disk.open(path));
    if opened.as_ref().is_err_and(is_damage) {
        check_reads(disk)?;
    }
    opened
}

fn patiently<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let earlier = (1..TRIES).map(|_| attempt()).find(|it| !it.as_ref().is_err_and(is_damage));
    earlier.unwrap_or_else(attempt)
}

fn check_reads(disk: &dyn Disk) -> io::Result<()> {
    (0..PROBES).try_for_each(|_| disk.probe().map(drop)).map_err(|error| {
        io::Error::other(format!(
            "the disk fails to read this node's files, and also a block that is written to test it \
             ({error}). Nothing has been given up: mend the disk and start the node again, or start \
             it on an empty folder if its peers are sound"
        ))
    })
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
    let read = open_surely(disk, path).and_then(|file| {
        let mut bytes = vec![0; file.size()? as usize];
        Ok(Remains { is_damaged: read_surely(disk, &*file, &mut bytes, 0)?, bytes })
    });
    match read {
        Err(error) if is_damage(&error) => Ok(Some(Remains { bytes: vec![], is_damaged: true })),
        other => unless_lost(other),
    }
}
