//! `tidewater init`: a cluster's configuration, keys and certificates, in one folder.

use anyhow::{Context, Result, bail, ensure};
use std::collections::BTreeSet;
use std::net::Ipv6Addr;
use std::path::PathBuf;
use tidewater_auth::{Authority, Grant, Scope};
use tidewater_model::NodeId;
use tidewater_model::config::{ClusterConfig, LAKE_REGION, NodeConfig, Role};
use tidewater_model::hosts::{bare_host, count_hosts, machine};
use tidewater_net::FileKind;

/// The step between the ports of nodes that share a host.
const PORTS_PER_NODE: u16 = 3;

#[derive(clap::Args)]
#[command(after_help = "Example:
  tidewater init cluster --edge us-east=e1,e2,e3 --edge eu-west=e4,e5,e6 --lake l1,l2 \\
    --store s3://fernroute-lake --store-endpoint https://s3.us-east-1.amazonaws.com")]
pub struct InitCommand {
    /// The folder for cluster.toml and keys/. If it holds a cluster, the nodes are added to it
    folder: PathBuf,
    /// A region or one of its zones, and the hosts of its edges
    #[arg(long, value_name = "REGION[/ZONE]=HOST,HOST")]
    edge: Vec<String>,
    /// The hosts of lake nodes
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    lake: Vec<String>,
    /// The hosts of embedded stores, for a trial without an S3 service. They keep one copy
    #[arg(long, value_name = "HOST", value_delimiter = ',', conflicts_with = "store")]
    store_node: Vec<String>,
    #[command(flatten)]
    store: tidewater_dev::StoreOptions,
    /// Each host's port for clients. The next two are for peers and the Postgres protocol
    #[arg(long, default_value_t = 7700, value_parser = clap::value_parser!(u16).range(1..60_000))]
    port: u16,
    /// The folder on each host under which its nodes keep their data
    #[arg(long, default_value = "/var/lib/tidewater")]
    data: PathBuf,
    /// Round trips to inject between regions, for a trial inside one data centre
    #[arg(long, value_parser = tidewater_dev::parse_latency)]
    latency: Option<(u32, u32)>,
}

pub fn run(command: InitCommand) -> Result<()> {
    let file = command.folder.join("cluster.toml");
    let text = if file.exists() { command.extend(&file)? } else { command.found()? };
    check_hosts(&ClusterConfig::parse(&text)?)?;
    tidewater_net::make_folder(&command.folder, FileKind::Public)?;
    // The operator may have made the file a link, or private.
    let target = std::fs::canonicalize(&file).unwrap_or(file.clone());
    let permissions = std::fs::metadata(&target).map(|old| old.permissions());
    tidewater_net::write_file(&target, text, FileKind::Public)?;
    if let Ok(permissions) = permissions {
        std::fs::set_permissions(&target, permissions)?;
    }

    let config = tidewater_net::read_config(&file)?;
    tidewater_dev::make_keys(&config)?;
    let token_file = command.folder.join("admin.token");
    // Adding a node is no reason for another token that never expires.
    if !token_file.exists() {
        let authority = Authority::from_folder(&config.keys)?;
        let token = authority.issue_for(&Grant::UNCHECKED, Some("init"), Scope::Admin, None).0;
        tidewater_net::write_file(&token_file, token, FileKind::Secret)?;
    }

    println!("Wrote {}, its keys, and an admin token in {}.", file.display(), token_file.display());
    println!("Copy the configuration and keys to each host, and run there:");
    for node in &config.nodes {
        println!("  {}: tidewater node --config cluster.toml --name {}", node.host, node.name);
    }
    println!("Then check on it from here:");
    println!("  export TIDEWATER_URL={}", config.url(&config.nodes[0]));
    println!("  export TIDEWATER_CA={}", config.keys.join("ca.pem").display());
    println!("  export TIDEWATER_TOKEN=$(cat {})", token_file.display());
    println!("  tidewater status --wait");
    warnings(&config).iter().for_each(|warning| eprintln!("Warning: {warning}."));
    Ok(())
}

fn check_hosts(config: &ClusterConfig) -> Result<()> {
    if config.is_trial() {
        return Ok(());
    }
    if let Some(node) = config.nodes.iter().find(|node| node.loopback().is_some()) {
        bail!(
            "{} is a loopback address, which the other hosts can't reach: give that host's own name",
            node.host
        );
    }
    ensure!(
        count_hosts(config.with_role(Role::Edge)) >= 3,
        "a cluster needs edges on three hosts, so that a write survives the loss of one. \
         For a trial on one machine, give 127.0.0.1 for every host"
    );
    Ok(())
}

fn warnings(config: &ClusterConfig) -> Vec<String> {
    let edges = || config.with_role(Role::Edge);
    let regions: BTreeSet<_> = edges().map(|edge| &edge.region).collect();
    let is_small =
        |region: &&&String| count_hosts(edges().filter(|edge| edge.region == ***region)) < 3;
    let small = regions.iter().filter(is_small).filter(|_| !config.is_trial()).map(|region| {
        format!("{region} has fewer than three hosts, so its groups keep copies in other regions")
    });
    let fragile = (regions.len() < 3).then(|| {
        "with fewer than three regions, the catalog can't survive the loss of a region, and \
         recovering databases from the lake needs it. Put an edge in each of three regions"
            .into()
    });
    small.chain(fragile).collect()
}

impl InitCommand {
    fn found(&self) -> Result<String> {
        ensure!(
            !self.edge.is_empty() && !self.lake.is_empty(),
            "name some --edge and --lake hosts"
        );
        ensure!(
            self.store.is_external() || !self.store_node.is_empty(),
            "say where the lake is kept, with --store or --store-node"
        );
        let mut config =
            ClusterConfig::of_nodes(self.add_nodes(Vec::new(), NodeId(0))?, "keys".into(), None);
        ensure!(
            config.with_role(Role::Edge).count() >= 3,
            "a cluster needs three edges, since a group has three members. For a trial, repeat 127.0.0.1"
        );
        config.latency_ms = self.latency;
        self.store.apply(&mut config)?;
        Ok(toml::to_string(&config)?)
    }

    /// Appends to the file's text, so that the operator's edits and comments stay.
    fn extend(&self, file: &std::path::Path) -> Result<String> {
        ensure!(
            self.store_node.is_empty() && !self.store.is_external(),
            "{} exists, and a cluster's store can't change",
            file.display()
        );
        let mut text = std::fs::read_to_string(file)?;
        let old = tidewater_net::read_config(file)?;
        // A node that was taken out of the file has left its certificate, and its id stays its own.
        let last_id = tidewater_net::tls::last_certified(&old.keys)?;
        let count = old.nodes.len();
        for node in &self.add_nodes(old.nodes, last_id)?[count..] {
            text += &format!("\n[[node]]\n{}", toml::to_string(node)?);
        }
        Ok(text)
    }

    /// The new nodes' ids come after those of `nodes`, and after `last_id`.
    fn add_nodes(&self, mut nodes: Vec<NodeConfig>, last_id: NodeId) -> Result<Vec<NodeConfig>> {
        for edges in &self.edge {
            let (region, hosts) = edges.split_once('=').context("write --edge REGION=HOST,HOST")?;
            let (region, zone) =
                region.split_once('/').map_or((region, None), |(it, zone)| (it, Some(zone)));
            ensure!(
                ![LAKE_REGION, "lake", "store"].contains(&region),
                "{region} is a reserved name"
            );
            for host in hosts.split(',') {
                self.add_node(&mut nodes, last_id, Role::Edge, region, region, host)?;
                nodes.last_mut().expect("it was just added").zone = zone.map(Into::into);
            }
        }
        for host in &self.lake {
            self.add_node(&mut nodes, last_id, Role::Lake, "lake", LAKE_REGION, host)?;
        }
        for host in &self.store_node {
            self.add_node(&mut nodes, last_id, Role::Store, "store", LAKE_REGION, host)?;
        }
        Ok(nodes)
    }

    fn add_node(
        &self,
        nodes: &mut Vec<NodeConfig>,
        last_id: NodeId,
        role: Role,
        prefix: &str,
        region: &str,
        host: &str,
    ) -> Result<()> {
        let host = &bare_host(host.trim());
        ensure!(
            !host.is_empty() && !host.contains([':', '/']) || host.parse::<Ipv6Addr>().is_ok(),
            "{host:?} is not a host's name: give it alone. Ports start at --port, and nodes that \
             share a host get the next ones"
        );
        let id = nodes.iter().map(|node| node.id).fold(last_id, NodeId::max).next();
        // Running nodes remember the names of those that were taken out, and each left a gap in the ids.
        let taken_out = (id.0 as usize - 1).saturating_sub(nodes.len());
        let is_alike = |node: &&NodeConfig| node.role == role && node.region == region;
        let first =
            if taken_out > 0 { nodes.iter().filter(is_alike).count() + taken_out } else { 0 };
        let mut names = (first + 1..).map(|n| format!("{prefix}-{n}"));
        let name = names.find(|name| nodes.iter().all(|n| n.name != *name)).expect("endless");
        let neighbours = nodes.iter().filter(|node| node.machine() == machine(host));
        let port = neighbours.map(|node| node.port + PORTS_PER_NODE).max().unwrap_or(self.port);
        nodes.push(NodeConfig {
            id,
            role,
            region: region.into(),
            host: host.into(),
            zone: None,
            bind: None,
            url: None,
            port,
            peer_port: port + 1,
            postgres_port: (role == Role::Lake).then_some(port + 2),
            dir: self.data.join(&name),
            name,
        });
        Ok(())
    }
}
