//! The promise of a jurisdiction: no edge outside it ever has a file with its databases' rows.
//!
//! It looks into the cluster's folders, which no record holds. So it judges by itself, as drills do.

use crate::traces::traces;
use crate::workload::Workload;
use anyhow::{Context, Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use serde_json::json;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;
use tidewater_dev::{Client, Cluster};
use tidewater_model::config::{ClusterConfig, Role};

pub const REFUSAL: &str = "must stay in jurisdiction";
const DB: &str = "resident";
const FORK: &str = "resident-copy";

/// The regions of each, by the cluster's own file.
pub fn jurisdictions(cluster: &Cluster) -> Result<Vec<BTreeSet<String>>> {
    let file = std::fs::read_to_string(cluster.dir().join("cluster.toml"))?;
    Ok(ClusterConfig::parse(&file)?
        .jurisdictions
        .0
        .into_iter()
        .map(|(_, regions)| regions)
        .collect())
}

/// A database with a random value, in the cluster's first jurisdiction.
pub struct Resident<'a> {
    cluster: &'a Cluster,
    regions: BTreeSet<String>,
    secret: String,
}

impl<'a> Resident<'a> {
    /// `None` if the cluster has no jurisdiction.
    pub fn create(cluster: &'a Cluster) -> Result<Option<Self>> {
        let Some(regions) = jurisdictions(cluster)?.into_iter().next() else { return Ok(None) };
        let (client, secret) = (cluster.client(), Alphanumeric.sample_string(&mut rand::rng(), 24));
        let region = regions.first().context("the jurisdiction has no regions")?;
        client.persistently(|it| it.create(DB, region, None))?;
        let sql = format!("CREATE TABLE IF NOT EXISTS t(v); INSERT INTO t VALUES ('{secret}')");
        client.persistently(|it| it.script(DB, &sql))?;
        Ok(Some(Self { cluster, regions, secret }))
    }

    /// Sends it and its forks to each region for as long as a run goes on. Says how often disks were searched.
    pub fn under_faults(&self, workload: &Workload) -> Result<usize> {
        let (mut edges, mut searches) = (self.cluster.nodes(), 0);
        edges.retain(|node| node.role == Role::Edge);
        while workload.goes_on() {
            let door = edges.choose(&mut rand::rng()).expect("a cluster has edges");
            let client = self.cluster.client().at(&door.url).with_timeout(Duration::from_secs(5));
            self.send_to(&client, &edges[searches % edges.len()].region)?;
            let abroad = self.traces(false);
            ensure!(abroad.is_empty(), "a row from {:?} is in {abroad:?}", self.regions);
            searches += 1;
            std::thread::sleep(Duration::from_secs(1));
        }
        ensure!(!self.traces(true).is_empty(), "the search misses the row at its own home");
        Ok(searches)
    }

    fn send_to(&self, client: &Client, region: &str) -> Result<()> {
        _ = client.sql(DB, &format!("INSERT INTO t VALUES ('{}')", self.secret));
        _ = client.delete(&format!("/v1/databases/{FORK}"));
        let fork = json!({"name": FORK, "region": region});
        let has_gone = client.move_to(DB, region).is_ok()
            | client.post(&format!("/v1/history/{DB}/fork"), fork).is_ok();
        ensure!(!has_gone || self.regions.contains(region), "a copy was let go to {region}");
        Ok(())
    }

    fn traces(&self, is_inside: bool) -> Vec<PathBuf> {
        let edges = self.cluster.nodes().into_iter().filter(|node| node.role == Role::Edge);
        let edges = edges.filter(|edge| self.regions.contains(&edge.region) == is_inside);
        edges.flat_map(|edge| traces(&edge.dir, &self.secret)).collect()
    }
}
