//! Drives each edge's real [`Core`], as its shell does with threads and sockets.

use crate::choices::ms;
use crate::coverage::reached;
use crate::world::{Caller, World};
use rand::Rng;
use std::collections::BTreeMap;
use std::{io, sync::Arc, time::Duration};
use tidewater_edge::{CallId, Core, Job, JobKind, Output, Read, Reply};
use tidewater_model::home::GroupCall;
use tidewater_model::{GroupId, NodeId, Term};
use tidewater_replication::{Disk, Now, SimDisk};

#[derive(Default)]
pub struct Edge {
    pub disk: SimDisk,
    /// Earlier states of the disk.
    pub backups: Vec<SimDisk>,
    /// Added to every job.
    pub disk_delay: Duration,
    /// When its disk next fails, that stands for a kill and not a power cut.
    pub keeps_power: bool,
    pub running: Option<Running>,
}

pub struct Running {
    core: Core,
    callers: BTreeMap<CallId, Caller<Reply>>,
    wake_at: Option<Duration>,
    busy_until: Duration,
    /// When the log's thread and the files' thread are next free.
    free_at: [Duration; 2],
    /// In order, the jobs that wait for a disk that hangs.
    hung: Vec<Job>,
    hung_reads: Vec<Read>,
}

impl World {
    pub fn edge(&mut self, node: NodeId) -> &mut Edge {
        self.edges.get_mut(&node).expect("an edge of this cluster")
    }

    fn running(&mut self, node: NodeId) -> Option<&mut Running> {
        self.edges.get_mut(&node)?.running.as_mut()
    }

    fn edge_time(&self, node: NodeId) -> Now {
        Now { steady: self.now, wall: self.wall_clock(node) }
    }

    pub fn start_edge(&mut self, node: NodeId) {
        let mut config = self.plan.edge.clone();
        (config.raft.me, config.raft.seed) = (node, self.rng.random());
        config.region = self.region_name(node);
        let _span = tracing::info_span!("edge", %node).entered();
        match Core::open(config, Arc::new(self.edge(node).disk.clone()), self.edge_time(node)) {
            Ok(core) => {
                let (callers, free_at, hung) = (BTreeMap::new(), [self.now; 2], Vec::new());
                self.edge(node).running = Some(Running {
                    core,
                    callers,
                    wake_at: None,
                    busy_until: self.now,
                    free_at,
                    hung,
                    hung_reads: Vec::new(),
                });
                self.wake_edge(node, self.now);
                self.keep_renewing_lease(self.process(node));
                self.keep_measuring_time(self.process(node), Default::default());
            }
            Err(error) => self.stop_edge(node, &error),
        }
    }

    pub fn region_name(&self, node: NodeId) -> String {
        format!("region-{}", self.plan.region_of(node).expect("an edge of this cluster"))
    }

    /// An edge may stop only because its disk failed. A full one is no reason.
    fn stop_edge(&mut self, node: NodeId, error: &io::Error) {
        let has_cause = self.edge(node).disk.has_failed();
        assert!(has_cause, "recovery: node {node} stopped, although its disk works: {error}");
        reached("edge: stopped by a failed write or sync");
        if self.edge(node).keeps_power {
            self.kill(node);
            self.edge(node).disk.mend();
        } else {
            self.cut_power(node);
        }
        self.after(ms(500), move |world| world.start(node));
    }

    pub fn cut_power(&mut self, node: NodeId) {
        self.kill(node);
        if self.edges.get(&node).is_some_and(|edge| edge.disk.crash(&mut self.rng) > 0) {
            reached("fault: unsynced writes dropped or torn");
        }
    }

    /// Gives a running edge one input. Its output may wait for more, so that bursts are tested.
    pub fn with_core<T>(&mut self, node: NodeId, input: impl FnOnce(&mut Core) -> T) -> Option<T> {
        let _span = tracing::info_span!("edge", %node).entered();
        let time = self.edge_time(node);
        let core = &mut self.running(node)?.core;
        core.tick(time);
        let result = input(core);
        if self.rng.random_bool(0.2) {
            self.wake_edge(node, self.now + Duration::from_micros(300));
        } else {
            self.take_outputs(node);
        }
        Some(result)
    }

    fn wake_edge(&mut self, node: NodeId, at: Duration) {
        let Some(running) = self.running(node) else { return };
        if running.wake_at.is_some_and(|sooner| sooner <= at) {
            return;
        }
        running.wake_at = Some(at);
        self.after_in(self.process(node), at.saturating_sub(self.now), move |world| {
            if world.running(node).is_some_and(|it| it.wake_at.take_if(|due| *due == at).is_some())
            {
                world.with_core(node, |_| ());
            }
        });
    }

    fn take_outputs(&mut self, node: NodeId) {
        let (now, takes) = (self.now, self.plan.burst_time * self.is_stormy.into());
        let Some(running) = self.running(node) else { return };
        if let Some(free_at) = Some(running.busy_until).filter(|it| *it > now) {
            return self.wake_edge(node, free_at);
        } else if !running.callers.is_empty() {
            running.busy_until = now + takes;
        }
        let (outputs, deadline) = (running.core.take_outputs(), running.core.deadline());
        self.wake_edge(node, deadline.max(self.now + Duration::from_micros(50)));
        self.carry_out_for_edge(node, outputs);
    }

    fn carry_out_for_edge(&mut self, node: NodeId, outputs: Vec<Output>) {
        for output in outputs {
            match output {
                Output::Reply(call, reply) => {
                    let caller = self.running(node).and_then(|it| it.callers.remove(&call));
                    self.answer(node, caller.expect("P3: a call was answered twice"), reply);
                }
                Output::Raft(to, message) => self.send(node, to, move |world| {
                    world.with_core(to, |core| core.raft_message(node, message));
                }),
                Output::Peer(to, message) => {
                    reached(format!("peer message: {}", message.kind()));
                    if message.kind() == "copy" {
                        self.interrupt_copy(node);
                    }
                    let deliver = move |world: &mut Self| {
                        world.with_core(to, |core| core.peer_message(node, message));
                    };
                    if self.is_stormy && self.now < self.echoes_until {
                        self.send_later(node, to, deliver.clone());
                        if self.rng.random_bool(0.3) {
                            continue;
                        }
                    }
                    self.send(node, to, deliver);
                }
                Output::Ship(id, to, shipment) => {
                    self.ship(node, to, shipment, move |world, receipt| {
                        world.with_core(node, |core| core.receipt(id, receipt));
                    })
                }
                Output::Job(job) => self.start_job(node, job),
                Output::Read(read) => self.start_read(node, read),
                Output::Stop(error) => return self.stop_edge(node, &error),
            }
        }
    }

    pub fn hang_disk(&mut self, node: NodeId, is_hung: bool) {
        self.edge(node).disk.set_hung(is_hung);
        let waiting = self.running(node).map(|it| std::mem::take(&mut it.hung));
        waiting.into_iter().flatten().for_each(|job| self.start_job(node, job));
        let waiting = self.running(node).map(|it| std::mem::take(&mut it.hung_reads));
        waiting.into_iter().flatten().for_each(|read| self.start_read(node, read));
    }

    /// Its bytes may reach the core long after they were read, so that checkpoints come in between.
    fn start_read(&mut self, node: NodeId, read: Read) {
        let hangs = self.edge(node).disk.oldest_call().is_some();
        if let Some(running) = self.running(node).filter(|_| hangs) {
            return running.hung_reads.push(read);
        }
        reached("edge: a request waited for a read of the device");
        let slowest = if self.is_stormy && self.rng.random_bool(0.05) { 14 } else { 4 };
        let [before, after] =
            [(); 2].map(|()| Duration::from_micros(50 << self.rng.random_range(0..slowest)));
        let fails = self.is_stormy && self.rng.random_bool(0.02);
        let (process, delay) = (self.process(node), self.edge(node).disk_delay);
        self.after_in(process, before + delay, move |world| {
            let finished = if fails { read.fail(io::ErrorKind::Other.into()) } else { read.run() };
            world.after_in(process, after, move |world| {
                world.with_core(node, |core| core.finish_read(finished));
            });
        });
    }

    fn start_job(&mut self, node: NodeId, job: Job) {
        let hangs = self.edge(node).disk.oldest_call().is_some();
        if let Some(running) = self.running(node).filter(|_| hangs) {
            return running.hung.push(job);
        }
        let (usual, thread) = match job.kind() {
            JobKind::Log => (ms(1), Some(0)),
            JobKind::Files => (ms(1 << self.rng.random_range(0..8)), Some(1)),
            JobKind::Any | JobKind::Slow => (ms(1 << self.rng.random_range(0..6)), None),
        };
        let delay = self.edge(node).disk_delay;
        let (now, mut takes) = (self.now, self.about(usual + delay));
        if let (Some(thread), Some(running)) = (thread, self.running(node)) {
            running.free_at[thread] = running.free_at[thread].max(now) + takes;
            takes = running.free_at[thread] - now;
        }
        let process = self.process(node);
        self.after_in(process, takes, move |world| {
            let finished = tracing::info_span!("edge", %node).in_scope(|| job.run());
            world.after_in(process, Duration::from_micros(50), move |world| {
                world.with_core(node, |core| core.finish(finished));
            });
        });
    }

    pub fn serve_call(
        &mut self,
        node: NodeId,
        from: NodeId,
        group: GroupId,
        call: GroupCall,
        caller: Caller<Reply>,
    ) {
        let id = CallId(self.next_serial());
        let Some(running) = self.running(node) else { return };
        running.callers.insert(id, caller);
        self.with_core(node, |core| core.queue_call(id, from, group, call));
    }

    /// The term that a gateway on `node` would send along with a request.
    pub fn witness(&mut self, node: NodeId, group: GroupId) -> Option<Term> {
        Some(self.running(node)?.core.local_groups().get(group)?.term)
    }

    /// Whether an edge that is stopping cleanly would exit now.
    pub fn has_handed_over(&mut self, node: NodeId) -> bool {
        self.running(node).is_none_or(|it| it.callers.is_empty() && !it.core.is_leading())
    }

    /// How many calls the running edges have taken and not answered.
    pub fn unanswered_calls(&self) -> usize {
        self.edges.values().flat_map(|edge| &edge.running).map(|it| it.callers.len()).sum()
    }
}
