//! Streams of changes: one database's, and an app's.

mod apps;
mod cursors;
mod databases;
mod erasures;
mod tokens;

use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;
use tidewater_client::events::Events;
use tidewater_dev::{Client, Cluster};

const PATIENCE: Duration = Duration::from_secs(60);
const JOBS: &str = "CREATE TABLE jobs (id INTEGER PRIMARY KEY, state TEXT)";

/// Makes `acme`, in an app called `field`.
fn workspace(cluster: &Cluster, sql: &str) -> Client {
    let client = cluster.client();
    client.persistently(|it| it.publish("field", 1, sql)).unwrap();
    client.persistently(|it| it.create("acme", "us-east", Some("field"))).unwrap();
    client
}

fn write(client: &Client, db: &str, sql: &str) {
    client.patiently(|it| it.script(db, sql)).unwrap();
}

fn last_lsn(client: &Client, db: &str) -> u64 {
    client.patiently(|it| it.get(&format!("/v1/databases/{db}"))).unwrap()["lsn"].as_u64().unwrap()
}

fn listen(client: &Client, path: &str) -> Events {
    client.patiently(|it| it.listen(path, None)).unwrap()
}

fn next(events: &mut Events) -> Value {
    let event = events.next_within(PATIENCE).unwrap().expect("an event");
    let data = event.json().unwrap();
    let id = data["cursor"].as_str().map_or(data["lsn"].to_string(), String::from);
    assert_eq!(event.id, Some(id));
    data
}

/// A database's events up to a record, which must have no gap.
fn up_to(events: &mut Events, lsn: u64) -> Vec<Value> {
    let mut all = vec![next(events)];
    while let Some(last) = all[all.len() - 1]["lsn"].as_u64().filter(|last| *last < lsn) {
        all.push(next(events));
        assert_eq!(all[all.len() - 1]["lsn"], last + 1);
    }
    all
}

/// One field of each change.
fn each(events: &[Value], field: &str) -> Value {
    let changes = events.iter().flat_map(|it| it["changes"].as_array().into_iter().flatten());
    changes.map(|change| change[field].clone()).collect()
}

/// The code of the error that ends a stream, and how many events came first.
fn end_of(events: &mut Events) -> (String, usize) {
    let failure = |_| events.next_within(PATIENCE).map(|it| it.expect("the stream ends")).err();
    (0..).map(failure).enumerate().find_map(|(count, it)| Some((it?.code, count))).unwrap()
}

fn refusal(client: &Client, path: &str) -> Value {
    let failure = client.patiently(|it| it.listen(path, None)).err().expect(path);
    json!([failure.status, failure.code])
}

/// The sum of the series that start so, on one node.
fn metric(client: &Client, name: &str) -> f64 {
    let text = client.get("/metrics").unwrap();
    let lines = text.as_str().unwrap().lines().filter(|line| line.starts_with(name));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

/// The first lines of a command that never ends. `between` runs after each.
fn first_lines(
    cluster: &Cluster,
    words: &[&str],
    count: usize,
    between: impl Fn(usize),
) -> Vec<String> {
    let mut command = Command::new(crate::support::PROGRAM);
    command.args(words).env("TIDEWATER_URL", cluster.manifest().url).stdout(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines().take(count).enumerate();
    let lines = lines.inspect(|it| between(it.0)).map(|it| it.1.unwrap()).collect();
    child.kill().and(child.wait()).unwrap();
    lines
}
