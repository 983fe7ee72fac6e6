//! Reads the app as an outside engine does: from the REST catalog to the manifests, and from those
//! to the data files, by field id and without the rows that position deletes name.

use super::analysts::{Row, Rows, join};
use crate::record::{Table, blob, failure, show_time};
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use reqwest::Method;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_dev::{Client, Failure, send};

/// The ids that Iceberg reserves for the two fields of a position delete.
const DELETED_FILE: i64 = 2_147_483_546;
const DELETED_POSITION: i64 = 2_147_483_545;

/// The metadata of both tables, at one snapshot.
pub struct Load {
    pub snapshot: u64,
    entries: Value,
    tip: Value,
}

impl Load {
    pub fn new(client: &Client, app: &str) -> Result<Self, Failure> {
        let prefix = prefix(client)?;
        let load = |table| load(client, &prefix, app, table);
        let (entries, tip) = (load("entries")?, load("tip")?);
        let snapshot = |table: &Value| table["current-snapshot-id"].as_u64().unwrap_or_default();
        if snapshot(&entries) != snapshot(&tip) {
            return Err(failure("NOT_YET", "the catalog moved on between the two tables"));
        }
        Ok(Self { snapshot: snapshot(&tip), entries, tip })
    }

    pub fn look(&self, client: &Client) -> Result<Table, Failure> {
        let scan = |table| {
            scan(client, table).map_err(|error| {
                error.downcast().unwrap_or_else(|it| failure("UNREADABLE", format!("{it:#}")))
            })
        };
        Ok(join(self.snapshot, scan(&self.entries)?, scan(&self.tip)?))
    }
}

/// Loads one table and reads it. Each row is an object.
pub fn rows_of(client: &Client, namespace: &str, table: &str) -> Result<Value> {
    Ok(json!(scan(client, &load(client, &prefix(client)?, namespace, table)?)?.rows))
}

fn prefix(client: &Client) -> Result<String, Failure> {
    let config = client.get("/iceberg/v1/config").map_err(with_code)?;
    Ok(config["overrides"]["prefix"].as_str().unwrap_or_default().into())
}

fn load(client: &Client, prefix: &str, namespace: &str, table: &str) -> Result<Value, Failure> {
    let reply = client.get(&format!("/iceberg/v1/{prefix}/namespaces/{namespace}/tables/{table}"));
    reply.map(|mut reply| reply["metadata"].take()).map_err(with_code)
}

/// Iceberg's errors have only a status.
fn with_code(refusal: Failure) -> Failure {
    match refusal.status {
        404 => Failure { code: "NOT_FOUND".into(), ..refusal },
        503 => Failure { code: "UNAVAILABLE".into(), ..refusal },
        _ => refusal,
    }
}

fn scan(client: &Client, table: &Value) -> Result<Rows> {
    let current = |list: &str, id: &str| {
        let mut all = table[list].as_array().into_iter().flatten();
        all.find(|it| it[id] == table[format!("current-{id}")]).context("none is current")
    };
    let fields = current("schemas", "schema-id")?["fields"].as_array().context("no fields")?;
    let field = |it: &Value| Some((it["id"].as_i64()?, it["name"].as_str()?.to_string()));
    let fields: BTreeMap<_, _> =
        fields.iter().map(field).collect::<Option<_>>().context("field")?;

    let (mut files, mut deleted) = (Vec::new(), BTreeSet::new());
    for manifest in avro(client, &current("snapshots", "snapshot-id")?["manifest-list"])? {
        for entry in avro(client, &manifest["manifest_path"])? {
            let (file, path) = (&entry["data_file"], &entry["data_file"]["file_path"]);
            let rows = parquet(client, path)?;
            anyhow::ensure!(file["record_count"] == rows.len(), "{file} has {} rows", rows.len());
            if file["content"] == 0 {
                files.push((path.to_string(), rows));
                continue;
            }
            for row in rows {
                let cell = |id| row.get(&id).context("a delete lacks a field");
                deleted.insert((cell(DELETED_FILE)?.to_string(), cell(DELETED_POSITION)?.as_u64()));
            }
        }
    }
    let mut rows = Vec::new();
    for (path, in_file) in files {
        for (mut row, position) in in_file.into_iter().zip(0..) {
            if !deleted.contains(&(path.clone(), Some(position))) {
                let cell = |(id, name): (&i64, &String)| (name.clone(), json!(row.remove(id)));
                rows.push(fields.iter().map(cell).collect::<Row>());
            }
        }
    }
    Ok(Rows { columns: fields.into_values().collect(), rows })
}

fn fetch(client: &Client, url: &Value) -> Result<Bytes> {
    let path = url.as_str().and_then(|url| url.strip_prefix("s3:/")).context("not an S3 URL")?;
    let reply = send(client.prepare(Method::GET, path)).map_err(with_code)?;
    Ok(reply.bytes().map_err(Failure::from)?)
}

fn avro(client: &Client, url: &Value) -> Result<Vec<Value>> {
    let bytes = fetch(client, url)?;
    apache_avro::Reader::new(&bytes[..])?.map(|record| Ok(record?.try_into()?)).collect()
}

/// Each row's values, by field id.
fn parquet(client: &Client, url: &Value) -> Result<Vec<BTreeMap<i64, Value>>> {
    let file = SerializedFileReader::new(fetch(client, url)?)?;
    let fields = file.metadata().file_metadata().schema().get_fields();
    let about = fields.iter().map(|field| field.get_basic_info());
    let ids: Vec<_> = about.map(|it| it.has_id().then(|| i64::from(it.id()))).collect();
    let cells = |row: parquet::record::Row| {
        let cells = ids.iter().zip(row.get_column_iter());
        cells.filter_map(|(id, (_, it))| id.map(|id| Ok((id, value(it)?)))).collect()
    };
    file.get_row_iter(None)?.map(|row| cells(row?)).collect()
}

fn value(field: &Field) -> Result<Value> {
    Ok(match field {
        Field::Null => Value::Null,
        Field::Byte(number) => json!(number),
        Field::Int(number) => json!(number),
        Field::Long(number) => json!(number),
        Field::Str(text) => json!(text),
        Field::Bytes(bytes) => blob(bytes.data()),
        Field::TimestampMicros(time) => json!(show_time(*time)),
        other => bail!("the app has no such value as {other:?}"),
    })
}
