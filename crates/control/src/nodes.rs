//! Adds, drains and buries nodes. Each call marks the node, and placement does the rest.

use crate::Control;
use crate::evacuation::takes_databases;
use crate::layout::{Layout, MEMBERS, NodeState};
use futures::future::join_all;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::home::{NodeCall, NodeStatus};
use tidewater_model::{Code, GroupId, NodeId, Result, check_name};

/// How often a node looks for nodes, write-offs and a version that it missed hearing of, and how soon after
/// a failed look.
const LEARNING: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(1));
/// How long a node that is being added has to answer, and how often it is asked.
const STARTING: (Duration, Duration) = (Duration::from_secs(5), Duration::from_millis(200));

/// The catalog's voters that are silent or dead, if `node` is one of them and the rest are no majority.
fn missing_from_the_catalog(
    node: NodeId,
    answers: &BTreeMap<NodeId, NodeStatus>,
) -> Option<Vec<NodeId>> {
    let logs = answers.values().flat_map(|status| &status.electorates);
    let logs = logs.filter(|it| it.group == GroupId::CATALOG && !it.sets.concat().is_empty());
    let is_missing =
        |id: &NodeId| !answers.contains_key(id) || logs.clone().any(|it| it.dead.contains(id));
    logs.clone().max_by_key(|it| it.last)?.sets.iter().find_map(|voters| {
        let missing = Vec::from_iter(voters.iter().copied().filter(is_missing));
        (missing.contains(&node) && 2 * missing.len() >= voters.len()).then_some(missing)
    })
}

impl Control {
    pub(crate) async fn keep_learning_nodes(self) {
        loop {
            let sql = Sql::new("SELECT config FROM nodes WHERE added");
            let added = self.catalog().read(sql, |row| row.json::<NodeConfig>()).await;
            let learnt = added.map(|nodes| self.net().learn_nodes(nodes)).is_ok()
                && self.learn_write_offs().await.is_ok()
                && self.cluster_version().await.is_ok();
            tokio::time::sleep(if learnt { LEARNING.0 } else { LEARNING.1 }).await;
        }
    }

    fn node_named(&self, name: &str) -> Result<NodeConfig> {
        check_name("node", name)?;
        self.net().config().node_named(name).cloned().ok_or_else(|| {
            Code::NotFound.error(format!(
                "{} knows no node called {name}: check the name, and that its configuration \
                 file lists it",
                self.net().my_config().name
            ))
        })
    }

    /// A script may add a node as soon as it has started its process.
    async fn comes_up(&self, node: &NodeConfig) -> bool {
        let deadline = tokio::time::Instant::now() + STARTING.0;
        while !self.is_up(node).await {
            if tokio::time::Instant::now() >= deadline {
                return false;
            }
            tokio::time::sleep(STARTING.1).await;
        }
        true
    }

    /// Also takes back a node that was drained. Returns once the node is in a group.
    pub(crate) async fn add_node(&self, name: &str) -> Result<()> {
        let (node, layout) = (self.node_named(name)?, self.layout().await?);
        if layout.nodes.get(&node.id).is_some_and(|node| node.state == NodeState::Dead) {
            return Err(Code::Conflict.error(format!(
                "{name} was declared dead, which is final: add the machine under a new name and id"
            )));
        }
        if let Some(known) = layout.nodes.get(&node.id).filter(|it| it.state != NodeState::Active) {
            self.check_is_same_node(&known.config).await?;
        }
        if !self.comes_up(&node).await {
            return Err(Code::Unavailable.error(format!("{name} isn't answering: start it first")));
        }
        let add = Sql::new(
            "INSERT INTO nodes (id, config, added) VALUES (?, ?, 1)
             ON CONFLICT DO UPDATE SET state = 'active' WHERE state = 'draining'",
        );
        let region = Sql::new("INSERT OR IGNORE INTO regions (name) SELECT ? WHERE ?");
        let is_edge = node.role == Role::Edge;
        let statements =
            [add.bind(node.id).bind(json(&node)), region.bind(&node.region).bind(is_edge)];
        self.catalog().write(statements).await?;
        self.introduce(&node).await;
        let done = |layout: &Layout| {
            let mut groups = layout.groups_in(&node.region);
            let seated =
                groups.any(|group| group.settled && group.route.members.contains(&node.id));
            let idle =
                !is_edge || !layout.is_open(&node.region) || layout.lacks_room_inside(&node.region);
            (idle || seated && takes_databases(layout, &node.region)).then_some(())
        };
        self.wait_for(&format!("adding {name}"), done).await
    }

    /// Running nodes keep the address that they first had for an id, so no other node may take it.
    async fn check_is_same_node(&self, known: &NodeConfig) -> Result<()> {
        let place = |node: &NodeConfig| (node.role, node.region.clone(), node.machine());
        match self.profile_of(known.id).await {
            Some(profile) if place(&profile.node) != place(known) => {
                Err(Code::Conflict.error(format!(
                    "id {} belongs to {} on {} in {}: give the node on {} an id and a name that no \
                     node has had",
                    known.id, known.name, known.host, known.region, profile.node.host
                )))
            }
            _ => Ok(()),
        }
    }

    /// Returns once the node is in no group, and can be switched off.
    pub(crate) async fn drain_node(&self, name: &str) -> Result<()> {
        let node = self.node_named(name)?;
        while !self.begin_drain(&node).await? {}
        let done = |layout: &Layout| layout.is_clear_of(|other| other.id == node.id).then_some(());
        self.wait_for(&format!("draining {name}"), done).await
    }

    /// Returns false if another node or region was let go meanwhile.
    async fn begin_drain(&self, node: &NodeConfig) -> Result<bool> {
        let (name, layout) = (&node.name, self.layout().await?);
        if node.role != Role::Edge {
            return Err(Code::BadRequest
                .error(format!("only edges are drained: {name} is in no group to leave")));
        }
        let others = layout.active_edges().filter(|other| other.id != node.id);
        if layout.is_open(&node.region) && !others.clone().any(|other| other.region == node.region)
        {
            return Err(Code::Conflict.error(format!(
                "{name} is the last edge of {}: evacuate the region instead",
                node.region
            )));
        }
        if layout.room(others.filter(|other| layout.is_open(&other.region))) < MEMBERS {
            return Err(Code::Conflict.error(format!(
                "draining {name} would leave fewer than three edges on hosts of their own: \
                 add one first"
            )));
        }
        self.check_spanning(&layout, &format!("draining {name}"), |other| other.id == node.id)?;
        layout.check_room_inside(&format!("draining {name}"), |other| other.id == node.id)?;
        let same = layout.has_same_room();
        let drain = format!(
            "UPDATE nodes SET state = 'draining' WHERE id = ? AND state = 'active' AND {same}"
        );
        let statements =
            [Sql::new(format!("SELECT 1 WHERE {same}")), Sql::new(drain).bind(node.id)];
        let [is_same, _] = self.catalog().write(statements).await?;
        Ok(!is_same.is_empty())
    }

    /// The edges are told before the catalog, whose own group may be waiting for the dead node.
    pub(crate) async fn declare_dead(&self, name: &str) -> Result<()> {
        let node = self.node_named(name)?;
        let config = self.net().config();
        let edges: Vec<_> =
            config.with_role(Role::Edge).filter(|edge| edge.id != node.id).collect();
        let neighbours = edges.iter().filter(|edge| edge.region == node.region).take(MEMBERS);
        if self.is_reached(&node, neighbours.map(|edge| edge.id)).await {
            return Err(Code::Conflict.error(format!(
                "{name} is answering: stop it for good first, or drain it instead"
            )));
        }
        self.check_catalog_outlives(&node, edges.iter().map(|edge| edge.id).collect()).await?;
        let call = NodeCall::DeclareDead(vec![node.id]);
        join_all(edges.iter().map(|edge| self.call_node(edge.id, &call, Timeouts::STATUS))).await;
        let sql = Sql::new(
            "INSERT INTO nodes (id, config, added, state) VALUES (?, ?, 1, 'dead')
             ON CONFLICT DO UPDATE SET state = 'dead'",
        );
        let sql = sql.bind(node.id).bind(json(&node));
        let written = self.catalog().within(Timeouts::SQL).write([sql]).await;
        self.nudge_driver();
        written.map(drop).map_err(|error| {
            Code::OutcomeUnknown.error(format!("the edges that answer were told, but {error}"))
        })
    }

    /// No member counts a dead node's vote again. So if the catalog has no majority without this one,
    /// it might never have another, and could not even record the death.
    async fn check_catalog_outlives(&self, node: &NodeConfig, others: Vec<NodeId>) -> Result<()> {
        if self.layout_within(Timeouts::STATUS).await.is_ok() {
            return Ok(());
        }
        let answers = self.survey(others, Vec::new()).await.nodes;
        let Some(missing) = missing_from_the_catalog(node.id, &answers) else { return Ok(()) };
        let missing = Vec::from_iter(missing.into_iter().map(|id| self.node_name(id)));
        Err(Code::Conflict.error(format!(
            "nothing was changed, as the catalog lacks its members {}, and has no majority without \
             them: bring back enough of them first",
            missing.join(", ")
        )))
    }

    /// Whether `node` answers this one, or one of the `askers`.
    async fn is_reached(&self, node: &NodeConfig, askers: impl Iterator<Item = NodeId>) -> bool {
        let asked = join_all(askers.map(|asker| self.round_trips(asker, vec![node.id])));
        let (is_up, asked) = futures::join!(self.is_up(node), asked);
        is_up || asked.into_iter().flatten().flatten().any(|time| time.is_some())
    }

    /// For a node that was down when the others were told. It may have made a majority with one that
    /// has returned since, so it is told only of those that are silent.
    pub(crate) async fn tell_of_dead(&self, node: NodeId, layout: &Layout) -> Result<()> {
        let dead = layout.nodes.values().filter(|node| node.state == NodeState::Dead);
        let dead: Vec<_> = dead.map(|dead| &dead.config).collect();
        let reached = join_all(dead.iter().map(|it| self.is_reached(it, [node].into_iter()))).await;
        let silent = dead.iter().zip(reached).filter(|(_, is_reached)| !is_reached);
        let call = NodeCall::DeclareDead(silent.map(|(dead, _)| dead.id).collect());
        self.call_node(node, &call, Timeouts::COMMIT).await.map(drop)
    }

    /// Refuses to let edges go if a spanning region's groups would then need a majority at home.
    pub(crate) fn check_spanning(
        &self,
        layout: &Layout,
        what: &str,
        leaves: impl Fn(&NodeConfig) -> bool,
    ) -> Result<()> {
        for region in &self.net().config().spanning_regions {
            let abroad = layout.edges_abroad(region);
            if layout.groups_in(region).next().is_some()
                && abroad.clone().any(&leaves)
                && layout.room(abroad.filter(|edge| !leaves(edge))) < MEMBERS - 1
            {
                return Err(Code::Conflict.error(format!(
                    "{what} would leave fewer than two edges outside {region}, whose databases must \
                     survive its loss: add edges first, or take it out of `spanning_regions`"
                )));
            }
        }
        Ok(())
    }
}
