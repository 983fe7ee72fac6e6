//! The columns that a data file lacks are served after its own bytes. They are never stored, since
//! any node can make them again.

use super::Catalog;
use super::publish::Index;
use super::typed::{Deriving, Strays, Typed};
use crate::tables::Namesakes;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use moka::future::Cache;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_lake::manifest::File;
use tidewater_lake::{Lacking, Picked, Scan};
use tidewater_model::{Code, Error, Result, ShardId};

const CACHED_BYTES: u64 = 64 << 20;
const FILES_AT_ONCE: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct Appendix {
    lacking: Lacking,
    pub bytes: u64,
    checksum: u32,
}

/// An appendix's bytes, and the rows that have a value beside one of its typed columns.
pub type Made = (Bytes, Arc<Strays>);

pub fn cache() -> Cache<Vec<u8>, Made> {
    let weight = |key: &Vec<u8>, (bytes, strays): &Made| {
        let rows: usize = strays.values().map(|it| size_of_val(&it[..])).sum();
        u32::try_from(key.len() + bytes.len() + rows).unwrap_or(u32::MAX)
    };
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
        Scan { shreds, defaults, .. }: &Scan,
        typed: &[Typed],
        namesakes: &Namesakes,
    ) -> Result<Vec<(Option<Appendix>, Arc<Strays>)>> {
        let of_file = async |file: &Picked| {
            let lake = &self.engine.reader().lake;
            let renames = !namesakes.suffixes_in(file.file()).is_empty();
            let lacking = lake.lacking(file, shreds, defaults).await?;
            let Some(lacking) = lacking.or((renames || !typed.is_empty()).then(Lacking::default))
            else {
                return Ok((None, Arc::default()));
            };
            let (bytes, strays) =
                self.make_appendix(file.shard, file.file(), &lacking, typed, namesakes).await?;
            let (bytes, checksum) = (bytes.len() as u64, crc32fast::hash(&bytes));
            Ok((Some(Appendix { lacking, bytes, checksum }), strays))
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
        index: &Index,
    ) -> Result<Bytes> {
        let typed = index.typed.as_ref().map_or(&[][..], |it| it);
        let (bytes, _) =
            self.make_appendix(shard, file, &of.lacking, typed, &index.namesakes).await?;
        (crc32fast::hash(&bytes) == of.checksum).then_some(bytes).ok_or_else(gone)
    }

    async fn make_appendix(
        &self,
        shard: ShardId,
        file: &File,
        lacking: &Lacking,
        typed: &[Typed],
        namesakes: &Namesakes,
    ) -> Result<Made> {
        let suffixes = namesakes.suffixes_in(file);
        let key = postcard::to_stdvec(&(file.id, lacking, typed, &suffixes))
            .expect("it has only plain values");
        let (lake, file, lacking) =
            (self.engine.reader().lake.clone(), file.clone(), lacking.clone());
        let deriving = Deriving::new(typed);
        let making = async move {
            let bytes = lake.appendix(shard, &file, &lacking, &suffixes, &deriving).await?;
            Ok((bytes.ok_or_else(gone)?, deriving.into_strays().into()))
        };
        let made = self.appendices.try_get_with(key, self.engine.on_own_threads(making));
        made.await.map_err(Arc::unwrap_or_clone)
    }
}
