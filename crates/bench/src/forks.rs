//! `tidewater bench --fork MB`: how long it takes to fork a past moment of a large workspace, with cold lake
//! nodes and 20 ms for each store request.
//!
//! Its tables have random text keys and three indexes each, as an app's do. The fork's sums must be the
//! moment's, at its home and for analysts.

use crate::restores::{in_parts, start_cold};
use crate::{Options, cpu};
use anyhow::{Result, ensure};
use serde_json::json;
use std::process::ExitCode;
use std::time::Instant;
use tidewater_dev::Cluster;
use tidewater_model::Timestamp;

const TABLES: u64 = 10;
/// With its indexes' entries.
const ROW_BYTES: u64 = 370;
const SUMS: &str = "count(*), sum(number * customer % 9973), sum(length(id) + length(note))";

pub fn run(options: &Options, megabytes: u64) -> Result<ExitCode> {
    let program = options.program.clone().map_or_else(std::env::current_exe, Ok)?;
    let cluster =
        Cluster::start(program, &["--regions", "1", "--latency", "0", "--store-latency", "20"])?;
    let client = cluster.client().with_timeout(None);
    let table = |n| {
        format!(
            "CREATE TABLE t{n}(id TEXT PRIMARY KEY, number INTEGER, customer INTEGER, note TEXT);
             CREATE UNIQUE INDEX t{n}_number ON t{n}(number); CREATE INDEX t{n}_customer ON t{n}(customer);"
        )
    };
    client.persistently(|it| it.publish("bench", 1, &String::from_iter((0..TABLES).map(table))))?;
    client.persistently(|it| it.create("large", "us-east", Some("bench")))?;
    for n in 0..TABLES {
        in_parts(&client, 0..megabytes * 1_000_000 / ROW_BYTES / TABLES, |first, end| {
            format!(
                "INSERT INTO t{n} WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n
                 WHERE i + 1 < {end}) SELECT hex(randomblob(18)), i, i / 3 * 40503 % 16777216,
                 hex(randomblob(40)) || printf('%.*c', 100 + i % 40, 'x') FROM n"
            )
        })?;
    }
    let sums = |db: &str| {
        let each = (0..TABLES).map(|n| client.sql(db, &format!("SELECT {SUMS} FROM t{n}")));
        each.collect::<Result<Vec<_>, _>>()
    };
    let (at, expected) = (Timestamp::now().to_string(), sums("large")?);
    client.patiently(|it| it.sql("large", "DELETE FROM t0 WHERE number < 200"))?;
    start_cold(&cluster, &client)?;

    let cpu = || cluster.nodes().iter().flat_map(|it| it.pid).map(cpu::tree_seconds).sum::<f64>();
    let (began, cpu_before) = (Instant::now(), cpu());
    let body = json!({"name": "fork", "region": "us-east", "at": at});
    let reply = client.patiently(|it| it.post("/v1/history/large/fork", body.clone()))?;
    let (seconds, cpu_seconds) = (began.elapsed().as_secs_f64(), cpu() - cpu_before);
    ensure!(sums("fork")? == expected, "the fork's rows are wrong");
    for (n, expected) in expected.iter().enumerate() {
        let (sql, now) = (format!("SELECT {SUMS} FROM t{n} WHERE _db = 'fork'"), Timestamp::now());
        let found = client.persistently(|it| it.query("bench", &sql, json!(now.to_string())))?;
        ensure!(found["rows"] == *expected, "analysts find {found} in t{n}");
    }
    let megabytes = reply["size_bytes"].as_u64().unwrap_or_default() / 1_000_000;
    println!(
        "A fork of {megabytes} MB took {seconds:.1} s, and {cpu_seconds:.1} s of all nodes' CPU."
    );
    if options.json {
        println!(
            "{}",
            json!({"megabytes": megabytes, "seconds": seconds, "cpu_seconds": cpu_seconds})
        );
    }
    Ok(ExitCode::SUCCESS)
}
