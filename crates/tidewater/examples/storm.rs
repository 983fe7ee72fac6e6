//! 200 versions under the benchmark's traffic, racing compaction, while readers repeat old queries.
//!
//! Start `tidewater dev`, then `tidewater bench --url URL --rate N --seconds S`, and once that has
//! loaded, `cargo run --release --example storm URL S`. The benchmark checks its own reads and lag.

use rand::prelude::*;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};
use tidewater_dev::Client;
use tidewater_model::Timestamp;

const APP: &str = "bench";
const FIRST: u32 = 2;
const LAST: u32 = FIRST + 200;
const LIVE: u32 = 10;
const WRITERS: usize = 4;
const COMPACT_EVERY: Duration = Duration::from_secs(30);

fn value_in(version: u32) -> String {
    format!("value{}", (version - FIRST) / 5)
}

/// An indexed column changes type and name over and over, and `jobs` gains and loses others.
fn migration(version: u32) -> String {
    let (step, round, value) = (version - FIRST, (version - FIRST) / 5, value_in(version));
    match step % 5 {
        _ if step == 0 => "CREATE TABLE readings(id INTEGER PRIMARY KEY, value0 TEXT, seen INT);
                           CREATE INDEX by_value ON readings(value0)"
            .into(),
        0 => format!("ALTER TABLE readings RENAME {} TO {value}", value_in(version - 1)),
        1 => format!("ALTER TABLE jobs ADD extra{round} TEXT DEFAULT 'none'"),
        2 => {
            let kind = ["INTEGER", "REAL", "TEXT"][round as usize % 3];
            format!("ALTER TABLE readings ALTER {value} TO {value} {kind}")
        }
        3 => format!("UPDATE readings SET seen = {version} WHERE seen IS NULL AND id % 8 = 0"),
        _ => format!("ALTER TABLE jobs DROP extra{round}"),
    }
}

fn publish(client: &Client, version: u32) -> Duration {
    let oldest = version.saturating_sub(LIVE).max(1);
    let (body, began) =
        (json!({"sql": migration(version), "retire_before": oldest}), Instant::now());
    let path = format!("/v1/apps/{APP}/versions/{version}");
    client.persistently(|client| client.put(&path, body.clone())).unwrap();
    began.elapsed()
}

/// Writes as one of the last few versions, and finds the row again by its value. Says how many.
fn write(client: &Client, db: &str, newest: &AtomicU32) -> u64 {
    let writes = (0..).take_while(|_| newest.load(SeqCst) < LAST).map(|n: u32| {
        let version = newest.load(SeqCst).saturating_sub(n % 6).max(FIRST);
        let (db, value) = (format!("{db}/schema/{version}"), value_in(version));
        let run = |sql: String| client.patiently(|client| client.sql(&db, &sql)).unwrap();
        let id = run(format!("INSERT INTO readings({value}) VALUES ('0{n}') RETURNING id"));
        assert_eq!(run(format!("SELECT id FROM readings WHERE {value} = '0{n}'")), id);
        sleep(Duration::from_millis(200));
    });
    writes.count() as u64
}

/// Of one database at a time, or else of all at a snapshot.
struct Question {
    db: Option<String>,
    at: Value,
    sql: &'static str,
}

impl Question {
    fn digest(&self, client: &Client) -> u64 {
        use std::hash::{DefaultHasher, Hash, Hasher};
        let answer = client.patiently(|client| match (&self.db, self.at.as_str()) {
            (Some(db), Some(time)) => client.sql(&format!("{db}/at/{time}"), self.sql),
            _ => client.query(APP, self.sql, self.at.clone()),
        });
        let mut hasher = DefaultHasher::new();
        answer.unwrap().to_string().hash(&mut hasher);
        hasher.finish()
    }
}

fn read(client: &Client, databases: &[String], newest: &AtomicU32) {
    let (mut asked, mut repeats, mut worst_lag) = (Vec::new(), 0, 0f64);
    let past = |db: &String, sql| Question {
        db: Some(db.clone()),
        at: json!(Timestamp::now().to_string()),
        sql,
    };
    let has_readings = past(&databases[0], "SELECT 1");
    client.patiently(|client| client.query(APP, "SELECT 1", has_readings.at.clone())).unwrap();
    while newest.load(SeqCst) < LAST {
        let lake = client.patiently(|client| client.get("/v1/lake")).unwrap();
        worst_lag = worst_lag.max(lake["lag_seconds"].as_f64().unwrap());
        let across = |sql| Question { db: None, at: lake["snapshot"].clone(), sql };
        let pick = |among: usize| databases[..among].choose(&mut rand::rng()).unwrap();
        for question in [
            across("SELECT * FROM readings WHERE id % 16 = 0 ORDER BY _db, id"),
            across("SELECT status, count(*), sum(revision) FROM jobs GROUP BY 1 ORDER BY 1"),
            past(pick(WRITERS), "SELECT * FROM readings ORDER BY id"),
            past(pick(databases.len()), "SELECT * FROM jobs ORDER BY id"),
        ] {
            asked.push((question.digest(client), question));
            let (answer, old) = asked.choose(&mut rand::rng()).unwrap();
            assert_eq!(old.digest(client), *answer, "{} at {}", old.sql, old.at);
            repeats += 1;
        }
        sleep(Duration::from_secs(5));
    }
    println!("{repeats} old queries gave their first answers; the worst lag was {worst_lag:.1} s");
    client.persistently(|client| client.post("/v1/lake/compact", json!({}))).unwrap();
    for (answer, old) in &asked {
        assert_eq!(old.digest(client), *answer, "{} at {}", old.sql, old.at);
    }
    println!("so did all {} at the end", asked.len());
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, url, seconds] = &arguments[..] else { panic!("give a URL and a number of seconds") };
    let (client, length) = (&Client::new(url), Duration::from_secs(seconds.parse().unwrap()));
    let listed = client.get(&format!("/v1/databases?app={APP}&limit=500")).unwrap();
    let names = listed["databases"].as_array().unwrap().iter().map(|db| db["name"].as_str());
    let databases: &Vec<_> = &names.map(|name| name.unwrap().to_owned()).collect();
    let (newest, began) = (&AtomicU32::new(FIRST), Instant::now());
    publish(client, FIRST);
    let written: u64 = scope(|scope| {
        let writers =
            databases[..WRITERS].iter().map(|db| scope.spawn(|| write(client, db, newest)));
        let writers: Vec<_> = writers.collect();
        scope.spawn(|| read(client, databases, newest));
        scope.spawn(|| {
            while newest.load(SeqCst) < LAST {
                client.persistently(|client| client.post("/v1/lake/compact", json!({}))).unwrap();
                sleep(COMPACT_EVERY);
            }
        });
        for version in FIRST + 1..=LAST {
            sleep((length * (version - FIRST) / (LAST - FIRST)).saturating_sub(began.elapsed()));
            let took = publish(client, version);
            newest.store(version, SeqCst);
            println!("{:.0?}: version {version} was published in {took:.0?}", began.elapsed());
        }
        writers.into_iter().map(|writer| writer.join().unwrap()).sum()
    });
    let (count, now) = ("SELECT count(*) FROM readings", json!(Timestamp::now().to_string()));
    let counted = client.patiently(|client| client.query(APP, count, now.clone())).unwrap();
    assert_eq!(counted["rows"], json!([[written]]));
    println!("the lake has all {written} readings");
}
