//! Iceberg's manifests, manifest lists and position deletes, in version 2 of its format.
//!
//! Each snapshot stands alone: it adds all its files, and has no parent. Field ids and names are
//! the specification's.

use apache_avro::types::Value;
use apache_avro::{Schema, Writer};
use datafusion::arrow::array::{Int64Array, RecordBatch, StringViewArray};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::datatypes::{self, DataType, Field};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::WriterProperties;
use serde_json::json;
use std::sync::Arc;
use tidewater_lake::layout::Envelope;

const DELETES_A_BATCH: usize = 65_536;
const STATUS_ADDED: i32 = 1;
const FILE_PATH_ID: i32 = 2147483546;
const WRITES: &str = "a fixed schema is written to memory";

#[derive(Clone, Copy)]
pub enum Content {
    Data = 0,
    PositionDeletes = 1,
}

#[derive(Clone)]
pub struct Entry {
    pub url: String,
    pub rows: u64,
    pub bytes: u64,
    /// For position deletes, the data file that they are for.
    pub deletes_from: Option<String>,
    /// For a data file, bounds on `_db`.
    pub names: Option<[String; 2]>,
}

/// A manifest, as its list describes it.
pub struct Listed {
    pub url: String,
    pub bytes: usize,
    pub content: Content,
    pub files: usize,
    pub rows: u64,
}

pub fn manifest(
    snapshot: i64,
    schema: &serde_json::Value,
    content: Content,
    entries: &[Entry],
) -> Vec<u8> {
    let data_file = record(
        "r2",
        [
            (134, "content", json!("int")),
            (100, "file_path", json!("string")),
            (101, "file_format", json!("string")),
            (102, "partition", record("r102", [])),
            (103, "record_count", json!("long")),
            (104, "file_size_in_bytes", json!("long")),
            (125, "lower_bounds", bounds_type(126)),
            (128, "upper_bounds", bounds_type(129)),
            (143, "referenced_data_file", json!(["null", "string"])),
        ],
    );
    let avro = record(
        "manifest_entry",
        [
            (0, "status", json!("int")),
            (1, "snapshot_id", json!(["null", "long"])),
            (3, "sequence_number", json!(["null", "long"])),
            (4, "file_sequence_number", json!(["null", "long"])),
            (2, "data_file", data_file),
        ],
    );
    let metadata = [
        ("schema", schema.to_string()),
        ("schema-id", schema["schema-id"].to_string()),
        ("partition-spec", "[]".into()),
        ("partition-spec-id", "0".into()),
        ("content", ["data", "deletes"][content as usize].into()),
    ];
    let rows = entries.iter().map(|entry| {
        // Polars tells by these that the deletes are for one file.
        let of_path = entry.deletes_from.as_ref().map(|url| (FILE_PATH_ID, [url; 2]));
        let of_names = entry.names.as_ref().map(|it| (Envelope::DbName.field_id(), it.each_ref()));
        let [lower, upper] = [0, 1].map(|end| {
            let (field, ends) = of_path.or(of_names)?;
            let pair = values([("key", field.into()), ("value", ends[end].as_bytes().into())]);
            Some(Value::Array(vec![pair]))
        });
        let file = values([
            ("content", (content as i32).into()),
            ("file_path", entry.url.as_str().into()),
            ("file_format", "PARQUET".into()),
            ("partition", values([])),
            ("record_count", (entry.rows as i64).into()),
            ("file_size_in_bytes", (entry.bytes as i64).into()),
            ("lower_bounds", lower.into()),
            ("upper_bounds", upper.into()),
            ("referenced_data_file", entry.deletes_from.as_deref().into()),
        ]);
        values([
            ("status", STATUS_ADDED.into()),
            ("snapshot_id", Some(snapshot).into()),
            ("sequence_number", Some(snapshot).into()),
            ("file_sequence_number", Some(snapshot).into()),
            ("data_file", file),
        ])
    });
    write_avro(&avro, &metadata, rows)
}

pub fn manifest_list(snapshot: i64, manifests: &[Listed]) -> Vec<u8> {
    let avro = record(
        "manifest_file",
        [
            (500, "manifest_path", json!("string")),
            (501, "manifest_length", json!("long")),
            (502, "partition_spec_id", json!("int")),
            (517, "content", json!("int")),
            (515, "sequence_number", json!("long")),
            (516, "min_sequence_number", json!("long")),
            (503, "added_snapshot_id", json!("long")),
            (504, "added_files_count", json!("int")),
            (505, "existing_files_count", json!("int")),
            (506, "deleted_files_count", json!("int")),
            (512, "added_rows_count", json!("long")),
            (513, "existing_rows_count", json!("long")),
            (514, "deleted_rows_count", json!("long")),
        ],
    );
    let rows = manifests.iter().map(|manifest| {
        values([
            ("manifest_path", manifest.url.as_str().into()),
            ("manifest_length", (manifest.bytes as i64).into()),
            ("partition_spec_id", 0.into()),
            ("content", (manifest.content as i32).into()),
            ("sequence_number", snapshot.into()),
            ("min_sequence_number", snapshot.into()),
            ("added_snapshot_id", snapshot.into()),
            ("added_files_count", (manifest.files as i32).into()),
            ("existing_files_count", 0.into()),
            ("deleted_files_count", 0.into()),
            ("added_rows_count", (manifest.rows as i64).into()),
            ("existing_rows_count", 0i64.into()),
            ("deleted_rows_count", 0i64.into()),
        ])
    });
    let metadata = ["snapshot-id", "sequence-number"].map(|key| (key, snapshot.to_string()));
    write_avro(&avro, &metadata, rows)
}

/// A Parquet file that deletes each row of a data file whose bit in `keep` is clear.
pub fn position_deletes(data_url: &str, keep: &BooleanBuffer) -> Vec<u8> {
    let field = |name, data_type, id: i32| {
        let id = [(PARQUET_FIELD_ID_META_KEY.into(), id.to_string())];
        Field::new(name, data_type, false).with_metadata(id.into())
    };
    let schema = Arc::new(datatypes::Schema::new(vec![
        field("file_path", DataType::Utf8View, FILE_PATH_ID),
        field("pos", DataType::Int64, 2147483545),
    ]));
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_column_dictionary_enabled("pos".into(), false)
        .set_column_encoding("pos".into(), Encoding::DELTA_BINARY_PACKED)
        .set_statistics_truncate_length(None);
    let options = ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_skip_arrow_metadata(true);
    let mut writer =
        ArrowWriter::try_new_with_options(Vec::new(), schema.clone(), options).expect(WRITES);

    let dead = !keep;
    let mut positions = dead.set_indices().map(|position| position as i64).peekable();
    let path = StringViewArray::from(vec![data_url]);
    while positions.peek().is_some() {
        let some = Int64Array::from_iter_values(positions.by_ref().take(DELETES_A_BATCH));
        let paths =
            datafusion::arrow::compute::take(&path, &Int64Array::from_value(0, some.len()), None);
        let batch =
            RecordBatch::try_new(schema.clone(), vec![paths.expect(WRITES), Arc::new(some)]);
        writer.write(&batch.expect(WRITES)).expect(WRITES);
    }
    writer.into_inner().expect(WRITES)
}

/// A map from a field's id to a value. Avro's own maps have only text for keys.
fn bounds_type(key_id: i32) -> serde_json::Value {
    let fields = [(key_id, "key", json!("int")), (key_id + 1, "value", json!("bytes"))];
    let pair = record(&format!("k{key_id}_v{}", key_id + 1), fields);
    json!(["null", {"type": "array", "logicalType": "map", "items": pair}])
}

fn record<const N: usize>(
    name: &str,
    fields: [(i32, &str, serde_json::Value); N],
) -> serde_json::Value {
    let fields = fields.map(|(id, name, of)| match of.is_array() {
        true => json!({"name": name, "type": of, "field-id": id, "default": null}),
        false => json!({"name": name, "type": of, "field-id": id}),
    });
    json!({"type": "record", "name": name, "fields": fields[..]})
}

fn values<const N: usize>(fields: [(&str, Value); N]) -> Value {
    Value::Record(fields.map(|(name, value)| (name.into(), value)).into())
}

fn write_avro(
    schema: &serde_json::Value,
    metadata: &[(&str, String)],
    rows: impl Iterator<Item = Value>,
) -> Vec<u8> {
    let schema = Schema::parse(schema.clone()).expect(WRITES);
    let codec = apache_avro::Codec::Deflate(Default::default());
    let mut writer = Writer::with_codec(&schema, Vec::new(), codec).expect(WRITES);
    for (key, value) in metadata.iter().chain(&[("format-version", "2".into())]) {
        writer.add_user_metadata((*key).into(), value).expect(WRITES);
    }
    writer.extend(rows).expect(WRITES);
    writer.into_inner().expect(WRITES)
}
