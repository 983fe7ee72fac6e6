//! A restore's transaction at the home, and the statements that wait on disk for it.

use super::control::{Running, cancelled};
use crate::routes::{bare, chain, check, may_pass};
use crate::{Shared, failed, wait};
use std::fs::File;
use std::io::{Read, Seek, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_catalog::{Forward, Router};
use tidewater_model::sql::{
    Access, Command, Condition, Output, Session, SqlReply, SqlRequest, Statement, Step,
};
use tidewater_model::{Code, DbId, Error, Lsn, Result, limits};
use tidewater_transfer::{Batches, Sink};
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

/// Writers wait for each request's round trip, so there are few.
const BATCH_BYTES: usize = 12 << 20;
const PAUSE: Duration = Duration::from_millis(200);

/// Statements that were made before any writer was held back.
pub struct Script {
    file: File,
    /// The length of each batch in the file.
    batches: Vec<usize>,
}

impl Script {
    pub fn record<T>(
        shared: &Shared,
        make: impl FnOnce(Sink<'_>) -> Result<T>,
    ) -> Result<(Self, T)> {
        let mut file = tempfile::tempfile_in(&shared.folder).map_err(failed)?;
        let mut lengths = Vec::new();
        let mut batches = Batches::of_size(BATCH_BYTES, |statements| {
            let bytes = postcard::to_stdvec(&statements).expect("writing to memory can't fail");
            lengths.push(bytes.len());
            file.write_all(&bytes).map_err(failed)
        });
        let made = make(&mut |statement| batches.push(statement))?;
        batches.flush()?;
        Ok((Self { file, batches: lengths }, made))
    }
}

/// It holds the database's other writers back. Dropping it rolls it back.
pub struct Transaction {
    client: Arc<Client>,
    running: Running,
    /// The state that it began on.
    pub lsn: Lsn,
    _keep_alive: AbortOnDropHandle<()>,
}

struct Client {
    router: Router,
    name: String,
    db: DbId,
    access: Access,
    session: Mutex<Session>,
}

fn request(statements: Vec<Statement>) -> SqlRequest {
    SqlRequest { commands: chain(statements), access: Access::Load, ..SqlRequest::default() }
}

/// Commits the restore, or outside its transaction cancels it. The home keeps the first reply.
///
/// It keeps none while it refuses writes, though. So a cancel first makes a write that changes no
/// row, and counts only if that is taken.
fn commit_request(id: &str) -> SqlRequest {
    let steps = [(Some(Condition::IsAutocommit), "PRAGMA incremental_vacuum(1)"), (None, "COMMIT")];
    let steps = steps.map(|(condition, sql)| Step { condition, statement: bare(sql) });
    SqlRequest {
        commands: vec![Command::Batch(steps.into())],
        idempotency_key: Some(format!("tidewater restore {id}")),
        close: true,
        ..request(Vec::new())
    }
}

/// Whether the reply to a [`commit_request`] is that of a cancel. It fails if the home refused that.
fn is_cancel(reply: &SqlReply) -> Result<bool> {
    match &reply.results[..] {
        [Ok(Output::Batch(steps))] => Ok(steps[0].clone().transpose()?.is_some()),
        _ => check(reply).map(|()| false),
    }
}

/// The record that a restore wrote. If there is none, there never will be.
pub async fn settle(
    router: &Router,
    name: &str,
    db: Option<DbId>,
    id: &str,
    patience: Duration,
) -> Result<Option<Lsn>> {
    // The restore may hold the database, and then this waits behind it.
    let deadline = Instant::now() + patience;
    loop {
        match router.sql(name, db, commit_request(id), Forward::Allowed).await {
            Err(error) if may_pass(&error) && Instant::now() < deadline => {
                tokio::time::sleep(PAUSE).await;
            }
            answer => {
                let reply = answer?.reply;
                let is_applied = !is_cancel(&reply)? && check(&reply).is_ok();
                return Ok(is_applied.then_some(reply.position.lsn));
            }
        }
    }
}

impl Transaction {
    /// `access` is `Load`, or `LargeLoad` for one that goes through the home's disk.
    pub fn begin(
        router: &Router,
        (name, db): (&str, DbId),
        access: Access,
        running: &Running,
    ) -> Result<Self> {
        running.check()?;
        let client = Client {
            router: router.clone(),
            name: name.into(),
            db,
            access,
            session: Mutex::default(),
        };
        let begin = request(vec![bare("BEGIN"), bare("SAVEPOINT restore")]);
        let begun = wait(client.send(&mut wait(client.session.lock()), begin));
        // Whatever became of this request, nothing commits without another.
        let begun = begun.map_err(|error| {
            if error.code == Code::OutcomeUnknown { interrupted() } else { error }
        })?;
        check(&begun)?;
        metrics::counter!("tidewater_history_restore_transactions_total").increment(1);
        let client = Arc::new(client);
        let idler = client.clone();
        let keep_alive = tokio::spawn(async move {
            loop {
                tokio::time::sleep(limits::TRANSACTION_IDLE_TIME / 4).await;
                if idler.run(request(Vec::new())).await.is_err() {
                    break;
                }
            }
        });
        let (running, lsn) = (running.clone(), begun.position.lsn);
        Ok(Self { client, running, lsn, _keep_alive: AbortOnDropHandle::new(keep_alive) })
    }

    fn run(&self, statements: Vec<Statement>) -> Result<()> {
        self.running.check()?;
        check(&wait(self.client.run(request(statements))).map_err(lost)?)
    }

    pub fn play(&self, script: &mut Script) -> Result<()> {
        script.file.rewind().map_err(failed)?;
        script.batches.iter().try_for_each(|length| {
            let mut bytes = vec![0; *length];
            script.file.read_exact(&mut bytes).map_err(failed)?;
            self.run(postcard::from_bytes(&bytes).map_err(failed)?)
        })
    }

    /// How long it may last.
    pub fn time(&self) -> Duration {
        match self.client.access {
            Access::LargeLoad => limits::LARGE_TRANSACTION_TIME,
            _ => limits::TRANSACTION_TIME,
        }
    }

    /// Undoes what has been played, and says whether the writers were held back throughout. A large
    /// one can only be undone by ending it, so `lsn` may then have moved on.
    pub fn start_again(&mut self) -> Result<bool> {
        let Client { router, name, db, access, .. } = &*self.client;
        if *access != Access::LargeLoad {
            return self.run(vec![bare("ROLLBACK TO restore")]).map(|()| true);
        }
        self.roll_back();
        *self = Self::begin(router, (name, *db), *access, &self.running)?;
        Ok(false)
    }

    fn roll_back(&self) {
        // If this doesn't arrive, the home rolls it back once it has idled.
        _ = wait(self.client.run(request(vec![bare("ROLLBACK")])));
        wait(self.client.session.lock()).transaction = None;
    }

    /// Without an id, it makes no record unless something has changed. If the id has been used, it
    /// makes none either, and gives that one's record, which is no later than `lsn`.
    pub fn commit(self, id: Option<&str>) -> Result<Lsn> {
        self.running.check()?;
        let Some(id) = id else {
            let reply = wait(self.client.run(request(vec![bare("COMMIT")]))).map_err(lost)?;
            return check(&reply).map(|()| reply.position.lsn);
        };
        let reply =
            wait(self.client.run(commit_request(id))).map_err(|error| match error.code {
                Code::OutcomeUnknown => error,
                Code::BufferFull => not_committed(error.code, &error),
                code if code.is_transient() => not_committed(Code::Unavailable, &error),
                _ => lost(error),
            })?;
        match is_cancel(&reply)? {
            true => Err(cancelled()),
            false => check(&reply).map(|()| reply.position.lsn),
        }
    }
}

fn interrupted() -> Error {
    Code::Unavailable.error("the home stopped answering, and nothing was changed: try again")
}

const NOT_COMMITTED: &str = "the restore could not commit, and nothing was changed";

pub fn not_committed(code: Code, cause: &Error) -> Error {
    code.error(format!("{NOT_COMMITTED}. Its last attempt ended with: {}", cause.message))
}

/// Whether the home lost the transaction or put off its commit, so that another may succeed.
pub fn is_lost(error: &Error) -> bool {
    // A restore names no version, so its next transaction gets one that is live.
    matches!(error.code, Code::OutcomeUnknown | Code::VersionRetired)
        || *error == interrupted()
        || error.message.starts_with(NOT_COMMITTED)
}

/// For a request that can't have committed anything.
fn lost(error: Error) -> Error {
    match error.code {
        Code::OutcomeUnknown | Code::Unavailable | Code::Conflict => interrupted(),
        _ => error,
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.roll_back();
    }
}

impl Client {
    /// Never outside the transaction, where each statement would commit by itself.
    async fn run(&self, request: SqlRequest) -> Result<SqlReply> {
        let mut session = self.session.lock().await;
        if session.transaction.is_none() {
            return Err(Code::Conflict.error("the restore's transaction was ended: try again"));
        }
        self.send(&mut session, request).await
    }

    async fn send(&self, session: &mut Session, request: SqlRequest) -> Result<SqlReply> {
        let request = SqlRequest { session: session.clone(), access: self.access, ..request };
        let reply =
            self.router.sql(&self.name, Some(self.db), request, Forward::Allowed).await?.reply;
        *session = reply.session.clone();
        Ok(reply)
    }
}
