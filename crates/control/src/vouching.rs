//! The catalog's and the operator's parts in telling a group that has restarted from an old copy.
//!
//! The lake knows only of the writes that reached it. While it is late, leaders leave the time of
//! their last write with the catalog, and an edge that starts reads those marks.

use crate::Control;
use futures::future::join_all;
use serde::Serialize;
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::config::Role;
use tidewater_model::home::NodeCall;
use tidewater_model::{Code, GroupId, Result, Timestamp};

const MARK_EVERY: Duration = Duration::from_secs(2);
const READ_AGAIN: Duration = Duration::from_millis(200);

#[derive(Serialize)]
pub(crate) struct Vouched {
    groups: Vec<GroupId>,
    /// The edges that did not answer. Groups that they lead still wait.
    unreached: Vec<String>,
}

impl Control {
    pub(crate) async fn read_marks(self) {
        while self.net().my_config().role == Role::Edge && self.pass_on_marks().await.is_err() {
            tokio::time::sleep(READ_AGAIN).await;
        }
    }

    async fn pass_on_marks(&self) -> Result<()> {
        let (sql, catalog) =
            (Sql::new("SELECT id, mark FROM marks"), self.catalog().within(Timeouts::STATUS));
        let marks = catalog.read(sql, |row| (row.get(), row.get())).await?;
        self.call_node(self.net().me(), &NodeCall::Marks(marks), Timeouts::COMMIT).await.map(drop)
    }

    pub(crate) async fn keep_leaving_marks(self) {
        let mut left = Vec::new();
        while self.net().my_config().role == Role::Edge {
            tokio::time::sleep(MARK_EVERY).await;
            if let Err(error) = self.leave_marks(&mut left).await {
                tracing::debug!(%error, "the catalog did not take this node's marks");
            }
        }
    }

    async fn leave_marks(&self, left: &mut Vec<(GroupId, Timestamp)>) -> Result<()> {
        let status = self.call_node(self.net().me(), &NodeCall::Status, Timeouts::COMMIT).await?;
        let is_news = |mark: &&(GroupId, _)| mark.0 != GroupId::CATALOG && !left.contains(mark);
        let news: Vec<_> = status.late_marks.iter().filter(is_news).collect();
        if !news.is_empty() {
            let sql = Sql::new(
                "INSERT INTO marks SELECT value->>0, value->>1 FROM json_each(?) WHERE true
                 ON CONFLICT DO UPDATE SET mark = excluded.mark WHERE mark < excluded.mark",
            );
            self.catalog().write([sql.bind(json(&news))]).await?;
        }
        *left = status.late_marks;
        Ok(())
    }

    /// Ends the wait of groups whose members have all restarted. It needs only their leaders.
    pub(crate) async fn vouch(&self, region: Option<String>) -> Result<Vouched> {
        let config = self.net().config();
        let edges: Vec<_> = config.with_role(Role::Edge).collect();
        if let Some(region) = region.as_ref().filter(|it| edges.iter().all(|n| n.region != **it)) {
            return Err(Code::NotFound.error(format!("there is no region called {region}")));
        }
        let call = NodeCall::Vouch(region);
        let asks = edges.iter().map(|edge| self.call_node(edge.id, &call, Timeouts::STATUS));
        let mut vouched = Vouched { groups: Vec::new(), unreached: Vec::new() };
        for (edge, reply) in edges.iter().zip(join_all(asks).await) {
            match reply {
                Ok(status) => vouched.groups.extend(status.unvouched.iter().map(|(id, _)| id)),
                Err(_) => vouched.unreached.push(edge.name.clone()),
            }
        }
        vouched.groups.sort();
        Ok(vouched)
    }
}
