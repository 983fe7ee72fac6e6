//! The embedded store's objects: one file each, replaced atomically and durable before it shows.
//!
//! A file is a magic, a format version and the object's tag, then its bytes. Everything blocks.

use parking_lot::{Mutex, RwLock};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const MAGIC_AND_VERSION: &[u8; 8] = b"TWOBJ\0\0\x01";
pub const HEADER_BYTES: u64 = 24;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
const KEY_LOCKS: usize = 256;

pub struct Objects {
    folder: PathBuf,
    staging: PathBuf,
    keys: RwLock<BTreeSet<String>>,
    /// A key's lock is held from checking a condition until the new file's name is durable.
    locks: [Mutex<()>; KEY_LOCKS],
}

pub struct Object {
    pub file: File,
    pub tag: String,
    pub size: u64,
    pub modified: SystemTime,
}

pub enum Condition {
    None,
    Absent,
    Tagged(String),
}

/// Why a condition doesn't hold.
pub enum Unmet {
    Missing,
    Different,
}

impl Objects {
    pub fn open(root: &Path) -> io::Result<Self> {
        let (folder, staging) = (root.join("objects"), root.join("staging"));
        fs::create_dir_all(&folder)?;
        fs::create_dir_all(&staging)?;
        for leftover in fs::read_dir(&staging)? {
            fs::remove_file(leftover?.path())?;
        }
        // A killed process may have renamed a file without syncing its folder.
        for folder in folder.ancestors().take(3) {
            File::open(folder)?.sync_all()?;
        }
        let mut keys = BTreeSet::new();
        for entry in fs::read_dir(&folder)? {
            let name = entry?.file_name();
            keys.insert(percent_decode_str(&name.to_string_lossy()).decode_utf8_lossy().into());
        }
        Ok(Self { folder, staging, keys: keys.into(), locks: [const { Mutex::new(()) }; _] })
    }

    pub fn get(&self, key: &str) -> io::Result<Option<Object>> {
        let _lock = self.lock(key);
        self.open_object(key)
    }

    /// Returns the new tag.
    pub fn put(
        &self,
        key: &str,
        parts: &[bytes::Bytes],
        condition: Condition,
    ) -> io::Result<Result<String, Unmet>> {
        let tag: u128 = rand::random();
        let mut staged = tempfile::NamedTempFile::new_in(&self.staging)?;
        let mut writer = io::BufWriter::with_capacity(1 << 18, &mut staged);
        for part in [MAGIC_AND_VERSION, &tag.to_be_bytes()[..]] {
            writer.write_all(part)?;
        }
        parts.iter().try_for_each(|part| writer.write_all(part))?;
        writer.into_inner()?.as_file().sync_data()?;

        let _lock = self.lock(key);
        let holds = match condition {
            Condition::None => true,
            Condition::Absent => !self.keys.read().contains(key),
            Condition::Tagged(tag) => match self.open_object(key)? {
                Some(old) => old.tag == tag,
                None => return Ok(Err(Unmet::Missing)),
            },
        };
        if !holds {
            return Ok(Err(Unmet::Different));
        }
        staged.persist(self.path(key))?;
        // Readers would see an object that a crash may take back, so there is no going on.
        File::open(&self.folder).and_then(|f| f.sync_all()).expect("syncing the store's folder");
        self.keys.write().insert(key.into());
        Ok(Ok(format!("{tag:032x}")))
    }

    /// Says how it went for each key. One that can't be deleted doesn't stop the others.
    pub fn delete(&self, keys: &[String]) -> io::Result<Vec<io::Result<()>>> {
        let delete = |key: &String| {
            let _lock = self.lock(key);
            if self.keys.read().contains(key) {
                match fs::remove_file(self.path(key)) {
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    _ => self.keys.write().remove(key),
                };
            }
            Ok(())
        };
        let outcomes = keys.iter().map(delete).collect();
        File::open(&self.folder)?.sync_all().map(|()| outcomes)
    }

    /// The first key after `after` that starts with `prefix`.
    pub fn next_key(&self, prefix: &str, after: &str) -> Option<String> {
        let from = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let keys = self.keys.read();
        let next = keys.range::<str, _>((from, Bound::Unbounded)).next();
        next.filter(|key| key.starts_with(prefix)).cloned()
    }

    fn open_object(&self, key: &str) -> io::Result<Option<Object>> {
        if !self.keys.read().contains(key) {
            return Ok(None);
        }
        let mut file = File::open(self.path(key))?;
        let mut header = [0; HEADER_BYTES as usize];
        file.read_exact(&mut header)?;
        let tag = header.strip_prefix(MAGIC_AND_VERSION).and_then(|tag| tag.try_into().ok());
        let tag = tag.ok_or_else(|| io::Error::other(format!("{key} has an unknown format")))?;
        let metadata = file.metadata()?;
        Ok(Some(Object {
            file,
            tag: format!("{:032x}", u128::from_be_bytes(tag)),
            size: metadata.len() - HEADER_BYTES,
            modified: metadata.modified()?,
        }))
    }

    fn path(&self, key: &str) -> PathBuf {
        self.folder.join(utf8_percent_encode(key, ESCAPED).to_string())
    }

    fn lock(&self, key: &str) -> impl Drop + '_ {
        self.locks[crc32fast::hash(key.as_bytes()) as usize % KEY_LOCKS].lock()
    }
}
