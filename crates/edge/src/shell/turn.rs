//! The loop: one thread that owns the core, and runs whatever has arrived to its end.
//!
//! Each turn reads all that has come, feeds it to the core as one burst, and sends what the core gives
//! back. Nothing here waits, but for the sleep between turns.

use super::callers::{Caller, Callers};
use super::effort::Effort;
use super::jobs::Jobs;
use super::reads::Reads;
use super::shipping::Shipping;
use super::{Facts, Inbox, Input, STALL, lakes, sending};
use crate::{Core, Output};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::home::{GroupCall, NodeStatus};
use tidewater_model::{GroupId, NodeId, Timestamp};
use tidewater_net::{Incoming, Links, Net, Service, boot_clock};
use tidewater_reactor::{Front, FrontCall, HomeCall, Mailbox, Outcome, Owner, Poller};
use tidewater_replication::{Now, RealDisk};
use tidewater_threads::STACK_BYTES;
use tidewater_threads::workers::{self, Priority};
use tokio::sync::oneshot;

const SERVICES: [Service; 5] =
    [Service::Group, Service::Node, Service::Raft, Service::Edge, Service::Copy];
/// How many inputs from other threads one turn takes.
const TURN_INPUTS: usize = 1024;
/// How often the loop looks for callers who have stopped waiting, and trades facts with the node.
const REVIEW_EVERY: Duration = Duration::from_millis(50);
/// A call of this size is decoded on a worker.
const LARGE_CALL_BYTES: usize = 1 << 20;
/// For the thread that writes the node's log lines to say why it stops.
const LAST_WORDS_TIME: Duration = Duration::from_millis(200);

pub struct Loop {
    core: Core,
    /// The zero of the core's steady clock.
    started: Instant,
    poller: Poller,
    net: Net,
    inbox: Inbox,
    mailbox: Mailbox<Input>,
    links: Links,
    front: Option<Box<dyn Front>>,
    reads: Reads,
    jobs: Jobs,
    callers: Callers,
    facts: Facts,
    effort: Effort,
    next_review: Instant,
    /// Who waits for this node to lead no group and owe no answer.
    handed_over: Option<oneshot::Sender<()>>,
    has_ended: bool,
    /// These hold what one turn has taken in. They are empty between turns.
    inputs: Vec<Input>,
    incoming: Vec<Incoming>,
    front_calls: Vec<FrontCall>,
}

impl Loop {
    /// Starts its thread, which may spawn tasks on the caller's runtime.
    pub fn start(
        (core, started): (Core, Instant),
        disk: Arc<RealDisk>,
        poller: Poller,
        net: Net,
        facts: Facts,
    ) -> io::Result<Inbox> {
        let (inbox, mailbox) = poller.bell().mailbox();
        let this = Self {
            links: Links::new(&net, &poller, &SERVICES)?,
            front: None,
            reads: Reads::new(disk, &poller)?,
            jobs: Jobs::start(inbox.clone())?,
            callers: Callers::new(started),
            effort: Effort::default(),
            next_review: started,
            handed_over: None,
            has_ended: false,
            inputs: Vec::new(),
            incoming: Vec::new(),
            front_calls: Vec::new(),
            inbox: inbox.clone(),
            core,
            started,
            poller,
            net,
            mailbox,
            facts,
        };
        let runtime = tokio::runtime::Handle::current();
        let run = move || {
            let _entered = runtime.enter();
            // A panic has broken an invariant, which stops the node before it spreads.
            let run = || tidewater_engine::with_full_depth(|| this.run());
            catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| std::process::abort());
        };
        std::thread::Builder::new().name("loop".into()).stack_size(STACK_BYTES).spawn(run)?;
        Ok(inbox)
    }

    fn run(mut self) {
        let (mut due, mut ended) = (Instant::now(), Instant::now());
        while !self.has_ended {
            self.wait(due.saturating_duration_since(ended));
            let woke = Instant::now();
            let late = woke.saturating_duration_since(due.max(ended));
            self.take_in(woke);
            let now = self.tick();
            self.feed(now);
            self.carry_out();
            due = self.flush(now);
            ended = Instant::now();
            if late + (ended - woke) > STALL {
                metrics::counter!("tidewater_edge_stalls_total").increment(1);
                tracing::debug!(?late, took = ?ended - woke, "the loop stalled");
            }
        }
    }

    fn wait(&mut self, longest: Duration) {
        for ready in self.poller.wait(longest).expect("the poller is valid") {
            match ready.owner {
                Owner::Front => self.front.iter_mut().for_each(|front| front.note(ready)),
                Owner::Links => self.links.note(ready),
                Owner::Disk => {}
            }
        }
    }

    fn take_in(&mut self, now: Instant) {
        self.inputs.extend(std::iter::from_fn(|| self.mailbox.take()).take(TURN_INPUTS));
        if self.inputs.len() == TURN_INPUTS {
            self.poller.bell().ring();
        }
        self.links.receive(now, &mut self.incoming);
        if let Some(front) = &mut self.front {
            front.take_in(now, &mut self.front_calls);
        }
    }

    /// The clock is read after the turn's calls, so that no commit time is before its request.
    fn tick(&mut self) -> Instant {
        let now = Instant::now();
        let steady = now - self.started;
        if now >= self.next_review {
            self.core.set_lakes(lakes(&self.net));
            self.core.set_cluster_time(self.net.cluster_time());
        }
        self.core.set_boot_clock_ahead_by(boot_clock().saturating_sub(steady));
        self.core.tick(Now { steady, wall: Timestamp::now() });
        now
    }

    fn feed(&mut self, now: Instant) {
        self.drain(|it| &mut it.front_calls, Self::take_front_call);
        for (ticket, outcome) in self.links.take_outcomes() {
            self.front.as_mut().expect("it has made the call").answer(ticket, outcome);
        }
        // Leases are renewed once it is known who has gone, and before anything lets a write commit.
        if now >= self.next_review {
            self.next_review = now + REVIEW_EVERY;
            self.callers.review(&mut self.core, now - self.started);
            self.facts.show(&self.core);
        }
        self.drain(|it| &mut it.inputs, Self::take_input);
        self.drain(|it| &mut it.incoming, Self::take_incoming);
        while let Some(read) = self.reads.take() {
            self.core.finish_read(read);
        }
        if self.effort.has_been_busy(now, self.callers.len()) {
            self.core.note_busy();
        }
    }

    /// Empties one of the turn's lists, and keeps its memory.
    fn drain<T>(&mut self, list: impl Fn(&mut Self) -> &mut Vec<T>, take: impl Fn(&mut Self, T)) {
        let mut items = std::mem::take(list(self));
        items.drain(..).for_each(|item| take(self, item));
        *list(self) = items;
    }

    fn take_input(&mut self, input: Input) {
        match input {
            Input::Call(from, call, responder) => self.call(Caller::Net(responder), from, *call),
            Input::Finished(finished) => self.core.finish(finished),
            Input::Front(front) => {
                self.front = Some(front);
                // It may have rung before it was here.
                self.poller.bell().ring();
            }
            Input::HandOver(done) => {
                self.core.abdicate();
                self.handed_over = Some(done);
            }
            Input::End => self.has_ended = true,
        }
    }

    fn take_incoming(&mut self, message: Incoming) {
        let (from, core) = (message.from, &mut self.core);
        match message.service {
            Service::Group if message.body.len() >= LARGE_CALL_BYTES => {
                let inbox = self.inbox.clone();
                workers::spawn(Priority::Client, move || match message.decode() {
                    Some(call) => inbox.send(Input::Call(from, Box::new(call), message.responder)),
                    None => message.responder.refuse(),
                });
            }
            Service::Group => match message.decode() {
                Some(call) => self.call(Caller::Net(message.responder), from, call),
                None => message.responder.refuse(),
            },
            Service::Node => {
                let Some(call) = message.decode() else { return };
                let status = core.node_call(call);
                if status.granted_lease.is_some() {
                    self.facts.show(core);
                }
                message.reply(&tidewater_model::Result::<NodeStatus>::Ok(status));
            }
            Service::Raft => message.bytes().into_iter().for_each(|it| core.raft_message(from, it)),
            _ => message.decode().into_iter().for_each(|it| core.peer_message(from, it)),
        }
    }

    fn take_front_call(&mut self, call: FrontCall) {
        match call {
            FrontCall::Call(HomeCall { ticket, leader, group, call })
                if leader == self.net.me() =>
            {
                self.call(Caller::Front(ticket), leader, (group, call));
            }
            FrontCall::Call(mut call) => {
                if let GroupCall::Sql { witness, .. } = &mut call.call {
                    *witness = self.core.env.raft.witness(call.group);
                }
                self.links.forward(&call, self.started + self.core.env.now.steady);
            }
            FrontCall::Abandon(ticket) => {
                if !self.links.abandon(ticket) {
                    self.callers.abandon(ticket);
                }
            }
        }
    }

    fn call(&mut self, caller: Caller, from: NodeId, (group, call): (GroupId, GroupCall)) {
        let (id, lease_ends) = self.callers.add(caller, self.core.env.now.steady);
        self.core.start_lease(id, lease_ends);
        self.core.queue_call(id, from, group, call);
    }

    fn carry_out(&mut self) {
        let mut shipping = Shipping::default();
        for output in self.core.take_outputs() {
            match output {
                Output::Reply(id, reply) => {
                    if let Some((ticket, reply)) = self.callers.reply(&mut self.core, id, reply) {
                        let front = self.front.as_mut().expect("it has made the call");
                        front.answer(ticket, Outcome::Answered(reply));
                    }
                }
                Output::Raft(to, batch) => {
                    sending::send_batch(&self.net, &mut self.core, to, &batch);
                }
                Output::Peer(to, message) => {
                    sending::send_message(&self.net, &self.inbox, &mut self.core, to, &message);
                }
                Output::Ship(id, to, shipment) => {
                    shipping.add(&self.net, &self.inbox, id, to, shipment);
                }
                Output::Read(read) => self.reads.push(read),
                Output::Job(job) => self.jobs.run(job),
                Output::Stop(error) => {
                    tracing::error!(%error, "this node can't use its files, so it stops: its peers carry on");
                    std::thread::sleep(LAST_WORDS_TIME);
                    std::process::exit(1);
                }
            }
        }
        shipping.flush(&self.net, &self.inbox);
    }

    /// The links go first, so that followers start early. Returns when the next turn is due at the latest.
    fn flush(&mut self, now: Instant) -> Instant {
        let links = self.links.flush(now);
        self.reads.submit();
        let front = self.front.as_mut().and_then(|front| front.flush(now));
        let is_done = |_: &mut _| self.callers.is_empty() && !self.core.is_leading();
        if let Some(done) = self.handed_over.take_if(is_done) {
            let _ = done.send(());
        }
        let review = Some(self.next_review).filter(|_| !self.callers.is_empty());
        let core = self.started + self.core.deadline();
        [front, review].into_iter().flatten().fold(core.min(links), Instant::min)
    }
}
