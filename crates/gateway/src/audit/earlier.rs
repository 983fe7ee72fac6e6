//! Converts the file `audit-1`, which 0.3.0 wrote with no checksums, once.

use super::file::{NAME, lines_of};
use serde::de::IgnoredAny;
use std::{io, path::Path};
use tidewater_net::{FileKind, read_what_is_left, write_file};

pub(super) const EARLIER_NAME: &str = "audit-1";

pub(super) fn convert(folder: &Path) -> io::Result<()> {
    if !folder.join(EARLIER_NAME).exists() {
        return Ok(());
    }
    let earlier = read_what_is_left(folder, EARLIER_NAME)?;
    let is_whole = |line: &&str| serde_json::from_str::<IgnoredAny>(line).is_ok();
    let entries = Vec::from_iter(earlier.lines().filter(is_whole).map(String::from));
    let present = read_what_is_left(folder, NAME)?;
    let lines = Vec::from_iter(present.lines().map(String::from).chain(lines_of(&entries)));
    write_file(&folder.join(NAME), lines.join("\n"), FileKind::Secret)?;
    std::fs::remove_file(folder.join(EARLIER_NAME))
}
