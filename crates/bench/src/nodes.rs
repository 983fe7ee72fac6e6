//! Three edges in each region, a lake node and a store on this machine, with or without TLS and
//! tokens. `tidewater dev` has no TLS, so these are started as an operator would start them.

use crate::cores::Cores;
use crate::distant_store::DistantStore;
use crate::http::Endpoint;
use crate::{costs, cpu, files};
use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::time::Duration;
use tidewater_auth::{Authority, Scope};
use tidewater_dev::Client;
use tidewater_model::Timestamp;
use tidewater_model::config::{ClusterConfig, LAKE_REGION, NodeConfig, Role};
use tidewater_net::loopback::{self, Ports};

pub const REGION: &str = "here";
pub const APP: &str = "bench";
/// Between regions, as `tidewater dev` has it.
const LATENCY_MS: (u32, u32) = (60, 200);
const LONGEST_WAIT_SECONDS: u32 = 300;

pub struct Nodes {
    /// In the order of the configuration's nodes.
    processes: Vec<Mutex<Option<Process>>>,
    config: ClusterConfig,
    setup: Setup,
    pub distant_store: Option<DistantStore>,
    pub admin: Client,
    pub admin_token: Option<String>,
    _ports: Ports,
    folder: tempfile::TempDir,
}

#[derive(Default)]
pub struct Setup {
    /// TLS and tokens.
    pub secure: bool,
    /// Puts a [`DistantStore`] before the store of a secure cluster.
    pub has_distant_store: bool,
    /// Those beyond [`REGION`].
    pub further_regions: u32,
    /// Another build of Tidewater.
    pub program: Option<PathBuf>,
    pub cores: Cores,
    /// The table `edge` of cluster.toml.
    pub edge: toml::Table,
    pub environment: Vec<(String, String)>,
}

/// A node ends when its standard input is closed, which waiting does.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

impl Nodes {
    pub fn start(setup: Setup) -> Result<Self> {
        let secure = setup.secure;
        let folder = tempfile::Builder::new().prefix("tidewater-").tempdir()?;
        let further = (1..=setup.further_regions).map(|n| format!("there{n}"));
        let regions: Vec<_> = [REGION.into()].into_iter().chain(further).collect();
        let edges = (1..).zip(regions.iter().flat_map(|region| [region.as_str(); 3]));
        let edges = edges.map(|(n, region)| (format!("edge-{n}"), Role::Edge, region));
        let central = [("lake", Role::Lake), ("store", Role::Store)];
        let central = central.map(|(name, role)| (name.into(), role, LAKE_REGION));
        let (mut config, mut ports) = loopback::cluster(folder.path(), edges.chain(central))?;
        if secure {
            config = ClusterConfig::of_nodes(config.nodes, config.keys, None);
        }
        config.latency_ms = (regions.len() > 1).then_some(LATENCY_MS);
        tidewater_dev::make_keys(&config)?;
        let mut distant_store = None;
        if setup.has_distant_store {
            let (store, port) = (config.nodes.last().expect("the store").clone(), ports.take()?);
            distant_store = Some(DistantStore::start(&config, &store, port)?);
            config.store.endpoints = vec![config.url(&NodeConfig { port, ..store })];
        }
        std::fs::write(folder.path().join("cluster.toml"), settings(&config, &setup.edge)?)?;
        let token = Authority::from_folder(&config.keys)?.issue(Scope::Admin, None).0;
        let admin_token = secure.then_some(token);
        let admin = Client::trusting(&config.url(&config.nodes[0]), authority(&config).as_deref())?;
        let admin = admin_token.iter().fold(admin, |admin, token| admin.with_token(token));
        let nodes = Self {
            processes: config.nodes.iter().map(|_| Mutex::default()).collect(),
            config,
            setup,
            distant_store,
            admin,
            admin_token,
            _ports: ports,
            folder,
        };
        (0..nodes.processes.len()).try_for_each(|index| nodes.start_node(index))?;
        nodes.wait_until_ready()?;
        Ok(nodes)
    }

    /// A node, and its place in the configuration.
    pub fn node_at(&self, url: &str) -> Result<(usize, &NodeConfig)> {
        let mut nodes = self.config.nodes.iter().enumerate();
        nodes.find(|(_, node)| self.config.url(node) == url).context("no such node")
    }

    pub fn signal_node(&self, index: usize, signal: Signal) -> Result<()> {
        let pid = self.pid(index).and_then(|pid| Pid::from_raw(pid as i32));
        Ok(kill_process(pid.context("the node is down")?, signal)?)
    }

    /// Returns once its process is gone.
    pub fn end_node(&self, index: usize, signal: Signal) -> Result<()> {
        self.signal_node(index, signal)?;
        let mut process = self.processes[index].lock().take().context("the node is down")?;
        // Closing this would cut a graceful stop short.
        let _input = process.0.stdin.take();
        Ok(process.0.wait().map(drop)?)
    }

    fn pid(&self, index: usize) -> Option<u32> {
        self.processes[index].lock().as_ref().map(|process| process.0.id())
    }

    pub fn start_node(&self, index: usize) -> Result<()> {
        let node = &self.config.nodes[index];
        let level = std::env::var("TIDEWATER_LOG").unwrap_or_else(|_| "error".into());
        let program = self.setup.program.clone().map_or_else(std::env::current_exe, Ok)?;
        let mut command = self.setup.cores.command(program);
        command.args(["node", tidewater_dev::END_WITH_PARENT, "--name", &node.name, "--config"]);
        command.arg(self.folder.path().join("cluster.toml")).env("TIDEWATER_LOG", level);
        command.envs(self.setup.environment.iter().cloned());
        *self.processes[index].lock() = Some(Process(command.stdin(Stdio::piped()).spawn()?));
        Ok(())
    }

    fn wait_until_ready(&self) -> Result<()> {
        self.wait_for_edges("be ready", |_, edge| edge.get("/ready?cluster").is_ok())
    }

    fn wait_for_edges(&self, what: &str, is_done: impl Fn(usize, &Client) -> bool) -> Result<()> {
        let edges: Vec<_> = self.urls().iter().map(|url| self.admin.at(url)).collect();
        for _ in 0..LONGEST_WAIT_SECONDS * 5 {
            if edges.iter().enumerate().all(|(index, edge)| is_done(index, edge)) {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(200));
        }
        bail!("the edges didn't {what} in {LONGEST_WAIT_SECONDS} s")
    }

    /// The edges' URLs.
    pub fn urls(&self) -> Vec<String> {
        self.config.with_role(Role::Edge).map(|edge| self.config.url(edge)).collect()
    }

    /// It shares no TLS session with any other.
    pub fn endpoint(&self, url: &str, token: Option<&str>) -> Result<Endpoint> {
        Endpoint::new(url, token, authority(&self.config).as_deref())
    }

    /// A database's own token, if the cluster wants tokens.
    pub fn token_of(&self, db: &str) -> Result<Option<String>> {
        let issue = |_| {
            let reply = self.admin.post("/v1/tokens", json!({"db": db}))?;
            Ok(reply["token"].as_str().context("a token")?.into())
        };
        self.admin_token.as_ref().map(issue).transpose()
    }

    /// How many checkpoints each edge has finished.
    pub fn checkpoints(&self) -> Vec<u64> {
        self.urls().iter().map(|url| checkpoints(&self.admin.at(url))).collect()
    }

    pub fn wait_for_checkpoints_after(&self, before: &[u64]) -> Result<()> {
        self.wait_for_edges("checkpoint", |index, edge| checkpoints(edge) > before[index])
    }

    /// Restarts the edges, and has the kernel forget their files. So neither a database's pages nor
    /// the way to its home are in memory.
    pub fn chill_edges(&mut self) -> Result<()> {
        let edges = self.urls().len();
        self.processes[..edges].fill_with(Mutex::default);
        for (index, edge) in self.config.with_role(Role::Edge).enumerate() {
            files::forget(&edge.dir)?;
            self.start_node(index)?;
        }
        self.wait_until_ready()?;
        // Every group has a leader once the lake can be read at the present.
        self.catch_up()
    }

    /// So that it has nothing in its memory.
    pub fn restart_lake(&mut self) -> Result<()> {
        let index = self.urls().len();
        self.processes[index] = Mutex::default();
        self.start_node(index)?;
        self.admin.persistently(|admin| admin.get("/v1/lake"))?;
        // It reads its shards' manifests as it takes them up again.
        std::thread::sleep(Duration::from_secs(3));
        Ok(())
    }

    /// How many gets the lake node has sent to the store.
    pub fn lake_gets(&self) -> u64 {
        let lake = self.admin.at(&self.config.url(&self.config.nodes[self.urls().len()]));
        counter(&lake, "tidewater_lake_store_requests_total{verb=\"get\"}")
    }

    /// The size of the objects in one of the lake's folders.
    pub fn stored_bytes(&self, folder: &str) -> u64 {
        files::bytes_under(&self.config.nodes.last().expect("the store").dir, folder)
    }

    pub fn authority(&self) -> Option<PathBuf> {
        authority(&self.config)
    }

    pub fn edge_folders(&self) -> Vec<PathBuf> {
        self.config.with_role(Role::Edge).map(|edge| edge.dir.clone()).collect()
    }

    pub fn device_bytes(&self) -> u64 {
        (0..self.processes.len())
            .filter_map(|index| self.pid(index))
            .map(cpu::tree_device_bytes)
            .sum()
    }

    /// The first edge's.
    pub fn resident_bytes(&self) -> u64 {
        self.processes[0].lock().as_ref().map_or(0, |it| cpu::resident_bytes(it.0.id()))
    }

    pub fn processes(&self) -> Vec<costs::Process> {
        let nodes = self.config.nodes.iter().enumerate();
        nodes.filter_map(|(index, node)| Some((node.name.clone(), self.pid(index)?))).collect()
    }

    pub fn cpu_seconds(&self) -> Vec<(String, f64)> {
        let role = |node: &NodeConfig| format!("{:?}", node.role).to_lowercase();
        let nodes = self.config.nodes.iter().enumerate();
        nodes
            .filter_map(|(index, node)| Some((role(node), cpu::tree_seconds(self.pid(index)?))))
            .collect()
    }

    /// Returns once the lake has every write so far.
    pub fn catch_up(&self) -> Result<()> {
        let now = json!(Timestamp::now().to_string());
        self.admin.persistently(|admin| admin.query(APP, "SELECT 1", now.clone()))?;
        Ok(())
    }
}

/// Only what differs from the defaults, so that other builds of Tidewater can read it.
fn settings(config: &ClusterConfig, edge: &toml::Table) -> Result<String> {
    let mut settings = toml::Table::try_from(config)?;
    settings
        .retain(|key, _| ["catalog", "keys", "dev", "latency_ms", "store", "node"].contains(&key));
    settings.insert("edge".into(), edge.clone().into());
    Ok(toml::to_string(&settings)?)
}

fn authority(config: &ClusterConfig) -> Option<PathBuf> {
    config.dev.is_none().then(|| config.keys.join(tidewater_net::tls::AUTHORITY_FILE))
}

fn checkpoints(edge: &Client) -> u64 {
    counter(edge, "tidewater_checkpoints_total")
}

pub fn counter(node: &Client, name: &str) -> u64 {
    let metrics = node.get("/metrics").unwrap_or_default();
    let mut lines = metrics.as_str().unwrap_or_default().lines();
    let line = lines.find(|line| line.starts_with(name));
    line.and_then(|line| line.rsplit(' ').next()?.parse().ok()).unwrap_or(0)
}
