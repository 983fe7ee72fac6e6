//! Encodes Parquet in memory, one column at a time.
//!
//! The library's own writer keeps an encoder open for each column, and an encoder takes over a
//! megabyte whatever it holds. This one keeps a row group's values instead, so its memory follows
//! their bytes and not the number of columns.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use parquet::arrow::ArrowSchemaConverter;
use parquet::arrow::arrow_writer::{ArrowColumnChunk, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::errors::Result;
use parquet::file::properties::{WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{Type, TypePtr};
use std::sync::Arc;

/// A slice that keeps this much more alive than twice its own values is copied.
const SPARE_BYTES: usize = 1024;

pub(super) struct Encoder {
    pub file: SerializedFileWriter<Vec<u8>>,
    schema: SchemaRef,
    /// Each column's values in the open row group.
    held: Vec<Vec<ArrayRef>>,
    held_rows: usize,
}

impl Encoder {
    /// Columns of `schema` are stored with the types of `stored`. Each has one leaf.
    pub fn new(schema: SchemaRef, stored: &Schema, properties: WriterProperties) -> Self {
        let file = ArrowSchemaConverter::new().convert(stored).and_then(|types| {
            SerializedFileWriter::new(Vec::new(), types.root_schema_ptr(), properties.into())
        });
        let file = file.expect("Parquet has every type of the layout");
        let held = vec![Vec::new(); schema.fields().len()];
        Self { file, schema, held, held_rows: 0 }
    }

    pub fn write(&mut self, batch: &RecordBatch) {
        self.held.iter_mut().zip(batch.columns()).for_each(|(held, new)| held.push(alone(new)));
        self.held_rows += batch.num_rows();
    }

    pub fn held_rows(&self) -> usize {
        self.held_rows
    }

    /// Ends the row group, if it has any rows.
    pub fn flush(&mut self) {
        if std::mem::take(&mut self.held_rows) > 0 {
            self.write_group().expect("writing to memory can't fail");
        }
    }

    fn write_group(&mut self) -> Result<()> {
        let (root, properties) =
            (self.file.schema_descr().root_schema_ptr(), self.file.properties().clone());
        let mut group = self.file.next_row_group()?;
        let columns = self.schema.fields().iter().zip(root.get_fields());
        for ((field, stored), held) in columns.zip(&mut self.held) {
            encode(field, stored, &properties, std::mem::take(held))?
                .append_to_row_group(&mut group)?;
        }
        group.close().map(drop)
    }
}

/// The library makes encoders only for all of a file's columns, so this feigns a file of one.
fn encode(
    field: &FieldRef,
    stored: &TypePtr,
    properties: &WriterPropertiesPtr,
    values: Vec<ArrayRef>,
) -> Result<ArrowColumnChunk> {
    let root = Type::group_type_builder("").with_fields(vec![stored.clone()]).build()?;
    let file = SerializedFileWriter::new(std::io::sink(), root.into(), properties.clone())?;
    let factory = ArrowRowGroupWriterFactory::new(&file, Schema::new([field.clone()]).into());
    let mut writer = factory.create_column_writers(0)?.remove(0);
    for array in values {
        writer.write(&compute_leaves(field, &array)?[0])?;
    }
    writer.close()
}

/// The same values, without much else of the buffers that they came from.
pub(crate) fn alone(array: &ArrayRef) -> ArrayRef {
    let is_alone =
        |it: &ArrayRef| it.get_buffer_memory_size() <= 2 * column_bytes(it) + SPARE_BYTES;
    if is_alone(array) {
        return array.clone();
    }
    let all = UInt32Array::from_iter_values(0..array.len() as u32);
    let copy = arrow::compute::take(array, &all, None).expect("rows of this array");
    match copy.data_type() {
        DataType::Utf8View => Arc::new(copy.as_string_view().gc()),
        DataType::BinaryView => Arc::new(copy.as_binary_view().gc()),
        _ => copy,
    }
}

/// About how much memory a batch's own values take, leaving out buffers that it only shares.
pub(crate) fn raw_bytes(batch: &RecordBatch) -> u64 {
    batch.columns().iter().map(column_bytes).sum::<usize>() as u64
}

fn column_bytes(column: &ArrayRef) -> usize {
    match column.data_type() {
        DataType::Utf8View => 16 * column.len() + column.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => {
            16 * column.len() + column.as_binary_view().total_buffer_bytes_used()
        }
        other => other.primitive_width().unwrap_or(8) * column.len(),
    }
}
