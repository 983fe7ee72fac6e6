//! `tidewater bench --sweep DATABASES`: whether the app's releases keep reaching idle workspaces, and at what cost.
//!
//! One edge with one thread is home to them all, and keeps their only replicas. Releases come as often, for
//! each workspace, as 200 an hour do for a group of 8,333.

use crate::app::{self, releases};
use crate::orm::Dialect;
use crate::{Options, cpu};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use tidewater_dev::{Client, Cluster};
use tidewater_model::config::Role;

const APP: &str = "bench";
const FULL_GROUP: u32 = 8333;
const FULL_GAP: Duration = Duration::from_secs(18);
const REPORT_EVERY: u32 = 10;
const WAKERS: u32 = 20;
const FILLERS: u32 = 8;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Choice {
    /// Ship releases to this many idle workspaces on one edge instead, and time its sweep
    #[arg(long, value_name = "DATABASES", value_parser = clap::value_parser!(u32).range(100..=1_000_000))]
    #[arg(conflicts_with_all = ["url", "rate", "against", "paths", "restore", "past", "databases"])]
    pub sweep: Option<u32>,
    /// How many releases that ships
    #[arg(long, requires = "sweep", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(app::LAST_VERSION - app::FIRST_VERSION)))]
    releases: u32,
    /// Make those workspaces dormant, and empty the tables that the releases change
    #[arg(long, requires = "sweep")]
    dormant: bool,
}

pub fn run(options: &Options, databases: u32) -> Result<ExitCode> {
    let Choice { releases, dormant, .. } = options.sweep;
    let program = options.program.clone().map_or_else(std::env::current_exe, Ok)?;
    let mut flags = vec!["--regions", "1", "--latency", "0", "--edges", "1", "--edge-threads", "1"];
    flags.extend(["--set", "edge.dormant_seconds = 0"].iter().filter(|_| dormant));
    let cluster = Cluster::start(program, &flags)?;
    let (client, edge) =
        (cluster.client(), cluster.nodes().into_iter().find(|it| it.role == Role::Edge));
    let edge = edge.context("there is an edge")?;
    let pid = edge.pid.context("the edge runs")?;
    (1..=app::FIRST_VERSION).try_for_each(|version| publish(&client, version))?;
    fill(&client, databases, dormant)?;

    let (gap, last) = (FULL_GAP * databases / FULL_GROUP, app::FIRST_VERSION + releases);
    let (began, cpu_before, mut most_behind) = (Instant::now(), cpu::tree_seconds(pid), 0);
    let cores = || (cpu::tree_seconds(pid) - cpu_before) / began.elapsed().as_secs_f64();
    for (count, version) in (1..).zip(app::FIRST_VERSION + 1..=last) {
        publish(&client, version)?;
        std::thread::sleep((gap * count).saturating_sub(began.elapsed()));
        most_behind = most_behind.max(behind(&client, version)?);
        if count % REPORT_EVERY == 0 {
            println!(
                "After {count} releases: at most {most_behind} behind, on {:.3} cores",
                cores()
            );
        }
    }
    let (cores, mut wakes) = (cores(), Vec::new());
    for number in (0..WAKERS).map(|it| it * (databases / WAKERS)) {
        let began = Instant::now();
        let read = "SELECT count(*), (SELECT max(value) FROM settings) FROM activity";
        let found = client.patiently(|it| it.sql(&format!("w{number}"), read))?;
        wakes.push(began.elapsed().as_secs_f64() * 1000.0);
        let value = (1..=last).rfind(|it| releases::has_backfill(*it)).filter(|_| !dormant);
        ensure!(found == json!([[30, value]]), "w{number} has {found}");
    }
    wakes.sort_by(f64::total_cmp);
    let (median, slowest) = (wakes[wakes.len() / 2], wakes[wakes.len() - 1]);
    println!(
        "None that needs a sweep was over {most_behind} releases behind, on {cores:.3} cores."
    );
    println!("A first request takes {median:.1} ms, and {slowest:.1} at most.");
    if options.json {
        let wake_ms = [median, slowest];
        println!("{}", json!({"most_behind": most_behind, "cores": cores, "wake_ms": wake_ms}));
    }
    Ok(ExitCode::SUCCESS)
}

fn publish(client: &Client, version: u32) -> Result<()> {
    let sql = releases::migration(&app::tables(), version, Dialect::Sqlite).join(";\n");
    let body = json!({"sql": sql, "retire_before": releases::oldest_live(version)});
    let path = format!("/v1/apps/{APP}/versions/{version}");
    Ok(client.persistently(|it| it.put(&path, body.clone())).map(drop)?)
}

/// Each gets 30 rows. Unless it is to be `dormant`, every backfill changes one of its settings.
fn fill(client: &Client, databases: u32, dormant: bool) -> Result<()> {
    let new = |number| json!({"name": format!("w{number}"), "region": "us-east", "app": APP});
    for some in Vec::from_iter((0..databases).map(new)).chunks(1000) {
        client.persistently(|it| it.create_all(some))?;
    }
    let script = format!(
        "REPLACE INTO activity WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 30)
         SELECT i, hex(randomblob(100)), 'new', i FROM n; DELETE FROM settings WHERE {dormant}"
    );
    let fill_share = |first: u32| {
        let mut share = (first..databases).step_by(FILLERS as usize);
        share.try_for_each(|it| {
            client.persistently(|client| client.script(&format!("w{it}"), &script))
        })
    };
    std::thread::scope(|scope| {
        let fillers = Vec::from_iter((0..FILLERS).map(|it| scope.spawn(move || fill_share(it))));
        Ok(fillers.into_iter().try_for_each(|it| it.join().expect("it doesn't panic"))?)
    })
}

/// How many releases the furthest workspace lacks, of those that don't just await a request.
fn behind(client: &Client, newest: u32) -> Result<u32> {
    let status = client.persistently(|it| it.get(&format!("/v1/apps/{APP}")))?;
    let versions = status["versions"].as_array().context("it lists versions")?;
    let counts = Vec::from_iter(versions.iter().map(|it| it["databases"].as_u64().unwrap_or(0)));
    let lagging: u64 = counts[..newest as usize - 1].iter().sum();
    let oldest = counts.iter().position(|it| *it > 0).map_or(newest, |at| at as u32 + 1);
    let are_all_waiting = status["awaiting_a_request"].as_u64() >= Some(lagging);
    Ok(if are_all_waiting { 0 } else { newest - oldest })
}
