//! The objects that a `head` leads to, and whether a copy of the bucket has them all.

use crate::manifest::{
    APPS_FOLDER, Head, Kind, LaneFiles, ObjectId, STAMP_FOLDER, STAMPS_IN_PAGE, ShardManifest,
    shard_folder, version_path,
};
use crate::objects::{Fault, Objects, Outcome};
use crate::read::plan::fresh_files;
use object_store::{ObjectStore, path::Path};
use rustc_hash::FxHashSet;
use std::sync::Arc;
use tidewater_model::lineage::{ClusterId, Heard};
use tidewater_model::{Code, Result, ShardId, SnapshotId, Version};

const CACHE_BYTES: u64 = 64 << 20;

/// The objects of a shard that a read of `head` may need.
pub(crate) async fn needed_in_shard(
    objects: &Objects,
    head: &Head,
    shard: ShardId,
) -> Outcome<Vec<(ObjectId, Kind)>> {
    let state = &head.shards[shard.0 as usize];
    let manifest: Arc<ShardManifest> = objects.manifest(Some(shard), state.manifest).await?;
    let fresh = fresh_files(objects, head, shard, |_| true).await?;
    let mut files: Vec<_> = manifest.quiet.iter().chain(&fresh).map(|it| it.file.id).collect();
    let mut lists: Vec<_> = state.pages.iter().map(|page| page.id).chain(state.manifest).collect();
    for recent in manifest.lanes.values() {
        let id = recent.archive.as_ref().map(|archive| archive.id);
        let archive: Arc<LaneFiles> = objects.manifest(Some(shard), id).await?;
        files.extend(archive.files().chain(recent.files()).map(|file| file.id));
        lists.extend(id);
    }
    let files = files.into_iter().map(|id| (id, Kind::Parquet));
    Ok(files.chain(lists.into_iter().map(|id| (id, Kind::Manifest))).collect())
}

/// The newest snapshot of a copy of the bucket, and the objects that it lacks. What only a missing
/// object names is not among them.
pub async fn check_copy(store: Arc<dyn ObjectStore>) -> Result<(Heard, Vec<Path>)> {
    let objects = Objects::new(store, CACHE_BYTES, ClusterId::default());
    let Some((head, _)) = objects.read_head().await? else {
        return Err(Code::NotFound.error("it has no `head`, so it holds no lake"));
    };
    let mut missing = Vec::new();
    let mut check = async |folder: &str, needed: Outcome<Vec<Path>>| {
        let needed = match needed {
            Err(Fault::Gone(path)) => vec![path],
            needed => needed?,
        };
        let listed = FxHashSet::from_iter(objects.list(folder).await?);
        missing.extend(needed.into_iter().filter(|path| !listed.contains(path)));
        Outcome::Ok(())
    };
    for shard in (0..head.shards.len() as u32).map(ShardId) {
        let needed = needed_in_shard(&objects, &head, shard).await;
        let paths = |all: Vec<(ObjectId, Kind)>| {
            all.into_iter().map(|(id, kind)| id.path(Some(shard), kind)).collect()
        };
        check(&shard_folder(shard), needed.map(paths)).await?;
    }
    let versions = objects.apps(&head).await.map(|apps| {
        let of = |app| (1..=apps.newest(app).0).map(move |it| version_path(app, Version(it)));
        apps.0.keys().copied().flat_map(of).collect()
    });
    check(APPS_FOLDER, versions).await?;
    check(STAMP_FOLDER, Ok(stamp_pages(&head))).await?;
    Ok((head.heard(), missing))
}

/// Those of the retained snapshots, newest first.
fn stamp_pages(head: &Head) -> Vec<Path> {
    let (mut pages, oldest) = (Vec::new(), head.horizon.snapshot.0.saturating_sub(1));
    let mut page = head.snapshot.0.saturating_sub(1) / STAMPS_IN_PAGE;
    while page > oldest / STAMPS_IN_PAGE
        && let Some(last) = head.at_or_before(SnapshotId(page * STAMPS_IN_PAGE)).0.checked_sub(1)
    {
        page = last / STAMPS_IN_PAGE;
        pages.extend((page >= oldest / STAMPS_IN_PAGE).then(|| head.stamp_page(page)));
    }
    pages
}
