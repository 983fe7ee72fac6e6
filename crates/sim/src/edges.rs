//! Drives each edge's real [`Core`]s, as its shell does with threads and sockets.
//!
//! An edge has one to four loops, and another number after each start. Each has its own bursts, and may be
//! kept waiting while the others go on.

use crate::choices::ms;
use crate::coverage::reached;
use crate::world::{Caller, World};
use rand::Rng;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::{io, sync::Arc, time::Duration};
use tidewater_edge::{CallId, Core, Job, JobKind, Output, Read, Reply, Survey};
use tidewater_model::home::{GroupCall, NodeCall, NodeStatus};
use tidewater_model::{GroupId, NodeId, Term};
use tidewater_replication::{Deal, Disk, FIRST_LOOP, LoopId, Now, SimDisk, Writing};

const MOST_LOOPS: usize = 4;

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
    loops: Vec<Loop>,
    deal: Deal,
    callers: BTreeMap<CallId, Caller<Reply>>,
    /// When the files' thread is next free.
    files_free_at: Duration,
    /// In order, what waits for a disk that hangs.
    hung: Vec<(LoopId, Output)>,
}

struct Loop {
    core: Core,
    wake_at: Option<Duration>,
    /// Until then its thread has other work, and its mail waits.
    busy_until: Option<Duration>,
    /// Until then its last burst lasts, if bursts take time.
    burst_ends: Duration,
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
        config.loops = self.rng.random_range(1..=MOST_LOOPS);
        let _span = tracing::info_span!("edge", %node).entered();
        match Core::open(config, Arc::new(self.edge(node).disk.clone()), self.edge_time(node)) {
            Ok(cores) => {
                let (deal, count) = (cores[FIRST_LOOP].deal(), cores.len());
                reached(format!("edge: {count} loops"));
                let loops = cores.into_iter().map(|core| Loop {
                    core,
                    wake_at: None,
                    busy_until: None,
                    burst_ends: self.now,
                });
                let (loops, callers, hung) = (loops.collect(), BTreeMap::new(), Vec::new());
                self.edge(node).running =
                    Some(Running { loops, deal, callers, files_free_at: self.now, hung });
                (0..count).for_each(|id| self.wake_loop(node, id, self.now));
                self.keep_renewing_lease(self.process(node));
                self.keep_measuring_time(self.process(node), Default::default());
            }
            Err(_) if self.edge(node).disk.probe().is_err() => {
                reached("edge: refused to start while its reads fail");
                self.kill(node);
                self.after(ms(500), move |world| world.start(node));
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

    /// Gives one loop of a running edge one input. Its output may wait for more, so that bursts are tested.
    pub fn with_loop<T>(
        &mut self,
        node: NodeId,
        id: LoopId,
        input: impl FnOnce(&mut Core) -> T,
    ) -> Option<T> {
        let _span = tracing::info_span!("edge", %node, id).entered();
        let time = self.edge_time(node);
        let core = &mut self.running(node)?.loops[id].core;
        core.tick(time);
        let result = input(core);
        if self.rng.random_bool(0.2) {
            self.wake_loop(node, id, self.now + Duration::from_micros(300));
        } else {
            self.take_outputs(node, id);
        }
        Some(result)
    }

    /// The same for each of its loops.
    pub fn with_loops<T>(&mut self, node: NodeId, input: impl Fn(&mut Core) -> T) -> Vec<T> {
        let count = self.running(node).map_or(0, |it| it.loops.len());
        (0..count).map_while(|id| self.with_loop(node, id, &input)).collect()
    }

    /// Runs `action` once the loop is free, after all that was mailed to it before.
    fn mail(&mut self, node: NodeId, id: LoopId, action: impl FnOnce(&mut Self) + 'static) {
        let (now, Some(running)) = (self.now, self.running(node)) else { return };
        match running.loops[id].busy_until.and_then(|until| until.checked_sub(now)) {
            Some(wait) => self.after_in(self.process(node), wait, action),
            None => action(self),
        }
    }

    fn tell(&mut self, node: NodeId, id: LoopId, input: impl FnOnce(&mut Core) + 'static) {
        self.mail(node, id, move |world| _ = world.with_loop(node, id, input));
    }

    fn tell_group(
        &mut self,
        node: NodeId,
        group: GroupId,
        input: impl FnOnce(&mut Core) + 'static,
    ) {
        if let Some(id) = self.running(node).map(|it| it.deal.loop_of(group)) {
            self.tell(node, id, input);
        }
    }

    fn wake_loop(&mut self, node: NodeId, id: LoopId, at: Duration) {
        let Some(running) = self.running(node) else { return };
        if running.loops[id].wake_at.is_some_and(|sooner| sooner <= at) {
            return;
        }
        running.loops[id].wake_at = Some(at);
        self.after_in(self.process(node), at.saturating_sub(self.now), move |world| {
            let wake_at = world.running(node).map(|it| &mut it.loops[id].wake_at);
            if wake_at.is_some_and(|it| it.take_if(|due| *due == at).is_some()) {
                world.tell(node, id, |_| ());
            }
        });
    }

    /// As when its thread has a long turn, or it is in the mail to another.
    pub fn keep_a_loop_waiting(&mut self, node: NodeId) {
        let until = self.now + Duration::from_micros(50 << self.rng.random_range(0..11));
        if let Some(running) = self.edges.get_mut(&node).and_then(|edge| edge.running.as_mut()) {
            let id = self.rng.random_range(0..running.loops.len());
            running.loops[id].busy_until = running.loops[id].busy_until.max(Some(until));
        }
    }

    fn take_outputs(&mut self, node: NodeId, id: LoopId) {
        if self.is_stormy && self.rng.random_bool(0.02) {
            self.keep_a_loop_waiting(node);
        }
        let (now, takes) = (self.now, self.plan.burst_time * self.is_stormy.into());
        let Some(running) = self.running(node) else { return };
        let its = &mut running.loops[id];
        if let Some(free_at) = Some(its.burst_ends).filter(|it| *it > now) {
            return self.wake_loop(node, id, free_at);
        } else if !running.callers.is_empty() {
            its.burst_ends = now + takes;
        }
        let (outputs, deadline) = (its.core.take_outputs(), its.core.deadline());
        self.wake_loop(node, id, deadline.max(now + Duration::from_micros(50)));
        self.carry_out_for_edge(node, id, outputs);
    }

    fn carry_out_for_edge(&mut self, node: NodeId, id: LoopId, outputs: Vec<Output>) {
        for output in outputs {
            let hangs = self.edge(node).disk.oldest_call().is_some();
            match output {
                Output::Reply(call, reply) => {
                    let caller = self.running(node).and_then(|it| it.callers.remove(&call));
                    self.answer(node, caller.expect("P3: a call was answered twice"), reply);
                }
                Output::Raft(to, batch) => self.send(node, to, move |world| {
                    let mut posts = Vec::new();
                    if let Some(running) = world.running(to) {
                        running.deal.sort(node, &batch, |post| posts.push(post));
                    }
                    for post in posts {
                        world.tell(to, post.to, |core| core.raft_post(post));
                    }
                }),
                Output::Peer(to, message) => {
                    reached(format!("peer message: {}", message.kind()));
                    if message.kind() == "copy" {
                        self.interrupt_copy(node);
                    }
                    let deliver = move |world: &mut Self| {
                        world.tell_group(to, message.group(), move |it| {
                            it.peer_message(node, message)
                        });
                    };
                    if self.is_stormy && self.now < self.echoes_until {
                        self.send_later(node, to, deliver.clone());
                        if self.rng.random_bool(0.3) {
                            continue;
                        }
                    }
                    self.send(node, to, deliver);
                }
                Output::Ship(sent, to, shipment) => {
                    self.ship(node, to, shipment, move |world, receipt| {
                        world.tell(node, id, move |core| core.receipt(sent, receipt));
                    })
                }
                Output::Log(_) | Output::Job(_) | Output::Read(_) if hangs => {
                    self.running(node).expect("it gave the output").hung.push((id, output));
                }
                Output::Log(writing) => self.start_writing(node, writing),
                Output::Job(job) => self.start_job(node, id, job),
                Output::Read(read) => self.start_read(node, id, read),
                Output::Stop(error) => return self.stop_edge(node, &error),
            }
        }
    }

    pub fn hang_disk(&mut self, node: NodeId, is_hung: bool) {
        self.edge(node).disk.set_hung(is_hung);
        let waiting = self.running(node).map(|it| std::mem::take(&mut it.hung));
        for (id, output) in waiting.into_iter().flatten() {
            self.carry_out_for_edge(node, id, vec![output]);
        }
    }

    /// What loops add to the log from now on waits for the next frame.
    fn start_writing(&mut self, node: NodeId, mut writing: Writing) {
        writing.seal();
        let (process, delay) = (self.process(node), self.edge(node).disk_delay);
        let takes = self.about(ms(1) + delay);
        self.after_in(process, takes, move |world| {
            let written = match tracing::info_span!("edge", %node).in_scope(|| writing.run()) {
                Ok(written) => written,
                Err(error) => return world.stop_edge(node, &error),
            };
            if written.woken.iter().count() > 1 {
                reached("edge: loops shared a sync");
            }
            let heard_at = world.now + Duration::from_micros(50);
            written.woken.iter().for_each(|id| world.wake_loop(node, id, heard_at));
            world.carry_out_for_edge(
                node,
                FIRST_LOOP,
                Vec::from_iter(written.next.map(Output::Log)),
            );
        });
    }

    /// Its bytes may reach the core long after they were read, so that checkpoints come in between.
    fn start_read(&mut self, node: NodeId, id: LoopId, read: Read) {
        reached("edge: a request waited for a read of the device");
        let slowest = if self.is_stormy && self.rng.random_bool(0.05) { 14 } else { 4 };
        let [before, after] =
            [(); 2].map(|()| Duration::from_micros(50 << self.rng.random_range(0..slowest)));
        let fails = self.is_stormy && self.rng.random_bool(0.02);
        let (process, delay) = (self.process(node), self.edge(node).disk_delay);
        self.after_in(process, before + delay, move |world| {
            let finished = if fails { read.fail(io::ErrorKind::Other.into()) } else { read.run() };
            world.after_in(process, after, move |world| {
                world.tell(node, id, |core| core.finish_read(finished));
            });
        });
    }

    fn start_job(&mut self, node: NodeId, id: LoopId, job: Job) {
        let is_in_turn = job.kind() == JobKind::Files;
        let usual = ms(1 << self.rng.random_range(0..if is_in_turn { 8 } else { 6 }));
        let delay = self.edge(node).disk_delay;
        let (now, mut takes) = (self.now, self.about(usual + delay));
        if let Some(running) = self.running(node).filter(|_| is_in_turn) {
            running.files_free_at = running.files_free_at.max(now) + takes;
            takes = running.files_free_at - now;
        }
        let process = self.process(node);
        self.after_in(process, takes, move |world| {
            let finished = tracing::info_span!("edge", %node).in_scope(|| job.run());
            world.after_in(process, Duration::from_micros(50), move |world| {
                world.tell(node, id, |core| core.finish(finished));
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
        self.tell_group(node, group, move |core| {
            core.queue_call(id, from, group, call);
            // A real loop may begin it before it takes other input, or only as the burst ends.
            if id.0.is_multiple_of(2) {
                core.begin_new_calls();
            }
        });
    }

    pub fn serve_node_call(&mut self, node: NodeId, call: &NodeCall, caller: &Caller<NodeStatus>) {
        let loops = self.running(node).map_or(0, |it| it.loops.len());
        let survey = Rc::new(RefCell::new(Survey::new(call, loops)));
        for id in 0..loops {
            let (survey, call, caller) = (survey.clone(), call.clone(), caller.clone());
            self.mail(node, id, move |world| {
                let part = world.with_loop(node, id, |core| core.node_call(call.clone()));
                let Some(status) = part.and_then(|it| survey.borrow_mut().add(it)) else { return };
                if let (NodeCall::WriteOff(groups), Some(running)) = (call, world.running(node)) {
                    let serves = |it: &Loop| groups.iter().any(|group| it.core.may_serve(*group));
                    let does_any = running.loops.iter().any(serves);
                    assert!(
                        !does_any,
                        "P3: node {node} confirmed a write-off while a loop served on"
                    );
                }
                world.answer(node, caller, status);
            });
        }
    }

    /// The term that a gateway on `node` would send along with a request.
    pub fn witness(&mut self, node: NodeId, group: GroupId) -> Option<Term> {
        Some(self.running(node)?.loops[FIRST_LOOP].core.local_groups().get(group)?.term)
    }

    /// Whether an edge that is stopping cleanly would exit now.
    pub fn has_handed_over(&mut self, node: NodeId) -> bool {
        let leads = |it: &Running| it.loops.iter().any(|its| its.core.is_leading());
        self.running(node).is_none_or(|it| it.callers.is_empty() && !leads(it))
    }

    /// How many calls the running edges have taken and not answered.
    pub fn unanswered_calls(&self) -> usize {
        self.edges.values().flat_map(|edge| &edge.running).map(|it| it.callers.len()).sum()
    }
}
