//! One loop: a core, those who wait for it, and its share of the node's sockets.
//!
//! It is one value, which one thread has at a time. So it can move to another between any two turns.

use super::callers::Callers;
use super::inputs::{Input, Request};
use super::mailroom::{Address, Mailroom};
use super::turn::{Outside, Time};
use super::ways::Ways;
use super::{lakes, sending};
use crate::{Core, Output};
use std::time::{Duration, Instant};
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_reactor::{Bell, Poller};
use tidewater_replication::LoopId;
use tokio::sync::oneshot;

/// How often a loop looks for callers who have stopped waiting, and trades facts with the node.
const REVIEW_EVERY: Duration = Duration::from_millis(50);
/// For the thread that writes the node's log lines to say why it stops.
const LAST_WORDS_TIME: Duration = Duration::from_millis(200);

pub struct Loop {
    pub id: LoopId,
    pub core: Core,
    pub ways: Ways,
    pub callers: Callers,
    address: Address,
    /// When the core needs a burst at the latest.
    due: Instant,
    /// Whether it has a reason to be fed, and whether it has been since its last burst ended.
    wants_feed: bool,
    is_in_burst: bool,
    next_review: Instant,
    /// If this turn has a review: when each front door had last looked, before the requests were collected.
    looks: Option<Vec<Instant>>,
    /// Who waits for this loop to lead no group and owe no answer.
    handed_over: Option<oneshot::Sender<()>>,
    /// These hold what one turn has taken in. They are empty between turns.
    requests: Vec<Request>,
    inputs: Vec<Input>,
}

impl Loop {
    /// `started` is the zero of the core's steady clock.
    pub fn new(core: Core, ways: Ways, address: Address, started: Instant) -> Self {
        Self {
            id: core.env.raft.loop_id(),
            callers: Callers::new(started),
            due: started,
            wants_feed: false,
            is_in_burst: false,
            next_review: started,
            looks: None,
            handed_over: None,
            requests: Vec::new(),
            inputs: Vec::new(),
            core,
            ways,
            address,
        }
    }

    pub fn has_rung(&self) -> bool {
        self.bells().any(Bell::has_rung)
    }

    fn bells(&self) -> impl Iterator<Item = &Bell> {
        [&self.address.inbox.bell, &self.address.requests.bell].into_iter().chain(self.ways.bells())
    }

    pub fn due(&self) -> Instant {
        self.ways.due().map_or(self.due, |due| due.min(self.due))
    }

    /// For the thread that has just got it.
    pub fn move_to(&mut self, poller: &Poller) {
        self.bells().for_each(|bell| poller.adopt(bell));
        self.ways.move_to(poller);
    }

    /// Says that all which its front door had read by then has been posted.
    pub fn note_look(&self, woke: Instant) {
        *self.address.looked_at.lock() = woke;
    }

    /// Takes the calls for this turn, and returns how many they are. Any that come later wait for the next.
    pub fn collect_requests(&mut self, woke: Instant, mailroom: &Mailroom) -> usize {
        self.wants_feed = self.address.requests.bell.answer()
            || self.address.inbox.bell.has_rung()
            || self.due <= woke;
        if self.wants_feed {
            self.looks = (woke >= self.next_review).then(|| mailroom.looks());
            self.address.requests.take(&mut self.requests);
        }
        self.requests.len()
    }

    pub fn collect_inputs(&mut self) {
        if self.address.inbox.bell.answer() {
            self.wants_feed = true;
            self.address.inbox.take(&mut self.inputs);
        }
    }

    /// Gives the core the time, and the inputs that have been collected.
    pub fn feed(&mut self, time: &Time, outside: &mut Outside) {
        if !std::mem::take(&mut self.wants_feed) {
            return;
        }
        self.is_in_burst = true;
        if self.looks.is_some() {
            self.core.set_lakes(lakes(&outside.net));
            self.core.set_jurisdictions(&outside.net.config().jurisdictions);
            self.core.set_cluster_time(outside.net.cluster_time());
        }
        self.core.set_boot_clock_ahead_by(time.boot_clock_ahead_by);
        self.core.tick(time.now);
        // Leases are renewed once it is known who has gone, and before anything lets a write commit.
        if let Some(looks) = self.looks.take() {
            self.take_requests();
            self.next_review = outside.started + time.now.steady + REVIEW_EVERY;
            self.callers.review(&mut self.core, &looks);
            outside.facts.show(&self.core);
        }
        self.take_inputs(&outside.poller);
        self.go_on(outside);
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// It must have been fed since they were collected.
    pub fn begin_calls(&mut self, outside: &mut Outside) {
        self.is_in_burst = true;
        self.take_requests();
        self.go_on(outside);
    }

    fn go_on(&mut self, outside: &mut Outside) {
        self.core.begin_new_calls();
        self.core.take_reads().for_each(|read| outside.reads.push(read));
    }

    /// Carries out what the core gives back.
    pub fn end_burst(&mut self, outside: &mut Outside) {
        if !std::mem::take(&mut self.is_in_burst) {
            return;
        }
        self.carry_out(outside);
        let is_done = |_: &mut _| self.callers.is_empty() && !self.core.is_leading();
        if let Some(done) = self.handed_over.take_if(is_done) {
            let _ = done.send(());
        }
        let due = outside.started + self.core.deadline();
        self.due = if self.callers.is_empty() { due } else { due.min(self.next_review) };
    }

    fn take_requests(&mut self) {
        for request in self.requests.drain(..) {
            match request {
                Request::Call(caller, from, (group, call)) => {
                    let (id, lease_ends) = self.callers.add(caller, self.core.env.now.steady);
                    self.core.start_lease(id, lease_ends);
                    if matches!(call, GroupCall::Sql { .. }) {
                        self.core.env.raft.note_call(group);
                    }
                    self.core.queue_call(id, from, group, call);
                }
                Request::Abandon(door) => self.callers.abandon(door),
            }
        }
    }

    fn take_inputs(&mut self, poller: &Poller) {
        for input in self.inputs.drain(..) {
            match input {
                Input::Raft(post) => self.core.raft_post(post),
                Input::Read(read) => {
                    self.core.env.raft.note_read();
                    self.core.finish_read(read);
                }
                Input::Finished(finished) => self.core.finish(finished),
                Input::Front(front) => self.ways.open_front(front, poller),
                Input::HandOver(done) => {
                    self.core.abdicate();
                    self.handed_over = Some(done);
                }
            }
        }
    }

    fn carry_out(&mut self, outside: &mut Outside) {
        let inbox = &self.address.inbox;
        for output in self.core.take_outputs() {
            match output {
                Output::Reply(id, reply) => {
                    let took = self.core.env.since(self.callers.came_at(id));
                    self.core.note_reply(&reply, took);
                    // Other calls, such as a listener's, may wait on purpose.
                    if matches!(reply, Ok(GroupReply::Sql(_))) {
                        outside.meter.note_answer(took);
                    }
                    if let Some((door, reply)) = self.callers.reply(&mut self.core, id, reply) {
                        outside.mailroom.reply(door, reply);
                    }
                }
                Output::Raft(to, batch) => {
                    sending::send_batch((&outside.net, outside.lane), &mut self.core, to, &batch);
                }
                Output::Peer(to, message) => {
                    sending::send_message(&outside.net, inbox, &mut self.core, to, &message);
                }
                Output::Ship(id, to, shipment) => {
                    outside.shipping.add(&outside.net, inbox, id, to, shipment);
                }
                Output::Read(read) => outside.reads.push(read),
                Output::Log(writing) => outside.writing = Some(writing),
                Output::Job(job) => outside.jobs.run(job, inbox),
                Output::Stop(error) => stop_the_node(&error),
            }
        }
    }
}

fn stop_the_node(error: &std::io::Error) -> ! {
    tracing::error!(%error, "this node can't use its files, so it stops: its peers carry on");
    std::thread::sleep(LAST_WORDS_TIME);
    std::process::exit(1);
}
