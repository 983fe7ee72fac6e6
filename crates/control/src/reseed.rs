//! The catalog's part in reseeding: it finds the groups, and learns from them what it has lost.

use crate::Control;
use crate::databases::State;
use crate::layout::{GroupState, Layout, MEMBERS};
use crate::several::{GROUPS_AT_ONCE, several_at_once};
use futures::future::{join_all, try_join_all};
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::config::Role;
use tidewater_model::home::{
    DatabaseInfo, GroupCall, GroupReply, GroupRoute, GroupStatus, NodeCall, NodeStatus,
};
use tidewater_model::lineage::{Rift, Sender};
use tidewater_model::mend::{Buffered, Mend, Mended};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, Code, DbId, Epoch, GroupId, NodeId, Result, Timestamp, Version};

const PAGE: u32 = 10_000;
const WRITTEN_TOGETHER: usize = 1000;

/// A database's row in the catalog, as far as reseeding and recovery need it.
#[derive(Clone, Debug)]
pub struct Listing {
    pub db: DbId,
    pub name: String,
    pub app: Option<AppId>,
    pub home: GroupId,
    pub epoch: Epoch,
    pub tokens_revoked_before: Timestamp,
    state: State,
    is_hidden: bool,
}

impl Listing {
    pub fn delete(&mut self) {
        self.state = State::Deleted;
    }

    pub fn is_deleted(&self) -> bool {
        matches!(self.state, State::Deleting | State::Deleted)
    }

    /// Whether its delete has finished, so that no group holds it.
    pub fn has_ended(&self) -> bool {
        self.state == State::Deleted
    }

    pub fn is_being_deleted(&self) -> bool {
        self.state == State::Deleting
    }

    /// Whether users may have it, and haven't deleted it.
    pub fn is_wanted(&self) -> bool {
        !self.is_deleted() && !self.is_hidden
    }

    pub fn is_live(&self) -> bool {
        self.state == State::Live && !self.is_hidden
    }
}

/// Whether no edge that answered has a group, and its members that didn't are a dead minority.
fn is_emptied(
    route: &GroupRoute,
    layout: &Layout,
    answered: &BTreeMap<NodeId, NodeStatus>,
) -> bool {
    let silent: Vec<_> = route.members.iter().filter(|it| !answered.contains_key(it)).collect();
    !answered.values().any(|node| node.groups.contains(&route.group))
        && silent.iter().all(|it| layout.is_dead(**it))
        && 2 * silent.len() < route.members.len()
}

impl Control {
    /// Every database that meets a condition on `?1`, deleted ones too. One that has been erased is never
    /// live here, even if the catalog is from before that.
    pub(crate) async fn listings_where(
        &self,
        condition: &str,
        argument: &str,
    ) -> Result<Vec<Listing>> {
        let mut all = Vec::<Listing>::new();
        loop {
            let sql = Sql::new(format!(
                "SELECT id, name, app, home, epoch, tokens_revoked_before, state, hidden
                 FROM databases WHERE id > ?2 AND ({condition}) ORDER BY id LIMIT ?3"
            ));
            let sql = sql.bind(argument).bind(all.last().map_or(DbId(0), |it| it.db)).bind(PAGE);
            let page = self.catalog().read(sql, |row| Listing {
                db: row.get(),
                name: row.get(),
                app: row.get(),
                home: row.get(),
                epoch: row.get(),
                tokens_revoked_before: row.get(),
                state: row.get(),
                is_hidden: row.flag(),
            });
            let before = all.len();
            all.extend(page.await?);
            for listing in all[before..].iter_mut().filter(|it| !it.is_deleted()) {
                if self.net().erased().contains(listing.db) {
                    listing.state = State::Deleting;
                }
            }
            if all.len() < before + PAGE as usize {
                return Ok(all);
            }
        }
    }

    /// A catalog that waits to be vouched for holds each read until that times out. If the store is
    /// behind too, only the reseed ends that wait, and must not queue behind it.
    async fn check_not_waiting(&self) -> Result<()> {
        let leader = self.group_status(GroupId::CATALOG, Timeouts::COMMIT).await?.leader;
        let waiting = self.call_node(leader, &NodeCall::Status, Timeouts::COMMIT).await?.unvouched;
        match waiting.iter().any(|it| it.0 == GroupId::CATALOG) {
            true => Err(Code::Unavailable.error("the catalog waits to be vouched for: try again")),
            false => Ok(()),
        }
    }

    async fn layout_unless_waiting(&self) -> Result<Layout> {
        self.check_not_waiting().await?;
        self.layout().await
    }

    pub async fn listings(&self) -> Result<BTreeMap<DbId, Listing>> {
        self.check_not_waiting().await?;
        Ok(self.listings_where("?1 = ''", "").await?.into_iter().map(|it| (it.db, it)).collect())
    }

    /// The databases whose tokens have been revoked.
    pub async fn revoked_listings(&self) -> Result<Vec<Listing>> {
        self.listings_where("?1 = '' AND tokens_revoked_before > 0", "").await
    }

    pub async fn unfinished_deletes(&self) -> Result<Vec<DbId>> {
        let listings = self.listings_where("state = ?1", "deleting").await?;
        Ok(listings.iter().map(|it| it.db).collect())
    }

    pub async fn listings_of(&self, databases: &[DbId]) -> Result<Vec<Listing>> {
        self.listings_where("id IN (SELECT value FROM json_each(?1))", &json(&databases)).await
    }

    pub async fn mend(&self, group: GroupId, what: Mend) -> Result<GroupReply> {
        Ok(self.router().call_group(group, GroupCall::Mend(what), Timeouts::SQL).await?.0)
    }

    /// Those of these databases whose deletes are in a group's log.
    pub async fn deleted_in(&self, group: GroupId, databases: &[DbId]) -> Result<Vec<DbId>> {
        match self.mend(group, Mend::Deleted(databases.into())).await? {
            GroupReply::Mended(Mended::Deleted(deleted)) => Ok(deleted),
            other => unreachable!("{other:?} in reply to Deleted"),
        }
    }

    /// The databases that a group has sealed for any of `targets`.
    pub async fn sealed_in(
        &self,
        group: GroupId,
        targets: Vec<GroupId>,
    ) -> Result<Vec<DatabaseInfo>> {
        match self
            .router()
            .call_group(group, GroupCall::SealedFor(targets), Timeouts::COMMIT)
            .await?
        {
            (GroupReply::Databases(sealed), _) => Ok(sealed),
            (other, _) => unreachable!("{other:?} in reply to SealedFor"),
        }
    }

    pub async fn buffered(&self, group: GroupId) -> Result<Buffered> {
        match self.mend(group, Mend::Buffered).await? {
            GroupReply::Mended(Mended::Buffered(buffered)) => Ok(buffered),
            other => unreachable!("{other:?} in reply to Buffered"),
        }
    }

    pub async fn listed_route(&self, group: GroupId) -> Option<GroupRoute> {
        Some(self.layout_unless_waiting().await.ok()?.groups.remove(&group)?.route)
    }

    /// The groups of whose members a majority has been declared dead.
    pub async fn mostly_dead(&self) -> Result<Vec<GroupRoute>> {
        let layout = self.layout().await?;
        let routes = layout.groups.values().map(|it| &it.route);
        Ok(routes.filter(|it| layout.are_mostly_dead(&it.members)).cloned().collect())
    }

    /// The databases whose moves the catalog has not seen end, with their targets and epochs.
    pub async fn unfinished_moves(&self) -> Result<Vec<(DbId, (GroupId, Epoch))>> {
        let sql = Sql::new("SELECT db, target, epoch FROM moves ORDER BY epoch");
        self.catalog().read(sql, |row| (row.get(), (row.get(), row.get()))).await
    }

    pub async fn status_of(&self, group: GroupId) -> Result<GroupStatus> {
        Ok(self.group_status(group, Timeouts::COMMIT).await?.status)
    }

    pub async fn holdings(&self, route: &GroupRoute) -> Result<Vec<DatabaseInfo>> {
        let mut all = Vec::<DatabaseInfo>::new();
        loop {
            let page = self.list_group(route, all.last().map_or(DbId(0), |it| it.db), PAGE).await?;
            if page.is_empty() {
                return Ok(all);
            }
            all.extend(page);
        }
    }

    /// The id, name and newest version of each app that a group has.
    pub async fn apps_of(&self, group: GroupId) -> Result<Vec<(AppId, String, Version)>> {
        self.apps_in(group, Timeouts::COMMIT).await
    }

    pub(crate) async fn apps_in(
        &self,
        group: GroupId,
        timeouts: Timeouts,
    ) -> Result<Vec<(AppId, String, Version)>> {
        match self.router().call_group(group, GroupCall::Mend(Mend::Apps), timeouts).await? {
            (GroupReply::Mended(Mended::Apps(apps)), _) => Ok(apps),
            (other, _) => unreachable!("{other:?} in reply to Apps"),
        }
    }

    /// An app's versions from `first` to `last`, as a group has them.
    pub async fn versions_in(
        &self,
        group: GroupId,
        app: AppId,
        (first, last): (Version, Version),
    ) -> Result<Vec<Arc<StoredVersion>>> {
        let mut versions = Vec::<Arc<StoredVersion>>::new();
        loop {
            let next = versions.last().map_or(first, |it| it.version.next());
            match self.mend(group, Mend::Versions(app, next)).await? {
                GroupReply::Mended(Mended::Versions(page)) if next <= last && !page.is_empty() => {
                    versions.extend(page.into_iter().filter(|it| it.version <= last));
                }
                _ => return Ok(versions),
            }
        }
    }

    /// Every app's versions after those that the lake `has`, in order.
    pub async fn versions_for_lake(
        &self,
        has: &[(AppId, String, Version)],
    ) -> Result<Vec<Arc<StoredVersion>>> {
        let (names, mut all) = (Sql::new("SELECT name FROM apps"), Vec::new());
        for name in self.catalog().read(names, |row| row.get::<String>()).await? {
            let app = self.app(&name).await?.versions;
            let had = has.iter().find(|it| app.last().is_some_and(|last| last.app == it.0));
            // It may have the newest, and lack the end of its rollout.
            let whole_to = app.newest().0 - u32::from(app.rollout().is_some());
            let lacking = had.map_or(0, |it| it.2.0).min(whole_to) + 1..=app.newest().0;
            all.extend(lacking.filter_map(|it| app.for_lake(Version(it))));
        }
        Ok(all)
    }

    /// The groups that are retired or written off, if the catalog can say.
    pub async fn ended_groups(&self) -> Result<BTreeSet<GroupId>> {
        self.check_not_waiting().await?;
        let sql = Sql::new("SELECT id FROM groups WHERE state = 'retired' OR written_off NOTNULL");
        Ok(self.catalog().read(sql, |row| row.get()).await?.into_iter().collect())
    }

    /// The groups that the catalog lists and no edge has. A preview does without a catalog that
    /// has stopped.
    pub async fn emptied_groups(
        &self,
        ended: &BTreeSet<GroupId>,
        is_preview: bool,
    ) -> Result<Vec<GroupRoute>> {
        let layout = match self.layout_unless_waiting().await {
            Err(_) if is_preview => Layout::default(),
            layout => layout?,
        };
        let nodes = self.survey_edges().await;
        let is_emptied = |route: &&GroupRoute| {
            is_emptied(route, &layout, &nodes) && !ended.contains(&route.group)
        };
        let founded = layout.groups.values().filter(|it| it.state != GroupState::Founding);
        let emptied: Vec<_> = founded.map(|it| &it.route).filter(is_emptied).cloned().collect();
        self.check_all_answered(emptied.first().map(|it| it.group), &layout, &nodes)?;
        Ok(emptied)
    }

    /// Founds the catalog again if no edge that answers has it, and says whether it did. A silent
    /// edge may have it still, so that takes an operator's `consent`.
    pub async fn refound_catalog(&self, consent: bool) -> Result<bool> {
        let (config, nodes) = (self.net().config(), self.survey_edges().await);
        if nodes.is_empty() || nodes.values().any(|node| node.groups.contains(&GroupId::CATALOG)) {
            return Ok(false);
        }
        let silent = config.with_role(Role::Edge).filter(|it| !nodes.contains_key(&it.id));
        let silent: Vec<_> = silent.map(|it| &*it.name).collect();
        let advice = match silent[..] {
            [] | [_] if consent => None,
            [] => Some("to rebuild it from the lake, run this with --yes".into()),
            [one] => Some(format!(
                "{one} doesn't answer. Start it, or if it is gone for good run this with --yes"
            )),
            _ => Some(format!(
                "{} don't answer. Start them, or take those that are gone for good out of the \
                 configuration",
                silent.join(", ")
            )),
        };
        if let Some(advice) = advice {
            let message = format!("no edge that answers has the catalog: {advice}");
            return Err(Code::Unavailable.error(message));
        }
        self.forget_leaving(GroupId::CATALOG, &nodes).await?;
        let mut members: Vec<_> = nodes.into_keys().collect();
        members
            .sort_by_key(|id| config.catalog.iter().position(|it| it == id).unwrap_or(usize::MAX));
        members.truncate(MEMBERS);
        let route = GroupRoute { group: GroupId::CATALOG, region: String::new(), members };
        for member in &route.members {
            let region = config.node(*member).map(|it| it.region.clone()).unwrap_or_default();
            let found = NodeCall::FoundGroup(GroupRoute { region, ..route.clone() });
            self.call_node(*member, &found, Timeouts::COMMIT).await?;
        }
        self.router().learn(&route);
        Ok(true)
    }

    /// An edge that has left a group would take no seat in its new history, and tell others to leave.
    async fn forget_leaving(
        &self,
        group: GroupId,
        edges: &BTreeMap<NodeId, NodeStatus>,
    ) -> Result<()> {
        let call = NodeCall::ForgetLeaving(group);
        let calls = edges.keys().map(|edge| self.call_node(*edge, &call, Timeouts::COMMIT));
        try_join_all(calls.collect::<Vec<_>>()).await.map(drop)
    }

    /// Those of the lake's groups that neither the catalog nor any edge knows of.
    pub async fn stray_groups(&self, mut in_lake: Vec<GroupId>) -> Result<Vec<GroupId>> {
        let (layout, ended) = (self.layout_unless_waiting().await?, self.ended_groups().await?);
        in_lake.retain(|id| !layout.groups.contains_key(id) && !ended.contains(id));
        if !in_lake.is_empty() {
            let nodes = self.survey_edges().await;
            in_lake.retain(|id| !nodes.values().any(|node| node.groups.contains(id)));
            self.check_all_answered(in_lake.first().copied(), &layout, &nodes)?;
        }
        Ok(in_lake)
    }

    /// What those of these groups that have a leader would say of themselves in a shipment.
    pub async fn senders_among(&self, groups: &BTreeSet<GroupId>) -> Vec<Sender> {
        let held = self.survey_edges().await.into_values().flat_map(|node| node.groups);
        let held = BTreeSet::from_iter(held.filter(|id| groups.contains(id)));
        let led = self.survey(Vec::new(), Vec::from_iter(held)).await.groups;
        led.into_values().filter_map(|led| Some(*led.status.sender?)).collect()
    }

    /// Whether most edges answer, and none of those has a group of homes.
    pub async fn has_no_homes(&self) -> bool {
        let nodes = self.survey_edges().await;
        2 * nodes.len() > self.net().config().with_role(Role::Edge).count()
            && nodes.values().flat_map(|node| &node.groups).all(|id| *id == GroupId::CATALOG)
    }

    async fn survey_edges(&self) -> BTreeMap<NodeId, NodeStatus> {
        let edges = self.net().config().with_role(Role::Edge).map(|node| node.id).collect();
        self.survey(edges, Vec::new()).await.nodes
    }

    /// A group that is `missing` may be on any edge that is silent, unless that has been let go.
    fn check_all_answered(
        &self,
        missing: Option<GroupId>,
        layout: &Layout,
        answered: &BTreeMap<NodeId, NodeStatus>,
    ) -> Result<()> {
        let config = self.net().config();
        let mut edges = config.with_role(Role::Edge).filter(|it| layout.is_needed(it.id));
        match missing.zip(edges.find(|it| !answered.contains_key(&it.id))) {
            None => Ok(()),
            Some((group, silent)) => Err(Code::Unavailable.error(format!(
                "no edge that answers has group {group}, and {} doesn't answer: start it, or declare \
                 it dead, and run this again",
                silent.name
            ))),
        }
    }

    /// Every group that the catalog or any edge knows of, but for those that have `ended`. With
    /// `refound`, those of them that all their members have lost are founded again, empty, and no
    /// other may be missing.
    pub async fn find_groups(
        &self,
        ended: &BTreeSet<GroupId>,
        refound: Option<&BTreeSet<GroupId>>,
    ) -> Result<Vec<(GroupRoute, GroupStatus)>> {
        let layout = match self.layout_unless_waiting().await {
            Err(_) if refound.is_none() => Layout::default(),
            layout => layout?,
        };
        let (config, nodes) = (self.net().config(), self.survey_edges().await);
        let mut ids: BTreeSet<_> = nodes.values().flat_map(|node| node.groups.clone()).collect();
        let listed = layout.groups.values().filter(|it| !ended.contains(&it.route.group));
        for route in
            listed.clone().filter(|it| it.state != GroupState::Founding).map(|it| &it.route)
        {
            let is_gone = is_emptied(route, &layout, &nodes);
            if is_gone && refound.is_some_and(|it| it.contains(&route.group)) {
                self.forget_leaving(route.group, &nodes).await?;
                // A dead member's log is of another history. The driver fills its seat.
                let mut route = route.clone();
                route.members.retain(|it| nodes.contains_key(it));
                let found = NodeCall::FoundGroup(route.clone());
                join_all(
                    route.members.iter().map(|it| self.call_node(*it, &found, Timeouts::COMMIT)),
                )
                .await;
            }
            ids.extend((refound.is_some() || !is_gone).then_some(route.group));
        }
        ids.insert(GroupId::CATALOG);
        let ask = async |id: GroupId| (id, self.group_status(id, Timeouts::COMMIT).await);
        let (asks, mut found): (Vec<_>, _) =
            (ids.difference(ended).copied().map(ask).collect(), Vec::new());
        for (group, led) in join_all(asks).await {
            let led = led.map_err(|error| {
                Code::Unavailable.error(format!(
                    "reseeding needs every group, and {error}. If it is lost for good, declare its \
                     members dead"
                ))
            });
            let known = layout.groups.get(&group).map(|it| &it.route);
            if led.is_err() && known.is_some_and(|route| layout.has_lost_majority(route, &nodes)) {
                continue;
            }
            let led = led?;
            let region =
                known.map(|it| &it.region).or(config.node(led.leader).map(|it| &it.region));
            let route = GroupRoute {
                group,
                region: region.cloned().unwrap_or_default(),
                members: led.status.members.clone(),
            };
            found
                .extend((led.status.rift != Some(Rift::WrittenOff)).then_some((route, led.status)));
        }
        Ok(found)
    }

    /// Adds these groups, and the versions that they have, if the catalog has lost them.
    pub async fn relearn_groups(&self, routes: &[&GroupRoute]) -> Result<()> {
        for routes in routes.chunks(GROUPS_AT_ONCE) {
            let regions = Sql::new(
                "INSERT OR IGNORE INTO regions (name) SELECT value->>'region' FROM json_each(?)",
            );
            let groups = Sql::new(
                "INSERT OR IGNORE INTO groups (id, region, members, state)
                 SELECT value->>'group', value->>'region', value->'members', 'open' FROM json_each(?)",
            );
            self.catalog().write([regions, groups].map(|sql| sql.bind(json(&routes)))).await?;
            let asks = routes.iter().map(|route| self.versions_to_relearn(route.group));
            for version in several_at_once(asks.collect()).await?.concat() {
                match version.version.cmp(&self.newest_version(&version.app_name).await?) {
                    Ordering::Less => {}
                    Ordering::Equal => self.relearn_rollout(&version).await?,
                    Ordering::Greater => self.relearn_version(&version).await?,
                }
            }
        }
        Ok(())
    }

    /// A group's versions that the catalog lacks, or has with an earlier rollout.
    async fn versions_to_relearn(&self, group: GroupId) -> Result<Vec<Arc<StoredVersion>>> {
        let mut news = Vec::new();
        for (app, name, newest) in self.apps_of(group).await? {
            let known = self.app(&name).await?.versions;
            let held = self.versions_in(group, app, (known.newest().max(Version(1)), newest));
            let is_news = |it: &Arc<StoredVersion>| {
                it.version > known.newest()
                    || known.last().is_some_and(|last| it.has_later_rollout_than(last))
            };
            news.extend(held.await?.into_iter().filter(is_news));
        }
        Ok(news)
    }

    /// How many of an app's versions the catalog has.
    pub async fn newest_version(&self, app: &str) -> Result<Version> {
        Ok(self.app(app).await?.versions.newest())
    }

    /// Adds an app's next version, which only the lake or a group had.
    pub async fn relearn_version(&self, version: &StoredVersion) -> Result<()> {
        let known = self.app(&version.app_name).await?.versions;
        // On top of another history's version, it could never be read again.
        if known.last().is_some_and(|it| it.version.next() == version.version)
            && !known.is_followed_by(version)
        {
            return Err(Code::Conflict.error(format!(
                "two histories each have their own version {} of {}, and can't be joined",
                known.newest(),
                version.app_name
            )));
        }
        self.record(version, None).await.map(drop)
    }

    /// Lists as retired the groups that only the lake knows of, so that their ids stay taken.
    pub async fn retire_strays(&self, strays: &[GroupId]) -> Result<()> {
        let sql = Sql::new(
            "INSERT OR IGNORE INTO groups (id, region, members, state)
             SELECT value, '', '[]', 'retired' FROM json_each(?)",
        );
        self.catalog().write([sql.bind(json(&strays))]).await.map(drop)
    }

    /// Lists as retired the groups that the catalog lacks, and that the lake has `fenced` or that know
    /// that they were written off.
    pub async fn list_ended_groups(&self, fenced: &BTreeSet<GroupId>) -> Result<()> {
        let (last, mut ended) = (self.layout().await?.last_group, Vec::from_iter(fenced.clone()));
        let held = self.survey_edges().await.into_values().flat_map(|node| node.groups);
        for group in held.filter(|id| *id > last && !fenced.contains(id)).collect::<BTreeSet<_>>() {
            let is_written_off = self.status_of(group).await?.rift == Some(Rift::WrittenOff);
            ended.extend(is_written_off.then_some(group));
        }
        ended.retain(|id| *id > last);
        if ended.is_empty() { Ok(()) } else { self.retire_strays(&ended).await }
    }

    /// Gives a group that was put back the versions that it has lost.
    pub async fn catch_up(&self, group: GroupId) -> Result<()> {
        self.give_all_versions(group, BTreeMap::new()).await.map(drop)
    }

    pub async fn delete_in(&self, group: GroupId, db: DbId) -> Result<()> {
        self.router().call_group(group, GroupCall::Delete(db), Timeouts::SQL).await.map(drop)
    }

    /// Deletes a database whose name a later one has. It is listed all the same, for its past.
    pub async fn displace(&self, group: GroupId, info: &DatabaseInfo) -> Result<()> {
        self.delete_in(group, info.db).await?;
        let sql = Sql::new(
            "INSERT INTO databases (id, name, app, first_home, home, state, since)
             VALUES (?1, ?2, ?3, ?4, ?4, 'deleted', ?5)
             ON CONFLICT DO UPDATE SET state = 'deleted', since = ?5",
        );
        let sql = sql.bind(info.db).bind(&info.name).bind(info.app).bind(group);
        self.catalog().write([sql.bind(self.now())]).await.map(drop)
    }

    /// Lists these databases, which are whole, as a group's. One whose name another has taken is left out.
    pub async fn relearn_databases(
        &self,
        group: GroupId,
        databases: &[&DatabaseInfo],
    ) -> Result<()> {
        for page in databases.chunks(WRITTEN_TOGETHER) {
            let rows: Vec<_> =
                page.iter().map(|it| (it.db, &it.name, it.app, it.position.epoch)).collect();
            let sql = Sql::new(
                "INSERT INTO databases (id, name, app, first_home, home, epoch, state, since)
                 SELECT value->>0, value->>1, value->>2, ?1, ?1, value->>3, 'live', ?2
                 FROM json_each(?3) WHERE NOT EXISTS (SELECT 1 FROM databases
                    WHERE name = value->>1 AND state != 'deleted' AND databases.id != value->>0)
                 ON CONFLICT DO UPDATE SET home = ?1, epoch = excluded.epoch WHERE epoch <= excluded.epoch",
            );
            let whole = Sql::new(
                "UPDATE databases SET state = 'live', hidden = 0
                 WHERE state IN ('creating', 'loading', 'revealing')
                 AND id IN (SELECT value->>0 FROM json_each(?))",
            );
            let sql = sql.bind(group).bind(self.now()).bind(json(&rows));
            self.catalog().write([sql, whole.bind(json(&rows))]).await?;
        }
        Ok(())
    }
}
