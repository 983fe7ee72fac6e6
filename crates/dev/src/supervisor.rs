//! Runs each node as a child process, keeps `cluster.json` current, and starts nodes on request.
//!
//! A request is a file in the folder's `start/`, named after the node. It is removed once the node's
//! new process is in `cluster.json`. For a node that doesn't exist yet, it holds the region.

use crate::layout::{self, Options};
use crate::manifest::{Manifest, Node};
use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tidewater_auth::{Authority, Scope};
use tidewater_model::config::{ClusterConfig, LAKE_REGION, NodeConfig, Role};
use tidewater_net::loopback::Ports;
use tidewater_net::{FileKind, write_file};

pub(crate) const REQUESTS: &str = "start";
/// A node starts with the program of its name in this folder, if there is one.
pub(crate) const PROGRAMS: &str = "programs";
pub(crate) const POLL: Duration = Duration::from_millis(50);
pub(crate) const START_TIME: Duration = Duration::from_secs(180);

struct Supervisor {
    /// Read at the start, as the path changes once a new build replaces the file.
    program: PathBuf,
    dir: PathBuf,
    config: ClusterConfig,
    ports: Ports,
    token: Option<String>,
    running: BTreeMap<String, Child>,
}

/// `None` if a supervisor is running in `dir`.
pub(crate) fn try_lock(dir: &Path) -> Result<Option<File>> {
    let folder = File::open(dir).with_context(|| format!("can't open {}", dir.display()))?;
    Ok(folder.try_lock().is_ok().then_some(folder))
}

/// Linux lists `SIGKILL` as pending from when it is sent until the process is reaped.
fn has_been_killed(child: &Child) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap_or_default();
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    pending.is_some_and(|mask| mask & (1 << (Signal::KILL.as_raw() - 1)) != 0)
}

pub(crate) async fn run(dir: &Path, options: &Options, end_with_parent: bool) -> Result<()> {
    let stop = crate::stop_signal()?;
    fs::create_dir_all(dir).with_context(|| format!("can't make {}", dir.display()))?;
    let _lock = try_lock(dir)?.with_context(|| {
        format!("a cluster is running in {}: stop it, or use another --dir", dir.display())
    })?;
    let mut supervisor = Supervisor::new(dir.canonicalize()?, options)?;
    tokio::select! {
        failed = supervisor.run() => failed,
        () = stop => Ok(()),
        () = crate::parent_ended(), if end_with_parent => Ok(()),
    }
}

impl Supervisor {
    fn new(dir: PathBuf, options: &Options) -> Result<Self> {
        let (config, ports) = options.lay_out(&dir)?;
        let port = config.nodes[0].port;
        std::net::TcpListener::bind((config.nodes[0].host.as_str(), port))
            .with_context(|| format!("can't listen on port {port}: choose another with --port"))?;
        layout::make_keys(&config)?;
        let token = match config.needs_tokens() {
            true => Some(Authority::from_folder(&config.keys)?.issue(Scope::Admin, None).0),
            false => None,
        };
        for folder in ["logs", REQUESTS] {
            fs::create_dir_all(dir.join(folder))?;
        }
        crate::commands::save_cuts(&config, &Default::default())?;
        let program = std::env::current_exe()?;
        let supervisor = Self { program, dir, config, ports, token, running: BTreeMap::new() };
        supervisor.save_config()?;
        Ok(supervisor)
    }

    async fn run(&mut self) -> Result<()> {
        for node in self.config.nodes.clone() {
            // The cluster's folder is moved or copied as a whole, with its store.
            crate::backups::forget_origin(&node.dir)?;
            self.spawn(&node.name)?;
        }
        self.manifest().write(&self.dir)?;
        self.wait_until_ready().await?;
        self.announce();
        loop {
            tokio::time::sleep(POLL).await;
            let mut requests: Vec<_> =
                fs::read_dir(self.dir.join(REQUESTS))?.collect::<Result<_, _>>()?;
            let ended = self.reap();
            for (name, how) in &ended {
                eprintln!("{name} is down ({how}). Its log is {}", self.log(name).display());
            }
            // A process that has been killed may take a while to end, and listens until then.
            let child = |it: &fs::DirEntry| self.running.get(&*it.file_name().to_string_lossy());
            requests.retain(|request| !child(request).is_some_and(has_been_killed));
            for request in &requests {
                let name = request.file_name().to_string_lossy().into_owned();
                self.start(&name, &fs::read_to_string(request.path())?)?;
            }
            if !ended.is_empty() || !requests.is_empty() {
                self.manifest().write(&self.dir)?;
            }
            requests.iter().try_for_each(|request| fs::remove_file(request.path()))?;
        }
    }

    async fn wait_until_ready(&mut self) -> Result<()> {
        let http = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(5)).build()?;
        let deadline = Instant::now() + START_TIME;
        for node in self.manifest().nodes.iter().filter(|node| node.role != Role::Store) {
            let ready = || http.get(format!("{}/ready?cluster", node.url)).send();
            while !ready().await.is_ok_and(|reply| reply.status().is_success()) {
                if let Some((name, how)) = self.reap().first() {
                    let log = fs::read_to_string(self.log(name))?;
                    let end: Vec<_> = log.lines().rev().take(5).collect();
                    let end: Vec<_> = end.into_iter().rev().collect();
                    bail!("{name} stopped while starting ({how}):\n{}", end.join("\n"));
                }
                if Instant::now() > deadline {
                    bail!("{} isn't ready: see {}", node.name, self.log(&node.name).display());
                }
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(())
    }

    fn announce(&self) {
        let Manifest { url, postgres_url, nodes, token } = self.manifest();
        let mut regions: Vec<_> =
            nodes.iter().filter(|n| n.role == Role::Edge).map(|n| n.region.as_str()).collect();
        regions.dedup();
        println!("ready at {url}");
        eprintln!("  regions   {}", regions.join(", "));
        eprintln!("  console   {url}/console");
        eprintln!("  postgres  {postgres_url}/APP");
        let also = if token.is_some() { ", with an admin token" } else { "" };
        eprintln!("  nodes     {}{also}", self.dir.join("cluster.json").display());
    }

    fn start(&mut self, name: &str, region: &str) -> Result<()> {
        if self.config.node_named(name).is_none() && !region.trim().is_empty() {
            let id = self.config.nodes.last().expect("a cluster has nodes").id.next();
            let role = if region.trim() == LAKE_REGION { Role::Lake } else { Role::Edge };
            let node = self.ports.node(&self.dir, id, (name.into(), role, region.trim()))?;
            self.config.nodes.push(node);
            self.save_config()?;
        }
        if self.config.node_named(name).is_some() && !self.running.contains_key(name) {
            self.spawn(name)?;
        }
        Ok(())
    }

    fn spawn(&mut self, name: &str) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.log(name))?;
        let own = self.dir.join(PROGRAMS).join(name);
        let mut command = Command::new(if own.exists() { &own } else { &self.program });
        command.args(["node", "--name", name, crate::END_WITH_PARENT, "--config"]);
        command.arg(layout::config_file(&self.dir));
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        self.running.insert(name.into(), command.spawn()?);
        Ok(())
    }

    /// Returns the nodes that have ended since the last call, each with its exit status.
    fn reap(&mut self) -> Vec<(String, String)> {
        let ended = self.running.extract_if(.., |_, child| !matches!(child.try_wait(), Ok(None)));
        let how = |mut child: Child| child.wait().map_or_else(|e| e.to_string(), |s| s.to_string());
        ended.map(|(name, child)| (name, how(child))).collect()
    }

    fn manifest(&self) -> Manifest {
        let lake = self.config.with_role(Role::Lake).next().expect("a cluster has a lake node");
        let describe = |node: &NodeConfig| Node {
            name: node.name.clone(),
            role: node.role,
            region: node.region.clone(),
            url: self.config.url(node),
            pid: self.running.get(&node.name).map(Child::id),
            dir: node.dir.clone(),
        };
        let postgres_port = lake.postgres_port.expect("a lake node has a Postgres port");
        Manifest {
            url: self.config.url(&self.config.nodes[0]),
            postgres_url: format!("postgres://tidewater@{}:{postgres_port}", lake.host),
            token: self.token.clone(),
            nodes: self.config.nodes.iter().map(describe).collect(),
        }
    }

    fn save_config(&self) -> Result<()> {
        let text = toml::to_string(&self.config)?;
        Ok(write_file(&layout::config_file(&self.dir), text, FileKind::Secret)?)
    }

    fn log(&self, name: &str) -> PathBuf {
        self.dir.join("logs").join(format!("{name}.log"))
    }
}

/// Nodes have nothing to save: whatever they acknowledged is on disk.
impl Drop for Supervisor {
    fn drop(&mut self) {
        for child in self.running.values_mut() {
            let _ = child.kill();
        }
        for (_, mut child) in std::mem::take(&mut self.running) {
            let _ = child.wait();
        }
        let _ = self.manifest().write(&self.dir);
    }
}
