//! Retired versions, compressed together. Each repeats most of the one before, so a pack takes
//! little more room than its migrations' text.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_formats::codec;
use tidewater_model::schema::AppVersion;

pub const PACKED_VERSIONS: usize = 64;
const LEVEL: i32 = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionPack(Bytes);

impl VersionPack {
    pub fn new(versions: &[Arc<AppVersion>]) -> Self {
        let plain = codec::encode(versions);
        let packed = zstd::bulk::compress(&plain, LEVEL).expect("writing to memory can't fail");
        Self(packed.into_boxed_slice().into())
    }

    pub fn versions(&self) -> Vec<Arc<AppVersion>> {
        let plain = zstd::decode_all(&*self.0).expect("a checksummed pack decodes");
        codec::decode(&plain).expect("a checksummed pack decodes")
    }
}
