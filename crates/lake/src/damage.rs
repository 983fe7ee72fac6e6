//! Checks what the store returns against its checksums, and remembers the objects that failed.
//!
//! `head`, manifests and the like end with their own checksum. A Parquet file's are kept outside the
//! bytes that they cover: its manifest has that of its tail, and its tail has those of its columns.

use object_store::path::Path;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use std::collections::BTreeMap;
use std::ops::Range;
use tidewater_model::planted::planted;
use tidewater_model::{Code, Error};

/// Past this many, an object's damage is still an error for its reader, but is not listed.
const MOST_LISTED: usize = 1024;
const RECHECKED_AT_ONCE: usize = 32;
pub(crate) const ADVICE: &str = "an operator must copy it back from a backup of the bucket";

/// Some of a Parquet file's bytes, which are fetched and checked as one.
#[derive(Clone, Debug)]
pub(crate) struct Piece {
    pub range: Range<u64>,
    /// `None` in a file of 0.2.0 or earlier.
    pub checksum: Option<u32>,
}

impl Piece {
    pub fn check(&self, bytes: &[u8]) -> Result<(), String> {
        let Range { start, end } = self.range;
        let checksum = self.checksum.filter(|_| !planted("trust-the-store"));
        match checksum.is_none_or(|checksum| checksum == crc32fast::hash(bytes)) {
            true => Ok(()),
            false => Err(format!("bytes {start} to {end} don't match their checksum")),
        }
    }
}

/// What was read of an object when it was found damaged. Reading that again shows if it still is.
#[derive(Clone, Debug)]
pub(crate) enum Extent {
    Whole,
    Pieces(Vec<Piece>),
    /// The store doesn't have it, though the newest `head` leads to it.
    Missing,
}

/// The damaged or missing objects that one node has come across.
#[derive(Default)]
pub(crate) struct Damage(Mutex<BTreeMap<Path, Extent>>);

impl Damage {
    /// Gives the error for the reader.
    pub fn note(&self, path: &Path, extent: Extent, cause: &str) -> Error {
        self.list(path, extent, &format!("damaged ({cause})"))
    }

    /// Gives the error for the reader.
    pub fn note_missing(&self, path: &Path) -> Error {
        self.list(path, Extent::Missing, "missing from the store")
    }

    fn list(&self, path: &Path, extent: Extent, state: &str) -> Error {
        let error =
            Code::Unavailable.error(format!("the lake's object {path} is {state}: {ADVICE}"));
        let mut damaged = self.0.lock();
        if damaged.len() < MOST_LISTED && damaged.insert(path.clone(), extent).is_none() {
            tracing::error!("{error}");
            metrics::gauge!("tidewater_lake_damaged_objects").set(damaged.len() as f64);
        }
        error
    }

    pub fn forget(&self, path: &Path) {
        let mut damaged = self.0.lock();
        damaged.remove(path);
        metrics::gauge!("tidewater_lake_damaged_objects").set(damaged.len() as f64);
    }

    /// For a store that has been put back, whose `head` may no longer lead to them.
    pub fn forget_missing(&self) {
        let missing = self.all().into_iter().filter(|(_, it)| matches!(it, Extent::Missing));
        missing.for_each(|(path, _)| self.forget(&path));
    }

    pub fn has(&self, path: &Path) -> bool {
        self.0.lock().contains_key(path)
    }

    /// They are drawn at random, so that each has its turn.
    pub fn some_to_recheck(&self) -> Vec<(Path, Extent)> {
        self.all().into_iter().choose_multiple(&mut rand::rng(), RECHECKED_AT_ONCE)
    }

    pub fn all(&self) -> BTreeMap<Path, Extent> {
        self.0.lock().clone()
    }
}
