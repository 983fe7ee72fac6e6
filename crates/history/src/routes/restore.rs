//! `POST /v1/history/DB/restore` with `{"at": MOMENT, "preview"?: true, "if_lsn"?: N}`
//!
//! Puts a database back as it was, in one new write, so that history stays whole and the restore
//! can itself be undone. Rows from before a release go through its migrations first. Triggers don't
//! fire, a lock still holds, and `AUTOINCREMENT` counters never go back.
//!
//! The reply is `{"restored", "current", "schema", "tables", "lsn"}`: the state that was put back
//! and the one that it replaced, the statements that change the database's own schema, and
//! `{"table", "inserted", "updated", "deleted"}` for each table that changes. `lsn` is the
//! database's afterwards. A preview changes nothing and has no `lsn`. Send its `current.lsn` as
//! `if_lsn`, and the restore is a `CONFLICT` if the database has been written to since.
//!
//! One that passes a transaction's limits is `TOO_LARGE`, before it holds any writer if its rows
//! alone show that.

use super::{At, at_least, bare, chain, check, json};
use crate::file::OpenFile;
use crate::{History, Shared, items, wait};
use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::Instant;
use tidewater_catalog::{Forward, Router};
use tidewater_control::{Body, Segments};
use tidewater_lake::Database;
use tidewater_model::record::Event;
use tidewater_model::sql::{Access, Session, SqlRequest, Statement};
use tidewater_model::{Code, DbId, Error, Lsn, Result, limits};
use tidewater_transfer::{Batches, Keys, Sink, Summary};
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    at: At,
    #[serde(default)]
    preview: bool,
    if_lsn: Option<Lsn>,
}

pub(super) async fn post(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Body(options): Body<Options>,
) -> Result<Json<Value>> {
    let (past, home) = tokio::try_join!(
        history.named(&name, Some(options.at)),
        history.0.control.describe(&name)
    )?;
    if past.db != home.id {
        return Err(Code::Conflict.error(format!(
            "{name} was another database then, which has been deleted: bring it back under a new \
             name, with `tidewater db create NEW --from {name}@MOMENT`"
        )));
    }
    let restore = move |shared: &Shared| {
        // The preview reads everything, so that writers are then held up only for what differs.
        let mut current = wait(at_least(&shared.lake, past.db, home.lsn))?;
        let mut files = Files::open(shared, &current, &past)?;
        let (mut summary, mut lsn) = (files.compare(None, &mut |_| Ok(()))?, None);
        let too_large = || too_large(&name, &past);
        if summary.least_bytes() > limits::TRANSACTION_BYTES as u64 {
            return Err(too_large());
        }
        if !options.preview {
            let began = Instant::now();
            let transaction = Transaction::begin(shared.control.router(), &name, past.db)?;
            let previewed = current;
            current = wait(at_least(&shared.lake, past.db, transaction.lsn))?;
            check_unchanged(shared, &current, options.if_lsn)?;
            let same_schema = (previewed.version, &previewed.own_schema)
                == (current.version, &current.own_schema);
            match same_schema {
                true => {
                    files.current.roll_forward(shared, [&previewed, &current], &mut summary.keys)?
                }
                false => files = Files::open(shared, &current, &past)?,
            }
            let only = Some(&summary.keys).filter(|keys| same_schema && keys.is_whole());
            let mut batches = Batches::new(|statements| transaction.run(statements).map(drop));
            let explain = |error: Error| match error.code {
                Code::OutcomeUnknown => error,
                Code::TooLarge => too_large(),
                _ if began.elapsed() > limits::TRANSACTION_TIME => too_large(),
                _ => error,
            };
            summary = files.compare(only, &mut |it| batches.push(it)).map_err(explain)?;
            let committed = batches.flush().and_then(|()| transaction.run(vec![bare("COMMIT")]));
            lsn = Some(committed.map_err(explain)?);
        }
        let Summary { schema, tables, .. } = summary;
        let (restored, current) = (json::state(&past), json::state(&current));
        Ok(
            json!({"restored": restored, "current": current, "schema": schema, "tables": tables, "lsn": lsn}),
        )
    };
    history.on_thread(restore).await.map(Json)
}

fn too_large(name: &str, past: &Database) -> Error {
    Code::TooLarge.error(format!(
        "a restore is one write, and this one passes the limits of {} MiB and {:?}, so {name} is \
         unchanged: make a copy of that moment, which may be of any size, with \
         `tidewater db create NEW --region REGION --from {name}@{}`",
        limits::TRANSACTION_BYTES >> 20,
        limits::TRANSACTION_TIME,
        past.last.time
    ))
}

/// An upgrade or a move is no write of a client's, and beginning the restore may have caused one.
fn check_unchanged(shared: &Shared, current: &Database, since: Option<Lsn>) -> Result<()> {
    let Some(since) = since.filter(|since| *since != current.position().lsn) else { return Ok(()) };
    for record in items(shared.lake.records(None, current)) {
        let record = record?;
        if record.position.lsn > since && record.event == Event::Write {
            let name = &current.name;
            return Err(Code::Conflict
                .error(format!("{name} has been written to since the preview: preview it again")));
        }
    }
    Ok(())
}

/// Both states, under the current one's version.
struct Files {
    current: OpenFile,
    wanted: OpenFile,
}

impl Files {
    fn open(shared: &Shared, current: &Database, past: &Database) -> Result<Self> {
        let file = |state: &Database| {
            shared
                .copy(state.clone(), Some(current.version))
                .change(|copy| copy.open_as_file(shared))
        };
        Ok(Self { wanted: file(past)?, current: file(current)? })
    }

    fn compare(&self, only: Option<&Keys>, sink: Sink<'_>) -> Result<Summary> {
        tidewater_transfer::restore(&self.current.connection, &self.wanted.connection, only, sink)
    }
}

/// A transaction at the home, which holds its other writers back. Dropping it rolls it back.
struct Transaction {
    client: Arc<Client>,
    /// The state that it began on.
    lsn: Lsn,
    _keep_alive: AbortOnDropHandle<()>,
}

struct Client {
    router: Router,
    name: String,
    db: DbId,
    session: Mutex<Session>,
}

impl Transaction {
    fn begin(router: &Router, name: &str, db: DbId) -> Result<Self> {
        let client =
            Client { router: router.clone(), name: name.into(), db, session: Mutex::default() };
        let lsn = wait(client.send(&mut wait(client.session.lock()), vec![bare("BEGIN")]))?;
        let client = Arc::new(client);
        let idler = client.clone();
        let keep_alive = tokio::spawn(async move {
            while idler.run(Vec::new()).await.is_ok() {
                tokio::time::sleep(limits::TRANSACTION_IDLE_TIME / 4).await;
            }
        });
        Ok(Self { client, lsn, _keep_alive: AbortOnDropHandle::new(keep_alive) })
    }

    fn run(&self, statements: Vec<Statement>) -> Result<Lsn> {
        wait(self.client.run(statements))
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        // If this doesn't arrive, the home rolls it back once it has idled.
        _ = self.run(vec![bare("ROLLBACK")]);
    }
}

impl Client {
    /// Never outside the transaction, where each statement would commit by itself.
    async fn run(&self, statements: Vec<Statement>) -> Result<Lsn> {
        let mut session = self.session.lock().await;
        if session.transaction.is_none() {
            return Err(Code::Conflict.error("the restore's transaction was ended: try again"));
        }
        self.send(&mut session, statements).await
    }

    async fn send(&self, session: &mut Session, statements: Vec<Statement>) -> Result<Lsn> {
        let (commands, access) = (chain(statements), Access::Load);
        let request =
            SqlRequest { commands, access, session: session.clone(), ..SqlRequest::default() };
        let reply =
            self.router.sql(&self.name, Some(self.db), request, Forward::Allowed).await?.reply;
        *session = reply.session.clone();
        check(&reply).map(|()| reply.position.lsn)
    }
}
