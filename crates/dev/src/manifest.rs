//! `cluster.json`: where a running `dev` cluster's nodes are.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use tidewater_client::Client;
use tidewater_model::config::Role;
use tidewater_net::{FileKind, write_file};

const FILE: &str = "cluster.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub url: String,
    pub postgres_url: String,
    /// An admin token, with `--auth`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub region: String,
    pub url: String,
    /// `None` while the node is down.
    pub pid: Option<u32>,
    pub dir: PathBuf,
}

impl Node {
    /// Whether it is an edge that leads a database's home.
    pub fn leads(&self, client: &Client, db: &str) -> bool {
        let direct = client.with_header("tidewater-forward", "never").at(&self.url);
        self.role == Role::Edge && self.pid.is_some() && direct.sql(db, "SELECT 1").is_ok()
    }
}

impl Manifest {
    pub fn read(dir: &Path) -> Result<Self> {
        let bytes = std::fs::read(dir.join(FILE)).with_context(|| {
            format!("there is no cluster in {}: start one with `tidewater dev`", dir.display())
        })?;
        Ok(serde_json::from_slice(&bytes)?)
    }

    pub(crate) fn write(&self, dir: &Path) -> Result<()> {
        Ok(write_file(
            &dir.join(FILE),
            serde_json::to_string_pretty(self)? + "\n",
            FileKind::Secret,
        )?)
    }

    pub fn node(&self, name: &str) -> Result<&Node> {
        self.nodes.iter().find(|node| node.name == name).with_context(|| {
            let names: Vec<_> = self.nodes.iter().map(|node| node.name.as_str()).collect();
            format!("there is no node {name:?}: the nodes are {}", names.join(", "))
        })
    }
}
