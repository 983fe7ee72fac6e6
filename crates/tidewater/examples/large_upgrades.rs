//! What each kind of migration costs on one large database: time, memory, and its neighbours' writes.
//!
//! With `tidewater dev --dir DIR --regions 1` running:
//! `cargo run --release --example large_upgrades DIR MEGABYTES`.

use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};
use tidewater_dev::{Client, Manifest};
use tidewater_model::Timestamp;

const REGION: &str = "us-east";
/// Enough that some share the large database's group.
const NEIGHBOURS: usize = 24;
const PAUSE: Duration = Duration::from_millis(5);
const ROWS_IN_A_MEGABYTE: u64 = 4000;
const ROWS_AT_ONCE: u64 = 40_000;
const SUMS: &str = "SELECT count(*), sum(n - id) FROM jobs";

const TABLE: &str =
    "CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INTEGER, cost REAL, body TEXT, old TEXT)";
/// Each with what it adds to every row's `n`.
const MIGRATIONS: [(&str, &str, u64); 6] = [
    ("backfill", "UPDATE jobs SET n = n + 1", 1),
    ("retired column", "ALTER TABLE jobs DROP old; ALTER TABLE jobs ADD kind TEXT DEFAULT 'a'", 0),
    ("default", "ALTER TABLE jobs ALTER COLUMN kind TO kind TEXT DEFAULT 'b'", 0),
    ("retype", "ALTER TABLE jobs ALTER COLUMN cost TO cost TEXT", 0),
    (
        "rebuild",
        "CREATE TABLE new(id INTEGER PRIMARY KEY, n INTEGER, cost TEXT, body TEXT, kind TEXT); \
         INSERT INTO new SELECT id, n + 1, cost, body, kind FROM jobs; \
         DROP TABLE jobs; ALTER TABLE new RENAME TO jobs",
        1,
    ),
    ("index", "CREATE INDEX by_body ON jobs(substr(body, 1, 100))", 0),
];

/// Calls until it succeeds.
fn insist<T, E>(call: impl Fn() -> Result<T, E>) -> T {
    loop {
        match call() {
            Ok(value) => return value,
            Err(_) => sleep(Duration::from_millis(200)),
        }
    }
}

/// Does `work` while the neighbours write, and prints what that was like for them and the nodes.
fn measure(cluster: &Manifest, name: &str, work: impl FnOnce() -> String) {
    let proc = |pid: &Option<u32>, file| format!("/proc/{}/{file}", pid.expect("every node is up"));
    for node in &cluster.nodes {
        std::fs::write(proc(&node.pid, "clear_refs"), "5").expect("the peak can be reset");
    }
    let (client, done) = (&Client::new(&cluster.url), &AtomicBool::new(false));
    let write = |first: usize| {
        let mut times = Vec::new();
        for n in (first..NEIGHBOURS).step_by(2).cycle().take_while(|_| !done.load(Relaxed)) {
            let sent = Instant::now();
            let write = "REPLACE INTO t VALUES (abs(random()) % 100, randomblob(100))";
            client.sql(&format!("neighbour-{n}"), write).expect("no neighbour is refused");
            times.push(sent.elapsed());
            sleep(PAUSE);
        }
        times
    };
    let (outcome, mut times) = scope(|scope| {
        let writers = [0, 1].map(|first| scope.spawn(move || write(first)));
        let outcome = work();
        done.store(true, Relaxed);
        (outcome, writers.map(|writer| writer.join().unwrap()).concat())
    });
    times.sort();
    let at = |share: usize| times[(times.len() - 1) * share / 100];
    println!("{name}: {outcome}");
    println!("  neighbours: median {:.1?}, p99 {:.1?}, most {:.1?}", at(50), at(99), at(100));
    let peaks = cluster.nodes.iter().map(|node| {
        let status = std::fs::read_to_string(proc(&node.pid, "status")).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        format!(
            "{} {}",
            node.name,
            peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
        )
    });
    println!("  peak MiB: {}", peaks.collect::<Vec<_>>().join(", "));
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, dir, megabytes] = &arguments[..] else { panic!("give a folder and a size") };
    let cluster = &Manifest::read(dir.as_ref()).expect("a running cluster");
    let client = &Client::new(&cluster.url).with_timeout(Duration::from_secs(600));
    let rows = (megabytes.parse::<u64>().expect("a number") * ROWS_IN_A_MEGABYTE)
        .next_multiple_of(ROWS_AT_ONCE);
    client.publish("app", 1, TABLE).unwrap();
    client.create("big", REGION, Some("app")).unwrap();
    for db in (0..NEIGHBOURS).map(|n| format!("neighbour-{n}")) {
        client.create(&db, REGION, None).unwrap();
        client.sql(&db, "CREATE TABLE t(id INTEGER PRIMARY KEY, body)").unwrap();
    }
    let in_the_lake = |added: u64| {
        let at = json!(Timestamp::now().to_string());
        let found: Value = insist(|| client.query("app", SUMS, at.clone()))["rows"].take();
        assert_eq!(found, json!([[rows, rows * added]]));
    };
    let size =
        || client.get("/v1/databases/big").unwrap()["size_bytes"].as_u64().unwrap() / 1_000_000;
    measure(cluster, "filling", || {
        for first in (0..rows).step_by(ROWS_AT_ONCE as usize) {
            let fill = format!(
                "WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n \
                 LIMIT {ROWS_AT_ONCE}) INSERT OR IGNORE INTO jobs \
                 SELECT i, i, i, hex(randomblob(50)) || printf('%.110c', 'x'), 'old ' || i FROM n"
            );
            insist(|| client.sql("big", &fill));
        }
        in_the_lake(0);
        format!("{rows} rows, {} MB", size())
    });
    sleep(Duration::from_secs(20));
    measure(cluster, "at rest", || format!("{:?}", sleep(Duration::from_secs(10))));
    let mut added = 0;
    for (version, (name, sql, adds)) in (2..).zip(MIGRATIONS) {
        added += adds;
        measure(cluster, name, || {
            let (began, body) = (Instant::now(), json!({"sql": sql, "retire_before": version}));
            client.put(&format!("/v1/apps/app/versions/{version}"), body).unwrap();
            insist(|| client.sql(&format!("big/schema/{version}"), "SELECT 1"));
            let upgraded = began.elapsed();
            in_the_lake(added);
            let lag = began.elapsed() - upgraded;
            // So that the peaks include the next checkpoint, and the lake's compaction.
            sleep(Duration::from_secs(15));
            format!("{upgraded:.1?}, read from the lake {lag:.1?} later, {} MB", size())
        });
        assert_eq!(client.sql("big", SUMS).unwrap(), json!([[rows, rows * added]]));
    }
}
