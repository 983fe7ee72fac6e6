//! One serving thread's task. Whatever has arrived on the thread is fed to the core as one burst.
//!
//! A call is answered on the thread that took it. The first thread also brings the core its peers'
//! messages, the ends of its syncs and the passing of time.

use super::effort::Effort;
use super::fair_queue::FairQueue;
use super::{AfterLock, FULL_LOAD, Input, Node, STALL, State, lakes, syncs};
use crate::leader::count_shed;
use crate::{CallId, Core, Reply};
use parking_lot::MutexGuard;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::follow::Follow;
use tidewater_model::home::{GroupCall, GroupReply, NodeStatus, Refusal};
use tidewater_model::{DbId, GroupId, NodeId};
use tidewater_net::{Incoming, LARGE_REPLY_BYTES, Responder, Service};
use tidewater_threads::workers::{self, Priority};
use tokio::sync::mpsc;
use tokio::time::Instant;

/// How many calls one burst takes. Raft's messages and the sockets are served between bursts, and a
/// write needs about ten bursts, so this sets how long a light database waits on a full thread.
const BURST_CALLS: usize = 48;
const BURST_MESSAGES: usize = 256;
/// How often a thread looks for callers who have stopped waiting.
const COUNT_CALLERS_EVERY: Duration = Duration::from_millis(50);
/// On beats, requests bring bursts often enough, and the timer is set no closer than this.
const SOONEST_ALARM_ON_BEATS: Duration = Duration::from_millis(10);
/// A call of this size is decoded on a worker.
const LARGE_CALL_BYTES: usize = 1 << 20;
const NEVER: Duration = Duration::from_secs(3600);

type Call = (CallId, NodeId, GroupId, GroupCall);

pub struct Server {
    node: Arc<Node>,
    index: usize,
    callers: FxHashMap<CallId, Responder>,
    /// Those of them that the core has been told are gone.
    gone: FxHashSet<CallId>,
    calls_taken: u64,
    callers_counted: Instant,
    /// What the next burst takes.
    inputs: Vec<Input>,
    messages: Vec<Incoming>,
    calls: Vec<Call>,
    /// The calls that wait for a later burst.
    queue: FairQueue<Call>,
    /// When the leases of those in `calls` end.
    leases: Vec<(CallId, Duration)>,
    /// What the last burst gave.
    after_lock: AfterLock,
    effort: Effort,
}

impl Server {
    pub fn new(node: Arc<Node>, index: usize) -> Self {
        let (callers, gone, inputs, messages, calls, leases, after_lock) = Default::default();
        let callers_counted = node.started;
        Self {
            node,
            index,
            callers,
            gone,
            calls_taken: 0,
            callers_counted,
            inputs,
            messages,
            calls,
            queue: FairQueue::new(),
            leases,
            after_lock,
            effort: Effort::at(Instant::now()),
        }
    }

    pub async fn run(
        mut self,
        mut calls: mpsc::Receiver<Incoming>,
        peers: Option<mpsc::Receiver<Incoming>>,
        mut inputs: mpsc::UnboundedReceiver<Input>,
    ) {
        let mut peers = peers.unwrap_or_else(|| mpsc::channel(1).1);
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            tokio::select! {
                biased;
                Some(input) = inputs.recv() => self.take_input(input),
                Some(message) = peers.recv(), if self.index == 0 => self.messages.push(message),
                Some(call) = calls.recv() => self.take_call(call),
                () = &mut timer => {}
                () = std::future::ready(()), if !self.queue.is_empty() => {}
            }
            // Each burst draws the core's state from another thread's cache, so all that has come joins it.
            if self.node.threads.awake() > 1 && self.queue.is_empty() {
                tokio::task::yield_now().await;
            }
            std::iter::from_fn(|| inputs.try_recv().ok())
                .take(4 * BURST_MESSAGES)
                .for_each(|it| self.take_input(it));
            self.messages.extend(std::iter::from_fn(|| peers.try_recv().ok()).take(BURST_MESSAGES));
            let arrived = calls.len();
            std::iter::from_fn(|| calls.try_recv().ok())
                .take(arrived)
                .for_each(|it| self.take_call(it));
            self.choose_calls();
            let taken = self.messages.len() + self.calls.len();
            if self.index == 0 || taken > 0 || !self.inputs.is_empty() || timer.is_elapsed() {
                let deadline = self.run_burst(timer.deadline());
                // Moving a timer costs more than waking early now and then.
                if timer.is_elapsed() || deadline < timer.deadline() {
                    timer.as_mut().reset(deadline);
                }
            }
            if taken >= BURST_MESSAGES || !self.queue.is_empty() {
                tokio::task::yield_now().await;
            }
        }
    }

    fn take_input(&mut self, input: Input) {
        match input {
            Input::Reply(id, reply) => self.reply(id, reply),
            Input::Call(from, call, responder) => self.add_call(from, *call, responder),
            other => self.inputs.push(other),
        }
    }

    fn take_call(&mut self, message: Incoming) {
        if message.service != Service::Group {
            return self.messages.push(message);
        }
        if message.body.len() >= LARGE_CALL_BYTES {
            let inbox = self.node.inboxes[self.index].clone();
            return workers::spawn(Priority::Client, move || match message.decode() {
                Some(call) => {
                    drop(inbox.send(Input::Call(message.from, Box::new(call), message.responder)))
                }
                None => message.responder.refuse(),
            });
        }
        let Some(call) = message.decode() else { return message.responder.refuse() };
        self.add_call(message.from, call, message.responder);
    }

    fn add_call(
        &mut self,
        from: NodeId,
        (group, call): (GroupId, GroupCall),
        responder: Responder,
    ) {
        self.calls_taken += 1;
        let id = CallId(self.calls_taken * self.node.inboxes.len() as u64 + self.index as u64);
        self.callers.insert(id, responder);
        self.calls.push((id, from, group, call));
    }

    /// Leaves one burst in `calls`. The rest wait in the queue.
    fn choose_calls(&mut self) {
        if self.queue.is_empty() && self.calls.len() <= BURST_CALLS {
            return;
        }
        let now = self.node.started.elapsed();
        for (id, ..) in self.queue.sweep(now) {
            self.reply(id, Err(Refusal::Failed(count_shed())));
        }
        self.calls.drain(..).for_each(|call| self.queue.push(charged_to(&call.3), call, now));
        self.calls.extend(std::iter::from_fn(|| self.queue.pop()).take(BURST_CALLS));
    }

    /// Returns when the next burst is due.
    fn run_burst(&mut self, due: Instant) -> Instant {
        let (node, began) = (self.node.clone(), Instant::now());
        let (gone, leases) = self.count_callers(began);
        self.read_leases();
        let mut state = node.lock();
        syncs::space_if_busy(&node, &mut state);
        state.unanswered_calls += self.calls.len();
        if self.effort.has_been_busy(began, state.unanswered_calls)
            || node.threads.cpu(self.index) >= FULL_LOAD
        {
            state.core.note_busy();
        }
        if self.index == 0 && began >= due {
            state.core.set_lakes(lakes(&node.net));
            state.core.set_cluster_time(node.net.cluster_time());
        }
        leases.into_iter().for_each(|(id, ends)| state.core.renew_lease(id, ends));
        self.inputs.drain(..).for_each(|input| feed_input(&mut state, input));
        self.messages.drain(..).for_each(|message| feed_message(&mut state.core, message));
        let mut state = self.run_calls(&node, state);
        gone.into_iter().for_each(|id| state.core.caller_left(id));
        self.end_burst(&mut state, began - node.started);
        let alarm = state.alarm;
        drop(state);
        self.hand_out();

        let (late, took) = (began.saturating_duration_since(due), began.elapsed());
        if late + took > STALL {
            metrics::counter!("tidewater_edge_stalls_total").increment(1);
            tracing::debug!(thread = self.index, ?late, ?took, "a serving thread stalled");
        }
        match (self.index, self.callers.is_empty()) {
            (0, _) => node.started + alarm,
            (_, false) => began + COUNT_CALLERS_EVERY,
            (_, true) => began + NEVER,
        }
    }

    /// While several threads serve, the SQL runs outside the lock.
    fn run_calls<'a>(
        &mut self,
        node: &'a Node,
        mut state: MutexGuard<'a, State>,
    ) -> MutexGuard<'a, State> {
        if node.threads.awake() == 1 {
            state.core.warm(self.calls.iter().map(|(_, _, group, call)| (*group, call)));
            self.feed_calls(&mut state.core);
        } else if let Some(job) = state.core.lend(|core| self.feed_calls(core)) {
            drop(state);
            let finished = job.run();
            state = node.lock();
            state.core.finish(finished);
        }
        state
    }

    /// The first thread ends the others' bursts too. So their writes share an entry and their reads a
    /// confirmation, and Raft's state stays in one core's cache.
    fn end_burst(&mut self, state: &mut State, began: Duration) {
        if self.index > 0 {
            self.after_lock.wakes_first_thread = !std::mem::take(&mut state.alarm).is_zero();
            let outputs = state.core.take_ready_outputs();
            return self.node.carry_out(state, outputs, &mut self.after_lock);
        }
        let outputs = state.core.take_outputs();
        self.node.carry_out(state, outputs, &mut self.after_lock);
        state.syncs.is_unreported = false;
        state.alarm = state.core.deadline();
        if self.node.threads.pace().is_on_beats() && state.alarm > self.node.started.elapsed() {
            state.alarm = state.alarm.max(began + SOONEST_ALARM_ON_BEATS);
        }
    }

    fn read_leases(&mut self) {
        let sql = self.calls.iter().filter(|(.., call)| matches!(call, GroupCall::Sql { .. }));
        let ends = |id| lease_ends(&self.node, &self.callers[id]).unwrap_or_default();
        self.leases.extend(sql.map(|(id, ..)| (*id, ends(id))));
    }

    fn feed_calls(&mut self, core: &mut Core) {
        self.leases.drain(..).for_each(|(id, ends)| core.start_lease(id, ends));
        self.calls.drain(..).for_each(|(id, from, to, call)| core.group_call(id, from, to, call));
    }

    /// Now and then, lists the calls whose callers have gone, and when the others' leases end.
    fn count_callers(&mut self, now: Instant) -> (Vec<CallId>, Vec<(CallId, Duration)>) {
        let (mut gone, mut leases) = (Vec::new(), Vec::new());
        if now >= self.callers_counted + COUNT_CALLERS_EVERY {
            self.callers_counted = now;
            for (id, caller) in &self.callers {
                match lease_ends(&self.node, caller) {
                    Some(ends) => leases.push((*id, ends)),
                    None if caller.is_abandoned() && self.gone.insert(*id) => gone.push(*id),
                    None => {}
                }
            }
        }
        (gone, leases)
    }

    fn hand_out(&mut self) {
        if std::mem::take(&mut self.after_lock.wakes_first_thread) {
            self.node.wake();
        }
        let inbox = &self.node.inboxes[self.index];
        self.after_lock.jobs.drain(..).for_each(|job| self.node.jobs.run(job, inbox));
        let mut replies = std::mem::take(&mut self.after_lock.replies);
        for (id, reply) in replies.drain(..) {
            match id.0 as usize % self.node.inboxes.len() {
                taker if taker == self.index => self.reply(id, reply),
                taker => drop(self.node.inboxes[taker].send(Input::Reply(id, reply))),
            }
        }
        self.after_lock.replies = replies;
    }

    fn reply(&mut self, id: CallId, reply: Reply) {
        let caller = self.callers.remove(&id).expect("a call has one reply");
        let was_gone = !self.gone.is_empty() && self.gone.remove(&id);
        if was_gone || crate::callers::open_transaction(&reply).is_some() && caller.is_abandoned() {
            self.node.state.lock().core.reply_unheard(id, &reply);
            self.node.wake();
        }
        match &reply {
            Ok(GroupReply::Sql(sql)) if sql.bytes() >= LARGE_REPLY_BYTES => {
                workers::spawn(Priority::Client, move || caller.reply(&reply));
            }
            Ok(GroupReply::Followed(page)) if page.bytes() >= LARGE_REPLY_BYTES => {
                workers::spawn(Priority::Client, move || caller.reply(&reply));
            }
            _ => caller.hand_over(reply),
        }
    }
}

fn lease_ends(node: &Node, caller: &Responder) -> Option<Duration> {
    Some(caller.lease_ends()?.saturating_duration_since(node.started.into()))
}

/// An open transaction is not made to wait, since it may hold the lock that others need.
fn charged_to(call: &GroupCall) -> Option<DbId> {
    match call {
        GroupCall::Sql { db, request, .. } if request.session.transaction.is_none() => Some(*db),
        GroupCall::Follow(Follow::Stand { db, .. } | Follow::Read { db, .. }) => Some(*db),
        _ => None,
    }
}

fn feed_input(state: &mut State, input: Input) {
    match input {
        Input::Finished(finished) => state.core.finish(finished),
        Input::Read(finished) => state.core.finish_read(finished),
        Input::Receipt(id, receipt) => state.core.receipt(id, receipt),
        Input::LakeIsBusy(id) => state.core.lake_is_busy(id),
        Input::PeerIsBacklogged(node) => state.core.env.raft.peer_is_backlogged(node),
        Input::Carried(load) => state.core.note_carried(load),
        Input::PeerStopped(node) => state.core.peer_stopped(node),
        Input::HandOver(done) => {
            state.core.abdicate();
            state.handed_over = Some(done);
        }
        Input::Reply(..) | Input::Call(..) | Input::Wake => {}
    }
}

fn feed_message(core: &mut Core, message: Incoming) {
    let from = message.from;
    match message.service {
        Service::Node => {
            if let Some(call) = message.decode() {
                message.reply(&tidewater_model::Result::<NodeStatus>::Ok(core.node_call(call)));
            }
        }
        Service::Raft => message.decode().into_iter().for_each(|it| core.raft_message(from, it)),
        _ => message.decode().into_iter().for_each(|it| core.peer_message(from, it)),
    }
}
