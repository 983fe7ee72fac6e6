//! A client that reads and writes at homes, in every way that the interface allows.

use super::hrana::{self, Stream, Then};
use super::socket::Socket;
use super::{SOAK_KEY_LIFE, Workload};
use crate::app;
use crate::record::{Answer, Call, Look, Moment, Note, Outcome, Shape, Table, Via, Write};
use rand::prelude::*;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use tidewater_dev::{Client, Failure};

/// The code of a transaction that the client gave up before it sent `COMMIT`.
const NOT_COMMITTED: &str = "NOT_COMMITTED";
/// The code of a transaction that was said to have ended, and then took more statements.
const WENT_ON: &str = "WENT_ON";
const MOST_SOCKETS: usize = 8;
const KEYED_ATTEMPTS: usize = 6;
const REMEMBERED_KEYS: usize = 16;

pub struct User<'a> {
    workload: &'a Workload,
    rng: StdRng,
    /// Whether it forbids forwarding. It then keeps to the node that last answered for a database,
    /// and so goes on asking deposed leaders and former homes.
    is_direct: bool,
    node_of: BTreeMap<String, usize>,
    /// By node and path, if it uses WebSockets.
    sockets: Option<BTreeMap<(&'a str, String), Socket>>,
    /// Acknowledged writes to send again under their keys, and when each was first sent.
    repeatable: Vec<(Write, Instant)>,
}

impl<'a> User<'a> {
    pub fn new(workload: &'a Workload, mut rng: StdRng, over_sockets: bool) -> Self {
        let sockets = over_sockets.then(BTreeMap::new);
        let is_direct = rng.random_ratio(1, 3);
        Self { workload, rng, is_direct, node_of: BTreeMap::new(), sockets, repeatable: Vec::new() }
    }

    pub fn run(mut self) {
        let mut db = self.workload.any_database(&mut self.rng);
        while self.workload.goes_on() {
            // A client that flitted about would soon wait for a broken home, as would all others.
            if self.rng.random_ratio(1, 40) {
                db = self.workload.any_database(&mut self.rng);
            }
            let _ = match self.rng.random_range(0..100) {
                0..45 => self.write(&db),
                45..47 => self.repeat(),
                47..52 => self.look(&db),
                _ => self.read(&db),
            };
            self.workload.rest(&mut self.rng, self.workload.load.rest_ms);
        }
    }

    /// Writes once more, checks the database's pages, and returns its last entry.
    pub fn settle(&mut self, db: &str) -> Option<i64> {
        self.is_direct = false;
        let Ok(Answer::Appended { n, .. }) = self.write(db) else { return None };
        self.look(db).ok()?;
        let verdict = self.pick_node(db).1.sql(db, "PRAGMA integrity_check").ok()?;
        if verdict[0][0] != "ok" {
            self.workload.recorder.note(Note::Trouble(format!("{db} is corrupt: {verdict}")));
        }
        Some(n)
    }

    fn read(&mut self, db: &str) -> Outcome {
        let by_error = self.rng.random_ratio(1, 5);
        let sql = if by_error { app::READ_BY_ERROR } else { app::READ };
        self.ask(db, None, Call::Read { db: db.into() }, |stream| {
            let (n, tag) = match stream.query(sql) {
                Ok(table) => pair(&table)?,
                Err(failure) => tip_in(&failure.message).ok_or(failure)?,
            };
            Ok(Answer::Tip { n, tag })
        })
    }

    fn look(&mut self, db: &str) -> Outcome {
        let version = Some(self.pick_version()).filter(|_| self.rng.random());
        let look = Look { db: Some(db.into()), at: Moment::Now, version, via: Via::Sql };
        self.ask(db, version, Call::Look(look), |stream| {
            stream.query(&app::look_in(version)).map(Answer::Rows)
        })
    }

    fn write(&mut self, db: &str) -> Outcome {
        let shape = match self.rng.random_range(0..100) {
            0..45 => Shape::Statement,
            45..85 => Shape::Batch,
            85..93 => Shape::Interactive,
            93..98 => Shape::FailingBatch,
            _ => Shape::Abandoned,
        };
        let most_bytes = match self.rng.random_range(0..500) {
            _ if self.workload.flooding.load(SeqCst) => 100_000,
            0 => 600_000,
            1..20 => 5_000,
            _ => 100,
        };
        let over_socket = self.sockets.is_some();
        let may_have_key = matches!(shape, Shape::Statement | Shape::Batch) && !over_socket;
        let write = Write {
            db: db.into(),
            tag: self.workload.next_tag(),
            version: self.pick_version(),
            shape,
            keyed: may_have_key && self.rng.random_ratio(1, 3),
            over_socket,
            misfit: self.rng.random_ratio(1, 15),
            ballast_bytes: self.rng.random_range(1..most_bytes),
        };
        let began = Instant::now();
        let mut outcome = self.attempt(&write);
        for _ in (1..KEYED_ATTEMPTS).filter(|_| write.keyed) {
            if outcome.as_ref().is_err_and(|it| it.is_transient() || it.code == "OUTCOME_UNKNOWN") {
                self.workload.rest(&mut self.rng, 50);
                outcome = self.attempt(&write);
            }
        }
        if write.keyed && outcome.is_ok() {
            self.repeatable.push((write, began));
            if self.repeatable.len() > REMEMBERED_KEYS {
                self.repeatable.swap_remove(self.rng.random_range(0..REMEMBERED_KEYS));
            }
        }
        outcome
    }

    fn repeat(&mut self) -> Outcome {
        if self.workload.load.soak {
            self.repeatable.retain(|(_, began)| began.elapsed() < SOAK_KEY_LIFE / 2);
        }
        let write = self.repeatable.choose(&mut self.rng).cloned();
        write.map_or(Ok(Answer::Done), |(write, _)| self.attempt(&write))
    }

    fn attempt(&mut self, write: &Write) -> Outcome {
        let call = Call::Write(write.clone());
        let outcome = self.ask(&write.db, Some(write.version), call, |stream| {
            let (n, prev) = pair(&send_write(stream, write)?)?;
            Ok(Answer::Appended { n, prev, lsn: stream.lsn() })
        });
        if outcome.as_ref().is_err_and(|failure| failure.code == "BUFFER_FULL") {
            self.workload.buffer_refusals.fetch_add(1, SeqCst);
        }
        outcome
    }

    /// Mostly a live version, and now and then one that has been retired.
    fn pick_version(&mut self) -> u32 {
        let newest = self.workload.version.load(SeqCst);
        let oldest = app::oldest_live(newest) - u32::from(self.rng.random_ratio(1, 10));
        self.rng.random_range(oldest.max(1)..=newest)
    }

    fn pick_node(&mut self, db: &str) -> (&'a str, Client) {
        let nodes = &self.workload.nodes;
        let any = self.rng.random_range(0..nodes.len());
        let (name, client) = &nodes[*self.node_of.entry(db.into()).or_insert(any)];
        // A short wait keeps the load up through a pause, and a long one hears the node's verdict.
        let timeout = Duration::from_secs(if self.rng.random_ratio(1, 4) { 20 } else { 2 });
        let client = client.with_timeout(timeout);
        (
            name,
            if self.is_direct { client.with_header("tidewater-forward", "never") } else { client },
        )
    }

    fn ask(
        &mut self,
        db: &str,
        version: Option<u32>,
        call: Call,
        send: impl Fn(&mut Stream) -> Outcome,
    ) -> Outcome {
        let (name, mut client) = self.pick_node(db);
        if let Call::Write(Write { keyed: true, tag, .. }) = call {
            let key = format!("{}-{tag}", self.workload.header.app);
            client = client.with_header("idempotency-key", &key);
        }
        let outcome = self.workload.recorder.record(name, call, || {
            let Some(sockets) = &mut self.sockets else {
                return send(&mut Stream::new(&client, db, version));
            };
            let place = (name, format!("/db/{}/", hrana::target(db, version)));
            let open = || Socket::open(&client, &place.1, self.workload.tls.as_ref());
            let mut socket = sockets.remove(&place).map_or_else(open, Ok)?;
            let outcome = send(&mut Stream::on(&mut socket));
            if sockets.len() == MOST_SOCKETS {
                let any = sockets.keys().choose(&mut self.rng).cloned();
                any.map(|place| sockets.remove(&place));
            }
            sockets.extend((!socket.is_spent).then_some((place, socket)));
            outcome
        });
        // A direct client outwaits a silent node, which may wake believing that it still leads.
        let is_silent = |it: &Failure| it.status == 0 && it.code == "OUTCOME_UNKNOWN";
        let has_reached_home = |it: &Failure| {
            matches!(it.status, 200 | 410) && !matches!(&*it.code, "NOT_HOME" | "UNAVAILABLE")
        };
        let stays = |it: &Failure| has_reached_home(it) || self.is_direct && is_silent(it);
        let is_lost = outcome.as_ref().is_err_and(|failure| !stays(failure));
        if is_lost || (!self.is_direct && self.rng.random_ratio(1, 10)) {
            self.node_of.remove(db);
        }
        outcome
    }
}

/// Returns the rows of the statement that appends.
fn send_write(stream: &mut Stream, write: &Write) -> Result<Table, Failure> {
    let mut rest = app::finish(&write.tag.to_string(), &write.ballast_bytes.to_string()).to_vec();
    if write.tag % 5 == 0 {
        rest.extend(app::UNDONE.map(String::from));
    }
    let begin = if write.tag % 2 == 0 { "BEGIN" } else { "BEGIN IMMEDIATE" }.to_string();
    match write.shape {
        Shape::Statement => stream.query(&app::append(write, None, true)),
        Shape::Batch | Shape::FailingBatch => {
            rest.splice(..0, [begin, app::append(write, None, false)]);
            rest.extend((write.shape == Shape::FailingBatch).then(|| app::FAIL.into()));
            rest.push("COMMIT".into());
            Ok(stream.run(&rest, Then::Close)?.swap_remove(1))
        }
        Shape::Interactive | Shape::Abandoned => {
            let read =
                stream.run(&[begin, app::READ.into()], Then::StayOpen).map_err(uncommitted)?;
            // A few think for long enough to be overtaken by a fault or a move, or to idle out.
            if write.tag % 151 == 0 {
                std::thread::sleep(Duration::from_secs(write.tag as u64 % 7));
            }
            let append = app::append(write, Some(pair(&read[1])?), false);
            let mut appended = match stream.run(&[append], Then::StayOpen) {
                Err(ended) if ended.code == "CONFLICT" => return Err(go_on(stream, &rest, ended)),
                appended => appended.map_err(uncommitted)?,
            };
            if write.shape == Shape::Abandoned {
                rest.push("ROLLBACK".into());
                stream.run(&rest, Then::Close).map_err(uncommitted)?;
                return Err(Failure {
                    status: 200,
                    code: NOT_COMMITTED.into(),
                    message: "".into(),
                });
            }
            rest.push("COMMIT".into());
            stream.run(&rest, Then::Close)?;
            Ok(appended.remove(0))
        }
    }
}

/// As a careless client does. Its other statements must fail too, or half a write would commit.
fn go_on(stream: &mut Stream, rest: &[String], ended: Failure) -> Failure {
    let mut statements = rest.iter().cloned().chain(["COMMIT".into()]);
    match statements.find(|sql| stream.run(std::slice::from_ref(sql), Then::StayOpen).is_ok()) {
        Some(sql) => Failure { code: WENT_ON.into(), message: format!("{ended}: {sql}"), ..ended },
        None => ended,
    }
}

/// Before `COMMIT` is sent, no outcome is unknown.
fn uncommitted(failure: Failure) -> Failure {
    match failure.code.as_str() {
        "OUTCOME_UNKNOWN" => Failure { code: NOT_COMMITTED.into(), ..failure },
        _ => failure,
    }
}

fn pair(table: &Table) -> Result<(i64, i64), Failure> {
    let cell = |index: usize| table.rows.first()?.get(index)?.as_i64();
    let malformed =
        || Failure { status: 200, code: "MALFORMED".into(), message: format!("{table:?}") };
    cell(0).zip(cell(1)).ok_or_else(malformed)
}

fn tip_in(message: &str) -> Option<(i64, i64)> {
    let (n, tag) = message.split_once('<')?.1.split_once('>')?.0.split_once(' ')?;
    n.parse().ok().zip(tag.parse().ok())
}
