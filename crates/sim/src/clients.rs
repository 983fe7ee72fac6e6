//! Clients. They find homes by trial and keep stale hints, so former homes and deposed leaders are
//! asked often.

use crate::app::{self, Write};
use crate::check::{Attempt, Fate, Seen};
use crate::choices::ms;
use crate::coverage::reached;
use crate::plan::Story;
use crate::sim::Sim;
use crate::world::OUTSIDE;
use rand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_edge::Reply;
use tidewater_model::home::{GroupCall, GroupReply, Refusal};
use tidewater_model::sql::{Command, Condition, Output, SqlReply, SqlRequest, Statement, Step};
use tidewater_model::{Code, DbId, GroupId, NodeId, Version};

const TIMEOUT: Duration = ms(2000);
const TRIES: u32 = 12;

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Plain,
    Keyed,
    Interactive,
}

pub struct Client {
    sim: Sim,
    homes: BTreeMap<DbId, GroupId>,
    leaders: BTreeMap<GroupId, NodeId>,
    /// A group that it asks before the database need have arrived there.
    guess: Option<GroupId>,
}

impl Client {
    pub fn new(sim: &Sim) -> Self {
        Self { sim: sim.clone(), homes: BTreeMap::new(), leaders: BTreeMap::new(), guess: None }
    }

    /// Calls a group's leader, following refusals that say that nothing ran.
    pub async fn call_group(&mut self, group: GroupId, call: &GroupCall) -> Option<Reply> {
        let sim = &self.sim;
        let edges = sim.world().live_edges();
        // The caller of a move or a change of members waits for longer than one of SQL.
        let timeout = if matches!(call, GroupCall::Sql { .. }) { TIMEOUT } else { TIMEOUT * 3 };
        let first = sim.pick(&edges);
        let mut one_after_another = edges.iter().copied().cycle().skip_while(|&node| node != first);
        let mut reply = None;
        for tries in 0..TRIES {
            // A gateway doesn't call a node that it knows to be down or mute, unless it is told to.
            let mut others = one_after_another.by_ref().take(edges.len());
            let to = self
                .leaders
                .remove(&group)
                .or_else(|| others.find(|&it| sim.world().is_awake(it)))
                .unwrap_or(first);
            let via = if sim.chance(0.3) { sim.pick(&edges) } else { OUTSIDE };
            reply = sim.group_call(via, to, group, call.clone(), timeout).await;
            crate::floods::check(call, reply.as_ref()?);
            let Err(Refusal::NotLeader { leader, .. }) = reply.as_ref()? else {
                self.leaders.insert(group, to);
                break;
            };
            self.leaders.extend(leader.map(|leader| (group, leader)));
            sim.sleep(ms(10) * tries).await;
        }
        reply
    }

    /// Calls a database's home, following its moves.
    pub async fn call_home(&mut self, db: DbId, call: &GroupCall) -> Option<Reply> {
        let mut reply = None;
        for _ in 0..TRIES {
            let group = self.homes.remove(&db).unwrap_or_else(|| self.sim.with(|it| it.hint(db)));
            reply = self.call_group(group, call).await;
            match reply.as_ref()? {
                Err(Refusal::Moved { to, .. }) => {
                    reached("request: sent on by a former home");
                    self.homes.insert(db, to.group);
                }
                Err(Refusal::Failed(error)) if error.code == Code::NotFound => {
                    let is_deleted = self.sim.world().history.deleted.contains_key(&db);
                    // A read that began in the storm may last until the run ends with a write-off.
                    let is_written_off = error.message.contains("was written off")
                        && self.sim.world().store.ledger.is_fenced(group);
                    assert!(
                        is_deleted || is_written_off || self.guess == Some(group),
                        "P3: group {group} doesn't know database {db}: {error}"
                    );
                    break;
                }
                Err(Refusal::NotLeader { .. }) => break,
                _ => {
                    self.homes.insert(db, group);
                    break;
                }
            }
        }
        reply
    }

    /// The reply, or else what is known without one.
    pub async fn sql(&mut self, db: DbId, request: SqlRequest) -> Result<SqlReply, Fate> {
        let (why, fate) =
            match self.call_home(db, &GroupCall::Sql { db, request, witness: None }).await {
                Some(Ok(GroupReply::Sql(reply))) => return Ok(reply),
                Some(Ok(other)) => panic!("SQL was answered with {other:?}"),
                None => ("no answer", Fate::Unknown),
                Some(Err(Refusal::Failed(error))) => {
                    tracing::debug!("database {db} refused: {error}");
                    let is_unknown = error.code == Code::OutcomeUnknown;
                    (error.code.name(), if is_unknown { Fate::Unknown } else { Fate::NotApplied })
                }
                Some(Err(_)) => ("no leader found", Fate::NotApplied),
            };
        reached(format!("request: {why}"));
        Err(fate)
    }

    pub async fn work(mut self) {
        let sim = self.sim.clone();
        while sim.world().is_stormy {
            let db = sim.with(|world| world.some_database());
            self.use_database(db).await;
            let think_time = sim.with(|world| world.plan.think_time * world.plan.slowness);
            sim.sleep(if sim.chance(0.3) { ms(1) } else { think_time }).await;
        }
    }

    /// Uses one database hard for a moment, to meet what is happening to it just then.
    pub async fn crowd(mut self, db: DbId) {
        let gap = self.sim.pick(&[ms(1), ms(10), ms(50)]);
        for _ in 0..12 {
            if !self.sim.world().is_stormy {
                return;
            }
            self.use_database(db).await;
            self.sim.sleep(gap).await;
        }
    }

    async fn use_database(&mut self, db: DbId) {
        let sim = self.sim.clone();
        match sim.with(|world| world.rng.random_range(0..20)) {
            0..7 => {
                let is_outage = sim.world().plan.story == Story::Outage;
                assert!(self.read(db).await || !is_outage, "P9: a read failed in the outage");
            }
            7 => self.read_twice(db).await,
            8..14 => _ = self.write(db).await,
            14..17 => self.write_with_key(db).await,
            _ => self.transaction(db).await,
        }
    }

    /// In a storm it may speak any version that has been published, and else one that must work.
    fn begin(&self, db: DbId) -> Attempt {
        self.sim.with(|world| {
            let newest = world.history.published.0;
            let version = match world.is_stormy {
                true => Version(world.rng.random_range(1..=newest)),
                false => Version(newest).min(app::ALWAYS_REACHED),
            };
            let version = world.directory.databases[&db].app.map(|_| version);
            world.history.begin(db, version, world.now)
        })
    }

    fn begin_write(&self, db: DbId, form: Form) -> (Attempt, Write) {
        let attempt = self.begin(db);
        self.sim.with(|world| {
            let breaks = form != Form::Keyed && world.is_stormy && world.rng.random_bool(0.2);
            let write = Write::new(world.next_serial() as i64, breaks, &mut world.rng);
            world.history.send_write(&attempt, &write);
            (attempt, write)
        })
    }

    fn select(&self, attempt: &Attempt) -> Command {
        Command::Execute(app::select_all(attempt.version, self.sim.chance(0.03)))
    }

    pub async fn read(&mut self, db: DbId) -> bool {
        let attempt = self.begin(db);
        let request = request(&attempt, vec![self.select(&attempt)]);
        let Some(seen) = self.sql(db, request).await.ok().as_ref().and_then(seen) else {
            return false;
        };
        reached("request: read");
        self.sim.world().history.end_read(attempt, seen);
        true
    }

    /// A read-only transaction must show the same rows, whatever happens between its reads.
    async fn read_twice(&mut self, db: DbId) {
        let attempt = self.begin(db);
        let begin = Command::Execute(Statement::new("BEGIN TRANSACTION READONLY", Vec::new()));
        let opening = request(&attempt, vec![begin, self.select(&attempt)]);
        let Ok(reply) = self.sql(db, SqlRequest { close: false, ..opening }).await else { return };
        let Some(first) = seen(&reply).filter(|_| succeeded(&reply)) else { return };
        let closing =
            SqlRequest { session: reply.session, ..request(&attempt, vec![self.select(&attempt)]) };
        self.sim.world().history.end_read(attempt, first.clone());
        self.sim.sleep(self.sim.pick(&[ms(1), ms(50), ms(1500)])).await;
        if let Some(second) = self.sql(db, closing).await.ok().as_ref().and_then(seen) {
            reached("request: read again in a read-only transaction");
            assert!(second.rows == first.rows, "P3: the rows at {} changed", first.position);
        }
    }

    fn write_request(&self, attempt: &Attempt, write: &Write) -> SqlRequest {
        let upsert = Command::Execute(app::upsert(&write.rows, attempt.version));
        request(attempt, vec![upsert, self.select(attempt)])
    }

    fn end_write(&self, write: &Write, fate: Fate) -> bool {
        let is_done = matches!(fate, Fate::Done(_));
        if is_done {
            reached("request: write acknowledged");
        }
        self.sim.world().history.end_write(write.token, fate);
        is_done
    }

    pub async fn write(&mut self, db: DbId) -> bool {
        let (attempt, write) = self.begin_write(db, Form::Plain);
        let request = self.write_request(&attempt, &write);
        let fate = self.sql(db, request).await.map_or_else(|fate| fate, |reply| fate_of(&reply));
        self.end_write(&write, fate)
    }

    /// Sends a write again while its outcome is unknown, and at times even after it is known.
    async fn write_with_key(&mut self, db: DbId) {
        let (attempt, write) = self.begin_write(db, Form::Keyed);
        let idempotency_key = Some(write.token.to_string());
        let request = SqlRequest { idempotency_key, ..self.write_request(&attempt, &write) };
        let mut first_home = None;
        for tries in 0..4 {
            // A refusal settles nothing here: another copy of the request may still be on its way.
            if let Ok(fate @ Fate::Done(_)) =
                self.sql(db, request.clone()).await.map(|it| fate_of(&it))
            {
                self.end_write(&write, fate);
                if tries > 0 {
                    reached("request: repeated with its key");
                }
                if *first_home.get_or_insert(self.homes[&db]) != self.homes[&db] {
                    reached("request: repeated with its key after a move");
                }
                if self.sim.chance(0.6) {
                    return;
                }
            }
            self.sim.sleep(ms(400)).await;
        }
    }

    async fn transaction(&mut self, db: DbId) {
        let (attempt, write) = self.begin_write(db, Form::Interactive);
        let plain = |sql| Statement::new(sql, Vec::new());
        let upsert = |row: usize| app::upsert(&write.rows[row..=row], attempt.version);
        let opening =
            request(&attempt, vec![one_after_another(plain("BEGIN IMMEDIATE"), upsert(1))]);
        let session = match self.sql(db, SqlRequest { close: false, ..opening }).await {
            Ok(reply) if succeeded(&reply) && reply.session.transaction.is_some() => reply.session,
            _ => return self.sim.world().history.end_write(write.token, Fate::NotApplied),
        };
        self.sim.sleep(self.sim.pick(&[ms(1), ms(1), ms(50), ms(700)])).await;
        self.sim.world().history.send_commit(write.token);
        let commits = self.sim.chance(0.8);
        let end = plain(if commits { "COMMIT" } else { "ROLLBACK" });
        let closing =
            request(&attempt, vec![one_after_another(upsert(0), end), self.select(&attempt)]);
        let fate = match self.sql(db, SqlRequest { session, ..closing }).await {
            _ if !commits => Fate::NotApplied,
            Ok(reply) => fate_of(&reply),
            Err(fate) => fate,
        };
        if self.end_write(&write, fate) {
            reached("request: interactive transaction committed");
        }
    }
}

/// Has each database written to while a node is paused, and reads it there as the node wakes.
pub async fn ask_the_sleeper(sim: &Sim, node: NodeId, pause: Duration) {
    let wakes_at = sim.now() + pause;
    let mut databases: Vec<_> = sim.world().directory.databases.keys().copied().collect();
    databases.retain(|db| sim.world().directory.databases[db].app.is_none_or(|it| it == app::APP));
    for db in databases {
        let group = sim.world().hint(db);
        sim.spawn(async move |sim| {
            sim.sleep_until(wakes_at - pause / 3).await;
            Client::new(&sim).write(db).await;
        });
        sim.spawn(async move |sim| {
            sim.sleep_until(wakes_at).await;
            let mut client = Client::new(&sim);
            client.homes.insert(db, group);
            client.leaders.insert(group, node);
            reached("request: read at a node that has just woken");
            client.read(db).await;
        });
    }
}

/// Writes at a move's target as soon as it serves, and then reads and writes at the source.
pub async fn ask_both_homes(sim: &Sim, db: DbId, source: GroupId, target: GroupId) {
    let mut client = Client { guess: Some(target), ..Client::new(sim) };
    for tries in 1..8 {
        sim.sleep(ms(30) * tries).await;
        client.homes.insert(db, target);
        if sim.world().is_stormy && client.write(db).await && client.homes[&db] == target {
            reached("request: sent to a former home just after a move");
            client.homes.insert(db, source);
            client.read(db).await;
            client.homes.insert(db, source);
            client.write(db).await;
            return;
        }
    }
}

fn request(attempt: &Attempt, commands: Vec<Command>) -> SqlRequest {
    SqlRequest { commands, close: true, version: attempt.version, ..SqlRequest::default() }
}

/// The second runs only if the first succeeds.
fn one_after_another(first: Statement, second: Statement) -> Command {
    Command::Batch(vec![
        Step { condition: None, statement: first },
        Step { condition: Some(Condition::Ok(0)), statement: second },
    ])
}

/// Whether all of the first command did.
pub fn succeeded(reply: &SqlReply) -> bool {
    let error = match &reply.results[0] {
        Ok(Output::Batch(steps)) => steps.iter().flatten().find_map(|step| step.as_ref().err()),
        other => other.as_ref().err(),
    };
    if let Some(error) = error {
        tracing::debug!("a statement failed: {error}");
        reached(format!("statement: {}", error.code));
        let is_expected =
            !error.code.starts_with("SQL") || error.message.starts_with("UNIQUE constraint");
        assert!(is_expected, "P3: sound SQL failed with {}: {error}", error.code);
    }
    error.is_none()
}

/// What the last command, a select, returned.
fn seen(reply: &SqlReply) -> Option<Seen> {
    match reply.results.last()? {
        Ok(Output::Execute(rows)) => Some(Seen { position: reply.position, rows: rows.to_vecs() }),
        Err(error) if error.is(Code::VersionRetired) => None,
        other => panic!("P3: a sound read gave {other:?}"),
    }
}

fn fate_of(reply: &SqlReply) -> Fate {
    if !succeeded(reply) {
        return Fate::NotApplied;
    }
    Fate::Done(seen(reply).expect("P3: a request wrote, and then could not read"))
}
