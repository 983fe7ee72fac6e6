//! What happens to the folder of a node that is down.

use crate::resources::files_under;
use anyhow::Result;
use rand::prelude::*;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub fn empty(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(())
}

/// Overwrites part of a few files, cuts them short or deletes them. Returns what it did.
pub fn damage(folder: &Path, rng: &mut StdRng) -> Result<String> {
    let mut files = files_under(folder);
    files.retain(|(_, length)| *length > 0);
    let count = rng.random_range(1..=3);
    let mut done = Vec::new();
    for (path, length) in files.choose_multiple(rng, count) {
        let name = path.strip_prefix(folder)?.display();
        let file = fs::File::options().write(true).open(path)?;
        let offset = if rng.random_ratio(1, 8) { 0 } else { rng.random_range(0..*length) };
        done.push(match rng.random_range(0..8) {
            0 => fs::remove_file(path).map(|()| format!("{name} deleted"))?,
            1 => file.set_len(offset).map(|()| format!("{name} cut to {offset}"))?,
            roll => {
                let mut bytes = vec![0; rng.random_range(1..=4096.min(length - offset)) as usize];
                if roll > 3 {
                    rng.fill_bytes(&mut bytes);
                }
                file.write_all_at(&bytes, offset)?;
                format!("{name} overwritten at {offset}+{} of {length}", bytes.len())
            }
        });
    }
    Ok(done.join(", "))
}
