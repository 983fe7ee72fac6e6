//! An edge's connections to other edges, as its loops drive them.
//!
//! A task dials or accepts each, and hands it over once its ends have greeted each other. From then on one
//! loop reads and writes its socket, so a Raft batch or a forwarded call meets no task, timer or other thread.
//! It is still the one [`Connection`](crate::connection::Connection) of its kind to that peer. So other threads
//! can send on it, and silence, leases, parcels and parting mean the same whoever moves the bytes.

mod forwarding;
mod lanes;
mod link;
mod port;

pub use lanes::Lane;
pub(crate) use lanes::Ports;
pub(crate) use link::Handover;
pub(crate) use port::{LoopWaiter, Port};

use crate::intake::READ_BYTES;
use crate::upkeep::TICK;
use crate::{Incoming, Net, Service, Sink};
use forwarding::Forwarded;
use link::Link;
use port::Post;
use rustc_hash::FxHashMap;
use slab::Slab;
use std::{sync::Arc, time::Instant};
use tidewater_reactor::{Bell, Outcome, Ready, Sockets, Ticket};

pub struct Links {
    net: Net,
    port: Arc<Port>,
    sockets: Sockets,
    links: Slab<Link>,
    /// The links that may have something to read or to deliver.
    to_read: Vec<usize>,
    /// Those that may have something to write, or have been closed.
    to_write: Vec<usize>,
    /// What was last taken from the port. It is kept for its buffers.
    post: Post,
    forwarded: FxHashMap<Ticket, Forwarded>,
    outcomes: Vec<(Ticket, Outcome)>,
    /// When a link that is being read next needs a turn.
    read_at: Option<Instant>,
    tick_at: Instant,
    scratch: Vec<u8>,
    sending: Vec<u8>,
}

impl Links {
    /// Gives one for each loop. Together they take all the messages and calls of `services` from now on,
    /// whatever connection brings them.
    pub fn open(net: &Net, loops: Vec<(Sockets, Bell)>, services: &[Service]) -> Vec<Self> {
        let all = Vec::from_iter(loops.into_iter().map(|parts| Self::new(net, parts)));
        let ports = Ports(all.iter().map(|links| links.port.clone()).collect());
        net.0.services.write().extend(services.iter().map(|it| (*it, Sink::Loops(ports.clone()))));
        net.0.ports.send_replace(Some(ports));
        all
    }

    fn new(net: &Net, (sockets, bell): (Sockets, Bell)) -> Self {
        Self {
            net: net.clone(),
            port: Arc::new(Port::new(bell)),
            sockets,
            links: Slab::new(),
            to_read: Vec::new(),
            to_write: Vec::new(),
            post: Post::default(),
            forwarded: FxHashMap::default(),
            outcomes: Vec::new(),
            read_at: None,
            tick_at: Instant::now(),
            scratch: vec![0; READ_BYTES],
            sending: Vec::new(),
        }
    }

    /// Has these watch its connections from now on, as its loop has moved to another thread.
    pub fn move_to(&mut self, sockets: Sockets) {
        let from = std::mem::replace(&mut self.sockets, sockets);
        let wires = self.links.iter_mut().map(|(slot, link)| (slot, &mut link.wire));
        let failed = wires.filter_map(|(slot, wire)| wire.move_between(&from, &self.sockets, slot));
        Vec::from_iter(failed).into_iter().for_each(|ready| self.note(ready));
    }

    pub fn note(&mut self, ready: Ready) {
        let Some(link) = self.links.get_mut(ready.slot) else { return };
        link.wire.note(ready);
        if (ready.is_readable || ready.has_ended) && !self.to_read.contains(&ready.slot) {
            self.to_read.push(ready.slot);
        }
        if !link.wire.is_flushed() {
            self.to_write.push(ready.slot);
        }
    }

    /// Begins a turn, and adds to `arrived` what has come for the loop's services. Whatever is sent
    /// from now until [`Links::flush`] wakes nobody, and leaves in one system call for each peer.
    pub fn receive(&mut self, now: Instant, arrived: &mut Vec<Incoming>) {
        for handover in self.port.begin_turn() {
            self.adopt(handover);
        }
        self.read_at = None;
        self.to_read.retain(|slot| {
            let link = self.links.get_mut(*slot);
            let again_at = link.and_then(|it| it.read(&self.net, &mut self.scratch, now));
            self.read_at = self.read_at.into_iter().chain(again_at).min();
            again_at.is_some()
        });
        // After the reads, so that a pause of this loop isn't blamed on its peers.
        if now >= self.tick_at {
            self.tick_at = now + TICK;
            for (_, link) in &self.links {
                link.connection().tick();
                self.net.pass_on_silence(link.connection());
            }
            self.hand_on_overdue(now);
        }
        self.port.take(&mut self.post);
        arrived.append(&mut self.post.arrived);
        self.settle();
    }

    fn adopt(&mut self, handover: Handover) {
        let (entry, connection) = (self.links.vacant_entry(), handover.intake.connection.clone());
        let slot = entry.key();
        match Link::adopt(handover, (&self.sockets, slot)) {
            Ok(link) => {
                entry.insert(link);
                connection.drive_from(self.port.clone(), slot);
                self.to_read.push(slot);
                self.to_write.push(slot);
            }
            Err(error) => {
                tracing::warn!(peer = %connection.peer, %error, "can't take over a connection");
                connection.close();
            }
        }
    }

    /// Ends a turn by sending what has gathered, also if it has not begun one. Returns when the next must
    /// begin at the latest.
    pub fn flush(&mut self, now: Instant) -> Option<Instant> {
        let has_post = self.port.end_turn(&mut self.to_write);
        for slot in self.to_write.drain(..) {
            if self.links.get_mut(slot).is_some_and(|link| link.write(&mut self.sending).is_err()) {
                self.links.remove(slot).close();
            }
        }
        match has_post || !self.outcomes.is_empty() {
            true => Some(now),
            false if self.links.is_empty() && self.forwarded.is_empty() => None,
            false => Some(self.read_at.map_or(self.tick_at, |at| at.min(self.tick_at))),
        }
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.net.0.ports.send_replace(None);
        let has_ours = |ports: &Ports| ports.0.iter().any(|port| Arc::ptr_eq(port, &self.port));
        let is_ours = |it: &Sink| matches!(it, Sink::Loops(ports) if has_ours(ports));
        self.net.0.services.write().retain(|_, sink| !is_ours(sink));
        self.port.close();
        self.links.drain().for_each(Link::close);
    }
}
