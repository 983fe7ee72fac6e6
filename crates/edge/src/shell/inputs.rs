//! What other threads send to the loop.

use crate::{Core, Finished};
use tidewater_model::home::GroupCall;
use tidewater_model::{GroupId, NodeId};
use tidewater_net::{Net, Responder};
use tidewater_reactor::{Front, Mail};
use tokio::sync::oneshot;

/// The core bounds how many jobs and shipments it has out, and the network how many calls.
pub type Inbox = Mail<Input>;

pub enum Input {
    /// A large call, once a worker has decoded it.
    Call(NodeId, Box<(GroupId, GroupCall)>, Responder),
    Finished(Finished),
    Front(Box<dyn Front>),
    HandOver(oneshot::Sender<()>),
    /// The runtime has ended, and with it all who could call.
    End,
}

impl Input {
    /// News that only the core needs to hear.
    pub fn for_core(tell: impl FnOnce(&mut Core) + Send + 'static) -> Self {
        Self::Finished(Finished(Box::new(tell)))
    }
}

struct EndsTheLoop(Inbox);

impl Drop for EndsTheLoop {
    fn drop(&mut self) {
        self.0.send(Input::End);
    }
}

/// Tells the loop what the network notices of its peers. The loop ends when this is dropped.
pub fn report_peers(net: Net, inbox: Inbox) -> impl Future<Output = ()> {
    let (mut stopped, mut backlogged) = (net.stopped_peers(), net.backlogged_peers());
    let to_loop = EndsTheLoop(inbox);
    async move {
        // It keeps both channels open, so the only error is that news was lost, which comes again.
        let _net = net;
        loop {
            tokio::select! {
                node = stopped.recv() => if let Ok(node) = node {
                    to_loop.0.send(Input::for_core(move |core| core.peer_stopped(node)));
                },
                node = backlogged.recv() => if let Ok(node) = node {
                    to_loop.0.send(Input::for_core(move |core| core.env.raft.peer_is_backlogged(node)));
                },
            }
        }
    }
}
