//! Keys and other small files. Each appears whole or not at all, even in a crash.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use tidewater_files::{read_around, unless_lost};

#[derive(Clone, Copy, PartialEq)]
pub enum FileKind {
    Public,
    /// Only its owner can read it.
    Secret,
    /// A secret that fails rather than replace another.
    NewSecret,
}

pub fn write_file(path: &Path, contents: impl AsRef<[u8]>, kind: FileKind) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mode = if kind == FileKind::Public { 0o644 } else { 0o600 };
    let mut file =
        tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(folder)?;
    file.write_all(contents.as_ref())?;
    file.as_file().sync_all()?;
    match kind {
        FileKind::NewSecret => file.persist_noclobber(&path)?,
        FileKind::Public | FileKind::Secret => file.persist(&path)?,
    };
    File::open(folder)?.sync_all()
}

/// Makes a folder and those above it, durably.
pub fn make_folder(path: &Path, kind: FileKind) -> io::Result<()> {
    tidewater_files::make_folder(path, if kind == FileKind::Public { 0o777 } else { 0o700 })
}

/// A text file in a node's folder, with zeros where the disk can't read it. Empty if there is none.
pub fn read_what_is_left(folder: &Path, name: &str) -> io::Result<String> {
    let read = File::open(folder.join(name)).and_then(|file| {
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        read_around(|part, at| file.read_exact_at(part, at).map(|()| part.len()), &mut bytes, 0)?;
        Ok(bytes)
    });
    Ok(String::from_utf8_lossy(&unless_lost(read)?.unwrap_or_default()).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_is_private_whatever_it_replaces_and_a_new_one_replaces_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        write_file(&path, "public", FileKind::Public).unwrap();
        write_file(&path, "first", FileKind::Secret).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert!(write_file(&path, "second", FileKind::NewSecret).is_err());
        assert_eq!(std::fs::read_to_string(&path).unwrap(), "first");
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    }
}
