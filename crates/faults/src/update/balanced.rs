//! Clients behind a balancer that follows `/ready`. They never send a request twice, and an update must
//! fail none of them.
//!
//! The run's other clients can't show that: they call nodes that are down, and break rules on purpose.

use crate::record::{Answer, Call, Note, Recorder, failure, show_time};
use anyhow::Result;
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use tidewater_dev::hrana::Request;
use tidewater_dev::{Client, Cluster, Failure};
use tidewater_model::config::Role;

const APP: &str = "balanced";
/// Each has a database of its own.
const CLIENTS: usize = 6;
const CHECK_EVERY: Duration = Duration::from_millis(250);
const REST: Duration = Duration::from_millis(10);
const INSERT: &str = "INSERT INTO visits DEFAULT VALUES";
const COUNT: &str = "SELECT count(*) FROM visits";

pub struct Balanced<'a> {
    recorder: &'a Recorder,
    may_fail: bool,
    nodes: Vec<(String, Client)>,
    /// The places in `nodes` of those that were last found ready.
    ready: Mutex<Vec<usize>>,
    turn: AtomicUsize,
    is_over: AtomicBool,
}

impl<'a> Balanced<'a> {
    pub fn prepare(cluster: &Cluster, recorder: &'a Recorder, may_fail: bool) -> Result<Self> {
        let (client, nodes) = (cluster.client(), cluster.nodes());
        client.persistently(|it| {
            it.publish(APP, 1, "CREATE TABLE visits (id INTEGER PRIMARY KEY)")
        })?;
        let edges = nodes.iter().filter(|node| node.role == Role::Edge);
        for (number, edge) in (0..CLIENTS).zip(edges.cycle().step_by(2)) {
            client.persistently(|it| {
                it.create(&format!("{APP}-{number}"), &edge.region, Some(APP))
            })?;
        }
        let now = json!(show_time(recorder.now()));
        client.persistently(|it| it.query(APP, COUNT, now.clone()))?;
        let doors = nodes.iter().filter(|node| node.role != Role::Store);
        let nodes = Vec::from_iter(doors.map(|node| (node.name.clone(), client.at(&node.url))));
        let ready = Mutex::new((0..nodes.len()).collect());
        Ok(Self { recorder, may_fail, nodes, ready, turn: 0.into(), is_over: false.into() })
    }

    pub fn run_during<T>(&self, work: impl FnOnce() -> T) -> T {
        std::thread::scope(|scope| {
            for place in 0..self.nodes.len() {
                scope.spawn(move || self.keep_checking(place));
            }
            for number in 0..CLIENTS {
                scope.spawn(move || self.keep_using(&format!("{APP}-{number}"), number == 0));
            }
            let done = work();
            self.is_over.store(true, SeqCst);
            done
        })
    }

    fn keep_checking(&self, place: usize) {
        let client = self.nodes[place].1.with_timeout(Duration::from_secs(1));
        while !self.is_over.load(SeqCst) {
            let is_ready = client.get("/ready").is_ok();
            let mut ready = self.ready.lock();
            ready.retain(|it| *it != place);
            ready.extend(is_ready.then_some(place));
            drop(ready);
            std::thread::sleep(CHECK_EVERY);
        }
    }

    fn keep_using(&self, db: &str, reads_the_lake: bool) {
        let (mut acknowledged, mut sent) = (0, 0);
        while !self.is_over.load(SeqCst) {
            sent += 1;
            acknowledged += u64::from(match sent % 5 {
                0 => self.ask("transaction", |client| transact(client, db)),
                _ => self.ask("write", |client| client.sql(db, INSERT).map(drop)),
            });
            let check = |rows: &Value| match rows[0][0].as_u64() {
                Some(count) if (acknowledged..=sent).contains(&count) => Ok(()),
                _ => Err(failure("WRONG", format!("{db} has {rows} of {acknowledged} rows"))),
            };
            self.ask("read", |client| check(&client.sql(db, COUNT)?));
            if reads_the_lake {
                std::thread::sleep(REST);
                let now = show_time(self.recorder.now());
                self.ask("past read", |client| {
                    check(&client.sql(&format!("{db}/at/{now}"), COUNT)?)
                });
                let sql = format!("{COUNT} WHERE _db = '{db}'");
                self.ask("query", |client| check(&client.query(APP, &sql, json!(now))?["rows"]));
            }
            std::thread::sleep(REST);
        }
    }

    /// Says whether it succeeded.
    fn ask(&self, kind: &str, send: impl FnOnce(&Client) -> Result<(), Failure>) -> bool {
        let (turn, ready) = (self.turn.fetch_add(1, SeqCst), self.ready.lock().clone());
        let place = turn.checked_rem(ready.len()).map_or(0, |turn| ready[turn]);
        let (node, client) = &self.nodes[place];
        let call = Call::Manage { path: format!("{kind} {APP}") };
        let outcome = self.recorder.record(node, call, || send(client).map(|()| Answer::Done));
        if let Some(failed) =
            outcome.as_ref().err().filter(|it| !self.may_fail || it.code == "WRONG")
        {
            self.recorder.note(Note::Trouble(format!("a {kind} at {node} failed: {failed}")));
        }
        outcome.is_ok()
    }
}

fn transact(client: &Client, db: &str) -> Result<(), Failure> {
    let mut stream = client.stream(db);
    stream.execute("BEGIN IMMEDIATE", Vec::new())?;
    stream.execute(INSERT, Vec::new())?;
    stream.run_last(Request::execute("COMMIT", Vec::new())).map(drop)
}
