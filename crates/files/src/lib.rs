//! What an edge's disk and every node's small files have in common: folders that outlast a power
//! cut, and reads that go round damage.

use rustix::io::Errno;
use std::os::unix::fs::DirBuilderExt;
use std::{fs, io, path::Path};

/// The kernel reads a file, or fails to, this much at a time.
pub const BLOCK_BYTES: usize = 4096;

/// Whether the error says that stored bytes are lost. File systems that keep checksums have their
/// own codes for that.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::UCLEAN | Errno::BADMSG))
}

/// `None` if a file that was to be opened is missing or damaged.
pub fn unless_lost<T>(opened: io::Result<T>) -> io::Result<Option<T>> {
    match opened {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => Ok(None),
        other => other.map(Some),
    }
}

/// Fills `buffer`, with zeros for what is damaged or beyond the end. Says whether any was damaged.
/// `read_at` fills as much of a part as the file reaches.
pub fn read_around(
    read_at: impl Fn(&mut [u8], u64) -> io::Result<usize>,
    buffer: &mut [u8],
    offset: u64,
) -> io::Result<bool> {
    let read = |part: &mut [u8], offset| {
        let (read, is_damaged) = match read_at(part, offset) {
            Err(error) if is_damage(&error) => (0, true),
            other => (other?, false),
        };
        part[read..].fill(0);
        io::Result::Ok(is_damaged)
    };
    if !read(buffer, offset)? {
        return Ok(false);
    }
    let mut done = 0;
    while done < buffer.len() {
        let at = offset + done as u64;
        let end = buffer.len().min(done + BLOCK_BYTES - (at % BLOCK_BYTES as u64) as usize);
        read(&mut buffer[done..end], at)?;
        done = end;
    }
    Ok(true)
}

/// Makes a folder and those above it, so that they outlast a power cut.
pub fn make_folder(folder: &Path, mode: u32) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else {
        return Ok(());
    };
    make_folder(parent, mode)?;
    fs::DirBuilder::new().recursive(true).mode(mode).create(&folder)?;
    fs::File::open(parent)?.sync_all()
}
