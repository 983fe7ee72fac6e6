//! The cluster's regions, nodes and groups, as the catalog had them at one moment.

use crate::Control;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_catalog::{Row, Sql, Timeouts};
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::home::{GroupRoute, NodeStatus};
use tidewater_model::hosts::count_hosts;
use tidewater_model::jurisdictions::Jurisdictions;
use tidewater_model::{Code, GroupId, NodeId, Result, Timestamp, check_name};

pub const MEMBERS: usize = 3;

#[derive(Clone, Debug, Default)]
pub struct Layout {
    pub regions: BTreeMap<String, Region>,
    pub nodes: BTreeMap<NodeId, Node>,
    /// Without the retired ones.
    pub groups: BTreeMap<GroupId, GroupEntry>,
    /// Those of `groups` whose write-off has begun.
    pub written_off: BTreeSet<GroupId>,
    pub last_group: GroupId,
    pub jurisdictions: Jurisdictions,
    /// For each group that is not settled, its members and those that have yet to leave.
    pub holders: BTreeMap<GroupId, Vec<NodeId>>,
    /// For each group that is settled, the same as of its last change.
    pub former_holders: BTreeMap<GroupId, Vec<NodeId>>,
}

#[derive(Clone, Debug, Default)]
pub struct Region {
    pub state: RegionState,
    pub targets: Vec<String>,
    pub started: Timestamp,
    pub moved: u64,
    pub moved_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RegionState {
    #[default]
    Open,
    Evacuating,
    Evacuated,
}

#[derive(Clone, Debug)]
pub struct Node {
    pub config: NodeConfig,
    pub state: NodeState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Active,
    Draining,
    Dead,
}

#[derive(Clone, Debug)]
pub struct GroupEntry {
    /// Who should be in it.
    pub route: GroupRoute,
    pub state: GroupState,
    /// Whether the group has been seen to have those members.
    pub settled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum GroupState {
    /// Its members are being told of it, and it is being given every app's versions.
    Founding,
    Open,
    /// It takes no databases, and is being emptied.
    Closed,
    Retired,
}

impl Layout {
    pub fn region(&self, name: &str) -> Result<&Region> {
        check_name("region", name)?;
        self.regions.get(name).ok_or_else(|| {
            let known: Vec<_> = self.regions.keys().map(String::as_str).collect();
            Code::NotFound
                .error(format!("there is no region called {name}: use one of {}", known.join(", ")))
        })
    }

    /// Fails, with the cause, unless the region takes databases.
    pub fn check_open(&self, name: &str) -> Result<()> {
        if self.region(name)?.state == RegionState::Open {
            return Ok(());
        }
        Err(Code::Conflict.error(format!(
            "region {name} is closed by an evacuation: choose another, \
             or run `tidewater region reopen {name}`"
        )))
    }

    pub fn is_open(&self, region: &str) -> bool {
        self.regions.get(region).is_some_and(|region| region.state == RegionState::Open)
    }

    pub fn groups_in<'a>(
        &'a self,
        region: &'a str,
    ) -> impl Iterator<Item = &'a GroupEntry> + Clone {
        self.groups.values().filter(move |group| group.route.region == region)
    }

    pub fn open_groups<'a>(&'a self, region: &'a str) -> impl Iterator<Item = &'a GroupRoute> {
        let open = self.groups_in(region).filter(|group| group.state == GroupState::Open);
        open.map(|group| &group.route)
    }

    /// The groups that may hold users' databases.
    pub fn homes(&self) -> impl Iterator<Item = &GroupRoute> {
        let homes = self.groups.values().filter(|group| group.state != GroupState::Founding);
        homes.map(|group| &group.route).filter(|route| route.group != GroupId::CATALOG)
    }

    /// Edges that are neither being drained nor dead.
    pub fn active_edges(&self) -> impl Iterator<Item = &NodeConfig> + Clone {
        let active = self.nodes.values().filter(|node| node.state == NodeState::Active);
        active.map(|node| &node.config).filter(|node| node.role == Role::Edge)
    }

    /// The active edges of the other open regions that may hold its databases.
    pub fn edges_abroad<'a>(
        &'a self,
        region: &'a str,
    ) -> impl Iterator<Item = &'a NodeConfig> + Clone {
        self.edges_for(region).filter(move |edge| edge.region != region)
    }

    /// How many of these nodes are in a region.
    pub fn count_in(&self, region: &str, nodes: &[NodeId]) -> usize {
        self.configs(nodes).filter(|node| node.region == region).count()
    }

    /// How many hosts a group's members should be on: three, unless the cluster never had that many.
    pub fn hosts_for_a_group(&self) -> usize {
        let nodes = self.nodes.values().map(|node| &node.config);
        count_hosts(nodes.filter(|node| node.role == Role::Edge)).min(MEMBERS)
    }

    /// How many members of one group these edges can supply.
    pub fn room<'a>(&self, edges: impl Iterator<Item = &'a NodeConfig>) -> usize {
        if self.hosts_for_a_group() == MEMBERS { count_hosts(edges) } else { edges.count() }
    }

    pub fn configs<'a>(&'a self, nodes: &'a [NodeId]) -> impl Iterator<Item = &'a NodeConfig> {
        nodes.iter().filter_map(|id| Some(&self.nodes.get(id)?.config))
    }

    pub fn is_dead(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.state == NodeState::Dead)
    }

    /// Whether too few of these are alive to be a majority.
    pub fn are_mostly_dead(&self, nodes: &[NodeId]) -> bool {
        2 * nodes.iter().filter(|node| self.is_dead(**node)).count() >= nodes.len()
    }

    /// Whether so many of a group's voters are dead that the rest can never elect a leader. While its
    /// members change, only they know who votes, so the newest log of the `answers` decides.
    pub fn has_lost_majority(
        &self,
        route: &GroupRoute,
        answers: &BTreeMap<NodeId, NodeStatus>,
    ) -> bool {
        let living = answers.iter().filter(|(node, _)| !self.is_dead(**node));
        let logs = living.flat_map(|(_, status)| &status.electorates);
        let logs = logs.filter(|it| it.group == route.group && !it.sets.concat().is_empty());
        let seems_lost = self.are_mostly_dead(&route.members);
        let Some(newest) = logs.max_by_key(|it| it.last) else { return seems_lost };
        // A member that is silent may have a newer log.
        let is_heard = |node: &NodeId| self.is_dead(*node) || answers.contains_key(node);
        newest.sets.iter().any(|voters| self.are_mostly_dead(voters))
            && (seems_lost || route.members.iter().all(is_heard))
    }

    /// An edge that has not joined has no say, and may never have been started.
    pub fn has_say(&self, node: &NodeConfig) -> bool {
        match node.role {
            Role::Edge => self.nodes.is_empty() || self.nodes.contains_key(&node.id),
            role => role == Role::Lake,
        }
    }

    /// Whether the cluster has not let a node go: by a drain, a death or an evacuation.
    pub fn is_needed(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_none_or(|Node { config, state }| {
            let region = self.regions.get(&config.region).map(|region| region.state);
            *state == NodeState::Active && region != Some(RegionState::Evacuated)
        })
    }

    /// An SQL condition that no node or region has been let go since this was read. A write
    /// that rests on a count of them carries it, since another may have been checked at the same time.
    pub fn has_same_room(&self) -> String {
        let active = self.nodes.iter().filter(|(_, node)| node.state == NodeState::Active);
        let active = tidewater_catalog::json(&Vec::from_iter(active.map(|(id, _)| id)));
        let open = Vec::from_iter(self.regions.keys().filter(|name| self.is_open(name)));
        let open = tidewater_catalog::json(&open).replace('\'', "''");
        format!(
            "NOT EXISTS (SELECT value FROM json_each('{active}')
                EXCEPT SELECT id FROM nodes WHERE state = 'active')
             AND NOT EXISTS (SELECT value FROM json_each('{open}')
                EXCEPT SELECT name FROM regions WHERE state = 'open')"
        )
    }

    /// Whether every group has the members that it should, and none of them is `leaving`.
    pub fn is_clear_of(&self, leaving: impl Fn(&NodeConfig) -> bool) -> bool {
        let leaves = |id| self.nodes.get(id).is_some_and(|node| leaving(&node.config));
        self.groups.values().all(|group| group.settled && !group.route.members.iter().any(leaves))
    }
}

/// Reads `id, region, members` of the `groups` table.
pub fn route_in(row: &mut Row) -> GroupRoute {
    GroupRoute { group: row.get(), region: row.get(), members: row.json() }
}

impl Control {
    pub fn region_of(&self, group: GroupId) -> Option<String> {
        self.0.regions.lock().get(&group).cloned()
    }

    pub(crate) async fn layout(&self) -> Result<Layout> {
        self.layout_within(Timeouts::COMMIT).await
    }

    pub(crate) async fn layout_within(&self, timeouts: Timeouts) -> Result<Layout> {
        let queries = [
            "SELECT name, state, targets, started, moved, moved_bytes FROM regions",
            "SELECT config, state FROM nodes",
            "SELECT id, region, members, state, settled, written_off NOTNULL,
                coalesce(holders, 'null')
             FROM groups WHERE state != 'retired'",
            "SELECT max(id) FROM groups",
            "SELECT name, regions FROM jurisdictions",
        ];
        let [regions, nodes, groups, mut last, bounds] =
            self.catalog().within(timeouts).read_all(queries.map(Sql::new)).await?;
        let mut layout = Layout { last_group: last[0].get(), ..Layout::default() };
        layout.jurisdictions.0.extend(bounds.into_iter().map(|mut row| (row.get(), row.json())));
        for mut row in regions {
            let (name, state, targets) = (row.get(), row.get(), row.json());
            let (started, moved, moved_bytes) = (row.get(), row.get(), row.get());
            layout.regions.insert(name, Region { state, targets, started, moved, moved_bytes });
        }
        for mut row in nodes {
            let node = Node { config: row.json(), state: row.get() };
            layout.nodes.insert(node.config.id, node);
        }
        self.net().learn_nodes(layout.nodes.values().map(|node| node.config.clone()));
        for mut row in groups {
            let group =
                GroupEntry { route: route_in(&mut row), state: row.get(), settled: row.flag() };
            layout.written_off.extend(row.flag().then_some(group.route.group));
            let holders =
                if group.settled { &mut layout.former_holders } else { &mut layout.holders };
            holders.extend(row.json::<Option<_>>().map(|it| (group.route.group, it)));
            self.router().learn(&group.route);
            self.0.regions.lock().insert(group.route.group, group.route.region.clone());
            layout.groups.insert(group.route.group, group);
        }
        Ok(layout)
    }
}
