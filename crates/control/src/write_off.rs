//! The catalog's part in giving up on groups whose members have all been declared dead.
//!
//! Each step is safe to repeat, and a group is retired last, so a call that dies is just made again.

use crate::Control;
use crate::layout::NodeState;
use futures::future::{join_all, try_join_all};
use tidewater_catalog::{Reach, Sql, json};
use tidewater_model::home::{DatabaseInfo, GroupCall, GroupReply, GroupRoute, Verdict};
use tidewater_model::{Code, DbId, Epoch, Error, GroupId, Result, Timestamp};

const PAGE: u32 = 1000;

impl Control {
    /// Closes the groups that have no member left, and returns them.
    pub async fn close_lost_groups(&self) -> Result<Vec<GroupId>> {
        let layout = self.layout().await?;
        let is_dead = |id| layout.nodes.get(id).is_some_and(|node| node.state == NodeState::Dead);
        let routes = layout.groups.values().map(|group| &group.route);
        let lost = routes.filter(|route| route.members.iter().all(is_dead));
        let lost: Vec<_> = lost.map(|route| route.group).collect();
        for group in &lost {
            // The catalog has only the members that a group should have.
            if self.group_status(*group, Reach::GLANCE).await.is_ok() {
                return Err(Code::Conflict.error(format!(
                    "group {group} still has a leader: wait until it has replaced its dead members"
                )));
            }
        }
        // An edge that knows who is dead takes no late step of a move from them.
        join_all(layout.active_edges().map(|edge| self.tell_of_dead(edge.id, &layout))).await;
        let close = "UPDATE groups SET state = 'closed'
                     WHERE id IN (SELECT value FROM json_each(?)) AND state != 'retired'";
        self.catalog().write([Sql::new(close).bind(json(&lost))]).await?;
        Ok(lost)
    }

    /// The other groups' databases that are sealed for a lost one, and so can't be served.
    pub async fn stranded(&self, lost: &[GroupId]) -> Result<Vec<(GroupRoute, Vec<DatabaseInfo>)>> {
        let layout = self.layout().await?;
        let ask = async |route: &GroupRoute| {
            let call = GroupCall::SealedFor(lost.into());
            match self.router().call_group(route.group, call, Reach::STEP).await? {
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
    /// Returns the names of those that are served again.
    pub async fn unseal<Deciding: Future<Output = Result<Vec<Verdict>>>>(
        &self,
        source: GroupId,
        sealed: Vec<DatabaseInfo>,
        decide: impl FnOnce(Vec<DatabaseInfo>) -> Deciding,
    ) -> Result<Vec<String>> {
        let sql = Sql::new(
            "SELECT id, tokens_revoked_before FROM databases
             WHERE id IN (SELECT value FROM json_each(?)) AND state != 'deleted'",
        );
        let sql = sql.bind(json(&sealed.iter().map(|it| it.db).collect::<Vec<_>>()));
        let revoked: Vec<_> = self.catalog().read(sql, |row| (row.get(), row.get())).await?;
        let (living, deleted): (Vec<_>, Vec<_>) =
            sealed.into_iter().partition(|it| revoked.iter().any(|(db, _)| *db == it.db));
        let mut verdicts = decide(living.clone()).await?;
        let is_back = |db| verdicts.iter().any(|it| it.db == db && it.given_back.is_some());
        let names = living.into_iter().filter(|it| is_back(it.db)).map(|it| it.name).collect();
        verdicts.extend(deleted.iter().map(|it| Verdict {
            db: it.db,
            sealed_in: it.position.epoch,
            given_back: None,
        }));
        let call = GroupCall::Unseal { verdicts, revoked };
        self.router().call_group(source, call, Reach::STEP).await.map(|_| names)
    }

    /// A page of the databases that may be in a lost group. Deleted ones are there too, with no
    /// name, as the lake may never have heard of their end.
    pub async fn maybe_lost(
        &self,
        lost: &[GroupId],
        after: DbId,
    ) -> Result<Vec<(DbId, Option<String>)>> {
        let sql = Sql::new(
            "WITH lost AS (SELECT value FROM json_each(?))
             SELECT id, iif(state = 'deleted', NULL, name) FROM databases WHERE id > ?
                AND (home IN lost OR id IN (SELECT db FROM moves WHERE target IN lost))
             ORDER BY id LIMIT ?",
        );
        let sql = sql.bind(json(&lost)).bind(after).bind(PAGE);
        self.catalog().read(sql, |row| (row.get(), row.get())).await
    }

    /// Frees the names of the databases that have `ended`, and points at those that got away.
    pub async fn forget_lost(
        &self,
        lost: &[GroupId],
        ended: &[DbId],
        elsewhere: &[(DbId, GroupId, Epoch)],
    ) -> Result<()> {
        let delete = Sql::new(
            "UPDATE databases SET state = 'deleted', since = ?
             WHERE id IN (SELECT value FROM json_each(?)) AND state != 'deleted'",
        );
        let point = Sql::new(
            "UPDATE databases SET home = hint.value->>1, epoch = hint.value->>2
             FROM json_each(?) hint WHERE databases.id = hint.value->>0
                AND (epoch < hint.value->>2 OR home IN (SELECT value FROM json_each(?)))",
        );
        let delete = delete.bind(Timestamp::now()).bind(json(&ended));
        let point = point.bind(json(&elsewhere)).bind(json(&lost));
        self.catalog().write([delete, point]).await.map(drop)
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
        self.catalog().write(statements.map(of_lost)).await?;
        self.nudge_driver();
        Ok(())
    }
}
