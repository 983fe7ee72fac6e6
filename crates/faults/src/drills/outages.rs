//! Outages that lose nothing, and must hold up nobody else.

use super::{DrillRun, ROWS};
use crate::nemesis::wait_for;
use crate::workload::RECOVERY_TIME;
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

impl DrillRun<'_> {
    pub(super) fn cut_off_region(&self) -> Result<()> {
        let nodes = self.cluster.nodes();
        let others = nodes.iter().filter(|node| node.region != self.region);
        self.cluster.cut_from(&self.region, &Vec::from_iter(others.map(|it| it.name.as_str())))?;
        let inside = self.cluster.client_of(&format!("{}-1", self.region))?;
        let made = inside.persistently(|it| it.post("/v1/tokens", json!({"db": self.db})));
        let made = made.context("a region that is cut off makes no token")?;
        let user = inside.with_token(made["token"].as_str().context("a reply has a token")?);
        user.persistently(|it| it.sql(&self.db, ROWS))?;

        let body = json!({"sql": "ALTER TABLE marks ADD note"});
        let path = |version| format!("/v1/apps/{}/versions/{version}", self.db);
        let release = self.client.persistently(|it| it.put(&path(2), body.clone()))?;
        let behind = release["groups_behind"].to_string();
        ensure!(behind.contains(&self.region), "a release left {behind} behind");
        let lock = self.client.put(&path(3), json!({"sql": "", "locked": true}));
        ensure!(lock.is_err(), "a lock succeeded without {}", self.region);
        self.client.persistently(|it| it.create(&self.mover(), &self.elsewhere, None))?;

        self.cluster.heal()?;
        let has_it =
            || user.sql(&format!("{}/schema/2", self.db), "SELECT note FROM marks").is_ok();
        wait_for(RECOVERY_TIME, has_it).context("the region never got the release")?;
        self.await_health("after its region was cut off")
    }

    /// The catalog's leader is one of them.
    pub(super) fn lose_voters(&self) -> Result<()> {
        let status = self.client.get("/v1/status")?;
        let voters = status["groups"][0]["members"].as_array().context("the catalog has voters")?;
        let mut voters = Vec::from_iter(voters.iter().filter_map(Value::as_str));
        voters.sort_by_key(|name| status["groups"][0]["leader"] != *name);
        let (lost, door) = (&voters[..2], voters[voters.len() - 1]);
        let region = region_that_outlasts(&status, lost).context("every region would stop")?;
        lost.iter().try_for_each(|name| self.cluster.kill(name))?;
        let (client, name) = (self.cluster.client_of(door)?, format!("{}-later", self.db));
        client
            .persistently(|it| it.create(&name, region, None))
            .with_context(|| format!("{lost:?} stop creates"))?;
        lost.iter().try_for_each(|name| self.cluster.start_node(name))?;
        self.await_health("after two of the catalog's voters came back")
    }
}

/// Two voters may be of one region, whose own groups then rightly stop without them.
fn region_that_outlasts<'a>(status: &'a Value, lost: &[&str]) -> Option<&'a str> {
    let groups = status["groups"].as_array()?;
    let stops = |group: &Value| {
        let members = group["members"].as_array().map_or(&[][..], Vec::as_slice);
        let is_lost = |member: &&Value| lost.iter().any(|name| *member == name);
        2 * members.iter().filter(is_lost).count() >= members.len().max(1)
    };
    let open = status["regions"].as_array()?.iter().filter(|it| it["state"] == "open");
    open.filter_map(|it| it["name"].as_str())
        .rfind(|region| !groups.iter().any(|group| group["region"] == *region && stops(group)))
}
