//! Removes retired groups from this edge.
//!
//! Each edge asks for itself, since the driver no longer calls those of an evacuated region, and one
//! may have been down when its groups were retired.

use crate::Control;
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::config::Role;
use tidewater_model::home::NodeCall;
use tidewater_model::{GroupId, Result};

const PERIOD: Duration = Duration::from_secs(10);

impl Control {
    pub(crate) async fn keep_removing_retired(self) {
        while self.net().my_config().role == Role::Edge {
            tokio::time::sleep(PERIOD).await;
            if let Err(error) = self.remove_retired().await {
                tracing::debug!(%error, "retired groups will be looked for again");
            }
        }
    }

    /// A group that was written off, or whose members are all dead, may hold writes that nothing
    /// else has.
    async fn remove_retired(&self) -> Result<()> {
        let me = self.net().me();
        let mine = self.call_node(me, &NodeCall::Status, Timeouts::COMMIT).await?.groups;
        if mine.is_empty() {
            return Ok(());
        }
        let sql = Sql::new(
            "SELECT id FROM groups WHERE id IN (SELECT value FROM json_each(?)) AND state = 'retired'
             AND written_off ISNULL
             AND EXISTS (SELECT 1 FROM json_each(members) member
                         JOIN nodes ON nodes.id = member.value WHERE nodes.state != 'dead')",
        );
        let retired: Vec<GroupId> =
            self.catalog().read(sql.bind(json(&mine)), |row| row.get()).await?;
        if !retired.is_empty() {
            self.call_node(me, &NodeCall::Dissolve(retired), Timeouts::COMMIT).await?;
        }
        Ok(())
    }
}
