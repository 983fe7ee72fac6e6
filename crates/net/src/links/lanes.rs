//! Gives each of an edge's serving threads a connection of its own to each peer in its region.
//!
//! Lane `n` belongs to loop `n` at both ends, counted round if a node has fewer. A thread sends on the lane
//! of its first loop. So all its loops share one packet to each peer, and while two nodes have their loops
//! on as many threads, a message arrives at the thread that needs it. Nothing relies on that: whoever
//! reads a message passes it to its loop. Lane 0 is the connection that everything else takes too.

use super::Port;
use crate::connection::Connection;
use crate::frame::Traffic;
use crate::{Net, Service};
use serde::Serialize;
use std::sync::Arc;
use tidewater_model::NodeId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lane(pub u16);

/// One for each loop.
#[derive(Clone)]
pub(crate) struct Ports(pub Arc<[Arc<Port>]>);

impl Ports {
    /// That of the loop which reads this kind of connection, or hears what a task has read from it.
    pub fn of(&self, traffic: Traffic) -> &Arc<Port> {
        let lane = if let Traffic::Thread(lane) = traffic { lane.into() } else { 0 };
        &self.0[lane % self.0.len()]
    }
}

impl Net {
    /// As [`Net::send`] to another edge. Messages may overtake each other when the way that they take changes.
    pub fn send_in<Message: Serialize + ?Sized>(
        &self,
        lane: Lane,
        to: NodeId,
        service: Service,
        message: &Message,
    ) {
        self.link(lane, to).send(service, message);
    }

    /// The lane's connection if that works, and otherwise the first lane's.
    pub(super) fn link(&self, lane: Lane, to: NodeId) -> Arc<Connection> {
        let works = |it: &Connection| it.is_open() && !it.is_silent(self);
        if lane == Lane::default() {
            return self.connection(to, Traffic::Fast);
        }
        let own = self.existing(to, Traffic::Thread(lane.0));
        let is_missing = own.is_none();
        own.filter(|it| works(it)).unwrap_or_else(|| {
            let first = self.connection(to, Traffic::Fast);
            let is_near = || self.config().node(to).is_some_and(|it| it.region == self.0.me.region);
            if is_missing && works(&first) && is_near() {
                self.connection(to, Traffic::Thread(lane.0));
            }
            first
        })
    }

    /// Whether a peer is silent is judged by the first lane, so that is asked whenever another is kept waiting.
    pub(super) fn pass_on_silence(&self, of: &Connection) {
        if of.traffic != Traffic::Fast && !of.silence().is_zero() {
            self.connection(of.peer, Traffic::Fast).ping();
        }
    }
}
