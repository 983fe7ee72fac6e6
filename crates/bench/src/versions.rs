//! `tidewater bench --versions N`: what publishing, creating, waking, restarting and reading the past
//! cost as one app gathers versions.
//!
//! The app starts as that of the traffic. Its later releases drop all that they add, so that only the
//! number of versions grows. A wrong answer or a failure ends the run.

use crate::app::{self, releases};
use crate::nodes::{APP, Nodes, REGION, Setup};
use crate::orm::Dialect;
use crate::paths::figures::Figures;
use crate::traffic::Traffic;
use crate::{Options, rows};
use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use std::ops::RangeInclusive;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use tidewater_model::Timestamp;

/// Releases repeat after this many. A measurement has one such round.
const ROUND: u32 = 100;
/// A round ends with a year of weekly releases that need no rows, which idle workspaces sleep through.
const SLEPT: u32 = 52;
const WORKSPACES: u32 = 100;
const SLEEPERS: u32 = 3;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Choice {
    /// Publish this many versions of one app instead, and time what might grow with them
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(200..=1_000_000))]
    #[arg(conflicts_with_all = ["url", "rate", "against", "paths", "restore", "past", "databases"])]
    pub versions: Option<u32>,
}

#[derive(Serialize)]
struct Costs {
    version: u32,
    paths: [Figures; 3],
    /// In the lake, over all versions so far. The catalog and the groups keep the same bytes.
    bytes_a_version: u64,
    restart_cpu_seconds: f64,
    cold_read_gets: u64,
    cold_read_ms: u128,
}

pub fn run(options: &Options, versions: u32) -> Result<ExitCode> {
    let mut nodes = Nodes::start(Setup { program: options.program.clone(), ..Setup::default() })?;
    let first = first_migrations(options.traffic());
    (1..).zip(&first).try_for_each(|(version, sql)| publish(&nodes, version, sql))?;
    let (mut newest, last, mut all) = (first.len() as u32, versions / ROUND * ROUND, Vec::new());
    let marks = std::iter::successors(Some(2 * ROUND), |mark| Some(mark * 10));
    for mark in marks.take_while(|mark| *mark < last).chain([last]) {
        (newest + 1..=mark - ROUND).try_for_each(|it| publish(&nodes, it, &migration(it)))?;
        all.push(measure(&mut nodes, mark)?);
        newest = mark;
    }
    if options.json {
        println!("{}", json!({"versions": all}));
    }
    Ok(ExitCode::SUCCESS)
}

fn first_migrations(traffic: Traffic) -> Vec<String> {
    let tables = app::tables();
    let of_app = |version| releases::migration(&tables, version, Dialect::Sqlite).join(";\n");
    let mut all = match traffic {
        Traffic::App => (1..=app::FIRST_VERSION).map(of_app).collect(),
        _ => vec![rows::migration()],
    };
    all.push(
        "CREATE TABLE tried (id INTEGER PRIMARY KEY, n); INSERT INTO tried VALUES (1, 1)".into(),
    );
    all.resize(ROUND as usize, String::new());
    all
}

fn migration(version: u32) -> String {
    let place = (version - 1) % ROUND;
    let (length, steps) = match place < ROUND - SLEPT {
        true => (6, [0, 1, 2, 3, 4, 5].as_slice()),
        false => (4, [0, 3, 4, 5].as_slice()),
    };
    let name = format!("added_{}", version - place % length);
    match steps[(place % length) as usize] {
        0 => format!("ALTER TABLE tried ADD COLUMN {name} TEXT"),
        1 => format!("UPDATE tried SET {name} = n"),
        2 => format!("CREATE INDEX by_{name} ON tried ({name})"),
        3 => {
            format!("CREATE TABLE {name} (id INTEGER PRIMARY KEY, tried INTEGER REFERENCES tried)")
        }
        4 => format!("DROP INDEX IF EXISTS by_{name}; ALTER TABLE tried DROP COLUMN {name}"),
        _ => format!("DROP TABLE {name}"),
    }
}

fn publish(nodes: &Nodes, version: u32, sql: &str) -> Result<()> {
    let body = json!({"sql": sql, "retire_before": releases::oldest_live(version)});
    let path = format!("/v1/apps/{APP}/versions/{version}");
    Ok(nodes.admin.persistently(|admin| admin.put(&path, body.clone())).map(drop)?)
}

/// Publishes the round that ends with `version`.
fn measure(nodes: &mut Nodes, version: u32) -> Result<Costs> {
    println!("At version {version}:");
    let name = |number| format!("w{version}-{number}");
    for number in 1..=SLEEPERS {
        create(nodes, &name(number))?;
        nodes.admin.sql(&name(number), "INSERT INTO tried (n) VALUES (2)")?;
    }
    let round = version - ROUND + 1..=version;
    let new = SLEEPERS + 1..=SLEEPERS + WORKSPACES;
    let write = "INSERT INTO tried (n) VALUES (4)";
    let paths = [
        time(nodes, "publish", round, |version| publish(nodes, version, &migration(version)))?,
        time(nodes, "wake", 1..=SLEEPERS, |it| Ok(nodes.admin.sql(&name(it), write).map(drop)?))?,
        time(nodes, "create", new.clone(), |number| create(nodes, &name(number)))?,
    ];
    let past = format!("{}/at/{}", name(1), Timestamp::now());
    nodes.chill_edges()?;
    check_sum(nodes, &name(*new.end()), 1)?;
    let edges = nodes.cpu_seconds().into_iter().filter(|(role, _)| role == "edge");
    let restart_cpu_seconds = edges.map(|(_, seconds)| seconds).fold(0.0, f64::max);

    nodes.restart_lake()?;
    let gets = nodes.lake_gets();
    let cold_read_ms = timed(|| check_sum(nodes, &past, 7))?.as_millis();
    let cold_read_gets = nodes.lake_gets() - gets;
    let bytes_a_version = nodes.stored_bytes("apps") / u64::from(version);
    println!("A version stores {bytes_a_version} bytes.");
    println!("An edge restarts with {restart_cpu_seconds:.2} s of CPU.");
    println!("A cold read of the past takes {cold_read_gets} gets and {cold_read_ms} ms.");
    // Otherwise every later backfill would upgrade them.
    for number in 1..=*new.end() {
        nodes.admin.persistently(|it| it.delete(&format!("/v1/databases/{}", name(number))))?;
    }
    Ok(Costs { version, paths, bytes_a_version, restart_cpu_seconds, cold_read_gets, cold_read_ms })
}

fn create(nodes: &Nodes, name: &str) -> Result<()> {
    Ok(nodes.admin.persistently(|admin| admin.create(name, REGION, Some(APP))).map(drop)?)
}

fn check_sum(nodes: &Nodes, database: &str, sum: u32) -> Result<()> {
    let found = nodes.admin.persistently(|it| it.sql(database, "SELECT sum(n) FROM tried"))?;
    ensure!(found == json!([[sum]]), "{database} has {found}, and should have {sum}");
    Ok(())
}

fn time(
    nodes: &Nodes,
    path: &'static str,
    numbers: RangeInclusive<u32>,
    work: impl Fn(u32) -> Result<()> + Sync,
) -> Result<Figures> {
    let all = async |_| numbers.clone().map(|number| timed(|| work(number))).collect();
    Figures::measure((path, "http"), nodes, 1, all)
}

fn timed(work: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let began = Instant::now();
    work().map(|()| began.elapsed())
}
