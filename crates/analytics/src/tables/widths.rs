//! Bounds batches by bytes as well as by rows.
//!
//! DataFusion's operators gather a fixed number of rows, and the files don't tell how wide those are once they
//! are decoded. So a scan, a join or a function that finds them too wide fails the run, and names a number of rows for the next one.

use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::compute::BatchCoalescer;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, resources_err};
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tidewater_model::{Code, Error};

/// With this batch size or less, scans keep to it. Otherwise a batch is a row group.
pub const SMALL_BATCH_ROWS: usize = 1024;
pub const MOST_BATCH_BYTES: usize = 32 << 20;
const WANTED_BATCH_BYTES: usize = 4 << 20;
const MOST_HARMLESS_BYTES: usize = 128 << 20;
/// A few huge values must not slow a whole query down to a row at a time.
pub const LEAST_BATCH_ROWS: usize = 16;
/// Errors come from other nodes as text, so the number follows these words.
const ADVICE: &str = "its rows are too wide for batches of over ";

#[derive(Default)]
pub struct Widths {
    /// The rows and the bytes that an operator has given since it last made up a batch.
    seen: Mutex<(usize, usize)>,
    /// Rows up to this wide never fail.
    harmless_row_bytes: usize,
}

impl Widths {
    /// Small batches slow down the query's other tables too. So a scan asks for none if all of its rows
    /// together are a small part of the memory for queries.
    pub fn of_scan(rows: u64, memory_bytes: usize) -> Self {
        let harmless_bytes = (memory_bytes / 16).min(MOST_HARMLESS_BYTES);
        Self { harmless_row_bytes: harmless_bytes / rows.max(1) as usize, ..Self::default() }
    }

    pub fn check(&self, batch: &RecordBatch, batch_rows: usize) -> Result<()> {
        let more: usize = batch.columns().iter().map(bytes_in).sum();
        let mut seen = self.seen.lock();
        let (rows, bytes) = (seen.0 + batch.num_rows(), seen.1 + more);
        *seen = if rows < batch_rows { (rows, bytes) } else { (0, 0) };
        if bytes <= MOST_HARMLESS_BYTES && bytes <= rows * self.harmless_row_bytes {
            return Ok(());
        }
        check_width(rows, bytes, batch_rows)
    }
}

/// Fails if these rows are large, and so wide that a whole batch of them would be too.
pub fn check_width(rows: usize, bytes: usize, batch_rows: usize) -> Result<()> {
    let row_bytes = bytes / rows.max(1);
    if batch_rows > LEAST_BATCH_ROWS && bytes.min(row_bytes * batch_rows) > MOST_BATCH_BYTES {
        return resources_err!(
            "{ADVICE}{}",
            (WANTED_BATCH_BYTES / row_bytes).max(LEAST_BATCH_ROWS)
        );
    }
    Ok(())
}

/// The size of batch to run again with, if the error is that of [`check_width`].
pub fn fitting_batch_rows(error: &Error) -> Option<usize> {
    let (_, rest) = error.message.split_once(ADVICE).filter(|_| error.code == Code::TooLarge)?;
    rest.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok().filter(|rows| *rows > 0)
}

/// What a copy of its values would take. Its own buffers may be shared, and hold other rows too.
fn bytes_in(array: &ArrayRef) -> usize {
    let views = size_of::<u128>() * array.len();
    match array.data_type() {
        DataType::Utf8View => views + array.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => views + array.as_binary_view().total_buffer_bytes_used(),
        DataType::Struct(_) => array.as_struct().columns().iter().map(bytes_in).sum(),
        DataType::List(_) => {
            let (lists, ends) = (array.as_list::<i32>(), array.as_list::<i32>().value_offsets());
            let (start, end) = (ends[0] as usize, ends[lists.len()] as usize);
            size_of_val(ends) + bytes_in(&lists.values().slice(start, end - start))
        }
        other => match other.primitive_width() {
            Some(width) => width * array.len(),
            None => array.to_data().get_slice_memory_size().unwrap_or(0),
        },
    }
}

/// Slices wouldn't do, as each would be charged for the whole batch's memory.
pub fn small_copies(batch: RecordBatch, most: usize) -> impl Stream<Item = Result<RecordBatch>> {
    let starts = (0..batch.num_rows()).step_by(most);
    stream::iter(starts).map(move |start| {
        let rows = most.min(batch.num_rows() - start);
        let mut copy = BatchCoalescer::new(batch.schema(), rows);
        copy.push_batch(batch.slice(start, rows))?;
        Ok(copy.next_completed_batch().expect("it got a batch's worth of rows"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::errors::for_user;
    use datafusion::arrow::array::StringViewArray;
    use std::sync::Arc;

    fn advice(rows: usize, bytes: usize, batches: usize, batch_rows: usize) -> Option<usize> {
        advice_of(Widths::default(), rows, bytes, batches, batch_rows)
    }

    fn advice_of(
        widths: Widths,
        rows: usize,
        bytes: usize,
        batches: usize,
        batch_rows: usize,
    ) -> Option<usize> {
        let values = StringViewArray::from_iter_values(vec!["x".repeat(bytes); rows]);
        let batch = RecordBatch::try_from_iter([("s", Arc::new(values) as ArrayRef)]).unwrap();
        let checked = (0..batches).try_for_each(|_| widths.check(&batch, batch_rows));
        checked.err().map(|it| fitting_batch_rows(&for_user(it)).unwrap())
    }

    #[test]
    fn a_small_table_of_large_values_slows_no_query_down() {
        let of_table =
            |rows, memory| advice_of(Widths::of_scan(rows, memory), 1, 3 << 20, 12, 8192);
        assert_eq!(of_table(12, 2 << 30), None);
        assert_eq!(of_table(1200, 2 << 30), Some(16));
        assert_eq!(of_table(12, 256 << 20), Some(16));
    }

    #[test]
    fn only_rows_that_would_make_a_large_batch_ask_for_a_smaller_one() {
        assert_eq!(advice(10, 100_000, 100, 8192), Some(41));
        assert_eq!(advice(10, 100_000, 100, 41), None);
        assert_eq!(advice(1, 1_000_000, 20, 8192), None);
        assert_eq!(advice(16_384, 3000, 5, 8192), None);
        assert_eq!(advice(1, 40_000_000, 2, 41), Some(16));
        assert_eq!(advice(1, 40_000_000, 2, 16), None);
    }
}
