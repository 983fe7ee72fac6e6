//! Lets a caller that can't wait make a call's first attempt by itself.
//!
//! An edge's loop asks where the cache points, and sends the call there. Unless that brings a reply, it
//! gives the call to the router with what it knows, so that retries and doubt are dealt with in one place.

use crate::{Forward, Home, Routed, Router};
use futures::future::BoxFuture;
use std::time::Instant;
use tidewater_model::home::{GroupCall, GroupReply, Refusal};
use tidewater_model::{DbId, GroupId, NodeId};
use tidewater_net::CallError;

/// Where a first attempt goes.
pub struct Aim {
    pub(crate) home: Home,
    pub leader: NodeId,
}

pub type TriedReply = Result<Result<GroupReply, Refusal>, CallError>;

/// A first attempt that has been sent.
pub struct Tried {
    pub aim: Aim,
    pub began: Instant,
    /// Dropping it calls the attempt off.
    pub reply: BoxFuture<'static, TriedReply>,
}

impl Aim {
    pub fn group(&self) -> GroupId {
        self.home.group()
    }

    pub fn routed(&self, reply: GroupReply) -> Routed {
        Routed::new(reply, self.home.db, self.leader)
    }
}

impl Router {
    /// Where [`Router::call_name`] would send this at once. The call's id and witness are filled in.
    pub fn aim(
        &self,
        name: &str,
        expect: Option<DbId>,
        call: &mut GroupCall,
        forward: Forward,
    ) -> Option<Aim> {
        let (net, home) = (self.net(), self.cached_home(name, expect)?);
        home.address(call);
        if home.is_written_off() || self.reads_erased(call) {
            return None;
        }
        let leader = home.group.choose_leader(net, &self.0.local, call, false)?;
        (forward == Forward::Allowed || leader == net.me()).then_some(Aim { home, leader })
    }
}
