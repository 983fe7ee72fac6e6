//! Runs the [`Core`] on a real node: one task feeds it from the network, and threads run its jobs.
//!
//! The task shares its thread with the node's sockets, so a request crosses no thread unless it
//! waits for the disk. Whatever has arrived is fed in as one burst.

mod founding;

use crate::{CallId, Config, Core, Finished, Job, Lane, Output, ShipmentId};
use rustc_hash::FxHashMap;
use std::sync::{Arc, mpsc as threads};
use std::{io, time::Duration};
use tidewater_model::config::Role;
use tidewater_model::home::{GroupCall, GroupReply, LocalGroups, NodeCall, NodeStatus};
use tidewater_model::shipping::{Receipt, Shipment};
use tidewater_model::{GroupId, NodeId, Timestamp, limits};
use tidewater_net::{Incoming, LARGE_REPLY_BYTES, Net, Responder, Service};
use tidewater_replication::{Now, RealDisk};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

/// How many calls one burst takes. Raft's messages and the sockets get a turn between bursts.
const BURST: usize = 256;
const SHIP_TIMEOUT: Duration = Duration::from_secs(15);
/// A lake node that has been mute for this long is not waited for.
const LAKE_SILENCE: Duration = Duration::from_secs(2);
/// Encoding more than this would hold up the thread that serves requests.
const LARGE_SHIPMENT_BYTES: usize = 8 << 20;
/// When cores are short, a slow statement gets about a third of what the node's own threads do.
const SLOW_NICENESS: i32 = 5;
/// A turn, or a write to the log, that takes longer than this is counted.
const STALL: Duration = Duration::from_millis(15);
const HANDOVER_TIME: Duration = Duration::from_secs(2);

/// A running edge.
pub struct Edge {
    pub local: LocalGroups,
    inbox: mpsc::UnboundedSender<Input>,
}

impl Edge {
    /// Hands the groups that this node leads to other members, so that stopping it costs no election.
    pub async fn hand_over(&self) {
        let (done, handed_over) = oneshot::channel();
        let _ = self.inbox.send(Input::HandOver(done));
        let _ = tokio::time::timeout(HANDOVER_TIME, handed_over).await;
    }
}

/// The core bounds how many jobs and shipments it has out, and so this queue.
enum Input {
    Finished(Finished),
    Receipt(ShipmentId, Option<Receipt>),
    HandOver(oneshot::Sender<()>),
    PeerStopped(NodeId),
}

/// Opens the node's folder, and serves its groups until the process ends. At each burst,
/// `sync_gap` is told how many calls came, and is asked for [`Core::set_sync_gap`].
pub fn start(net: Net, sync_gap: impl Fn(usize) -> Duration + Send + 'static) -> io::Result<Edge> {
    let (cluster, node) = (net.config(), net.my_config());
    let (disk, stats) = (RealDisk::new(&node.dir)?, rustix::fs::statvfs(&node.dir)?);
    let config = Config {
        lakes: lakes(&net),
        buffer_bytes: cluster.edge.buffer.as_u64(),
        upgrade_bytes: limits::TRANSACTION_BYTES.min(cluster.edge.buffer.as_u64() as usize / 4),
        page_cache_bytes: cluster.edge.page_cache.as_u64(),
        ..Config::new(node.id, &node.region, rand::random())
            .for_disk(stats.f_blocks * stats.f_frsize)
    };
    let started = Instant::now();
    let mut core = Core::open(config, Arc::new(disk), now(started))?;
    core.seed_from_system();
    let (inbox, inputs) = mpsc::unbounded_channel();
    let edge = Edge { local: core.local_groups(), inbox: inbox.clone() };
    let calls = net.serve_all(&[Service::Group, Service::Node]);
    let peers = net.serve_all(&[Service::Raft, Service::Edge, Service::Copy]);
    let (log, files) = (job_thread("log", &inbox)?, job_thread("files", &inbox)?);
    if cluster.catalog.contains(&node.id)
        && !core.node_call(NodeCall::Status).groups.contains(&GroupId::CATALOG)
    {
        tokio::spawn(founding::found_catalog(net.clone()));
    }
    tokio::spawn(report_stopped_peers(net.clone(), inbox.clone()));
    let callers = FxHashMap::default();
    let shell =
        Shell { core, net, started, inbox, log, files, callers, calls: 0, handed_over: None };
    let task = tokio::spawn(shell.run(calls, peers, inputs, sync_gap));
    tokio::spawn(async move {
        if task.await.is_err_and(|error| error.is_panic()) {
            std::process::abort();
        }
    });
    Ok(edge)
}

async fn report_stopped_peers(net: Net, inbox: mpsc::UnboundedSender<Input>) {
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

/// A job that panics has broken an invariant, which stops the node before it spreads.
fn run_job(job: Job, inbox: &mpsc::UnboundedSender<Input>) {
    let (lane, began) = (job.lane(), Instant::now());
    let finished = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| job.run()));
    if lane == Lane::Log && began.elapsed() > STALL {
        metrics::counter!("tidewater_log_stalls_total").increment(1);
        tracing::debug!(took = ?began.elapsed(), "the log stalled");
    }
    let _ = inbox.send(Input::Finished(finished.unwrap_or_else(|_| std::process::abort())));
}

fn job_thread(
    name: &str,
    inbox: &mpsc::UnboundedSender<Input>,
) -> io::Result<threads::Sender<Job>> {
    let ((sender, jobs), inbox) = (threads::channel(), inbox.clone());
    let run = move || jobs.into_iter().for_each(|job| run_job(job, &inbox));
    std::thread::Builder::new().name(name.into()).spawn(run)?;
    Ok(sender)
}

struct Shell {
    core: Core,
    net: Net,
    started: Instant,
    inbox: mpsc::UnboundedSender<Input>,
    log: threads::Sender<Job>,
    files: threads::Sender<Job>,
    callers: FxHashMap<CallId, Responder>,
    calls: u64,
    handed_over: Option<oneshot::Sender<()>>,
}

impl Shell {
    async fn run(
        mut self,
        mut calls: mpsc::Receiver<Incoming>,
        mut peers: mpsc::Receiver<Incoming>,
        mut inputs: mpsc::UnboundedReceiver<Input>,
        sync_gap: impl Fn(usize) -> Duration,
    ) {
        let mut timer = std::pin::pin!(tokio::time::sleep_until(self.started));
        let mut burst = Vec::new();
        loop {
            let (mut input, mut message) = (None, None);
            tokio::select! {
                biased;
                next = inputs.recv() => input = next,
                next = peers.recv() => message = next,
                next = calls.recv() => message = next,
                () = &mut timer => self.core.set_lakes(lakes(&self.net)),
            }
            if self.core.is_time_to_count_callers() {
                let gone = self.callers.iter().filter(|(_, caller)| caller.is_abandoned());
                gone.for_each(|(id, _)| self.core.caller_left(*id));
            }
            burst.extend(message);
            burst.extend(std::iter::from_fn(|| peers.try_recv().ok()).take(BURST));
            burst.extend(std::iter::from_fn(|| calls.try_recv().ok()).take(BURST));
            let is_call = |message: &&Incoming| message.service == Service::Group;
            self.core.set_sync_gap(sync_gap(burst.iter().filter(is_call).count()));
            let taken = burst.len();
            let inputs = input.into_iter().chain(std::iter::from_fn(|| inputs.try_recv().ok()));
            self.turn(inputs.take(BURST), burst.drain(..), timer.deadline());
            if let Some(done) =
                self.handed_over.take_if(|_| !self.core.is_leading() && self.callers.is_empty())
            {
                let _ = done.send(());
            }
            // Moving a timer costs more than waking early now and then.
            let deadline = self.started + self.core.deadline();
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            if taken >= BURST {
                tokio::task::yield_now().await;
            }
        }
    }

    fn turn(
        &mut self,
        inputs: impl Iterator<Item = Input>,
        messages: impl Iterator<Item = Incoming>,
        due: Instant,
    ) {
        // The clock is read after the calls are taken, so no commit time is before its request.
        let began = now(self.started);
        self.core.tick(began);
        inputs.for_each(|input| self.take_input(input));
        let after_jobs = self.started.elapsed();
        let calls: Vec<_> = messages.filter_map(|message| self.take_message(message)).collect();
        self.core.warm(calls.iter().map(|(_, _, group, call)| (*group, call)));
        for (id, from, group, call) in calls {
            self.core.group_call(id, from, group, call);
        }
        let after_messages = self.started.elapsed();
        self.core.take_outputs().into_iter().for_each(|output| self.perform(output));
        let (ended, late) =
            (self.started.elapsed(), (self.started + began.steady).saturating_duration_since(due));
        if late + ended - began.steady > STALL {
            metrics::counter!("tidewater_edge_stalls_total").increment(1);
            let (jobs, messages, outputs) =
                (after_jobs - began.steady, after_messages - after_jobs, ended - after_messages);
            tracing::debug!(?late, ?jobs, ?messages, ?outputs, "the serving thread stalled");
        }
    }

    fn take_input(&mut self, input: Input) {
        match input {
            Input::Finished(finished) => self.core.finish(finished),
            Input::Receipt(id, receipt) => self.core.receipt(id, receipt),
            Input::PeerStopped(node) => self.core.peer_stopped(node),
            Input::HandOver(done) => {
                self.core.abdicate();
                self.handed_over = Some(done);
            }
        }
    }

    /// A call to a group is returned, to be run with the burst's others.
    fn take_message(&mut self, message: Incoming) -> Option<(CallId, NodeId, GroupId, GroupCall)> {
        let from = message.from;
        match message.service {
            Service::Group => match message.decode::<(GroupId, GroupCall)>() {
                Some((group, call)) => {
                    self.calls += 1;
                    self.callers.insert(CallId(self.calls), message.responder);
                    return Some((CallId(self.calls), from, group, call));
                }
                None => message.responder.refuse(),
            },
            Service::Node => {
                if let Some(call) = message.decode() {
                    message.reply(&tidewater_model::Result::<NodeStatus>::Ok(
                        self.core.node_call(call),
                    ));
                }
            }
            Service::Raft => {
                message.decode().into_iter().for_each(|it| self.core.raft_message(from, it))
            }
            _ => message.decode().into_iter().for_each(|it| self.core.peer_message(from, it)),
        }
        None
    }

    fn start_shipping(&self, id: ShipmentId, to: NodeId, shipment: Shipment) {
        let records = shipment.records.iter().chain(shipment.part.iter().map(|part| &part.record));
        let bytes: usize = records.map(|record| record.changes.0.len()).sum();
        let (net, inbox) = (self.net.clone(), self.inbox.clone());
        let shipping = async move {
            let _ = inbox.send(Input::Receipt(id, ship(&net, to, shipment).await));
        };
        if bytes < LARGE_SHIPMENT_BYTES {
            tokio::spawn(shipping);
        } else {
            let runtime = tokio::runtime::Handle::current();
            tokio::task::spawn_blocking(move || runtime.block_on(shipping));
        }
    }

    fn start_job(&self, job: Job) {
        let inbox = self.inbox.clone();
        match job.lane() {
            Lane::Log => self.log.send(job).expect("the thread outlives the shell"),
            Lane::Files => self.files.send(job).expect("the thread outlives the shell"),
            Lane::Any => drop(tokio::task::spawn_blocking(move || run_job(job, &inbox))),
            // A thread can't raise its priority again, so this one is not reused.
            Lane::Slow => drop(std::thread::spawn(move || {
                let _ = rustix::process::nice(SLOW_NICENESS);
                run_job(job, &inbox);
            })),
        }
    }

    fn perform(&mut self, output: Output) {
        match output {
            Output::Reply(id, reply) => {
                let caller = self.callers.remove(&id).expect("a call has one reply");
                self.core.roll_back_if_unheard(&reply, || caller.is_abandoned());
                match &reply {
                    Ok(GroupReply::Sql(sql)) if sql.bytes() >= LARGE_REPLY_BYTES => {
                        tokio::task::spawn_blocking(move || caller.reply(&reply));
                    }
                    _ => caller.reply(&reply),
                }
            }
            Output::Raft(to, message) => self.net.send(to, Service::Raft, &message),
            Output::Peer(to, message) => {
                let service = if message.is_bulk() { Service::Copy } else { Service::Edge };
                self.net.send(to, service, &message);
            }
            Output::Ship(id, to, shipment) => self.start_shipping(id, to, shipment),
            Output::Job(job) => self.start_job(job),
            Output::Stop(error) => {
                tracing::error!(%error, "the disk failed, so this node stops: its peers carry on");
                std::process::exit(1);
            }
        }
    }
}

async fn ship(net: &Net, to: NodeId, shipment: Shipment) -> Option<Receipt> {
    let call =
        net.call::<_, tidewater_model::Result<Receipt>>(to, Service::Ship, &shipment, SHIP_TIMEOUT);
    let silence = async {
        loop {
            tokio::time::sleep(LAKE_SILENCE).await;
            if net.silence(to) > LAKE_SILENCE {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        reply = call => reply.ok()?.inspect_err(|error| tracing::debug!(%error, "shipping failed")).ok(),
        () = silence => None,
    }
}
