//! The columns that a data file lacks are served after its own bytes. They are never stored, since
//! any node can make them again.

use super::Catalog;
use crate::tables::Namesakes;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use moka::future::Cache;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_lake::layout::Shred;
use tidewater_lake::manifest::File;
use tidewater_lake::{AddedDefault, Lacking, Picked};
use tidewater_model::{Code, Error, Result, ShardId};

const CACHED_BYTES: u64 = 64 << 20;
const FILES_AT_ONCE: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct Appendix {
    lacking: Lacking,
    pub bytes: u64,
    checksum: u32,
}

pub fn cache() -> Cache<Vec<u8>, Bytes> {
    let weight = |key: &Vec<u8>, bytes: &Bytes| (key.len() + bytes.len()) as u32;
    Cache::builder().max_capacity(CACHED_BYTES).weigher(weight).build()
}

pub fn gone() -> Error {
    Code::NotFound.error("that file is gone, or never was: load the table again")
}

impl Catalog {
    /// For each file, what it needs in order to have these columns and names.
    pub async fn appendices(
        &self,
        files: &[Picked],
        shreds: &[Shred],
        defaults: &[AddedDefault],
        namesakes: &Namesakes,
    ) -> Result<Vec<Option<Appendix>>> {
        let of_file = async |file: &Picked| {
            let lake = &self.engine.reader().lake;
            let renames = !namesakes.suffixes_in(file.file()).is_empty();
            let lacking = lake.lacking(file, shreds, defaults).await?;
            let Some(lacking) = lacking.or(renames.then(Lacking::default)) else { return Ok(None) };
            let bytes = self.make_appendix(file.shard, file.file(), &lacking, namesakes).await?;
            let (bytes, checksum) = (bytes.len() as u64, crc32fast::hash(&bytes));
            Ok(Some(Appendix { lacking, bytes, checksum }))
        };
        let all = Vec::from_iter(files.iter().map(of_file));
        stream::iter(all).buffered(FILES_AT_ONCE).try_collect().await
    }

    /// A node of another release might make other bytes than those that were published.
    pub async fn appendix_bytes(
        &self,
        shard: ShardId,
        file: &File,
        of: &Appendix,
        namesakes: &Namesakes,
    ) -> Result<Bytes> {
        let bytes = self.make_appendix(shard, file, &of.lacking, namesakes).await?;
        (crc32fast::hash(&bytes) == of.checksum).then_some(bytes).ok_or_else(gone)
    }

    async fn make_appendix(
        &self,
        shard: ShardId,
        file: &File,
        lacking: &Lacking,
        namesakes: &Namesakes,
    ) -> Result<Bytes> {
        let suffixes = namesakes.suffixes_in(file);
        let key =
            postcard::to_stdvec(&(file.id, lacking, &suffixes)).expect("it has only plain values");
        let (lake, file, lacking) =
            (self.engine.reader().lake.clone(), file.clone(), lacking.clone());
        let making =
            async move { lake.appendix(shard, &file, &lacking, &suffixes).await?.ok_or_else(gone) };
        let made = self.appendices.try_get_with(key, self.engine.on_own_threads(making));
        made.await.map_err(Arc::unwrap_or_clone)
    }
}
