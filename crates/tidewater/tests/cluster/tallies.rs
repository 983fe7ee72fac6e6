//! Databases that clients keep writing to while a test disturbs the cluster, and the check that
//! each acknowledged write is then at home and in the lake exactly once.

use crate::support::{eventually, query_now};
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use tidewater_dev::Client;

const APP: &str = "tallies";
const WRITERS: usize = 4;

pub struct Tallies {
    pub names: Vec<String>,
    acknowledged: Vec<AtomicU64>,
    /// Writes that had to be sent again.
    pub failures: AtomicU64,
}

impl Tallies {
    pub fn create(client: &Client, region: &str, count: usize) -> Self {
        client.publish(APP, 1, "CREATE TABLE marks (n INTEGER NOT NULL)").unwrap();
        let names: Vec<_> = (0..count).map(|n| format!("tally-{n}")).collect();
        let wanted = names.iter().map(|name| json!({"name": name, "region": region, "app": APP}));
        let reply = client.post("/v1/databases", json!({"databases": wanted.collect::<Value>()}));
        assert_eq!(reply.unwrap()["failed"], json!([]));
        Self { acknowledged: names.iter().map(|_| 0.into()).collect(), names, failures: 0.into() }
    }

    /// Writes through `client` for as long as `disturb` runs, and a little before and after.
    pub fn written_during<T>(&self, client: &Client, disturb: impl FnOnce() -> T) -> T {
        let stopped = &AtomicBool::new(false);
        std::thread::scope(|threads| {
            for writer in 0..WRITERS.min(self.names.len()) {
                let mine = (writer..self.names.len()).step_by(WRITERS).cycle();
                threads.spawn(move || {
                    mine.take_while(|_| !stopped.load(Relaxed))
                        .for_each(|db| self.write(client, db));
                });
            }
            let _stop = Stop(stopped);
            self.await_writes();
            let outcome = disturb();
            self.await_writes();
            outcome
        })
    }

    fn await_writes(&self) {
        let before = self.total();
        eventually("writes go through", || (self.total() > before + 10).then_some(()));
    }

    fn total(&self) -> u64 {
        self.acknowledged.iter().map(|count| count.load(Relaxed)).sum()
    }

    fn write(&self, client: &Client, db: usize) {
        let n = self.acknowledged[db].load(Relaxed) + 1;
        eventually("a write is acknowledged", || {
            let written = self.send(client, db, n);
            self.failures.fetch_add(u64::from(!written), Relaxed);
            written.then_some(())
        });
        self.acknowledged[db].store(n, Relaxed);
        std::thread::sleep(std::time::Duration::from_millis(5));
    }

    fn send(&self, client: &Client, db: usize, n: u64) -> bool {
        let client = client.with_header("idempotency-key", &format!("mark-{n}"));
        let sent = client.execute(&self.names[db], "INSERT INTO marks VALUES (?)", &[json!(n)]);
        sent.inspect_err(|failure| eprintln!("{}: {failure}", self.names[db])).is_ok()
    }

    /// Also sends each database's first write again, which its key must still turn away.
    pub fn check(&self, client: &Client) {
        let mut expected = Vec::new();
        for (db, name) in self.names.iter().enumerate() {
            let count = self.acknowledged[db].load(Relaxed);
            assert!(count == 0 || self.send(client, db, 1));
            let sum = count * (count + 1) / 2;
            let at_home = client.sql(name, "SELECT count(*), coalesce(sum(n), 0) FROM marks");
            assert_eq!(at_home.unwrap(), json!([[count, sum]]), "{name}");
            expected.extend((count > 0).then(|| json!([name, count, sum, count])));
        }
        expected.sort_by_key(|row| row[0].as_str().map(String::from));
        let history = "SELECT _db, count(*), sum(n), count(DISTINCT _lsn) FROM history.marks
                       GROUP BY _db ORDER BY _db";
        assert_eq!(query_now(client, APP, history), json!(expected));
        let falling = "SELECT count(*) FROM history.marks a JOIN history.marks b
                       ON a._db = b._db AND b.n = a.n + 1 WHERE b._time < a._time OR b._lsn <= a._lsn";
        assert_eq!(query_now(client, APP, falling), json!([[0]]));
    }
}

/// Stops the writers even if the test panics.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

pub fn status(client: &Client) -> Value {
    client.get("/v1/status").unwrap()
}

pub fn await_health(client: &Client) -> Value {
    eventually("the cluster is healthy", || Some(status(client)).filter(|s| s["healthy"] == true))
}

/// The catalog's group comes first.
pub fn groups(client: &Client) -> Vec<Value> {
    status(client)["groups"].as_array().cloned().unwrap()
}
