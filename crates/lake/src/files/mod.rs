//! Parquet files: making fresh ones from records, shredding, writing and reading.

mod appendix;
mod earlier;
mod encoder;
mod fresh;
pub(crate) mod log;
mod pack;
mod plain_copy;
mod reader;
mod served;
pub(crate) mod shred;
mod signed;
mod words;
mod writer;

pub use appendix::{Lacking, Suffixes};
pub use earlier::is_containing_panics;
pub(crate) use encoder::{alone, raw_bytes};
pub use fresh::is_wide;
pub(crate) use fresh::{bundle, encode_fresh, encode_part};
pub(crate) use reader::{Fetched, OpenFile, start_of};
pub(crate) use writer::{Effort, FileWriter, GROUP_RAW_BYTES, Style};

use crate::layout::Envelope;
use arrow::array::{
    ArrayRef, AsArray, BinaryViewArray, Int32Array, RecordBatch, RecordBatchOptions,
    StringViewArray,
};
use arrow::datatypes::{ArrowPrimitiveType, SchemaRef, TimestampMicrosecondType};
use arrow::datatypes::{Int32Type, Int64Type, UInt32Type, UInt64Type};
use rustc_hash::FxHashMap;
use tidewater_model::{AppId, TableId};

use crate::manifest::Lane;

/// Typed views of a batch's envelope. Asking for a column that wasn't read is a bug, and panics.
pub(crate) trait Columns {
    fn envelope(&self, column: Envelope) -> &ArrayRef;

    fn numbers<T: ArrowPrimitiveType>(&self, column: Envelope) -> &[T::Native] {
        self.envelope(column).as_primitive::<T>().values()
    }

    fn databases(&self) -> &[u64] {
        self.numbers::<UInt64Type>(Envelope::DbId)
    }

    fn tables(&self) -> &[u32] {
        self.numbers::<UInt32Type>(Envelope::Table)
    }

    fn times(&self) -> &[i64] {
        self.numbers::<TimestampMicrosecondType>(Envelope::Time)
    }

    fn longs(&self, column: Envelope) -> &[i64] {
        self.numbers::<Int64Type>(column)
    }

    fn ints(&self, column: Envelope) -> &[i32] {
        self.numbers::<Int32Type>(column)
    }

    fn causes(&self) -> &Int32Array {
        self.envelope(Envelope::Cause).as_primitive()
    }

    fn binaries(&self, column: Envelope) -> &BinaryViewArray {
        self.envelope(column).as_binary_view()
    }

    fn names(&self) -> &StringViewArray {
        self.envelope(Envelope::DbName).as_string_view()
    }

    fn lanes(&self) -> impl Iterator<Item = Lane> {
        let apps = self.envelope(Envelope::App).as_primitive::<UInt32Type>();
        apps.iter().zip(self.tables()).map(|(app, table)| Lane::of(app.map(AppId), TableId(*table)))
    }
}

impl Columns for RecordBatch {
    fn envelope(&self, column: Envelope) -> &ArrayRef {
        self.column_by_name(column.name()).expect("a column that was read")
    }
}

/// A batch of `rows` rows, which may have no columns.
pub(crate) fn batch_of(schema: SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> RecordBatch {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema, columns, &options).expect("columns fit their schema")
}

/// A batch in pieces that stay small with this many columns. Even a NULL takes up to 16 bytes.
pub(crate) fn slices(batch: RecordBatch, columns: usize) -> impl Iterator<Item = RecordBatch> {
    const MOST_CELLS: usize = 1 << 20;
    let (rows, most) = (batch.num_rows(), MOST_CELLS.div_ceil(columns.max(1)));
    (0..rows).step_by(most).map(move |first| batch.slice(first, most.min(rows - first)))
}

/// Takes the columns of `schema` by name. Those that the batch lacks are all NULL.
pub(crate) fn conform(batch: &RecordBatch, schema: &SchemaRef) -> RecordBatch {
    if batch.schema_ref() == schema {
        return batch.clone();
    }
    let names = batch.schema_ref().fields().iter().map(|field| field.name());
    let by_name: FxHashMap<_, _> = names.zip(batch.columns()).collect();
    let columns = schema.fields().iter().map(|field| {
        let missing = || arrow::array::new_null_array(field.data_type(), batch.num_rows());
        by_name.get(field.name()).map_or_else(missing, |column| ArrayRef::clone(column))
    });
    batch_of(schema.clone(), columns.collect(), batch.num_rows())
}
