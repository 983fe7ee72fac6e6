//! The catalog's part in giving up on groups of which a majority has been declared dead.
//!
//! Each step is safe to repeat, and a group is retired last, so a call that dies is just made again.

use crate::databases::AFTER_NAMESAKES;
use crate::{Control, Listing};
use futures::future::{join_all, try_join_all};
use std::collections::BTreeSet;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::config::Role;
use tidewater_model::home::{DatabaseInfo, GroupCall, GroupReply, GroupRoute, NodeCall, Verdict};
use tidewater_model::planted::planted;
use tidewater_model::{Code, DbId, Epoch, Error, GroupId, Result};

const PAGE: usize = 1000;

impl Control {
    /// Closes the groups that can't go on, and returns them. The lake has `given_up` on some already.
    pub async fn close_lost_groups(
        &self,
        recover_to: &[String],
        may_delete: impl Fn(&[GroupId]) -> bool,
        given_up: &BTreeSet<GroupId>,
    ) -> Result<Vec<GroupId>> {
        let layout = self.layout().await?;
        let fenced = &layout.written_off | given_up;
        let edges = layout.nodes.values().map(|it| &it.config).filter(|it| it.role == Role::Edge);
        let living = edges.map(|edge| edge.id).filter(|edge| !layout.is_dead(*edge));
        let answers = self.survey(living.collect(), Vec::new()).await.nodes;
        let is_lost = |route: &&GroupRoute| {
            fenced.contains(&route.group) || layout.has_lost_majority(route, &answers)
        };
        let routes = layout.groups.values().map(|group| &group.route);
        let mut others = routes.clone().filter(|route| !is_lost(route));
        if let Some(route) = others.find(|route| layout.are_mostly_dead(&route.members)) {
            return Err(Code::Conflict.error(format!(
                "most voters of group {} are alive: start any that are down, and wait until it has \
                 replaced its dead members. Or declare them dead too",
                route.group
            )));
        }
        let lost = routes.filter(is_lost);
        let is_left = |region: &&String| {
            layout.open_groups(region).any(|open| lost.clone().all(|it| it.group != open.group))
        };
        if let Some(region) = recover_to.iter().find(|region| !is_left(region)) {
            return Err(Code::BadRequest
                .error(format!("{region} has no group left to recover to: choose another")));
        }
        for route in lost.clone().filter(|_| !recover_to.is_empty()) {
            layout.destinations(&route.region, recover_to)?;
        }
        let lost: Vec<_> = lost.map(|route| route.group).collect();
        if !lost.is_empty() && recover_to.is_empty() && !may_delete(&lost) {
            return Err(Code::BadRequest.error(match may_delete(&[]) {
                true => {
                    "nothing was deleted, as more groups have been lost since you agreed to that: \
                         run this again, with --recover-to to keep their databases"
                }
                false => {
                    "nothing was changed: give `recover_to` to keep the lost groups' databases, or \
                 `\"yes\": true` to delete them"
                }
            }));
        }
        // Each of them takes the whole timeout not to answer, and a region has dozens.
        let ask = async |id: GroupId| self.group_status(id, Timeouts::STATUS).await.map(|_| id);
        let asks: Vec<_> =
            lost.iter().copied().filter(|id| !fenced.contains(id)).map(ask).collect();
        if let Some(group) = join_all(asks).await.into_iter().flatten().next() {
            return Err(Code::Conflict.error(format!(
                "group {group} still has a leader: wait until it has replaced its dead members"
            )));
        }
        // An edge that knows who is dead takes no late step of a move from them.
        join_all(layout.active_edges().map(|edge| self.tell_of_dead(edge.id, &layout))).await;
        let close = "UPDATE groups SET state = 'closed'
                     WHERE id IN (SELECT value FROM json_each(?)) AND state != 'retired'";
        self.catalog().write([Sql::new(close).bind(json(&lost))]).await?;
        Ok(lost)
    }

    pub async fn unfinished_write_off(&self) -> Result<Vec<GroupId>> {
        let sql =
            Sql::new("SELECT id FROM groups WHERE written_off NOTNULL AND state != 'retired'");
        self.catalog().read(sql, |row| row.get()).await
    }

    /// From now on no node that has heard sends them a request. Sets the write-off's time. Once
    /// a database's fate has been noted, that changes only if more groups have been lost since.
    /// Groups that another call has added meanwhile keep the same time.
    pub async fn fence_lost(&self, lost: &[GroupId]) -> Result<()> {
        let of_lost = |sql: &str| {
            let sql = format!(
                "WITH lost AS (SELECT id, written_off FROM groups WHERE id IN (SELECT value FROM json_each(?))
                        OR written_off NOTNULL AND state != 'retired'),
                    now AS MATERIALIZED (SELECT max(coalesce((SELECT written_off FROM losses
                        WHERE losses.written_off = lost.written_off LIMIT 1), ?)) FROM lost) {sql}"
            );
            Sql::new(sql).bind(json(&lost))
        };
        let now = self.now();
        let statements = [
            "UPDATE losses SET written_off = (SELECT * FROM now)
             WHERE written_off IN (SELECT written_off FROM lost) AND written_off NOT IN now",
            "UPDATE groups SET written_off = (SELECT * FROM now) WHERE id IN (SELECT id FROM lost)",
        ];
        self.catalog().write(statements.map(|sql| of_lost(sql).bind(now))).await?;
        self.spread_write_off(lost).await;
        Ok(())
    }

    /// 0.2.0 left no other sign of a write-off than a retired group whose members are all dead.
    pub async fn written_off(&self) -> Result<Vec<GroupId>> {
        let sql = Sql::new(
            "SELECT id FROM groups WHERE written_off NOTNULL OR state = 'retired' AND NOT EXISTS (
                SELECT 1 FROM json_each(members) member
                JOIN nodes ON nodes.id = member.value WHERE nodes.state != 'dead')",
        );
        self.catalog().read(sql, |row| row.get()).await
    }

    pub(crate) async fn learn_write_offs(&self) -> Result<()> {
        self.fence_here(self.written_off().await?).await;
        Ok(())
    }

    pub(crate) async fn fence_here(&self, groups: Vec<GroupId>) {
        if planted("forward-to-the-written-off") {
            return;
        }
        groups.iter().for_each(|group| self.router().write_off(*group));
        if !groups.is_empty() && self.net().my_config().role == Role::Edge {
            _ = self
                .call_node(self.net().me(), &NodeCall::WriteOff(groups), Timeouts::STATUS)
                .await;
        }
    }

    /// The other groups' databases that are sealed for a lost one, and so can't be served.
    pub async fn stranded(&self, lost: &[GroupId]) -> Result<Vec<(GroupRoute, Vec<DatabaseInfo>)>> {
        let layout = self.layout().await?;
        let ask = async |route: &GroupRoute| {
            let call = GroupCall::SealedFor(lost.into());
            match self.router().call_group(route.group, call, Timeouts::COMMIT).await? {
                (GroupReply::Databases(sealed), _) => Ok::<_, Error>((route.clone(), sealed)),
                _ => unreachable!("SealedFor is answered with databases"),
            }
        };
        let others = layout.homes().filter(|route| !lost.contains(&route.group));
        let asks: Vec<_> = others.map(&ask).collect();
        let mut stranded = try_join_all(asks).await?;
        stranded.retain(|(_, sealed)| !sealed.is_empty());
        Ok(stranded)
    }

    /// Ends those moves. `decide` is asked about the databases that nobody has deleted since.
    pub async fn unseal<Deciding: Future<Output = Result<Vec<Verdict>>>>(
        &self,
        source: GroupId,
        sealed: Vec<DatabaseInfo>,
        decide: impl FnOnce(Vec<DatabaseInfo>) -> Deciding,
    ) -> Result<()> {
        let sql = Sql::new(
            "SELECT id, tokens_revoked_before FROM databases
             WHERE id IN (SELECT value FROM json_each(?)) AND state != 'deleted'",
        );
        let sql = sql.bind(json(&sealed.iter().map(|it| it.db).collect::<Vec<_>>()));
        let revoked: Vec<_> = self.catalog().read(sql, |row| (row.get(), row.get())).await?;
        let (living, deleted): (Vec<_>, Vec<_>) =
            sealed.into_iter().partition(|it| revoked.iter().any(|(db, _)| *db == it.db));
        let mut verdicts = decide(living).await?;
        verdicts.extend(deleted.iter().map(|it| Verdict {
            db: it.db,
            sealed_in: it.position.epoch,
            given_back: None,
            skipped_to: None,
        }));
        let call = GroupCall::Unseal { verdicts, revoked };
        self.router().call_group(source, call, Timeouts::COMMIT).await.map(drop)
    }

    /// The databases that may be in a lost group. Deleted ones are there too, as the lake may never
    /// have heard of their end.
    pub async fn maybe_lost(&self, lost: &[GroupId]) -> Result<Vec<Listing>> {
        let condition = "home IN (SELECT value FROM json_each(?1))
            OR id IN (SELECT db FROM moves WHERE target IN (SELECT value FROM json_each(?1)))";
        self.listings_where(condition, &json(&lost)).await
    }

    /// Frees the names of the databases that have `ended`, and points at those that got away.
    pub async fn forget_lost(
        &self,
        lost: &[GroupId],
        ended: &[DbId],
        elsewhere: &[(DbId, GroupId, Epoch)],
    ) -> Result<()> {
        for page in ended.chunks(PAGE) {
            let delete = Sql::new(format!(
                "UPDATE databases SET state = 'deleted', since = max(?, {AFTER_NAMESAKES})
             WHERE id IN (SELECT value FROM json_each(?)) AND state != 'deleted'"
            ));
            self.catalog().write([delete.bind(self.now()).bind(json(&page))]).await?;
        }
        for page in elsewhere.chunks(PAGE) {
            let point = Sql::new(
                "UPDATE databases SET home = hint.value->>1, epoch = hint.value->>2
             FROM json_each(?) hint WHERE databases.id = hint.value->>0
                AND (epoch < hint.value->>2 OR home IN (SELECT value FROM json_each(?)))",
            );
            let recovered = Sql::new(
                "UPDATE losses SET fate = 'recovered' WHERE fate = 'recovering'
             AND written_off = (SELECT max(written_off) FROM groups)
             AND db IN (SELECT value->>0 FROM json_each(?))",
            );
            let point = point.bind(json(&page)).bind(json(&lost));
            self.catalog().write([point, recovered.bind(json(&page))]).await?;
        }
        Ok(())
    }

    /// Also closes each region that is left with no edge.
    pub async fn retire_lost(&self, lost: &[GroupId]) -> Result<()> {
        let of_lost = |sql: &str| {
            let sql = format!("WITH lost AS (SELECT value FROM json_each(?)) {sql}");
            Sql::new(sql).bind(json(&lost))
        };
        let statements = [
            "DELETE FROM moves WHERE source IN lost OR target IN lost",
            "UPDATE groups SET state = 'retired' WHERE id IN lost",
            "UPDATE regions SET state = 'evacuated'
             WHERE name IN (SELECT region FROM groups WHERE id IN lost) AND NOT EXISTS (
                SELECT 1 FROM nodes WHERE state != 'dead'
                AND config->>'role' = 'edge' AND config->>'region' = regions.name)",
        ];
        self.review_floors().await?;
        self.catalog().write(statements.map(of_lost)).await?;
        self.nudge_driver();
        Ok(())
    }
}
