//! Runs the [`Core`]s on a real node. Each is in a loop, which one serving thread has at a time, and other
//! threads run its jobs. At low load one thread has all the loops.
//!
//! No other thread can touch a core. They send its loop an [`Input`], or read the [`Facts`] that it shows.

mod callers;
mod crew;
mod effort;
mod facts;
mod founding;
mod inputs;
mod jobs;
mod lease;
mod mailroom;
mod meter;
mod one_loop;
mod origin;
mod reads;
mod sending;
mod shipping;
mod staffing;
mod sync_pace;
mod turn;
mod ways;

use crate::{Config, Core};
use crew::Crew;
use facts::Facts;
use futures::future::join_all;
use inputs::{Inbox, Input};
use jobs::Jobs;
use mailroom::{Address, Mailroom};
use one_loop::Loop;
use reads::Reads;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;
use std::{io, time::Duration};
use tidewater_model::config::Role;
use tidewater_model::home::LocalGroups;
use tidewater_model::{DbId, GroupId, NodeId, Timestamp};
use tidewater_net::{Lane, Links, Net, Service};
use tidewater_reactor::{Bell, Front, Owner, Poller, Sockets};
use tidewater_replication::{FIRST_LOOP, Now, RealDisk};
use tokio::sync::oneshot;
use turn::{Outside, Server};
use ways::Ways;

const SERVICES: [Service; 5] =
    [Service::Group, Service::Node, Service::Raft, Service::Edge, Service::Copy];
/// A turn, or a write to the log, that takes longer than this is counted.
const STALL: Duration = Duration::from_millis(15);
/// Past this many, the log and the links would fill before the loops do.
const MOST_LOOPS: usize = 16;
/// Each loop brings further groups, which make a recovery longer. So more than this must be asked for.
const LOOPS_BY_DEFAULT: usize = 8;
const LOOPS_ON_ONE_MACHINE: usize = 2;
const LOOK_FOR_MARK_EVERY: Duration = Duration::from_millis(250);
const COUNT_CORES_EVERY: Duration = Duration::from_millis(500);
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
    loops: Arc<[Address]>,
    facts: Facts,
    front_parts: Arc<[(Sockets, Bell)]>,
}

impl Edge {
    /// How many pairs of groups it should lead: one for each loop. A cluster on one machine is for trying
    /// things out, and gets half as many, unless it is a real one that has been given its threads.
    pub fn pairs_of_groups(&self, net: &Net) -> u16 {
        let (cluster, loops) = (net.config(), self.loops.len() as u16);
        let is_sized = cluster.dev.is_none() && cluster.edge.threads.is_some();
        if is_on_one_machine(net) && !is_sized { loops.div_ceil(2) } else { loops }
    }

    /// For each loop, what its front door needs to have its sockets watched, and to ask for a turn.
    pub fn front_parts(&self) -> Vec<(Sockets, Bell)> {
        self.front_parts.to_vec()
    }

    /// From now on, each loop serves one of these, in the order of [`Edge::front_parts`].
    pub fn open_fronts(&self, fronts: Vec<Box<dyn Front>>) {
        self.loops.iter().zip(fronts).for_each(|(to, front)| to.inbox.send(Input::Front(front)));
    }

    /// Hands the groups that this node leads to other members, so that stopping it costs no election.
    /// Returns once it leads none, and has answered every call.
    ///
    /// The next leader would start a slow request anew with only the rest of its time. So writes that
    /// are running first get up to `patience` to end, while the groups serve as usual. Reads don't, as
    /// a write that begins meanwhile may pay for the wait.
    pub async fn hand_over(&self, patience: Duration) {
        let running = Vec::from_iter(self.ask_all(|core| core.slow_writes()).await.flatten());
        let ended = async {
            while running.iter().any(|call| call.strong_count() > 0) {
                tokio::time::sleep(patience / 1000).await;
            }
        };
        let _ = tokio::time::timeout(patience, ended).await;
        let hand_over = |to: &Address| {
            let (done, handed_over) = oneshot::channel();
            to.inbox.send(Input::HandOver(done));
            handed_over
        };
        join_all(self.loops.iter().map(hand_over)).await;
    }

    /// See [`Core::take_revocations`].
    pub async fn take_revocations(&self) -> Vec<(DbId, Timestamp)> {
        self.ask_all(Core::take_revocations).await.flatten().collect()
    }

    /// Has this edge hand over its groups and turn clients away, as a slow one does.
    pub fn note_lost_packets(&self) {
        self.loops[FIRST_LOOP].inbox.send(Input::for_core(Core::note_lost_packets));
    }

    /// Fails with the reason if clients would do better at another edge.
    pub fn check_fitness(&self) -> tidewater_model::Result<()> {
        self.facts.check_fitness()
    }

    /// Runs `question` in each loop's next turn.
    async fn ask_all<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Core) -> T + Clone + Send + 'static,
    ) -> std::vec::IntoIter<T> {
        let asked = Vec::from_iter(self.loops.iter().map(|to| ask(&to.inbox, question.clone())));
        join_all(asked).await.into_iter()
    }
}

async fn ask<T: Send + 'static>(
    inbox: &Inbox,
    question: impl FnOnce(&mut Core) -> T + Send + 'static,
) -> T {
    let (answer, answered) = oneshot::channel();
    inbox.send(Input::for_core(move |core| drop(answer.send(question(core)))));
    match answered.await {
        Ok(answer) => answer,
        // The loop has ended with the runtime, as this task soon will.
        Err(_) => std::future::pending().await,
    }
}

/// Opens the node's folder, and serves its groups for as long as the caller's runtime lasts.
pub fn start(net: Net) -> io::Result<Edge> {
    let (cluster, node) = (net.config(), net.my_config());
    let (disk, started) = (Arc::new(RealDisk::new(&node.dir)?), Instant::now());
    let now = Now { steady: Duration::ZERO, wall: net.now() };
    let mut cores = Core::open(config(&net)?, disk.clone(), now)?;
    if let Some(dev) = &cluster.dev {
        tokio::spawn(hang_on_demand(disk.clone(), dev.hung_disk_mark(node.id)));
    }
    for core in &mut cores {
        core.set_cluster_time(net.cluster_time());
        core.set_secret_seed(rand::random());
    }
    origin::recall(&node.dir, &mut cores)?;
    let groups = Vec::from_iter(cores.iter().flat_map(|core| core.groups.keys().copied()));
    let facts = Facts::of(&cores);
    origin::keep_noting(node.dir.clone(), facts.clone())?;
    let had_homes = groups.iter().any(|id| *id != GroupId::CATALOG);
    let edge = serve((cores, started), &disk, &net, (facts, had_homes))?;
    if cluster.catalog.contains(&node.id) && !groups.contains(&GroupId::CATALOG) {
        tokio::spawn(founding::found_catalog(net.clone()));
    }
    Ok(edge)
}

/// Starts a thread for each core, and gives all the loops to the first.
fn serve(
    (cores, started): (Vec<Core>, Instant),
    disk: &Arc<RealDisk>,
    net: &Net,
    (facts, had_homes): (Facts, bool),
) -> io::Result<Edge> {
    let (deal, local) = (cores[FIRST_LOOP].deal(), cores[FIRST_LOOP].local_groups());
    let pollers = cores.iter().map(|_| Poller::new()).collect::<io::Result<Vec<_>>>()?;
    let (first, ids) = (&pollers[0], 0..cores.len());
    let parts = |owner| {
        Vec::from_iter(ids.clone().map(|id| (first.sockets_of(owner, id), first.new_bell())))
    };
    let (links_parts, front_parts) = (parts(Owner::Links), parts(Owner::Front));
    let loops: Arc<[_]> = ids.map(|_| Address::new(first)).collect();
    let (mails, arrivals): (Vec<_>, Vec<_>) = pollers.iter().map(|it| it.bell().mailbox()).unzip();
    let crew =
        Arc::new(Crew::new(mails.into_iter().zip(pollers.iter().map(Poller::bell)).collect())?);
    let all_links = Links::open(net, links_parts.clone(), &SERVICES);
    for (id, (core, links)) in cores.into_iter().zip(all_links).enumerate() {
        let (links, front_bell) = ((links, links_parts[id].1.clone()), front_parts[id].1.clone());
        let ways = Ways::new((net.me(), id), links, front_bell, loops[id].replies.clone());
        crew.send(0, Loop::new(core, ways, loops[id].clone(), started));
    }
    let jobs = Jobs::start(loops.clone())?;
    for ((poller, arrivals), lane) in pollers.into_iter().zip(arrivals).zip((0..).map(Lane)) {
        let outside = Outside {
            net: net.clone(),
            mailroom: Mailroom::new(deal.clone(), loops.clone(), facts.clone()),
            reads: Reads::new(disk.clone(), &poller)?,
            jobs: jobs.clone(),
            shipping: Default::default(),
            facts: facts.clone(),
            meter: Default::default(),
            writing: None,
            started,
            lane,
            poller,
        };
        Server::start(crew.clone(), arrivals, outside)?;
    }
    tokio::spawn(report_cores(loops.clone()));
    tokio::spawn(report_peers(net.clone(), loops.clone(), EndsTheLoops(crew)));
    Ok(Edge { local, had_homes, loops, facts, front_parts: front_parts.into() })
}

/// A process can be given other cores, or another quota of them, while it runs.
async fn report_cores(loops: Arc<[Address]>) {
    let mut known = 0;
    loop {
        let cores = std::thread::available_parallelism().map_or(known, usize::from);
        if std::mem::replace(&mut known, cores) != cores {
            tidewater_engine::share_cores(cores);
            loops
                .iter()
                .for_each(|to| to.inbox.send(Input::for_core(move |it| it.set_cores(cores))));
        }
        tokio::time::sleep(COUNT_CORES_EVERY).await;
    }
}

/// It is dropped with the runtime, and so with all who could call.
struct EndsTheLoops(Arc<Crew>);

impl Drop for EndsTheLoops {
    fn drop(&mut self) {
        self.0.end();
    }
}

/// Tells the loops what the network notices of its peers.
fn report_peers(net: Net, loops: Arc<[Address]>, ends: EndsTheLoops) -> impl Future<Output = ()> {
    let (mut stopped, mut backlogged) = (net.stopped_peers(), net.backlogged_peers());
    async move {
        // It keeps both channels open, so the only error is that news was lost, which comes again.
        let (_net, _ends) = (net, ends);
        loop {
            let (node, tell): (_, fn(&mut Core, NodeId)) = tokio::select! {
                node = stopped.recv() => (node, Core::peer_stopped),
                node = backlogged.recv() => (node, Core::peer_is_backlogged),
            };
            let Ok(node) = node else { continue };
            loops.iter().for_each(|to| to.inbox.send(Input::for_core(move |it| tell(it, node))));
        }
    }
}

/// Whether the whole cluster is, so that no edge has its cores to itself.
fn is_on_one_machine(net: &Net) -> bool {
    net.config().dev.is_some() || net.my_config().loopback().is_some()
}

fn config(net: &Net) -> io::Result<Config> {
    let (cluster, node) = (net.config(), net.my_config());
    let stats = rustix::fs::statvfs(&node.dir)?;
    let cores = std::thread::available_parallelism()?.get();
    let loops =
        cores.min(if is_on_one_machine(net) { LOOPS_ON_ONE_MACHINE } else { LOOPS_BY_DEFAULT });
    let mut config = Config {
        loops: cluster.edge.threads.map_or(loops, usize::from).clamp(1, MOST_LOOPS),
        cores,
        lakes: lakes(net),
        jurisdictions: cluster.jurisdictions.clone(),
        catalog_wait: CATALOG_WAIT,
        lease: Some(cluster.lease),
        buffer_bytes: cluster.edge.buffer.as_u64(),
        large_write_bytes: cluster.edge.query_memory.as_u64() / 4 * 3,
        upgrade_bytes: cluster.edge.rewrite_above_bytes(),
        dormant_after: Duration::from_secs(cluster.edge.dormant_seconds),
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
