//! Reading the picked rows of one row group.
//!
//! A mixed file has other tables' rows between those that are wanted. So a table's rows are taken out of it
//! once, and cached.

use super::source::SourceReader;
use super::{Picked, Scan};
use crate::cache::{CacheKey, Digest};
use crate::files::{Fetched, OpenFile, alone, batch_of};
use crate::objects::{Fault, Objects, Outcome};
use crate::{ALL_DATABASES, Lake};
use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use std::sync::Arc;
use tidewater_model::Result;

/// A table with more than this in a row group gains little, and would push much else out of the cache.
const MOST_CACHED_BYTES: usize = 512 << 10;

/// A row group that has been fetched, and takes little memory until it is decoded.
pub struct Undecoded {
    objects: Arc<Objects>,
    pub(super) reader: SourceReader,
    pub(super) keep: BooleanBuffer,
    bytes: Content,
}

enum Content {
    Nothing,
    OfRun(Fetched),
    OfMixed(Fetched, CacheKey),
    Cached(Arc<LaneRows>),
}

/// One table's rows of a mixed file's row group, with their places in it.
struct LaneRows {
    rows: Option<RecordBatch>,
    places: Vec<u32>,
}

/// The same rows, with no more of the buffers that they came from than they need.
pub(super) fn compacted(batch: &RecordBatch) -> RecordBatch {
    batch_of(batch.schema(), batch.columns().iter().map(alone).collect(), batch.num_rows())
}

impl Lake {
    /// The picked rows of one row group, in the scan's schema. `None` if the file has been
    /// compacted away: then pick again, and read the whole scan anew.
    pub async fn read_picked(
        &self,
        scan: &Scan,
        picked: &Picked,
        row_group: usize,
    ) -> Result<Option<Vec<RecordBatch>>> {
        let fetched = self.fetch_picked(scan, picked, row_group).await?;
        fetched.map(|it| Ok(Vec::from_iter(it.decode()?))).transpose()
    }

    /// The first half of [`Lake::read_picked`].
    pub async fn fetch_picked(
        &self,
        scan: &Scan,
        picked: &Picked,
        row_group: usize,
    ) -> Result<Option<Undecoded>> {
        let fetch = || async {
            let (mut rows, open) = self.open_picked(scan, picked, row_group).await?;
            if let Some(open) = open {
                rows.fetch(open, row_group).await?;
            }
            Ok(rows)
        };
        self.unless_replaced(scan, picked, fetch).await
    }

    /// There is no file if it has nothing to give.
    pub(super) async fn open_picked(
        &self,
        scan: &Scan,
        picked: &Picked,
        row_group: usize,
    ) -> Outcome<(Undecoded, Option<OpenFile>)> {
        let rows = &picked.row_groups[row_group];
        let keep = picked.keep.slice(rows.start, rows.len());
        let reader = SourceReader::new(Arc::new(scan.want()), scan.schema(), picked.source.clone());
        let open = match keep.count_set_bits() {
            0 => None,
            _ => Some(OpenFile::open(&self.objects, scan.shard, picked.file(), true).await?),
        };
        let open = open.filter(|open| reader.may_have_values(open, row_group));
        Ok((
            Undecoded { objects: self.objects.clone(), reader, keep, bytes: Content::Nothing },
            open,
        ))
    }

    /// Runs a read of a picked file. If that is missing though the newest `head` names it, it is lost and
    /// not replaced. It is then listed as that, so that a second try turns to its spare.
    pub(crate) async fn unless_replaced<T, Read: Future<Output = Outcome<T>>>(
        &self,
        scan: &Scan,
        picked: &Picked,
        read: impl Fn() -> Read,
    ) -> Result<Option<T>> {
        let path = match read().await {
            Err(Fault::Gone(path)) => path,
            read => return Ok(Some(read?)),
        };
        self.objects.newest().await?;
        let sources = self.sources(&Scan { shard: picked.shard, ..scan.clone() }).await?;
        if sources.iter().flat_map(|it| &it.files).all(|file| file.id != picked.file().id) {
            return Ok(None);
        }
        let lost = self.objects.damage.note_missing(&path);
        match read().await {
            Err(Fault::Gone(_)) => Err(lost),
            read => Ok(Some(read?)),
        }
    }
}

impl Undecoded {
    pub(super) async fn fetch(&mut self, open: OpenFile, group: usize) -> Outcome<()> {
        let Self { objects, reader, .. } = &*self;
        let key = || open.key_of(group, Digest::Rows(reader.describe_columns()));
        let key = reader.is_mixed().then(key);
        self.bytes = match key.as_ref().and_then(|key| objects.cache.peek(key)) {
            Some(rows) => Content::Cached(rows),
            None => {
                let fetched = open.fetch(objects, group, |id| reader.reads(id)).await?;
                match key {
                    Some(key) => Content::OfMixed(fetched, key),
                    None => Content::OfRun(fetched),
                }
            }
        };
        Ok(())
    }

    /// `None` if there are no rows.
    pub fn decode(self) -> Result<Option<RecordBatch>> {
        let Self { objects, reader, keep, bytes } = self;
        let lane = match bytes {
            Content::Nothing => return Ok(None),
            Content::OfRun(fetched) => {
                let decoded = fetched.decode(&reader.want.target.databases, Some(&keep))?;
                return Ok(decoded.and_then(|(_, batch)| reader.shape(batch, None)));
            }
            Content::OfMixed(fetched, key) => {
                let lane = Arc::new(LaneRows::of(&reader, &fetched)?);
                let rows = lane.rows.as_ref().map_or(0, RecordBatch::get_array_memory_size);
                if rows <= MOST_CACHED_BYTES {
                    objects.cache.keep(key, lane.clone(), rows + size_of_val(&lane.places[..]));
                }
                lane
            }
            Content::Cached(lane) => lane,
        };
        let is_kept = |row: usize| keep.value(lane.places[row] as usize);
        let keep = BooleanArray::from(BooleanBuffer::collect_bool(lane.places.len(), is_kept));
        let rows = lane.rows.as_ref().filter(|_| keep.true_count() > 0);
        Ok(rows.map(|rows| filter_record_batch(rows, &keep).expect("a flag for each row")))
    }
}

impl LaneRows {
    fn of(reader: &SourceReader, fetched: &Fetched) -> Outcome<Self> {
        let Some((_, batch)) = fetched.decode(&ALL_DATABASES, None)? else {
            return Ok(Self { rows: None, places: Vec::new() });
        };
        let of_lane = reader.rows_of_lane(&batch).expect("a mixed file has several lanes");
        let places = of_lane.set_indices_u32().collect();
        let rows = reader.shape(reader.stamp(batch), Some(of_lane));
        Ok(Self { rows: rows.as_ref().map(compacted), places })
    }
}
