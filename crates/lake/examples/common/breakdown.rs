//! Where the stored bytes are: by kind of file, and by column.

use super::support::store::TestStore;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parquet::file::metadata::ParquetMetaDataReader;
use std::collections::BTreeMap;
use tidewater_bench::rows::COLUMNS;
use tidewater_lake::layout::Shred;
use tidewater_lake::manifest::{Kind, Lane, LaneFiles, Run, ShardManifest, Stored};
use tidewater_model::ShardId;

#[derive(Default)]
struct Part {
    rows: u64,
    bytes: u64,
    columns: BTreeMap<String, u64>,
}

async fn get(store: &TestStore, path: Path) -> bytes::Bytes {
    store.objects.get(&path).await.unwrap().bytes().await.unwrap()
}

impl Part {
    async fn add(&mut self, store: &TestStore, shard: ShardId, run: &Run) {
        (self.rows, self.bytes) = (self.rows + run.rows(), self.bytes + run.bytes());
        for file in &run.files {
            let bytes = get(store, file.id.path(Some(shard), Kind::Parquet)).await;
            let metadata = ParquetMetaDataReader::new().parse_and_finish(&bytes).unwrap();
            let rows: i64 = metadata.row_groups().iter().map(|it| it.compressed_size()).sum();
            *self.columns.entry("footers".into()).or_default() += file.bytes - rows as u64;
            for chunk in metadata.row_groups().iter().flat_map(|group| group.columns()) {
                let field = chunk.column_descr().self_type().get_basic_info();
                let name = match Shred::from_field_id(field.id()) {
                    Some(shred) => COLUMNS.split(", ").nth(shred.column.0 as usize - 1).unwrap(),
                    None => field.name(),
                };
                *self.columns.entry(name.into()).or_default() += chunk.compressed_size() as u64;
            }
        }
    }
}

pub async fn print(store: &TestStore, changes: u64) {
    let mut parts = BTreeMap::<&str, Part>::new();
    let head = store.peek().await.unwrap();
    for (shard, state) in head.shard_ids().zip(head.shards) {
        let Some(id) = state.manifest else { continue };
        let manifest = get(store, id.path(Some(shard), Kind::Manifest)).await;
        for (lane, mut files) in ShardManifest::decode(&manifest).unwrap().lanes {
            let newest = files.bases.last().map(|base| base.span.last).unwrap_or_default();
            if let Some(archive) = files.archive {
                let archive = get(store, archive.id.path(Some(shard), Kind::Manifest)).await;
                let archive = LaneFiles::decode(&archive).unwrap();
                files.bases.extend(archive.bases);
                files.runs.extend(archive.runs);
            }
            let runs = files.runs.iter().map(|run| match run.span.last <= newest {
                true => ("changes before the newest base", run),
                false => ("changes since", run),
            });
            for (kind, run) in runs.chain(files.bases.iter().map(|base| ("bases", base))) {
                let kind = if matches!(lane, Lane::Table(..)) { kind } else { "the log" };
                parts.entry(kind).or_default().add(store, shard, run).await;
            }
        }
    }
    for (kind, Part { rows, bytes, columns }) in parts {
        let each = |bytes: u64| bytes as f64 / rows as f64;
        let columns = columns.iter().filter(|(_, bytes)| each(**bytes) >= 0.1);
        let columns = columns.map(|(name, bytes)| format!("{name} {:.1}", each(*bytes)));
        println!(
            "    {kind}: {:.1} B a change, as {rows} rows of {:.1} B ({})",
            bytes as f64 / changes as f64,
            each(bytes),
            columns.collect::<Vec<_>>().join(", ")
        );
    }
}
