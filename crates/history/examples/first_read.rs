//! How long support waits for a workspace's past, over Hrana on a running cluster.
//!
//! It fills a cluster with the benchmark's traffic. Then, again and again, it restarts every lake
//! node and reads all of a random workspace at a random moment, twice. Each answer is checked.
//!
//! `cargo run --release -p tidewater-history --example first_read -- --program target/release/tidewater`

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};
use tidewater_bench::fleet::Fleet;
use tidewater_bench::rows::{Place, TABLES};
use tidewater_dev::{Cluster, Node};
use tidewater_model::Moment;
use tidewater_model::config::Role;

const SEED: u64 = 1;
const MEAN_ROWS: u32 = 100;

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    program: PathBuf,
    #[arg(long, default_value_t = 10_000)]
    databases: u32,
    /// For how long to write, at 3,000 writes a second
    #[arg(long, default_value_t = 120)]
    seconds: u32,
    /// The range of round trips between regions in milliseconds
    #[arg(long, default_value = "60-200")]
    latency: String,
    #[arg(long, default_value_t = 300)]
    reads: usize,
}

fn main() -> Result<()> {
    let Arguments { program, databases, seconds, latency, reads } = Arguments::parse();
    let cluster = Cluster::start(&program, &["--latency", &latency, "--store-latency", "20"])?;
    let numbers = format!(
        "--databases {databases} --seconds {seconds} --seed {SEED} --rows {MEAN_ROWS} --rate 3000"
    );
    let mut bench = Command::new(&program);
    bench.args(["bench", "--reads", "0", "--url", &cluster.manifest().url]);
    bench.args(numbers.split(' ')).status()?;
    let client = cluster.client();
    let sql = "SELECT max(_db), max(_time) FROM history.jobs";
    let last = client.patiently(|client| client.query("bench", sql, Value::Null))?["rows"].take();
    let (prefix, _) = last[0][0].as_str().and_then(|db| db.rsplit_once('-')).context("no rows")?;
    let Moment::Time(end) = last[0][1].as_str().context("no time")?.parse()? else {
        bail!("{last} has no time");
    };

    let (fleet, nodes) = (Fleet::new(SEED, databases, MEAN_ROWS), cluster.nodes());
    let with_role = |role| nodes.iter().filter(|node| node.role == role).collect::<Vec<_>>();
    let (lakes, edges) = (with_role(Role::Lake), with_role(Role::Edge));
    let sql = TABLES.map(|table| format!("SELECT '{table}', * FROM {table}")).join(" UNION ALL ");
    let mut waits = BTreeMap::<_, [Vec<Duration>; 2]>::new();
    for _ in 0..reads {
        restart(&cluster, &lakes)?;
        let db = rand::random_range(0..databases);
        let at = end.minus(Duration::from_secs(seconds.into()).mul_f64(rand::random()));
        let name = format!("{prefix}-{db}");
        let home = client.get(&format!("/v1/databases/{name}"))?["region"].take();
        let edge = edges.choose(&mut rand::rng()).context("no edge")?;
        let place = if home == edge.region { "its own region" } else { "another region" };
        let asker = client.at(&edge.url);
        for waits in waits.entry((&edge.region, place)).or_default() {
            let began = Instant::now();
            let rows = asker.sql(&format!("{name}/at/{at}"), &sql)?;
            waits.push(began.elapsed());
            check(&fleet, db, &rows)?;
        }
    }
    println!("the lake is in {}", lakes[0].region);
    let all = [0, 1].map(|read| waits.values().flat_map(|it| it[read].clone()).collect());
    for ((region, place), waits) in waits {
        report(&format!("at {region}, a workspace of {place}"), waits);
    }
    report("all", all);
    Ok(())
}

/// Returns once the nodes listen. They have read nothing for a client yet.
fn restart(cluster: &Cluster, lakes: &[&Node]) -> Result<()> {
    lakes.iter().try_for_each(|node| cluster.kill(&node.name))?;
    lakes.iter().try_for_each(|node| cluster.start_node(&node.name))?;
    for node in lakes {
        cluster.client().at(&node.url).persistently(|client| client.get("/v1/lake"))?;
    }
    Ok(())
}

/// Every first row must be there, and each row must be a revision of itself.
fn check(fleet: &Fleet, db: u32, rows: &Value) -> Result<()> {
    for (table, name) in TABLES.into_iter().enumerate() {
        let rows = rows.as_array().into_iter().flatten().filter(|row| row[0] == name);
        ensure!(rows.clone().count() >= fleet.preloaded(db, table) as usize, "{name} is short");
        for row in rows {
            let [id, revision] = [1, 2].map(|cell| row[cell].as_u64().unwrap_or_default() as u32);
            let cells = fleet.rows.row(Place { db, table, id }, revision, 10).into_iter();
            let cells = cells.map(|cell| cell.to_json());
            ensure!(*row == Value::from_iter([json!(name)].into_iter().chain(cells)), "{row}");
        }
    }
    Ok(())
}

fn report(what: &str, waits: [Vec<Duration>; 2]) {
    let count = waits[0].len();
    let [first, again] = waits.map(|mut waits| {
        waits.sort();
        let [p50, p99] = [50, 99].map(|percent| waits[(count * percent).div_ceil(100) - 1]);
        format!("p50 {p50:.0?}, p99 {p99:.0?}")
    });
    println!("{what} ({count} reads): first {first}; again {again}");
}
