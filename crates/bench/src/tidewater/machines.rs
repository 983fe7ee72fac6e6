//! Ends and starts the edges of either kind of cluster that the benchmark runs itself.

use super::Tidewater;
use super::stage::POLL;
use crate::nodes::Nodes;
use anyhow::{Context, Result};
use rustix::process::Signal;
use std::path::PathBuf;
use tidewater_dev::Cluster;

/// An edge is known by its URL.
pub trait Machines: Sync {
    /// Its name and its folder.
    fn describe(&self, url: &str) -> Result<(String, PathBuf)>;

    fn signal(&self, url: &str, signal: Signal) -> Result<()>;

    /// Returns once its process is gone.
    fn end(&self, url: &str, signal: Signal) -> Result<()>;

    fn start(&self, url: &str) -> Result<()>;
}

impl Tidewater {
    pub(super) fn machines(&self) -> Result<&dyn Machines> {
        let own = self.own.as_ref().map(|it| it as &dyn Machines);
        own.or(self.secure.as_ref().map(|it| it as _)).context("with --url, use --scenario watch")
    }
}

impl Machines for Cluster {
    fn describe(&self, url: &str) -> Result<(String, PathBuf)> {
        let node = self.nodes().into_iter().find(|node| node.url == url).context("no such edge")?;
        Ok((node.name, node.dir))
    }

    fn signal(&self, url: &str, signal: Signal) -> Result<()> {
        Cluster::signal(self, &self.describe(url)?.0, signal)
    }

    fn end(&self, url: &str, signal: Signal) -> Result<()> {
        let name = self.describe(url)?.0;
        Cluster::signal(self, &name, signal)?;
        while self.manifest().node(&name)?.pid.is_some() {
            std::thread::sleep(POLL / 5);
        }
        Ok(())
    }

    fn start(&self, url: &str) -> Result<()> {
        self.start_node(&self.describe(url)?.0)
    }
}

impl Machines for Nodes {
    fn describe(&self, url: &str) -> Result<(String, PathBuf)> {
        self.node_at(url).map(|(_, node)| (node.name.clone(), node.dir.clone()))
    }

    fn signal(&self, url: &str, signal: Signal) -> Result<()> {
        self.signal_node(self.node_at(url)?.0, signal)
    }

    fn end(&self, url: &str, signal: Signal) -> Result<()> {
        self.end_node(self.node_at(url)?.0, signal)
    }

    fn start(&self, url: &str) -> Result<()> {
        self.start_node(self.node_at(url)?.0)
    }
}
