//! The objects of a shard that a `head` leads to.

use crate::manifest::{File, Head, LaneFiles, ObjectId, ShardManifest};
use crate::objects::{Objects, Outcome};
use crate::read::plan::fresh_files;
use std::sync::Arc;
use tidewater_model::ShardId;

/// What a read may need.
pub(crate) struct Needed {
    pub files: Vec<File>,
    pub manifests: Vec<ObjectId>,
}

impl Needed {
    pub fn ids(self) -> impl Iterator<Item = ObjectId> {
        self.files.into_iter().map(|file| file.id).chain(self.manifests)
    }
}

pub(crate) async fn needed_in_shard(
    objects: &Objects,
    head: &Head,
    shard: ShardId,
) -> Outcome<Needed> {
    let state = head.shard(shard)?;
    let manifest: Arc<ShardManifest> = objects.manifest(Some(shard), state.manifest).await?;
    let fresh = fresh_files(objects, head, shard, |_| true).await?;
    let mut files: Vec<_> =
        manifest.shared_files().chain(&fresh).map(|it| it.file.clone()).collect();
    let mut manifests: Vec<_> =
        state.pages.iter().map(|page| page.id).chain(state.manifest).collect();
    for recent in manifest.lanes.values() {
        let id = recent.archive.as_ref().map(|archive| archive.id);
        let archive: Arc<LaneFiles> = objects.manifest(Some(shard), id).await?;
        files.extend(archive.files().chain(recent.files()).cloned());
        manifests.extend(id);
    }
    Ok(Needed { files, manifests })
}
