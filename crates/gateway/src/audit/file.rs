//! A node's file of audit entries: a checksum and an entry's JSON on each line.

use crate::lines;
use std::io;
use std::path::{Path, PathBuf};
use tidewater_model::Result;
use tidewater_net::{FileKind, read_what_is_left, write_file};
use tidewater_threads::workers::{self, Priority};

pub(super) const NAME: &str = "audit-2";

pub struct File(PathBuf);

impl File {
    /// Also gives its entries. Another node has a copy of any whose line is damaged.
    pub fn open(folder: &Path) -> io::Result<(Self, Vec<String>)> {
        super::earlier::convert(folder)?;
        let (path, text) = (folder.join(NAME), read_what_is_left(folder, NAME)?);
        let mut entries: Vec<_> = text.lines().filter_map(entry_of).map(String::from).collect();
        if entries.iter_mut().map(super::earlier::drop_sql).filter(|had| *had).count() > 0
            && let Err(error) = write_file(&path, lines_of(&entries).join("\n"), FileKind::Secret)
        {
            tracing::warn!(%error, "the audit file keeps restores' SQL until the next start");
        }
        Ok((Self(path), entries))
    }

    pub async fn append(&self, entries: &[String]) -> Result<()> {
        lines::append(&self.0, &lines_of(entries)).await
    }

    pub async fn replace(&self, entries: &[String]) -> io::Result<()> {
        let (path, text) = (self.0.clone(), lines_of(entries).join("\n"));
        workers::run(Priority::Node, move || write_file(&path, text, FileKind::Secret)).await
    }
}

pub(super) fn lines_of(entries: &[String]) -> Vec<String> {
    entries.iter().map(|entry| format!("{} {entry}", checksum(entry))).collect()
}

fn entry_of(line: &str) -> Option<&str> {
    line.split_once(' ').filter(|(sum, entry)| *sum == checksum(entry)).map(|(_, entry)| entry)
}

fn checksum(entry: &str) -> String {
    format!("{:08x}", crc32fast::hash(entry.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::audit::earlier::EARLIER_NAME;

    #[test]
    fn a_restores_sql_leaves_the_file_and_the_rest_of_its_entry_stays() {
        let folder = tempfile::tempdir().unwrap();
        let other = r#"{"db":"schema","details":{}}"#;
        let entries = [r#"{"details":{"at":"7","schema":["secret"]}}"#, other].map(String::from);
        std::fs::write(folder.path().join(NAME), lines_of(&entries).join("\n")).unwrap();
        for _ in 0..2 {
            assert_eq!(File::open(folder.path()).unwrap().1, [r#"{"details":{"at":"7"}}"#, other]);
            assert!(!std::fs::read_to_string(folder.path().join(NAME)).unwrap().contains("secret"));
        }
    }

    #[test]
    fn the_earlier_file_is_taken_over_and_no_flipped_bit_changes_an_entry() {
        let folder = tempfile::tempdir().unwrap();
        let entry = r#"{"db":"shop-2"}"#;
        std::fs::write(folder.path().join(EARLIER_NAME), format!("\n{entry}\n{{\"to")).unwrap();
        for _ in 0..2 {
            assert_eq!(File::open(folder.path()).unwrap().1, [entry]);
        }
        let whole = std::fs::read(folder.path().join(NAME)).unwrap();
        for bit in 0..8 * whole.len() {
            let mut damaged = whole.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(folder.path().join(NAME), damaged).unwrap();
            assert_eq!(File::open(folder.path()).unwrap().1, [""; 0], "bit {bit}");
        }
    }
}
