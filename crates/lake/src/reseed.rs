//! The lake's part in joining parted histories, and in refusing the moments that were lost.

use crate::files::log;
use crate::manifest::{APPS_FOLDER, HEAD_PATH, Head, Lane, Lineage, SHARDS_FOLDER, SHARED_FOLDER};
use crate::objects::{CONCURRENCY, Objects, Outcome};
use crate::protocol::{Commit, Condition, Draft, Offer, State, Trouble};
use crate::read::database::{STORED_ROW, stored_rows};
use crate::read::scan::read;
use crate::read::view::{first_snapshot, stamp_of};
use crate::{Cut, Database, Lake, LoggedRecord, Rows};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::{ops::Range, sync::Arc};
use tidewater_model::changes::Changes;
use tidewater_model::lineage::{Heard, Sender};
use tidewater_model::record::{Event, Record};
use tidewater_model::shipping::{GroupNews, Part, Shipment};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, Code, DbId, Error, GroupId, Result, SnapshotId, Timestamp, Version};

const STORED_CACHE_BYTES: u64 = 128 << 20;
const VERSIONS_AT_ONCE: usize = 64;

impl Lake {
    /// The lake as the store has it now, even if that is behind. It shares no cache with this one,
    /// and is only for reading.
    pub async fn as_stored(&self) -> Result<(Self, Arc<Head>)> {
        self.stored_as(self.objects.is_inherited.load(Relaxed)).await
    }

    pub(crate) async fn stored_as(&self, is_inherited: bool) -> Result<(Self, Arc<Head>)> {
        let objects = Objects::new(self.store().clone(), STORED_CACHE_BYTES, self.net.cluster());
        objects.verdict.send_replace(Some(Ok(())));
        objects.is_inherited.store(is_inherited, Relaxed);
        let head = objects.newest().await?;
        Ok((Self { objects: Arc::new(objects), ..self.clone() }, head))
    }

    /// On an operator's word, takes a lake that names no cluster for this one's backup. Only a
    /// cluster that has never had a lake may. Says whether it did.
    pub async fn adopt(&self) -> Result<bool> {
        let is_unnamed = self.objects.read_head().await?.is_some_and(|it| it.0.is_unnamed());
        if !is_unnamed
            || self.objects.is_inherited.load(Relaxed)
            || self.heard_by_edges().await != Heard::default()
        {
            return Ok(false);
        }
        self.resume_from(self.stored_as(true).await?.0, &[], None).await.map(|()| true)
    }

    /// On an operator's word, deletes a `head` of this cluster's that names files, in a store that has
    /// none at all. The store is then simply empty. Says whether it did.
    pub async fn delete_lone_head(&self) -> Result<bool> {
        // One that is damaged, or not this cluster's, is reported elsewhere.
        let head = self.objects.read_head().await.ok().flatten().map(|(head, _)| head);
        let head = head.filter(|head| self.objects.check_owner(head).is_ok());
        if head.is_none_or(|head| head.shards.iter().all(|shard| shard.mark.is_none())) {
            return Ok(false);
        }
        for folder in [APPS_FOLDER, SHARED_FOLDER, SHARDS_FOLDER] {
            if !self.objects.list(folder).await?.is_empty() {
                return Ok(false);
            }
        }
        tracing::warn!("the store has lost all that its `head` names, so that is deleted");
        Ok(self.objects.delete(vec![HEAD_PATH.into()]).await?.is_empty())
    }

    /// Whether the store lacks what the cluster has heard of.
    pub async fn is_behind(&self) -> Result<bool> {
        Ok(self.stored_if_behind().await?.is_some())
    }

    async fn stored_if_behind(&self) -> Result<Option<Self>> {
        let (seen, edges) = (self.objects.latest().heard(), self.heard_by_edges().await);
        let (stored, head) = self.as_stored().await?;
        // A node that has stalled may not have heard that another has resumed the lake.
        let lasts = |it: Trouble| it.witness == Sender::default() || head.is_behind(&it.witness);
        let is_troubled = self.objects.trouble().is_some_and(lasts);
        Ok((head.lacks(seen) || head.lacks(edges) || is_troubled).then_some(stored))
    }

    /// Starts a lake that is behind again, at a snapshot past any that can have been given out.
    /// It takes nothing from a group until that has been reseeded.
    pub async fn resume(&self, groups: &[GroupId]) -> Result<()> {
        self.resume_from(self.stored_if_behind().await?.ok_or_else(raced)?, groups, None).await
    }

    /// Whether this lake was founded in the place of one that 0.2.0 or earlier wrote, and has not
    /// been resumed. The `catalog` has then never been in step with it.
    pub async fn replaces_a_lost_lake(&self, catalog: &Sender) -> Result<bool> {
        if !crate::awaits_comparison(catalog) {
            return Ok(false);
        }
        let (stored, head) = self.as_stored().await?;
        let is_new = head.lineage.is_some() && head.reseeded_at() == Timestamp(0);
        Ok(is_new && stored.newest_of(&[DbId::CATALOG]).await?.is_empty())
    }

    /// As [`Lake::resume`], for such a lake. Nobody has heard of the lost one's snapshots, so they
    /// may be of any age, and may have had every id so far.
    pub async fn resume_in_place_of_the_lost(&self, groups: &[GroupId]) -> Result<()> {
        let stored = self.as_stored().await?.0;
        self.resume_from(stored, groups, Some(Timestamp(0))).await
    }

    /// From `reused_since` on, the store's ids are taken to have been given out before.
    async fn resume_from(
        &self,
        stored: Self,
        groups: &[GroupId],
        reused_since: Option<Timestamp>,
    ) -> Result<()> {
        let reseeded_at = stored.reseeded_at();
        let trouble = self.objects.trouble().map(|trouble| trouble.witness.heard);
        let mut heard = vec![self.objects.latest().heard(), self.heard_by_edges().await];
        heard.extend(trouble);
        let (base, condition) = match stored.objects.read_state(false).await? {
            Some((state, tag)) => (state, Condition::Matches(tag)),
            None => (State::default(), Condition::Absent),
        };
        if base.head.reseeded_at() != reseeded_at {
            return Err(raced());
        }
        heard.retain(|it| *it != Heard::OF_SOME_LAKE);
        heard.extend(reused_since.map(|time| Heard { snapshot: base.head.snapshot, time }));
        let (mut reused, mut sound_to) = (Vec::new(), Lineage::NEVER);
        for it @ Heard { snapshot, time } in
            heard.iter().copied().filter(|_| base.head.snapshot.0 > 0)
        {
            let is_later = |stamp: crate::manifest::Stamp| stamp.time > time;
            let first = first_snapshot(&stored.objects, &base.head, time, is_later).await?;
            let ids = first..snapshot.min(base.head.snapshot).next();
            // What groups vouched for since the histories parted may span the times that they lost.
            if !ids.is_empty() || first <= base.head.snapshot && base.head.lacks(it) {
                let last_sound = SnapshotId(first.0.saturating_sub(1));
                let stamp = stamp_of(&stored.objects, &base.head, last_sound).await?;
                sound_to = sound_to.min(stamp.complete_to);
            }
            reused.push(ids);
        }
        let mut draft = Draft::after(&base, self.options.now());
        draft.found(self.net.cluster(), self.net.me(), self.options.config.shards);
        draft.jump(&heard);
        draft.reseed(reused);
        draft.open_losses(groups, sound_to);
        let (state, objects) = draft.finish(&mut rand::rng());
        tracing::warn!(snapshot = %state.head.snapshot, "the lake is reseeded, and resumes here");
        self.objects.commit(Commit { state, objects, condition }).await?.ok_or_else(raced)?;
        let mut verdict = self.objects.verdict.subscribe();
        let cleared = verdict.wait_for(|verdict| matches!(verdict, Some(Ok(()))));
        let cleared = tokio::time::timeout(self.options.patience, cleared).await.map(drop);
        cleared.map_err(|_| raced())
    }

    pub async fn head(&self) -> Result<Arc<Head>> {
        Ok(self.objects.newest().await?)
    }

    /// It makes no request, so there may be a newer one.
    pub fn last_seen_head(&self) -> Arc<Head> {
        self.objects.latest()
    }

    /// News needs no file, so it goes straight to the committer, and doesn't wait for a round's puts.
    pub async fn tell(&self, groups: &[GroupId], news: GroupNews) -> Result<()> {
        let groups: Vec<_> = groups.iter().map(|group| (*group, news)).collect();
        let (head, offer) =
            (self.objects.latest(), Offer { groups: groups.clone(), ..Offer::default() });
        if !head.shards.is_empty() && self.offer(head.committer, offer).await.is_some() {
            return Ok(());
        }
        // A round goes on until it has found the committer, or takes its place.
        self.ship(self.net.me(), &Shipment { groups, ..Shipment::default() }).await
    }

    /// How many shards the lake has, or would be founded with.
    pub fn shards(&self, head: &Head) -> u32 {
        if head.shards.is_empty() { self.options.config.shards } else { head.shards.len() as u32 }
    }

    /// Each app's id, name and newest version.
    pub async fn newest_versions(&self) -> Result<Vec<(AppId, String, Version)>> {
        let apps = self.objects.apps(&*self.head().await?).await?;
        let named = apps.0.iter().filter(|(_, index)| !index.versions.is_empty());
        Ok(named.map(|(app, index)| (*app, index.name.clone(), apps.newest(*app))).collect())
    }

    /// The newest state of those of these databases that the lake has.
    pub async fn newest_of(&self, databases: &[DbId]) -> Result<BTreeMap<DbId, Database>> {
        if self.objects.latest().shards.is_empty() && self.head().await?.shards.is_empty() {
            return Ok(BTreeMap::new());
        }
        let reads: Vec<_> = databases.iter().map(|db| self.database(*db, None)).collect();
        let found: Vec<_> = stream::iter(reads).buffered(CONCURRENCY).try_collect().await?;
        Ok(found.into_iter().flatten().map(|it| (it.db, it)).collect())
    }

    /// Each retained state of a database that a reseed has replaced, with that record's time. The
    /// newest comes first, and the list ends at a reseed whose time is `known`.
    pub async fn replaced_states(
        &self,
        db: DbId,
        known: &[Timestamp],
    ) -> Result<Vec<(Timestamp, Database)>> {
        let (head, mut replaced) = (self.head().await?, Vec::new());
        let mut later = self.newest_of(&[db]).await?.remove(&db);
        while let Some(state) = later {
            let home = self.rows_at(&state, Lane::LOG_TABLE, [log::HOME_ROW].into());
            let home = home.try_concat().await?.into_iter().find(|it| it.rowid == log::HOME_ROW);
            let Some(home) = home.filter(|it| !known.contains(&it.time)) else { break };
            let before = Cut::at(head.at_or_before(SnapshotId(home.snapshot.0 - 1)));
            if before.snapshot == SnapshotId(0) || head.horizon.check(before).is_err() {
                break;
            }
            later = self.database_at(db, before).await?;
            if let Some(Event::Reseed(_)) = home.detail()? {
                replaced.extend(later.clone().map(|state| (home.time, state)));
            }
        }
        Ok(replaced)
    }

    /// `versions` are in order.
    pub async fn add_versions(&self, versions: &[Arc<StoredVersion>]) -> Result<()> {
        let apps = self.objects.apps(&*self.head().await?).await?;
        let missing =
            versions.iter().filter(|it| it.version > apps.newest(it.app) || it.rollout.is_some());
        let missing: Vec<_> = missing.map(|it| (it.clone(), it.published_at)).collect();
        for versions in missing.chunks(VERSIONS_AT_ONCE).map(<[_]>::to_vec) {
            self.ship(self.net.me(), &Shipment { versions, ..Shipment::default() }).await?;
        }
        Ok(())
    }

    /// Stores changes of one table ahead of their record, and returns what that must hold of them.
    pub async fn send_ahead(
        &self,
        record: &Record,
        first_sequence: u32,
        changes: Changes,
    ) -> Result<Bytes> {
        let name = record.event.name().unwrap_or_default().into();
        let part = Part { record: Record { changes, ..record.clone() }, name, first_sequence };
        Ok(self.store_part(part).await?.part.expect("a stored part has a receipt"))
    }

    /// Returns once each record is its database's last.
    pub async fn add_records(&self, records: &[Record]) -> Result<()> {
        let databases: Vec<_> = records.iter().map(|record| record.db).collect();
        let next = |db: DbId, known: Option<&Database>| {
            let last = known.map(|known| known.last.link()).unwrap_or_default();
            records.iter().find(|record| record.db == db && record.continues(last)).cloned()
        };
        let found = self.append(&databases, next).await?;
        let is_held = |record: &Record| {
            found.iter().any(|it| it.db == record.db && it.last.link() == record.link())
        };
        match records.iter().all(is_held) {
            true => Ok(()),
            false => {
                Err(Code::Unavailable.error("the lake took other records meanwhile: try again"))
            }
        }
    }

    /// Refuses a time at which the database may have had records that are now lost.
    ///
    /// A group that was put back can't say which of its databases were written in the time that it
    /// lost, and a lake that was put back can't say what it answered. So a time in a loss of the
    /// database's home is answered only if the lake already held a later record.
    pub(crate) async fn check_not_lost(
        &self,
        head: &Head,
        db: DbId,
        time: Timestamp,
    ) -> Outcome<()> {
        let Some(until) = head.lost_until(time) else { return Ok(()) };
        let next = self.first_record_in(head, db, time..until).await?;
        let is_lost = match &next {
            // One that came after its home had rejoined may name a later time than that loss began.
            Some(LoggedRecord { event: Event::Reseed(it), .. }) if it.lost_after <= time => {
                it.lost_after < time
            }
            _ => match self.end_of_loss(head, db, time).await? {
                Some(end) => !self.was_held_before(head, next, end).await?,
                None if next.is_some() => false,
                None => return self.check_home_is_known(head, db, time).await,
            },
        };
        if is_lost { Err(lost(time).into()) } else { Ok(()) }
    }

    /// A store that was put back names the home that a database had then. Until it has a later record,
    /// it may have moved to any group that is still to be reseeded, so its old home can't vouch for it.
    async fn check_home_is_known(&self, head: &Head, db: DbId, time: Timestamp) -> Outcome<()> {
        let resumed = head.reseeded_at();
        let mut losses = head.lineage.iter().flat_map(|lineage| &lineage.lost);
        let awaited =
            losses.find(|(_, it)| it.end == Lineage::NEVER && it.start < resumed.min(time));
        let Some((group, _)) = awaited else { return Ok(()) };
        match self.database_at(db, Cut::at(head.snapshot)).await? {
            Some(it) if !it.is_deleted() && it.last.time < resumed => {
                let message = format!(
                    "{} may have moved to group {group}, which has yet to be reseeded: try again \
                     once `tidewater lake reseed` has run to its end",
                    it.name
                );
                Err(Code::Unavailable.error(message).into())
            }
            _ => Ok(()),
        }
    }

    /// Whether a state is known to have lasted beyond a time, which may have expired or been lost.
    /// Anything may have happened in a loss, so the state must then have lasted beyond its end.
    pub async fn has_outlasted(&self, state: &Database, time: Timestamp) -> Result<bool> {
        let (head, mut end) = (self.objects.newest().await?, time);
        while let Some(later) = head.lost_until(end) {
            end = later;
        }
        if end == Lineage::NEVER {
            return Err(lost(time));
        }
        self.check_complete(&head, state.db, end).await?;
        let Some(newest) = self.database_at(state.db, Cut::at(head.snapshot)).await? else {
            return Ok(false);
        };
        let mut batches = self.records(Some(state), &newest);
        while let Some(records) = batches.try_next().await? {
            match records.first().map(|next| (&next.event, next.time)) {
                Some((Event::Reseed(reseed), _)) => {
                    let is_in_a_loss = head.end_of_loss(time, |it| state.is_in(&[it])).is_some();
                    return Ok(reseed.lost_after >= time && !is_in_a_loss);
                }
                // A reseed's own delete doesn't say what came before it.
                Some((Event::Delete, _)) if end > time => return Ok(false),
                Some((_, next)) => return Ok(next > end),
                None => {}
            }
        }
        Ok(true)
    }

    /// The database's first record after the start of `times`, and at or before their end.
    async fn first_record_in(
        &self,
        head: &Head,
        db: DbId,
        times: Range<Timestamp>,
    ) -> Outcome<Option<LoggedRecord>> {
        let cut = Cut { time: Some(times.end), ..Cut::at(head.snapshot) };
        let rows = Rows::Changes { after_snapshot: None, after_time: Some(times.start) };
        let mut batches =
            read(self.objects.clone(), self.want(db, Lane::Log, cut, rows, &STORED_ROW).await?);
        while let Some(batch) = batches.try_next().await? {
            if let Some(row) = stored_rows(&batch).iter().find(|it| it.rowid == log::POSITION_ROW) {
                return row.logged_record().map(Some);
            }
        }
        Ok(None)
    }

    /// If the database's home at this time has lost records of it, when that loss ends.
    async fn end_of_loss(
        &self,
        head: &Head,
        db: DbId,
        time: Timestamp,
    ) -> Outcome<Option<Timestamp>> {
        let then = self.database_at(db, Cut { time: Some(time), ..Cut::at(head.snapshot) }).await?;
        // One that the lake lacks at that time may have been made in any group.
        let is_at_home =
            |group| then.as_ref().is_none_or(|then| !then.is_deleted() && then.is_in(&[group]));
        Ok(head.end_of_loss(time, is_at_home))
    }

    /// Whether a record is a home's own, and was in the lake before a loss was mended.
    async fn was_held_before(
        &self,
        head: &Head,
        record: Option<LoggedRecord>,
        end: Timestamp,
    ) -> Outcome<bool> {
        let Some(LoggedRecord { event, position, snapshot, .. }) = record else { return Ok(false) };
        // A reseed's own deletes and recoveries don't say what came before them.
        let may_be_a_reseeds = match event {
            Event::Adopt { .. } => position.epoch.is_outranking(),
            event => matches!(event, Event::Delete | Event::Reseed(_)),
        };
        Ok(!may_be_a_reseeds
            && !head.has_lost(snapshot)
            && stamp_of(&self.objects, head, snapshot).await?.time < end)
    }
}

fn raced() -> Error {
    Code::Unavailable.error("another node committed meanwhile: try again")
}

pub(crate) fn lost(moment: impl std::fmt::Display) -> Error {
    Code::PastRetention.error(format!(
        "{moment} was lost when the store or a group was put back from an older copy: \
         ask for a moment before that, or after the reseed"
    ))
}
