//! How far scrubbing has come, and what it has found. It is in `head`, so no restart forgets either.

use super::{File, Kind};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tidewater_model::{ShardId, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scrub {
    /// Every object whose turn came by this time has been checked.
    pub to: Timestamp,
    /// Those that failed their last check.
    pub suspects: Vec<Object>,
}

/// Any of the lake's objects that never change, with what it takes to check it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Object {
    Parquet(ShardId, File),
    /// It ends with its own checksum.
    Other(String),
}

impl Object {
    pub fn path(&self) -> Path {
        match self {
            Self::Parquet(shard, file) => file.id.path(Some(*shard), Kind::Parquet),
            Self::Other(path) => path.as_str().into(),
        }
    }
}
