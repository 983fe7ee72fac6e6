//! What a loop and its front door give each other. The gateway is the front door, and the edge runs
//! the loop, so neither crate needs the other.

use crate::{Ready, Sockets};
use std::pin::Pin;
use std::time::Instant;
use tidewater_model::home::{GroupCall, GroupReply, Refusal};
use tidewater_model::{GroupId, NodeId};

/// The front door's own number for a call. It is not used again until the call has its [`Outcome`].
pub type Ticket = u64;

pub struct HomeCall {
    pub ticket: Ticket,
    /// The node that is thought to lead the group. If that is another, the loop forwards the call.
    pub leader: NodeId,
    pub group: GroupId,
    pub call: GroupCall,
}

/// What the front door asks of its loop.
#[expect(clippy::large_enum_variant, reason = "nearly all are calls, and a box would cost each")]
pub enum FrontCall {
    Call(HomeCall),
    /// The client has gone, so the call's SQL may stop. The call still gets an outcome.
    Abandon(Ticket),
}

/// How one try at one node ended. Each call gets exactly one.
pub enum Outcome {
    Answered(Result<GroupReply, Refusal>),
    /// No node has seen the call. That may be no fault of the leader's, since a loop forwards only
    /// small calls, and only on a direct link that is open.
    NotSent,
    /// It was forwarded, and no reply will come. It may still be applied until its lease ends.
    Unknown,
    /// It was forwarded, and its leader is silent or slow, or its reply is large. Whoever awaits this
    /// decides when to give up, and abandons the call by dropping it. It gives one of the others.
    Later(Pin<Box<dyn Future<Output = Outcome> + Send>>),
}

/// The clients' connections of one loop. In a turn, the loop calls these in order. It leaves out
/// [`Front::take_in`] unless there is news, mail or a time that is up.
pub trait Front: Send {
    /// Has these watch its connections from now on, as its loop has moved to another thread.
    fn move_to(&mut self, sockets: Sockets);

    /// Notes the news of one of its sockets.
    fn note(&mut self, ready: Ready);

    /// Reads its sockets and its mail, and adds to `calls` what it wants of the homes.
    fn take_in(&mut self, now: Instant, calls: &mut Vec<FrontCall>);

    fn answer(&mut self, now: Instant, ticket: Ticket, outcome: Outcome);

    /// Sends the turn's replies, and returns when it needs another turn at the latest.
    fn flush(&mut self, now: Instant) -> Option<Instant>;
}
