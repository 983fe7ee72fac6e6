//! Writes a query's result as JSON, CSV or Parquet, a batch at a time.

use crate::cells::{Cells, digits_of, free_numerics_as_doubles, has_free_numerics, text_of};
use crate::errors::for_user;
use crate::mixed;
use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions, StringArray};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use datafusion::common::DataFusionError;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use serde::Deserialize;
use std::collections::HashSet;
use std::mem::take;
use std::sync::Arc;
use tidewater_model::{Result, SnapshotId, ValueRef};

/// A row group is held in memory until it is whole.
const ROW_GROUP_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    #[default]
    Json,
    Csv,
    Parquet,
}

impl Format {
    pub fn content_type(self) -> &'static str {
        match self {
            Self::Json => "application/json",
            Self::Csv => "text/csv; charset=utf-8",
            Self::Parquet => "application/vnd.apache.parquet",
        }
    }
}

/// Each holds the bytes that haven't been handed out yet.
pub enum Encoder {
    Json { out: Vec<u8>, has_rows: bool },
    Csv(Vec<u8>),
    Parquet(Box<ArrowWriter<Vec<u8>>>),
}

impl Encoder {
    pub fn new(
        format: Format,
        snapshot: Option<SnapshotId>,
        stale: &[String],
        schema: &SchemaRef,
    ) -> Result<Self> {
        let names: Vec<_> = schema.fields().iter().map(|field| field.name()).collect();
        Ok(match format {
            Format::Json => {
                let (snapshot, names) = (serde_json::json!(snapshot), serde_json::json!(names));
                let stale = match stale {
                    [] => String::new(),
                    regions => format!(r#""stale_regions":{},"#, serde_json::json!(regions)),
                };
                let out = format!(r#"{{"snapshot":{snapshot},{stale}"columns":{names},"rows":["#);
                Self::Json { out: out.into(), has_rows: false }
            }
            Format::Csv => {
                let mut out = Vec::new();
                let names = names.iter().map(|name| (ValueRef::Text(name.as_bytes()), false));
                write_row(&mut out, names, write_csv, b"", b"\r\n");
                Self::Csv(out)
            }
            Format::Parquet => Self::Parquet(parquet_writer(schema).map_err(for_user)?.into()),
        })
    }

    pub fn encode(&mut self, batch: &RecordBatch) -> Result<Vec<u8>> {
        self.try_encode(batch).map_err(for_user)
    }

    pub fn finish(self) -> Result<Vec<u8>> {
        match self {
            Self::Json { out, .. } => Ok([&out[..], b"]}"].concat()),
            Self::Csv(out) => Ok(out),
            Self::Parquet(writer) => writer.into_inner().map_err(|error| for_user(error.into())),
        }
    }

    fn try_encode(&mut self, batch: &RecordBatch) -> Result<Vec<u8>, DataFusionError> {
        if let Self::Parquet(writer) = self {
            writer.write(&for_parquet(batch)?)?;
            if writer.in_progress_size() > ROW_GROUP_BYTES {
                writer.flush()?;
            }
            return Ok(take(writer.inner_mut()));
        }
        let read = |array| match digits_of(array)? {
            Some(digits) => Ok((digits, true)),
            None => Cells::of(array).map(|cells| (cells, false)),
        };
        let columns = batch.columns().iter().map(read).collect::<Result<Vec<_>, _>>()?;
        let mut columns: Vec<_> = columns
            .iter()
            .map(|(cells, is_exact)| cells.iter().map(|it| (it, *is_exact)))
            .collect();
        let mut bytes = Vec::new();
        for _ in 0..batch.num_rows() {
            let row = columns.iter_mut().filter_map(Iterator::next);
            match self {
                Self::Json { out, has_rows } => {
                    bytes.append(out);
                    let opening: &[u8] = if *has_rows { b",[" } else { b"[" };
                    write_row(&mut bytes, row, write_json, opening, b"]");
                    *has_rows = true;
                }
                Self::Csv(out) => {
                    bytes.append(out);
                    let start = bytes.len();
                    write_row(&mut bytes, row, write_csv, b"", b"");
                    // Readers skip a blank line, so a row that is one NULL is written as empty text.
                    bytes.extend(if bytes.len() == start { &b"\"\"\r\n"[..] } else { b"\r\n" });
                }
                Self::Parquet(_) => {}
            }
        }
        Ok(bytes)
    }
}

/// Readers find a column by its name, so a second `id` becomes `id_2`.
fn with_distinct_names(schema: &Schema) -> SchemaRef {
    let mut taken: HashSet<_> = schema.fields().iter().map(|it| it.name().clone()).collect();
    let mut seen = HashSet::new();
    let distinct = |field: &FieldRef| match seen.insert(field.name().clone()) {
        true => Field::clone(field),
        false => {
            let mut names = (2..).map(|number| format!("{}_{number}", field.name()));
            let name = names.find(|it| taken.insert(it.clone())).expect("one is free");
            Field::clone(field).with_name(name)
        }
    };
    Schema::new(schema.fields().iter().map(distinct).collect::<Vec<_>>()).into()
}

/// Parquet's own interval has no sign and no microseconds, so an interval is text, as in CSV.
/// Few readers take a decimal of over 38 digits.
fn for_parquet(batch: &RecordBatch) -> Result<RecordBatch, DataFusionError> {
    fn has_intervals(of: &DataType) -> bool {
        match of {
            DataType::List(item) => has_intervals(item.data_type()),
            _ => matches!(of, DataType::Interval(_)),
        }
    }
    let (mut fields, mut columns) = (batch.schema().fields().to_vec(), batch.columns().to_vec());
    for (field, column) in fields.iter_mut().zip(&mut columns) {
        if has_intervals(field.data_type()) {
            *column = Arc::new(StringArray::from_iter(Cells::of(column)?.iter().map(text_of)));
            *field = Field::new(field.name(), DataType::Utf8, true).into();
        } else if has_free_numerics(field.data_type()) {
            *column = free_numerics_as_doubles(column)?;
            *field = Field::new(field.name(), column.data_type().clone(), true).into();
        }
    }
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    mixed::split_by_class(&RecordBatch::try_new_with_options(
        Schema::new(fields).into(),
        columns,
        &rows,
    )?)
}

fn parquet_writer(schema: &SchemaRef) -> Result<ArrowWriter<Vec<u8>>, DataFusionError> {
    let schema = for_parquet(&RecordBatch::new_empty(schema.clone()))?.schema();
    let schema = with_distinct_names(&schema);
    let compression = Compression::ZSTD(Default::default());
    let properties = WriterProperties::builder().set_compression(compression).build();
    let options = parquet::arrow::arrow_writer::ArrowWriterOptions::new()
        .with_properties(properties)
        // Older readers fail on a file that asks for Arrow's view types.
        .with_skip_arrow_metadata(true);
    Ok(ArrowWriter::try_new_with_options(Vec::new(), schema, options)?)
}

/// Each value comes with whether its text is the digits of a number.
fn write_row<'a>(
    out: &mut Vec<u8>,
    values: impl Iterator<Item = (ValueRef<'a>, bool)>,
    write: fn(&mut Vec<u8>, ValueRef<'_>),
    opening: &[u8],
    closing: &[u8],
) {
    out.extend(opening);
    for (place, value) in values.enumerate() {
        if place > 0 {
            out.push(b',');
        }
        match value {
            (ValueRef::Text(digits), true) => out.extend(digits),
            (value, _) => write(out, value),
        }
    }
    out.extend(closing);
}

fn write_json(out: &mut Vec<u8>, value: ValueRef<'_>) {
    let written = match value {
        ValueRef::Null => serde_json::to_writer(out, &()),
        ValueRef::Integer(n) => serde_json::to_writer(out, &n),
        // JSON has no infinity. As in SQLite's own JSON, a number too large to hold stands for it.
        ValueRef::Real(f64::INFINITY) => return out.extend(b"9e999"),
        ValueRef::Real(f64::NEG_INFINITY) => return out.extend(b"-9e999"),
        // As in PostgreSQL's JSON. The library would write null.
        ValueRef::Real(x) if x.is_nan() => serde_json::to_writer(out, "NaN"),
        ValueRef::Real(x) => serde_json::to_writer(out, &x),
        ValueRef::Text(text) => serde_json::to_writer(out, &String::from_utf8_lossy(text)),
        ValueRef::Blob(blob) => {
            serde_json::to_writer(out, &serde_json::json!({"base64": BASE64_STANDARD.encode(blob)}))
        }
    };
    written.expect("writing to memory can't fail");
}

/// As PostgreSQL writes CSV: NULL is nothing, and empty text is `""`.
fn write_csv(out: &mut Vec<u8>, value: ValueRef<'_>) {
    match text_of(value) {
        Some(text) if text.is_empty() || text.contains([',', '"', '\r', '\n']) => {
            out.extend(format!("\"{}\"", text.replace('"', "\"\"")).bytes());
        }
        Some(text) => out.extend(text.bytes()),
        None => {}
    }
}
