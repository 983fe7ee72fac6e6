//! Changing a shard's manifest, and committing the change.
//!
//! An edit names what it replaces. It is applied to the manifest of the moment, and is void if any
//! of that has gone. So jobs of one shard may overlap, on one node or on several.

use crate::manifest::{
    Archive, Head, Kind, Lane, LaneFiles, Mixed, ObjectId, Run, ShardHead, ShardManifest,
};
use crate::objects::Outcome;
use crate::protocol::{Offer, Rewrite};
use crate::{Horizon, Lake};
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::{Code, ShardId, SnapshotId, Timestamp};

const ATTEMPTS: usize = 5;

pub(super) enum Edit {
    Shred(Shredded),
    Lane(Lane, LaneEdit),
}

/// The quiet file and the next fresh files, rewritten as runs and a new quiet file.
pub(super) struct Shredded {
    pub taken_from: SnapshotId,
    pub taken_to: SnapshotId,
    pub replaced_quiet: Option<ObjectId>,
    pub replaced_fresh: Vec<ObjectId>,
    pub runs: Vec<(Lane, Run)>,
    pub quiet: Option<Mixed>,
}

pub(super) enum LaneEdit {
    Expire(SnapshotId),
    Thin(SnapshotId),
    Base(Run),
    Merge { old: Vec<Run>, new: Run },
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
            Self::Merge { old, new } => {
                let inside = |base: &Run| (new.span.first..new.span.last).contains(&base.span.last);
                let start = lane.runs.windows(old.len()).position(|runs| runs == old)?;
                if lane.bases.iter().any(inside) {
                    return None;
                }
                lane.runs.splice(start..start + old.len(), [new.clone()]);
            }
        }
        Some(())
    }
}

impl Edit {
    fn new_objects(&self) -> Vec<ObjectId> {
        let ids = |run: &Run| run.files.iter().map(|file| file.id).collect::<Vec<_>>();
        match self {
            Self::Shred(Shredded { runs, quiet, .. }) => {
                let quiet = quiet.iter().map(|quiet| quiet.file.id);
                runs.iter().flat_map(|(_, run)| ids(run)).chain(quiet).collect()
            }
            Self::Lane(_, LaneEdit::Base(run) | LaneEdit::Merge { new: run, .. }) => ids(run),
            Self::Lane(..) => Vec::new(),
        }
    }
}

/// A shard's next manifest, and the objects that it no longer needs.
struct Revision {
    manifest: ShardManifest,
    taken_to: SnapshotId,
    replaced: Vec<(ObjectId, Kind)>,
    /// Those that outside engines may be reading.
    replaced_public: Vec<ObjectId>,
}

impl Lake {
    /// An id for an object that is about to be written.
    pub(super) fn new_id(&self) -> ObjectId {
        let born = self.options.now().max(self.objects.latest().stamp().time);
        ObjectId { born, nonce: rand::random() }
    }

    pub(super) async fn manifest(
        &self,
        head: &Head,
        shard: ShardId,
    ) -> Outcome<Arc<ShardManifest>> {
        self.objects.manifest(Some(shard), head.shards[shard.0 as usize].manifest).await
    }

    /// A lane's files together with its archive's.
    pub(super) async fn whole_lane(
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
        })
    }

    /// Says whether the edit was committed. What it replaced is then deleted after its grace. In
    /// any other case nothing is deleted: the sweep finds whichever files were left out.
    pub(super) async fn commit_edit(&self, shard: ShardId, edit: Edit) -> Outcome<bool> {
        let locks = self.compactor.locks(shard);
        let _turn = locks.edit.lock().await;
        for _ in 0..ATTEMPTS {
            let head = self.objects.newest().await?;
            let (id, built_on) = (self.new_id(), head.shards[shard.0 as usize].manifest);
            let born = edit.new_objects().iter().map(|new| new.born).fold(id.born, Timestamp::min);
            let revision = self.revise(&head, shard, &edit).await?.filter(|_| born >= head.fence);
            let Some(Revision { manifest, taken_to, replaced, replaced_public }) = revision else {
                return Ok(false);
            };
            let rewrite =
                Rewrite { shard, built_on, manifest: id, born, taken_to, stock: manifest.stock() };
            self.objects.put_manifest(shard, id, manifest).await?;
            let offer = Offer { rewrite: Some(rewrite), ..Offer::default() };
            match self.offer(head.committer, offer).await {
                Some(bulletin) if bulletin.shards[shard.0 as usize].manifest == Some(id) => {
                    let old = replaced.into_iter().chain(built_on.map(|id| (id, Kind::Manifest)));
                    self.discard(old.map(|(id, kind)| id.path(Some(shard), kind)), false);
                    self.discard(
                        replaced_public.iter().map(|id| id.path(Some(shard), Kind::Parquet)),
                        true,
                    );
                    return self.objects.at_least(bulletin.snapshot).await.map(|_| true);
                }
                Some(_) => {}
                None => tokio::time::sleep(super::LOOK_TIME).await,
            }
        }
        Err(Code::Unavailable.error("the lake's committer is not answering: try again").into())
    }

    async fn revise(&self, head: &Head, shard: ShardId, edit: &Edit) -> Outcome<Option<Revision>> {
        let state = &head.shards[shard.0 as usize];
        let manifest = ShardManifest::clone(&*self.manifest(head, shard).await?);
        let (replaced, replaced_public) = Default::default();
        let mut revision =
            Revision { manifest, taken_to: state.taken_to, replaced, replaced_public };
        let applied = match edit {
            Edit::Shred(shredded) => revision.shred(state, shredded),
            Edit::Lane(lane, edit) => {
                self.revise_lane(head.horizon, shard, *lane, edit, &mut revision).await?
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
        match lane {
            Lane::Table(..) => revision.replaced_public.extend(before.difference(&after)),
            _ => revision.replaced.extend(before.difference(&after).map(|id| (*id, Kind::Parquet))),
        }

        let old = recent.archive.as_ref().map(|archive| archive.id);
        if let Some(settled) = split_off_settled(&mut files, self.options.archive_runs) {
            let unchanged = *self.objects.manifest::<LaneFiles>(Some(shard), old).await? == settled;
            let id = old.filter(|_| unchanged).unwrap_or_else(|| self.new_id());
            files.archive = Some(Archive { id, stock: settled.stock() });
            if !unchanged {
                self.objects.put_manifest(shard, id, settled).await?;
            }
        }
        let new = files.archive.as_ref().map(|archive| archive.id);
        revision.replaced.extend(old.filter(|_| old != new).map(|id| (id, Kind::Manifest)));
        *recent = files;
        Ok(true)
    }
}

impl Revision {
    fn shred(&mut self, state: &ShardHead, edit: &Shredded) -> bool {
        let quiet = self.manifest.quiet.as_ref().map(|quiet| quiet.file.id);
        if (state.taken_to, quiet) != (edit.taken_from, edit.replaced_quiet) {
            return false;
        }
        for (lane, run) in &edit.runs {
            self.manifest.lanes.entry(*lane).or_default().runs.push(run.clone());
        }
        (self.manifest.quiet, self.taken_to) = (edit.quiet.clone(), edit.taken_to);
        let files = edit.replaced_fresh.iter().copied().chain(quiet);
        self.replaced.extend(files.map(|id| (id, Kind::Parquet)));
        let pages = state.pages.iter().filter(|page| page.span.last <= edit.taken_to);
        self.replaced.extend(pages.map(|page| (page.id, Kind::Manifest)));
        true
    }
}

/// Takes out what comes before the last base but one, if that is at least `least` entries.
fn split_off_settled(files: &mut LaneFiles, least: usize) -> Option<LaneFiles> {
    let bases = files.bases.len().checked_sub(2)?;
    let runs = files.runs_between(SnapshotId(0), files.bases[bases].span.last).len();
    (bases + runs >= least.max(1)).then(|| LaneFiles {
        bases: files.bases.drain(..bases).collect(),
        runs: files.runs.drain(..runs).collect(),
        ..LaneFiles::default()
    })
}
