//! `POST /v1/lake/reseed` with `{"preview"?: true, "yes"?: true, "only"?: [ID]}`, which needs an admin's token.
//!
//! Joins histories that have parted. A lake that is behind first jumps past every snapshot that can
//! have been given out. Then each group that is out of step is stopped, compared with the lake, and
//! started again, the catalog first. Where both sides have a database the home's rows win, and where
//! only the lake has it, it is recovered. Every step is safe to repeat, and a run finishes whatever an
//! earlier one has left: see [`plan`].
//!
//! The group that the catalog names for a database stays stopped until that has been rebuilt. A
//! delete would otherwise find nothing there, and free a name that is about to be served again.

pub mod afresh;
mod buffers;
mod clashes;
mod dead;
mod deletes;
mod group;
pub mod home;
mod homeless;
mod keys;
mod merge;
mod names;
mod outranked;
mod plan;
mod rollouts;
pub mod rows;
pub mod skip;
mod step;
mod turns;
mod unrebuilt;

use crate::History;
use crate::interruptions::between_steps;
use crate::recover::Unrecovered;
use axum::Json;
use axum::extract::State;
use parking_lot::Mutex;
use plan::{Owed, Plan};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use step::{Action, Consent, Step};
use tidewater_control::{Body, Control, Listing, several_at_once};
use tidewater_lake::{Database, Lake, manifest::Group};
use tidewater_model::home::{DatabaseInfo, GroupReply, GroupRoute, GroupStatus};
use tidewater_model::lineage::Rift;
use tidewater_model::mend::Mend;
use tidewater_model::shipping::GroupNews;
use tidewater_model::{Code, DbId, Epoch, GroupId, Result, SnapshotId, Timestamp};
use tokio::sync::Semaphore;

/// A group whose records have waited this long may have a gap that nothing else shows.
const STUCK_AFTER: Duration = Duration::from_secs(60);
/// How often, and how many times, a group is asked whether it has heard from the lake.
const WAITING: (Duration, usize) = (Duration::from_millis(100), 300);
const ASKED_TOGETHER: usize = 10_000;
const MOST_ROUNDS: usize = 4;
/// A preview counts the rows of this many databases in each group.
const MOST_COUNTED: usize = 1024;
/// How many databases' records may be in memory, for all groups together.
const MOST_RECORDS: usize = 512;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Options {
    #[serde(default)]
    preview: bool,
    /// Without it, no step discards writes. Nor is a lake that names no cluster taken for this one's,
    /// a `head` deleted that is all alone, or the catalog founded again.
    #[serde(default)]
    yes: bool,
    /// Limits `yes` to discarding the writes of these databases, which a preview has named.
    only: Option<BTreeSet<DbId>>,
}

#[derive(Serialize)]
pub(crate) struct Report {
    preview: bool,
    lake_was_behind: bool,
    last_snapshot_held: SnapshotId,
    snapshot: SnapshotId,
    groups: Vec<Value>,
    databases: Vec<Step>,
}

struct Reseeding {
    history: History,
    is_preview: bool,
    consent: Consent,
    most_counted: usize,
    was_behind: bool,
    /// In a preview, this reads the store even if the lake has stopped.
    lake: Lake,
    /// It has a permit for each of [`MOST_RECORDS`].
    room: Arc<Semaphore>,
    routes: BTreeMap<GroupId, GroupRoute>,
    in_lake: BTreeMap<DbId, Database>,
    /// Empty while the catalog can't be read.
    listings: BTreeMap<DbId, Listing>,
    /// The highest epoch in which any group holds each database.
    owners: BTreeMap<DbId, (Epoch, GroupId)>,
    /// For each group, its copies that the survey found to be behind, with the later epoch.
    outranked: BTreeMap<GroupId, BTreeMap<DbId, Epoch>>,
    /// Databases that no group holds, and that one still has the next records of, or has been given.
    seen_to: BTreeSet<DbId>,
    /// Databases that a group has deleted, though the catalog may not know.
    deleted: BTreeSet<DbId>,
    /// The lake's groups that neither the catalog nor any edge has.
    strays: Vec<GroupId>,
    /// The groups that are gone from all their members' disks. A preview has no route to them.
    emptied: BTreeSet<GroupId>,
    /// The groups that have been emptied for good, and take no database. Some are still in `routes`.
    retired: BTreeSet<GroupId>,
    /// The databases that have been rebuilt, or may have been, and where.
    recovered: BTreeMap<DbId, GroupId>,
    /// The groups that have had their turn and wait for databases, with the records that they keep.
    waiting: Vec<(GroupId, BTreeMap<DbId, Timestamp>)>,
    /// Groups that have been told to rejoin, and have yet to be seen in step with the lake.
    rejoining: Vec<GroupId>,
    naming: names::Naming,
    plan: Plan,
    merging: merge::Merging,
    steps: Mutex<Vec<Step>>,
    unrecovered: Unrecovered,
}

pub(crate) async fn post(
    State(history): State<History>,
    Body(options): Body<Options>,
) -> Result<Json<Report>> {
    run(history, options).await.map(Json)
}

async fn run(history: History, options: Options) -> Result<Report> {
    if !options.preview && !options.yes {
        check_nothing_is_discarded(history.clone()).await?;
    }
    let mut has_begun = false;
    reseed(history, options, MOST_COUNTED, &mut has_begun).await.map_err(|error| match error.code {
        code if !has_begun || code == Code::OutcomeUnknown => error,
        _ => Code::OutcomeUnknown.error(format!(
            "the reseed has begun, and must be run again to its end: {}",
            error.message
        )),
    })
}

/// Refuses before any group has been stopped. The run itself stops at a step that no preview sees.
async fn check_nothing_is_discarded(history: History) -> Result<()> {
    let plan =
        reseed(history, Options { preview: true, ..Options::default() }, 0, &mut false).await;
    match plan.iter().flat_map(|plan| &plan.databases).find(|step| step.discards_writes) {
        None => Ok(()),
        Some(step) => Err(Code::Conflict.error(format!("nothing was changed, {}", step.warning()))),
    }
}

/// Sets `has_begun` once it may have changed something, so that no failure passes for a refusal.
async fn reseed(
    history: History,
    Options { preview, yes, only }: Options,
    most_counted: usize,
    has_begun: &mut bool,
) -> Result<Report> {
    let lake = history.0.lake.clone();
    let consent = yes && !preview;
    let was_adopted = consent && history.0.control.has_no_homes().await && lake.adopt().await?;
    let was_emptied = consent && lake.delete_lone_head().await?;
    *has_begun = was_adopted || was_emptied;
    let (was_behind, (stored, head)) = (lake.is_behind().await?, lake.as_stored().await?);
    let mut run = Reseeding {
        lake: if preview { stored.clone() } else { lake.clone() },
        history,
        is_preview: preview,
        consent: match only {
            None if yes => Consent::Any,
            only => Consent::Only(only.filter(|_| yes).unwrap_or_default()),
        },
        most_counted,
        was_behind,
        room: Arc::new(Semaphore::new(MOST_RECORDS)),
        routes: BTreeMap::new(),
        in_lake: BTreeMap::new(),
        listings: BTreeMap::new(),
        owners: BTreeMap::new(),
        outranked: BTreeMap::new(),
        seen_to: BTreeSet::new(),
        deleted: BTreeSet::new(),
        strays: Vec::new(),
        emptied: BTreeSet::new(),
        retired: BTreeSet::new(),
        recovered: BTreeMap::new(),
        waiting: Vec::new(),
        rejoining: Vec::new(),
        naming: names::Naming::default(),
        plan: if preview { Plan::default() } else { Plan::open(&lake).await? },
        merging: merge::Merging::default(),
        steps: Mutex::default(),
        unrecovered: Unrecovered::default(),
    };
    let fenced = head.lineage.iter().flat_map(|lineage| lineage.fenced.clone()).collect();
    let is_catalog_new = run.control().refound_catalog(consent).await? || was_adopted;
    *has_begun |= is_catalog_new;
    let mut groups = run.find_groups(&fenced, None).await?;
    let is_replacement = !was_behind && !is_catalog_new && run.has_replaced_the_lake().await?;
    let was_behind = was_behind || is_replacement;
    run.was_behind = was_behind;
    run.check_no_clash(&stored, &fenced, &groups[1..]).await?;
    if is_catalog_new || was_behind {
        run.plan.owe(Owed::SkipGenerations).await?;
    }
    if was_behind && !preview {
        *has_begun = true;
        let homes = groups.iter().map(|it| it.0.group).filter(|id| *id != GroupId::CATALOG);
        let homes: Vec<_> = homes.collect();
        match is_replacement {
            true => lake.resume_in_place_of_the_lost(&homes).await?,
            false => lake.resume(&homes).await?,
        }
        between_steps()?;
    }
    let (catalog, _) = groups.remove(0);
    if is_catalog_new {
        hear_from_the_lake(run.control()).await?;
    }
    let (status, mut troubled) = (run.judge(catalog.group).await?, Vec::new());
    if run.is_troubled(catalog.group, &status).await? {
        troubled.push(describe(&catalog, &status));
        *has_begun = !preview;
        run.plan.owe(Owed::SkipGenerations).await?;
        run.reseed_catalog(&catalog, &status).await?;
    }
    if !preview {
        *has_begun = true;
        between_steps()?;
        // The lake's copy of it may be of an earlier version of Tidewater.
        run.control().prepare_catalog().await?;
        run.merge_catalogs().await?;
        between_steps()?;
        if run.plan.owes(Owed::SkipGenerations) {
            tidewater_sync::skip_lost_generations(run.control().router()).await?;
            run.plan.strike_out(Owed::SkipGenerations).await?;
        }
    }
    // Only a catalog that is in step can say which groups are missing from every disk.
    let emptied = run.control().emptied_groups(&run.ended(&fenced).await, preview).await?;
    *has_begun = !preview;
    let cause = "is gone from all its members' disks, and is rebuilt from the lake";
    troubled.extend(
        emptied.iter().map(|it| json!({"id": it.group, "region": it.region, "cause": cause})),
    );
    let emptied: BTreeSet<_> = emptied.iter().map(|it| it.group).collect();
    run.emptied = emptied.clone();
    if !troubled.is_empty() {
        // Once they are founded again, only this tells a later reseed that they were emptied.
        run.open_losses(&Vec::from_iter(emptied.iter().copied())).await?;
        groups = run.find_groups(&fenced, (!preview).then_some(&emptied)).await?.split_off(1);
    }
    run.between_steps()?;
    run.find_strays().await?;
    run.find_dissolved().await?;
    let cause = "is known only to the lake, and its databases are rebuilt in other groups";
    troubled.extend(run.strays.iter().map(|id| json!({"id": id, "region": "", "cause": cause})));
    run.survey(&groups).await?;
    if !preview {
        between_steps()?;
        run.finish_merging().await?;
        between_steps()?;
    }
    let routes = groups.iter().map(|(route, _)| route).collect();
    let reseeded = run.reseed_the_troubled(routes, &mut troubled).await?;
    if preview {
        let lost = run.homeless().filter(|it| emptied.contains(&it.group) && run.is_wanted(it));
        let lost = lost.filter(|it| !run.seen_to.contains(&it.db)).cloned().collect();
        run.recover(lost).await?;
    }
    run.between_steps()?;
    run.see_to_the_homeless(&reseeded).await?;
    run.between_steps()?;
    run.rejoin_the_waiting().await?;
    if !preview {
        groups.retain(|(route, _)| !run.retired.contains(&route.group));
        run.finish(&groups, &fenced).await?;
    }
    Ok(Report {
        preview,
        lake_was_behind: was_behind,
        last_snapshot_held: head.snapshot,
        snapshot: if preview { head.snapshot } else { lake.head().await?.snapshot },
        groups: troubled,
        databases: step::as_reported(run.steps.into_inner()),
    })
}

/// Waits until the lake has taken the catalog's records, or has turned them away.
async fn hear_from_the_lake(control: &Control) -> Result<()> {
    for _ in 0..WAITING.1 {
        let status = control.status_of(GroupId::CATALOG).await?;
        if status.rift.is_some() || status.is_checked && status.oldest_unconfirmed.is_none() {
            return Ok(());
        }
        tokio::time::sleep(WAITING.0).await;
    }
    Err(Code::OutcomeUnknown.error("the catalog is not reaching the lake: run this again"))
}

fn describe(route: &GroupRoute, status: &GroupStatus) -> Value {
    let cause = match status.rift {
        Some(rift) => rift.to_string(),
        None if status.rests_on_copies => "has started on copies of its members' folders".into(),
        None => "has writes that the lake lacks".into(),
    };
    json!({"id": route.group, "region": route.region, "cause": cause})
}

impl Reseeding {
    fn control(&self) -> &Control {
        &self.history.0.control
    }

    #[track_caller]
    fn between_steps(&self) -> Result<()> {
        if self.is_preview { Ok(()) } else { between_steps() }
    }

    /// The steps that come once every group has had its turn. None of `groups` has retired.
    async fn finish(
        &mut self,
        groups: &[(GroupRoute, GroupStatus)],
        fenced: &BTreeSet<GroupId>,
    ) -> Result<()> {
        between_steps()?;
        if self.plan.owes(Owed::CompareAgain) {
            self.mend_what_moved_meanwhile(groups).await?;
            self.plan.strike_out(Owed::CompareAgain).await?;
        }
        between_steps()?;
        self.finish_naming(groups).await?;
        between_steps()?;
        self.finish_deletes().await?;
        between_steps()?;
        let ended = self.in_lake.values().filter(|it| self.has_ended_anywhere(it.db));
        skip::note_last_lsns(self.control(), ended, self.lake.now()).await?;
        self.control().review_floors().await?;
        self.end_strays().await?;
        between_steps()?;
        self.control().list_ended_groups(fenced).await?;
        between_steps()?;
        self.end_groups_again().await?;
        std::mem::take(&mut self.plan).close().await?;
        self.unrecovered.check("Remove the cause and run this again")
    }

    /// A group's status, with the rift that the lake would find in its next shipment. One that is
    /// idle, stopped or just started may not have heard of that.
    async fn judge(&self, group: GroupId) -> Result<GroupStatus> {
        for _ in 0..WAITING.1 {
            let mut status = self.control().status_of(group).await?;
            let Some(sender) = &status.sender else {
                tokio::time::sleep(WAITING.0).await;
                continue;
            };
            let found = self.lake.head().await?.lineage.as_ref().and_then(|it| it.rift(sender));
            status.rift = match (status.rift, found) {
                (None, Some(Rift::Awaited))
                | (None | Some(Rift::Awaited | Rift::Reseeding), Some(Rift::LakeAhead(_))) => found,
                (known, _) => known,
            };
            return Ok(status);
        }
        Err(Code::Unavailable
            .error(format!("reseeding needs every group, and {group} commits nothing")))
    }

    async fn has_replaced_the_lake(&self) -> Result<bool> {
        let catalog = self.judge(GroupId::CATALOG).await?.sender;
        self.lake.replaces_a_lost_lake(&catalog.expect("judging waits for it")).await
    }

    /// A group that only lags is left to catch up.
    async fn is_troubled(&self, group: GroupId, status: &GroupStatus) -> Result<bool> {
        let is_stuck =
            status.oldest_unconfirmed.is_some_and(|it| self.lake.now().since(it) > STUCK_AFTER);
        // The lake may not have compared it yet.
        let is_unheard = status.sender.as_deref().is_some_and(tidewater_lake::awaits_comparison);
        Ok(self.was_behind
            || status.rift.is_some()
            || status.rests_on_copies
            // A reseed that another overtook may have opened a loss, which only a reseed ends.
            || self.lake.head().await?.is_reseeding(group)
            || is_unheard && crate::gaps::has_a_gap(self.control(), &self.lake, group).await?
            || is_stuck && self.has_a_gap(group).await?)
    }

    /// A database may move from a group whose turn is to come to one that has had it. The records
    /// that the first then gives up leave a gap in the second.
    async fn mend_what_moved_meanwhile(
        &mut self,
        groups: &[(GroupRoute, GroupStatus)],
    ) -> Result<()> {
        let ids: Vec<_> = groups.iter().map(|(route, _)| route.group).collect();
        self.was_behind = false;
        for _ in 0..MOST_ROUNDS {
            let parted = Vec::from_iter(self.left_out_of_step(&ids).await?);
            if parted.is_empty() {
                return Ok(());
            }
            (self.owners, self.seen_to) = Default::default();
            self.survey(groups).await?;
            let routes = groups.iter().map(|(route, _)| route);
            self.reseed_all(routes.filter(|it| parted.contains(&it.group)).collect()).await?;
            self.see_to_the_homeless(&parted).await?;
            self.rejoin_the_waiting().await?;
        }
        Err(Code::OutcomeUnknown
            .error("groups keep falling out of step with the lake: run this again"))
    }

    /// A catalog that is older than the lake may lack groups whose disks are gone too.
    async fn find_strays(&mut self) -> Result<()> {
        let head = self.lake.head().await?;
        let unmet = head.completeness().map(|it| it.0).filter(|id| !self.routes.contains_key(id));
        self.strays = match self.control().stray_groups(unmet.collect()).await {
            Err(_) if self.is_preview => Vec::new(),
            strays => strays?,
        };
        match self.is_preview || self.strays.is_empty() {
            true => Ok(()),
            false => self.lake.tell(&self.strays, GroupNews::Reseeding).await,
        }
    }

    /// A store from another history may have live databases in a group that has ended here.
    async fn find_dissolved(&mut self) -> Result<()> {
        let mut ended = match self.control().ended_groups().await {
            Err(_) if self.is_preview => return Ok(()),
            ended => ended?,
        };
        self.control().unfinished_write_off().await?.iter().for_each(|id| _ = ended.remove(id));
        self.retired.extend(ended.into_iter().filter(|id| !self.routes.contains_key(id)));
        Ok(())
    }

    async fn end_strays(&self) -> Result<()> {
        if self.strays.is_empty() {
            return Ok(());
        }
        self.lake.tell(&self.strays, GroupNews::Reseeded(self.lake.now())).await?;
        self.control().retire_strays(&self.strays).await
    }

    /// Fails, before a step is taken, if that needs consent which was not given.
    fn check_consent(&self) -> Result<()> {
        let steps = self.steps.lock();
        match steps.iter().find(|it| !self.consent.covers(it) && !self.is_preview) {
            None => Ok(()),
            Some(step) => Err(Code::OutcomeUnknown
                .error(format!("the reseed has stopped part of the way, {}", step.warning()))),
        }
    }

    async fn ended(&self, fenced: &BTreeSet<GroupId>) -> BTreeSet<GroupId> {
        fenced | &self.control().ended_groups().await.unwrap_or_default()
    }

    /// The catalog's comes first.
    async fn find_groups(
        &mut self,
        fenced: &BTreeSet<GroupId>,
        refound: Option<&BTreeSet<GroupId>>,
    ) -> Result<Vec<(GroupRoute, GroupStatus)>> {
        let groups = self.control().find_groups(&self.ended(fenced).await, refound).await?;
        self.routes = groups.iter().map(|(route, _)| (route.group, route.clone())).collect();
        let senders = groups.iter().filter_map(|(_, status)| status.sender.as_ref());
        self.retired = senders.filter(|it| it.is_retired).map(|it| it.group).collect();
        Ok(groups)
    }

    /// Finds out who has what. A catalog that may have been put back learns it too.
    async fn survey(&mut self, groups: &[(GroupRoute, GroupStatus)]) -> Result<()> {
        let (control, relearn) = (self.control().clone(), !self.is_preview);
        self.in_lake = self.lake.databases(|it| it.db != DbId::CATALOG).await?;
        let routes = Vec::from_iter(groups.iter().map(|(route, _)| route));
        let held = several_at_once(routes.iter().map(|it| control.holdings(it)).collect()).await?;
        let holdings = Vec::from_iter(routes.iter().copied().zip(held));
        for (route, held) in &holdings {
            held.iter().for_each(|info| self.note_owner(route.group, info));
        }
        self.listings = match control.listings().await {
            Err(_) if self.is_preview => BTreeMap::new(),
            listings => listings?,
        };
        if self.is_preview {
            // These include what the lake's catalog has deleted, if that is to replace the edges'.
            self.note_deleted(&Vec::from_iter(self.deleted.iter().copied())).await?;
        }
        holdings.iter().for_each(|(route, held)| self.note_outranked(route.group, held));
        self.list_with_the_dead().await?;
        if relearn {
            self.list_the_lakes_deleted().await?;
            let deleted = self.listings.values().filter(|it| it.is_wanted()).filter_map(|it| {
                Some((it.db, self.in_lake.get(&it.db).filter(|it| it.is_deleted())?.last.time))
            });
            control.date_deletes(&Vec::from_iter(deleted)).await?;
        }
        self.relearn_deletes().await?;
        self.relearn_erasures(holdings.iter().flat_map(|it| &it.1).collect()).await?;
        let held = holdings.iter().flat_map(|(at, held)| held.iter().map(|it| (at.group, it)));
        self.settle_names(held.collect()).await?;
        if !relearn {
            return Ok(());
        }
        between_steps()?;
        control.relearn_groups(&routes).await?;
        for (route, held) in holdings {
            let is_news = |it: &&DatabaseInfo| {
                let listed = self.listings.get(&it.db).map(|it| (it.epoch, it.home));
                let is_ended = self.in_lake.get(&it.db).is_some_and(Database::is_deleted);
                self.owners.get(&it.db).is_some_and(|it| it.1 == route.group && listed != Some(*it))
                    && !it.is_hidden
                    && !is_ended
                    && !self.is_erased(it.db)
                    && !self.naming.displaces(it.db)
            };
            control
                .relearn_databases(route.group, &held.iter().filter(is_news).collect::<Vec<_>>())
                .await?;
        }
        self.relearn_from_the_lake().await?;
        self.give_the_lake_versions().await
    }

    /// No group ships any until it has been reseeded.
    async fn give_the_lake_versions(&self) -> Result<()> {
        let has = self.lake.newest_versions().await?;
        self.lake.add_versions(&self.control().versions_for_lake(&has).await?).await
    }

    /// The catalog's records and a database's reach the lake apart, so the lake may have versions and
    /// databases that its own copy of the catalog lacks.
    async fn relearn_from_the_lake(&mut self) -> Result<()> {
        let control = self.control().clone();
        for (app, name, newest) in self.lake.newest_versions().await? {
            let first = control.newest_version(&name).await?.next();
            if first > newest {
                continue;
            }
            let mut versions = self.lake.stored_versions(app, [first, newest]).await?;
            versions.retain(|it| it.version >= first);
            for mut version in versions {
                // The lake keeps each with the rollout that it first came with.
                if self.lake.standing(app, version.version).await?
                    != tidewater_lake::Standing::Staged
                {
                    Arc::make_mut(&mut version).rollout = None;
                }
                if version.version == newest {
                    let rollout = rollouts::relearnt(&version, &self.merging.rollouts);
                    Arc::make_mut(&mut version).rollout = rollout;
                }
                control.relearn_version(&version).await?;
            }
        }
        let mut unlisted = BTreeMap::<_, Vec<_>>::new();
        for it in self.homeless().filter(|it| self.is_wanted(it)) {
            if !self.listings.get(&it.db).is_some_and(Listing::is_wanted) {
                let (group, info) = names::homed(it);
                unlisted.entry(group).or_default().push(info);
            }
        }
        for (group, databases) in &unlisted {
            control.relearn_databases(*group, &databases.iter().collect::<Vec<_>>()).await?;
        }
        if !unlisted.is_empty() {
            self.listings = control.listings().await?;
        }
        Ok(())
    }

    /// The lake's state of a database, if that shows that it has left the group which has this copy.
    fn moved_on(&self, group: GroupId, info: &DatabaseInfo) -> Option<&Database> {
        let last = self.in_lake.get(&info.db);
        last.filter(|last| last.group != group && last.position().epoch > info.position.epoch)
    }

    /// Whether this copy is still being filled, though the lake has seen it completed since.
    fn was_completed(&self, info: &DatabaseInfo) -> bool {
        let is_later =
            |last: &Database| last.first_lsn.is_some() && last.position() > info.position;
        info.is_hidden && self.in_lake.get(&info.db).is_some_and(is_later)
    }

    fn note_owner(&mut self, group: GroupId, info: &DatabaseInfo) {
        if self.moved_on(group, info).is_some() || self.was_completed(info) {
            return;
        }
        let owner = self.owners.entry(info.db).or_default();
        *owner = (*owner).max((info.position.epoch, group));
    }

    /// Asks every group afresh. It does so twice, since a database that is moving can slip between two
    /// groups' answers. It has then arrived before the second round begins.
    async fn look_again(&mut self, databases: &[DbId]) -> Result<()> {
        databases.iter().for_each(|db| _ = self.owners.remove(db));
        let groups: Vec<_> = self.routes.keys().copied().collect();
        for page in
            databases.chunks(ASKED_TOGETHER).flat_map(|page| [page, page]).collect::<Vec<_>>()
        {
            let finds = groups.iter().map(|it| self.control().mend(*it, Mend::Find(page.into())));
            let replies = several_at_once(finds.collect()).await?;
            for (group, reply) in groups.iter().zip(replies) {
                if let GroupReply::Databases(held) = reply {
                    held.iter().for_each(|info| self.note_owner(*group, info));
                }
            }
        }
        Ok(())
    }

    /// The databases that are alive in the lake, and that no group is known to hold.
    fn ownerless(&self) -> impl Iterator<Item = &Database> {
        self.in_lake.values().filter(|it| !it.is_deleted() && !self.owners.contains_key(&it.db))
    }

    /// Those of them that are not left to a write-off.
    fn homeless(&self) -> impl Iterator<Item = &Database> {
        self.ownerless().filter(|it| !self.is_with_the_dead(it))
    }

    /// Whether the catalog names this group for a database that is still to be rebuilt.
    async fn lacks_databases(&mut self, group: GroupId) -> Result<bool> {
        let is_named = |db| self.listings.get(db).is_some_and(|it| it.home == group);
        let lost = self.homeless().filter(|it| is_named(&it.db) && self.is_wanted(it));
        let lost = Vec::from_iter(lost.map(|it| it.db).filter(|db| !self.seen_to.contains(db)));
        self.look_again(&lost).await?;
        Ok(!self.retired.contains(&group) && lost.iter().any(|db| !self.owners.contains_key(db)))
    }

    /// A lake that was put back may have forgotten that groups were retired or written off.
    async fn end_groups_again(&self) -> Result<()> {
        let (head, unfinished) =
            (self.lake.head().await?, self.control().unfinished_write_off().await?);
        let is_open = |group: &GroupId| head.groups.get(group) != Some(&Group::Retired);
        let ended = self.control().ended_groups().await?.into_iter().filter(is_open);
        let (fenced, retired): (Vec<_>, Vec<_>) = ended.partition(|it| unfinished.contains(it));
        self.lake.tell(&fenced, GroupNews::WriteOff).await?;
        self.lake.tell(&retired, GroupNews::Retire).await
    }

    /// Whether a database that no group holds should have a home: it is whole, and nobody deleted it.
    fn is_wanted(&self, database: &Database) -> bool {
        database.first_lsn.is_some() && !self.is_deleted(database.db)
    }

    fn note(
        &self,
        action: Action,
        group: GroupId,
        home: Option<&DatabaseInfo>,
        lake: Option<&Database>,
    ) {
        self.steps.lock().push(Step::between(action, group, home, lake));
    }
}
