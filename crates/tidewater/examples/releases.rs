//! How long publishing takes, and what a release does to the time of a write.
//!
//! With `tidewater dev` running: `cargo run --release --example releases URL DATABASES [index]`.
//! Databases are picked uniformly, so during a release most writes also upgrade theirs. A release
//! adds a column, or with `index` an index too.

use rand::Rng;
use serde_json::json;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};
use tidewater_dev::Client;

const REGION: &str = "us-east";
const WRITERS: usize = 32;
const PAUSE: Duration = Duration::from_millis(10);
const PHASE: Duration = Duration::from_secs(5);
const OTHER_TABLES: u32 = 11;
const RELEASES: u32 = 4;

/// Writes as a client of version 1 for one phase, and returns how long each write took.
fn write(client: &Client, app: &str, databases: u32) -> Vec<Duration> {
    let (began, mut times) = (Instant::now(), Vec::new());
    while began.elapsed() < PHASE {
        let db = format!("{app}-{}/schema/1", rand::rng().random_range(0..databases));
        let sent = Instant::now();
        client.sql(&db, "INSERT INTO jobs(title) VALUES (hex(randomblob(100)))").unwrap();
        times.push(sent.elapsed());
        sleep(PAUSE);
    }
    times
}

fn phase(client: &Client, app: &str, databases: u32) -> Vec<Duration> {
    scope(|scope| {
        let writers = [(); WRITERS].map(|()| scope.spawn(|| write(client, app, databases)));
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    })
}

fn summary(mut times: Vec<Duration>) -> String {
    times.sort();
    let (count, at) = (times.len(), |share: usize| times[(times.len() - 1) * share / 100]);
    format!("median {:.1?}, p99 {:.1?}, most {:.1?}, of {count}", at(50), at(99), at(100))
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, url, databases, kind @ ..] = &arguments[..] else {
        panic!("give a URL and a number of databases")
    };
    let (client, databases) = (&Client::new(url), databases.parse().expect("a number"));
    let app = &format!("app{}", rand::rng().random::<u16>());
    let other = |n| format!("CREATE TABLE t{n}(id INTEGER PRIMARY KEY, a INT, b TEXT, c REAL);");
    let first = (0..OTHER_TABLES).map(other).collect::<String>()
        + "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)";
    client.publish(app, 1, &first).unwrap();
    let all =
        (0..databases).map(|n| json!({"name": format!("{app}-{n}"), "region": REGION, "app": app}));
    for batch in all.collect::<Vec<_>>().chunks(5000) {
        assert_eq!(
            client.post("/v1/databases", json!({"databases": batch})).unwrap()["failed"],
            json!([])
        );
    }
    phase(client, app, databases);
    let (mut usual, mut releasing, mut publishes) = (Vec::new(), Vec::new(), Vec::new());
    for version in 2..2 + RELEASES {
        usual.extend(phase(client, app, databases));
        scope(|scope| {
            scope.spawn(|| {
                let mut sql = format!("ALTER TABLE jobs ADD c{version} DEFAULT 0;");
                if kind == ["index"] {
                    sql += &format!("CREATE INDEX i{version} ON jobs(c{version})");
                }
                let sent = Instant::now();
                client.publish(app, version, &sql).unwrap();
                publishes.push(sent.elapsed());
            });
            releasing.extend(phase(client, app, databases));
        });
        // The next usual phase must find nothing left to upgrade.
        scope(|scope| {
            for first in 0..32 {
                let read = move |n| drop(client.sql(&format!("{app}-{n}"), "SELECT 1").unwrap());
                scope.spawn(move || (first..databases).step_by(32).for_each(read));
            }
        });
    }
    println!("publishing: {}", summary(publishes));
    println!("usual writes: {}", summary(usual));
    println!("writes during a release: {}", summary(releasing));
}
