//! Gives the lake's objects to those who pass them on to outside readers, checked like any other read.

use super::{OpenFile, start_of};
use crate::damage::Piece;
use crate::layout::Envelope;
use crate::manifest::{File, Stored};
use crate::objects::{Fault, Outcome};
use crate::{Lake, Picked};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use std::ops::Range;
use std::sync::Arc;
use tidewater_model::{Error, Result, ShardId};

/// About how much of a file is held in memory for one reader.
const STEP_BYTES: u64 = 8 << 20;

impl Lake {
    /// An object that never changes, or `None` if the store doesn't have it.
    pub async fn object<T: Stored>(&self, path: Path) -> Result<Option<Arc<T>>> {
        unless_gone(self.objects.get(path).await)
    }

    /// The same for an object with users' rows. See [`Lake::file_bytes`].
    pub async fn object_with_rows<T: Stored>(&self, path: Path) -> Result<Option<Arc<T>>> {
        let (found, object) =
            futures::join!(self.objects.find(&path), self.objects.get(path.clone()));
        unless_gone(found.and(object))
    }

    /// Bounds on the names of a file's databases, unless it is older than those.
    pub async fn name_bounds(&self, picked: &Picked) -> Result<Option<[String; 2]>> {
        let open = OpenFile::open(&self.objects, picked.shard, picked.file(), true).await?;
        let of_groups = open.metadata().row_groups().iter().map(|group| {
            let mut chunks = group.columns().iter();
            let names = chunks.find(|it| it.column_descr().name() == Envelope::DbName.name())?;
            let bounds = names.statistics()?;
            bounds.min_bytes_opt().zip(bounds.max_bytes_opt())
        });
        let all = of_groups.reduce(|a, b| Some((a?.0.min(b?.0), a?.1.max(b?.1)))).flatten();
        Ok(all.map(|(min, max)| [min, max].map(|name| String::from_utf8_lossy(name).into())))
    }

    /// Some bytes of a Parquet file, or `None` if it has been deleted. The first 8 MiB have been
    /// checked when this returns. Damage further on ends the stream with an error.
    ///
    /// The file may have erased databases' rows. So cached bytes are given only if the store says that it
    /// still has the file, and a node that has missed the end of an erasure gives none.
    pub async fn file_bytes(
        &self,
        shard: ShardId,
        file: &File,
        range: Range<u64>,
    ) -> Result<Option<BoxStream<'static, Result<Bytes>>>> {
        let begin = async {
            let open = OpenFile::open(&self.objects, shard, file, true).await?;
            if open.whole_file().is_some() || range.is_empty() {
                self.objects.find(open.path()).await?;
            }
            if let Some(whole) = open.whole_file() {
                let bytes = whole.slice(range.start as usize..range.end as usize);
                return Ok(stream::iter([Ok(bytes)]).boxed());
            }
            let range = start_of(file.id) + range.start..start_of(file.id) + range.end;
            let mut pieces = open.pieces(file);
            pieces.retain(|it| it.range.start < range.end && range.start < it.range.end);
            let objects = self.objects.clone();
            let mut steps = stream::iter(in_steps(&pieces)).then(move |pieces| {
                let (objects, path, range) = (objects.clone(), open.path().clone(), range.clone());
                Box::pin(async move {
                    let fetched = objects.pieces(&path, pieces.clone()).await?;
                    let wanted = pieces.iter().zip(fetched).map(|it| within(it.0, &it.1, &range));
                    Outcome::Ok(stream::iter(wanted.map(Ok).collect::<Vec<Outcome<_>>>()))
                })
            });
            let first = steps.try_next().await?;
            let all = stream::iter(first.map(Ok)).chain(steps).try_flatten();
            Ok(all.map_err(Error::from).boxed())
        };
        unless_gone(begin.await)
    }
}

/// A file's pieces, in lots that are small enough to hold in memory.
pub(crate) fn in_steps(pieces: &[Piece]) -> Vec<Vec<Piece>> {
    let steps = pieces.chunk_by(|a, b| a.range.end / STEP_BYTES == b.range.end / STEP_BYTES);
    steps.map(<[_]>::to_vec).collect()
}

fn within(piece: &Piece, bytes: &Bytes, range: &Range<u64>) -> Bytes {
    let place =
        |at: u64| (at.clamp(piece.range.start, piece.range.end) - piece.range.start) as usize;
    bytes.slice(place(range.start)..place(range.end))
}

pub(super) fn unless_gone<T>(outcome: Outcome<T>) -> Result<Option<T>> {
    match outcome {
        Err(Fault::Gone(_)) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}
