//! The objects of a shard that a `head` leads to.

use crate::manifest::{File, Head, LaneFiles, ObjectId, ShardManifest};
use crate::objects::{Fault, Objects, Outcome};
use crate::read::plan::fresh_files;
use std::sync::Arc;
use tidewater_model::ShardId;

/// What a read may need.
pub(crate) struct Needed {
    pub files: Vec<File>,
    pub manifests: Vec<ObjectId>,
    /// They need not exist.
    spares: Vec<ObjectId>,
}

impl Needed {
    pub fn ids(self) -> impl Iterator<Item = ObjectId> {
        self.files.into_iter().map(|file| file.id).chain(self.manifests).chain(self.spares)
    }
}

pub(crate) async fn needed_in_shard(
    objects: &Objects,
    head: &Head,
    shard: ShardId,
) -> Outcome<Needed> {
    list(objects, head, shard, |_| false).await
}

/// Leaves out what only a damaged or lost manifest names, so nothing may be deleted by it.
pub(crate) async fn known_in_shard(
    objects: &Objects,
    head: &Head,
    shard: ShardId,
) -> Outcome<Needed> {
    list(objects, head, shard, |fault| objects.is_damaged_or_lost(fault)).await
}

fn or_empty<T: Default>(read: Outcome<T>, passes_over: impl Fn(&Fault) -> bool) -> Outcome<T> {
    read.or_else(|fault| passes_over(&fault).then(T::default).ok_or(fault))
}

async fn list(
    objects: &Objects,
    head: &Head,
    shard: ShardId,
    passes_over: impl Fn(&Fault) -> bool + Copy,
) -> Outcome<Needed> {
    let state = head.shard(shard)?;
    let manifest: Arc<ShardManifest> =
        or_empty(objects.manifest(Some(shard), state.manifest).await, passes_over)?;
    let fresh = or_empty(fresh_files(objects, head, shard, |_| true).await, passes_over)?;
    let mut files: Vec<_> =
        manifest.shared_files().chain(&fresh).map(|it| it.file.clone()).collect();
    let mut manifests: Vec<_> =
        state.pages.iter().map(|page| page.id).chain(state.manifest).collect();
    for recent in manifest.lanes.values() {
        let id = recent.archive.as_ref().map(|archive| archive.id);
        let archive: Arc<LaneFiles> =
            or_empty(objects.manifest(Some(shard), id).await, passes_over)?;
        files.extend(archive.files().chain(recent.files()).cloned());
        manifests.extend(id);
    }
    let spares = manifest.shared_files().map(|it| it.file.id.spare()).collect();
    Ok(Needed { files, manifests, spares })
}
