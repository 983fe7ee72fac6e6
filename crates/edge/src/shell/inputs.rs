//! What other threads, and other loops, send to a loop.

use super::callers::{Caller, Door};
use crate::{Core, Finished, FinishedRead};
use parking_lot::Mutex;
use std::sync::Arc;
use tidewater_model::home::GroupCall;
use tidewater_model::{GroupId, NodeId};
use tidewater_reactor::{Bell, Front};
use tidewater_replication::Post;
use tokio::sync::oneshot;

/// The core bounds how many jobs, reads and shipments it has out.
pub type Inbox = Tray<Input>;

pub enum Input {
    Raft(Post),
    Read(FinishedRead),
    Finished(Finished),
    Front(Box<dyn Front>),
    HandOver(oneshot::Sender<()>),
}

impl Input {
    /// News that only the core needs to hear.
    pub fn for_core(tell: impl FnOnce(&mut Core) + Send + 'static) -> Self {
        Self::Finished(Finished(Box::new(tell)))
    }
}

#[expect(clippy::large_enum_variant, reason = "nearly all are calls, and a box would cost each")]
pub enum Request {
    /// With the node that has sent it.
    Call(Caller, NodeId, (GroupId, GroupCall)),
    /// The client has gone. Every loop is told, since a front door doesn't know which has the call.
    Abandon(Door),
}

/// A queue that is filled and emptied a batch at a time. It keeps each sender's order.
pub struct Tray<T> {
    items: Arc<Mutex<Vec<T>>>,
    pub bell: Bell,
}

impl<T> Clone for Tray<T> {
    fn clone(&self) -> Self {
        Self { items: self.items.clone(), bell: self.bell.clone() }
    }
}

impl<T> Tray<T> {
    pub fn new(bell: Bell) -> Self {
        Self { items: Arc::default(), bell }
    }

    pub fn send(&self, item: T) {
        self.items.lock().push(item);
        self.bell.ring();
    }

    /// Empties `items`, and returns how many are waiting now.
    pub fn send_all(&self, items: &mut Vec<T>) -> usize {
        let mut waiting = self.items.lock();
        match waiting.is_empty() {
            true => std::mem::swap(&mut *waiting, items),
            false => waiting.append(items),
        }
        let count = waiting.len();
        drop(waiting);
        self.bell.ring();
        count
    }

    pub fn len(&self) -> usize {
        self.items.lock().len()
    }

    /// Takes all that was sent before this call. Answer the bell first.
    pub fn take(&self, empty: &mut Vec<T>) {
        std::mem::swap(&mut *self.items.lock(), empty);
    }
}
