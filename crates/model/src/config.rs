//! The one TOML file that describes a whole cluster. Relative paths start at the file's folder.

use crate::hosts::bare_host;
use crate::jurisdictions::Jurisdictions;
use crate::{Code, NodeId, Result, check_name, lease, limits, voters};
use bytesize::ByteSize;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

const LEAST_KEY_SECONDS: u32 = 300;
/// A shorter lease could run out while its renewal is on the way.
const LEAST_LEASE_SECONDS: u64 = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// The catalog's first members. Later ones are in the catalog group's log.
    pub catalog: Vec<NodeId>,
    /// The folder of signing keys and certificates.
    pub keys: PathBuf,
    /// The file that this was read from, and `keys` as it is written there.
    #[serde(skip)]
    pub keys_as_written: Option<(PathBuf, PathBuf)>,
    /// Set by `tidewater dev` alone: loopback only, no TLS, and links that can be cut.
    pub dev: Option<DevConfig>,
    /// Round trips to inject between regions, in milliseconds: the least and the most. They make
    /// one machine behave like distant regions, and gain nothing else. Real regions have their own,
    /// so set this only for tests and benchmarks, as `tidewater dev` does. See journal/network.md.
    pub latency_ms: Option<(u32, u32)>,
    /// How long a stopping node serves on after `/ready` fails, so that balancers notice.
    #[serde(default = "default_stop_notice")]
    pub stop_notice_seconds: u16,
    /// How long a client's connection may stay idle. The default outlasts the pools of the usual clients
    /// and balancers, so that they close first and never send a write into a connection that is closing.
    #[serde(default = "default_client_idle", skip_serializing_if = "is_default_client_idle")]
    pub client_idle_seconds: NonZeroU32,
    /// How many audit entries are kept of each action and kind of token, so that no number of reads
    /// pushes out a restore.
    #[serde(default = "default_audit_entries")]
    pub audit_entries: NonZeroU32,
    /// How long an edge serves without word from the lake or the catalog, and so how long a write-off waits.
    #[serde(default = "default_lease", skip_serializing_if = "is_default_lease")]
    #[serde(deserialize_with = "read_lease", serialize_with = "write_lease")]
    pub lease: Duration,
    #[serde(default)]
    pub edge: EdgeConfig,
    #[serde(default)]
    pub lake: LakeConfig,
    pub store: StoreConfig,
    /// Regions whose groups keep their members in three regions, and so survive the loss of one.
    /// None does by default, as each write and read then waits for a round trip to another region,
    /// a cost that wasn't measured. List a region whose last seconds of writes must outlast its
    /// destruction. See journal/catalog-and-routing.md, for the catalog's group, which spans.
    #[serde(default)]
    pub spanning_regions: Vec<String>,
    #[serde(default, skip_serializing_if = "Jurisdictions::is_empty")]
    pub jurisdictions: Jurisdictions,
    #[serde(rename = "node")]
    pub nodes: Vec<NodeConfig>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DevConfig {
    /// Checks tokens, as every real cluster does. It is off so that a first try on loopback needs
    /// none. Turn it on to test an app's tokens. journal/front-door.md has the cost, with TLS.
    pub auth: bool,
    /// The file that lists the cut links.
    pub cuts: PathBuf,
}

impl DevConfig {
    /// While this file exists, the edge's disk hangs.
    pub fn hung_disk_mark(&self, edge: NodeId) -> PathBuf {
        self.cuts.with_file_name(format!("hung-disk-{edge}"))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EdgeConfig {
    /// The cap on records that the lake has not confirmed.
    pub buffer: ByteSize,
    pub page_cache: ByteSize,
    /// The memory that all requests on one node share, for bodies, sorts, transactions and replies.
    pub query_memory: ByteSize,
    /// How long a request's reply is kept for a repeat under its idempotency key.
    pub idempotency_key_seconds: u32,
    /// How long a member may stay down before a spare replaces it.
    pub replace_after_seconds: u64,
    /// After this long with no write, a database is not swept for a release that bears on none of its rows.
    pub dormant_seconds: u64,
    /// The most threads that may serve requests, or one for each core. They wake as the load needs.
    pub threads: Option<u16>,
}

impl EdgeConfig {
    /// An upgrade or a restore that changes more than this goes through the home's disk.
    pub fn rewrite_above_bytes(&self) -> usize {
        crate::limits::TRANSACTION_BYTES.min(self.buffer.as_u64() as usize / 4)
    }
}

impl Default for EdgeConfig {
    fn default() -> Self {
        Self {
            buffer: ByteSize::gib(1),
            page_cache: ByteSize::gib(1),
            query_memory: ByteSize::gib(1),
            idempotency_key_seconds: limits::IDEMPOTENCY_KEY_LIFE.as_secs() as u32,
            replace_after_seconds: 60,
            dormant_seconds: 3600,
            threads: None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LakeConfig {
    /// Such as `18mo`, `30d` or `90s`.
    #[serde(deserialize_with = "retention")]
    pub retention: jiff::Span,
    /// Fixed once the lake is made.
    pub shards: u32,
    /// How long a file stays once compaction has replaced it, and so how long a backup may take.
    pub grace_seconds: u64,
    pub cache: ByteSize,
    /// How much of large files a node may keep on its own disk.
    #[serde(skip_serializing_if = "is_usual_disk_cache")]
    pub disk_cache: ByteSize,
    /// The memory that all queries, reads of the past and replies on one node share.
    pub query_memory: ByteSize,
    /// Every object is read and checked once in this time.
    #[serde(skip_serializing_if = "is_a_week")]
    pub scrub_seconds: NonZeroU32,
    /// An erased database's bytes leave the bucket and the edges within this time.
    #[serde(skip_serializing_if = "is_a_week")]
    pub erase_seconds: NonZeroU32,
}

impl LakeConfig {
    pub fn erase_time(&self) -> Duration {
        Duration::from_secs(self.erase_seconds.get().into())
    }
}

const DISK_CACHE: ByteSize = ByteSize::gib(64);

fn is_usual_disk_cache(size: &ByteSize) -> bool {
    *size == DISK_CACHE
}

const WEEK_SECONDS: NonZeroU32 = NonZeroU32::new(7 * 24 * 60 * 60).expect("not zero");

fn is_a_week(seconds: &NonZeroU32) -> bool {
    *seconds == WEEK_SECONDS
}

/// What retention deletes is gone for good, so a spelling that may be a slip is refused.
pub fn parse_retention(text: &str) -> Result<jiff::Span> {
    let is_ambiguous = text.split(|c: char| !c.is_ascii_alphabetic()).any(|unit| unit == "m");
    let span = text.parse::<jiff::Span>().ok().filter(|span| span.is_positive() && !is_ambiguous);
    span.ok_or_else(|| {
        Code::BadRequest.error(format!(
            "{text:?} is not a retention: give a time above zero, such as 18mo, 30d or 90min"
        ))
    })
}

fn retention<'de, D: Deserializer<'de>>(deserializer: D) -> Result<jiff::Span, D::Error> {
    parse_retention(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

pub fn parse_lease(text: &str) -> Result<Duration> {
    let days = jiff::SpanRelativeTo::days_are_24_hours();
    let length = text.parse::<jiff::Span>().and_then(|span| span.to_duration(days));
    let seconds = length.ok().and_then(|length| u64::try_from(length.as_secs()).ok());
    seconds.filter(|seconds| *seconds >= LEAST_LEASE_SECONDS).map(Duration::from_secs).ok_or_else(
        || {
            Code::BadRequest.error(format!(
            "{text:?} is not a lease: give a time of at least {LEAST_LEASE_SECONDS}s, such as 90s, \
             1h or 2d"
        ))
        },
    )
}

fn read_lease<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    parse_lease(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

fn write_lease<S: Serializer>(length: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&lease::in_words(*length))
}

fn default_lease() -> Duration {
    lease::DEFAULT_LENGTH
}

fn is_default_lease(length: &Duration) -> bool {
    *length == lease::DEFAULT_LENGTH
}

impl Default for LakeConfig {
    fn default() -> Self {
        Self {
            retention: jiff::Span::new().months(18),
            shards: 8,
            grace_seconds: 90 * 60,
            cache: ByteSize::gib(1),
            disk_cache: DISK_CACHE,
            query_memory: ByteSize::gib(2),
            scrub_seconds: WEEK_SECONDS,
            erase_seconds: WEEK_SECONDS,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    pub bucket: String,
    /// The folder of the bucket that the lake is in. Nothing outside it is read or written.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub prefix: String,
    /// With several, the lake's files are spread over all of them by name, so their number and
    /// order can't change once the lake is made.
    pub endpoints: Vec<String>,
    #[serde(default = "default_store_region")]
    pub region: String,
    /// Added to every request, to stand in for a remote store.
    #[serde(default)]
    pub latency_ms: u32,
    /// Takes keys from the role of the machine, the task or the pod, so that nobody has to renew any.
    /// It is off because elsewhere it would ask whatever answers at AWS's metadata address. Turn it
    /// on for lake nodes on AWS. See journal/surroundings.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub use_role: bool,
    /// Makes the embedded store as slow as S3, which gains nothing but a fair test on one machine.
    /// Set it only for tests and benchmarks. See journal/store.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub like_s3: Option<LikeS3>,
}

/// Gets take 20 to 40 ms and puts 100 to 200, and some requests fare worse.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LikeS3 {
    /// These take 1 to 3 seconds longer.
    pub straggler_percent: f64,
    /// These are refused with `SlowDown`.
    pub failure_percent: f64,
}

impl Default for LikeS3 {
    fn default() -> Self {
        Self { straggler_percent: 0.5, failure_percent: 0.5 }
    }
}

fn default_stop_notice() -> u16 {
    2
}

fn default_client_idle() -> NonZeroU32 {
    NonZeroU32::new(620).expect("not zero")
}

fn is_default_client_idle(seconds: &NonZeroU32) -> bool {
    *seconds == default_client_idle()
}

fn default_audit_entries() -> NonZeroU32 {
    NonZeroU32::new(250_000).expect("not zero")
}

fn default_store_region() -> String {
    "us-east-1".into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Edge,
    Lake,
    Store,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Never given to another node.
    pub id: NodeId,
    pub name: String,
    pub role: Role,
    /// Lake and store nodes are in [`LAKE_REGION`].
    pub region: String,
    /// The host name or address that peers use, and clients unless there is a `url`.
    #[serde(deserialize_with = "host")]
    pub host: String,
    /// The address that all its ports listen on.
    pub bind: Option<IpAddr>,
    /// Where clients are told to find it, such as at its region's balancer.
    pub url: Option<String>,
    pub port: u16,
    pub peer_port: u16,
    /// Lake nodes only.
    pub postgres_port: Option<u16>,
    pub dir: PathBuf,
    /// A part of its region that can fail as a whole. A group's members are kept in different ones.
    #[serde(default)]
    pub zone: Option<String>,
}

fn host<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    Ok(bare_host(&String::deserialize(deserializer)?))
}

/// Where the lake and the store are, as far as latency goes.
pub const LAKE_REGION: &str = "central";
/// In an edge's folder, it shows whether that has been copied.
pub const ORIGIN_FILE: &str = "origin";

impl ClusterConfig {
    /// A cluster of these nodes with default settings, which keeps its lake in its store nodes.
    pub fn of_nodes(nodes: Vec<NodeConfig>, keys: PathBuf, dev: Option<DevConfig>) -> Self {
        let mut config = Self {
            catalog: Vec::new(),
            keys,
            keys_as_written: None,
            dev,
            latency_ms: None,
            stop_notice_seconds: default_stop_notice(),
            client_idle_seconds: default_client_idle(),
            audit_entries: default_audit_entries(),
            lease: default_lease(),
            edge: EdgeConfig::default(),
            lake: LakeConfig::default(),
            store: StoreConfig {
                bucket: "lake".into(),
                prefix: String::new(),
                endpoints: Vec::new(),
                region: default_store_region(),
                latency_ms: 0,
                use_role: false,
                like_s3: None,
            },
            spanning_regions: Vec::new(),
            jurisdictions: Jurisdictions::default(),
            nodes,
        };
        config.store.endpoints = config.with_role(Role::Store).map(|n| config.url(n)).collect();
        let ranked = voters::rank(config.with_role(Role::Edge).collect(), |edge, _| edge.id);
        config.catalog = ranked.iter().take(voters::how_many(&ranked)).map(|it| it.id).collect();
        config
    }

    /// Those of the catalog's first members that have not been taken out of the configuration.
    pub fn founders(&self) -> Vec<NodeId> {
        let is_edge = |id: &NodeId| self.node(*id).is_some_and(|node| node.role == Role::Edge);
        self.catalog.iter().copied().filter(is_edge).collect()
    }

    pub fn parse(text: &str) -> Result<Self> {
        let config: Self =
            toml::from_str(text).map_err(|error| Code::BadRequest.error(error.to_string()))?;
        config.check().map(|()| config)
    }

    pub fn check(&self) -> Result<()> {
        let (mut ids, mut names) = (BTreeSet::new(), BTreeSet::new());
        for node in &self.nodes {
            check_name("node", &node.name)?;
            check_name("region", &node.region)?;
            node.zone.iter().try_for_each(|zone| check_name("zone", zone))?;
            node.check_addresses(self.dev.is_some())?;
            if !ids.insert(node.id) || !names.insert(&node.name) {
                return Err(Code::BadRequest
                    .error(format!("node {} shares its id or name with another", node.name)));
            }
        }
        if self.founders().is_empty() {
            return Err(
                Code::BadRequest.error("`catalog` must list the ids of three or five edge nodes")
            );
        }
        if self.store.endpoints.is_empty() || self.lake.shards == 0 {
            return Err(Code::BadRequest.error("the lake needs a store endpoint and a shard"));
        }
        let percents = self.store.like_s3.map(|it| [it.straggler_percent, it.failure_percent]);
        if percents.is_some_and(|both| !both.iter().all(|it| (0.0..=100.0).contains(it))) {
            return Err(Code::BadRequest.error("`store.like_s3` takes percentages from 0 to 100"));
        }
        if self.store.use_role && self.with_role(Role::Store).next().is_some() {
            return Err(Code::BadRequest
                .error("the embedded store has a key of its own: remove `store.use_role`"));
        }
        let is_plain = |folder: &str| {
            !["", ".", ".."].contains(&folder)
                && folder.chars().all(|sign| sign.is_ascii_alphanumeric() || "-_.=".contains(sign))
        };
        if !self.store.prefix.is_empty() && !self.store.prefix.split('/').all(is_plain) {
            return Err(Code::BadRequest.error(format!(
                "{:?} can't be the store's prefix: name folders with letters, digits and - _ . =, \
                 as in teams/tidewater",
                self.store.prefix
            )));
        }
        let sizes = [
            self.edge.buffer,
            self.edge.page_cache,
            self.edge.query_memory,
            self.lake.cache,
            self.lake.query_memory,
        ];
        if let Some(size) = sizes.into_iter().find(|size| *size < ByteSize::kib(64)) {
            return Err(Code::BadRequest.error(format!(
                "{size} is too small for a buffer or a cache: give a unit, as in \"512 MiB\""
            )));
        }
        if self.edge.idempotency_key_seconds < LEAST_KEY_SECONDS {
            return Err(Code::BadRequest.error(format!(
                "`edge.idempotency_key_seconds` must be at least {LEAST_KEY_SECONDS}, so that a \
                 key outlasts a failover"
            )));
        }
        let has_edges = |name: &&String| self.with_role(Role::Edge).any(|n| n.region == **name);
        if let Some(name) = self.spanning_regions.iter().find(|name| !has_edges(name)) {
            return Err(Code::BadRequest
                .error(format!("the spanning region {name:?} has no edges: check its name")));
        }
        self.jurisdictions.check(|region| has_edges(&region))
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeConfig> {
        self.nodes.iter().find(|node| node.id == id)
    }

    pub fn node_named(&self, name: &str) -> Option<&NodeConfig> {
        self.nodes.iter().find(|node| node.name == name)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &NodeConfig> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn needs_tokens(&self) -> bool {
        self.dev.as_ref().is_none_or(|dev| dev.auth)
    }

    /// A node's URL for clients, without a closing slash.
    pub fn url(&self, node: &NodeConfig) -> String {
        if let Some(url) = &node.url {
            return url.trim_end_matches('/').into();
        }
        let scheme = if self.dev.is_some() { "http" } else { "https" };
        match node.host.contains(':') {
            true => format!("{scheme}://[{}]:{}", node.host, node.port),
            false => format!("{scheme}://{}:{}", node.host, node.port),
        }
    }

    /// The injected round trip between two regions: fixed for each pair, and zero within one.
    pub fn round_trip(&self, a: &str, b: &str) -> Duration {
        let Some((least, most)) = self.latency_ms.filter(|_| a != b) else {
            return Duration::ZERO;
        };
        let pair = a.min(b).bytes().chain([0]).chain(a.max(b).bytes());
        let hash = pair.fold(0u32, |hash, byte| hash.wrapping_mul(31).wrapping_add(byte.into()));
        Duration::from_millis((least + hash % (most.saturating_sub(least) + 1)).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(setting: &str) -> Result<ClusterConfig> {
        ClusterConfig::parse(&format!(
            r#"{setting}
            catalog = [1]
            keys = "keys"
            store = {{ bucket = "lake", endpoints = ["https://store"] }}
            [[node]]
            id = 1
            name = "e1"
            role = "edge"
            region = "us-east"
            host = "e1"
            port = 7700
            peer_port = 7701
            dir = "e1""#
        ))
    }

    #[test]
    fn a_retention_that_may_be_a_slip_is_refused() {
        let retention = |text: &str| parse(&format!("lake.retention = {text:?}"));
        for text in ["18mo", "18 months", "P18M"] {
            assert_eq!(retention(text).unwrap().lake.retention.get_months(), 18);
        }
        for text in ["18m", "18 m", "1y 6m", "0s", "-1d", "18", "forever"] {
            assert!(retention(text).unwrap_err().message.contains("such as 18mo"), "{text}");
        }
    }

    #[test]
    fn a_lease_is_a_time_with_its_unit() {
        let lease = |text: &str| parse(&format!("lease = {text}"));
        assert_eq!(parse("").unwrap().lease, Duration::from_hours(1));
        for (text, seconds) in [("'90s'", 90), ("'30m'", 1800), ("'2d'", 172_800)] {
            let written = toml::to_string(&lease(text).unwrap()).unwrap();
            assert_eq!(ClusterConfig::parse(&written).unwrap().lease.as_secs(), seconds);
        }
        for text in ["'1s'", "'-1h'", "'60'", "'1mo'", "'never'"] {
            assert!(lease(text).unwrap_err().message.contains("such as 90s"), "{text}");
        }
    }

    #[test]
    fn a_size_that_lacks_its_unit_is_refused() {
        assert_eq!(parse("edge.buffer = 1073741824").unwrap().edge.buffer, ByteSize::gib(1));
        for setting in ["edge.buffer = 512", "lake.cache = \"4096\""] {
            assert!(parse(setting).unwrap_err().message.contains("give a unit"), "{setting}");
        }
    }

    #[test]
    fn a_node_advertises_its_url_if_it_has_a_sound_one() {
        let mut config = parse("").unwrap();
        assert_eq!(config.url(&config.nodes[0]), "https://e1:7700");
        config.nodes[0].url = Some("https://db.example.test/".into());
        config.check().unwrap();
        assert_eq!(config.url(&config.nodes[0]), "https://db.example.test");
        for url in
            ["", "db.example.test", "http://db", "https://db/x", "https://db?x", "https://a@b"]
        {
            config.nodes[0].url = Some(url.into());
            assert!(config.check().unwrap_err().message.contains("such as https://"), "{url}");
        }
    }

    #[test]
    fn a_misspelled_spanning_region_is_refused() {
        parse(r#"spanning_regions = ["us-east"]"#).unwrap();
        let refusal = parse(r#"spanning_regions = ["us_east"]"#).unwrap_err();
        assert!(refusal.message.contains("us_east"), "{refusal}");
    }
}
