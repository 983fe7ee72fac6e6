//! Moving the horizon, deleting replaced objects after their grace, and finding orphans.
//!
//! An orphan is an object that `head` doesn't lead to and that was born before its fence. The
//! committer takes nothing that old, so no stalled writer can bring an orphan into a snapshot.
//! The bucket may be shared, so only an object with exactly one of the lake's own names is deleted.
//!
//! An object that several shards inherited is deleted by the last in which its grace ends.

use crate::manifest::{
    APPS_FOLDER, BUNDLE_FOLDER, ERASURES_FOLDER, Head, Kind, ObjectId, Replaced, SHARED_FOLDER,
    STAMP_FOLDER, STAMPS_IN_PAGE, ShardManifest, Stamp, shard_folder, stamp_page_path,
};
use crate::needed::needed_in_shard;
use crate::objects::{Fault, Outcome};
use crate::protocol::Offer;
use crate::read::plan::fresh_files;
use crate::read::view::{search_stamps, stamp_of};
use crate::{Horizon, Lake};
use object_store::path::Path;
use rustc_hash::FxHashSet;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::planted::planted;
use tidewater_model::{Code, ShardId, SnapshotId};

/// The horizon moves in steps of a hundredth of the retention, and at most this.
const HORIZON_STEP: Duration = Duration::from_secs(60);

impl Lake {
    /// Deletes the replaced objects whose grace is over.
    pub(super) async fn delete_due(&self, shard: ShardId) -> Outcome<()> {
        let (now, jobs) = (self.options.now(), self.compactor.jobs_of(shard));
        let head = self.objects.latest();
        let manifest = self.manifest(&head, shard).await?;
        let due = || manifest.replaced.iter().filter(|object| object.due <= now);
        let deleted = jobs.deleted.lock().clone();
        let left: Vec<_> = due().filter(|object| !deleted.contains(&object.id)).copied().collect();
        // What is left of a listing that has gone is the sweep's.
        let listed = self.listed_in(shard, &left).await?;
        let shared =
            self.kept_by_heirs(&head, listed.iter().chain(&left).map(|it| it.id).collect()).await;
        let is_its_own =
            |it: &&Replaced| !shared.contains(&it.id) || planted("delete-a-shared-file");
        let must_wait = |it: &&Replaced| it.id.offset.is_some() && !self.is_spent(&head, it.id);
        let ready = listed.iter().chain(&left).filter(|it| is_its_own(it) && !must_wait(it));
        let path = |it: &Replaced| it.id.path(Some(shard), it.kind);
        let kept = self.objects.delete(ready.map(path).collect()).await?;
        let gone = due().filter(|it| !must_wait(it) && !kept.contains(&path(it)));
        *jobs.deleted.lock() = Arc::new(gone.map(|object| object.id).collect());
        Ok(())
    }

    /// Those of these replaced objects that one of their heirs keeps, or may keep as it can't be read.
    /// Each has been committed once and can't be again, so the rest needn't wait for the fence.
    async fn kept_by_heirs(&self, head: &Head, mut ids: Vec<ObjectId>) -> FxHashSet<ObjectId> {
        ids.retain(|id| id.heirs() > 1);
        let (mut kept, count) = (FxHashSet::default(), head.shard_count());
        let parents = ids.iter().filter_map(|id| id.inherited);
        let parents = BTreeSet::from_iter(
            parents.map(|it| ShardId { number: it.folder, of: count / it.heirs }),
        );
        let heirs = BTreeSet::from_iter(parents.into_iter().flat_map(|it| it.among(count)));
        for heir in heirs {
            if !ids.is_empty() {
                let used = self.kept_by(head, heir).await.ok();
                let is_kept =
                    |id: &mut ObjectId| used.as_ref().is_none_or(|it| it.contains(&id.object()));
                kept.extend(ids.extract_if(.., is_kept));
            }
        }
        kept
    }

    /// What one `head` has replaced stays so in every later one, so this needs no proof of the newest.
    pub(super) async fn make_room_for_a_first_commit(&self) -> Outcome<()> {
        if self.objects.must_jump() && self.objects.put_error().is_some() {
            for shard in self.objects.read_unrefuted_head().await?.shard_ids() {
                self.delete_due(shard).await?;
            }
        }
        Ok(())
    }

    /// Whether a bundle's grace is over in every shard.
    fn is_spent(&self, head: &Head, bundle: ObjectId) -> bool {
        let grace = Duration::from_secs(self.options.in_force().grace_seconds);
        head.is_unused_since(bundle, self.now().minus(grace)) || planted("delete-a-bundle-early")
    }

    async fn sweep_bundles(&self) -> Outcome<()> {
        let mut listed = self.objects.list(BUNDLE_FOLDER).await?;
        let head = self.objects.newest().await?;
        listed.retain(|path| {
            let id = ObjectId::from_path(path).map(|id| ObjectId { offset: Some(0), ..id });
            let ours = id.filter(|id| id.path(None, Kind::Parquet) == *path);
            ours.is_some_and(|id| is_fenced(&head, id) && self.is_spent(&head, id))
        });
        self.objects.delete(listed).await.map(drop)
    }

    async fn used_bundles(&self, head: &Head) -> Outcome<FxHashSet<ObjectId>> {
        let mut used = FxHashSet::default();
        for shard in head.shard_ids() {
            let fresh = fresh_files(&self.objects, head, shard, |_| true).await?;
            used.extend(fresh.iter().map(|mixed| mixed.file.id.object()));
        }
        Ok(used)
    }

    /// The objects that the listings among `replaced` stand for.
    async fn listed_in(&self, shard: ShardId, replaced: &[Replaced]) -> Outcome<Vec<Replaced>> {
        let mut listed = Vec::new();
        for listing in replaced.iter().filter(|object| object.kind == Kind::Listing) {
            match self.objects.manifest::<ShardManifest>(Some(shard), Some(listing.id)).await {
                Err(Fault::Gone(_)) => {}
                manifest => listed.extend(manifest?.listed()),
            }
        }
        Ok(listed)
    }

    pub(super) async fn move_horizon(&self) -> Outcome<()> {
        if !self.options.may_expire() {
            return Ok(());
        }
        let head = self.objects.latest();
        // A group's clock must agree, so that one node's wild clock can't expire history. Its members
        // check each other's, and one that is cut off has no say.
        let vouched = head.completeness().map(|(_, time)| time).max();
        let now = self.options.certainly_past().min(vouched.unwrap_or(head.stamp().complete_to));
        let time = self.options.oldest_retained(now);
        if time < head.horizon.time.plus(HORIZON_STEP.min(now.since(time) / 100))
            || time <= head.horizon.time
        {
            return Ok(());
        }
        // The snapshot that was the newest at that time stays.
        let first_later =
            search_stamps(&head, |id| self.stamp_or_later(&head, id), time, |it| it.time > time)
                .await?;
        let snapshot = head.at_or_before(SnapshotId(first_later.0.saturating_sub(1)));
        let offer = Offer { horizon: Some(Horizon { snapshot, time }), ..Offer::default() };
        let unanswered =
            || Code::Unavailable.error("the lake's committer is not answering: try again");
        let bulletin = self.offer(head.committer, offer).await.ok_or_else(unanswered)?;
        self.objects.at_least(bulletin.snapshot).await.map(drop)
    }

    /// A snapshot whose stamp is damaged or lost is kept for as long as the next that has one.
    async fn stamp_or_later(&self, head: &Head, mut snapshot: SnapshotId) -> Outcome<Stamp> {
        loop {
            match stamp_of(&self.objects, head, snapshot).await {
                Err(fault) if self.objects.is_damaged_or_lost(&fault) => {}
                stamp => return stamp,
            }
            snapshot = SnapshotId(snapshot.0.next_multiple_of(STAMPS_IN_PAGE) + 1);
            let mut skipped = head.lineage.iter().flat_map(|it| &it.skipped);
            snapshot = skipped.find(|ids| ids.contains(&snapshot)).map_or(snapshot, |ids| ids.end);
            snapshot = snapshot.min(head.snapshot);
        }
    }

    pub(super) async fn sweep_shard(&self, shard: ShardId) -> Outcome<()> {
        let listed = self.objects.list(&shard_folder(shard)).await?;
        let pinned = self.pinned_parts(shard).await?;
        let head = self.objects.newest().await?;
        let mut unused = orphans(&head, Some(shard), listed, &pinned.into_iter().collect());
        for user in [shard].into_iter().chain(head.sharing_folder_of(shard)) {
            if !unused.is_empty() {
                unused = orphans(&head, Some(shard), unused, &self.kept_by(&head, user).await?);
            }
        }
        self.objects.delete(unused).await.map(drop)
    }

    /// What a shard uses, or has replaced and is still in its grace.
    async fn kept_by(&self, head: &Head, shard: ShardId) -> Outcome<FxHashSet<ObjectId>> {
        let (now, mut kept) = (self.options.now(), self.used_in_shard(head, shard).await?);
        let mut graced = self.manifest(head, shard).await?.replaced.clone();
        graced.retain(|object| now < object.due);
        let listed = self.listed_in(shard, &graced).await?;
        kept.extend(listed.iter().chain(&graced).map(|object| object.id.object()));
        Ok(kept)
    }

    pub(super) async fn used_in_shard(
        &self,
        head: &Head,
        shard: ShardId,
    ) -> Outcome<FxHashSet<ObjectId>> {
        Ok(needed_in_shard(&self.objects, head, shard).await?.ids().map(ObjectId::object).collect())
    }

    async fn used_by_all_shards(&self, head: &Head) -> Outcome<FxHashSet<ObjectId>> {
        let indexes = self.objects.apps(head).await?;
        Ok(indexes.0.values().map(|index| index.id).chain(head.apps).collect())
    }

    /// Sweeps what belongs to no shard: old indexes of apps, and stamps behind the horizon.
    /// Nothing says when these fell out of use, so their grace runs from when this node saw that.
    pub(super) async fn sweep_shared(&self) -> Outcome<()> {
        self.sweep_bundles().await?;
        let listed = self.objects.list(SHARED_FOLDER).await?;
        let head = self.objects.newest().await?;
        let used = self.used_by_all_shards(&head).await?;
        let unused = orphans(&head, None, listed, &used);
        let pages = self.objects.list(STAMP_FOLDER).await?;
        let expired = pages.into_iter().filter(|path| is_expired_stamp_page(&head, path));
        let due = {
            let (now, mut dues) = (self.options.now(), self.compactor.unused.lock());
            let end = now.plus(Duration::from_secs(self.options.in_force().grace_seconds));
            let with_due = |path| (dues.get(&path).copied().unwrap_or(end), path);
            let unused: Vec<_> = unused.into_iter().chain(expired).map(with_due).collect();
            *dues = unused.iter().map(|(due, path)| (path.clone(), *due)).collect();
            unused.into_iter().filter(|(due, _)| *due <= now).map(|(_, path)| path).collect()
        };
        self.objects.delete(due).await.map(drop)
    }

    /// Stops listing the damaged or missing objects that are sound again, or gone and not needed.
    pub async fn recheck_damage(&self) {
        for path in self.objects.recheck_damage().await {
            if self.is_needed(&path).await.is_ok_and(|is_needed| !is_needed) {
                self.objects.damage.forget(&path);
            }
        }
    }

    pub(super) async fn is_needed(&self, path: &Path) -> Outcome<bool> {
        let head = self.objects.newest().await?;
        let is_in = |folder: &str| path.prefix_matches(&folder.into());
        let used = match head.shard_ids().find(|shard| is_in(&shard_folder(*shard))) {
            Some(shard) => {
                let mut used = self.used_in_shard(&head, shard).await?;
                for other in head.sharing_folder_of(shard) {
                    used.extend(self.used_in_shard(&head, other).await?);
                }
                used
            }
            None if is_in(BUNDLE_FOLDER) => self.used_bundles(&head).await?,
            None if is_in(SHARED_FOLDER) => self.used_by_all_shards(&head).await?,
            None if is_in(STAMP_FOLDER) => return Ok(!is_expired_stamp_page(&head, path)),
            None => return Ok(is_in(APPS_FOLDER) || is_in(ERASURES_FOLDER)),
        };
        Ok(ObjectId::from_path(path).is_some_and(|id| used.contains(&id)))
    }
}

fn is_fenced(head: &Head, id: ObjectId) -> bool {
    id.born < head.fence || planted("sweep-without-the-fence")
}

fn orphans(
    head: &Head,
    shard: Option<ShardId>,
    mut listed: Vec<Path>,
    used: &FxHashSet<ObjectId>,
) -> Vec<Path> {
    let is_orphan = |id: ObjectId| !used.contains(&id) && is_fenced(head, id);
    listed.retain(|path| {
        let is_ours = |id: &ObjectId| {
            [Kind::Parquet, Kind::Manifest].iter().any(|kind| id.path(shard, *kind) == *path)
        };
        ObjectId::from_path(path).filter(is_ours).is_some_and(is_orphan)
    });
    listed
}

fn is_expired_stamp_page(head: &Head, path: &Path) -> bool {
    let first_kept = head.horizon.snapshot.0.saturating_sub(1) / STAMPS_IN_PAGE;
    let page = path.filename().and_then(|name| name.split('-').next()?.parse().ok());
    let is_ours = |page| [stamp_page_path(page), head.stamp_page(page)].contains(path);
    page.is_some_and(|page| page < first_kept && is_ours(page))
}
