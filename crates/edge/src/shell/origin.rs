//! Notices that the node's folder is a copy of its files, which may be an old one.
//!
//! The file `origin` holds its own time of birth, which a copy can't keep, and a restart, a rename or
//! a power cut doesn't change. It is replaced all the time, so that a restore which skips unchanged
//! files, or overwrites them in place, shows too. After that time come the groups whose logs are
//! copies and have not been vouched for. Without such a file, or such times, nothing is noticed.

use super::Facts;
use crate::Core;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};
use tidewater_model::GroupId;
use tidewater_model::config::ORIGIN_FILE;
use tidewater_net::read_what_is_left;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const REPLACE_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq)]
enum Copied {
    All,
    Only(Vec<GroupId>),
}

fn birth(file: &Path) -> Option<u128> {
    let born = fs::metadata(file).ok()?.created().ok()?;
    Some(born.duration_since(UNIX_EPOCH).ok()?.as_nanos()).filter(|nanos| *nanos > 0)
}

/// The checksum tells a damaged file from a copy.
fn checked(text: &str) -> String {
    format!("{text} {:08x}\n", crc32fast::hash(text.as_bytes()))
}

fn read(folder: &Path) -> io::Result<Copied> {
    let line = read_what_is_left(folder, ORIGIN_FILE)?;
    let text = line.rsplit_once(' ').map(|it| it.0).filter(|text| checked(text) == line);
    let mut words = text.unwrap_or_default().split(' ');
    let noted = words.next().and_then(|word| word.parse().ok());
    Ok(match noted.is_some() && noted != birth(&folder.join(ORIGIN_FILE)) {
        true => Copied::All,
        false => Copied::Only(words.filter_map(|word| word.parse().ok().map(GroupId)).collect()),
    })
}

/// Only a list of groups must outlast a power cut.
fn write(folder: &Path, copied: &[GroupId]) -> io::Result<()> {
    let must_last = !copied.is_empty();
    let path = folder.join(ORIGIN_FILE);
    let draft = path.with_extension("new");
    let _ = fs::remove_file(&draft);
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    let born = birth(&draft);
    let groups: String = copied.iter().map(|group| format!(" {group}")).collect();
    let text = born.map_or("-".into(), |nanos| nanos.to_string()) + &groups;
    file.write_all(checked(&text).as_bytes())?;
    must_last.then(|| file.sync_all()).transpose()?;
    drop(file);
    fs::rename(draft, &path)?;
    // Some file systems give the time of the last change for that of birth.
    if birth(&path) != born {
        fs::write(path, checked(&format!("-{groups}")))?;
    }
    must_last.then(|| File::open(folder)?.sync_all()).transpose().map(drop)
}

/// Tells cores that have just been opened which of their logs are copies.
pub fn recall(folder: &Path, cores: &mut [Core]) -> io::Result<()> {
    let groups = match read(folder)? {
        Copied::All => {
            tracing::warn!("this node's folder has been copied or put back since it last ran");
            cores.iter().flat_map(|core| core.env.raft.groups()).collect()
        }
        Copied::Only(groups) => groups,
    };
    for core in cores {
        groups.iter().for_each(|group| core.env.raft.note_copied(*group));
    }
    Ok(())
}

pub fn keep_noting(folder: PathBuf, facts: Facts) -> io::Result<()> {
    let note = move || {
        let (mut noted, mut due) = (None::<Vec<GroupId>>, Instant::now());
        loop {
            let copied = facts.copied();
            let is_news = noted.as_ref() != Some(&copied);
            if is_news || due <= Instant::now() {
                due = Instant::now() + REPLACE_EVERY;
                // If this fails, as on a full disk, the last file still errs on the safe side.
                if write(&folder, &copied).is_ok() {
                    noted = Some(copied);
                }
            }
            std::thread::sleep(LOOK_EVERY);
        }
    };
    std::thread::Builder::new().name("origin".into()).spawn(note).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_told_from_a_file_that_was_renamed_or_damaged() {
        let scratch = tempfile::tempdir().unwrap();
        let [first, moved, copy] = ["first", "moved", "copy"].map(|it| scratch.path().join(it));
        [&first, &copy].iter().for_each(|folder| fs::create_dir(folder).unwrap());
        assert_eq!(read(&first).unwrap(), Copied::Only(Vec::new()));
        write(&first, &[GroupId(3)]).unwrap();
        fs::rename(first, &moved).unwrap();
        assert_eq!(read(&moved).unwrap(), Copied::Only(vec![GroupId(3)]));

        let [file, copied] = [&moved, &copy].map(|folder| folder.join(ORIGIN_FILE));
        let (old, born) = (fs::read(&file).unwrap(), birth(&file));
        assert!(born.is_some(), "the file system keeps no times of birth");
        // Times of birth are only as fine as the kernel's tick.
        while birth(&file) == born {
            write(&moved, &[]).unwrap();
        }
        for (path, folder) in [(&copied, &copy), (&file, &moved)] {
            fs::write(path, &old).unwrap();
            assert_eq!(read(folder).unwrap(), Copied::All);
        }
        fs::write(&file, &old[1..]).unwrap();
        assert_eq!(read(&moved).unwrap(), Copied::Only(Vec::new()));
    }
}
