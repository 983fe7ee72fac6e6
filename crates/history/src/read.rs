//! Answers a client's SQL at a past moment.
//!
//! The clock reads that moment and `random()` is seeded from it, so every answer can be repeated.

use crate::pages::Reader;
use crate::partial::{Overlay, Progress};
use crate::{History, Shared};
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;
use tidewater_engine::{Client, Context, Done, Outcome, Writes};
use tidewater_lake::Database;
use tidewater_model::schema::Table;
use tidewater_model::sql::{Command, PastRequest, SqlReply, SqlRequest, Statement, TransactionId};
use tidewater_model::{Code, DbId, Moment, Result, Timestamp};
use tokio::sync::Semaphore;

/// The threads that one database's reads may have, so that they leave some for others.
static TURNS: [Semaphore; 251] = [const { Semaphore::const_new(crate::THREADS / 4) }; _];

/// The call is dropped once nobody waits for it, and the thread that it started must hear of that.
struct LeavesOnDrop(Arc<Client>);

impl Drop for LeavesOnDrop {
    fn drop(&mut self) {
        self.0.leave();
    }
}

impl History {
    pub(crate) async fn read(self, past: PastRequest) -> Result<SqlReply> {
        let PastRequest { name, mut candidates, moment, earliest, request } = past;
        if candidates.is_empty() {
            candidates = self.candidates_in_lake(&name, Some(moment)).await?;
        }
        let words = words(&request);
        let likely = move |table: &Table| is_named(table, &words);
        let _ahead = candidates.first().and_then(|db| self.0.lake.foresee(*db, moment, likely));
        let found = self.find(&name, &candidates, Some(moment)).await;
        if found.as_ref().is_err_and(|it| matches!(it.code, Code::NotFound | Code::Erased)) {
            self.check_any_is_of_its_app(&request, &candidates).await?;
        }
        let database = found?;
        request.check_app(database.app)?;
        if let Some(earliest) = earliest {
            self.check_earliest(&database, moment, earliest).await?;
            if let Some(version) = request.version {
                self.check_was_live(&database, moment, version, earliest).await?;
            }
        }
        if let Some(version) = request.version {
            self.check_is_open(&database, version).await?;
        }
        let now = match moment {
            Moment::Time(time) => time,
            Moment::Snapshot(_) => {
                self.0.lake.view(Some(moment)).await?.time.max(database.last.time)
            }
            Moment::Record { .. } => database.last.time,
        };
        metrics::counter!("tidewater_history_reads_total").increment(1);
        let client = Arc::new(Client::new(&name, Duration::ZERO));
        let _leaves = LeavesOnDrop(client.clone());
        let _turn = TURNS[database.db.0 as usize % TURNS.len()].acquire().await;
        self.on_thread(move |shared| read(shared, &client, database, now, request)).await
    }

    /// An app's token is not told when another app's database was made, deleted or erased.
    async fn check_any_is_of_its_app(&self, request: &SqlRequest, named: &[DbId]) -> Result<()> {
        let mut verdict = Ok(());
        for db in named.iter().filter(|_| request.token_app.is_some()) {
            let newest = self.0.lake.database(*db, None).await?;
            verdict = newest.map_or(Ok(()), |it| request.check_app(it.app));
            if verdict.is_ok() {
                break;
            }
        }
        verdict
    }
}

fn read(
    shared: &Shared,
    client: &Arc<Client>,
    database: Database,
    now: Timestamp,
    mut request: SqlRequest,
) -> Result<SqlReply> {
    // The past never changes, so an open transaction holds nothing: it just begins again.
    let resumes = request.session.transaction.take().is_some();
    if resumes {
        request.commands.insert(0, Command::Execute(Statement::new("BEGIN", Vec::new())));
    }
    let position = database.position();
    let mut done = run(shared, client, database, now, &request)?;
    done.results.drain(..usize::from(resumes));
    done.session.transaction = done.transaction.map(|_| TransactionId(0));
    Ok(SqlReply { results: done.results, session: done.session, position, used: None })
}

/// Runs the request again each time that it reaches rows which aren't loaded yet.
fn run(
    shared: &Shared,
    client: &Arc<Client>,
    database: Database,
    now: Timestamp,
    request: &SqlRequest,
) -> Result<Done> {
    let db = database.db;
    let seed = u128::from(db.0) << 64 | u128::from(database.position().lsn.0);
    let read_only =
        Code::ReadOnly.error("the past can't be changed: write without /at/ in the URL");
    let cached = shared.copy(database, request.version);
    let mut progress = Progress::default();
    loop {
        let (outcome, need) = cached.read(|copy| -> Result<_> {
            let mut pages = Overlay::new(Reader::new(&copy.store), &copy.missing, &copy.partials)?;
            let (app, writes) = (copy.release.app.as_ref(), Writes::Refused(read_only.clone()));
            let context = Context {
                db,
                now,
                seed,
                writes,
                client: Some(client),
                ..Context::new(&mut pages, app)
            };
            Ok((shared.engine.run(request, context), pages.need))
        })??;
        match (outcome, need) {
            (_, Some(need)) => {
                let words = words(request);
                let likely = |table: &Table| is_named(table, &words);
                if !cached.change_a_little(|it| it.provide(shared, &need, likely, &mut progress))? {
                    cached.change(|copy| copy.load(shared, |place, _| place == need.table()))?;
                }
            }
            (Outcome::Done(done), _) => return Ok(done),
            (Outcome::Refused(error), _) => return Err(error),
            _ => unreachable!("a read of the newest version, with the full budget, never waits"),
        }
    }
}

/// A guess at the other tables that it needs, so that they can all be fetched at once.
fn words(request: &SqlRequest) -> HashSet<String> {
    let texts = request.commands.iter().flat_map(|command| match command {
        Command::Execute(statement) => vec![&statement.sql],
        Command::Batch(steps) => steps.iter().map(|step| &step.statement.sql).collect(),
        _ => Vec::new(),
    });
    let words =
        texts.flat_map(|sql| sql.split(|sign: char| !sign.is_alphanumeric() && sign != '_'));
    words.map(str::to_ascii_lowercase).collect()
}

fn is_named(table: &Table, words: &HashSet<String>) -> bool {
    let owner = table.name.rsplit_once('_').filter(|_| table.shadow).map(|(owner, _)| owner);
    words.contains(&owner.unwrap_or(&table.name).to_ascii_lowercase())
}
