//! Gives each fresh file, part and shared file a second copy from the start, as no backup can have it yet.
//!
//! An early spare is put beside its file, before any snapshot names that. It is deleted, with no grace, once the file has been
//! shredded or has a [lasting spare](super::spares). Its bits are inverted, so that a store which keeps equal blocks only
//! once still has two copies. No manifest names it, and no answer rests on it while its file is sound.

use crate::Lake;
use crate::manifest::{Head, ObjectId};
use crate::objects::Outcome;
use crate::parts::PINS_FOLDER;
use crate::read::plan::fresh_files;
use bytes::Bytes;
use object_store::path::Path;
use rustc_hash::FxHashSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tidewater_model::Timestamp;
use tidewater_model::updates::Since;

const FOLDER: &str = "spares";
/// By then a fresh file has been committed, unless its round has failed.
const COMMIT_TIME: Duration = Duration::from_secs(30);
/// By then a shared file has a lasting spare, or has been replaced.
const SHARED_TIME: Duration = Duration::from_secs(10 * 60);

/// What an early spare is of.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Early {
    /// A fresh file, a bundle or a part.
    Fresh,
    Shared,
}

impl Early {
    pub const ALL: [Self; 2] = [Self::Fresh, Self::Shared];

    pub fn path(self, id: ObjectId) -> Path {
        let ending = if self == Self::Fresh { "fresh" } else { "shared" };
        format!("{FOLDER}/{:016x}-{:016x}.{ending}", id.born.0, id.nonce).into()
    }
}

pub(crate) fn inverted(bytes: &[u8]) -> Bytes {
    Vec::from_iter(bytes.iter().map(|byte| !byte)).into()
}

impl Head {
    /// Earlier versions would never delete them.
    pub(crate) fn has_early_spares(&self) -> bool {
        Since::<5, _>::new(self.version, ()).is_some()
    }
}

impl Lake {
    /// Puts a fresh file, a bundle or a part, side by side with its spare.
    pub(crate) async fn put_fresh(&self, path: &Path, id: ObjectId, object: Bytes) -> Outcome<()> {
        let spare = self.put_early_spare(id, &object);
        let (put, ()) = futures::join!(self.objects.put(path, object.clone()), spare);
        if put.is_err() {
            self.delete_early_spares(vec![Early::Fresh.path(id)]).await;
        }
        put
    }

    /// If the store takes only one of the two, as when it is nearly full, that is better than none.
    async fn put_early_spare(&self, id: ObjectId, object: &[u8]) {
        if self.objects.latest().has_early_spares()
            && let Err(fault) = self.objects.put(&Early::Fresh.path(id), inverted(object)).await
        {
            tracing::warn!(%fault, "a new file has no spare");
        }
    }

    /// The sweep finds any that this misses.
    pub(super) async fn delete_early_spares(&self, paths: Vec<Path>) {
        if !paths.is_empty() && self.objects.latest().has_early_spares() {
            drop(self.objects.delete(paths).await);
        }
    }

    /// The bucket may be shared, so an object must have exactly one of the lake's own names.
    pub(super) async fn list_early_spares(&self) -> Outcome<Vec<(Early, ObjectId)>> {
        if !self.objects.latest().has_early_spares() {
            return Ok(Vec::new());
        }
        let own = |path: Path| {
            let id = ObjectId::from_path(&path)?;
            Some((Early::ALL.into_iter().find(|of| of.path(id) == path)?, id))
        };
        Ok(self.objects.list(FOLDER).await?.into_iter().filter_map(own).collect())
    }

    /// As [`Lake::sweep_early_spares`], but it asks an idle lake's store for nothing.
    pub(super) async fn tend_early_spares(&self) -> Outcome<()> {
        let is_idle = self.objects.latest().shards.iter().all(|shard| shard.fresh.is_empty());
        match is_idle && self.compactor.has_no_early_spares.load(Relaxed) {
            true => Ok(()),
            false => self.sweep_early_spares(Timestamp(0)).await.map(drop),
        }
    }

    /// Deletes those that are no longer needed. Any that were born by `doomed_to` go too, unless their files are still
    /// fresh. Returns those that the store kept.
    pub(super) async fn sweep_early_spares(
        &self,
        doomed_to: Timestamp,
    ) -> Outcome<FxHashSet<Path>> {
        let mut listed = self.list_early_spares().await?;
        self.compactor.has_no_early_spares.store(listed.is_empty(), Relaxed);
        let life = |of| if of == Early::Fresh { COMMIT_TIME } else { SHARED_TIME };
        listed.retain(|(of, id)| id.born <= doomed_to.max(self.now().minus(life(*of))));
        if listed.is_empty() {
            return Ok(FxHashSet::default());
        }
        let pins = self.objects.list(PINS_FOLDER).await?;
        let mut used = FxHashSet::from_iter(pins.iter().filter_map(ObjectId::from_path));
        let head = self.objects.newest().await?;
        for shard in head.shard_ids() {
            let fresh = fresh_files(&self.objects, &head, shard, |_| true).await?;
            used.extend(fresh.iter().map(|mixed| mixed.file.id.object()));
        }
        let unused = listed.into_iter().filter(|(_, id)| !used.contains(id));
        self.objects.delete(unused.map(|(of, id)| of.path(id)).collect()).await
    }
}
