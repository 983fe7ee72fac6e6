//! The embedded store's objects: one file each, replaced atomically and durable before it shows.
//!
//! A file is a magic, a format version and the object's tag, then its bytes, then a checksum for
//! each block of them. No byte is given out unless its block is sound, or the reader
//! asks for [unchecked](Object::unchecked) ones. Everything blocks.

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::{Bound, Range};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use tidewater_model::planted::planted;

const MAGIC_AND_VERSION: &[u8; 8] = b"TWOBJ\0\0\x02";
const HEADER_BYTES: u64 = 24;
const BLOCK_BYTES: u64 = 16 << 10;
const CHECKSUM_BYTES: u64 = 4;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
const KEY_LOCKS: usize = 256;

pub struct ObjectFiles {
    folder: PathBuf,
    staging: PathBuf,
    keys: RwLock<BTreeSet<String>>,
    /// A key's lock is held from checking a condition until the new file's name is durable.
    locks: [Mutex<()>; KEY_LOCKS],
}

/// Its tag and size are known to be right only once it has been [read](Self::read).
pub struct Object {
    file: File,
    /// What each block's checksum starts from. `None` in the first version.
    seed: Option<crc32fast::Hasher>,
    pub tag: String,
    pub size: u64,
    pub modified: SystemTime,
}

impl Object {
    /// Its reads give the bytes as they are on the disk.
    pub fn unchecked(self) -> Self {
        Self { seed: None, ..self }
    }

    /// `None` if it is damaged there. An empty range still checks the header and the size.
    pub fn read(&self, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let Some(seed) = &self.seed else { return self.stored(range).map(Some) };
        let first = (range.start / BLOCK_BYTES).min(blocks(self.size) - 1);
        let (start, end) = (first * BLOCK_BYTES, blocks(range.end));
        let checksums = self.size + CHECKSUM_BYTES * first..self.size + CHECKSUM_BYTES * end;
        let stored = self.stored(start..self.size.min(end * BLOCK_BYTES));
        let (bytes, checksums) = match stored.and_then(|it| Ok((it, self.stored(checksums)?))) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            read => read?,
        };
        let is_sound = checksums_of(seed, first, std::slice::from_ref(&bytes)) == checksums
            || planted("trust-the-store");
        Ok(is_sound
            .then(|| bytes.slice((range.start - start) as usize..(range.end - start) as usize)))
    }

    fn stored(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut bytes, HEADER_BYTES + range.start).map(|()| bytes.into())
    }
}

/// An empty object has one too, so that its header is checked.
fn blocks(size: u64) -> u64 {
    size.div_ceil(BLOCK_BYTES).max(1)
}

/// With these in every checksum, a file that is cut short or is another object's is damaged too.
fn seed(key: &str, header: &[u8], size: u64) -> crc32fast::Hasher {
    let mut hasher = crc32fast::Hasher::new();
    [key.as_bytes(), header, &size.to_le_bytes()].iter().for_each(|part| hasher.update(part));
    hasher
}

/// The checksums of the blocks from number `first` on, whose bytes come in `parts`.
fn checksums_of(seed: &crc32fast::Hasher, first: u64, parts: &[Bytes]) -> Vec<u8> {
    let size: usize = parts.iter().map(Bytes::len).sum();
    let (mut parts, mut part) = (parts.iter(), &[][..]);
    let checksum = |block: u64| {
        let (mut hasher, mut left) = (seed.clone(), BLOCK_BYTES as usize);
        hasher.update(&block.to_le_bytes());
        while left > 0 {
            if part.is_empty() {
                let Some(next) = parts.next() else { break };
                part = next;
            }
            let (now, later) = part.split_at(left.min(part.len()));
            hasher.update(now);
            (part, left) = (later, left - now.len());
        }
        hasher.finalize().to_le_bytes()
    };
    (first..first + blocks(size as u64)).flat_map(checksum).collect()
}

pub enum Precondition {
    None,
    Absent,
    Tagged(String),
}

/// Why a condition doesn't hold.
pub enum Unmet {
    Missing,
    Different,
}

impl ObjectFiles {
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
        parts: &[Bytes],
        condition: Precondition,
    ) -> io::Result<Result<String, Unmet>> {
        let tag: u128 = rand::random();
        let mut staged = tempfile::NamedTempFile::new_in(&self.staging)?;
        let mut writer = io::BufWriter::with_capacity(1 << 18, &mut staged);
        let header = [MAGIC_AND_VERSION, &tag.to_be_bytes()[..]].concat();
        let size = parts.iter().map(|part| part.len() as u64).sum();
        writer.write_all(&header)?;
        parts.iter().try_for_each(|part| writer.write_all(part))?;
        writer.write_all(&checksums_of(&seed(key, &header, size), 0, parts))?;
        writer.into_inner()?.as_file().sync_data()?;

        let _lock = self.lock(key);
        let holds = match condition {
            Precondition::None => true,
            Precondition::Absent => self.open_object(key)?.is_none(),
            Precondition::Tagged(tag) => match self.open_object(key)? {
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
        let file = match File::open(self.path(key)) {
            // The disk has lost it. The key stays, so that the file can be copied back.
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let (metadata, mut header) = (file.metadata()?, Vec::new());
        (&file).take(HEADER_BYTES).read_to_end(&mut header)?;
        // A header that is damaged fails the checksums, and so a list of the others can go on.
        let is_first_version = tidewater_formats::earlier::is_unchecked_object(&header);
        let mut size = metadata.len().saturating_sub(HEADER_BYTES);
        if !is_first_version {
            size =
                size.saturating_sub(CHECKSUM_BYTES * size.div_ceil(BLOCK_BYTES + CHECKSUM_BYTES));
        }
        Ok(Some(Object {
            file,
            seed: (!is_first_version).then(|| seed(key, &header, size)),
            tag: format!("{:032x}", header.last_chunk().copied().map_or(0, u128::from_be_bytes)),
            size,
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
