//! Runs the [`Core`] on a real node. One thread, the loop, owns it, and other threads run its jobs.
//!
//! No other thread can touch the core. They send the loop an [`Input`], or read the [`Facts`] that it shows.

mod callers;
mod effort;
mod facts;
mod founding;
mod inputs;
mod jobs;
mod lease;
mod origin;
mod reads;
mod sending;
mod shipping;
mod turn;

use crate::{Config, Core};
use facts::Facts;
use inputs::{Inbox, Input};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;
use std::{io, time::Duration};
use tidewater_model::config::Role;
use tidewater_model::home::{LocalGroups, NodeCall};
use tidewater_model::{DbId, GroupId, NodeId, Timestamp};
use tidewater_net::Net;
use tidewater_reactor::{Bell, Front, Owner, Poller, Sockets};
use tidewater_replication::{Now, RealDisk};
use tokio::sync::oneshot;
use turn::Loop;

/// A turn, or a write to the log, that takes longer than this is counted.
const STALL: Duration = Duration::from_millis(15);
/// Past this many, the log and the links would fill before the loops do.
const MOST_LOOPS: usize = 16;
const DEV_LOOPS: usize = 2;
const LOOK_FOR_MARK_EVERY: Duration = Duration::from_millis(250);
const CATALOG_WAIT: Duration = Duration::from_secs(4);
/// Set, an edge makes a checkpoint every few seconds, so that a short run meets copies. It is off as it
/// writes each page far more often. Turn it on in fault runs. See journal/fault-run.md.
const HASTY_CHECKPOINTS: &str = "TIDEWATER_HASTY_CHECKPOINTS";

/// A running edge.
#[derive(Clone)]
pub struct Edge {
    pub local: LocalGroups,
    /// Whether its folder held a group of homes when it started.
    pub had_homes: bool,
    inbox: Inbox,
    facts: Facts,
    front_parts: Arc<(Sockets, Bell)>,
}

impl Edge {
    /// What a front door needs to have the loop watch its sockets, and to wake the loop.
    pub fn front_parts(&self) -> io::Result<(Sockets, Bell)> {
        let (sockets, bell) = &*self.front_parts;
        Ok((sockets.try_clone()?, bell.clone()))
    }

    /// From now on, the loop serves this front door in each turn.
    pub fn open_front(&self, front: Box<dyn Front>) {
        self.inbox.send(Input::Front(front));
    }

    /// Hands the groups that this node leads to other members, so that stopping it costs no election.
    /// Returns once it leads none, and has answered every call.
    ///
    /// The next leader would start a slow request anew with only the rest of its time. So writes that
    /// are running first get up to `patience` to end, while the groups serve as usual. Reads don't, as
    /// a write that begins meanwhile may pay for the wait.
    pub async fn hand_over(&self, patience: Duration) {
        let running = self.ask(|core| core.slow_writes()).await;
        let ended = async {
            while running.iter().any(|call| call.strong_count() > 0) {
                tokio::time::sleep(patience / 1000).await;
            }
        };
        let _ = tokio::time::timeout(patience, ended).await;
        let (done, handed_over) = oneshot::channel();
        self.inbox.send(Input::HandOver(done));
        let _ = handed_over.await;
    }

    /// See [`Core::take_revocations`].
    pub async fn take_revocations(&self) -> Vec<(DbId, Timestamp)> {
        self.ask(Core::take_revocations).await
    }

    /// Has this edge hand over its groups and turn clients away, as a slow one does.
    pub fn note_lost_packets(&self) {
        self.inbox.send(Input::for_core(Core::note_lost_packets));
    }

    /// Fails with the reason if clients would do better at another edge.
    pub fn check_fitness(&self) -> tidewater_model::Result<()> {
        self.facts.check_fitness()
    }

    /// Runs `question` in the loop's next turn.
    async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Core) -> T + Send + 'static,
    ) -> T {
        let (answer, answered) = oneshot::channel();
        self.inbox.send(Input::for_core(move |core| drop(answer.send(question(core)))));
        match answered.await {
            Ok(answer) => answer,
            // The loop has ended with the runtime, as this task soon will.
            Err(_) => std::future::pending().await,
        }
    }
}

/// Opens the node's folder, and serves its groups for as long as the caller's runtime lasts.
pub fn start(net: Net) -> io::Result<Edge> {
    let (cluster, node) = (net.config(), net.my_config());
    let (disk, started) = (Arc::new(RealDisk::new(&node.dir)?), Instant::now());
    let now = Now { steady: Duration::ZERO, wall: net.now() };
    let mut core = Core::open(config(&net)?, disk.clone(), now)?;
    if let Some(dev) = &cluster.dev {
        tokio::spawn(hang_on_demand(disk.clone(), dev.hung_disk_mark(node.id)));
    }
    core.set_cluster_time(net.cluster_time());
    core.set_secret_seed(rand::random());
    origin::recall(&node.dir, &mut core)?;
    let (local, groups) = (core.local_groups(), core.node_call(NodeCall::Status).groups);
    let (facts, poller) = (Facts::of(&core), Poller::new()?);
    origin::keep_noting(node.dir.clone(), facts.clone())?;
    let front_parts = Arc::new((poller.sockets(Owner::Front)?, poller.bell()));
    let inbox = Loop::start((core, started), disk, poller, net.clone(), facts.clone())?;
    tokio::spawn(inputs::report_peers(net.clone(), inbox.clone()));
    if cluster.catalog.contains(&node.id) && !groups.contains(&GroupId::CATALOG) {
        tokio::spawn(founding::found_catalog(net.clone()));
    }
    let had_homes = groups.iter().any(|id| *id != GroupId::CATALOG);
    Ok(Edge { local, had_homes, inbox, facts, front_parts })
}

fn config(net: &Net) -> io::Result<Config> {
    let (cluster, node) = (net.config(), net.my_config());
    let stats = rustix::fs::statvfs(&node.dir)?;
    // The edges of a `dev` cluster share one machine.
    let cores = std::thread::available_parallelism()?.get();
    let cores = if cluster.dev.is_some() { cores.min(DEV_LOOPS) } else { cores };
    let mut config = Config {
        loops: cluster.edge.threads.map_or(cores, usize::from).clamp(1, MOST_LOOPS),
        lakes: lakes(net),
        catalog_wait: CATALOG_WAIT,
        lease: Some(cluster.lease),
        buffer_bytes: cluster.edge.buffer.as_u64(),
        upgrade_bytes: cluster.edge.rewrite_above_bytes(),
        page_cache_bytes: cluster.edge.page_cache.as_u64(),
        idempotency_key_life: Duration::from_secs(cluster.edge.idempotency_key_seconds.into()),
        ..Config::new(node.id, &node.region, rand::random())
            .for_disk(stats.f_blocks * stats.f_frsize)
    };
    if std::env::var_os(HASTY_CHECKPOINTS).is_some() {
        config.checkpoint_every = Duration::from_secs(3);
    }
    Ok(config)
}

async fn hang_on_demand(disk: Arc<RealDisk>, mark: PathBuf) {
    loop {
        disk.set_hung(tokio::fs::try_exists(&mark).await.unwrap_or(false));
        tokio::time::sleep(LOOK_FOR_MARK_EVERY).await;
    }
}

fn lakes(net: &Net) -> Vec<NodeId> {
    net.config().with_role(Role::Lake).map(|node| node.id).collect()
}
