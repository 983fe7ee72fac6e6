//! Where connections, on any thread, leave things for a loop.
//!
//! Its lock is the last to be taken, so nothing that may lock a connection is dropped under it.

use super::Handover;
use crate::{CallError, Incoming, SERVICE_QUEUE};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use std::sync::Arc;
use tidewater_reactor::{Bell, Ticket};

pub(crate) struct Port {
    bell: Bell,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The loop will look here before it sleeps, so it needn't be rung for.
    is_in_turn: bool,
    is_closed: bool,
    handovers: Vec<Handover>,
    post: Post,
    /// The slots of links that have something to write, or have been closed.
    to_write: Vec<usize>,
}

#[derive(Default)]
pub(super) struct Post {
    pub arrived: Vec<Incoming>,
    /// How the loop's own calls have ended.
    pub ended: Vec<(Ticket, Result<Bytes, CallError>)>,
}

impl Port {
    pub(super) fn new(bell: Bell) -> Self {
        Self { bell, state: Mutex::default() }
    }

    fn ring(&self, state: MutexGuard<'_, State>) {
        let is_in_turn = state.is_in_turn;
        drop(state);
        if !is_in_turn {
            self.bell.ring();
        }
    }

    pub fn adopt(&self, handover: Handover) {
        let mut state = self.state.lock();
        if state.is_closed {
            drop(state);
            return handover.intake.connection.close();
        }
        state.handovers.push(handover);
        self.ring(state);
    }

    /// Gives the message back if there is no room for it.
    pub fn deliver(&self, incoming: Incoming) -> Option<Incoming> {
        let mut state = self.state.lock();
        if state.is_closed || state.post.arrived.len() >= SERVICE_QUEUE {
            return Some(incoming);
        }
        state.post.arrived.push(incoming);
        self.ring(state);
        None
    }

    pub fn ask_to_write(&self, slot: usize) {
        let mut state = self.state.lock();
        state.to_write.push(slot);
        self.ring(state);
    }

    pub(super) fn begin_turn(&self) -> Vec<Handover> {
        let mut state = self.state.lock();
        state.is_in_turn = true;
        std::mem::take(&mut state.handovers)
    }

    pub(super) fn take(&self, empty: &mut Post) {
        std::mem::swap(&mut self.state.lock().post, empty);
    }

    /// Returns whether anything is left for the next turn.
    pub(super) fn end_turn(&self, to_write: &mut Vec<usize>) -> bool {
        let mut state = self.state.lock();
        state.is_in_turn = false;
        to_write.append(&mut state.to_write);
        !(state.handovers.is_empty()
            && state.post.arrived.is_empty()
            && state.post.ended.is_empty())
    }

    pub(super) fn close(&self) {
        let closed = State { is_closed: true, ..State::default() };
        let left = std::mem::replace(&mut *self.state.lock(), closed);
        left.handovers.iter().for_each(|it| it.intake.connection.close());
        left.post.arrived.into_iter().for_each(|it| it.responder.refuse());
    }
}

/// Waits for the reply to one of a loop's calls. Dropping it fails the call as unknown, so the loop
/// hears exactly once.
pub(crate) struct LoopWaiter(Option<(Arc<Port>, Ticket)>);

impl LoopWaiter {
    pub(super) fn new(port: Arc<Port>, ticket: Ticket) -> Self {
        Self(Some((port, ticket)))
    }

    pub fn end(&mut self, outcome: Result<Bytes, CallError>) {
        if let Some((port, ticket)) = self.0.take() {
            let mut state = port.state.lock();
            state.post.ended.push((ticket, outcome));
            port.ring(state);
        }
    }

    /// For a call whose end the loop is not to hear of after all.
    pub fn dismiss(mut self) {
        self.0 = None;
    }
}

impl Drop for LoopWaiter {
    fn drop(&mut self) {
        self.end(Err(CallError::Unknown));
    }
}
