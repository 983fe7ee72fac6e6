//! `POST /v1/lake/reseed` with `{"preview"?: true}`, which needs an admin's token.
//!
//! Joins histories that have parted. A lake that is behind first jumps past every snapshot that can
//! have been given out. Then each group that is out of step is stopped, compared with the lake, and
//! started again, the catalog first. Where both sides have a database the home's rows win, and where
//! only the lake has it, it is recovered. Every step is safe to repeat.

mod group;
pub mod home;
mod rows;

use crate::History;
use axum::Json;
use axum::extract::State;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_control::{Body, Control, Listing};
use tidewater_lake::{Database, Lake, manifest::Group};
use tidewater_model::home::{DatabaseInfo, GroupReply, GroupRoute, GroupStatus};
use tidewater_model::mend::Mend;
use tidewater_model::shipping::GroupNews;
use tidewater_model::{DbId, Epoch, GroupId, Result, Timestamp};

/// A group whose records have waited this long may have a gap that nothing else shows.
const STUCK_AFTER: Duration = Duration::from_secs(60);
const ASKED_TOGETHER: usize = 10_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Options {
    #[serde(default)]
    preview: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Action {
    /// The lake's rows become the home's.
    Reseed,
    /// It is rebuilt from the lake.
    Recover,
    /// This group's copy goes, as the database has moved on from it.
    DropCopy,
    /// One side has deleted it, and so the other does too.
    Delete,
    /// Neither side has it any more, so its name is freed.
    Forget,
}

/// What is done with one database, and what each side had.
#[derive(Debug, Serialize)]
struct Step {
    name: String,
    group: GroupId,
    action: Action,
    home_position: Option<String>,
    lake_position: Option<String>,
    lake_time: Option<String>,
    rows_deleted: Option<u64>,
    rows_inserted: Option<u64>,
    /// A copy goes that has writes which are nowhere else. No other step loses anything for good.
    discards_writes: bool,
}

struct Reseeding {
    history: History,
    is_preview: bool,
    was_behind: bool,
    /// In a preview, this reads the store even if the lake has stopped.
    lake: Lake,
    routes: BTreeMap<GroupId, GroupRoute>,
    in_lake: BTreeMap<DbId, Database>,
    /// Empty while the catalog can't be read.
    listings: BTreeMap<DbId, Listing>,
    /// The highest epoch in which any group holds each database.
    owners: BTreeMap<DbId, (Epoch, GroupId)>,
    /// Databases that no group holds, and that one still has the next records of, or has been given.
    seen_to: BTreeSet<DbId>,
    steps: Mutex<Vec<Step>>,
}

pub(crate) async fn post(
    State(history): State<History>,
    Body(Options { preview }): Body<Options>,
) -> Result<Json<Value>> {
    let lake = history.0.lake.clone();
    let (was_behind, (stored, head)) = (lake.is_behind().await?, lake.as_stored().await?);
    let mut run = Reseeding {
        lake: if preview { stored } else { lake.clone() },
        history,
        is_preview: preview,
        was_behind,
        routes: BTreeMap::new(),
        in_lake: BTreeMap::new(),
        listings: BTreeMap::new(),
        owners: BTreeMap::new(),
        seen_to: BTreeSet::new(),
        steps: Mutex::default(),
    };
    let fenced = head.lineage.iter().flat_map(|lineage| lineage.fenced.clone()).collect();
    let mut groups = run.find_groups(&fenced, false).await?;
    if was_behind && !preview {
        let homes = groups.iter().map(|it| it.0.group).filter(|id| *id != GroupId::CATALOG);
        lake.resume(&homes.collect::<Vec<_>>()).await?;
    }
    let (catalog, status) = groups.remove(0);
    let mut troubled = Vec::new();
    if run.is_troubled(&status) {
        troubled.push(describe(&catalog, &status));
        run.reseed_catalog(&catalog, &status).await?;
    }
    // Only a catalog that is in step can say which groups are missing from every disk.
    let emptied = run.control().emptied_groups(&run.ended(&fenced).await).await;
    let cause = "is gone from all its members' disks, and is rebuilt from the lake";
    troubled.extend(
        emptied.iter().map(|it| json!({"id": it.group, "region": it.region, "cause": cause})),
    );
    let emptied: BTreeSet<_> = emptied.iter().map(|it| it.group).collect();
    if !troubled.is_empty() {
        groups = run.find_groups(&fenced, !preview).await?.split_off(1);
    }
    run.survey(&groups).await?;
    let mut reseeded = Vec::new();
    groups.retain(|(route, status)| run.is_troubled(status) || emptied.contains(&route.group));
    for (route, status) in &groups {
        troubled.extend((!emptied.contains(&route.group)).then(|| describe(route, status)));
        reseeded.push(route.group);
        run.reseed_group(route, status, emptied.contains(&route.group)).await?;
    }
    if preview {
        let lost = run.homeless().filter(|it| emptied.contains(&it.group) && run.is_wanted(it));
        lost.for_each(|it| run.note(Action::Recover, it.group, None, Some(it)));
    }
    run.see_to_the_homeless(&reseeded).await?;
    if !preview {
        run.end_groups_again().await?;
    }
    Ok(Json(json!({
        "preview": preview,
        "lake_was_behind": was_behind,
        "last_snapshot_held": head.snapshot,
        "snapshot": if preview { head.snapshot } else { lake.head().await?.snapshot },
        "groups": troubled,
        "databases": *run.steps.lock(),
    })))
}

fn describe(route: &GroupRoute, status: &GroupStatus) -> Value {
    let cause =
        status.rift.map_or("has writes that the lake lacks".into(), |rift| rift.to_string());
    json!({"id": route.group, "region": route.region, "cause": cause})
}

impl Reseeding {
    fn control(&self) -> &Control {
        &self.history.0.control
    }

    fn is_troubled(&self, status: &GroupStatus) -> bool {
        let is_stuck =
            status.oldest_unconfirmed.is_some_and(|it| Timestamp::now().since(it) > STUCK_AFTER);
        self.was_behind || status.rift.is_some() || is_stuck
    }

    async fn ended(&self, fenced: &BTreeSet<GroupId>) -> BTreeSet<GroupId> {
        fenced | &self.control().ended_groups().await.unwrap_or_default()
    }

    /// The catalog's comes first.
    async fn find_groups(
        &mut self,
        fenced: &BTreeSet<GroupId>,
        refound: bool,
    ) -> Result<Vec<(GroupRoute, GroupStatus)>> {
        let groups = self.control().find_groups(&self.ended(fenced).await, refound).await?;
        self.routes = groups.iter().map(|(route, _)| (route.group, route.clone())).collect();
        Ok(groups)
    }

    /// Finds out who has what. A catalog that may have been put back learns it too.
    async fn survey(&mut self, groups: &[(GroupRoute, GroupStatus)]) -> Result<()> {
        let (control, relearn) = (self.control().clone(), !self.is_preview);
        self.in_lake = self.lake.databases(|it| it.db != DbId::CATALOG).await?;
        let mut holdings = Vec::new();
        for (route, _) in groups {
            let held = control.holdings(route).await?;
            held.iter().for_each(|info| self.note_owner(route.group, info));
            holdings.extend(relearn.then_some((route, held)));
        }
        self.listings = match control.listings().await {
            Err(_) if self.is_preview => BTreeMap::new(),
            listings => listings?,
        };
        if relearn {
            let is_replaced = |it: &&Listing| {
                it.is_wanted() && self.in_lake.get(&it.db).is_some_and(Database::is_deleted)
            };
            let replaced: Vec<_> =
                self.listings.values().filter(is_replaced).map(|it| it.db).collect();
            control.forget_lost(&[], &replaced, &[]).await?;
        }
        for (route, held) in holdings {
            control.relearn_group(route).await?;
            let is_news = |it: &&DatabaseInfo| {
                let listed = self.listings.get(&it.db).map(|it| (it.epoch, it.home));
                let is_ended = self.in_lake.get(&it.db).is_some_and(Database::is_deleted);
                self.owners[&it.db].1 == route.group
                    && listed != Some(self.owners[&it.db])
                    && !it.is_hidden
                    && !is_ended
            };
            control
                .relearn_databases(route.group, &held.iter().filter(is_news).collect::<Vec<_>>())
                .await?;
        }
        if !self.is_preview {
            self.lake.add_versions(&control.all_versions().await?).await?;
        }
        Ok(())
    }

    fn note_owner(&mut self, group: GroupId, info: &DatabaseInfo) {
        let owner = self.owners.entry(info.db).or_default();
        *owner = (*owner).max((info.position.epoch, group));
    }

    /// Asks every group afresh, since a database that is moving can slip between two lists.
    async fn look_again(&mut self, databases: &[DbId]) -> Result<()> {
        databases.iter().for_each(|db| _ = self.owners.remove(db));
        let groups: Vec<_> = self.routes.keys().copied().collect();
        for page in databases.chunks(ASKED_TOGETHER) {
            for group in groups.iter().chain(groups.iter().rev()) {
                if let GroupReply::Databases(held) =
                    self.control().mend(*group, Mend::Find(page.into())).await?
                {
                    held.iter().for_each(|info| self.note_owner(*group, info));
                }
            }
        }
        Ok(())
    }

    /// The databases that are alive in the lake, and that no group is known to hold.
    fn homeless(&self) -> impl Iterator<Item = &Database> {
        self.in_lake.values().filter(|it| !it.is_deleted() && !self.owners.contains_key(&it.db))
    }

    async fn see_to_the_homeless(&mut self, reseeded: &[GroupId]) -> Result<()> {
        let unheld = |it: &&Listing| {
            it.is_live() && !self.owners.contains_key(&it.db) && !self.in_lake.contains_key(&it.db)
        };
        let unheld: Vec<_> = self.listings.values().filter(unheld).map(|it| it.db).collect();
        let homeless: Vec<_> =
            self.homeless().map(|it| it.db).filter(|db| !self.seen_to.contains(db)).collect();
        self.look_again(&[&homeless[..], &unheld].concat()).await?;
        if !self.is_preview && homeless.len() + unheld.len() > 0 {
            self.listings = self.control().listings().await?;
        }
        // A group that is in step ships the end of its own databases, and a write-off sees to those
        // of a group that is dead.
        let is_doubtful = |group| reseeded.contains(&group) || !self.routes.contains_key(&group);
        let is_dead = |it: &Listing| it.is_wanted() && !self.routes.contains_key(&it.home);
        let left = self.homeless().filter(|it| !self.seen_to.contains(&it.db));
        let left = left.filter(|it| !self.listings.get(&it.db).is_some_and(is_dead));
        let (wanted, ended): (Vec<_>, Vec<_>) = left.cloned().partition(|it| self.is_wanted(it));
        let ended: Vec<_> = ended.into_iter().filter(|it| is_doubtful(it.group)).collect();
        ended.iter().for_each(|it| self.note(Action::Delete, it.group, None, Some(it)));
        let is_lost = |it: &&Listing| {
            it.is_live()
                && is_doubtful(it.home)
                && !is_dead(it)
                && !self.owners.contains_key(&it.db)
        };
        let lost: Vec<_> =
            unheld.iter().filter_map(|db| self.listings.get(db)).filter(is_lost).collect();
        self.steps
            .lock()
            .extend(lost.iter().map(|it| Step::new(&it.name, it.home, Action::Forget)));
        if !self.is_preview {
            let lost: Vec<_> = lost.iter().map(|it| it.db).collect();
            self.lake.end(&ended.iter().map(|it| it.db).collect::<Vec<_>>(), |_| true).await?;
            self.control().forget_lost(&[], &lost, &[]).await?;
        }
        self.recover(wanted).await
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

    /// Whether a database that no group holds should have a home.
    fn is_wanted(&self, database: &Database) -> bool {
        let is_listed =
            self.listings.get(&database.db).map_or(self.listings.is_empty(), Listing::is_wanted);
        is_listed && database.first_lsn.is_some()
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

impl Step {
    fn new(name: &str, group: GroupId, action: Action) -> Self {
        let (home_position, lake_position, lake_time, rows_deleted, rows_inserted) =
            Default::default();
        Self {
            name: name.into(),
            group,
            action,
            home_position,
            lake_position,
            lake_time,
            rows_deleted,
            rows_inserted,
            discards_writes: false,
        }
    }

    fn between(
        action: Action,
        group: GroupId,
        home: Option<&DatabaseInfo>,
        lake: Option<&Database>,
    ) -> Self {
        let name = home.map(|it| &it.name).or(lake.map(|it| &it.name));
        Self {
            home_position: home.map(|it| it.position.to_string()),
            lake_position: lake.map(|it| it.position().to_string()),
            lake_time: lake.map(|it| it.last.time.to_string()),
            ..Self::new(name.map_or("", String::as_str), group, action)
        }
    }
}
