//! A region whose groups must move apart once its edges have zones, and then outlast one of those.

use super::{DrillRun, ROWS};
use crate::nemesis::wait_for;
use crate::workload::RECOVERY_TIME;
use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_model::config::Role;

impl DrillRun<'_> {
    pub(super) fn lose_zone(&self) -> Result<()> {
        let in_region = self.cluster.nodes().into_iter().filter(|it| it.region == self.region);
        let mut edges: Vec<_> = in_region.map(|it| it.name).collect();
        let added = format!("{}-{}", self.region, edges.len() + 1);
        self.cluster.add_node(&added, &self.region)?;
        let joins = || self.client.post(&format!("/v1/nodes/{added}/add"), json!({})).is_ok();
        wait_for(RECOVERY_TIME, joins).with_context(|| format!("{added} never joined"))?;
        edges.push(added);
        let (doomed, others) = edges.split_at(2);
        doomed.iter().try_for_each(|edge| self.set_zone(edge, "doomed"))?;
        self.restart_edges()?;
        let are_apart = || {
            let Ok(status) = self.client.get("/v1/status") else { return false };
            let nodes = status["nodes"].as_array().into_iter().flatten();
            nodes.filter(|it| it["zone"] == "doomed").count() == doomed.len()
                && status["healthy"] == true
                && !status["warnings"].to_string().contains("zone doomed")
        };
        wait_for(RECOVERY_TIME, are_apart).context("some group keeps two members in one zone")?;

        doomed.iter().try_for_each(|edge| self.cluster.kill(edge))?;
        let door = self.cluster.client_of(&others[0])?;
        door.persistently(|it| it.sql(&self.db, "REPLACE INTO marks VALUES (2)"))
            .context("a database stopped with one zone")?;
        let rows = door.persistently(|it| it.sql(&self.db, ROWS))?;
        ensure!(rows == json!([[1], [2]]), "without one zone, the database has {rows}");
        doomed.iter().try_for_each(|edge| self.cluster.start_node(edge))?;
        self.await_health("after a zone came back")
    }

    fn set_zone(&self, edge: &str, zone: &str) -> Result<()> {
        let (file, name) =
            (self.cluster.dir().join("cluster.toml"), format!("name = \"{edge}\"\n"));
        let config = std::fs::read_to_string(&file)?;
        let staged = file.with_extension("zoned");
        std::fs::write(&staged, config.replace(&name, &format!("{name}zone = \"{zone}\"\n")))?;
        Ok(std::fs::rename(staged, file)?)
    }

    fn restart_edges(&self) -> Result<()> {
        let mut edges = self.cluster.nodes();
        edges.retain(|node| node.role == Role::Edge);
        edges.iter().try_for_each(|edge| {
            self.await_health("before an edge's restart")?;
            self.cluster.kill(&edge.name)?;
            self.cluster.start_node(&edge.name)
        })
    }
}
