//! The catalog's and the operator's parts in telling a group that has restarted from an old copy.
//!
//! The lake knows only of the writes that reached it. While it is late, leaders leave the time of
//! their last write with the catalog, and an edge that starts reads those marks. So does each move
//! and delete. The catalog leaves its own with every other node.
//!
//! The lake may also be out of reach by the time that a group asks. So leaders always leave recent marks in
//! the memory of the catalog's members, which costs the catalog no write.

use crate::Control;
use futures::future::join_all;
use serde::Serialize;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::config::Role;
use tidewater_model::home::{GroupReply, NodeCall};
use tidewater_model::lease::{NEEDS_KEYS, is_overdue};
use tidewater_model::mend::{Mend, Mended};
use tidewater_model::{Code, GroupId, Result, Timestamp};

const MARK_EVERY: Duration = Duration::from_secs(2);
const READ_AGAIN: Duration = Duration::from_millis(200);

#[derive(Default, Serialize)]
pub(crate) struct Vouched {
    groups: Vec<GroupId>,
    /// The edges whose leases were overdue, and that now have one on the operator's word.
    leased: Vec<String>,
    /// How long the longest of those lasts. No write-off can know of them.
    lease_seconds: u64,
    /// The edges whose leases are overdue, and that got none for want of a proof.
    unleased: Vec<String>,
    /// The edges that did not answer. Groups that they lead still wait.
    unreached: Vec<String>,
}

fn raise_marks(marks: &[(GroupId, Timestamp)]) -> Sql {
    let sql = Sql::new(
        "INSERT INTO marks SELECT value->>0, value->>1 FROM json_each(?) WHERE true
         ON CONFLICT DO UPDATE SET mark = excluded.mark WHERE mark < excluded.mark",
    );
    sql.bind(json(&marks))
}

impl Control {
    /// A statement that leaves a group's present mark. It goes with each write by which the catalog
    /// notes that a database has left the group, so a copy from before that stops and never serves it.
    pub(crate) async fn mark_of(&self, group: GroupId) -> Result<Sql> {
        match self.mend(group, Mend::Mark).await? {
            GroupReply::Mended(Mended::Mark(mark)) => Ok(raise_marks(&[(group, mark)])),
            other => unreachable!("{other:?} in reply to Mark"),
        }
    }

    /// Follows a reseed of the group. A mark that fast clocks dated would otherwise stop it at its next restart.
    pub async fn give_up_later_marks(&self, group: GroupId, reseeded_at: Timestamp) -> Result<()> {
        let sql = Sql::new("DELETE FROM marks WHERE id = ? AND mark > ?");
        self.catalog().write([sql.bind(group).bind(reseeded_at)]).await.map(drop)
    }

    /// The catalog's own mark must not queue behind the others, which wait for the catalog.
    pub(crate) async fn read_marks(self) {
        let (is_catalog, is_home) = (|id| id == GroupId::CATALOG, |id| id != GroupId::CATALOG);
        futures::join!(self.read_marks_of(is_catalog), self.read_marks_of(is_home));
    }

    /// Gives each group its mark when the edge starts, and whenever the group begins to wait.
    async fn read_marks_of(&self, is_wanted: fn(GroupId) -> bool) {
        let (mut due, mut waited) = (BTreeSet::new(), None);
        while self.net().my_config().role == Role::Edge {
            let status = self.call_node(self.net().me(), &NodeCall::Status, Timeouts::COMMIT).await;
            if let Ok(status) = status {
                let waiting: BTreeSet<_> = status.unvouched.iter().map(|it| it.0).collect();
                match waited.replace(waiting.clone()) {
                    None => due.extend(status.groups),
                    Some(waited) => due.extend(&waiting - &waited),
                }
            }
            due.retain(|group| is_wanted(*group));
            if !due.is_empty() && self.pass_on_marks_of(&due).await.is_ok() {
                due.clear();
            }
            tokio::time::sleep(READ_AGAIN).await;
        }
    }

    async fn pass_on_marks_of(&self, groups: &BTreeSet<GroupId>) -> Result<()> {
        let none = groups.iter().map(|group| (*group, Timestamp(0))).collect();
        let (recent, marks) = futures::join!(self.share_recent_marks(none), self.marks_of(groups));
        // The second call may end a group's wait.
        for call in [NodeCall::RecentMarks(recent), NodeCall::Marks(marks?)] {
            self.call_node(self.net().me(), &call, Timeouts::COMMIT).await?;
        }
        Ok(())
    }

    async fn marks_of(&self, groups: &BTreeSet<GroupId>) -> Result<Vec<(GroupId, Timestamp)>> {
        if groups.contains(&GroupId::CATALOG) {
            return Ok(vec![(GroupId::CATALOG, self.share_catalog_mark(Timestamp(0)).await)]);
        }
        let sql = Sql::new(
            "SELECT value, coalesce(mark, 0) FROM json_each(?) LEFT JOIN marks ON marks.id = value",
        );
        let catalog = self.catalog().within(Timeouts::STATUS);
        catalog.read(sql.bind(json(groups)), |row| (row.get(), row.get())).await
    }

    /// Recent marks must not queue behind a write to the catalog.
    pub(crate) async fn keep_leaving_marks(self) {
        let (mut late, mut recent) = (Vec::new(), Vec::new());
        let leave_late = async {
            loop {
                tokio::time::sleep(MARK_EVERY).await;
                if let Err(error) = self.leave_marks(&mut late).await {
                    tracing::debug!(%error, "the catalog did not take this node's marks");
                }
            }
        };
        let leave_recent = async {
            loop {
                tokio::time::sleep(MARK_EVERY).await;
                self.leave_recent_marks(&mut recent).await;
            }
        };
        if self.net().my_config().role == Role::Edge {
            futures::future::join(leave_late, leave_recent).await;
        }
    }

    async fn leave_recent_marks(&self, left: &mut Vec<(GroupId, Timestamp)>) {
        let status = self.call_node(self.net().me(), &NodeCall::Status, Timeouts::COMMIT).await;
        let led = self.survey(Vec::new(), status.unwrap_or_default().leading).await.groups;
        // An old copy's mark would be held against the newest.
        let trusted = led
            .into_values()
            .map(|it| it.status)
            .filter(|it| !it.awaits_witness && it.rift.is_none());
        let marks: Vec<_> =
            trusted.filter_map(|it| it.sender).map(|it| (it.group, it.mark)).collect();
        let news: Vec<_> = marks.iter().filter(|mark| !left.contains(mark)).copied().collect();
        if !news.is_empty() {
            self.share_recent_marks(news).await;
        }
        *left = marks;
    }

    async fn leave_marks(&self, left: &mut Vec<(GroupId, Timestamp)>) -> Result<()> {
        let status = self.call_node(self.net().me(), &NodeCall::Status, Timeouts::COMMIT).await?;
        if let Some(&(_, mark)) = status.late_marks.iter().find(|it| it.0 == GroupId::CATALOG) {
            let control = self.clone();
            tokio::spawn(async move { control.share_catalog_mark(mark).await });
        }
        let is_news = |mark: &&(GroupId, _)| mark.0 != GroupId::CATALOG && !left.contains(mark);
        let news: Vec<_> = status.late_marks.iter().filter(is_news).copied().collect();
        if !news.is_empty() {
            self.catalog().write([raise_marks(&news)]).await?;
        }
        *left = status.late_marks;
        Ok(())
    }

    /// Ends the wait of groups whose members have all restarted. It needs only their leaders. It also
    /// lets two members of a written-off group do without the third, and gives a lease to each edge
    /// whose own is overdue. Such an edge may have missed the revocation of the caller's token, so
    /// that takes a `proof` that the caller has the cluster's keys.
    pub(crate) async fn vouch(
        &self,
        region: Option<String>,
        proof: Option<&str>,
    ) -> Result<Vouched> {
        let config = self.net().config();
        let edges: Vec<_> = config.with_role(Role::Edge).collect();
        if let Some(region) = region.as_ref().filter(|it| edges.iter().all(|n| n.region != **it)) {
            return Err(Code::NotFound.error(format!("there is no region called {region}")));
        }
        if let Some(proof) = proof {
            // Own clock: a command that runs on this machine is then always in time.
            let (keys, now) = (tidewater_net::keys_folder(&config), Timestamp::now());
            tidewater_auth::check_vouch(&keys, region.as_deref(), now, proof)?;
        }
        let may_lease = proof.is_some() || !config.needs_tokens();
        let call = match may_lease {
            true => NodeCall::Vouch(region.clone()),
            false => NodeCall::VouchWithoutLease(region.clone()),
        };
        let asks = edges.iter().map(|edge| self.call_node(edge.id, &call, Timeouts::STATUS));
        let mut vouched = Vouched::default();
        for (edge, reply) in edges.iter().zip(join_all(asks).await) {
            match reply {
                Ok(status) => {
                    vouched.groups.extend(status.unvouched.iter().map(|(id, _)| id));
                    if let Some(length) = status.granted_lease {
                        vouched.leased.push(edge.name.clone());
                        vouched.lease_seconds = vouched.lease_seconds.max(length.as_secs());
                    } else if !may_lease
                        && region.as_ref().is_none_or(|it| *it == edge.region)
                        && status.lease.is_some_and(|(left, length)| is_overdue(left, length))
                    {
                        vouched.unleased.push(edge.name.clone());
                    }
                }
                Err(_) => vouched.unreached.push(edge.name.clone()),
            }
        }
        if vouched.groups.is_empty() && !vouched.unleased.is_empty() {
            let edges = vouched.unleased.join(", ");
            return Err(Code::Forbidden.error(format!("{edges} got no lease, {NEEDS_KEYS}")));
        }
        vouched.groups.sort();
        vouched.groups.dedup();
        Ok(vouched)
    }
}
