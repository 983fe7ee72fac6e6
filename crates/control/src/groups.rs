//! Makes the first catalog, founds groups and changes their members.
//!
//! A group opens only once the lake knows of it and it has every app's versions. Publishing goes to
//! the groups that are open when it commits, and opening fails if anything was published meanwhile,
//! so no group misses a version.

use crate::Control;
use crate::placement::Change;
use futures::future::join_all;
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts, json, tables};
use tidewater_model::config::Role;
use tidewater_model::home::{GroupCall, GroupRoute, NodeCall};
use tidewater_model::{Code, GroupId, NodeId, Result};

/// How often, and how many times, a new group is asked whether the lake knows of it.
const REGISTRATION: (Duration, usize) = (Duration::from_millis(100), 100);
/// The nodes that may be given a seat. A drain or an evacuation may have begun since a plan was made.
const SEATABLE: &str = "SELECT n.id FROM nodes n JOIN regions r ON r.name = n.config->>'region'
    WHERE n.state = 'active' AND r.state = 'open'";

impl Control {
    pub async fn prepare_catalog(&self) -> Result<()> {
        let config = self.net().config();
        let regions: Vec<_> = config.with_role(Role::Edge).map(|node| &node.region).collect();
        let first_rows = vec![
            Sql::new("INSERT INTO regions (name) SELECT DISTINCT value FROM json_each(?)")
                .bind(json(&regions)),
            Sql::new("INSERT INTO nodes (id, config) SELECT value->>'id', value FROM json_each(?)")
                .bind(json(&config.nodes)),
            Sql::new("INSERT INTO groups (id, region, members, state) VALUES (?, '', ?, 'open')")
                .bind(GroupId::CATALOG)
                .bind(json(&config.founders())),
        ];
        tables::prepare(self.router(), first_rows, self.founding_version()).await
    }

    /// Writes down the changes that placement has decided on, each unless the catalog has moved on since.
    pub(crate) async fn apply(&self, changes: &[Change]) -> Result<()> {
        tracing::info!(?changes, "placing groups");
        let sql = |change: &Change| {
            match change {
            Change::Found(routes) => Sql::new(format!(
                "INSERT OR IGNORE INTO groups (id, region, members, state)
                 SELECT new.value->>'group', regions.name, new.value->'members', 'founding'
                 FROM json_each(?) new JOIN regions ON regions.name = new.value->>'region'
                 WHERE regions.state = 'open' AND NOT EXISTS (
                    SELECT 1 FROM json_each(new.value->'members') seat
                    WHERE seat.value NOT IN ({SEATABLE}))"
            ))
            .bind(json(routes)),
            Change::Members { group, from, to } => Sql::new(format!(
                "UPDATE groups SET members = ?1, settled = 0, holders = (
                    SELECT json_group_array(value) FROM (SELECT value FROM json_each(?1) UNION
                    SELECT value FROM json_each(iif(settled, members, coalesce(holders, members)))))
                 WHERE id = ?2 AND members = ?3 AND written_off ISNULL
                 AND NOT EXISTS (
                    SELECT 1 FROM json_each(?1) seat
                    WHERE seat.value NOT IN (SELECT value FROM json_each(?3))
                    AND seat.value NOT IN ({SEATABLE} OR n.state = 'active' AND r.name = groups.region))"
            ))
            .bind(json(to))
            .bind(group)
            .bind(json(from)),
        }
        };
        self.catalog().write_all(changes.iter().map(sql).collect()).await.map(drop)
    }

    pub(crate) async fn found(&self, route: &GroupRoute) -> Result<()> {
        let found = NodeCall::FoundGroup(route.clone());
        let tell = |node: &NodeId| self.call_node(*node, &found, Timeouts::COMMIT);
        let told = join_all(route.members.iter().map(tell)).await;
        // The others start without a member that has died meanwhile, and a spare replaces it later.
        let silent = route.members.iter().zip(&told).filter(|(_, told)| told.is_err());
        let silent: Vec<_> = silent.map(|(node, _)| *node).collect();
        if silent.len() == 1 {
            let others = route.members.iter().filter(|node| !silent.contains(node));
            let call = NodeCall::FoundWithout(route.group, silent.clone());
            join_all(others.map(|node| self.call_node(*node, &call, Timeouts::STATUS))).await;
        }
        // Another try must be quicker than the first, or releases might always overtake it.
        let give = async {
            let has = self.apps_in(route.group, Timeouts::COMMIT).await?;
            let has = has.into_iter().map(|(app, _, newest)| (app, newest)).collect();
            self.give_all_versions(route.group, has).await
        };
        let ready = futures::try_join!(
            give,
            self.registered(route.group),
            self.give_cluster_version(route.group)
        );
        let (versions, (), ()) =
            ready.map_err(|e| told.into_iter().find_map(Result::err).unwrap_or(e))?;
        self.tell_that_floors_are_set(route.group).await?;
        let open = Sql::new(
            "UPDATE groups SET state = (
                SELECT iif(state = 'open', 'open', 'closed') FROM regions WHERE name = region)
             WHERE id = ? AND state = 'founding' AND (SELECT total(newest + rollout_changes) FROM apps) = ?",
        );
        self.catalog().write([open.bind(route.group).bind(versions)]).await.map(drop)
    }

    async fn registered(&self, group: GroupId) -> Result<()> {
        for _ in 0..REGISTRATION.1 {
            if self.group_status(group, Timeouts::COMMIT).await?.status.registered {
                return Ok(());
            }
            tokio::time::sleep(REGISTRATION.0).await;
        }
        Err(Code::Unavailable.error("the lake has not registered it: check the lake and the store"))
    }

    /// A driver that was paused may get here long after another has taken over, so the turn is taken
    /// before the catalog is asked again.
    pub(crate) async fn set_members(&self, group: GroupId, members: Vec<NodeId>) -> Result<()> {
        let status = self.group_status(group, Timeouts::COMMIT).await?.status;
        let wanted =
            Sql::new("SELECT 1 FROM groups WHERE id = ? AND members = ? AND written_off ISNULL");
        if self.catalog().read(wanted.bind(group).bind(json(&members)), |_| ()).await?.is_empty() {
            return Ok(());
        }
        for newcomer in members.iter().filter(|it| !status.members.contains(it)) {
            self.void_lost_removal(group, *newcomer).await?;
        }
        let settle = Sql::new("UPDATE groups SET settled = 1 WHERE id = ? AND members = ?");
        let settle = settle.bind(group).bind(json(&members));
        let call = GroupCall::SetMembers(members, Some(status.turn));
        self.router().call_group(group, call, Timeouts::COPY).await?;
        self.catalog().write([settle]).await.map(drop)
    }

    /// An edge follows no log that ends before its removal. A leader has all that was committed, so
    /// if its log does, the group has been rebuilt or put back since.
    async fn void_lost_removal(&self, group: GroupId, edge: NodeId) -> Result<()> {
        let status = self.call_node(edge, &NodeCall::Status, Timeouts::STATUS).await;
        let Some((term, index)) = status.ok().and_then(|mut it| it.left.remove(&group)) else {
            return Ok(());
        };
        let leader = self.group_status(group, Timeouts::COMMIT).await?.leader;
        let led = self.call_node(leader, &NodeCall::Status, Timeouts::COMMIT).await?;
        let log =
            led.electorates.iter().find(|it| it.group == group && led.leading.contains(&group));
        if log.is_some_and(|log| log.last.0 < term || log.last.1 < index) {
            self.call_node(edge, &NodeCall::ForgetLeaving(group), Timeouts::COMMIT).await?;
        }
        Ok(())
    }
}
