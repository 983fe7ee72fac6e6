//! The objects in the store, other than Parquet files.

use super::convert;
use super::model::{Standing, Time};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::ops::Range;

frozen! {
    struct ObjectId { born: Time, nonce: u64 }
    struct Since { snapshot: u64, time: Time }
    struct Totals { files: u64, bytes: u64, base_bytes: u64 }
    struct Span { first: u64, last: u64, earliest: Time, latest: Time }

    struct Head {
        snapshot: u64, committer: u32, shards: Vec<ShardHead>, groups: BTreeMap<u32, Group>,
        apps: Option<ObjectId>, horizon: Since, fence: Time, stamps: Vec<Stamp>,
        lineage: Option<Lineage>,
    }
    struct Stamp { time: Time, complete_to: Time }
    struct ShardHead {
        ingester: u32, mark: Option<ObjectId>, pages: Vec<FreshPage>, fresh: Vec<Mixed>,
        manifest: Option<ObjectId>, taken_to: u64, totals: Totals,
    }
    struct FreshPage { id: ObjectId, span: Span, totals: Totals }
    enum Group { Live { registered: Time, complete_to: Time }, Retired }
    struct Lineage {
        cluster: u64, standings: BTreeMap<u32, Standing>, fenced: Vec<u32>, reseeded_at: Time,
        skipped: Vec<Range<u64>>, reused: Vec<Range<u64>>, lost: Vec<(u32, Range<Time>)>,
        short_pages_from: Option<u64>,
    }

    struct ShardManifest {
        lanes: BTreeMap<Lane, LaneFiles>, quiet: Option<Mixed>, replaced: Vec<Replaced>,
    }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Lane { Log, Created, Deleted, Own, Table(u32, u32) }
    struct LaneFiles {
        bases: Vec<Run>, runs: Vec<Run>, expired: Option<Since>, archive: Option<Archive>,
    }
    struct Run { span: Span, files: Vec<File>, growth: i64, shreds: Vec<Shred>, defaults: Defaults }
    struct Defaults { oldest: u32, written: Vec<u32> }
    struct Archive { id: ObjectId, totals: Totals }
    struct Mixed { file: File, span: Span, lanes: Vec<Lane>, raw_bytes: u64 }
    struct File { id: ObjectId, bytes: u64, tail: Tail, rows: u64, first_db: u64, last_db: u64 }
    #[serde(from = "u128")]
    struct Tail { bytes: u32, checksum: Option<u32> }
    struct Replaced { id: ObjectId, kind: Kind, due: Time }
    enum Kind { Parquet, Manifest, Listing }

    struct AppIndex {
        id: ObjectId, name: String, versions: Vec<Since>, held: BTreeMap<(u32, Held), Since>,
    }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Held { Class(Shred), Wide(u32) }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    struct Shred { column: u32, class: StorageClass }
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum StorageClass { Integer, Real, Text, Blob }
    struct StoredPart {
        id: ObjectId, bytes: u64, tail: Tail, rows: u64, raw_bytes: u64, table: u32, held: Vec<Held>,
    }

    enum Listed { Boolean, Bigint, Double, Text, Bytea }
}

/// It is `length + 2³² × (CRC-32 + 1)`. Up to 0.2.0 it is the length alone.
impl From<u128> for Tail {
    fn from(stored: u128) -> Self {
        let checksum = (stored >> 32).checked_sub(1).map(|checksum| checksum as u32);
        Self { bytes: stored as u32, checksum }
    }
}

/// Formats 2 and 3 each added a list or an option at the end, which a zero leaves empty.
fn grown<T: Serialize + DeserializeOwned>(version: u8, body: &[u8]) -> Option<Vec<u8>> {
    convert::<T>(&[body, &vec![0; 3usize.checked_sub(version.into())?]].concat())
}

macro_rules! objects {
    ($($name:ident: $object:ty;)*) => {
        $(pub fn $name(version: u8, body: &[u8]) -> Option<Vec<u8>> {
            grown::<$object>(version, body)
        })*
    };
}

objects! {
    head: Head;
    stamps: Vec<Stamp>;
    shard: ShardManifest;
    archive: LaneFiles;
    fresh_page: Vec<Mixed>;
    directory: Vec<(u32, ObjectId)>;
    app_index: AppIndex;
    part: StoredPart;
    duckdb_types: BTreeMap<String, Vec<BTreeMap<String, Listed>>>;
    catalogued_types: BTreeMap<String, BTreeMap<String, Listed>>;
}

/// Whether a file of the embedded store has the header of 0.2.0 or earlier, and so ends with no checksums.
pub fn is_unchecked_object(header: &[u8]) -> bool {
    header.len() == 24 && header.starts_with(b"TWOBJ\0\0\x01")
}
