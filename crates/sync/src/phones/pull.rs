//! Answers a pull with the changes after its cursor, or with a snapshot if those are in any doubt.

use super::changes::Base;
use super::lines::Lines;
use super::marks::{Marks, Writer};
use super::schema::FileSchema;
use super::{Caller, Phones, check_count, parse};
use crate::Download;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use tidewater_live::Follower;
use tidewater_model::schema::Schema;
use tidewater_model::{Code, Lsn, Position, Result};
use tidewater_schema::App;
use tokio::sync::mpsc;

const MOST_WRITERS: usize = 10_000;
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// How often a snapshot begins, if changes of schema keep outdating it.
const TRIES: usize = 3;

#[derive(Deserialize)]
struct Pull {
    database: Option<String>,
    cursor: Option<String>,
    #[serde(default)]
    writers: Vec<Writer>,
    #[serde(default)]
    wait_ms: u64,
}

/// A pull, with the database's schema as it stood at one position.
pub struct Pulling<'a> {
    pub phones: &'a Phones,
    pub caller: &'a Caller,
    pub app: App,
    pub own: Arc<Schema>,
    pub schema: Arc<FileSchema>,
    position: Position,
}

impl Phones {
    /// Answers `sync/pull`. A wait for changes ends early once `closing` does.
    pub async fn pull(
        &self,
        caller: Caller,
        body: Bytes,
        closing: BoxFuture<'static, ()>,
    ) -> Result<Download> {
        let ((sender, mut pieces), phones) = (mpsc::channel(1), self.clone());
        self.0.runtime.spawn(async move {
            let mut lines = Lines::new(&caller.name, sender.clone());
            let outcome = tokio::select! {
                outcome = phones.answer(&caller, &body, closing, &mut lines) => outcome,
                () = sender.closed() => return,
            };
            lines.finish(outcome).await;
        });
        let stopped = || Code::Unavailable.error("this node is stopping");
        let first = pieces.recv().await.ok_or_else(stopped)??;
        let rest = stream::poll_fn(move |context| pieces.poll_recv(context));
        Ok(stream::iter([Ok(first)]).chain(rest).boxed())
    }

    async fn answer(
        &self,
        caller: &Caller,
        body: &[u8],
        closing: BoxFuture<'static, ()>,
        lines: &mut Lines,
    ) -> Result<()> {
        let pull: Pull = parse(body)?;
        check_count("writers", pull.writers.len(), MOST_WRITERS)?;
        pull.database.iter().try_for_each(|it| self.check_identity(caller.db, it))?;
        let read_marks = || Marks::read((caller, caller.version), &pull.writers, None);
        if pull.wait_ms > 0 {
            let (pulling, mut follower) = self.begin(caller).await?;
            if pulling.place_of(&pull) == Some(pulling.position.lsn) {
                tokio::select! {
                    _ = follower.next() => {}
                    () = tokio::time::sleep(LONGEST_WAIT.min(Duration::from_millis(pull.wait_ms))) => {}
                    () = closing => {}
                }
            }
        }
        let (marks, end) = read_marks().await?;
        let (mut pulling, _) = self.begin(caller).await?;
        if let Some(from) = pulling.place_of(&pull)
            && pulling.bring(lines, (from, Base::Exact), (&marks, end)).await?
        {
            return Ok(());
        }
        for _ in 0..TRIES {
            metrics::counter!("tidewater_sync_snapshots_total").increment(1);
            let written = pulling.write_tables(lines).await;
            if written.is_ok() {
                let (marks, end) = read_marks().await?;
                if pulling
                    .bring(lines, (pulling.position.lsn, Base::Snapshot), (&marks, end))
                    .await?
                {
                    return Ok(());
                }
            }
            let outdated = std::mem::replace(&mut pulling, self.begin(caller).await?.0);
            // A query may fail because its table has just been changed.
            if outdated.schema.digest == pulling.schema.digest {
                written?;
            }
        }
        Err(Code::Unavailable.error(
            "the database's schema, or a row with a NULL in its key, changed during each try at a \
             snapshot: pull again",
        ))
    }

    /// The follower is at the same position.
    async fn begin<'a>(&'a self, caller: &'a Caller) -> Result<(Pulling<'a>, Follower)> {
        let mut follower = self.0.live.follow(caller.wanted(None)).await?;
        let (standing, own) = (follower.standing(), follower.own_schema().await?);
        let app = self.app(caller, &standing).await?;
        let schema = self.file_schema(&app, (caller.version, standing.version), &own)?;
        let position = standing.position;
        Ok((Pulling { phones: self, caller, app, own, schema, position }, follower))
    }
}

impl Pulling<'_> {
    fn place_of(&self, pull: &Pull) -> Option<Lsn> {
        self.phones.place_of(pull.cursor.as_ref()?, (self.caller.db, self.position), &self.schema)
    }

    /// Ends the reply at the position where the marks were read, if changes lead there.
    async fn bring(
        &self,
        lines: &mut Lines,
        (from, base): (Lsn, Base),
        (marks, end): (&Marks, Position),
    ) -> Result<bool> {
        let is_reached = end.epoch.last_outranking() == self.position.epoch.last_outranking()
            && self.write_changes(lines, [from, end.lsn], base).await?;
        if is_reached {
            let (phones, db) = (self.phones, self.caller.db);
            lines.line(serde_json::json!({
                "type": "end", "database": phones.identity(db), "lsn": end.lsn,
                "cursor": phones.cursor(db, end, &self.schema), "marks": marks.by_writer,
            }));
        }
        Ok(is_reached)
    }
}
