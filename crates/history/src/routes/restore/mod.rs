//! `POST /v1/history/DB/restore` with `{"at": MOMENT}`, and any of these:
//!
//! | Field | Meaning |
//! | --- | --- |
//! | `preview` | Say what would change, and change nothing |
//! | `limit` | List up to this many rows of each table, as a [diff](super::diff) does. `after` is what is written |
//! | `table`, `only_deleted` | Put back just that table, or just the rows that have been deleted |
//! | `without_releases` | Leave out what these releases did to rows |
//! | `with_releases` | Take the rows through these, though they lose values |
//! | `if_lsn` | A preview's `current.lsn`. It is a `CONFLICT` if the database has been written to since |
//! | `id` | A random name by which to [cancel](control) it |
//!
//! Puts a database back as it was, in one new write, so that history stays whole and the restore
//! can itself be undone. Rows from before a release go through its migrations first. Triggers don't
//! fire, a lock still holds, and `AUTOINCREMENT` counters never go back.
//!
//! The reply is `{"restored", "current", "schema", "tables", "releases", "applied", "lsn"}`: the state
//! that was put back and the one that it replaced, the statements that change the database's own
//! schema, and `{"table", "inserted", "updated", "deleted", "left_out"?}` for each table that changes.
//! `releases` has `{"version", "loses", "left_out", "tables"}` for each that changes the rows on their
//! way. `lsn` and `moment` are the database's afterwards, and null in a preview.
//!
//! Writers are held back only once the statements are made. Those run while the lake catches up with
//! the last writes, which are then made up for.

pub mod control;
mod files;
mod reply;
mod transaction;

use super::{At, at_least, bare, json};
use crate::releases::check_between;
use crate::{History, Shared, items, wait};
use axum::Json;
use axum::extract::State;
use control::CancelOnDrop;
use files::{Files, Source};
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Instant;
use tidewater_catalog::Forward;
use tidewater_control::{Body, Segments};
use tidewater_lake::Database;
use tidewater_model::record::Event;
use tidewater_model::sql::SqlRequest;
use tidewater_model::{Code, Error, Lsn, Result, Version, limits};
use tidewater_transfer::{Keys, Restore, Scope, Sink, Summary};
use transaction::{Script, Transaction};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    at: At,
    #[serde(default)]
    preview: bool,
    limit: Option<usize>,
    table: Option<String>,
    #[serde(default)]
    only_deleted: bool,
    #[serde(default)]
    without_releases: Vec<Version>,
    #[serde(default)]
    with_releases: Vec<Version>,
    if_lsn: Option<Lsn>,
    id: Option<String>,
}

pub(super) async fn post(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Body(options): Body<Options>,
) -> Result<Json<Value>> {
    let id = options.id.clone().unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
    let running = match options.preview {
        true => Default::default(),
        false => history.0.restores.begin(&name, &id)?,
    };
    let guard = CancelOnDrop(running.clone());
    let reply = async {
        let control = &history.0.control;
        let (past, home) =
            tokio::try_join!(history.named(&name, Some(options.at)), control.describe(&name))?;
        if past.db != home.id {
            return Err(Code::Conflict.error(format!(
                "{name} was another database then, which has been deleted: bring it back under a \
                 new name, with {}",
                fork_command(&past)
            )));
        }
        // Any request brings the database to its app's newest version, which the rows must be for.
        let read = SqlRequest::single(bare("SELECT 1"));
        let read = control.router().sql(&name, Some(past.db), read, Forward::Allowed).await?;
        let current = at_least(&history.0.lake, past.db, read.reply.position.lsn).await?;
        let restore = move |shared: &Shared| {
            let without_releases = &options.without_releases;
            let source = Source { shared, past: &past, without_releases, running: &running };
            let scope = Scope { table: options.table.clone(), only_deleted: options.only_deleted };
            let job = Job { source, options: &options, scope, id: &id };
            job.run(current).map_err(|error| match error.code {
                Code::TooLarge => too_large(&past),
                _ => error,
            })
        };
        history.on_thread(restore).await
    };
    let reply = reply.await;
    _ = guard.0.let_go();
    reply.map(Json)
}

struct Job<'a> {
    source: Source<'a>,
    options: &'a Options,
    scope: Scope,
    id: &'a str,
}

impl Job<'_> {
    fn run(&self, current: Database) -> Result<Value> {
        let past = self.source.past;
        check_between(&self.options.with_releases, past.version, current.version)?;
        let mut files = Files::open(self.source, current)?;
        let (mut summary, mut lsn) = (Summary::default(), None);
        if self.options.preview {
            summary = self.plan(&files, None, &mut |_| Ok(()))?;
        } else {
            lsn = Some(self.apply(&mut files, &mut summary)?);
        }
        let is_listed = self.options.limit.is_some();
        Ok(json!({
            "restored": json::state(past),
            "current": json::state(&files.state),
            "schema": summary.schema,
            "tables": Vec::from_iter(summary.tables.iter().map(|it| reply::table(it, is_listed))),
            "releases": files.releases,
            "applied": lsn.is_some_and(|lsn| lsn != files.state.position().lsn),
            "lsn": lsn,
            "moment": lsn.map(|lsn| json::moment(past, lsn)),
        }))
    }

    fn restore<'a>(
        &'a self,
        files: &'a Files,
        only: Option<&'a Keys>,
        reused: &'a Keys,
    ) -> Restore<'a> {
        let (current, wanted) = (&files.current.connection, &files.wanted.connection);
        let listed = self.options.limit.unwrap_or(0).min(super::diff::MOST_ROWS);
        Restore { current, wanted, scope: &self.scope, only, reused, listed }
    }

    fn plan(&self, files: &Files, only: Option<&Keys>, sink: Sink<'_>) -> Result<Summary> {
        let reused = match self.scope.only_deleted {
            true => files.reused_rowids(self.source)?,
            false => Keys::default(),
        };
        let mut sink = |statement| self.source.running.check().and_then(|()| sink(statement));
        let summary = self.restore(files, only, &reused).plan(&mut sink)?;
        if summary.least_bytes > limits::RESTORE_BYTES as u64 {
            return Err(too_large(self.source.past));
        }
        Ok(summary)
    }

    /// Leaves `files` at the state that it replaced, and `summary` as what it did to that.
    fn apply(&self, files: &mut Files, summary: &mut Summary) -> Result<Lsn> {
        let Source { shared, past, running, .. } = self.source;
        let mut script;
        (script, *summary) = Script::record(shared, |sink| self.plan(files, None, sink))?;
        self.check_wanted(files, summary)?;

        let began = Instant::now();
        let transaction =
            Transaction::begin(shared.control.router(), &past.name, past.db, running)?;
        let mut played = transaction.play(&mut script);
        let has_missed_writes = transaction.lsn != files.state.position().lsn;
        if has_missed_writes && !played.as_ref().is_err_and(|it| it.code == Code::TooLarge) {
            running.check()?;
            let current = wait(at_least(&shared.lake, past.db, transaction.lsn))?;
            let missed = files.catch_up(self.source, current.clone())?;
            let mut differing = std::mem::take(&mut summary.keys);
            match &missed {
                Some(missed) => differing.add_all(missed),
                None => *files = Files::open(self.source, current)?,
            }
            let only = Some(&differing).filter(|keys| missed.is_some() && keys.is_whole());
            let missed = missed.filter(|_| played.is_ok() && !self.scope.only_deleted);
            let mut next;
            (next, *summary) = Script::record(shared, |sink| match &missed {
                Some(missed) => {
                    self.restore(files, None, &Keys::default()).correct(missed, sink)?;
                    self.plan(files, only, &mut |_| Ok(()))
                }
                None => self.plan(files, only, sink),
            })?;
            self.check_wanted(files, summary)?;
            played = match played {
                _ if missed.is_some() => transaction.play(&mut next),
                Ok(()) if next.is_same_as(&script) => Ok(()),
                _ => transaction.start_again().and_then(|()| transaction.play(&mut next)),
            };
        }
        let committed = played.and_then(|()| transaction.commit(summary.writes.then_some(self.id)));
        committed.map_err(|error| match error.code {
            Code::OutcomeUnknown => error,
            _ if began.elapsed() > limits::TRANSACTION_TIME => too_large(past),
            _ => error,
        })
    }

    /// Refuses a restore that would do other than its user must expect.
    fn check_wanted(&self, files: &Files, summary: &Summary) -> Result<()> {
        self.check_unchanged(&files.state)?;
        let blocks = |release: &&crate::releases::Release| {
            let mut tables = release.tables.iter().filter(|it| self.scope.has(&it.table));
            // If nothing else differs, it can only be the release that was to be undone.
            tables.any(|it| match self.scope.only_deleted {
                true => it.deleted > it.inserted,
                false => it.loses || (it.overwrites && !summary.writes),
            }) && !self.options.with_releases.contains(&release.version)
        };
        match Vec::from_iter(files.releases.iter().filter(blocks).map(|it| it.version))[..] {
            [] => Ok(()),
            ref blocking => Err(reply::in_the_way(&files.state.name, blocking, &files.releases)),
        }
    }

    /// An upgrade or a move is no write of a client's, and beginning the restore may have caused one.
    fn check_unchanged(&self, current: &Database) -> Result<()> {
        let since = self.options.if_lsn.filter(|since| *since != current.position().lsn);
        let Some(since) = since else { return Ok(()) };
        for record in items(self.source.shared.lake.records(None, current)) {
            let record = record?;
            if record.position.lsn > since && record.event == Event::Write {
                return Err(Code::Conflict.error(format!(
                    "{} has been written to since the preview: preview it again, or restore it \
                     anyway, which undoes those writes too",
                    current.name
                )));
            }
        }
        Ok(())
    }
}

fn fork_command(past: &Database) -> String {
    let moment = json::moment(past, past.position().lsn);
    format!("`tidewater db create NEW --region REGION --from {}@{moment}`", past.name)
}

fn too_large(past: &Database) -> Error {
    Code::TooLarge.error(format!(
        "a restore is one write, and this one passes the limits of {} MiB and {:?}, or its \
         home's buffer or memory, so {} is unchanged: make a copy of that moment, which may be of any size, with {}",
        limits::RESTORE_BYTES >> 20,
        limits::TRANSACTION_TIME,
        past.name,
        fork_command(past)
    ))
}
