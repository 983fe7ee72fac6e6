//! From `tidewater dev`'s options to the cluster's configuration, which it keeps in its folder.

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use std::path::{Path, PathBuf};
use tidewater_model::config::{
    ClusterConfig, LAKE_REGION, LikeS3, Role, parse_lease, parse_retention,
};
use tidewater_net::loopback::{self, Ports};

const NAMED_REGIONS: [&str; 8] =
    ["us-east", "eu-west", "ap-south", "us-west", "sa-east", "eu-north", "ap-east", "af-south"];

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The first edge's port, or 0 for a free one
    #[arg(long, default_value_t = 7700)]
    port: u16,
    /// How many regions a new cluster has [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=64))]
    regions: Option<u32>,
    /// The range of round trips between regions in milliseconds, or 0 for none
    #[arg(long, default_value = "60-200", value_parser = parse_latency)]
    latency: (u32, u32),
    /// How much each edge may hold that the lake has not confirmed
    #[arg(long, default_value = "1GiB")]
    buffer: ByteSize,
    /// How long history is kept, such as 30d. The folder remembers it [default: 18mo]
    #[arg(long, value_parser = parse_retention)]
    retention: Option<jiff::Span>,
    /// How long an edge serves without word from the lake or the catalog. The folder remembers it [default: 1h]
    #[arg(long, value_parser = parse_lease)]
    lease: Option<std::time::Duration>,
    #[command(flatten)]
    store: StoreOptions,
    /// Require tokens. An admin token is put in cluster.json
    #[arg(long)]
    auth: bool,
    /// Edges in each region of a new cluster. Those past three are spares
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=64))]
    edges: u32,
    /// Lake nodes in a new cluster
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=64))]
    lakes: u32,
    /// Regions of a new cluster whose groups keep their members in three regions
    #[arg(long, value_delimiter = ',', value_name = "REGION")]
    spanning: Vec<String>,
    /// Milliseconds added to every store request
    #[arg(long, default_value_t = 0, value_name = "MS")]
    store_latency: u32,
    /// Give the embedded store S3's delays. This share of requests straggle, and as many fail
    #[arg(long, value_name = "PERCENT", conflicts_with = "store")]
    #[arg(num_args = 0..=1, default_missing_value = "0.5")]
    store_like_s3: Option<f64>,
    /// Each edge's memory for pages [default: 1GiB]
    #[arg(long)]
    page_cache: Option<ByteSize>,
    /// The most threads that may serve on each edge [default: 2]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    edge_threads: Option<u16>,
    /// How long a member may stay down before a spare replaces it [default: 60]
    #[arg(long, value_name = "SECONDS")]
    replace_after: Option<u64>,
    /// Any other setting, as a line of cluster.toml, such as 'lake.cache = "64 MiB"'
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<toml::Table>,
}

#[derive(Clone, Debug, clap::Args)]
pub struct StoreOptions {
    /// Keep the lake in this bucket, with keys from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,
    /// or from the file that AWS_SHARED_CREDENTIALS_FILE names
    #[arg(long, requires = "store_endpoint", value_name = "s3://BUCKET[/PREFIX]")]
    store: Option<String>,
    /// The URL of the bucket's S3 service
    #[arg(long, requires = "store", value_name = "URL")]
    store_endpoint: Option<String>,
    /// The bucket's S3 region [default: us-east-1]
    #[arg(long, requires = "store", value_name = "REGION")]
    store_region: Option<String>,
    /// Take the bucket's keys from the AWS role of each lake node's machine, task or pod
    #[arg(long, requires = "store")]
    store_use_role: bool,
}

impl StoreOptions {
    pub fn is_external(&self) -> bool {
        self.store.is_some()
    }

    pub fn apply(&self, config: &mut ClusterConfig) -> Result<()> {
        let (Some(store), Some(endpoint)) = (&self.store, &self.store_endpoint) else {
            return Ok(());
        };
        let place = store.strip_prefix("s3://").map(|rest| rest.trim_end_matches('/'));
        let place = place.map(|place| place.split_once('/').unwrap_or((place, "")));
        let place = place.filter(|(bucket, _)| !bucket.is_empty());
        let (bucket, prefix) =
            place.context("write --store as s3://BUCKET or s3://BUCKET/PREFIX")?;
        (config.store.bucket, config.store.prefix) = (bucket.into(), prefix.into());
        config.store.endpoints = vec![endpoint.trim_end_matches('/').into()];
        config.store.use_role = self.store_use_role;
        if let Some(region) = &self.store_region {
            config.store.region = region.clone();
        }
        Ok(())
    }
}

pub fn parse_latency(text: &str) -> Result<(u32, u32)> {
    let (least, most) = text.split_once('-').unwrap_or((text, text));
    match (least.parse(), most.parse()) {
        (Ok(least), Ok(most)) if least <= most && most <= 2000 => Ok((least, most)),
        _ => bail!("give milliseconds up to 2000, such as 60-200, 80 or 0"),
    }
}

pub(crate) fn config_file(dir: &Path) -> PathBuf {
    dir.join("cluster.toml")
}

/// Makes whichever of the cluster's keys and certificates don't exist yet.
pub fn make_keys(config: &ClusterConfig) -> Result<()> {
    tidewater_auth::generate_keys(&config.keys)?;
    tidewater_store::make_keys(&config.keys)?;
    if config.dev.is_none() {
        tidewater_net::tls::issue_missing(config)?;
    }
    Ok(())
}

fn overlay(settings: &mut toml::Table, changes: &toml::Table) {
    for (key, change) in changes {
        match (settings.get_mut(key), change) {
            (Some(toml::Value::Table(inner)), toml::Value::Table(change)) => overlay(inner, change),
            _ => drop(settings.insert(key.clone(), change.clone())),
        }
    }
}

impl Options {
    /// Keeps the nodes and settings of the cluster that is in `dir`, and gives them free ports.
    pub(crate) fn lay_out(&self, dir: &Path) -> Result<(ClusterConfig, Ports)> {
        let file = config_file(dir);
        let saved = file.exists().then(|| tidewater_net::read_config(&file)).transpose()?;
        let nodes = match &saved {
            Some(saved) => {
                saved.nodes.iter().map(|n| (n.name.clone(), n.role, n.region.clone())).collect()
            }
            None => self.new_nodes(),
        };
        let nodes = nodes.iter().map(|(name, role, region)| (name.clone(), *role, region.as_str()));
        let (mut config, ports) = loopback::cluster(dir, nodes)?;
        config.spanning_regions = self.spanning.clone();
        if let Some(saved) = saved {
            self.carry_over(saved, &mut config)?;
        }
        self.store.apply(&mut config)?;
        if self.port != 0 {
            config.nodes[0].port = self.port;
        }
        config.dev.as_mut().expect("a dev cluster").auth = self.auth;
        config.latency_ms = Some(self.latency);
        config.store.latency_ms = self.store_latency;
        let like_s3 = |percent| LikeS3 { straggler_percent: percent, failure_percent: percent };
        config.store.like_s3 = self.store_like_s3.map(like_s3);
        config.edge.buffer = self.buffer;
        config.edge.page_cache = self.page_cache.unwrap_or(config.edge.page_cache);
        config.edge.threads = self.edge_threads;
        let replace_after = &mut config.edge.replace_after_seconds;
        *replace_after = self.replace_after.unwrap_or(*replace_after);
        config.lake.retention = self.retention.unwrap_or(config.lake.retention);
        config.lease = self.lease.unwrap_or(config.lease);
        let mut settings = toml::Table::try_from(config)?;
        self.set.iter().for_each(|changes| overlay(&mut settings, changes));
        let config: ClusterConfig = settings.try_into().context("in --set")?;
        config.check()?;
        Ok((config, ports))
    }

    fn carry_over(&self, saved: ClusterConfig, config: &mut ClusterConfig) -> Result<()> {
        let regions: std::collections::BTreeSet<_> =
            saved.with_role(Role::Edge).map(|node| &node.region).collect();
        ensure!(
            self.regions.is_none_or(|wanted| wanted as usize == regions.len()),
            "this folder holds a cluster with --regions {}: use that, or another --dir",
            regions.len()
        );
        if saved.with_role(Role::Store).next().is_none() {
            config.store = saved.store;
        } else if self.store.is_external() {
            bail!(
                "this cluster's lake is in its embedded store: drop --store, or use another --dir"
            );
        }
        config.catalog = saved.catalog;
        config.lake = saved.lake;
        config.lease = saved.lease;
        config.spanning_regions = saved.spanning_regions;
        config.jurisdictions = saved.jurisdictions;
        Ok(())
    }

    fn new_nodes(&self) -> Vec<(String, Role, String)> {
        let regions = (0..self.regions.unwrap_or(3) as usize).map(|n| {
            NAMED_REGIONS.get(n).map_or_else(|| format!("region{}", n + 1), |name| name.to_string())
        });
        let edges = regions.flat_map(|region| {
            (1..=self.edges).map(move |n| (format!("{region}-{n}"), Role::Edge, region.clone()))
        });
        let lakes = (1..=self.lakes).map(|n| (format!("lake-{n}"), Role::Lake, LAKE_REGION.into()));
        let store = ("store".into(), Role::Store, LAKE_REGION.into());
        edges.chain(lakes).chain((!self.store.is_external()).then_some(store)).collect()
    }
}
