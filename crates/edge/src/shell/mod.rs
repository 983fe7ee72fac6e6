//! Runs the [`Core`] on a real node: each serving thread feeds it, and other threads run its jobs.
//!
//! The core is behind one lock. While a single thread serves, nobody contends for it, and a request
//! crosses no thread unless it waits for the disk. While several do, each runs its own requests' SQL
//! outside the lock.

mod founding;
mod jobs;
mod server;
mod shipping;

use crate::{CallId, Config, Core, Finished, Output, Reply, ShipmentId};
use jobs::Jobs;
use parking_lot::{Mutex, MutexGuard};
use server::Server;
use std::sync::Arc;
use std::{io, time::Duration};
use tidewater_model::config::Role;
use tidewater_model::home::LocalGroups;
use tidewater_model::shipping::Receipt;
use tidewater_model::{NodeId, Timestamp};
use tidewater_net::{Net, Service};
use tidewater_replication::{Now, RealDisk};
use tidewater_threads::Threads;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

/// A turn, or a write to the log, that takes longer than this is counted.
const STALL: Duration = Duration::from_millis(15);
const HANDOVER_TIME: Duration = Duration::from_secs(2);

/// A running edge.
pub struct Edge {
    pub local: LocalGroups,
    inbox: Inbox,
}

impl Edge {
    /// Hands the groups that this node leads to other members, so that stopping it costs no election.
    pub async fn hand_over(&self) {
        let (done, handed_over) = oneshot::channel();
        let _ = self.inbox.send(Input::HandOver(done));
        let _ = tokio::time::timeout(HANDOVER_TIME, handed_over).await;
    }
}

/// A serving thread's queue. The core bounds how many calls, jobs and shipments it has out, and so this.
type Inbox = mpsc::UnboundedSender<Input>;

/// All but the first go to the first thread.
enum Input {
    /// For one of this shard's groups, from the thread that it arrived on.
    Call(tidewater_net::Incoming),
    Finished(Finished),
    Receipt(ShipmentId, Option<Receipt>),
    HandOver(oneshot::Sender<()>),
    PeerStopped(NodeId),
    /// The core's deadline has come closer.
    Wake,
}

/// What the serving threads share.
struct Node {
    state: Arc<Mutex<State>>,
    shard: usize,
    states: Vec<Arc<Mutex<State>>>,
    net: Net,
    threads: Threads,
    started: Instant,
    inboxes: Vec<Inbox>,
    jobs: Jobs,
}

struct State {
    core: Core,
    /// When the first thread will next take a turn, at the latest.
    alarm: Duration,
    unanswered_calls: usize,
    handed_over: Option<oneshot::Sender<()>>,
}

/// Opens a core for each thread, each with its own folder, log and groups.
pub fn start(net: Net, threads: &Threads) -> io::Result<Edge> {
    let (cluster, node, shards) = (net.config(), net.my_config(), threads.most());
    let (started, local) = (Instant::now(), LocalGroups::default());
    let (inboxes, inputs): (Vec<_>, Vec<_>) =
        (0..shards).map(|_| mpsc::unbounded_channel()).unzip();
    let mut states = Vec::new();
    for shard in 0..shards {
        let dir = node.dir.join(format!("shard-{shard}"));
        std::fs::create_dir_all(&dir)?;
        let config = Config {
            lakes: lakes(&net),
            buffer_bytes: cluster.edge.buffer.as_u64() / shards as u64,
            page_cache_bytes: cluster.edge.page_cache.as_u64() / shards as u64,
            ..Config::new(node.id, &node.region, rand::random())
        };
        let mut core = Core::open(config, Arc::new(RealDisk::new(&dir)?), now(started))?;
        core.seed_from_system();
        core.share_local_groups(local.clone());
        let state = State { core, alarm: Duration::ZERO, unanswered_calls: 0, handed_over: None };
        states.push(Arc::new(Mutex::new(state)));
    }
    threads.set_awake(shards);
    let services = [Service::Group, Service::Node, Service::Raft, Service::Edge, Service::Copy];
    let calls = net.serve_on_threads(&services, shards);
    if cluster.catalog.contains(&node.id) {
        tokio::spawn(founding::found_catalog(net.clone()));
    }
    for (index, (calls, inputs)) in calls.into_iter().zip(inputs).enumerate() {
        tokio::spawn(report_stopped_peers(net.clone(), inboxes[index].clone()));
        let node = Arc::new(Node {
            state: states[index].clone(),
            shard: index,
            states: states.clone(),
            net: net.clone(),
            threads: threads.clone(),
            started,
            inboxes: inboxes.clone(),
            jobs: Jobs::start(inboxes[index].clone())?,
        });
        threads.spawn_on(index, Server::new(node, index).run(calls, inputs));
    }
    Ok(Edge { local, inbox: inboxes[0].clone() })
}

async fn report_stopped_peers(net: Net, inbox: Inbox) {
    let mut stopped = net.stopped_peers();
    loop {
        if let Ok(node) = stopped.recv().await {
            let _ = inbox.send(Input::PeerStopped(node));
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
    /// The clock is read under the lock, so it never goes back, and no commit time is before its request.
    fn lock(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        state.core.tick(now(self.started));
        state
    }

    /// Ends a burst. Messages and jobs leave under the lock, which keeps them in order. Replies are
    /// left to the caller, since encoding them takes time.
    fn flush(&self, state: &mut State, replies: &mut Vec<(CallId, Reply)>) {
        for output in state.core.take_outputs() {
            match output {
                Output::Reply(id, reply) => {
                    state.unanswered_calls -= 1;
                    replies.push((id, reply));
                }
                Output::Raft(to, message) => {
                    self.net.send(to, Service::Raft, &(self.shard as u32, message))
                }
                Output::Peer(to, message) => {
                    let service = if message.is_bulk() { Service::Copy } else { Service::Edge };
                    self.net.send(to, service, &message);
                }
                Output::Ship(id, to, shipment) => {
                    shipping::start(
                        self.net.clone(),
                        self.inboxes[self.shard].clone(),
                        id,
                        to,
                        shipment,
                    );
                }
                Output::Job(job) => self.jobs.run(job),
                Output::Stop(error) => {
                    tracing::error!(%error, "the disk failed, so this node stops: its peers carry on");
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
