//! Brings one group and the lake back into step, while the group is stopped.

use super::home::{HomeCopy, app_in};
use super::keys::with_keys;
use super::rows::{Counts, Sides};
use super::skip::skip_lost_records;
use super::{ASKED_TOGETHER, Action, Reseeding, Step, WAITING};
use crate::recover::Recovery;
use crate::{Shared, wait};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::sync::Arc;
use tidewater_control::{Listing, several_at_once};
use tidewater_engine::App;
use tidewater_lake::{Database, Lake, manifest::Head};
use tidewater_model::home::{DatabaseInfo, GroupReply, GroupRoute, GroupStatus};
use tidewater_model::lineage::{Link, Rift};
use tidewater_model::mend::{Fix, Mend, Mended, Rejoin, Stub};
use tidewater_model::planted::planted;
use tidewater_model::record::{Event, Record};
use tidewater_model::shipping::GroupNews;
use tidewater_model::{Code, DbId, Epoch, GroupId, Moment, Result, Timestamp};

/// How many databases' records go to the lake together.
const BATCH: usize = 128;
const COMPARED_AT_ONCE: usize = 16;

/// What a group has once it has stopped.
pub(super) struct Stopped {
    pub held: Vec<DatabaseInfo>,
    /// The databases of which it has records to ship, in order. The catalog's list is empty.
    pub buffered: Vec<DbId>,
}

/// What comparing one database needs, in a form that can go to another thread.
#[derive(Clone)]
struct Comparison {
    lake: Lake,
    route: GroupRoute,
    /// As it was once the group had stopped. `None` in a preview.
    head: Option<Arc<Head>>,
    info: DatabaseInfo,
    app: Option<App>,
    in_lake: Option<Database>,
    /// The epoch in which the catalog has it.
    listed: Epoch,
}

impl Comparison {
    fn run(mut self, shared: &Shared) -> Result<(Step, Option<Record>)> {
        let group = self.route.group;
        if self.head.is_some() {
            self.in_lake = wait(self.lake.database(self.info.db, None))?;
        }
        let (in_lake, app) = (self.in_lake.as_ref(), self.app.as_ref());
        let step = Step::between(Action::Reseed, group, Some(&self.info), in_lake);
        let home = match HomeCopy::fetch(shared, group, &self.info) {
            Err(_) if self.head.is_none() => return Ok((step, None)),
            home => home?,
        };
        let sides = Sides { shared, lake: &self.lake, app, home: &home, in_lake };
        let (record, Counts { deleted, inserted }) = match &self.head {
            None => (None, sides.count()?),
            Some(head) => {
                let latest = head.completeness().map(|(_, time)| Timestamp(time.0 + 1)).max();
                let now = self.lake.now().max(latest.unwrap_or_default());
                let lost_after = head.lost_after(in_lake.map_or(group, |it| it.group), group);
                let (record, counts) =
                    sides.record(&self.route.region, self.listed, lost_after, now)?;
                let keys = sides.lost_keys(now)?;
                let (mut last, rest) = with_keys(record, &keys);
                for record in rest {
                    // These are too large to go with other databases' records.
                    for due in [&last, &record] {
                        wait(self.lake.add_records(std::slice::from_ref(due)))?;
                    }
                    last = record;
                }
                (Some(last), counts)
            }
        };
        Ok((Step { rows_deleted: Some(deleted), rows_inserted: Some(inserted), ..step }, record))
    }
}

fn was_put_back(status: &GroupStatus) -> bool {
    status.rests_on_copies || status.rift.is_some_and(Rift::is_of_an_old_copy)
}

/// Whether a catalog with this rift, which `held` describes, is behind the lake's copy.
fn is_older(rift: Option<Rift>, held: Option<&DatabaseInfo>, last: &Database) -> bool {
    // One that has lost only what never reached the lake may still be ahead of it.
    matches!(rift, Some(Rift::LakeAhead(_) | Rift::Parted(..)))
        || held.is_none_or(|it| it.written_at < last.last.time && it.position < last.position())
}

impl Reseeding {
    /// A catalog that is behind the lake takes the lake's rows, since those name what the groups hold.
    /// Its own are first saved, to be merged.
    pub(super) async fn reseed_catalog(
        &mut self,
        route: &GroupRoute,
        status: &GroupStatus,
    ) -> Result<()> {
        self.halt(route.group).await?;
        // Another reseed may have mended it since, and its rows would then be the newer.
        let rift = self.judge(route.group).await?.rift;
        self.in_lake = self.lake.databases(|it| it.db == DbId::CATALOG).await?;
        let (held, last) = (
            self.control().holdings(route).await?.pop(),
            self.in_lake.get(&DbId::CATALOG).cloned(),
        );
        let is_behind = |last: &Database| is_older(rift, held.as_ref(), last);
        let is_same =
            |last: &Database| held.as_ref().is_some_and(|held| held.ends_with(last.last.link()));
        let Some(database) = last.filter(|last| is_behind(last) && !is_same(last)) else {
            return self.reseed_group(route, status).await;
        };
        let discards_writes = match self.is_preview {
            true => !status.unmended.is_empty(),
            false => !self.save_catalog(held.clone()).await?,
        };
        let step = Step::between(Action::Recover, route.group, held.as_ref(), Some(&database));
        self.steps.lock().push(Step { discards_writes, ..step });
        self.check_consent()?;
        if self.is_preview {
            self.deleted.extend(self.deleted_in_catalog(database).await);
            return Ok(());
        }
        let (link, target) = (database.last.link(), route.group);
        let epoch = link
            .position
            .epoch
            .max(held.map(|it| it.position.epoch).unwrap_or_default())
            .outranking();
        self.control().mend(target, Mend::Fix(vec![Fix::Drop(DbId::CATALOG, None)])).await?;
        self.between_steps()?;
        let tokens_revoked_before = Timestamp(0);
        self.history
            .recover(vec![Recovery { database, target, epoch, tokens_revoked_before }])
            .await?
            .check(
                "Nothing else can be reseeded without it: remove the cause and run this again",
            )?;
        self.between_steps()?;
        let kept = self.continuing(target, vec![(DbId::CATALOG, link)]).await?;
        self.rejoin(target, kept).await
    }

    pub(super) async fn reseed_group(
        &mut self,
        route: &GroupRoute,
        status: &GroupStatus,
    ) -> Result<()> {
        let stopped = self.stop(route, status).await?;
        self.reseed_stopped(route, status, stopped).await
    }

    pub(super) async fn stop(&self, route: &GroupRoute, status: &GroupStatus) -> Result<Stopped> {
        let group = route.group;
        self.halt(group).await?;
        // Even if no database differs now, some may have had writes that the lake never got, or has
        // lost too.
        if was_put_back(status) {
            self.open_losses(&[group]).await?;
        }
        if !self.is_preview && group != GroupId::CATALOG {
            self.control().catch_up(group).await?;
        }
        let held = self.control().holdings(route).await?;
        let buffered = match group {
            GroupId::CATALOG => Vec::new(),
            _ => self.control().buffered(group).await?.firsts.into_keys().collect(),
        };
        Ok(Stopped { held, buffered })
    }

    pub(super) async fn reseed_stopped(
        &mut self,
        route: &GroupRoute,
        status: &GroupStatus,
        Stopped { mut held, buffered }: Stopped,
    ) -> Result<()> {
        let (group, control) = (route.group, self.control().clone());
        self.read_lake_again(group, &held).await?;
        let deleted_here = self.find_deletes_in(group, &buffered).await?;
        self.owners.retain(|_, owner| owner.1 != group);
        held.iter().for_each(|info| self.note_owner(group, info));
        let has_moved_on = |it: &&DatabaseInfo| {
            self.in_lake.get(&it.db).is_some_and(|last| last.position().epoch > it.position.epoch)
        };
        let homeless = self.homeless().filter(|it| it.group == group).map(|it| it.db);
        self.look_again(
            &held.iter().filter(has_moved_on).map(|it| it.db).chain(homeless).collect::<Vec<_>>(),
        )
        .await?;
        self.list_again(group).await?;

        let mut fixes = Vec::new();
        for info in &held {
            fixes.extend(self.superseded((group, status), info).await);
        }
        self.check_consent()?;
        let dropped: BTreeSet<_> = fixes.iter().map(Fix::db).collect();
        // If both sides may have lost the same records, even a database that agrees must skip them.
        let is_doubted = self.may_share_a_loss(group, status).await?;
        let must_skip = |it: &DatabaseInfo| {
            let is_leaving = |last: &Database| matches!(last.last.event, Event::Seal { .. });
            let has_lost_a_move = was_put_back(status)
                && group != GroupId::CATALOG
                && self.listings.get(&it.db).is_some_and(|listed| listed.epoch > it.position.epoch);
            (is_doubted || has_lost_a_move)
                && !it.is_hidden
                && !self.in_lake.get(&it.db).is_some_and(is_leaving)
        };
        held.retain(|it| {
            !dropped.contains(&it.db) && (must_skip(it) || !it.ends_with(self.last_of(it.db)))
        });
        let asked = held.iter().filter(|it| !must_skip(it)).map(|it| it.db);
        let asked = asked.chain(self.homeless().map(|it| it.db));
        let mut kept =
            self.continuing(group, asked.map(|db| (db, self.last_of(db))).collect()).await?;
        if !kept.is_empty() {
            let lacking =
                self.lacking_parts(&control.buffered(group).await?, &self.in_lake).await?;
            kept.retain(|db, _| !lacking.contains(db));
        }
        held.retain(|it| !kept.contains_key(&it.db));
        self.seen_to.extend(kept.keys());
        for copy in held.extract_if(.., |it| it.is_hidden) {
            self.note(Action::Delete, group, Some(&copy), self.in_lake.get(&copy.db));
            fixes.push(Fix::Drop(copy.db, None));
        }
        self.drop_copies(group, fixes).await?;
        self.between_steps()?;
        self.end_deleted(group, &deleted_here).await?;
        self.compare_all(route, held).await?;
        self.between_steps()?;

        if status.registered {
            let is_its_own = |it: &&Database| {
                // One that the catalog lacks is waiting for its name.
                self.listings.contains_key(&it.db)
                    && self.is_wanted(it)
                    && self.target_of(it) == group
                    && !self.seen_to.contains(&it.db)
            };
            let lost: Vec<_> = self.homeless().filter(is_its_own).cloned().collect();
            self.recover(lost).await?;
        } else if !self.is_preview && group != GroupId::CATALOG {
            self.register(group).await?;
        }
        if self.lacks_databases(group).await? {
            self.waiting.push((group, kept));
            return Ok(());
        }
        self.rejoin(group, kept).await
    }

    /// Lets a group that was founded again take databases while it is stopped.
    async fn register(&self, group: GroupId) -> Result<()> {
        self.lake.tell(&[group], GroupNews::Register).await?;
        let head = self.lake.head().await?;
        let vouched = head.completeness().map(|it| it.1);
        let complete_to = vouched.fold(head.stamp().complete_to, Ord::max);
        let register = Mend::Register { shards: self.lake.shards(&head), complete_to };
        self.control().mend(group, register).await.map(drop)
    }

    pub(super) async fn rejoin_the_waiting(&mut self) -> Result<()> {
        let waiting = std::mem::take(&mut self.waiting).into_iter();
        let rejoins = waiting.map(|(group, kept)| self.start_again(group, kept));
        let rejoining = several_at_once(rejoins.collect()).await?;
        self.rejoining.extend(rejoining.into_iter().flatten());
        self.recovered.clear();
        self.wait_for_the_rejoining().await
    }

    /// Whether the store has lost a time in which the group's disks may have been put back too.
    /// Neither side could tell, but a leader that has run since before then rules it out.
    async fn may_share_a_loss(&self, group: GroupId, status: &GroupStatus) -> Result<bool> {
        let head = self.lake.head().await?;
        let since = head.completeness().find(|it| it.0 == group).unwrap_or_default().1;
        let has_lost = self.was_behind || since < head.reseeded_at();
        Ok(group != GroupId::CATALOG && has_lost && since < status.started_at)
    }

    /// Until it stopped, the group went on shipping, and letting go of what the lake had taken.
    async fn read_lake_again(&mut self, group: GroupId, held: &[DatabaseInfo]) -> Result<()> {
        let differing = held.iter().filter(|it| !it.ends_with(self.last_of(it.db))).map(|it| it.db);
        let homeless = self.homeless().filter(|it| it.group == group).map(|it| it.db);
        let asked: Vec<_> = differing.chain(homeless).collect();
        self.in_lake.extend(self.lake.newest_of(&asked).await?);
        Ok(())
    }

    fn last_of(&self, db: DbId) -> Link {
        self.in_lake.get(&db).map(|it| it.last.link()).unwrap_or_default()
    }

    async fn halt(&self, group: GroupId) -> Result<()> {
        match self.is_preview {
            true => Ok(()),
            false => self.control().mend(group, Mend::Halt).await.map(drop),
        }
    }

    /// Has the lake refuse the times from the last that each group vouched for until it rejoins.
    pub(super) async fn open_losses(&self, groups: &[GroupId]) -> Result<()> {
        let homes: Vec<_> = groups.iter().copied().filter(|id| *id != GroupId::CATALOG).collect();
        match self.is_preview || homes.is_empty() || planted("answer-lost-moments") {
            true => Ok(()),
            false => self.lake.tell(&homes, GroupNews::Reseeding).await,
        }
    }

    /// Whether a copy's last record is in the lake's log, and so all of its writes are.
    async fn is_in_lake(&self, info: &DatabaseInfo) -> bool {
        let lsn = info.position.lsn;
        lsn <= self.last_of(info.db).position.lsn && {
            let then = self.lake.database(info.db, Some(Moment::Record { lsn, db: None })).await;
            then.is_ok_and(|then| then.is_some_and(|then| info.ends_with(then.last.link())))
        }
    }

    /// Drops a copy whose database has been deleted, or has a later home.
    async fn superseded(
        &self,
        (group, status): (GroupId, &GroupStatus),
        info: &DatabaseInfo,
    ) -> Option<Fix> {
        let (in_lake, owner) = (self.in_lake.get(&info.db), self.owners.get(&info.db));
        let listing = self.listings.get(&info.db);
        let is_deleted =
            in_lake.is_some_and(Database::is_deleted) || listing.is_some_and(Listing::is_deleted);
        let (action, moved_to) = match owner {
            _ if is_deleted || self.is_erased(info.db) => (Action::Delete, None),
            Some((epoch, owner)) if *owner != group => {
                (Action::DropCopy, Some((self.routes[owner].clone(), *epoch)))
            }
            Some(_) => return None,
            // It is given back from the lake. A copy that pointed nowhere would pass for a delete.
            None if self.was_completed(info) && self.moved_on(group, info).is_none() => {
                (Action::DropCopy, Some((self.routes[&group].clone(), info.position.epoch)))
            }
            // Its later home has lost it, and will be given it from the lake.
            None => {
                let last = self.moved_on(group, info)?;
                (Action::DropCopy, Some((self.route_of(last).await, last.position().epoch)))
            }
        };
        // With the store put back too, a group can't tell that it was. But only a delete that is
        // still under way leaves a copy in a group that wasn't.
        let is_its_delete = listing.is_some_and(Listing::is_being_deleted) && !was_put_back(status);
        let is_harmless = is_its_delete || self.was_completed(info) || self.is_erased(info.db);
        let discards_writes = !is_harmless && !self.is_in_lake(info).await;
        let step = Step::between(action, group, Some(info), in_lake);
        self.steps.lock().push(Step { discards_writes, ..step });
        Some(Fix::Drop(info.db, moved_to))
    }

    async fn route_of(&self, Database { group, region, .. }: &Database) -> GroupRoute {
        let known = match self.routes.get(group) {
            None => self.control().listed_route(*group).await,
            met => met.cloned(),
        };
        known.unwrap_or(GroupRoute { group: *group, region: region.clone(), members: Vec::new() })
    }

    async fn drop_copies(&mut self, group: GroupId, fixes: Vec<Fix>) -> Result<()> {
        let ended: Vec<_> =
            fixes.iter().filter(|it| matches!(it, Fix::Drop(_, None))).map(Fix::db).collect();
        self.seen_to.extend(&ended);
        if !self.is_preview && !fixes.is_empty() {
            self.lake.end(&ended, |_| true).await?;
            self.control().mend(group, Mend::Fix(fixes)).await?;
        }
        Ok(())
    }

    /// Ends the databases whose deletes the lake has lost. That comes before the group rejoins, so
    /// that their lost times are known as such.
    async fn end_deleted(&mut self, group: GroupId, deleted_here: &BTreeSet<DbId>) -> Result<()> {
        let head = self.lake.head().await?;
        let is_due = |it: &&Database| {
            // The group that the lake last saw it in may have had its turn.
            let came_here = deleted_here.contains(&it.db) && !head.is_reseeding(it.group);
            (it.group == group || came_here)
                && !self.seen_to.contains(&it.db)
                && self.is_deleted(it.db)
        };
        let due: Vec<_> = self.homeless().filter(is_due).collect();
        due.iter().for_each(|it| self.note(Action::Delete, group, None, Some(it)));
        let due: Vec<_> = due.iter().map(|it| it.db).collect();
        if !self.is_preview {
            self.lake.end(&due, |_| true).await?;
        }
        self.seen_to.extend(due);
        Ok(())
    }

    /// Those whose next record after the lake's last is in the group's buffer, with its time.
    async fn continuing(
        &self,
        group: GroupId,
        lasts: Vec<(DbId, Link)>,
    ) -> Result<BTreeMap<DbId, Timestamp>> {
        let mut found = BTreeMap::new();
        for page in lasts.chunks(ASKED_TOGETHER) {
            match self.control().mend(group, Mend::Continuing(page.into())).await? {
                GroupReply::Mended(Mended::Continuing(page)) => found.extend(page),
                other => unreachable!("{other:?} in reply to Continuing"),
            }
        }
        Ok(found)
    }

    async fn compare_all(
        &self,
        route: &GroupRoute,
        mut differing: Vec<DatabaseInfo>,
    ) -> Result<()> {
        let (group, mut head, mut sealed) = (route.group, None, BTreeMap::new());
        if self.is_preview {
            for info in differing.split_off(differing.len().min(self.most_counted)) {
                self.note(Action::Reseed, group, Some(&info), self.in_lake.get(&info.db));
            }
        } else if !differing.is_empty() {
            // Until the group stopped, its databases went on taking releases.
            if group != GroupId::CATALOG {
                self.give_the_lake_versions().await?;
                sealed = self.sealed_for_the_dead(group).await?;
            }
            self.open_losses(&[group]).await?;
            head = Some(self.lake.head().await?);
        }
        let mut apps = BTreeMap::new();
        for batch in differing.chunks(BATCH) {
            let _room = self.room.acquire_many(batch.len() as u32).await;
            let mut comparing = Vec::new();
            for info in batch.iter().cloned() {
                if let Entry::Vacant(missing) = apps.entry((info.app, info.version)) {
                    let of = info.clone();
                    let app =
                        self.history.on_thread(move |shared| app_in(shared, group, &of)).await?;
                    missing.insert(app);
                }
                let (app, in_lake) =
                    (apps[&(info.app, info.version)].clone(), self.in_lake.get(&info.db).cloned());
                let (lake, route, head) = (self.lake.clone(), route.clone(), head.clone());
                let listed = self.listings.get(&info.db).map(|it| it.epoch).unwrap_or_default();
                let comparison = Comparison { lake, route, head, info, app, in_lake, listed };
                comparing.push(self.history.on_thread(move |shared| comparison.run(shared)));
            }
            let compared: Vec<_> =
                stream::iter(comparing).buffered(COMPARED_AT_ONCE).try_collect().await?;
            let (steps, records): (Vec<_>, Vec<_>) = compared.into_iter().unzip();
            let records: Vec<_> = records.into_iter().flatten().collect();
            self.steps.lock().extend(steps);
            if !records.is_empty() {
                self.lake.add_records(&records).await?;
                self.between_steps()?;
                let fixes = records.iter().map(|record| Fix::Reseeded(record.db, record.link()));
                let (mut fixes, mut left) = (Vec::from_iter(fixes), Vec::new());
                // That ends a seal. So those go to the dead, and a write-off recovers these rows.
                for (it, to) in records.iter().filter_map(|it| Some((it, sealed.get(&it.db)?))) {
                    fixes.push(Fix::Drop(it.db, Some((to.clone(), it.epoch.next()))));
                    left.push((it.db, to.group, it.epoch.next()));
                }
                self.control().forget_lost(&[], &[], &left).await?;
                self.control().mend(group, Mend::Fix(fixes)).await?;
                // The catalog may know of a later move, which is lost, and which only this outranks.
                let homes = records.iter().filter(|it| it.db != DbId::CATALOG);
                let homes: Vec<_> = homes.map(|it| (it.db, group, it.epoch)).collect();
                self.control().forget_lost(&[], &[], &homes).await?;
            }
        }
        Ok(())
    }

    /// The group in which the lake last saw a database, or else the one that the catalog names. For
    /// a stray's or a retired group's, it is one in the same region, or else jurisdiction, if there is any.
    pub(super) fn target_of(&self, database: &Database) -> GroupId {
        let listed = self.listings.get(&database.db).map_or(database.group, |it| it.home);
        let takes_any = |group| self.routes.contains_key(&group) && !self.retired.contains(&group);
        // It may have moved into a jurisdiction since the lake saw it.
        let may_return = self.check_residency(database, database.group).is_ok();
        let last = if takes_any(database.group) && may_return { database.group } else { listed };
        if !self.strays.contains(&last) && !self.retired.contains(&last) {
            return last;
        }
        let homes =
            self.routes.values().filter(|it| it.group != GroupId::CATALOG && takes_any(it.group));
        let rank = |it: &&GroupRoute| {
            (self.check_residency(database, it.group).is_ok(), it.region == database.region)
        };
        homes.max_by_key(rank).map_or(last, |it| it.group)
    }

    fn check_residency(&self, database: &Database, target: GroupId) -> Result<()> {
        let route = self.routes.get(&target).filter(|_| target != GroupId::CATALOG);
        let Some(route) = route else { return Ok(()) };
        let listed = self.listings.get(&database.db);
        let listed = listed.and_then(|it| Some((&*self.routes.get(&it.home)?.region, it.epoch)));
        let mut homes =
            tidewater_control::last_homes(listed, (&database.region, database.position().epoch));
        homes.try_for_each(|home| self.control().check_may_rebuild(home, route))
    }

    pub(super) async fn recover(&mut self, mut databases: Vec<Database>) -> Result<()> {
        self.seen_to.extend(databases.iter().map(|it| it.db));
        databases.retain(|it| {
            let checked = self.check_residency(it, self.target_of(it));
            checked.map_err(|error| self.unrecovered.add_one(it.db, &it.name, error)).is_ok()
        });
        let recovery = |database: Database| {
            let (target, listing) = (self.target_of(&database), self.listings.get(&database.db));
            self.note(Action::Recover, target, None, Some(&database));
            let epoch = database
                .position()
                .epoch
                .max(listing.map(|it| it.epoch).unwrap_or_default())
                .outranking();
            let tokens_revoked_before =
                listing.map(|it| it.tokens_revoked_before).unwrap_or_default();
            Recovery { database, target, epoch, tokens_revoked_before }
        };
        let mut recoveries: Vec<_> = databases.into_iter().map(recovery).collect();
        if self.is_preview || recoveries.is_empty() {
            return Ok(());
        }
        skip_lost_records(&self.lake, &mut recoveries, false, |it| it.group).await?;
        self.between_steps()?;
        self.in_lake.extend(recoveries.iter().map(|it| (it.database.db, it.database.clone())));
        let mut homes: Vec<_> =
            recoveries.iter().map(|it| (it.database.db, it.target, it.epoch)).collect();
        self.recovered.extend(homes.iter().map(|(db, group, _)| (*db, *group)));
        self.unrecovered.append(self.history.recover(recoveries).await?);
        self.between_steps()?;
        homes.retain(|home| !self.unrecovered.has(home.0));
        self.control().forget_lost(&[], &[], &homes).await
    }

    /// A delete goes to the group that the catalog names.
    fn stubs_for(&self, group: GroupId) -> Vec<(DbId, Stub)> {
        let is_its = |db: &DbId| self.listings.get(db).is_some_and(|it| it.home == group);
        let unrebuilt = self.unrecovered.ids().filter(|db| *db != DbId::CATALOG && is_its(db));
        let stub = |Database { db, name, app, version, last, .. }: &Database| {
            (*db, Stub { name: name.clone(), app: *app, version: *version, last: last.link() })
        };
        unrebuilt.filter_map(|db| self.in_lake.get(&db)).map(stub).collect()
    }

    async fn rejoin(&mut self, group: GroupId, kept: BTreeMap<DbId, Timestamp>) -> Result<()> {
        let rejoining = self.start_again(group, kept).await?;
        self.rejoining.extend(rejoining);
        Ok(())
    }

    /// Returns the group if it has yet to be seen in step with the lake.
    async fn start_again(
        &self,
        group: GroupId,
        mut kept: BTreeMap<DbId, Timestamp>,
    ) -> Result<Option<GroupId>> {
        if self.is_preview {
            return Ok(None);
        }
        let given = self.recovered.iter().filter(|it| *it.1 == group).map(|it| *it.0);
        kept.extend(
            self.continuing(group, given.map(|db| (db, self.last_of(db))).collect()).await?,
        );
        let head = self.lake.head().await?;
        let mark =
            head.lineage.as_ref().map(|lineage| lineage.standing(group).mark).unwrap_or_default();
        let time = head.completeness().map(|(_, to)| to).fold(mark, Ord::max).max(self.lake.now());
        if head.is_reseeding(group) {
            self.lake.tell(&[group], GroupNews::Reseeded(time)).await?;
        }
        let stubs = self.stubs_for(group);
        let time = stubs.iter().map(|(_, stub)| stub.last.time).fold(time, Ord::max);
        let has_nothing_to_ship = kept.is_empty() && group != GroupId::CATALOG;
        let rejoin = Rejoin { heard: head.heard(), time, kept: kept.into_iter().collect(), stubs };
        if group != GroupId::CATALOG {
            self.control().give_up_later_marks(group, time).await?;
        }
        self.control().mend(group, Mend::Rejoin(rejoin)).await?;
        // The wait is about a second, and the next group's turn can't depend on such a group.
        if has_nothing_to_ship {
            return Ok(Some(group));
        }
        self.wait_until_in_step(group).await.map(|()| None)
    }

    pub(super) async fn wait_for_the_rejoining(&mut self) -> Result<()> {
        let rejoining = std::mem::take(&mut self.rejoining).into_iter();
        several_at_once(rejoining.map(|it| self.wait_until_in_step(it)).collect()).await.map(drop)
    }

    async fn wait_until_in_step(&self, group: GroupId) -> Result<()> {
        for _ in 0..WAITING.1 {
            let status = self.control().status_of(group).await?;
            if status.rift.is_none()
                && status.is_checked
                && !status.rests_on_copies
                && (status.registered || group == GroupId::CATALOG)
            {
                return Ok(());
            }
            tokio::time::sleep(WAITING.0).await;
        }
        Err(Code::OutcomeUnknown.error(format!(
            "group {group} has been reseeded, but is not serving or not reaching the lake: see `tidewater status`, \
             and run this again"
        )))
    }
}
