//! Picks live rows without sorting: it goes from the newest source to the oldest, and keeps a row
//! unless its key has been seen.
//!
//! That is about twice as fast as a merge, but holds every key. So it is only for rowids, which
//! mostly lie close together and then take a bit each, and for a bounded number of rows.

use super::merge::Ended;
use super::plan::Source;
use super::source::{ORIGIN, SourceReader, Want};
use crate::files::Columns;
use crate::layout::{Envelope, op_number};
use crate::objects::{CONCURRENCY, Objects, Outcome};
use arrow::array::{Array, AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::datatypes::UInt64Type;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use std::sync::Arc;
use tidewater_model::changes::Op;
use tidewater_model::{DbId, TableId};

/// With rowids that all lie apart, this many take about 100 MB.
const MOST_WORDS: usize = 3 << 20;

/// A bit for each row of each file, by the file's key.
pub(super) type Kept = FxHashMap<u64, BooleanBufferBuilder>;

/// Sets the live rows' bits. `false` if it gave up, by when it has set no bit that it shouldn't.
pub(super) async fn mark_live(
    objects: &Arc<Objects>,
    want: &Want,
    (sources, ended): (&[Source], Option<&Ended>),
    kept: &mut Kept,
) -> Outcome<bool> {
    let (want, schema) = (Arc::new(want.clone()), want.merge_schema());
    let start = |source: &Source| {
        let reader = SourceReader::new(want.clone(), schema.clone(), source.clone());
        reader.batches(objects.clone()).into_future()
    };
    let started: Vec<_> = sources.iter().rev().map(start).collect();
    let mut started = stream::iter(started).buffered(2 * CONCURRENCY);
    let mut seen = Seen::default();
    while let Some((first, mut rest)) = started.next().await {
        let mut batch = first.transpose()?;
        while let Some(this) = batch {
            let keys = this.binaries(Envelope::Key);
            if keys.null_count() < keys.len() || seen.words.len() > MOST_WORDS {
                return Ok(false);
            }
            batch = rest.try_next().await?;
            let next = batch.as_ref().map(|it| (it.databases()[0], it.longs(Envelope::Rowid)[0]));
            seen.mark(&this, next, ended, kept);
        }
    }
    Ok(true)
}

/// For each database and each 64 rowids, which of them a newer change has.
#[derive(Default)]
struct Seen {
    words: FxHashMap<(u64, i64), u64>,
}

impl Seen {
    /// `next` is the key that follows the batch in its source, where a key's last change counts.
    fn mark(
        &mut self,
        batch: &RecordBatch,
        next: Option<(u64, i64)>,
        ended: Option<&Ended>,
        kept: &mut Kept,
    ) {
        let (databases, rowids) = (batch.databases(), batch.longs(Envelope::Rowid));
        let ops = batch.ints(Envelope::Op);
        let [file_keys, places] =
            ORIGIN.map(|name| batch[name].as_primitive::<UInt64Type>().values());
        let bits = kept.get_mut(&file_keys[0]).expect("a file of the plan").as_slice_mut();
        let key = |row: usize| databases.get(row).map(|db| (*db, rowids[row])).or(next);
        let mut row = 0;
        while row < databases.len() {
            let (db, high) = (databases[row], rowids[row] >> 6);
            let has_ended = ended.is_some_and(|ended| ended(DbId(db), TableId(0)));
            let word = self.words.entry((db, high)).or_default();
            while row < databases.len() && (databases[row], rowids[row] >> 6) == (db, high) {
                let bit = u64::from(key(row + 1) != key(row)) << (rowids[row] & 63);
                let is_live =
                    (bit & !*word != 0) & (ops[row] != op_number(Op::Delete)) & !has_ended;
                *word |= bit;
                bits[places[row] as usize / 8] |= u8::from(is_live) << (places[row] % 8);
                row += 1;
            }
        }
    }
}
