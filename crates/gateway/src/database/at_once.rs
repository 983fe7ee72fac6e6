//! A request's steps for a caller that can't wait, which is an edge's loop.
//!
//! The loop makes the first try at the database's home by itself. Wherever a step would have to wait, the
//! loop gets the [`Rest`] of the request, to run in a task.

use super::http::{Call, Next, Posted, Prepared, Whole, needs_python_gate};
use super::{Answer, Databases, Reply, check_count};
use crate::admission::{NO_DATABASE, has_many_statements};
use crate::headers::{Headers, KeptHead};
use futures::future::BoxFuture;
use std::sync::Arc;
use std::time::Instant;
use tidewater_auth::Recalled;
use tidewater_catalog::{Aim, Tried, TriedReply};
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::memory::MEMORY;
use tidewater_model::sql::SqlRequest;
use tidewater_model::{DbId, Error, Result};

/// Reading a larger request would hold up the loop's others.
const LIGHT_BYTES: usize = 64 << 10;

pub type Rest = BoxFuture<'static, Result<Reply>>;

pub enum Begun {
    /// The caller sends this call where the [`Trying`] aims.
    Try(Box<Trying>, GroupCall),
    Later(Rest),
    Replied(Result<Reply>),
}

/// A request whose first try is under way.
pub struct Trying {
    prepared: Prepared,
    /// A copy, for another try and for `top`.
    request: SqlRequest,
    pub aim: Aim,
    pub began: Instant,
}

impl Databases {
    /// `recalled` is what the caller keeps of the request's token.
    pub fn begin(
        self: &Arc<Self>,
        path: &str,
        headers: &Headers<'_>,
        recalled: &mut Recalled,
        body: Whole<'_>,
        now: Instant,
    ) -> Begun {
        let grant = self.authority.recall(headers.bearer(), recalled).transpose();
        let sql_bytes = if let Whole::Statements(it) = &body { it.sql_bytes() } else { 0 };
        let is_light = body.bytes().max(sql_bytes) <= LIGHT_BYTES;
        let grant = grant.filter(|grant| is_light || grant.is_err());
        let Some(grant) = grant.filter(|_| !needs_python_gate(headers)) else {
            return self.post_later(KeptHead::new(path, headers), body);
        };
        let (mode, mut body) = (body.mode(), body);
        let next = Call::open(path, headers, grant, mode).and_then(|mut call| {
            let mut read = match call.read(self, &mut body, LIGHT_BYTES) {
                Ok(Some(read)) => read,
                Err(error) if !call.may_be_in_transaction(self, &body) => return Err(error),
                // A task writes out much stored SQL, and finds the reply for a transaction's request.
                Ok(None) | Err(_) => return Ok(None),
            };
            call.check(headers, &mut read)?;
            Ok(Some(call.prepare(self, path, headers, read)))
        });
        match next {
            Ok(None) => self.post_later(KeptHead::new(path, headers), body),
            Ok(Some(Next::Ask(prepared, request))) => self.aim(prepared, request, now),
            Ok(Some(Next::Reply(reply))) => Begun::Replied(Ok(reply)),
            Err(error) => Begun::Replied(Err(error)),
        }
    }

    fn aim(self: &Arc<Self>, prepared: Prepared, mut request: SqlRequest, began: Instant) -> Begun {
        let Call { target, rights, forward, .. } = &prepared.call;
        let is_plain = target.moment.is_none()
            && !prepared.exchange.has_withheld_commands()
            && !has_many_statements(&request);
        if is_plain {
            rights.stamp(target, &mut request);
            let mut call = GroupCall::Sql { db: DbId(0), request: request.clone(), witness: None };
            if let Some(aim) = self.router.aim(&target.name, rights.db, &mut call, *forward) {
                return Begun::Try(Box::new(Trying { prepared, request, aim, began }), call);
            }
        }
        let databases = self.clone();
        Begun::Later(Box::pin(async move { prepared.ask(&databases, request, None).await }))
    }

    fn post_later(self: &Arc<Self>, head: Box<KeptHead>, body: Whole<'_>) -> Begun {
        // The loop can decode arguments faster than tasks begin, so they count until their task has.
        let mut memory = None;
        if let Whole::Statements(statements) = &body
            && let bytes @ LIGHT_BYTES.. = statements.held_bytes()
            && let Err(error) = memory.insert(MEMORY.claim(NO_DATABASE)).resize(bytes)
        {
            return Begun::Replied(Err(error));
        }
        let (databases, (json, statements)) = match body {
            Whole::Json(json) => (self.clone(), (json.to_vec(), None)),
            Whole::Statements(statements) => (self.clone(), (Vec::new(), Some(statements))),
        };
        Begun::Later(Box::pin(async move {
            drop(memory);
            let body = statements.map_or(Whole::Json(&json), Whole::Statements);
            databases.post(&head.path, &head.headers(), Posted::Whole(body)).await
        }))
    }
}

impl Trying {
    /// A large reply is encoded by a task, so the caller must have entered the runtime.
    pub fn finish(self: Box<Self>, databases: &Databases, reply: GroupReply) -> Result<Reply> {
        self.note_time(databases);
        let answer = check_count(Answer::from(self.aim.routed(reply)), self.request.commands.len());
        self.prepared.finish(databases, answer)
    }

    /// For a try that its home has refused for good. No earlier one can have left a doubt.
    pub fn fail(self: Box<Self>, databases: &Databases, error: Error) -> Result<Reply> {
        self.note_time(databases);
        self.prepared.finish(databases, Err(error))
    }

    /// For a try that has brought no reply yet. `reply` gives its outcome, or is `None` if it was never sent.
    pub fn go_on(
        self: Box<Self>,
        databases: Arc<Databases>,
        reply: Option<BoxFuture<'static, TriedReply>>,
    ) -> Rest {
        let Self { prepared, request, aim, began } = *self;
        let tried = reply.map(|reply| Box::new(Tried { aim, began, reply }));
        Box::pin(async move { prepared.ask(&databases, request, tried).await })
    }

    pub fn is_forwarded(&self, databases: &Databases) -> bool {
        self.aim.leader != databases.router.net().me()
    }

    pub fn may_write(&self) -> bool {
        tidewater_catalog::request_may_write(&self.request)
    }

    pub fn note_time(&self, databases: &Databases) {
        databases.note_time(Some(&self.prepared.call.target.name), &self.request, self.began);
    }
}
