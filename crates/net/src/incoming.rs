//! A message as its service receives it, and the way to answer it.

use crate::connection::Connection;
use crate::frame::{self, Kind};
use crate::together::Whole;
use crate::upkeep::TICK;
use crate::{CallError, LARGE_REPLY_BYTES, LEASE, Service};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use std::any::{Any, TypeId};
use std::sync::Arc;
use std::time::Instant;
use tidewater_model::NodeId;
use tidewater_model::memory::{MEMORY, claimed};
use tokio::sync::oneshot;

pub struct Incoming {
    pub from: NodeId,
    pub service: Service,
    /// It shares the connection's read buffer, so don't keep it for long.
    pub body: Bytes,
    pub responder: Responder,
}

impl Incoming {
    /// Logs a body that isn't a `T`.
    pub fn decode<T: DeserializeOwned>(&self) -> Option<T> {
        frame::decode(&self.body)
    }

    /// As [`Incoming::decode`] for a body of plain bytes, which are not copied.
    pub fn bytes(&self) -> Option<Bytes> {
        frame::decode(&self.body).map(|bytes| self.body.slice_ref(bytes))
    }

    pub fn reply<T: Serialize + ?Sized>(self, reply: &T) {
        self.responder.reply(reply);
    }
}

/// Answers one call, from any thread. Dropping it fails the call as [`CallError::Unknown`].
pub struct Responder(Option<Caller>);

/// The reply to a call within one node.
pub(crate) enum LocalReply {
    Encoded(Bytes),
    /// Of the type that the caller expects.
    Value(Box<dyn Any + Send>),
}

type LocalWaiter = oneshot::Sender<Result<LocalReply, CallError>>;

enum Caller {
    Local(LocalWaiter, TypeId),
    Remote(Arc<Connection>, Service, u64),
    /// With its place among the calls that came together.
    Part(Arc<Whole>, usize),
}

impl Responder {
    pub(crate) fn none() -> Self {
        Self(None)
    }

    pub(crate) fn local<Reply: Any>(waiter: LocalWaiter) -> Self {
        Self(Some(Caller::Local(waiter, TypeId::of::<Reply>())))
    }

    pub(crate) fn remote(connection: Arc<Connection>, service: Service, call: u64) -> Self {
        Self(Some(Caller::Remote(connection, service, call)))
    }

    pub(crate) fn part(whole: Arc<Whole>, place: usize) -> Self {
        Self(Some(Caller::Part(whole, place)))
    }

    pub fn reply<T: Serialize + ?Sized>(mut self, reply: &T) {
        match self.0.take() {
            Some(Caller::Local(waiter, _)) => {
                drop(waiter.send(Ok(LocalReply::Encoded(counted(frame::encode(reply))))))
            }
            Some(Caller::Remote(connection, service, call)) => {
                connection.reply(service, call, reply);
            }
            Some(Caller::Part(whole, place)) => {
                whole.replies.lock()[place] = Some(frame::encode(reply))
            }
            None => {}
        }
    }

    /// As [`Responder::reply`] for a small reply, which a caller on this node gets as it is.
    pub fn hand_over<T: Serialize + Any + Send>(mut self, reply: T) {
        let expects = |it: &mut _| matches!(it, Caller::Local(_, id) if *id == TypeId::of::<T>());
        match self.0.take_if(expects) {
            Some(Caller::Local(waiter, _)) => {
                drop(waiter.send(Ok(LocalReply::Value(Box::new(reply)))));
            }
            _ => self.reply(&reply),
        }
    }

    /// Whether the caller has stopped waiting, or its connection has closed.
    pub fn is_abandoned(&self) -> bool {
        match &self.0 {
            Some(Caller::Local(waiter, _)) => waiter.is_closed(),
            Some(Caller::Remote(connection, _, call)) => !connection.is_awaited(*call),
            Some(Caller::Part(whole, _)) => whole.responder.is_abandoned(),
            None => false,
        }
    }

    /// If the caller is still waiting, the time until which it won't take the call's outcome for
    /// settled. Only calls of [`Service::Group`] renew that.
    pub fn lease_ends(&self) -> Option<Instant> {
        match self.0.as_ref()? {
            Caller::Local(waiter, _) => {
                Some(Instant::now() + LEASE).filter(|_| !waiter.is_closed())
            }
            Caller::Remote(connection, _, call) => connection.lease_ends(*call),
            Caller::Part(whole, _) => whole.responder.lease_ends(),
        }
    }

    /// Ends soon after the call is abandoned.
    pub async fn abandoned(&self) {
        while !self.is_abandoned() {
            tokio::time::sleep(TICK).await;
        }
    }

    /// Fails the call as [`CallError::NotSent`]. Only for a call that has had no effect.
    pub fn refuse(mut self) {
        self.fail(Kind::Refused, CallError::NotSent);
    }

    fn fail(&mut self, kind: Kind, error: CallError) {
        match self.0.take() {
            Some(Caller::Local(waiter, _)) => drop(waiter.send(Err(error))),
            Some(Caller::Remote(connection, service, call)) => {
                connection.end_call(kind, service, call);
            }
            Some(Caller::Part(..)) | None => {}
        }
    }
}

/// A large reply counts against the node's memory while it waits to be decoded.
pub(crate) fn counted(reply: Bytes) -> Bytes {
    match reply.len() {
        bytes @ LARGE_REPLY_BYTES.. => claimed(reply, MEMORY.claim_in_transit(bytes)),
        _ => reply,
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.fail(Kind::Dropped, CallError::Unknown);
    }
}
