//! Encoding one Parquet file in memory.
//!
//! Row groups are small, so that one request for about a megabyte brings a database's rows. A key's
//! successive images lie side by side in a page, where zstd stores little more than what changed.

use super::Columns;
use crate::layout::{self, Envelope};
use crate::manifest::{File, ObjectId};
use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use bytes::Bytes;
use parquet::arrow::{ArrowWriter, arrow_writer::ArrowWriterOptions};
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use tidewater_model::DbId;

const MIXED_GROUP_ROWS: usize = 32_768;
const GROUP_RAW_BYTES: u64 = 4 << 20;
const PAGE_ROWS: usize = 4096;

/// The key in a file's metadata that holds the number of the layout, and that number.
pub(super) const FORMAT: (&str, &str) = ("tidewater.format", "1");

pub(crate) struct FileWriter {
    parquet: ArrowWriter<Vec<u8>>,
    file: File,
    raw_bytes: u64,
    group_rows: usize,
    group_raw_bytes: u64,
}

impl FileWriter {
    /// For a file that lives for seconds, so speed counts for more than size.
    pub fn mixed(id: ObjectId) -> Self {
        Self::with(id, layout::schema(&Envelope::ALL, &[]), Compression::LZ4_RAW, MIXED_GROUP_ROWS)
    }

    pub fn lasting(id: ObjectId, schema: SchemaRef, group_rows: usize) -> Self {
        let level = ZstdLevel::try_new(1).expect("a valid level");
        Self::with(id, schema, Compression::ZSTD(level), group_rows)
    }

    fn with(id: ObjectId, schema: SchemaRef, compression: Compression, group_rows: usize) -> Self {
        let options = ArrowWriterOptions::new()
            .with_properties(properties(&schema, compression))
            .with_skip_arrow_metadata(true);
        let parquet = ArrowWriter::try_new_with_options(Vec::new(), schema, options)
            .expect("Parquet has every type of the layout");
        Self {
            parquet,
            file: File { id, ..File::default() },
            raw_bytes: 0,
            group_rows,
            group_raw_bytes: 0,
        }
    }

    pub fn write(&mut self, batch: &RecordBatch) {
        let Some((first, last)) = batch.databases().first().zip(batch.databases().last()) else {
            return;
        };
        if self.file.rows == 0 {
            self.file.first_db = DbId(*first);
        }
        self.file.last_db = DbId(*last);
        self.file.rows += batch.num_rows() as u64;

        let row_bytes = raw_bytes(batch).div_ceil(batch.num_rows() as u64);
        let mut done = 0;
        while done < batch.num_rows() {
            let room = (GROUP_RAW_BYTES - self.group_raw_bytes).div_ceil(row_bytes) as usize;
            let room = room.min(self.group_rows - self.parquet.in_progress_rows());
            let rows = room.min(batch.num_rows() - done);
            self.parquet.write(&batch.slice(done, rows)).expect("writing to memory can't fail");
            done += rows;
            self.raw_bytes += rows as u64 * row_bytes;
            self.group_raw_bytes += rows as u64 * row_bytes;
            if rows == room {
                self.parquet.flush().expect("writing to memory can't fail");
                self.group_raw_bytes = 0;
            }
        }
    }

    /// The size of the finished row groups.
    pub fn bytes(&self) -> u64 {
        self.parquet.bytes_written() as u64
    }

    pub fn raw_bytes(&self) -> u64 {
        self.raw_bytes
    }

    pub fn finish(mut self) -> (File, Bytes) {
        self.parquet.flush().expect("writing to memory can't fail");
        let before_footer = self.bytes();
        let bytes = self.parquet.into_inner().expect("writing to memory can't fail");
        self.file.bytes = bytes.len() as u64;
        self.file.footer_bytes = (self.file.bytes - before_footer) as u32;
        (self.file, bytes.into())
    }
}

fn properties(schema: &Schema, compression: Compression) -> WriterProperties {
    let format = KeyValue::new(FORMAT.0.into(), FORMAT.1.to_owned());
    let mut properties = WriterProperties::builder()
        .set_compression(compression)
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_max_row_group_row_count(None)
        .set_data_page_row_count_limit(PAGE_ROWS)
        .set_key_value_metadata(Some(vec![format]));
    for field in schema.fields() {
        let encoding = match field.data_type() {
            DataType::Float64 => Encoding::PLAIN,
            DataType::Utf8View | DataType::BinaryView => Encoding::DELTA_LENGTH_BYTE_ARRAY,
            _ => Encoding::DELTA_BINARY_PACKED,
        };
        properties = properties.set_column_encoding(field.name().as_str().into(), encoding);
    }
    for column in [Envelope::DbId, Envelope::Time] {
        properties = properties
            .set_column_statistics_enabled(column.name().into(), EnabledStatistics::Chunk);
    }
    // Opening a zstd column costs as much as decoding thousands of rows, and gains nothing on the
    // envelope's small or constant columns.
    let is_shredded = layout::shreds_of(schema).next().is_some();
    for column in Envelope::ALL.into_iter().filter(|c| is_shredded || *c != Envelope::Residual) {
        properties = properties.set_column_compression(column.name().into(), Compression::LZ4_RAW);
    }
    properties.build()
}

/// About how much memory a batch's own values take, leaving out buffers that it only shares.
fn raw_bytes(batch: &RecordBatch) -> u64 {
    let column_bytes = |column: &arrow::array::ArrayRef| match column.data_type() {
        DataType::Utf8View => 16 * column.len() + column.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => {
            16 * column.len() + column.as_binary_view().total_buffer_bytes_used()
        }
        other => other.primitive_width().unwrap_or(8) * column.len(),
    };
    batch.columns().iter().map(column_bytes).sum::<usize>() as u64
}
