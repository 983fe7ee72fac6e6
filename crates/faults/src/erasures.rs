//! The promise of an erasure: once it has returned no read gives the database's rows, once it is
//! complete no file has them, and its neighbour's answers never change.
//!
//! It looks into the cluster's folders, which no record holds. So it judges by itself, as drills do.

use crate::nemesis::wait_for;
use crate::traces::traces;
use crate::workload::{RECOVERY_TIME, Workload, iceberg};
use anyhow::{Context, Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use serde_json::{Value, json};
use std::path::PathBuf;
use std::time::Duration;
use tidewater_dev::{Client, Cluster, Failure};
use tidewater_model::config::Role;

/// For `lake.erase_seconds`.
pub const ERASE_SECONDS: u32 = 16;
const ROWS: &str = "SELECT _db, secret FROM secrets ORDER BY _db, n";

/// An app with a database that is to go, and one that is to stay.
struct Planted<'a> {
    cluster: &'a Cluster,
    /// Its app has the same name.
    db: String,
    secret: String,
    /// One with both databases.
    snapshot: Value,
}

/// Erases a database while lake nodes and edges are killed, until its bytes have gone.
pub fn drill(cluster: &Cluster) -> Result<()> {
    let planted = Planted::new(cluster, "erased")?;
    // Another's purge makes the edges checkpoint, which they otherwise do only every two minutes.
    let earlier = Planted::new(cluster, "erased-earlier")?;
    earlier.erase().and_then(|()| earlier.check_is_gone())?;
    for (role, place) in [(Role::Store, "parquet"), (Role::Edge, "packs")] {
        let files = format!("{:?}", planted.traces(role));
        ensure!(files.contains(place), "the value is in no {place}, but in {files}");
    }
    planted.erase()?;
    let mut nodes = cluster.nodes();
    nodes.retain(|node| node.role != Role::Store);
    for round in 0..6 {
        let victims = nodes.iter().filter(|node| (node.role == Role::Edge) == (round % 3 == 2));
        let victim = &victims.choose(&mut rand::rng()).context("there are no nodes")?.name;
        std::thread::sleep(Duration::from_millis(rand::random_range(1000..2500)));
        cluster.kill(victim).and_then(|()| cluster.start_node(victim))?;
    }
    planted.check_is_gone()
}

/// Erases one database after another for as long as a run's faults go on, and says how many.
pub fn under_faults(cluster: &Cluster, workload: &Workload) -> Result<usize> {
    let mut all = Vec::new();
    while workload.goes_on() {
        let planted = Planted::new(cluster, &format!("erased-{}", all.len()))?;
        planted.erase()?;
        all.push(planted);
    }
    all.iter().try_for_each(Planted::check_is_gone).map(|()| all.len())
}

impl<'a> Planted<'a> {
    /// The value is in rows, in their past, in the schema, in a former home, in a lake node's copy and,
    /// if the catalog is quick enough, in Iceberg's files.
    fn new(cluster: &'a Cluster, db: &str) -> Result<Self> {
        let secret = Alphanumeric.sample_string(&mut rand::rng(), 24);
        let mut planted =
            Self { cluster, db: db.into(), secret: secret.clone(), snapshot: Value::Null };
        let mut edges = cluster.nodes();
        edges.retain(|node| node.role == Role::Edge);
        let region = || &edges.choose(&mut rand::rng()).expect("a cluster has edges").region;
        planted.insist(|it| {
            it.publish(db, 1, "CREATE TABLE secrets(n INTEGER PRIMARY KEY, secret TEXT)")
        })?;
        for (name, value) in [(db, &*secret), (&planted.neighbour(), "kept")] {
            planted.insist(|it| {
                it.get(&format!("/v1/databases/{name}"))
                    .or_else(|_| it.create(name, region(), Some(db)))
            })?;
            let sql = format!(
                "CREATE TABLE IF NOT EXISTS own(n INTEGER PRIMARY KEY, note DEFAULT '{value}');
                 REPLACE INTO own(n) VALUES (1); REPLACE INTO secrets VALUES (1, '{value}'), (2, '{value}');
                 DELETE FROM secrets WHERE n = 2"
            );
            planted.insist(|it| it.script(name, &sql))?;
        }
        planted.insist(|it| it.move_to(db, region()))?;
        let at = jiff::Timestamp::now().to_string();
        let newest = |it: &Client| {
            it.query(db, ROWS, json!(at)).and_then(|_| it.query(db, ROWS, Value::Null))
        };
        let mut answer = planted.insist(newest)?;
        ensure!(
            answer["rows"][0] == json!([db, secret]),
            "before the erasure, the lake has {answer}"
        );
        planted.snapshot = answer["snapshot"].take();
        planted.insist(|it| it.sql(&format!("{db}/at/{at}"), "SELECT * FROM secrets, own"))?;
        _ = iceberg::rows_of(&cluster.client(), db, "secrets");
        Ok(planted)
    }

    fn neighbour(&self) -> String {
        format!("{}-neighbour", self.db)
    }

    fn clients(&self) -> Vec<Client> {
        let (client, nodes) = (self.cluster.client(), self.cluster.nodes().into_iter());
        let client = client.with_timeout(Duration::from_secs(20));
        nodes.filter(|node| node.role != Role::Store).map(|node| client.at(&node.url)).collect()
    }

    /// Repeats a call at any nodes until it succeeds.
    fn insist<T>(&self, call: impl Fn(&Client) -> Result<T, Failure>) -> Result<T> {
        let ask = || call(self.clients().choose(&mut rand::rng()).expect("a cluster has nodes"));
        let mut outcome = ask();
        wait_for(RECOVERY_TIME, || {
            if outcome.is_err() {
                outcome = ask();
            }
            outcome.is_ok()
        });
        Ok(outcome?)
    }

    fn traces(&self, role: Role) -> Vec<PathBuf> {
        let nodes = self.cluster.nodes().into_iter().filter(|node| node.role == role);
        nodes.flat_map(|node| traces(&node.dir, &self.secret)).collect()
    }

    fn erase(&self) -> Result<()> {
        self.insist(|it| {
            it.post(&format!("/v1/databases/{}/erase", self.db), json!({"yes": true}))
        })?;
        self.check_reads()
    }

    fn check_reads(&self) -> Result<()> {
        let clients = self.clients();
        std::thread::scope(|threads| {
            let checks = clients
                .iter()
                .map(|it| threads.spawn(|| self.check_reads_at(it).context(it.url.clone())));
            Vec::from_iter(checks)
                .into_iter()
                .try_for_each(|it| it.join().expect("it doesn't panic"))
        })
    }

    /// Each read has one right answer or refusal, unless a fault puts it off.
    fn check_reads_at(&self, client: &Client) -> Result<()> {
        let (Self { db, snapshot, .. }, neighbour) = (self, self.neighbour());
        let sql = |path: &str| client.sql(path, "SELECT secret FROM secrets");
        let query = |sql: &str, at: &Value, without_erased: bool| {
            let body = json!({"app": db, "sql": sql, "at": at, "without_erased": without_erased});
            client.post("/v1/lake/query", body).map(|mut answer| answer["rows"].take())
        };
        let feed = "SELECT DISTINCT _db, secret FROM history.secrets WHERE secret IS NOT NULL";
        let (kept, own) = (json!([[neighbour, "kept"]]), json!([["kept"]]));
        for (read, outcome, expected) in [
            ("its home", sql(db), Err("NOT_FOUND")),
            ("its past", sql(&format!("{db}/at/{snapshot}")), Err("ERASED")),
            ("its neighbour", sql(&neighbour), Ok(&own)),
            ("its neighbour's past", sql(&format!("{neighbour}/at/{snapshot}")), Ok(&own)),
            ("the newest snapshot", query(ROWS, &Value::Null, false), Ok(&kept)),
            ("an old snapshot", query(ROWS, snapshot, false), Err("ERASED")),
            ("an old snapshot without it", query(ROWS, snapshot, true), Ok(&kept)),
            ("the feed", query(feed, snapshot, true), Ok(&kept)),
        ] {
            let is_put_off = |it: &Failure| {
                it.is_transient() || ["OUTCOME_UNKNOWN", "PAST_RETENTION"].contains(&&*it.code)
            };
            let is_right = outcome.as_ref().map_err(|failure| &*failure.code) == expected;
            ensure!(
                is_right || outcome.as_ref().is_err_and(is_put_off),
                "{db}: {read} gave {outcome:?}"
            );
        }
        let rows = iceberg::rows_of(client, db, "secrets").unwrap_or_default();
        ensure!(!rows.to_string().contains(&self.secret), "{db}: Iceberg gave {rows}");
        Ok(())
    }

    fn check_is_gone(&self) -> Result<()> {
        let (path, mut erasure) = (format!("/v1/databases/{}/erasures", self.db), Value::Null);
        let is_complete = || {
            erasure = self.cluster.client().get(&path).unwrap_or_default()["erasures"][0].take();
            erasure["complete"] == true
        };
        wait_for(RECOVERY_TIME, is_complete)
            .with_context(|| format!("it never completes: {erasure}"))?;
        let left = [Role::Store, Role::Lake, Role::Edge].map(|role| self.traces(role)).concat();
        ensure!(left.is_empty(), "{} is still in {left:?}, after {erasure}", self.secret);
        self.check_reads()
    }
}
