//! The catalog's part in reseeding: it finds the groups, and learns from them what it has lost.

use crate::Control;
use crate::databases::State;
use crate::layout::{GroupState, NodeState};
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::config::Role;
use tidewater_model::home::{
    DatabaseInfo, GroupCall, GroupReply, GroupRoute, GroupStatus, NodeCall,
};
use tidewater_model::lineage::Rift;
use tidewater_model::mend::{Mend, Mended};
use tidewater_model::schema::AppVersion;
use tidewater_model::{AppId, Code, DbId, Epoch, GroupId, Result, Timestamp, Version};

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
    pub fn is_deleted(&self) -> bool {
        matches!(self.state, State::Deleting | State::Deleted)
    }

    /// Whether users may have it, and haven't deleted it.
    pub fn is_wanted(&self) -> bool {
        !self.is_deleted() && !self.is_hidden
    }

    pub fn is_live(&self) -> bool {
        self.state == State::Live && !self.is_hidden
    }
}

impl Control {
    /// Every database that meets a condition on `?1`, deleted ones too.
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
            if all.len() < before + PAGE as usize {
                return Ok(all);
            }
        }
    }

    pub async fn listings(&self) -> Result<BTreeMap<DbId, Listing>> {
        Ok(self.listings_where("?1 = ''", "").await?.into_iter().map(|it| (it.db, it)).collect())
    }

    pub async fn mend(&self, group: GroupId, what: Mend) -> Result<GroupReply> {
        Ok(self.router().call_group(group, GroupCall::Mend(what), Timeouts::SQL).await?.0)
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
    ) -> Result<Vec<Arc<AppVersion>>> {
        let mut versions = Vec::<Arc<AppVersion>>::new();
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

    /// Every app's versions, in order.
    pub async fn all_versions(&self) -> Result<Vec<Arc<AppVersion>>> {
        let (names, mut all) = (Sql::new("SELECT name FROM apps"), Vec::new());
        for name in self.catalog().read(names, |row| row.get::<String>()).await? {
            all.extend(self.app(&name).await?.versions);
        }
        Ok(all)
    }

    /// The groups that are retired or written off, if the catalog can say.
    pub async fn ended_groups(&self) -> Result<BTreeSet<GroupId>> {
        let sql = Sql::new("SELECT id FROM groups WHERE state = 'retired' OR written_off NOTNULL");
        Ok(self.catalog().read(sql, |row| row.get()).await?.into_iter().collect())
    }

    /// The groups that the catalog lists and no edge has. None while any edge is silent.
    pub async fn emptied_groups(&self, ended: &BTreeSet<GroupId>) -> Vec<GroupRoute> {
        let layout = self.layout().await.unwrap_or_default();
        let is_dead = |id: &_| layout.nodes.get(id).is_some_and(|it| it.state == NodeState::Dead);
        let config = self.net().config();
        let edges = config.with_role(Role::Edge).map(|node| node.id).filter(|id| !is_dead(id));
        let edges: Vec<_> = edges.collect();
        let nodes = self.survey(edges.clone(), Vec::new()).await.nodes;
        let is_emptied = |route: &&GroupRoute| {
            edges.iter().chain(&route.members).all(|id| nodes.contains_key(id))
                && !nodes.values().any(|node| node.groups.contains(&route.group))
                && !ended.contains(&route.group)
        };
        let founded = layout.groups.values().filter(|it| it.state != GroupState::Founding);
        founded.map(|it| &it.route).filter(is_emptied).cloned().collect()
    }

    /// Every group that the catalog or any edge knows of, but for those that have `ended`. With
    /// `refound`, one that all its members have lost is founded again, empty.
    pub async fn find_groups(
        &self,
        ended: &BTreeSet<GroupId>,
        refound: bool,
    ) -> Result<Vec<(GroupRoute, GroupStatus)>> {
        let (config, layout) = (self.net().config(), self.layout().await.unwrap_or_default());
        let edges = config.with_role(Role::Edge).map(|node| node.id).collect();
        let nodes = self.survey(edges, Vec::new()).await.nodes;
        let mut ids: BTreeSet<_> = nodes.values().flat_map(|node| node.groups.clone()).collect();
        let listed = layout.groups.values().filter(|it| !ended.contains(&it.route.group));
        for route in
            listed.clone().filter(|it| it.state != GroupState::Founding).map(|it| &it.route)
        {
            let is_gone = !ids.contains(&route.group)
                && route.members.iter().all(|it| nodes.contains_key(it));
            if is_gone && refound {
                let found = NodeCall::FoundGroup(route.clone());
                join_all(
                    route.members.iter().map(|it| self.call_node(*it, &found, Timeouts::COMMIT)),
                )
                .await;
            }
            ids.extend((refound || !is_gone).then_some(route.group));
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
            let is_dead = |id| layout.nodes.get(id).is_some_and(|it| it.state == NodeState::Dead);
            if led.is_err() && known.is_some_and(|route| route.members.iter().all(is_dead)) {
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

    /// Adds a group, and the versions that it has, if the catalog has lost them.
    pub async fn relearn_group(&self, route: &GroupRoute) -> Result<()> {
        let region =
            Sql::new("INSERT OR IGNORE INTO regions (name) VALUES (?)").bind(&route.region);
        let group = Sql::new(
            "INSERT OR IGNORE INTO groups (id, region, members, state) VALUES (?, ?, ?, 'open')",
        );
        let group = group.bind(route.group).bind(&route.region).bind(json(&route.members));
        self.catalog().write([region, group]).await?;
        for (app, name, newest) in self.apps_in(route.group, Timeouts::COMMIT).await? {
            let next = Version(self.app(&name).await?.versions.len() as u32 + 1);
            for version in self.versions_in(route.group, app, (next, newest)).await? {
                self.record(&version).await?;
            }
        }
        Ok(())
    }

    /// Gives a group that was put back the versions that it has lost.
    pub async fn catch_up(&self, group: GroupId) -> Result<()> {
        self.give_all_versions(group).await.map(drop)
    }

    /// Lists these databases as a group's. One whose name another has taken is left out.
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
            self.catalog()
                .write([sql.bind(group).bind(Timestamp::now()).bind(json(&rows))])
                .await?;
        }
        Ok(())
    }
}
