//! Encoding one Parquet file in memory.
//!
//! Row groups are small, so that one request for about a megabyte brings a database's rows. A key's
//! successive images lie side by side in a page, where zstd stores little more than what changed.

use super::Columns;
use super::encoder::{Encoder, raw_bytes};
use super::pack::{pack, packed_schema};
use super::signed::signed_schema;
use super::words::WordWriter;
use crate::layout::{self, Envelope};
use crate::manifest::{File, ObjectId, Tail};
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;
use tidewater_model::DbId;

/// What every Parquet file starts with.
pub(super) const MAGIC: &[u8] = b"PAR1";
const MIXED_GROUP_ROWS: usize = 32_768;
pub(crate) const GROUP_RAW_BYTES: u64 = 4 << 20;
/// Each column of each row group has metadata, so a wide file has larger groups, and few of them.
const GROUP_BYTES_A_COLUMN: u64 = 8 << 10;
const MOST_CHUNKS: usize = 1 << 15;
const PAGE_ROWS: usize = 4096;
/// A file with no more than this in its rows is fetched and checked as one piece.
pub(super) const WHOLE_FILE_BYTES: u64 = 1 << 20;
/// A column whose values outgrow its dictionary goes on without one. This has room for nine years
/// of dates.
const TEXT_DICTIONARY_BYTES: usize = 48 << 10;
const REAL_DICTIONARY_BYTES: usize = 4 << 10;

/// The keys in a file's metadata that hold the number of its layout, and a packed file's words.
pub(super) const FORMAT_KEY: &str = "tidewater.format";
pub(super) const WORDS_KEY: &str = "tidewater.words";
/// In a larger file, the CRC-32 of each column chunk in order, as eight hex digits.
pub(super) const CHECKSUMS_KEY: &str = "tidewater.checksums";
pub(super) const PLAIN_FORMAT: &str = "1";
pub(super) const PACKED_FORMAT: &str = "2";
pub(super) const SIGNED_FORMAT: &str = "3";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Style {
    /// It lives for seconds, so speed counts for more than size.
    Mixed,
    /// The same, for quiet lanes, which may wait in it for weeks.
    Shared,
    /// Iceberg shows it, so it has only what Trino, Spark and Polars read: no LZ4, no unsigned
    /// columns, and no delta encoding of text.
    Plain,
    /// See [`pack`](super::pack).
    Packed,
}

/// How hard a file is compressed. Readers can't tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effort {
    Quick,
    /// For one that is likely to stay for weeks, so that its bytes cost more than the CPU.
    Thorough,
}

pub(crate) struct FileWriter {
    parquet: Encoder,
    style: Style,
    /// Only in a packed file.
    words: Option<WordWriter>,
    file: File,
    raw_bytes: u64,
    columns: usize,
    group_rows: usize,
    group_raw_bytes: u64,
    largest_group_bytes: u64,
}

impl FileWriter {
    pub fn mixed(id: ObjectId) -> Self {
        Self::new(id, layout::schema(&Envelope::ALL, &[]), Style::Mixed, MIXED_GROUP_ROWS)
    }

    pub fn shared(id: ObjectId, effort: Effort) -> Self {
        let schema = layout::schema(&Envelope::ALL, &[]);
        Self::with_effort(id, schema, (Style::Shared, effort), MIXED_GROUP_ROWS)
    }

    pub fn new(id: ObjectId, schema: SchemaRef, style: Style, group_rows: usize) -> Self {
        Self::with_effort(id, schema, (style, Effort::Quick), group_rows)
    }

    pub fn with_effort(
        id: ObjectId,
        schema: SchemaRef,
        (style, effort): (Style, Effort),
        group_rows: usize,
    ) -> Self {
        let (columns, properties) = (schema.fields().len(), properties(&schema, style, effort));
        let words = (style == Style::Packed).then(WordWriter::default);
        let schema = if words.is_some() { packed_schema(&schema) } else { schema };
        let stored = if style == Style::Plain { signed_schema(&schema) } else { schema.clone() };
        let parquet = Encoder::new(schema, &stored, properties);
        Self {
            parquet,
            style,
            words,
            file: File { id, ..File::default() },
            raw_bytes: 0,
            columns,
            group_rows,
            group_raw_bytes: 0,
            largest_group_bytes: 0,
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
        let group_bytes = GROUP_RAW_BYTES.max(GROUP_BYTES_A_COLUMN * self.columns as u64);
        let mut done = 0;
        while done < batch.num_rows() {
            let room = (group_bytes - self.group_raw_bytes).div_ceil(row_bytes) as usize;
            let room = room.min(self.group_rows - self.parquet.held_rows());
            let rows = room.min(batch.num_rows() - done);
            let mut slice = batch.slice(done, rows);
            let bytes = raw_bytes(&slice);
            if let Some(words) = &mut self.words {
                slice = pack(&slice, words);
            }
            self.parquet.write(&slice);
            done += rows;
            self.raw_bytes += bytes;
            self.group_raw_bytes += bytes;
            self.largest_group_bytes = self.largest_group_bytes.max(self.group_raw_bytes);
            if rows == room || self.group_raw_bytes >= group_bytes {
                self.parquet.flush();
                self.group_raw_bytes = 0;
            }
        }
    }

    /// The size of the finished row groups.
    pub fn bytes(&self) -> u64 {
        self.parquet.file.bytes_written() as u64
    }

    /// Whether its metadata is as large as it should get.
    pub fn is_full(&self) -> bool {
        self.parquet.file.flushed_row_groups().len() * self.columns >= MOST_CHUNKS
    }

    pub fn raw_bytes(&self) -> u64 {
        self.raw_bytes
    }

    /// How much memory its largest row group takes once it is decoded.
    pub fn largest_group_bytes(&self) -> u64 {
        self.largest_group_bytes
    }

    pub fn finish(mut self) -> (File, Bytes) {
        self.parquet.flush();
        let tail_start = Some(self.bytes()).filter(|bytes| *bytes > WHOLE_FILE_BYTES);
        let checksums = tail_start.map(|_| (CHECKSUMS_KEY, self.chunk_checksums()));
        let format = match self.style {
            Style::Mixed | Style::Shared => PLAIN_FORMAT,
            Style::Plain => SIGNED_FORMAT,
            Style::Packed => PACKED_FORMAT,
        };
        let words = self.words.map(|words| (WORDS_KEY, words.into_list()));
        for (key, value) in words.into_iter().chain(checksums).chain([(FORMAT_KEY, format.into())])
        {
            self.parquet.file.append_key_value_metadata(KeyValue::new(key.into(), value));
        }
        let bytes = self.parquet.file.into_inner().expect("writing to memory can't fail");
        self.file.bytes = bytes.len() as u64;
        let tail = &bytes[tail_start.unwrap_or(0) as usize..];
        self.file.tail = Tail { bytes: tail.len() as u32, checksum: Some(crc32fast::hash(tail)) };
        (self.file, bytes.into())
    }

    fn chunk_checksums(&mut self) -> String {
        self.parquet.file.flush().expect("writing to memory can't fail");
        let (bytes, mut end) = (self.parquet.file.inner(), MAGIC.len());
        let chunks =
            self.parquet.file.flushed_row_groups().iter().flat_map(|group| group.columns());
        let checksums = chunks.map(|chunk| {
            let (start, length) = chunk.byte_range();
            assert_eq!(start, end as u64, "no byte lies between two chunks");
            end += length as usize;
            format!("{:08x}", crc32fast::hash(&bytes[start as usize..end]))
        });
        let checksums = checksums.collect();
        assert_eq!(end, bytes.len(), "no byte lies between the chunks and the tail");
        checksums
    }
}

pub(super) fn properties(schema: &Schema, style: Style, effort: Effort) -> WriterProperties {
    let is_packed = style == Style::Packed;
    let zstd = |level| Compression::ZSTD(ZstdLevel::try_new(level).expect("a valid level"));
    let (compression, page_rows) = match (style, effort) {
        (Style::Mixed, _) => (Compression::LZ4_RAW, PAGE_ROWS),
        // Whole rows compress worse than columns do, and this makes up for it.
        (Style::Shared, Effort::Thorough) => (zstd(5), PAGE_ROWS),
        (_, Effort::Thorough) => (zstd(9), 4 * PAGE_ROWS),
        (Style::Packed, Effort::Quick) => (zstd(1), 4 * PAGE_ROWS),
        (Style::Plain | Style::Shared, Effort::Quick) => (zstd(1), PAGE_ROWS),
    };
    let mut properties = WriterProperties::builder()
        .set_compression(compression)
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_max_row_group_row_count(None)
        .set_data_page_row_count_limit(page_rows);
    for field in schema.fields() {
        let encoding = match field.data_type() {
            DataType::Float64 | DataType::Boolean | DataType::Decimal128(..) => Encoding::PLAIN,
            DataType::Utf8View | DataType::BinaryView if style == Style::Plain => Encoding::PLAIN,
            DataType::Utf8View | DataType::BinaryView => Encoding::DELTA_LENGTH_BYTE_ARRAY,
            _ => Encoding::DELTA_BINARY_PACKED,
        };
        let is_users = Envelope::ALL.iter().all(|it| it.name() != field.name());
        // A packed file wraps each of those in a struct of the same name.
        let depth = if is_packed && is_users { 2 } else { 1 };
        let path = ColumnPath::new(vec![field.name().clone(); depth]);
        // Dates, states and prices repeat, and a dictionary reads far faster than zstd's repeats.
        if style == Style::Plain && encoding == Encoding::PLAIN {
            let is_real = *field.data_type() == DataType::Float64;
            let bytes = if is_real { REAL_DICTIONARY_BYTES } else { TEXT_DICTIONARY_BYTES };
            properties = properties
                .set_column_dictionary_enabled(path.clone(), true)
                .set_column_dictionary_page_size_limit(path.clone(), bytes);
        }
        // Scans and outside engines skip row groups by these.
        let is_shown = is_users || field.name() == Envelope::DbName.name();
        let has_order = match style {
            Style::Plain => *field.data_type() != DataType::BinaryView,
            Style::Packed => field.data_type().is_numeric(),
            Style::Mixed | Style::Shared => false,
        };
        if is_shown && has_order {
            properties =
                properties.set_column_statistics_enabled(path.clone(), EnabledStatistics::Chunk);
        }
        properties = properties.set_column_encoding(path, encoding);
    }
    for column in [Envelope::DbId, Envelope::Table, Envelope::Rowid, Envelope::Time] {
        properties = properties
            .set_column_statistics_enabled(column.name().into(), EnabledStatistics::Chunk);
    }
    // Opening a zstd column costs as much as decoding thousands of rows, and gains nothing on the
    // envelope's small or constant columns.
    let is_small = |column: &Envelope| match column {
        Envelope::Residual => layout::shreds_of(schema).next().is_some(),
        Envelope::Rowid | Envelope::Key | Envelope::Op | Envelope::DbName => !is_packed,
        Envelope::Lsn | Envelope::Time | Envelope::Snapshot => !is_packed,
        _ => true,
    };
    let quick = if style == Style::Plain { Compression::SNAPPY } else { Compression::LZ4_RAW };
    for column in Envelope::ALL.into_iter().filter(is_small) {
        properties = properties.set_column_compression(column.name().into(), quick);
    }
    properties.build()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Shred;
    use arrow::array::{ArrayRef, Int64Array, UInt64Array};
    use std::sync::Arc;
    use tidewater_model::{ColumnId, StorageClass};

    #[test]
    fn a_packed_column_of_rising_numbers_takes_under_a_bit_a_row() {
        const ROWS: usize = 30_000;
        let shred = Shred { column: ColumnId(1), class: StorageClass::Integer };
        let schema = layout::schema(&[Envelope::DbId], &[shred]);
        let columns: Vec<ArrayRef> = vec![
            Arc::new(UInt64Array::from_value(1, ROWS)),
            Arc::new(Int64Array::from_iter_values((0..).step_by(7).take(ROWS))),
        ];
        let mut writer = FileWriter::new(ObjectId::default(), schema.clone(), Style::Packed, ROWS);
        writer.write(&RecordBatch::try_new(schema, columns).unwrap());
        let bytes = writer.finish().1.len();
        assert!(bytes < ROWS / 8, "{bytes}");
    }
}
