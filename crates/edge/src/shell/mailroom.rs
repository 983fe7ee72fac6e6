//! Carries calls, messages and replies from the loop that has read or made them to the loop that needs them.
//!
//! There is one way, whether or not the two share a thread: a thread gathers what it has for each loop, and
//! puts that in the loop's tray in one step. So what one sender sends keeps its order while loops move.

use super::Facts;
use super::callers::{Caller, Door};
use super::inputs::{Inbox, Input, Request, Tray};
use crate::{Core, PeerMessage, Reply, Survey};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Instant;
use tidewater_model::home::{GroupCall, NodeCall, NodeStatus};
use tidewater_model::{GroupId, NodeId};
use tidewater_net::{Incoming, Service};
use tidewater_reactor::{Poller, Ticket};
use tidewater_replication::{Deal, LoopId};
use tidewater_threads::workers::{self, Priority};

/// A loop that has this many calls or inputs waiting is stuck. It gets no more from sockets meanwhile.
const FULL_TRAY: usize = 1 << 15;
/// A call of this size is decoded on a worker.
const LARGE_CALL_BYTES: usize = 1 << 20;

/// The ways to one loop, wherever it runs.
#[derive(Clone)]
pub struct Address {
    pub inbox: Inbox,
    pub requests: Tray<Request>,
    /// For its front door, which bounds them.
    pub replies: Tray<(Ticket, Reply)>,
    /// When its front door last looked at its clients. What it then abandoned is in the loops' trays.
    pub looked_at: Arc<Mutex<Instant>>,
}

impl Address {
    pub fn new(poller: &Poller) -> Self {
        Self {
            inbox: Tray::new(poller.new_bell()),
            requests: Tray::new(poller.new_bell()),
            replies: Tray::new(poller.new_bell()),
            looked_at: Arc::new(Mutex::new(Instant::now())),
        }
    }
}

/// One thread's.
pub struct Mailroom {
    deal: Deal,
    addresses: Arc<[Address]>,
    gathered: Vec<Gathered>,
    facts: Facts,
}

#[derive(Default)]
struct Gathered {
    inputs: Vec<Input>,
    requests: Vec<Request>,
    replies: Vec<(Ticket, Reply)>,
    was_full: bool,
}

impl Gathered {
    fn has_room(&mut self, at: &Address) -> bool {
        self.was_full = self.was_full && at.inbox.len().max(at.requests.len()) >= FULL_TRAY;
        !self.was_full
    }
}

impl Mailroom {
    pub fn new(deal: Deal, addresses: Arc<[Address]>, facts: Facts) -> Self {
        let gathered = addresses.iter().map(|_| Gathered::default()).collect();
        Self { deal, addresses, gathered, facts }
    }

    /// [`Address::looked_at`] of each loop.
    pub fn looks(&self) -> Vec<Instant> {
        self.addresses.iter().map(|it| *it.looked_at.lock()).collect()
    }

    /// Sends all that has gathered.
    pub fn post(&mut self) {
        for (it, address) in self.gathered.iter_mut().zip(&*self.addresses) {
            if !it.inputs.is_empty() {
                it.was_full |= address.inbox.send_all(&mut it.inputs) >= FULL_TRAY;
            }
            if !it.requests.is_empty() {
                it.was_full |= address.requests.send_all(&mut it.requests) >= FULL_TRAY;
            }
            if !it.replies.is_empty() {
                address.replies.send_all(&mut it.replies);
            }
        }
    }

    /// What is gathering for a loop, unless that is stuck.
    fn with_room(&mut self, id: LoopId) -> Option<&mut Gathered> {
        let gathered = &mut self.gathered[id];
        gathered.has_room(&self.addresses[id]).then_some(gathered)
    }

    /// For what the group's loop has asked for, and so can't be dropped.
    pub fn send_back(&mut self, group: GroupId, input: Input) {
        self.gathered[self.deal.loop_of(group)].inputs.push(input);
    }

    /// Gives the caller back if no loop has seen the call.
    pub fn call(
        &mut self,
        caller: Caller,
        from: NodeId,
        call: (GroupId, GroupCall),
    ) -> Option<Caller> {
        let id = self.deal.loop_of(call.0);
        let Some(gathered) = self.with_room(id) else { return Some(caller) };
        gathered.requests.push(Request::Call(caller, from, call));
        None
    }

    pub fn abandon(&mut self, door: Door) {
        self.gathered.iter_mut().for_each(|it| it.requests.push(Request::Abandon(door)));
    }

    pub fn reply(&mut self, Door { loop_id, ticket }: Door, reply: Reply) {
        self.gathered[loop_id].replies.push((ticket, reply));
    }

    /// Takes what another node, or a task of this one, has sent.
    pub fn sort(&mut self, message: Incoming) {
        let from = message.from;
        match message.service {
            Service::Group if message.body.len() >= LARGE_CALL_BYTES => {
                let mut apart =
                    Self::new(self.deal.clone(), self.addresses.clone(), self.facts.clone());
                workers::spawn(Priority::Client, move || {
                    apart.sort_call(message);
                    apart.post();
                });
            }
            Service::Group => self.sort_call(message),
            Service::Node => self.ask_all(message),
            Service::Raft => {
                let Some(batch) = message.bytes() else { return };
                self.deal.sort(from, &batch, |post| {
                    let (it, to) = (&mut self.gathered[post.to], &self.addresses[post.to]);
                    if it.has_room(to) {
                        it.inputs.push(Input::Raft(post));
                    }
                });
            }
            _ => {
                let Some(message) = message.decode::<PeerMessage>() else { return };
                let id = self.deal.loop_of(message.group);
                if let Some(gathered) = self.with_room(id) {
                    gathered.inputs.push(Input::for_core(move |it| it.peer_message(from, message)));
                }
            }
        }
    }

    fn sort_call(&mut self, message: Incoming) {
        let Some(call) = message.decode() else { return message.responder.refuse() };
        if let Some(Caller::Net(it)) = self.call(Caller::Net(message.responder), message.from, call)
        {
            it.refuse();
        }
    }

    fn ask_all(&mut self, message: Incoming) {
        let Some(call) = message.decode::<NodeCall>() else { return };
        let loops = self.addresses.len();
        if (0..loops).any(|id| self.with_room(id).is_none()) {
            return message.responder.refuse();
        }
        let asking = Arc::new(Mutex::new((Survey::new(&call, loops), Some(message.responder))));
        for gathered in &mut self.gathered {
            let (call, asking, facts) = (call.clone(), asking.clone(), self.facts.clone());
            gathered.inputs.push(Input::for_core(move |core: &mut Core| {
                let part = core.node_call(call);
                if part.granted_lease.is_some() {
                    facts.show(core);
                }
                let (survey, responder) = &mut *asking.lock();
                if let Some(status) = survey.add(part) {
                    let responder = responder.take().expect("a survey has one answer");
                    responder.reply(&tidewater_model::Result::<NodeStatus>::Ok(status));
                }
            }));
        }
    }
}
