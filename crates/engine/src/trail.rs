//! Lets the requests of an open transaction run on the small budget.
//!
//! SQLite can stop a write only by rolling back its whole transaction. So a short transaction keeps
//! a trail of its requests, from which it can be made again if one of them goes over the budget. Its
//! pages can't have changed meanwhile, and each request gets the clock and the seed that it had.
//! Nothing rests on that: the new transaction is used only if it gives every reply that the old did.

use crate::meter::Stop;
use crate::{App, Budget, Context, Done, Engine, Pages, Transaction, Writes, request};
use tidewater_model::sql::SqlRequest;
use tidewater_model::{Code, DbId, Position, Result, Timestamp};

/// Past either, a transaction keeps no trail. They bound its memory, and the work of making it again.
const REQUESTS: usize = 256;
const BYTES: usize = 128 << 10;

/// Every request of a transaction so far. None of them committed anything.
#[derive(Default)]
pub struct Trail {
    requests: Vec<Earlier>,
    bytes: usize,
}

struct Earlier {
    app: Option<App>,
    inputs: Inputs,
    request: Vec<u8>,
    reply: Vec<u8>,
}

/// The rest of a context, as far as a request that leaves a transaction open can depend on it.
#[derive(Clone)]
struct Inputs {
    db: DbId,
    failed_upgrade: bool,
    next: Position,
    now: Timestamp,
    seed: u128,
    writes: Writes,
}

impl Trail {
    /// Runs a request, and hands the trail on to the transaction that it leaves open.
    pub(crate) fn follow(
        mut self,
        request: &SqlRequest,
        context: Context<'_>,
        run: impl FnOnce(Context<'_>) -> Result<Done, Stop>,
    ) -> Result<Done, (Stop, Self)> {
        let Context { app, budget, db, failed_upgrade, next, now, seed, .. } = context;
        let inputs = Inputs { db, failed_upgrade, next, now, seed, writes: context.writes.clone() };
        let mut done = match run(context) {
            Ok(done) => done,
            Err(stop) => return Err((stop, self)),
        };
        if done.transaction.is_some() && done.commit.is_none() && budget == Budget::Inline {
            let (request, reply) = (encode(request), reply_of(&done));
            self.bytes += request.len() + reply.len();
            self.requests.push(Earlier { app: app.cloned(), inputs, request, reply });
            let is_short = self.requests.len() <= REQUESTS && self.bytes <= BYTES;
            if let Some(transaction) = done.transaction.as_mut().filter(|_| is_short) {
                transaction.0.trail = Some(self);
            }
        }
        Ok(done)
    }
}

impl Transaction {
    /// Counts what it keeps between requests against the node's memory, under its database's name.
    pub fn count_memory(&mut self, database: &str) {
        self.0.memory.count(database, self.0.trail.as_ref().map_or(0, |trail| trail.bytes));
    }

    /// The same, with the pages that its caller keeps for it until its next request.
    pub fn count_pages(&mut self, database: &str, bytes: usize) {
        self.0.memory.page_bytes = bytes;
        self.count_memory(database);
    }

    /// What [`Engine::resume_inline`] needs, if the transaction has been short and quick so far.
    pub fn take_trail(&mut self) -> Option<Trail> {
        self.0.trail.take()
    }
}

impl Engine {
    /// As [`Engine::resume`], on [`Budget::Inline`]. If that is too little, the request has had no
    /// effect but the transaction is gone, and the trail comes back for [`Engine::retrace`].
    pub fn resume_inline(
        &self,
        transaction: Transaction,
        trail: Trail,
        request: &SqlRequest,
        context: Context<'_>,
    ) -> Result<Result<Done>, Trail> {
        let context = Context { budget: Budget::Inline, ..context };
        let resume = |context: Context<'_>| request::resume(&self.0, transaction, request, context);
        match trail.follow(request, context, resume) {
            Ok(done) => Ok(Ok(done)),
            Err((Stop::OverBudget, trail)) => Err(trail),
            Err((stop, _)) => Ok(Err(stop.into_error())),
        }
    }

    /// Makes a transaction again, as it was after the trail's last request. It may block.
    pub fn retrace(&self, trail: Trail, pages: &mut dyn Pages) -> Result<Transaction> {
        let lost = || Code::Conflict.error("the transaction was rolled back: run it again");
        let mut open = None;
        for Earlier { app, inputs, request, reply } in trail.requests {
            let Inputs { db, failed_upgrade, next, now, seed, writes } = inputs;
            let context = Context {
                db,
                failed_upgrade,
                next,
                now,
                seed,
                writes,
                // Its first request has run, so finalizing an update makes no examination due for it.
                cluster_version: Default::default(),
                ..Context::new(pages, app.as_ref())
            };
            let request = postcard::from_bytes(&request).expect("this process encoded it");
            let done = match open {
                None => request::run(&self.0, &request, context),
                Some(transaction) => request::resume(&self.0, transaction, &request, context),
            };
            let done = done.map_err(Stop::into_error)?;
            let is_same = done.commit.is_none() && reply_of(&done) == reply;
            open = Some(done.transaction.filter(|_| is_same).ok_or_else(lost)?);
        }
        open.ok_or_else(lost)
    }
}

fn reply_of(done: &Done) -> Vec<u8> {
    encode(&(&done.results, &done.session))
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).expect("memory takes any write")
}
