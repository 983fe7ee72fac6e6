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
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use tidewater_lake::manifest::File;
use tidewater_lake::{Lacking, Picked, Scan};
use tidewater_model::{Code, Error, Result, ShardId};

const CACHED_BYTES: u64 = 64 << 20;
/// Readers fetch this much of a file's end in the hope of getting its whole footer, DuckDB more of a large one.
const GUESSED_BYTES: RangeInclusive<u64> = 64 << 10..=256 << 10;
const FILES_AT_ONCE: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct Appendix {
    lacking: Lacking,
    pub bytes: u64,
    checksum: u32,
}

/// What loading a table and opening a file take of an appendix. It is kept long after the columns' bytes,
/// which only a reader of those columns needs.
struct Summary {
    bytes: u64,
    checksum: u32,
    /// Its last bytes, with the footer.
    tail: Bytes,
    strays: Arc<Strays>,
}

/// By all that goes into an appendix.
#[derive(Clone)]
pub struct Appendices {
    whole: Cache<Vec<u8>, (Bytes, Arc<Summary>)>,
    summaries: Cache<Vec<u8>, Arc<Summary>>,
}

impl Default for Appendices {
    fn default() -> Self {
        let whole = Cache::builder().max_capacity(CACHED_BYTES);
        let summaries = Cache::builder().max_capacity(CACHED_BYTES);
        Self {
            whole: whole
                .weigher(|key: &Vec<u8>, (bytes, it): &(Bytes, Arc<Summary>)| it.weight(key, bytes))
                .build(),
            summaries: summaries
                .weigher(|key: &Vec<u8>, it: &Arc<Summary>| it.weight(key, &it.tail))
                .build(),
        }
    }
}

impl Summary {
    fn of(appendix: &Bytes, file: &File, strays: Strays) -> Self {
        // A Parquet file ends with its footer's length, and four letters.
        let end = appendix.last_chunk::<8>().and_then(|it| it.first_chunk());
        let footer = end.map_or(0, |it| u32::from_le_bytes(*it) as usize + 8);
        let bytes = appendix.len() as u64;
        let guessed = ((file.bytes + bytes) / 256).next_power_of_two();
        let guessed = guessed.clamp(*GUESSED_BYTES.start(), *GUESSED_BYTES.end()) as usize;
        let tail =
            Bytes::copy_from_slice(&appendix[appendix.len().saturating_sub(footer.max(guessed))..]);
        Self { bytes, checksum: crc32fast::hash(appendix), tail, strays: strays.into() }
    }

    fn weight(&self, key: &[u8], bytes: &Bytes) -> u32 {
        let rows: usize = self.strays.values().map(|it| size_of_val(&it[..])).sum();
        u32::try_from(key.len() + bytes.len() + rows).unwrap_or(u32::MAX)
    }
}

/// All that goes into an appendix.
struct Recipe<'a> {
    shard: ShardId,
    file: &'a File,
    lacking: &'a Lacking,
    typed: &'a [Typed],
    namesakes: &'a Namesakes,
}

impl Recipe<'_> {
    fn key(&self) -> Vec<u8> {
        let suffixes = self.namesakes.suffixes_in(self.file);
        postcard::to_stdvec(&(self.file.id, self.lacking, self.typed, suffixes))
            .expect("it has only plain values")
    }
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
            let recipe = Recipe {
                shard: file.shard,
                file: file.file(),
                lacking: &lacking,
                typed,
                namesakes,
            };
            let summary = match self.appendices.summaries.get(&recipe.key()).await {
                Some(known) => known,
                None => self.make_appendix(&recipe).await?.1,
            };
            let Summary { bytes, checksum, ref strays, .. } = *summary;
            Ok((Some(Appendix { lacking, bytes, checksum }), strays.clone()))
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
        Range { start, end }: Range<usize>,
    ) -> Result<Bytes> {
        let typed = index.typed.as_ref().map_or(&[][..], |it| it);
        let recipe =
            Recipe { shard, file, lacking: &of.lacking, typed, namesakes: &index.namesakes };
        let known = self.appendices.summaries.get(&recipe.key()).await;
        let (last_bytes, summary) = match known {
            Some(known) if start + known.tail.len() >= known.bytes as usize => {
                (known.tail.clone(), known)
            }
            _ => self.make_appendix(&recipe).await?,
        };
        if (summary.bytes, summary.checksum) != (of.bytes, of.checksum) {
            return Err(gone());
        }
        let skipped = summary.bytes as usize - last_bytes.len();
        Ok(last_bytes.slice(start - skipped..end - skipped))
    }

    async fn make_appendix(&self, recipe: &Recipe<'_>) -> Result<(Bytes, Arc<Summary>)> {
        let (shard, suffixes) = (recipe.shard, recipe.namesakes.suffixes_in(recipe.file));
        let (lake, file, lacking) =
            (self.engine.reader().lake.clone(), recipe.file.clone(), recipe.lacking.clone());
        let deriving = Deriving::new(recipe.typed);
        let making = async move {
            let bytes = lake.appendix(shard, &file, &lacking, &suffixes, &deriving).await?;
            let bytes = bytes.ok_or_else(gone)?;
            let summary = Summary::of(&bytes, &file, deriving.into_strays());
            Ok((bytes, Arc::new(summary)))
        };
        let made =
            self.appendices.whole.try_get_with(recipe.key(), self.engine.on_own_threads(making));
        let (bytes, summary) = made.await.map_err(Arc::unwrap_or_clone)?;
        self.appendices.summaries.insert(recipe.key(), summary.clone()).await;
        Ok((bytes, summary))
    }
}
