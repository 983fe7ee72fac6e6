//! Nodes' addresses, and which nodes share a machine, as far as the configuration tells.

use crate::config::{ClusterConfig, NodeConfig, Role};
use crate::{Code, Result};
use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

impl NodeConfig {
    /// The host's address, if it is written as a loopback one. Other names are not looked up: a
    /// machine often resolves its own public name to loopback.
    pub fn loopback(&self) -> Option<IpAddr> {
        self.machine().parse().ok().filter(IpAddr::is_loopback)
    }

    pub fn machine(&self) -> String {
        machine(&self.host)
    }

    /// With its region, since two regions may each have a zone of one name.
    pub fn whole_zone(&self) -> Option<(&str, &str)> {
        Some((&self.region, self.zone.as_ref()?))
    }

    pub fn shares_zone(&self, other: &Self) -> bool {
        self.zone.is_some() && self.whole_zone() == other.whole_zone()
    }

    pub(crate) fn check_addresses(&self, is_dev: bool) -> Result<()> {
        let scheme = if is_dev { "http" } else { "https" };
        let is_origin = |url: &str| {
            let uri = url.parse::<http::Uri>().unwrap_or_default();
            let host = uri.authority().filter(|host| !host.as_str().contains('@'));
            host.is_some_and(|host| url.trim_end_matches('/') == format!("{scheme}://{host}"))
        };
        let flaw = match &self.url {
            Some(_) if self.role == Role::Store => {
                "a store has no clients, so remove its url".into()
            }
            Some(url) if !is_origin(url) => {
                format!("give a url with no path, such as {scheme}://db.example.com:7700")
            }
            _ if is_dev && self.bind.is_some_and(|address| !address.is_loopback()) => {
                "a dev cluster has no TLS, so bind it to loopback".into()
            }
            _ => return Ok(()),
        };
        Err(Code::BadRequest.error(format!("node {}: {flaw}", self.name)))
    }
}

/// An IPv6 address in its shortest spelling and without a URL's brackets, or any other host as it is.
pub fn bare_host(host: &str) -> String {
    let inner = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(host);
    inner.parse::<Ipv6Addr>().map_or_else(|_| host.into(), |it| it.to_canonical().to_string())
}

/// A host's name, spelled so that two nodes on it compare equal.
pub fn machine(host: &str) -> String {
    let host = bare_host(host).trim_end_matches('.').to_ascii_lowercase();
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
