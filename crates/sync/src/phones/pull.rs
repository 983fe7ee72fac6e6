//! Answers a pull with the changes after its cursor, or with a snapshot if those are in any doubt.

use super::changes::Base;
use super::lines::Lines;
use super::marks::{Marks, Writer};
use super::own_rows::{Extent, Holdings, Owned};
use super::schema::FileSchema;
use super::{Caller, Phones, check_count, if_made, parse};
use crate::Download;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_live::Follower;
use tidewater_model::schema::Schema;
use tidewater_model::{Code, Error, Lsn, Position, Result, TableId};
use tidewater_schema::App;
use tokio::sync::mpsc;

const MOST_WRITERS: usize = 10_000;
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// How often a snapshot begins, if changes of schema keep outdating it.
const TRIES: usize = 3;
/// How often a user's pull goes back to the home for more, before a snapshot takes its place.
const ROUNDS: usize = 5;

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
    pub position: Position,
}

/// What one request has read at the home. The pull ends at its position.
struct Ending {
    marks: Marks,
    owned: BTreeMap<TableId, Owned>,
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
        let place = |pulling: &Pulling| pulling.place_of(pull.cursor.as_ref()?);
        if pull.wait_ms > 0 {
            let (pulling, mut follower) = self.begin(caller).await?;
            if place(&pulling).is_some_and(|it| it.0 == pulling.position.lsn) {
                tokio::select! {
                    _ = follower.next() => {}
                    () = tokio::time::sleep(LONGEST_WAIT.min(Duration::from_millis(pull.wait_ms))) => {}
                    () = closing => {}
                }
            }
        }
        let (mut pulling, _) = self.begin(caller).await?;
        if let Some(from) = place(&pulling)
            && pulling.bring_from(lines, from, &pull.writers).await?
        {
            return Ok(());
        }
        for _ in 0..TRIES {
            metrics::counter!("tidewater_sync_snapshots_total").increment(1);
            let written = pulling.bring_anew(lines, &pull.writers).await;
            if written.as_ref().is_ok_and(|is_done| *is_done) {
                return Ok(());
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
        let schema = self.file_schema(
            &app,
            (caller.version, standing.version),
            (&own, caller.user.is_some()),
        )?;
        let position = standing.position;
        Ok((Pulling { phones: self, caller, app, own, schema, position }, follower))
    }
}

impl Pulling<'_> {
    /// Says whether changes lead on from the cursor. If they don't, nothing has been written.
    async fn bring_from(
        &self,
        lines: &mut Lines,
        (from, holdings): (Lsn, Holdings),
        writers: &[Writer],
    ) -> Result<bool> {
        let mut asked = BTreeMap::new();
        for _ in 0..ROUNDS {
            let ending = match self.read_ending(lines, writers, &asked).await {
                // A release may have changed those tables, which a snapshot finds out.
                Err(_) if !asked.is_empty() => return Ok(false),
                ending => ending?,
            };
            let Some(ending) = ending else { return Ok(false) };
            let net = self.changes(lines, [from, ending.position.lsn], Base::Exact).await?;
            let Some(mut net) = net else { return Ok(false) };
            let mut lacking = Vec::new();
            for table in self.touched_by(&net) {
                let had = holdings.get(&table).copied().unwrap_or_default();
                match ending.owned.get(&table) {
                    None => lacking.push((table, Extent::Keys)),
                    Some(now) if now.has_rows() => net.narrow(table, |_, _| [false; 2]),
                    Some(now) if self.narrow(&mut net, table, had, now) => {}
                    Some(_) => lacking.push((table, Extent::Rows)),
                }
            }
            if lacking.is_empty() {
                net.write(lines).await?;
                return self.end(lines, ending, holdings).await.map(|()| true);
            }
            asked.extend(lacking);
        }
        Ok(false)
    }

    /// Says whether changes led from the snapshot's first page to its end.
    async fn bring_anew(&self, lines: &mut Lines, writers: &[Writer]) -> Result<bool> {
        self.write_tables(lines).await?;
        let own = self.schema.tables.iter().filter(|it| it.1.owner.is_some());
        let asked = own.map(|(id, _)| (*id, Extent::Rows)).collect();
        let Some(ending) = self.read_ending(lines, writers, &asked).await? else {
            return Ok(false);
        };
        let span = [self.position.lsn, ending.position.lsn];
        let Some(net) = self.changes(lines, span, Base::Snapshot).await? else { return Ok(false) };
        net.write(lines).await?;
        self.end(lines, ending, Holdings::new()).await.map(|()| true)
    }

    /// `None` if the database has gone on to another history.
    async fn read_ending(
        &self,
        lines: &mut Lines,
        writers: &[Writer],
        asked: &BTreeMap<TableId, Extent>,
    ) -> Result<Option<Ending>> {
        let tables = asked.iter().map(|(id, extent)| (&self.schema.tables[id], *extent));
        let queries = tables.clone().map(|(table, extent)| self.ask_for(table, extent));
        let queries = queries.chain([Marks::query(writers, None)]).collect();
        let version =
            if asked.is_empty() { self.caller.version } else { Some(self.schema.version) };
        let (mut results, position) =
            self.caller.read_all(version, queries).await.map_err(explain_size)?;
        let marks = results.pop().expect("the marks come last");
        let results = results.into_iter().map(|it| it.map_err(|error| explain_size(error.into())));
        let results = results.collect::<Result<Vec<_>>>()?;
        lines.hold(results.iter().map(|rows| rows.bytes()).sum())?;
        let owned = tables.zip(results);
        let owned = owned.map(|((it, extent), rows)| (it.table.id, self.owned(it, extent, rows)));
        let ending = Ending {
            marks: Marks::of(writers, &if_made(marks)?)?,
            owned: owned.collect(),
            position,
        };
        let is_same_history =
            position.epoch.last_outranking() == self.position.epoch.last_outranking();
        Ok(is_same_history.then_some(ending))
    }

    async fn end(&self, lines: &mut Lines, ending: Ending, mut holdings: Holdings) -> Result<()> {
        for (table, owned) in &ending.owned {
            owned.note_in(&mut holdings, *table);
            owned.write(lines, &self.schema.tables[table]).await?;
        }
        lines.line(serde_json::json!({
            "type": "end", "database": self.phones.identity(self.caller.db), "lsn": ending.position.lsn,
            "cursor": self.cursor(ending.position, &holdings), "marks": ending.marks.by_writer,
        }));
        Ok(())
    }
}

fn explain_size(error: Error) -> Error {
    if error.code != Code::TooLarge {
        return error;
    }
    let remedy = "give the user fewer, or sync a large table whole";
    error
        .code
        .error(format!("a user's own rows must fit in one reply, so {remedy} ({})", error.message))
}
