//! Runs the [`Core`] on a real node: each serving thread feeds it, and other threads run its jobs.
//!
//! The core is behind one lock. While a single thread serves, nobody contends for it, and a request
//! crosses no thread unless it waits for the disk. While several do, each runs its own requests' SQL
//! outside the lock, and the first alone makes entries and speaks for Raft.

mod effort;
mod fair_queue;
mod founding;
mod jobs;
mod lease;
mod lock;
mod origin;
mod reads;
mod sending;
mod server;
mod shipping;
mod syncs;

use crate::{CallId, Config, Core, Finished, Job, JobKind, Output, Reply, ShipmentId};
use jobs::Jobs;
use parking_lot::{Mutex, MutexGuard};
use server::Server;
use std::path::PathBuf;
use std::sync::Arc;
use std::{io, time::Duration};
use syncs::Syncs;
use tidewater_model::config::Role;
use tidewater_model::home::{GroupCall, LocalGroups, NodeCall};
use tidewater_model::shipping::Receipt;
use tidewater_model::{DbId, GroupId, NodeId, Timestamp};
use tidewater_net::{Net, Responder, Service};
use tidewater_replication::{Now, RealDisk};
use tidewater_threads::Threads;
use tokio::sync::{broadcast, mpsc, oneshot};
use tokio::time::Instant;

/// A burst, or a write to the log, that takes longer than this is counted.
const STALL: Duration = Duration::from_millis(15);
/// A serving thread that uses this share of a core is late through its own work, even with no queue.
const FULL_LOAD: f32 = 0.85;

/// For the log's thread to say why the node stops. The core stays locked meanwhile.
const LAST_WORDS_TIME: Duration = Duration::from_millis(200);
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
    node: Arc<Node>,
}

impl Edge {
    /// Hands the groups that this node leads to other members, so that stopping it costs no election.
    /// Returns once it leads none, and has answered every call.
    ///
    /// The next leader would start a slow request anew with only the rest of its time. So writes that
    /// are running first get up to `patience` to end, while the groups serve as usual. Reads don't, as
    /// a write that begins meanwhile may pay for the wait.
    pub async fn hand_over(&self, patience: std::time::Duration) {
        let running = self.node.state.lock().core.slow_writes();
        let ended = async {
            while running.iter().any(|call| call.strong_count() > 0) {
                tokio::time::sleep(patience / 1000).await;
            }
        };
        let _ = tokio::time::timeout(patience, ended).await;
        let (done, handed_over) = oneshot::channel();
        let _ = self.node.inboxes[0].send(Input::HandOver(done));
        let _ = handed_over.await;
    }

    /// See [`Core::take_revocations`].
    pub fn take_revocations(&self) -> Vec<(DbId, Timestamp)> {
        self.node.state.lock().core.take_revocations()
    }

    /// Has this edge hand over its groups and turn clients away, as a slow one does.
    pub fn note_lost_packets(&self) {
        self.node.state.lock().core.note_lost_packets();
    }

    /// Fails with the reason if clients would do better at another edge.
    pub fn check_fitness(&self) -> tidewater_model::Result<()> {
        self.node.state.lock().core.check_fitness()
    }
}

/// A serving thread's queue. The core bounds how many calls, jobs and shipments it has out, and so this.
type Inbox = mpsc::UnboundedSender<Input>;

/// All but the first three go to the first thread.
enum Input {
    /// For a call that this thread took, from another thread's burst.
    Reply(CallId, Reply),
    /// A large call that this thread took, once a worker has decoded it.
    Call(NodeId, Box<(GroupId, GroupCall)>, Responder),
    Finished(Finished),
    Read(crate::FinishedRead),
    Receipt(ShipmentId, Option<Receipt>),
    LakeIsBusy(ShipmentId),
    HandOver(oneshot::Sender<()>),
    PeerStopped(NodeId),
    PeerIsBacklogged(NodeId),
    /// The message with this load has arrived, or is lost.
    Carried(u64),
    /// The core has outputs, or its deadline has come closer.
    Wake,
}

/// What the serving threads share.
struct Node {
    state: Mutex<State>,
    net: Net,
    threads: Threads,
    started: Instant,
    inboxes: Vec<Inbox>,
    jobs: Jobs,
    reads: tidewater_reactor::Mail<crate::Read>,
}

struct State {
    core: Core,
    /// When the first thread will next run a burst, at the latest.
    alarm: Duration,
    syncs: Syncs,
    unanswered_calls: usize,
    handed_over: Option<oneshot::Sender<()>>,
}

/// What a burst leaves until it has let go of the lock, since encoding and waking take time.
#[derive(Default)]
struct AfterLock {
    replies: Vec<(CallId, Reply)>,
    jobs: Vec<Job>,
    wakes_first_thread: bool,
}

/// Opens the node's folder, and serves its groups until the process ends.
pub fn start(net: Net, threads: &Threads) -> io::Result<Edge> {
    let (cluster, node) = (net.config(), net.my_config());
    let (disk, stats) = (RealDisk::new(&node.dir)?, rustix::fs::statvfs(&node.dir)?);
    let mut config = Config {
        lakes: lakes(&net),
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
    let started = Instant::now();
    let disk = Arc::new(disk);
    let mut core = Core::open(config, disk.clone(), Now { wall: net.now(), ..now(started) })?;
    if let Some(dev) = &cluster.dev {
        tokio::spawn(hang_on_demand(disk.clone(), dev.hung_disk_mark(node.id)));
    }
    core.set_cluster_time(net.cluster_time());
    core.set_secret_seed(rand::random());
    origin::recall(&node.dir, &mut core)?;
    let folder = node.dir.clone();
    let (inboxes, inputs): (Vec<_>, Vec<_>) =
        (0..threads.most()).map(|_| mpsc::unbounded_channel()).unzip();
    let (local, groups) = (core.local_groups(), core.node_call(NodeCall::Status).groups);
    let calls = net.serve_on_threads(&[Service::Group, Service::Node], threads.most());
    let mut peers = Some(net.serve_all(&[Service::Raft, Service::Edge, Service::Copy]));
    if cluster.catalog.contains(&node.id) && !groups.contains(&GroupId::CATALOG) {
        tokio::spawn(founding::found_catalog(net.clone()));
    }
    tokio::spawn(report_peers(net.stopped_peers(), Input::PeerStopped, inboxes[0].clone()));
    tokio::spawn(report_peers(net.backlogged_peers(), Input::PeerIsBacklogged, inboxes[0].clone()));
    let state = State {
        core,
        alarm: Duration::ZERO,
        syncs: Syncs::start()?,
        unanswered_calls: 0,
        handed_over: None,
    };
    let (state, jobs) = (Mutex::new(state), Jobs::start(inboxes[0].clone())?);
    let reads = start_reads(disk, inboxes[0].clone())?;
    let node =
        Arc::new(Node { state, net, threads: threads.clone(), started, inboxes, jobs, reads });
    origin::keep_noting(folder, node.clone())?;
    for (index, (calls, inputs)) in calls.into_iter().zip(inputs).enumerate() {
        let (node, peers) = (node.clone(), peers.take());
        let serving = async move { Server::new(node, index).run(calls, peers, inputs).await };
        threads.spawn_on(index, async move {
            if tokio::spawn(serving).await.is_err_and(|error| error.is_panic()) {
                std::process::abort();
            }
        });
    }
    Ok(Edge { local, had_homes: groups.iter().any(|id| *id != GroupId::CATALOG), node })
}

fn start_reads(
    disk: Arc<RealDisk>,
    inbox: Inbox,
) -> io::Result<tidewater_reactor::Mail<crate::Read>> {
    let mut poller = tidewater_reactor::Poller::new()?;
    let ((mail, mailbox), mut reads) = (poller.bell().mailbox(), reads::Reads::new(disk, &poller)?);
    std::thread::Builder::new().name("reads".into()).spawn(move || {
        while poller.wait(Duration::from_secs(60)).is_ok() {
            std::iter::from_fn(|| reads.take()).for_each(|it| _ = inbox.send(Input::Read(it)));
            std::iter::from_fn(|| mailbox.take()).for_each(|read| reads.push(read));
            reads.submit();
        }
    })?;
    Ok(mail)
}

async fn hang_on_demand(disk: Arc<RealDisk>, mark: PathBuf) {
    loop {
        disk.set_hung(tokio::fs::try_exists(&mark).await.unwrap_or(false));
        tokio::time::sleep(LOOK_FOR_MARK_EVERY).await;
    }
}

async fn report_peers(
    mut peers: broadcast::Receiver<NodeId>,
    news: fn(NodeId) -> Input,
    inbox: Inbox,
) {
    loop {
        match peers.recv().await {
            Ok(node) => _ = inbox.send(news(node)),
            Err(broadcast::error::RecvError::Lagged(_)) => {}
            Err(broadcast::error::RecvError::Closed) => return,
        }
    }
}

fn lakes(net: &Net) -> Vec<NodeId> {
    net.config().with_role(Role::Lake).map(|node| node.id).collect()
}

fn now(started: Instant) -> Now {
    Now { steady: started.elapsed(), wall: Timestamp::now() }
}

impl Node {
    fn lock(&self) -> MutexGuard<'_, State> {
        let mut state = lock::take(&self.state);
        self.tick(&mut state);
        state
    }

    /// The clock is read under the lock, so it never goes back, and no commit time is before its request.
    fn tick(&self, state: &mut State) {
        let now = now(self.started);
        state.core.set_boot_clock_ahead_by(tidewater_net::boot_clock().saturating_sub(now.steady));
        state.core.tick(now);
    }

    /// Has the first thread run a burst.
    fn wake(&self) {
        let _ = self.inboxes[0].send(Input::Wake);
    }

    /// Messages and jobs on files leave under the lock, which keeps them in order.
    fn carry_out(&self, state: &mut State, outputs: Vec<Output>, rest: &mut AfterLock) {
        for output in outputs {
            match output {
                Output::Reply(id, reply) => {
                    state.unanswered_calls -= 1;
                    rest.replies.push((id, reply));
                }
                Output::Raft(to, batch) => self.send_batch(&mut state.core, to, &batch),
                Output::Peer(to, message) => self.send_message(&mut state.core, to, &message),
                Output::Ship(id, to, shipment) => {
                    shipping::start(self.net.clone(), self.inboxes[0].clone(), id, to, shipment);
                }
                Output::Job(job) if job.kind() == JobKind::Files => {
                    self.jobs.run(job, &self.inboxes[0])
                }
                Output::Job(job) => rest.jobs.push(job),
                Output::Read(read) => self.reads.send(read),
                Output::Stop(error) => {
                    tracing::error!(%error, "this node can't use its files, so it stops: its peers carry on");
                    std::thread::sleep(LAST_WORDS_TIME);
                    std::process::exit(1);
                }
            }
        }
        let is_idle = state.unanswered_calls == 0;
        if let Some(done) = state.handed_over.take_if(|_| is_idle && !state.core.is_leading()) {
            let _ = done.send(());
        }
    }
}
