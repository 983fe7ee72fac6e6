//! The columns that a data file lacks are served after its own bytes. They are never stored, since
//! any node can make them again. They are made and served a row group at a time, so no file is ever held whole.

use super::Catalog;
use super::publish::Index;
use super::typed::{Deriving, Strays, Typed};
use crate::tables::Namesakes;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use moka::future::Cache;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use tidewater_lake::manifest::File;
use tidewater_lake::{Lacking, Lake, Picked, Scan, Suffixes};
use tidewater_model::{Code, Error, Result, ShardId};
use tokio::sync::Semaphore;

const CACHED_BYTES: u64 = 64 << 20;
/// Readers fetch this much of a file's end in the hope of getting its whole footer, DuckDB more of a large one.
const GUESSED_BYTES: RangeInclusive<u64> = 64 << 10..=256 << 10;
/// About how much of its end is cached when an appendix is made.
const KEPT_BYTES: usize = 4 << 20;
const FILES_AT_ONCE: usize = 8;
const PIECES_AT_ONCE: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct Appendix {
    lacking: Lacking,
    pub bytes: u64,
    checksum: u32,
}

/// What loading a table takes of an appendix. It is small, and is kept long after the bytes.
struct Summary {
    checksum: u32,
    /// Where each piece lies, with its own checksum. There is one for each row group, and then the footer.
    pieces: Vec<(Range<usize>, u32)>,
    strays: Arc<Strays>,
}

type Key = Arc<[u8]>;

#[derive(Clone)]
pub struct Appendices {
    summaries: Cache<Key, Arc<Summary>>,
    /// The last bytes of each, with the footer, which opening a file takes.
    tails: Cache<Key, Bytes>,
    /// By the place of their row group.
    pieces: Cache<(Key, usize), Bytes>,
    /// A turn covers one decoded row group. Readers of single pieces don't wait behind whole files.
    turns_of_files: Arc<Semaphore>,
    turns_of_pieces: Arc<Semaphore>,
}

impl Default for Appendices {
    fn default() -> Self {
        let weight = |bytes: usize| u32::try_from(bytes).unwrap_or(u32::MAX);
        Self {
            summaries: (Cache::builder().max_capacity(CACHED_BYTES))
                .weigher(move |key: &Key, it: &Arc<Summary>| weight(key.len() + it.memory_bytes()))
                .build(),
            tails: (Cache::builder().max_capacity(CACHED_BYTES))
                .weigher(move |key: &Key, it: &Bytes| weight(key.len() + it.len()))
                .build(),
            pieces: (Cache::builder().max_capacity(CACHED_BYTES))
                .weigher(move |key: &(Key, usize), it: &Bytes| weight(key.0.len() + it.len()))
                .build(),
            turns_of_files: Semaphore::new(FILES_AT_ONCE).into(),
            turns_of_pieces: Semaphore::new(PIECES_AT_ONCE).into(),
        }
    }
}

impl Summary {
    fn bytes(&self) -> usize {
        self.pieces.last().map_or(0, |it| it.0.end)
    }

    fn memory_bytes(&self) -> usize {
        let rows: usize = self.strays.values().map(|it| size_of_val(&it[..])).sum();
        size_of::<Self>() + size_of_val(&self.pieces[..]) + rows
    }
}

/// Sums an appendix up as its pieces pass, and keeps only the last of them.
#[derive(Default)]
struct Summing {
    checksum: crc32fast::Hasher,
    pieces: Vec<(Range<usize>, u32)>,
    last: VecDeque<Bytes>,
}

impl Summing {
    fn add(&mut self, piece: Bytes) {
        let start = self.pieces.last().map_or(0, |it| it.0.end);
        self.checksum.update(&piece);
        self.pieces.push((start..start + piece.len(), crc32fast::hash(&piece)));
        self.last.push_back(piece);
        while self.last.iter().skip(1).map(Bytes::len).sum::<usize>() >= KEPT_BYTES {
            self.last.pop_front();
        }
    }

    fn tail(&self, file: &File) -> Bytes {
        let bytes = self.pieces.last().map_or(0, |it| it.0.end) as u64;
        let guessed = ((file.bytes + bytes) / 256).next_power_of_two();
        let guessed = guessed.clamp(*GUESSED_BYTES.start(), *GUESSED_BYTES.end()) as usize;
        let last = Vec::from_iter(self.last.iter().map(|it| &it[..])).concat();
        let footer = self.last.back().map_or(0, Bytes::len);
        Bytes::copy_from_slice(&last[last.len().saturating_sub(footer.max(guessed))..])
    }
}

/// All that goes into an appendix.
struct Recipe {
    key: Key,
    shard: ShardId,
    file: File,
    lacking: Lacking,
    typed: Vec<Typed>,
    suffixes: Suffixes,
}

impl Recipe {
    fn new(
        (shard, file): (ShardId, &File),
        lacking: &Lacking,
        typed: &[Typed],
        namesakes: &Namesakes,
    ) -> Arc<Self> {
        let suffixes = namesakes.suffixes_in(file);
        let key = postcard::to_stdvec(&(file.id, lacking, typed, &suffixes));
        let key = key.expect("it has only plain values").into();
        let (file, lacking, typed) = (file.clone(), lacking.clone(), typed.into());
        Arc::new(Self { key, shard, file, lacking, typed, suffixes })
    }

    async fn make(
        &self,
        lake: &Lake,
        only_group: Option<usize>,
        give: impl FnMut(Bytes),
    ) -> Result<Strays> {
        let deriving = Deriving::new(&self.typed);
        let columns = (&self.lacking, &self.suffixes, &deriving as _);
        lake.appendix((self.shard, &self.file), columns, only_group, give)
            .await?
            .ok_or_else(gone)?;
        Ok(deriving.into_strays())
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
            let recipe = Recipe::new((file.shard, file.file()), &lacking, typed, namesakes);
            let summary = self.summary(&recipe).await?;
            let (bytes, checksum) = (summary.bytes() as u64, summary.checksum);
            Ok((Some(Appendix { lacking, bytes, checksum }), summary.strays.clone()))
        };
        let all = Vec::from_iter(files.iter().map(of_file));
        stream::iter(all).buffered(FILES_AT_ONCE).try_collect().await
    }

    /// A node of another release might make other bytes than those that were published. The first piece has
    /// been made when this returns, and a later failure ends the stream with an error.
    pub async fn appendix_bytes(
        &self,
        file: (ShardId, &File),
        of: &Appendix,
        index: &Index,
        Range { start, end }: Range<usize>,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        let typed = index.typed.as_ref().map_or(&[][..], |it| it);
        let recipe = Recipe::new(file, &of.lacking, typed, &index.namesakes);
        let summary = self.summary(&recipe).await?;
        if (summary.bytes() as u64, summary.checksum) != (of.bytes, of.checksum) {
            return Err(gone());
        }
        let tail = self.appendices.tails.get(&recipe.key).await;
        if let Some(tail) = tail.filter(|it| start + it.len() >= summary.bytes()) {
            let skipped = summary.bytes() - tail.len();
            return Ok(stream::iter([Ok(tail.slice(start - skipped..end - skipped))]).boxed());
        }
        let first = summary.pieces.partition_point(|it| it.0.end <= start);
        let last = summary.pieces.partition_point(|it| it.0.start < end);
        let catalog = self.clone();
        let parts = stream::iter(first..last).then(move |place| {
            let (catalog, recipe, summary) = (catalog.clone(), recipe.clone(), summary.clone());
            async move {
                let piece = catalog.piece(&recipe, &summary, place).await?;
                let own = &summary.pieces[place].0;
                Ok(piece.slice(start.max(own.start) - own.start..end.min(own.end) - own.start))
            }
        });
        let mut parts = parts.boxed();
        let first = parts.try_next().await?;
        Ok(stream::iter(first.map(Ok)).chain(parts).boxed())
    }

    async fn summary(&self, recipe: &Arc<Recipe>) -> Result<Arc<Summary>> {
        let making = async { Ok(self.make_whole(recipe).await?.0) };
        let summary = self.appendices.summaries.try_get_with(recipe.key.clone(), making).await;
        summary.map_err(Arc::unwrap_or_clone)
    }

    /// A row group's piece is made by itself. Only the footer takes all of them.
    async fn piece(&self, recipe: &Arc<Recipe>, summary: &Summary, place: usize) -> Result<Bytes> {
        let (range, checksum) = &summary.pieces[place];
        let making = async {
            if place + 1 < summary.pieces.len() {
                return self.make_piece(recipe, place).await;
            }
            let tail = match self.appendices.tails.get(&recipe.key).await {
                Some(tail) => tail,
                None => self.make_whole(recipe).await?.1,
            };
            Ok(tail.slice(tail.len().saturating_sub(range.len())..))
        };
        let piece = self.appendices.pieces.try_get_with((recipe.key.clone(), place), making).await;
        let piece = piece.map_err(Arc::unwrap_or_clone)?;
        let is_same = piece.len() == range.len() && crc32fast::hash(&piece) == *checksum;
        is_same.then_some(piece).ok_or_else(gone)
    }

    async fn make_piece(&self, recipe: &Arc<Recipe>, group: usize) -> Result<Bytes> {
        let _turn = self.appendices.turns_of_pieces.acquire().await;
        let (lake, recipe) = (self.engine.reader().lake.clone(), recipe.clone());
        let making = async move {
            let mut piece = Bytes::new();
            recipe.make(&lake, Some(group), |it| piece = it).await?;
            Ok(piece)
        };
        self.engine.on_own_threads(making).await
    }

    /// Gives the summary and the tail. The last pieces are kept too, which are all of a small appendix.
    async fn make_whole(&self, recipe: &Arc<Recipe>) -> Result<(Arc<Summary>, Bytes)> {
        let _turn = self.appendices.turns_of_files.acquire().await;
        let (lake, own) = (self.engine.reader().lake.clone(), recipe.clone());
        let making = async move {
            let mut summing = Summing::default();
            let strays = own.make(&lake, None, |it| summing.add(it)).await?;
            Ok((summing, strays))
        };
        let (summing, strays) = self.engine.on_own_threads(making).await?;
        let (tail, Summing { checksum, pieces, last }) = (summing.tail(&recipe.file), summing);
        self.appendices.tails.insert(recipe.key.clone(), tail.clone()).await;
        for (place, piece) in (pieces.len() - last.len()..).zip(last) {
            self.appendices.pieces.insert((recipe.key.clone(), place), piece).await;
        }
        Ok((Summary { checksum: checksum.finalize(), pieces, strays: strays.into() }.into(), tail))
    }
}
