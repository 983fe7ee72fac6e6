//! Folding offers into the next snapshot.
//!
//! This is where the lake's safety lies, together with the conditional put: a batch or a rewrite is
//! taken only on top of the very state that it was built on, and only if the sweep for orphans
//! can't have taken its files.

use super::{Batch, Offer, Rewrite, State};
use crate::manifest::{
    Apps, Directory, Erasing, Erasure, ErasureBatch, FreshPage, Group, Head, Held, Kind, Lineage,
    ObjectId, STAMPS_IN_PAGE, ShardHead, Since, Span, Stamp, Stored, oldest_bundle,
    short_stamp_page_path, stamp_page_path,
};
use bytes::Bytes;
use object_store::path::Path;
use rand::Rng;
use std::time::Duration;
use std::{ops::Range, sync::Arc};
use tidewater_model::lineage::{ClusterId, Heard, Sender};
use tidewater_model::planted::planted;
use tidewater_model::shipping::GroupNews;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, GroupId, NodeId, SnapshotId, TableId, Timestamp, Version, updates};

/// How long a writer has from naming an object to committing it.
pub const WRITER_TIME: Duration = Duration::from_secs(10 * 60);
/// More fresh files than this move out of `head`, so that a backlog doesn't slow commits.
const FRESH_IN_PAGE: usize = 128;
/// Far more than a lake makes, as each commit waits for the one before.
const MOST_COMMITS_A_SECOND: u64 = 1000;

/// The next snapshot, while it is being made.
pub struct Draft {
    pub head: Head,
    previous: State,
    apps: Arc<Apps>,
    stamp: Stamp,
    objects: Vec<(Path, Bytes)>,
    /// These come last, so that the same commit's batches and rewrites still fit.
    reshards: Vec<u32>,
}

impl Draft {
    pub fn after(previous: &State, now: Timestamp) -> Self {
        let mut head = Head::clone(&previous.head);
        let stamp = Stamp { time: now.max(head.stamp().time), ..head.stamp() };
        let mut objects = Vec::new();
        if head.stamps.len() as u64 == STAMPS_IN_PAGE {
            // All of these stamps are committed, so any rival writes the very same page.
            let page = (head.snapshot.0 - 1) / STAMPS_IN_PAGE;
            objects.push((stamp_page_path(page), std::mem::take(&mut head.stamps).encode()));
        }
        head.snapshot = head.snapshot.next();
        head.fence = head.fence.max(stamp.time.minus(WRITER_TIME));
        if head.scrub.to == Timestamp(0) {
            head.scrub.to = stamp.time;
        }
        let (apps, reshards) = (previous.apps.clone(), Vec::new());
        Self { head, previous: previous.clone(), apps, stamp, objects, reshards }
    }

    /// Names the lake's cluster if it has none, and gives a new lake its shards.
    pub fn found(&mut self, cluster: ClusterId, me: NodeId, shards: u32) {
        let lineage = || Lineage::of(cluster, &self.previous.head).into();
        self.head.lineage.get_or_insert_with(lineage);
        if self.head.shards.is_empty() {
            self.head.committer = me;
            self.head.shards =
                vec![ShardHead { ingester: me, ..ShardHead::default() }; shards as usize];
        }
    }

    /// Moves this snapshot past every id that can have followed those that were heard of.
    pub fn jump(&mut self, heard: &[Heard]) {
        let heard = heard.iter().copied().chain([self.previous.head.heard()]);
        let heard = heard.filter(|heard| heard.snapshot > SnapshotId(0));
        self.stamp.time =
            heard.clone().fold(self.stamp.time, |now, it| now.max(Timestamp(it.time.0 + 1)));
        let reach = |it: Heard| {
            it.snapshot.0 + MOST_COMMITS_A_SECOND * (self.stamp.time.since(it.time).as_secs() + 1)
        };
        let end =
            SnapshotId(heard.map(reach).max().unwrap_or(0).next_multiple_of(STAMPS_IN_PAGE) + 1);
        if !self.head.stamps.is_empty() {
            let path = short_stamp_page_path(self.previous.head.snapshot);
            self.objects.push((path, std::mem::take(&mut self.head.stamps).encode()));
        }
        let lineage = Arc::make_mut(self.head.lineage.as_mut().expect("it has been founded"));
        let start = std::mem::replace(&mut self.head.snapshot, end);
        lineage.skipped.push(start..end);
        lineage.short_pages_from.get_or_insert(start);
    }

    /// Makes a jump a reseed's, after which the lake owes nobody an earlier snapshot.
    pub fn reseed(&mut self, reused: Vec<Range<SnapshotId>>) {
        let lineage = Arc::make_mut(self.head.lineage.as_mut().expect("it has been founded"));
        lineage.reused.extend(reused.into_iter().filter(|ids| !ids.is_empty()));
        lineage.reseeded_at = self.stamp.time;
    }

    /// After a jump, any group may have had records that are now on neither side, from the time that
    /// it had vouched for or from `sound_to`. The loss of each of `serving` ends with its reseed.
    /// Any other group has ended since the store was copied, and so its loss ends now.
    pub fn open_losses(&mut self, serving: &[GroupId], sound_to: Timestamp) {
        serving.iter().for_each(|group| self.add_news(*group, GroupNews::Register));
        let live: Vec<_> = self.head.completeness().map(|(group, _)| group).collect();
        for group in live.into_iter().filter(|_| !planted("answer-lost-moments")) {
            self.add_news(group, GroupNews::Reseeding);
            let lineage = Arc::make_mut(self.head.lineage.as_mut().expect("it has been founded"));
            let open = lineage.open_loss(group).expect("a live group's loss has been opened");
            let times = &mut lineage.lost[open].1;
            times.start = times.start.min(sound_to);
            if !serving.contains(&group) {
                times.end = self.stamp.time;
            }
        }
    }

    pub fn add(&mut self, offer: &Offer) {
        // Its ingester hadn't heard of the rift. It has from now on, and leaves that sender out.
        let has_rift =
            |it| self.head.lineage.as_ref().is_some_and(|known| known.rift(it).is_some());
        if offer.senders.iter().any(has_rift) {
            return;
        }
        offer.senders.iter().for_each(|sender| self.add_sender(sender));
        for (version, logged) in &offer.versions {
            let time = self.first_open_time().max(*logged);
            self.add_version(version, time);
            if !version.rollout.as_ref().is_some_and(|it| it.is_staged()) {
                self.end_rollout(
                    version.app,
                    version.version,
                    time.max(version.rollout_changed_at()),
                );
            }
        }
        offer.batches.iter().for_each(|batch| self.add_batch(batch));
        offer.noted.iter().for_each(|noted| self.add_held(*noted));
        offer.groups.iter().for_each(|(group, news)| self.add_news(*group, *news));
        offer.rewrite.iter().for_each(|rewrite| self.add_rewrite(rewrite));
        offer.erasing.iter().for_each(|step| self.add_erasing(step));
        self.reshards.extend(offer.reshard);
        self.head.version = self.head.version.max(offer.finalize.unwrap_or_default());
        let from_here =
            updates::Since::new(self.head.version, (self.head.snapshot, self.stamp.time));
        self.head.declared_types_from = self.head.declared_types_from.or(from_here);
        let from_here =
            updates::Since::new(self.head.version, (self.head.snapshot, self.stamp.time));
        self.head.revised_types_from = self.head.revised_types_from.or(from_here);
        if let Some(scrub) = offer.scrub.as_deref().filter(|it| it.to > self.head.scrub.to) {
            self.head.scrub = scrub.clone();
        }
        if let Some(offered) = offer.horizon {
            let horizon = &mut self.head.horizon;
            horizon.snapshot = horizon.snapshot.max(offered.snapshot);
            horizon.time = horizon.time.max(offered.time);
        }
    }

    /// The new state, and the objects that must be stored before its `head` is.
    pub fn finish(mut self, rng: &mut impl Rng) -> (State, Vec<(Path, Bytes)>) {
        let mut new_id = || ObjectId::new(self.stamp.time, rng.random());
        for (owner, shard) in self.head.shard_ids().zip(&mut self.head.shards) {
            if shard.fresh.len() >= FRESH_IN_PAGE {
                let (id, fresh) = (new_id(), std::mem::take(&mut shard.fresh));
                let span = fresh.iter().map(|mixed| mixed.span).fold(fresh[0].span, Span::join);
                let totals = fresh.iter().map(|mixed| mixed.file.totals()).sum();
                shard.pages.push(FreshPage {
                    id,
                    span,
                    totals,
                    oldest_bundle: oldest_bundle(&fresh),
                });
                self.objects.push((id.path(Some(owner), Kind::Manifest), fresh.encode()));
            }
        }
        self.reshards.iter().for_each(|shards| self.head.split(*shards));
        if !Arc::ptr_eq(&self.apps, &self.previous.apps) {
            for (app, index) in &mut Arc::make_mut(&mut self.apps).0 {
                if self.previous.apps.0.get(app).is_none_or(|old| !Arc::ptr_eq(old, index)) {
                    Arc::make_mut(index).id = new_id();
                    self.objects.push((index.id.path(None, Kind::Manifest), index.encode()));
                }
            }
            let directory: Directory =
                self.apps.0.iter().map(|(app, index)| (*app, index.id)).collect();
            let id = new_id();
            self.head.apps = Some(id);
            self.objects.push((id.path(None, Kind::Manifest), directory.encode()));
        }
        self.head.note_unused_bundles(self.stamp.time);
        self.end_losses_of_the_retired();
        let slowest = self.head.completeness().map(|(_, time)| time).min();
        self.stamp.complete_to = self.stamp.complete_to.max(slowest.unwrap_or_default());
        self.head.stamps.push(self.stamp);
        self.head.updated_at = self.head.updated_at.min(self.stamp.time);
        (State { head: Arc::new(self.head), apps: self.apps }, self.objects)
    }

    /// No reseed comes for such a group, so its loss would have no end.
    fn end_losses_of_the_retired(&mut self) {
        let Some(lineage) = &mut self.head.lineage else { return };
        let retired = self.head.groups.iter().filter(|(_, group)| **group == Group::Retired);
        for (group, _) in retired {
            if let Some(open) = lineage.open_loss(*group) {
                Arc::make_mut(lineage).lost[open].1.end = self.stamp.time;
            }
        }
    }

    fn add_sender(&mut self, sender: &Sender) {
        if let Some(lineage) = &mut self.head.lineage {
            let standing = Arc::make_mut(lineage).standings.entry(sender.group).or_default();
            (standing.mark, standing.taken_at) = (standing.mark.max(sender.mark), self.stamp.time);
            Arc::make_mut(lineage).add_incarnation_of(sender);
        }
    }

    fn add_version(&mut self, version: &Arc<StoredVersion>, time: Timestamp) {
        let known = self.apps.0.get(&version.app).map_or(&[][..], |index| &index.versions);
        let Some(place) = (version.version.0 as usize).checked_sub(1) else { return };
        if place > known.len() || known.get(place).is_some_and(|since| since.time <= time) {
            return;
        }
        // One that differs from a lost history's version could not be read.
        let digest = self.apps.0.get(&version.app).and_then(|index| index.digest);
        if place == known.len() && version.base.is_some() && version.base != digest {
            return;
        }
        // A group that was away may have missed the end of the rollout before.
        if !version.withdraws {
            self.end_rollout(version.app, Version(place as u32), time);
        }
        let index = Arc::make_mut(Arc::make_mut(&mut self.apps).0.entry(version.app).or_default());
        match index.versions.get_mut(place) {
            Some(since) => since.time = time,
            None => {
                index.name.clone_from(&version.app_name);
                index.versions.push(Since { snapshot: self.head.snapshot, time });
                index.restated.extend(version.restated.iter().map(|it| (version.version, *it)));
                let has_stage = version.rollout.as_ref().is_some_and(|it| it.stage.is_some());
                index.staged.extend(has_stage.then_some((version.version, None)));
                let first = version.withdrawn_release().unwrap_or(version.version);
                index.withdrawn.extend((first.0..version.version.0).map(Version));
                self.objects.extend(index.keep(version.clone()));
            }
        }
    }

    /// Does nothing unless the version is in its stage.
    fn end_rollout(&mut self, app: AppId, version: Version, time: Timestamp) {
        if self.apps.0.get(&app).is_some_and(|index| index.in_stage() == Some(version)) {
            let index = Arc::make_mut(Arc::make_mut(&mut self.apps).0.entry(app).or_default());
            index.staged.insert(version, Some(Since { snapshot: self.head.snapshot, time }));
        }
    }

    fn add_batch(&mut self, batch: &Batch) {
        let (snapshot, fence) = (self.head.snapshot, self.head.fence);
        let place = batch.shard.place_in(&self.head.shards);
        let by_number = || planted("take-a-parents-batch").then_some(batch.shard.number as usize);
        let Some(place) = place.or_else(by_number) else { return };
        let shard = &mut self.head.shards[place];
        let id = batch.written.fresh.file.id;
        let stale = shard.mark != batch.built_on && !planted("take-stale-offer");
        if stale || (id.born < fence && !planted("ignore-the-fence")) {
            return;
        }
        shard.mark = Some(id.object());
        // Parts may be older than the fence, as their pins have kept them.
        let files = || batch.parts.iter().chain([&batch.written]);
        for mut fresh in files().map(|written| written.fresh.clone()) {
            (fresh.span.first, fresh.span.last) = (snapshot, snapshot);
            shard.fresh.push(fresh);
        }
        for &(app, table, held, time) in files().flat_map(|written| &written.held) {
            self.add_held((app, table, held, Since { snapshot, time }));
        }
    }

    fn add_held(&mut self, (app, table, held, since): (AppId, TableId, Held, Since)) {
        let known = self.apps.0.get(&app).and_then(|index| index.held.get(&(table, held))).copied();
        let since = known.map_or(since, |known| known.earliest(since));
        if known != Some(since) {
            let index = Arc::make_mut(Arc::make_mut(&mut self.apps).0.entry(app).or_default());
            index.held.insert((table, held), since);
        }
    }

    fn add_hold(&mut self, news: updates::Since<3, (AppId, Version)>) {
        let (app, version) = *news;
        let known = self.apps.0.get(&app).and_then(|index| index.held_back.as_deref());
        let mut all = known.cloned().unwrap_or_default();
        let since = Since { snapshot: self.head.snapshot, time: self.first_open_time() };
        if all.insert(version, since).is_none() {
            let index = Arc::make_mut(Arc::make_mut(&mut self.apps).0.entry(app).or_default());
            index.held_back = Some(news.map(|_| all));
        }
    }

    /// What has been answered about a time that is complete must stay true.
    fn first_open_time(&self) -> Timestamp {
        self.stamp.complete_to.plus(Duration::from_micros(1))
    }

    fn add_news(&mut self, id: GroupId, news: GroupNews) {
        if let GroupNews::HeldBack(news) = news {
            return self.add_hold(news);
        }
        let Stamp { time: registered, complete_to } = self.stamp;
        let group = self.head.groups.entry(id).or_insert(Group::Live { registered, complete_to });
        match (news, &mut *group) {
            (GroupNews::CompleteTo(time), Group::Live { complete_to, .. }) => {
                *complete_to = time.max(*complete_to);
            }
            (GroupNews::Retire, _) => *group = Group::Retired,
            _ => {}
        }
        let (group, Some(lineage)) = (*group, &mut self.head.lineage) else { return };
        let open = lineage.open_loss(id);
        match (news, group, open) {
            (GroupNews::Retire | GroupNews::WriteOff, ..) => {
                _ = Arc::make_mut(lineage).fenced.insert(id)
            }
            (GroupNews::Reseeding, Group::Live { complete_to, .. }, None) => {
                Arc::make_mut(lineage).lost.push((id, complete_to..Lineage::NEVER));
            }
            (GroupNews::Reseeded(end), _, Some(open)) => {
                Arc::make_mut(lineage).lost[open].1.end = end;
                // Whatever the clocks say, what the group ships from now on comes after its loss.
                self.stamp.time = self.stamp.time.max(end);
            }
            (GroupNews::GivenUp(db), ..) => {
                Arc::make_mut(lineage).given_up.entry(db).or_insert(self.head.snapshot);
            }
            _ => {}
        }
    }

    fn add_erasing(&mut self, step: &Erasing) {
        let (Head { erasures, snapshot, fence, .. }, time) = (&mut self.head, self.stamp.time);
        match step {
            Erasing::Hide(databases) | Erasing::End(databases) => {
                let (snapshot, has_ended) = (*snapshot, matches!(step, Erasing::End(_)));
                let new = databases.iter().map(|&db| Erasure { db, snapshot, time, has_ended });
                self.objects.extend(new.filter_map(|erasure| erasures.add(erasure)));
            }
            &Erasing::Begin(to) if !erasures.is_purging() && erasures.batch.to < to => {
                erasures.batch = ErasureBatch { to: to.min(erasures.last()), began: time };
            }
            &Erasing::Cleared(to) if to == erasures.batch.to => {
                (erasures.cleared_to, erasures.held) = (to, None);
            }
            Erasing::ClearedBut(step) if step.0 == erasures.batch.to => {
                (erasures.cleared_to, erasures.held) = (step.0, Some(step.clone().map(|it| it.1)));
            }
            Erasing::Fence(wanted) => *fence = time.min(*wanted).max(*fence),
            Erasing::Begin(_) | Erasing::Cleared(_) | Erasing::ClearedBut(_) => {}
        }
    }

    fn add_rewrite(&mut self, rewrite: &Rewrite) {
        let fence = self.head.fence;
        let Some(place) = rewrite.shard.place_in(&self.head.shards) else { return };
        let shard = &mut self.head.shards[place];
        if shard.manifest != rewrite.built_on || rewrite.born < fence {
            return;
        }
        shard.manifest = Some(rewrite.manifest);
        shard.taken_to = rewrite.taken_to;
        shard.totals = rewrite.totals;
        shard.pages.retain(|page| page.span.last > rewrite.taken_to);
        shard.fresh.retain(|mixed| mixed.span.last > rewrite.taken_to);
    }
}
