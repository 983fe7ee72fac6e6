//! Which nodes share a machine, as far as the configuration tells.

use crate::config::{ClusterConfig, NodeConfig};
use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

impl NodeConfig {
    /// The host's address, if it is written as a loopback one. Other names are not looked up: a
    /// machine often resolves its own public name to loopback.
    pub fn loopback(&self) -> Option<IpAddr> {
        self.machine().parse().ok().filter(IpAddr::is_loopback)
    }

    pub fn machine(&self) -> String {
        machine(&self.host)
    }
}

/// A host's name, spelled so that two nodes on it compare equal.
pub fn machine(host: &str) -> String {
    let host = host.trim_end_matches('.').to_ascii_lowercase();
    let is_local = host == "localhost" || host.ends_with(".localhost");
    if is_local { Ipv4Addr::LOCALHOST.to_string() } else { host }
}

impl ClusterConfig {
    /// Whether the whole cluster is on loopback, where nobody expects it to survive its machine.
    pub fn is_trial(&self) -> bool {
        self.nodes.iter().all(|node| node.loopback().is_some())
    }
}

pub fn count_hosts<'a>(nodes: impl IntoIterator<Item = &'a NodeConfig>) -> usize {
    nodes.into_iter().map(NodeConfig::machine).collect::<BTreeSet<_>>().len()
}

/// A region that holds half of the catalog's `members` or more, so that its loss stops the catalog.
pub fn region_that_the_catalog_needs<'a>(members: &[&'a NodeConfig]) -> Option<&'a str> {
    let holds = |region| members.iter().filter(|member| member.region == region).count();
    members.iter().map(|node| &*node.region).find(|region| 2 * holds(*region) >= members.len())
}
