//! Merging sources into one order, and picking the live rows. Every read and all compaction use it.
//!
//! It works a block at a time: it takes from each source the rows that no later batch can come
//! before, and sorts them. The sort is stable and finds the sources' runs, so it amounts to a merge
//! in which one key's changes keep the order of their sources.

use super::Rows;
use super::plan::Source;
use super::source::{Batches, SourceReader, Want};
use crate::files::{Columns, batch_of, conform};
use crate::layout::{Envelope, op_number};
use crate::objects::{CONCURRENCY, Objects, Outcome};
use arrow::array::{Array, BinaryViewArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;
use tidewater_model::changes::Op;
use tidewater_model::{DbId, TableId};

const BATCH_ROWS: usize = 16_384;

/// Says which databases' tables have ended. The table is zero in a lane that has only one.
pub(crate) type Ended = Arc<dyn Fn(DbId, TableId) -> bool + Send + Sync>;

/// The wanted columns and the database id, in order. No batch is empty.
pub(crate) fn merge(
    objects: Arc<Objects>,
    want: Want,
    sources: Vec<Source>,
    ended: Option<Ended>,
) -> Batches {
    let (want, schema) = (Arc::new(want.clone()), want.merge_schema());
    let readers = sources.into_iter().filter(|source| !source.files.is_empty());
    let readers = readers.map(|source| SourceReader::new(want.clone(), schema.clone(), source));
    let parts = readers.map(|reader| reader.batches(objects.clone())).collect();
    merge_in_order(Want::clone(&want), parts, ended)
}

/// As [`merge`], of streams that are each in order. A later one has the later changes of any key.
pub(super) fn merge_in_order(want: Want, parts: Vec<Batches>, ended: Option<Ended>) -> Batches {
    let streams: Vec<_> = parts.into_iter().map(Cursor::open).collect();
    let start = async move {
        let cursors = stream::iter(streams).buffered(4 * CONCURRENCY);
        let cursors: Vec<_> = cursors.try_collect().await?;
        let merge = Merge {
            cursors: cursors.into_iter().flatten().collect(),
            held_back: None,
            live: want.target.rows == Rows::Live,
            has_tables: want.has_tables(),
            output: want.schema_with(&[Envelope::DbId]),
            ended,
        };
        let blocks = stream::try_unfold(merge, async |mut merge: Merge| {
            Outcome::Ok(merge.next_block().await?.map(|block| (block, merge)))
        });
        Outcome::Ok(blocks.map_ok(|block| stream::iter(block).map(Ok)).try_flatten())
    };
    stream::once(start).try_flatten().boxed()
}

struct Cursor {
    batch: RecordBatch,
    /// Read ahead, because a source that is known to end holds back nobody.
    next: Option<RecordBatch>,
    rest: Batches,
}

impl Cursor {
    async fn open(mut rest: Batches) -> Outcome<Option<Self>> {
        let Some(batch) = rest.try_next().await? else { return Ok(None) };
        Ok(Some(Self { batch, next: rest.try_next().await?, rest }))
    }
}

struct SortColumns<'a> {
    databases: &'a [u64],
    tables: Option<&'a [u32]>,
    rowids: &'a [i64],
    keys: &'a BinaryViewArray,
}

impl<'a> SortColumns<'a> {
    fn of(batch: &'a RecordBatch, has_tables: bool) -> Self {
        Self {
            databases: batch.databases(),
            tables: has_tables.then(|| batch.tables()),
            rowids: batch.longs(Envelope::Rowid),
            keys: batch.binaries(Envelope::Key),
        }
    }

    fn numbers(&self, row: usize) -> (u64, u32, i64) {
        (self.databases[row], self.tables.map_or(0, |tables| tables[row]), self.rowids[row])
    }

    fn bytes(&self, row: usize) -> Option<&'a [u8]> {
        self.keys.is_valid(row).then(|| self.keys.value(row))
    }

    fn whole(&self, row: usize) -> ((u64, u32, i64), Option<&'a [u8]>) {
        (self.numbers(row), self.bytes(row))
    }
}

#[derive(Clone, Copy)]
struct SortedRow {
    numbers: (u64, u32, i64),
    part: u32,
    row: u32,
}

struct Merge {
    cursors: Vec<Cursor>,
    /// The last block's last row, which a change in the next block may yet overwrite.
    held_back: Option<RecordBatch>,
    live: bool,
    has_tables: bool,
    output: SchemaRef,
    ended: Option<Ended>,
}

impl Merge {
    async fn next_block(&mut self) -> Outcome<Option<Vec<RecordBatch>>> {
        if self.cursors.is_empty() {
            return Ok(None);
        }
        let mut parts: Vec<_> = self.held_back.take().into_iter().collect();
        let counts = self.ready_rows();
        for (cursor, count) in self.cursors.iter_mut().zip(counts).filter(|(_, count)| *count > 0) {
            parts.push(cursor.batch.slice(0, count));
            cursor.batch = cursor.batch.slice(count, cursor.batch.num_rows() - count);
            if cursor.batch.num_rows() == 0
                && let Some(next) = cursor.next.take()
            {
                (cursor.batch, cursor.next) = (next, cursor.rest.try_next().await?);
            }
        }
        self.cursors.retain(|cursor| cursor.batch.num_rows() > 0);
        let order = self.order(&parts);
        Ok(Some(self.gather(&parts, &order)))
    }

    /// How many rows of each cursor come no later than the earliest end of a batch with a sequel.
    fn ready_rows(&self) -> Vec<usize> {
        let keys: Vec<_> =
            self.cursors.iter().map(|c| SortColumns::of(&c.batch, self.has_tables)).collect();
        let unfinished = self.cursors.iter().enumerate().filter(|(_, c)| c.next.is_some());
        let frontier = unfinished.map(|(i, c)| (keys[i].whole(c.batch.num_rows() - 1), i)).min();
        let ready = |(i, keys): (usize, &SortColumns)| {
            let (mut low, mut high) = (0, keys.databases.len());
            while low < high {
                let middle = low.midpoint(high);
                match frontier.is_none_or(|frontier| (keys.whole(middle), i) <= frontier) {
                    true => low = middle + 1,
                    false => high = middle,
                }
            }
            low
        };
        keys.iter().enumerate().map(ready).collect()
    }

    /// The part and row of each row to return.
    fn order(&mut self, parts: &[RecordBatch]) -> Vec<(usize, usize)> {
        let keys: Vec<_> =
            parts.iter().map(|part| SortColumns::of(part, self.has_tables)).collect();
        let mut entries = Vec::with_capacity(parts.iter().map(RecordBatch::num_rows).sum());
        for (part, keys) in (0..).zip(&keys) {
            let rows = 0..keys.databases.len();
            entries.extend(rows.map(|row| SortedRow {
                numbers: keys.numbers(row),
                part,
                row: row as u32,
            }));
        }
        let has_bytes = keys.iter().any(|keys| keys.keys.null_count() < keys.keys.len());
        let bytes = |entry: &SortedRow| keys[entry.part as usize].bytes(entry.row as usize);
        match has_bytes {
            true => entries
                .sort_by(|a, b| a.numbers.cmp(&b.numbers).then_with(|| bytes(a).cmp(&bytes(b)))),
            false => entries.sort_by_key(|entry| entry.numbers),
        }
        let place = |entry: &SortedRow| (entry.part as usize, entry.row as usize);
        if !self.live {
            return entries.iter().map(place).collect();
        }

        let same_key = |a: &SortedRow, b: &SortedRow| {
            a.numbers == b.numbers && (!has_bytes || bytes(a) == bytes(b))
        };
        let mut standing = entries.chunk_by(same_key).flat_map(<[_]>::last);
        if !self.cursors.is_empty() {
            self.held_back =
                standing.next_back().map(place).map(|(part, row)| parts[part].slice(row, 1));
        }
        let ops: Vec<_> = parts.iter().map(|part| part.ints(Envelope::Op)).collect();
        let mut judged = None;
        let has_ended = |entry: &SortedRow| {
            let ((db, table, _), Some(ended)) = (entry.numbers, &self.ended) else { return false };
            if judged.is_none_or(|(of, _)| of != (db, table)) {
                judged = Some(((db, table), ended(DbId(db), TableId(table))));
            }
            judged.is_some_and(|(_, has_ended)| has_ended)
        };
        let mut has_ended = has_ended;
        let standing = standing.filter(|entry| !has_ended(entry)).map(place);
        standing.filter(|(part, row)| ops[*part][*row] != op_number(Op::Delete)).collect()
    }

    fn gather(&self, parts: &[RecordBatch], order: &[(usize, usize)]) -> Vec<RecordBatch> {
        let parts: Vec<_> = parts.iter().map(|part| conform(part, &self.output)).collect();
        let batch = |order: &[(usize, usize)]| {
            let (part, first) = order[0];
            if order.iter().zip(first..).all(|(place, row)| *place == (part, row)) {
                return parts[part].slice(first, order.len());
            }
            let column = |column: usize| {
                let arrays: Vec<_> =
                    parts.iter().map(|part| part.column(column).as_ref()).collect();
                arrow::compute::interleave(&arrays, order).expect("the parts share a schema")
            };
            let columns = (0..self.output.fields().len()).map(column).collect();
            batch_of(self.output.clone(), columns, order.len())
        };
        order.chunks(BATCH_ROWS).map(batch).collect()
    }
}
