//! `tidewater bench --restore ROWS`: how long it takes to bring deleted rows back into a large
//! workspace, with cold lake nodes and 20 ms for each store request, and how
//! long its other writers wait meanwhile.
//!
//! After each restore the table's sums must be those of the moment, and the lake must have its rows
//! as one record.

use crate::Options;
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use std::process::ExitCode;
use std::time::{Duration, Instant};
use tidewater_dev::{Client, Cluster};
use tidewater_model::Timestamp;
use tidewater_model::config::Role;

const TABLES: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, crew INTEGER, notes TEXT);
    CREATE INDEX jobs_by_crew ON jobs(crew); CREATE TABLE ticks(n)";
const SUMS: &str = "SELECT count(*), sum(id * crew % 9973), sum(unicode(notes) * length(notes)),
    sum(id * unicode(substr(notes, -1)) % 9973) FROM jobs";
/// At about 270 bytes each.
const MOST_ROWS: u64 = 2_000_000;
const ROWS_AT_ONCE: u64 = 50_000;
const WRITE_EVERY: Duration = Duration::from_millis(50);

pub fn run(options: &Options, deleted: u64) -> Result<ExitCode> {
    let program = options.program.clone().map_or_else(std::env::current_exe, Ok)?;
    let cluster =
        Cluster::start(program, &["--regions", "1", "--latency", "0", "--store-latency", "20"])?;
    let client = cluster.client().with_timeout(None);
    client.persistently(|client| client.publish("bench", 1, TABLES))?;
    client.persistently(|client| client.create("large", "us-east", Some("bench")))?;
    let rows = (10 * deleted).min(MOST_ROWS).max(2 * deleted);
    in_parts(&client, 0..rows, |first, end| {
        format!(
            "INSERT INTO jobs WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n
             WHERE i + 1 < {end}) SELECT i, i / 100, hex(randomblob(120)) FROM n"
        )
    })?;
    let (at, sums) = (Timestamp::now().to_string(), client.sql("large", SUMS)?);

    let mut figures = Vec::new();
    for way in ["preview", "only_deleted", "whole"] {
        let first = (rows - deleted) / 2;
        in_parts(&client, first..first + deleted, |first, end| {
            format!("DELETE FROM jobs WHERE id >= {first} AND id < {end}")
        })?;
        start_cold(&cluster, &client)?;
        let body =
            json!({"at": at, "preview": way == "preview", "only_deleted": way == "only_deleted"});
        let restore = || client.patiently(|it| it.post("/v1/history/large/restore", body.clone()));
        let (memory_before, began) = (take_edges_peak_mib(&cluster)?, Instant::now());
        let (reply, longest_wait) = beside_a_writer(&client, restore)?;
        let (reply, seconds, wait) =
            (reply?, began.elapsed().as_secs_f64(), longest_wait.as_secs_f64());
        let memory = [memory_before[1], take_edges_peak_mib(&cluster)?[0]];
        ensure!(reply["tables"][0]["inserted"] == deleted, "the {way} restore said {reply}");
        if way != "preview" {
            ensure!(client.sql("large", SUMS)? == sums, "the rows are wrong");
            let sql = format!("SELECT count(*) FROM history.jobs WHERE _lsn = {}", reply["lsn"]);
            let now = json!(Timestamp::now().to_string());
            let found = client.persistently(|client| client.query("bench", &sql, now.clone()))?;
            ensure!(found["rows"] == json!([[deleted]]), "the lake's record has {found}");
        }
        println!(
            "{way:<12} {deleted} of {rows} rows in {seconds:.1} s. A writer waited {wait:.2} s at most. \
             The largest edge went from {} to {} MiB",
            memory[0], memory[1]
        );
        figures.push(json!({"way": way, "seconds": seconds, "longest_wait_seconds": wait, "edge_mib": memory}));
    }
    if options.json {
        println!("{}", json!({"rows": rows, "deleted": deleted, "restores": figures}));
    }
    Ok(ExitCode::SUCCESS)
}

/// The most memory that any edge has had since the last call, and the most that one has now.
fn take_edges_peak_mib(cluster: &Cluster) -> Result<[u64; 2]> {
    let mut most = [0; 2];
    let edges = cluster.nodes().into_iter().filter(|node| node.role == Role::Edge);
    for pid in edges.flat_map(|node| node.pid) {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
        for (most, name) in most.iter_mut().zip(["VmHWM:", "VmRSS:"]) {
            let kib = status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"));
            *most = (kib.unwrap_or_default().trim().parse::<u64>()? >> 10).max(*most);
        }
        // This is how Linux is asked to forget a peak.
        std::fs::write(format!("/proc/{pid}/clear_refs"), "5")?;
    }
    Ok(most)
}

pub fn in_parts(
    client: &Client,
    ids: std::ops::Range<u64>,
    sql: impl Fn(u64, u64) -> String,
) -> Result<()> {
    for first in ids.clone().step_by(ROWS_AT_ONCE as usize) {
        let sql = sql(first, ids.end.min(first + ROWS_AT_ONCE));
        client.patiently(|client| client.sql("large", &sql))?;
    }
    Ok(())
}

/// Leaves the lake with every write, compacted, and its nodes with nothing cached.
pub fn start_cold(cluster: &Cluster, client: &Client) -> Result<()> {
    catch_up(client)?;
    client.persistently(|client| client.post("/v1/lake/compact", json!({})))?;
    restart_lake(cluster, client)
}

pub fn restart_lake(cluster: &Cluster, client: &Client) -> Result<()> {
    for node in ["lake-1", "lake-2"] {
        cluster.kill(node)?;
        cluster.start_node(node)?;
    }
    catch_up(client)
}

fn catch_up(client: &Client) -> Result<()> {
    let at = json!(Timestamp::now().to_string());
    Ok(client.persistently(|client| client.query("bench", "SELECT 1", at.clone())).map(drop)?)
}

/// Also returns the longest that one write to the same database took.
fn beside_a_writer<T: Send>(
    client: &Client,
    work: impl FnOnce() -> T + Send,
) -> Result<(T, Duration)> {
    std::thread::scope(|scope| {
        let (working, mut longest) = (scope.spawn(work), Duration::ZERO);
        while !working.is_finished() {
            let began = Instant::now();
            let _: Value =
                client.patiently(|it| it.sql("large", "INSERT INTO ticks VALUES (1)"))?;
            longest = longest.max(began.elapsed());
            std::thread::sleep(WRITE_EVERY);
        }
        Ok((working.join().expect("it doesn't panic"), longest))
    })
}
