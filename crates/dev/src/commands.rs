//! `tidewater dev`, and its subcommands that act on a running cluster through its folder.

use crate::layout::{self, Options};
use crate::manifest::Manifest;
use crate::supervisor::{self, POLL, REQUESTS, START_TIME};
use anyhow::{Context, Result, ensure};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tidewater_model::config::{ClusterConfig, LAKE_REGION, Role};
use tidewater_model::{NodeId, check_name};
use tidewater_net::{Cuts, FileKind, write_file};

const STORE_ANSWER_TIME: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
pub struct DevCommand {
    /// The folder that holds the cluster
    #[arg(long, global = true, default_value = ".tidewater")]
    dir: PathBuf,
    #[command(flatten)]
    options: Options,
    #[arg(long, hide = true)]
    end_with_parent: bool,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Start a node that is down, even if its folder was emptied or put back from a copy
    Start { node: String },
    /// Start a new edge in a region, or with `lake` a new lake node
    Add { node: String, region: String },
    /// Cut the links between two sides: each a node, a region, `lake` or `store`
    Cut { a: String, b: String },
    /// Mend every cut link
    Heal,
}

pub fn run(DevCommand { dir, options, end_with_parent, action }: DevCommand) -> Result<()> {
    match action {
        None => {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(supervisor::run(&dir, &options, end_with_parent))
        }
        Some(Action::Start { node }) => start(&dir, &node).map(|()| println!("{node} is up")),
        Some(Action::Add { node, region }) => {
            add(&dir, &node, &region).map(|()| println!("{node} is up"))
        }
        Some(Action::Cut { a, b }) => cut(&dir, &a, &[&b]).map(|()| println!("cut {a} from {b}")),
        Some(Action::Heal) => heal(&dir).map(|()| println!("healed every link")),
    }
}

fn running_config(dir: &Path) -> Result<ClusterConfig> {
    Manifest::read(dir)?;
    ensure!(
        supervisor::try_lock(dir)?.is_none(),
        "the cluster in {} isn't running: start it with `tidewater dev`",
        dir.display()
    );
    Ok(tidewater_net::read_config(&layout::config_file(dir))?)
}

pub(crate) fn start(dir: &Path, name: &str) -> Result<()> {
    running_config(dir)?;
    Manifest::read(dir)?.node(name)?;
    // A process that was told to stop a moment ago may still be ending when the first request is read.
    request_start(dir, name, "").or_else(|_| request_start(dir, name, ""))
}

pub(crate) fn add(dir: &Path, name: &str, region: &str) -> Result<()> {
    check_name("node", name)?;
    check_name("region", region)?;
    ensure!(running_config(dir)?.node_named(name).is_none(), "there is a node {name} already");
    ensure!(!dir.join(name).exists(), "{name} is the name of another folder of the cluster");
    request_start(dir, name, if region == "lake" { LAKE_REGION } else { region })
}

/// Returns once the node listens.
fn request_start(dir: &Path, name: &str, region: &str) -> Result<()> {
    let (staged, request) = (dir.join(format!("{name}.start")), dir.join(REQUESTS).join(name));
    std::fs::write(&staged, region)?;
    std::fs::rename(staged, &request)?;
    let deadline = Instant::now() + START_TIME;
    loop {
        std::thread::sleep(POLL);
        let log = dir.join("logs").join(format!("{name}.log"));
        ensure!(Instant::now() < deadline, "{name} didn't start: see {}", log.display());
        let config = running_config(dir)?;
        if request.exists() {
            continue;
        }
        let is_running = Manifest::read(dir)?.node(name)?.pid.is_some();
        ensure!(is_running, "{name} stopped while starting: see {}", log.display());
        let node = config.node_named(name).context("the node is in the configuration")?;
        let listens = |port| TcpStream::connect((node.host.as_str(), port)).is_ok();
        // A lake node opens its doors only once it reaches the store, which may be down.
        let is_kept_waiting = || {
            node.role == Role::Lake && listens(node.peer_port) && !reaches_store(&config, node.id)
        };
        if listens(node.port) || is_kept_waiting() {
            return Ok(());
        }
    }
}

/// A store that is paused takes connections, so it has to answer.
fn reaches_store(config: &ClusterConfig, node: NodeId) -> bool {
    let cuts = Cuts::of(config);
    let http = reqwest::blocking::Client::builder().no_proxy().timeout(STORE_ANSWER_TIME).build();
    let answers = |url: &String| http.as_ref().is_ok_and(|http| http.get(url).send().is_ok());
    side(config, "store").is_ok_and(|stores| stores.iter().all(|it| !cuts.separates(node, *it)))
        && config.store.endpoints.iter().all(answers)
}

pub(crate) fn cut(dir: &Path, a: &str, others: &[&str]) -> Result<()> {
    let config = running_config(dir)?;
    let mut cuts = Cuts::of(&config);
    for b in others {
        let (a, b) = (side(&config, a)?, side(&config, b)?);
        a.iter().for_each(|a| b.iter().for_each(|b| cuts.cut(*a, *b)));
    }
    save_cuts(&config, &cuts).map(|()| std::thread::sleep(Cuts::NOTICED_WITHIN))
}

pub(crate) fn set_disk_hung(dir: &Path, edge: &str, is_hung: bool) -> Result<()> {
    let config = running_config(dir)?;
    let dev = config.dev.as_ref().context("this is not a dev cluster")?;
    for mark in side(&config, edge)?.into_iter().map(|node| dev.hung_disk_mark(node)) {
        match is_hung {
            true => std::fs::write(mark, "")?,
            false => std::fs::remove_file(mark)?,
        }
    }
    Ok(())
}

pub(crate) fn heal(dir: &Path) -> Result<()> {
    save_cuts(&running_config(dir)?, &Cuts::default())
        .map(|()| std::thread::sleep(Cuts::NOTICED_WITHIN))
}

pub(crate) fn save_cuts(config: &ClusterConfig, cuts: &Cuts) -> Result<()> {
    let dev = config.dev.as_ref().context("only a dev cluster's links can be cut")?;
    Ok(write_file(&dev.cuts, serde_json::to_string(cuts)?, FileKind::Secret)?)
}

fn side(config: &ClusterConfig, name: &str) -> Result<Vec<NodeId>> {
    let nodes = config.nodes.iter().filter(|node| match name {
        "lake" => node.role == Role::Lake,
        _ => node.name == name || node.region == name,
    });
    let external = (name == "store").then_some(tidewater_store::EXTERNAL_STORE);
    let ids: Vec<_> = nodes.map(|node| node.id).chain(external).collect();
    ensure!(!ids.is_empty(), "{name:?} is not a node, a region, `lake` or `store`");
    Ok(ids)
}
