//! Writes what makes one table at one snapshot an Iceberg table, into a new folder of the store.
//!
//! Only [`copies`](super::copies) store rows again. The folder's index says which of the lake's files its data files are, and is
//! the only way to reach them, so a path under one app can never lead to another's rows.

use super::appendices::Appendix;
use super::manifests::{self, Content, Entry, Listed};
use super::typed::Typed;
use super::writes::Writes;
use super::{Catalog, schema};
use crate::computed::virtual_columns;
use crate::sql::AppAt;
use crate::tables::Namesakes;
use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewater_formats::{Format, stored};
use tidewater_lake::layout::Shred;
use tidewater_lake::manifest::{File, Stored};
use tidewater_lake::{ALL_DATABASES, AddedDefault, Focus, Rows, Scan};
use tidewater_model::schema::Table;
use tidewater_model::updates::Since;
use tidewater_model::{Code, Result, ShardId, Timestamp};
use tidewater_schema::sql::commas;

pub(super) const ROOT: &str = "iceberg";
pub(super) const INDEX_FILE: &str = "files";
pub(super) const MANIFEST_LIST: &str = "snapshot.avro";

pub struct Published {
    pub folder: Folder,
    pub metadata_url: String,
    pub metadata: Value,
}

#[derive(Serialize, Deserialize)]
pub struct Index {
    /// When its snapshot was committed.
    pub time: Timestamp,
    /// The lake's file behind each `data-N.parquet`.
    pub files: Vec<(ShardId, File)>,
    /// What is served after each of them.
    pub appendices: Vec<Option<Appendix>>,
    pub namesakes: Namesakes,
    /// The rows that it shows, and the number of shards then.
    #[serde(default)]
    pub scan: Option<(Scan, u32)>,
    /// The columns that every appendix computes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub typed: Option<Since<4, Vec<Typed>>>,
}

impl Stored for Index {
    const FORMAT: Format = stored::ICEBERG_INDEX;
}

/// Any other file of a publication, as the store holds it. Clients get the bytes inside.
#[derive(Serialize, Deserialize)]
pub struct Wrapped(pub Bytes);

impl Stored for Wrapped {
    const FORMAT: Format = stored::ICEBERG_FILE;
}

/// `APP/PUBLICATION`, both in the store and in clients' URLs.
#[derive(Clone)]
pub struct Folder(pub String);

impl Folder {
    pub fn path(&self, file: &str) -> Path {
        Path::from(format!("{ROOT}/{}/{file}", self.0))
    }

    /// The bucket is `iceberg`, so that a path-style request for it is one for `/iceberg/files/`.
    pub fn url(&self, file: &str) -> String {
        format!("s3://iceberg/files/{}/{file}", self.0)
    }
}

impl Index {
    pub fn data_file(&self, name: &str) -> Option<(ShardId, &File, Option<&Appendix>)> {
        let number: usize = name.strip_prefix("data-")?.strip_suffix(".parquet")?.parse().ok()?;
        let (shard, file) = self.files.get(number)?;
        Some((*shard, file, self.appendices.get(number).and_then(Option::as_ref)))
    }
}

/// Whether a file of a publication's folder is for clients to read.
pub fn is_public(file: &str) -> bool {
    file != INDEX_FILE
}

impl Catalog {
    pub async fn publish(&self, app: &AppAt, table: &Table) -> Result<Published> {
        let shape = schema::Shape::of(app, table);
        let snapshot = app.view.cut.snapshot.0 as i64;
        // A purge goes by this number, since no copy has the rows of a database that was erased by then.
        let heeded = app.view.cut.snapshot.max(app.erased.to);
        let folder = Folder(format!("{}/{heeded}-{:016x}", app.name(), rand::random::<u64>()));
        let mut writes = Writes::new(self.store().clone(), folder);

        let head = self.engine.reader().lake.last_seen_head();
        let key =
            (app.app.version.app, table.id, head.reseeded_at().max(head.erasures.batch.began));
        let (last, scan) = (self.editions.get(&key), live_rows(app, table, shape.shreds()));
        let edition =
            self.next_edition(last.as_deref(), scan, shape.typed(), app.view, &mut writes).await?;
        let fields = shape.fields(&edition.columns_with_strays());
        let schema = schema::to_json(&fields);
        let [data, deletes] = edition.entries();
        let mut listed = Vec::new();
        for (name, content, entries) in [
            ("data.avro", Content::Data, &data),
            ("deletes.avro", Content::PositionDeletes, &deletes),
        ] {
            if !entries.is_empty() {
                let manifest = manifests::manifest(snapshot, &schema, content, entries);
                let (bytes, files, rows) = (manifest.len(), entries.len(), rows_of(entries));
                let url = writes.put(name, manifest).await?;
                listed.push(Listed { url, bytes, content, files, rows });
            }
        }
        writes.put(MANIFEST_LIST, manifests::manifest_list(snapshot, &listed)).await?;
        let last_column = schema::last_field_id(&app.app, table, &fields);
        let metadata =
            table_metadata(app, table, &writes.folder, schema, last_column, [&data, &deletes]);
        let metadata_url = writes.put("table.metadata.json", metadata.to_string().into()).await?;
        let folder = writes.folder.clone();
        writes.finish().await?;
        if last.is_none_or(|last| last.scan.cut.snapshot <= app.view.cut.snapshot) {
            self.editions.insert(key, edition.into());
        }
        Ok(Published { folder, metadata_url, metadata })
    }
}

pub(super) fn live_rows(app: &AppAt, table: &Table, shreds: Vec<Shred>) -> Scan {
    Scan {
        cut: app.view.cut,
        shard: ShardId::WHOLE,
        app: app.app.version.app,
        table: table.id,
        rows: Rows::Live,
        databases: ALL_DATABASES,
        envelope: Vec::new(),
        shreds,
        defaults: table.columns.iter().filter_map(AddedDefault::of).collect(),
        focus: Focus { erased_to: Some(app.erased.to), ..Focus::default() },
    }
}

pub fn being_rewritten() -> tidewater_model::Error {
    Code::Unavailable.error("compaction is rewriting this table: try again")
}

fn rows_of(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| entry.rows).sum()
}

fn table_metadata(
    app: &AppAt,
    table: &Table,
    folder: &Folder,
    schema: Value,
    last_column: i32,
    [data, deletes]: [&[Entry]; 2],
) -> Value {
    let (snapshot, time_ms) = (app.view.cut.snapshot, app.view.time.0 / 1000);
    json!({
        "format-version": 2,
        "table-uuid": format!("{:08x}-0000-8000-8000-{:012x}", app.app.version.app.0, table.id.0),
        "location": format!("s3://iceberg/files/{}", app.name()),
        "last-sequence-number": snapshot,
        "last-updated-ms": time_ms,
        "last-column-id": last_column,
        "schemas": [schema],
        "current-schema-id": schema["schema-id"],
        "partition-specs": [{"spec-id": 0, "fields": []}],
        "default-spec-id": 0,
        "last-partition-id": 999,
        "sort-orders": [{"order-id": 0, "fields": []}],
        "default-sort-order-id": 0,
        "properties": {"tidewater.virtual-columns": commas(virtual_columns(table).map(|it| &it.name))},
        "current-snapshot-id": snapshot,
        "refs": {"main": {"snapshot-id": snapshot, "type": "branch"}},
        "snapshots": [{
            "snapshot-id": snapshot,
            "sequence-number": snapshot,
            "timestamp-ms": time_ms,
            "schema-id": schema["schema-id"],
            "manifest-list": folder.url("snapshot.avro"),
            "summary": {
                "operation": "overwrite",
                "total-data-files": data.len().to_string(),
                "total-records": rows_of(data).to_string(),
                "total-delete-files": deletes.len().to_string(),
                "total-position-deletes": rows_of(deletes).to_string(),
                "total-equality-deletes": "0",
            },
        }],
        "snapshot-log": [{"snapshot-id": snapshot, "timestamp-ms": time_ms}],
        "metadata-log": [],
    })
}
