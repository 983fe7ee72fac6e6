//! Changing a shard's manifest, and committing the change.
//!
//! An edit names what it replaces. It is applied to the manifest of the moment, and is void if any
//! of that has gone. So jobs of one shard may overlap, on one node or on several.

use super::archive::split_off_archive;
use super::policy::Task;
use super::purge::LanePurge;
use crate::manifest::{
    Archive, File, Head, Kind, Lane, LaneFiles, Mixed, ObjectId, Replaced, Run, ShardHead,
    ShardManifest, Underway,
};
use crate::objects::Outcome;
use crate::protocol::{Offer, Rewrite};
use crate::{Horizon, Lake};
use futures::future::join_all;
use object_store::path::Path;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::planted::planted;
use tidewater_model::{Code, ShardId, SnapshotId, Timestamp};

const ATTEMPTS: usize = 5;
/// More replaced objects than this are left listed in an old manifest. Copying a whole grace's worth
/// into each new one, which is itself kept for that long, would take room by the square.
const MOST_REPLACED: usize = 256;

pub(super) enum Edit {
    Shred(Shredded),
    /// Of different lanes. Each is applied if it still fits.
    Lanes(Vec<(Lane, LaneEdit)>),
    /// Shared files, each with what is left of it.
    PurgeLayers(BTreeMap<ObjectId, Option<Mixed>>),
}

/// The newest layers and the next fresh files, rewritten as runs and a new layer.
pub(super) struct Shredded {
    pub taken_from: SnapshotId,
    pub taken_to: SnapshotId,
    /// The files of all the layers that the job found, and how many of the layers it leaves.
    pub shared: Vec<ObjectId>,
    pub kept: usize,
    pub replaced_fresh: Vec<ObjectId>,
    pub runs: Vec<(Lane, Run)>,
    pub layer: Vec<Mixed>,
}

#[derive(Clone)]
pub(super) enum LaneEdit {
    Expire(SnapshotId),
    Thin(SnapshotId),
    Base(Run),
    Replace {
        old: Vec<Run>,
        new: Vec<Run>,
    },
    /// Each file has the rows of the one with that id, and takes its place.
    Renew(Vec<(ObjectId, File)>),
    Purge(LanePurge),
    /// Void once the lane has been purged further than this, since it may bring erased rows back.
    UnlessPurged(SnapshotId, Box<Self>),
    Begin(Underway),
    Step {
        job: u64,
        step: usize,
        made: Vec<Run>,
    },
    /// Without an edit that fits, the job's files are given up.
    End {
        job: u64,
        edit: Option<Box<Self>>,
    },
}

impl LaneEdit {
    /// `None` if it no longer fits.
    pub fn apply(&self, lane: &mut LaneFiles, horizon: Horizon) -> Option<()> {
        let base_at = |snapshot| lane.bases.binary_search_by_key(&snapshot, |base| base.span.last);
        let floor = lane.expired.unwrap_or_default();
        match self {
            Self::Expire(snapshot) => {
                let serves = |place: &usize| lane.bases[*place].span.within(horizon.cut());
                lane.bases.drain(..base_at(*snapshot).ok().filter(serves)?);
                let dropped = lane.runs.extract_if(.., |run| run.span.last <= *snapshot);
                let time = dropped.map(|run| run.span.latest).fold(floor.time, Timestamp::max);
                lane.expired = Some(Horizon { snapshot: *snapshot, time });
            }
            Self::Thin(snapshot) if *snapshot <= floor.snapshot => return None,
            Self::Thin(snapshot) => drop(lane.bases.remove(base_at(*snapshot).ok()?)),
            Self::Base(base) => {
                let snapshot = base.span.last;
                let straddles = |run: &Run| run.span.first <= snapshot && snapshot < run.span.last;
                match base_at(snapshot) {
                    _ if snapshot < floor.snapshot || lane.runs.iter().any(straddles) => {
                        return None;
                    }
                    // The oldest base must go on serving every cut within the horizon.
                    Ok(_) if snapshot == floor.snapshot && !base.span.within(horizon.cut()) => {
                        return None;
                    }
                    Ok(place) => lane.bases[place] = base.clone(),
                    Err(place) => lane.bases.insert(place, base.clone()),
                }
            }
            Self::Replace { old, new } => {
                let span = old[0].span.first..old[old.len() - 1].span.last;
                let inside = |base: &Run| span.contains(&base.span.last);
                let start = lane.runs.windows(old.len()).position(|runs| runs == old)?;
                if lane.bases.iter().any(inside) {
                    return None;
                }
                let new = new.iter().filter(|run| !run.files.is_empty());
                lane.runs.splice(start..start + old.len(), new.cloned());
            }
            Self::Renew(renewed) => {
                for (old, new) in renewed {
                    let runs = lane.bases.iter_mut().chain(&mut lane.runs);
                    *runs.flat_map(|run| &mut run.files).find(|it| it.id == *old)? = new.clone();
                }
            }
            Self::Purge(purge) => purge.apply(lane),
            Self::UnlessPurged(to, _) if lane.purged_to > *to => return None,
            Self::UnlessPurged(_, edit) => return edit.apply(lane, horizon),
            Self::Begin(job) if lane.underway.is_some() || Task::of(job, lane).is_none() => {
                return None;
            }
            Self::Begin(job) => lane.underway = Some(job.clone()),
            Self::Step { job, step, made } => {
                let step = &mut lane.underway.as_mut().filter(|it| it.id == *job)?.steps[*step];
                step.made = step.made.is_empty().then(|| made.clone())?;
            }
            Self::End { job, edit } => {
                lane.underway.take_if(|it| it.id == *job)?;
                edit.as_ref().and_then(|edit| edit.apply(lane, horizon));
            }
        }
        if lane.underway.as_ref().is_some_and(|job| Task::of(job, lane).is_none()) {
            lane.underway = None;
        }
        Some(())
    }

    fn new_files(&self) -> Vec<&File> {
        match self {
            Self::Base(run) => run.files.iter().collect(),
            Self::Replace { new, .. } | Self::Step { made: new, .. } => {
                new.iter().flat_map(|run| &run.files).collect()
            }
            Self::Renew(files) => files.iter().map(|(_, new)| new).collect(),
            Self::Purge(purge) => purge.replaced.values().flatten().collect(),
            Self::UnlessPurged(_, edit) => edit.new_files(),
            Self::Expire(_) | Self::Thin(_) | Self::Begin(_) | Self::End { .. } => Vec::new(),
        }
    }
}

impl Edit {
    fn new_files(&self) -> Vec<ObjectId> {
        match self {
            Self::Shred(Shredded { runs, layer, .. }) => {
                let shared = layer.iter().map(|mixed| &mixed.file);
                runs.iter().flat_map(|(_, run)| &run.files).chain(shared).map(|it| it.id).collect()
            }
            Self::PurgeLayers(replaced) => {
                replaced.values().flatten().map(|it| it.file.id).collect()
            }
            Self::Lanes(edits) => {
                edits.iter().flat_map(|(_, edit)| edit.new_files()).map(|it| it.id).collect()
            }
        }
    }
}

/// A shard's next manifest.
struct Revision {
    manifest: ShardManifest,
    taken_to: SnapshotId,
    new_archives: Vec<(ObjectId, LaneFiles)>,
    now: Timestamp,
    /// Our own readers plan again when they miss a file, but a backup can't.
    grace: Duration,
}

impl Lake {
    /// An id for an object that is about to be written.
    pub(crate) fn new_id(&self) -> ObjectId {
        let born = self.options.now().max(self.objects.latest().stamp().time);
        ObjectId::new(born, rand::random())
    }

    pub(crate) async fn manifest(
        &self,
        head: &Head,
        shard: ShardId,
    ) -> Outcome<Arc<ShardManifest>> {
        self.objects.manifest(Some(shard), head.shard(shard)?.manifest).await
    }

    /// A lane's files together with its archive's.
    pub(crate) async fn whole_lane(
        &self,
        shard: ShardId,
        recent: &LaneFiles,
    ) -> Outcome<LaneFiles> {
        let id = recent.archive.as_ref().map(|archive| archive.id);
        let archive: Arc<LaneFiles> = self.objects.manifest(Some(shard), id).await?;
        Ok(LaneFiles {
            bases: [&archive.bases[..], &recent.bases].concat(),
            runs: [&archive.runs[..], &recent.runs].concat(),
            expired: recent.expired,
            archive: None,
            underway: recent.underway.clone(),
            purged_to: recent.purged_to,
        })
    }

    /// Says whether the edit is known to be committed. If not, the sweep finds its files.
    pub(super) async fn commit_edit(&self, shard: ShardId, edit: Edit) -> Outcome<bool> {
        let jobs = self.compactor.jobs_of(shard);
        let _turn = jobs.edit.lock().await;
        for attempt in 0..ATTEMPTS {
            let head = self.objects.newest().await?;
            let (id, built_on) = (self.new_id(), head.shard(shard)?.manifest);
            let born = edit.new_files().iter().map(|new| new.born).fold(id.born, Timestamp::min);
            let revision = self.revise(&head, shard, &edit).await?.filter(|_| born >= head.fence);
            let Some(Revision { manifest, taken_to, new_archives, .. }) = revision else {
                return Ok(false);
            };
            let rewrite = Rewrite {
                shard,
                built_on,
                manifest: id,
                born,
                taken_to,
                totals: manifest.totals(),
            };
            let manifests = Vec::from_iter(new_archives.iter().map(|(id, _)| *id).chain([id]));
            let put = |(id, archive)| self.objects.put_manifest(shard, id, archive);
            let archives = join_all(new_archives.into_iter().map(put));
            let (archives, put) =
                futures::join!(archives, self.objects.put_manifest(shard, id, manifest));
            let files = edit.new_files().into_iter().map(|id| id.path(Some(shard), Kind::Parquet));
            let new = files.chain(manifests.iter().map(|id| id.path(Some(shard), Kind::Manifest)));
            if let Some(fault) = archives.into_iter().chain([put]).find_map(Result::err) {
                // In any later attempt, the files have been offered.
                if attempt == 0 {
                    self.objects.delete(new.collect()).await?;
                }
                return Err(fault);
            }
            if let Some(committed) = self.offer_rewrite(rewrite, new.collect()).await? {
                return Ok(committed);
            }
        }
        Ok(false)
    }

    /// `None` if another came first, and this one was certainly never committed. Only then may its
    /// edit be applied anew: a base that was committed could have been thinned and deleted since.
    async fn offer_rewrite(&self, rewrite: Rewrite, new: Vec<Path>) -> Outcome<Option<bool>> {
        for attempt in 0..ATTEMPTS {
            let missing = self.objects.missing(new.clone()).await?;
            if !missing.is_empty() && !planted("apply-an-edit-twice") {
                return Ok(Some(false));
            }
            let offer = Offer { rewrite: Some(rewrite.clone()), ..Offer::default() };
            let Some(bulletin) = self.offer(self.objects.latest().committer, offer).await else {
                tokio::time::sleep(super::LOOK_TIME).await;
                self.objects.newest().await?;
                continue;
            };
            self.objects.at_least(bulletin.snapshot).await?;
            let manifest = bulletin.shard(rewrite.shard).and_then(|news| news.manifest);
            let committed = manifest == Some(rewrite.manifest);
            let is_certain = attempt == 0 || planted("apply-an-edit-twice");
            return Ok((committed || !is_certain).then_some(committed));
        }
        Err(Code::Unavailable.error("the lake's committer is not answering: try again").into())
    }

    async fn revise(&self, head: &Head, shard: ShardId, edit: &Edit) -> Outcome<Option<Revision>> {
        let state = head.shard(shard)?;
        let mut manifest = ShardManifest::clone(&*self.manifest(head, shard).await?);
        let deleted = self.compactor.jobs_of(shard).deleted.lock().clone();
        manifest.replaced.retain(|object| !deleted.contains(&object.id));
        let (now, grace) =
            (self.options.now(), Duration::from_secs(self.options.in_force().grace_seconds));
        let mut revision =
            Revision { manifest, taken_to: state.taken_to, new_archives: Vec::new(), now, grace };
        revision.discard_manifest(state.manifest);
        let applied = match edit {
            Edit::Shred(shredded) => revision.shred(state, shredded),
            Edit::PurgeLayers(replaced) => revision.purge_layers(replaced),
            Edit::Lanes(edits) => {
                let mut any = false;
                for (lane, edit) in edits {
                    any |=
                        self.revise_lane(head.horizon, shard, *lane, edit, &mut revision).await?;
                }
                any
            }
        };
        Ok(applied.then_some(revision))
    }

    async fn revise_lane(
        &self,
        horizon: Horizon,
        shard: ShardId,
        lane: Lane,
        edit: &LaneEdit,
        revision: &mut Revision,
    ) -> Outcome<bool> {
        let Some(recent) = revision.manifest.lanes.get_mut(&lane) else { return Ok(false) };
        let mut files = self.whole_lane(shard, recent).await?;
        let before: BTreeSet<_> = files.files().map(|file| file.id).collect();
        if edit.apply(&mut files, horizon).is_none() {
            return Ok(false);
        }
        let after = files.files().map(|file| file.id).collect();

        let old = recent.archive.as_ref().map(|archive| archive.id);
        if let Some(settled) =
            split_off_archive(&mut files, self.options.archive_runs, revision.now)
        {
            let unchanged = *self.objects.manifest::<LaneFiles>(Some(shard), old).await? == settled;
            let id = old.filter(|_| unchanged).unwrap_or_else(|| self.new_id());
            files.archive = Some(Archive::of(id, &settled));
            if !unchanged {
                revision.new_archives.push((id, settled));
            }
        }
        let new = files.archive.as_ref().map(|archive| archive.id);
        *recent = files;
        let grace = if matches!(lane, Lane::Table(..)) {
            self.options.public_grace.max(revision.grace)
        } else {
            revision.grace
        };
        revision.discard(before.difference(&after).copied(), Kind::Parquet, grace);
        revision.discard(old.filter(|_| old != new), Kind::Manifest, revision.grace);
        Ok(true)
    }
}

impl Revision {
    fn discard(&mut self, ids: impl IntoIterator<Item = ObjectId>, kind: Kind, grace: Duration) {
        let due = self.now.plus(grace);
        // The shard whose file comes first in a bundle deletes it for all.
        let ids = ids.into_iter().filter(|id| id.offset.is_none_or(|offset| offset == 0));
        self.manifest.replaced.extend(ids.map(|id| Replaced { id, kind, due }));
    }

    /// With their spares. The sweep finds any that this misses.
    fn discard_shared(&mut self, ids: Vec<ObjectId>) {
        let spares = ids.iter().filter(|id| id.may_have_spare(self.now)).map(|id| id.spare());
        // The spares go first, since a file that is gone while its spare is there counts as lost.
        let spares = Vec::from_iter(spares);
        self.discard(spares.into_iter().chain(ids), Kind::Parquet, self.grace);
    }

    /// The manifest that this one starts as a copy of.
    fn discard_manifest(&mut self, id: Option<ObjectId>) {
        match id.filter(|_| self.manifest.listed().count() > MOST_REPLACED) {
            Some(id) => {
                let dues = self.manifest.listed().map(|object| object.due);
                let due = dues.fold(self.now.plus(self.grace), Timestamp::max);
                self.manifest.replaced.retain(|object| object.kind == Kind::Listing);
                self.manifest.replaced.push(Replaced { id, kind: Kind::Listing, due });
            }
            None => self.discard(id, Kind::Manifest, self.grace),
        }
    }

    fn purge_layers(&mut self, replaced: &BTreeMap<ObjectId, Option<Mixed>>) -> bool {
        let layers = &mut self.manifest.layers;
        if !replaced.keys().all(|id| layers.iter().flatten().any(|it| it.file.id == *id)) {
            return false;
        }
        for layer in layers.iter_mut() {
            let left = |it: Mixed| replaced.get(&it.file.id).cloned().unwrap_or(Some(it));
            *layer = std::mem::take(layer).into_iter().filter_map(left).collect();
        }
        layers.retain(|layer| !layer.is_empty());
        // Only a lane's mark can say that the layers are clean, so there must be a lane.
        self.manifest.lanes.entry(Lane::Log).or_default();
        self.discard_shared(replaced.keys().copied().collect());
        true
    }

    fn shred(&mut self, state: &ShardHead, edit: &Shredded) -> bool {
        let shared = Vec::from_iter(self.manifest.shared_files().map(|mixed| mixed.file.id));
        if (state.taken_to, &shared) != (edit.taken_from, &edit.shared) {
            return false;
        }
        // An inherited file may have had no rows of this shard.
        for (lane, run) in edit.runs.iter().filter(|(_, run)| !run.files.is_empty()) {
            self.manifest.lanes.entry(*lane).or_default().runs.push(run.clone());
        }
        let taken = self.manifest.layers.split_off(edit.kept).into_iter().flatten();
        let quiet = taken.chain(self.manifest.quiet.take()).map(|mixed| mixed.file.id).collect();
        self.manifest.layers.extend((!edit.layer.is_empty()).then(|| edit.layer.clone()));
        self.taken_to = edit.taken_to;
        self.discard(edit.replaced_fresh.iter().copied(), Kind::Parquet, self.grace);
        self.discard_shared(quiet);
        let pages = state.pages.iter().filter(|page| page.span.last <= edit.taken_to);
        self.discard(pages.map(|page| page.id), Kind::Manifest, self.grace);
        true
    }
}
