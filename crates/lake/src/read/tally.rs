//! Reading a row group for a query that only counts: each distinct row comes once, with how often it was picked.
//!
//! A dashboard counts by a few columns that have few values. Those are kept in the cache as a dictionary of whole
//! rows, with a number for each row of the group. At any snapshot, a count then takes one pass over the numbers.

use super::picked::compacted;
use super::{Picked, Scan};
use crate::cache::Digest;
use crate::files::{batch_of, shred};
use crate::objects::Outcome;
use crate::{ALL_DATABASES, Lake};
use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::{filter_record_batch, take_record_batch};
use arrow::datatypes::{DataType, Field};
use rustc_hash::FxHashMap;
use std::hash::Hash;
use std::sync::Arc;
use tidewater_model::Result;

/// The last column of a tally, which is an `Int64`.
pub const COUNT_COLUMN: &str = "_count";
/// Rows that repeat less often than this are given as they are.
const LEAST_REPEATS: usize = 4;
const FEW_ROWS: usize = 64;
/// A view holds a value of up to so many bytes itself.
const INLINE_BYTES: u32 = 12;

struct Coded {
    distinct: RecordBatch,
    /// For each row, its place in `distinct`.
    codes: Vec<u16>,
}

fn with_counts(rows: &RecordBatch, counts: Int64Array) -> RecordBatch {
    let field = Field::new(COUNT_COLUMN, DataType::Int64, false);
    shred::replace(rows, [(field.into(), Arc::new(counts) as ArrayRef)])
}

/// Any rows as a tally.
pub fn once_each(rows: RecordBatch) -> RecordBatch {
    with_counts(&rows, Int64Array::from_value(1, rows.num_rows()))
}

impl Lake {
    /// As [`Lake::read_picked`], with a [`COUNT_COLUMN`]. A row may still come more than once.
    pub async fn tally_picked(
        &self,
        scan: &Scan,
        picked: &Picked,
        row_group: usize,
    ) -> Result<Option<Vec<RecordBatch>>> {
        if scan.envelope.is_empty() && scan.shreds.is_empty() {
            let count = picked.rows_in(row_group) as i64;
            let one = batch_of(scan.schema(), Vec::new(), 1);
            let counted = (count > 0).then(|| with_counts(&one, vec![count].into()));
            return Ok(Some(Vec::from_iter(counted)));
        }
        let tally = || self.tally(scan, picked, row_group);
        Ok(self.unless_replaced(scan, picked, tally).await?.map(Vec::from_iter))
    }

    async fn tally(
        &self,
        scan: &Scan,
        picked: &Picked,
        group: usize,
    ) -> Outcome<Option<RecordBatch>> {
        let (mut rows, Some(open)) = self.open_picked(scan, picked, group).await? else {
            return Ok(None);
        };
        // Few of a packed file's rows are picked at a time, and the others are dear to unpack.
        let is_packed = open.is_packed();
        if !rows.reader.is_mixed() && !is_packed {
            let reader = &rows.reader;
            let code = async {
                let fetched =
                    open.clone().fetch(&self.objects, group, |id| reader.reads(id)).await?;
                let all = fetched.decode(&ALL_DATABASES, None)?;
                let coded = all.and_then(|(_, all)| Coded::of(&reader.shape(all, None)?));
                let bytes = coded.as_ref().map_or(0, Coded::memory_bytes);
                Ok((coded, bytes))
            };
            let key = open.key_of(group, Digest::Coded(reader.describe_columns()));
            if let Some(coded) = &*self.objects.cache.get_or_load(key, code).await? {
                return Ok(Some(coded.count(rows.keep.set_indices())));
            }
        }
        rows.fetch(open, group).await?;
        Ok(rows.decode()?.map(|rows| match is_packed.then(|| Coded::of(&rows)).flatten() {
            Some(coded) => coded.count(0..rows.num_rows()),
            None => once_each(rows),
        }))
    }
}

impl Coded {
    /// `None` if too few rows repeat.
    fn of(rows: &RecordBatch) -> Option<Self> {
        let most = (rows.num_rows() / LEAST_REPEATS).clamp(FEW_ROWS, u16::MAX.into());
        let mut columns = rows.columns().iter().map(|column| codes_of_column(column, most));
        let first = columns.next()??;
        let codes = columns.try_fold(first, |codes, more| {
            let pairs = codes.iter().zip(more?).map(|(a, b)| u32::from(*a) << 16 | u32::from(b));
            codes_of(pairs, most)
        })?;
        // Codes are given out in order.
        let mut firsts = Vec::new();
        for (row, code) in (0..).zip(&codes) {
            if usize::from(*code) == firsts.len() {
                firsts.push(row);
            }
        }
        let distinct = take_record_batch(rows, &UInt32Array::from(firsts)).expect("its own rows");
        Some(Self { distinct: compacted(&distinct), codes })
    }

    fn memory_bytes(&self) -> usize {
        self.distinct.get_array_memory_size() + size_of_val(&self.codes[..])
    }

    /// It leaves out what only other rows have, since a dead row's value must not fail a query.
    fn count(&self, rows: impl Iterator<Item = usize>) -> RecordBatch {
        let mut counts = vec![0; self.distinct.num_rows()];
        rows.for_each(|row| counts[usize::from(self.codes[row])] += 1);
        let is_picked = BooleanArray::from_iter(counts.iter().map(|count| *count > 0));
        let all = with_counts(&self.distinct, counts.into());
        filter_record_batch(&all, &is_picked).expect("a flag for each row")
    }
}

/// Values get one code only if they have the same bits.
fn codes_of_column(column: &ArrayRef, most: usize) -> Option<Vec<u16>> {
    let data = column.to_data();
    let rows = 0..data.len();
    match column.data_type() {
        DataType::Utf8View | DataType::BinaryView => {
            let texts = column.as_string_view_opt().map(|it| it.clone().to_binary_view());
            let values = texts.as_ref().unwrap_or_else(|| column.as_binary_view());
            let views = values.views();
            if data.null_count() == 0 && views.iter().all(|view| *view as u32 <= INLINE_BYTES) {
                return codes_of(views.iter().copied(), most);
            }
            codes_of(values.iter(), most)
        }
        other if other.primitive_width()? == size_of::<u64>() => {
            let values = data.buffer::<u64>(0);
            codes_of(rows.map(|row| data.is_valid(row).then_some(values[row])), most)
        }
        other if other.primitive_width()? == size_of::<u32>() => {
            let values = data.buffer::<u32>(0);
            codes_of(rows.map(|row| data.is_valid(row).then_some(values[row])), most)
        }
        _ => None,
    }
}

/// Numbers the values in the order in which they first come. `None` if over `most` are distinct.
fn codes_of<T: Copy + Eq + Hash>(values: impl Iterator<Item = T>, most: usize) -> Option<Vec<u16>> {
    let (mut known, mut codes) = (FxHashMap::default(), Vec::with_capacity(values.size_hint().0));
    for value in values {
        codes.push(match known.get(&value) {
            Some(code) => *code,
            None if known.len() == most => return None,
            None => {
                let code = known.len() as u16;
                known.insert(value, code);
                code
            }
        });
    }
    Some(codes)
}
