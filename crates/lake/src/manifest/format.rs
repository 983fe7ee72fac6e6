//! Where objects go, and how those other than Parquet files are framed.

use super::{AppIndex, Directory, Head, LaneFiles, Mixed, STAMPS_IN_PAGE, ShardManifest, Stamp};
use super::{Erasure, Heritage, Inherited};
use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::Arc;
use tidewater_formats::{Format, envelope, stored};
use tidewater_model::schema::AppVersion;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, ShardId, SnapshotId, Timestamp, Version};

pub const HEAD_PATH: &str = "head";
pub const APPS_FOLDER: &str = "apps";
pub const SHARDS_FOLDER: &str = "shards";
pub const BUNDLE_FOLDER: &str = "shards/fresh";
pub const SHARED_FOLDER: &str = "shared";
pub const STAMP_FOLDER: &str = "stamps";

/// The name of an immutable object. Its time of birth lets `head` fence off stalled writers.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ObjectId {
    pub born: Timestamp,
    pub nonce: u64,
    /// Of such a file's rows, only those of the shard that names it count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inherited: Option<Inherited>,
    /// For a fresh file that lies in a bundle with other shards' files, the byte at which it starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offset: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Parquet,
    Manifest,
    /// A replaced manifest that is also the only list of some other replaced objects.
    Listing,
}

impl ObjectId {
    pub fn new(born: Timestamp, nonce: u64) -> Self {
        Self { born, nonce, ..Self::default() }
    }

    /// What is the same whichever shard names it, and what its path gives back.
    pub fn object(self) -> Self {
        Self::new(self.born, self.nonce)
    }

    /// Tells files apart, whichever shard names them. Those of one bundle have the same nonce.
    pub fn file_key(self) -> u64 {
        self.nonce.wrapping_add(self.offset.unwrap_or(0).into())
    }

    /// `shard` is the one that names it, or `None` for an object of the whole lake.
    pub fn path(self, shard: Option<ShardId>, kind: Kind) -> Path {
        let folder = match self.inherited {
            _ if self.offset.is_some() => BUNDLE_FOLDER.into(),
            Some(Inherited { folder, .. }) => format!("{SHARDS_FOLDER}/{folder}"),
            None => shard.map_or(SHARED_FOLDER.into(), shard_folder),
        };
        let ending = match kind {
            Kind::Parquet => "parquet",
            Kind::Manifest | Kind::Listing => "manifest",
        };
        format!("{folder}/{:016x}-{:016x}.{ending}", self.born.0, self.nonce).into()
    }

    pub fn from_path(path: &Path) -> Option<Self> {
        let (born, nonce) = path.filename()?.split_once('.')?.0.split_once('-')?;
        let hex = |text| u64::from_str_radix(text, 16).ok();
        Some(Self::new(Timestamp(hex(born)? as i64), hex(nonce)?))
    }
}

pub fn shard_folder(shard: ShardId) -> String {
    format!("{SHARDS_FOLDER}/{shard}")
}

pub fn version_path(app: AppId, version: Version) -> Path {
    format!("{APPS_FOLDER}/{app}/{version}").into()
}

pub fn stamp_page_path(page: u64) -> Path {
    format!("{STAMP_FOLDER}/{page:012}").into()
}

/// For a page that a jump ends at `last`. A rival may yet fill that page, under its usual name.
pub fn short_stamp_page_path(last: SnapshotId) -> Path {
    let (page, stamps) = (last.0 / STAMPS_IN_PAGE, last.0 % STAMPS_IN_PAGE);
    format!("{}-{stamps}", stamp_page_path(page)).into()
}

/// Stored as a magic, a format number, a body and a CRC-32 of all that.
pub trait Stored: Serialize + DeserializeOwned + Send + Sync + 'static {
    const FORMAT: Format;

    fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        Self::FORMAT.seal(self, &mut bytes);
        bytes.into()
    }

    fn decode(bytes: &[u8]) -> Result<Self, String> {
        Self::decode_checked(checked(bytes)?)
    }

    /// Decodes what [`checked`] gave.
    fn decode_checked(framed: &[u8]) -> Result<Self, String> {
        Self::FORMAT.decode(framed).map_err(|error| error.to_string())
    }

    /// Makes a shard's manifest that of an heir.
    fn inherit(&mut self, _: Inherited) {}
}

/// A [`Stored`] object without its checksum, if that is right.
pub(crate) fn checked(bytes: &[u8]) -> Result<&[u8], &'static str> {
    envelope::open(bytes).ok_or("it is cut short, or its checksum is wrong")
}

macro_rules! formats {
    ($($object:ty => $format:ident $(+ $heritage:ident)?),*) => {
        $(impl Stored for $object {
            const FORMAT: Format = stored::$format;

            $(fn inherit(&mut self, to: Inherited) {
                $heritage::pass_on(self, to);
            })?
        })*
    };
}

formats!(
    Head => HEAD,
    ShardManifest => SHARD + Heritage,
    LaneFiles => ARCHIVE + Heritage,
    Vec<Mixed> => FRESH_PAGE + Heritage,
    Vec<Stamp> => STAMPS,
    Vec<Erasure> => ERASURES,
    Directory => DIRECTORY,
    AppIndex => APP_INDEX,
    AppVersion => APP_VERSION,
    Vec<Arc<StoredVersion>> => VERSION_PACK
);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_and_unknown_formats_are_named() {
        let good = vec![Stamp::default()].encode().to_vec();
        let decode = |at: usize| {
            let mut bytes = good.clone();
            bytes[at] ^= 2;
            Vec::<Stamp>::decode(&bytes).unwrap_err()
        };
        assert_eq!(Vec::<Stamp>::decode(&good).unwrap(), [Stamp::default()]);
        assert!((0..good.len()).all(|at| decode(at).contains("checksum")));
        assert!(Head::decode(&good).unwrap_err().contains("not one of Tidewater's"));
        assert!(Vec::<Stamp>::decode_checked(b"TWST\x03").unwrap_err().contains("format 3"));
    }

    #[test]
    fn a_path_gives_back_its_id() {
        let id = ObjectId::new(Timestamp(1_800_000_000_000_000), u64::MAX);
        assert_eq!(ObjectId::from_path(&id.path(Some(ShardId::WHOLE), Kind::Parquet)), Some(id));
    }

    #[test]
    fn golden_bytes_keep_their_meaning() {
        use tidewater_model::{record::Event, schema::Schema};
        tidewater_golden::stored::<Head>("head", Head::FORMAT);
        tidewater_golden::stored::<ShardManifest>("shard", ShardManifest::FORMAT);
        tidewater_golden::stored::<LaneFiles>("archive", LaneFiles::FORMAT);
        tidewater_golden::stored::<Vec<Mixed>>("fresh-page", <Vec<Mixed>>::FORMAT);
        tidewater_golden::stored::<Vec<Stamp>>("stamps", <Vec<Stamp>>::FORMAT);
        tidewater_golden::stored::<Vec<Erasure>>("erasures", <Vec<Erasure>>::FORMAT);
        tidewater_golden::stored::<Directory>("directory", Directory::FORMAT);
        tidewater_golden::stored::<AppIndex>("app-index", AppIndex::FORMAT);
        tidewater_golden::stored::<AppVersion>("app-version", AppVersion::FORMAT);
        tidewater_golden::stored::<crate::StoredPart>("part", stored::PART);
        tidewater_golden::stored::<Event>("logged-event", stored::LOGGED_EVENT);
        tidewater_golden::stored::<Schema>("logged-schema", stored::LOGGED_SCHEMA);
        tidewater_golden::stored::<AppVersion>("definition", stored::DEFINITION);
        tidewater_golden::fixed::<tidewater_model::changes::UsedKey>("logged-key");
    }
}
