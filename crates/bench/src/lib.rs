//! `tidewater bench`: Fernroute's traffic at the highest rate that keeps the limits, with every
//! answer checked and the CPU of every server process counted.
//!
//! The default traffic, in `rows` and `fleet`, is frozen: figures are compared across versions.

mod cpu;
pub mod fleet;
mod hrana;
mod http;
mod measure;
mod orm;
mod pasts;
mod paths;
mod postgres;
mod postgres_servers;
mod restores;
pub mod rows;
mod tidewater;
mod traffic;

use anyhow::Result;
use clap::value_parser;
use fleet::{Fleet, Totals};
use measure::{Driver, Measurement};
use postgres::Postgres;
use serde::Serialize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use tidewater::Tidewater;
use tidewater::scenario::{Figures, Scenario};
use tidewater_model::Timestamp;
use traffic::{Load, Target, Traffic};

const POSTGRES_CONNECTIONS: [usize; 4] = [32, 64, 128, 256];

#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many databases to make
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u32).range(1..))]
    databases: u32,
    /// The length of the measured run
    #[arg(long, default_value_t = 240, value_parser = value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Also run the same traffic on a peer, whose programs must be on PATH
    #[arg(long, value_parser = ["postgres"])]
    against: Option<String>,
    /// Run the peer and not Tidewater, to give each its own rate
    #[arg(long, requires = "against")]
    peer_only: bool,
    /// The kind of statements to send
    #[arg(long, value_enum, default_value_t)]
    traffic: Traffic,
    /// End with one line of JSON
    #[arg(long)]
    json: bool,
    /// Offer this many writes a second, instead of finding the highest rate
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Evacuate the first region under the traffic, with its databases filled to this mean size
    #[arg(long, value_name = "KB", num_args = 0..=1, default_missing_value = "300")]
    #[arg(requires = "rate", conflicts_with = "against", value_parser = value_parser!(u64).range(1..1_000_000))]
    evacuate: Option<u64>,
    /// Make something fail or overload under the traffic, in a run of about a minute
    #[arg(long, value_enum, requires = "rate", conflicts_with_all = ["against", "evacuate", "only"])]
    scenario: Option<Scenario>,
    /// Reads to each write
    #[arg(long, default_value_t = 6)]
    reads: u16,
    /// The mean number of rows to preload in a database
    #[arg(long, default_value_t = 100)]
    rows: u32,
    /// The seed of the data [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Threads that send requests [default: three for every eight cores]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Print the figures of each second
    #[arg(long)]
    each_second: bool,
    /// Regions in the benchmark's own cluster
    #[arg(long, default_value_t = 3, conflicts_with = "url")]
    regions: u32,
    /// The most threads that may serve on each edge of the benchmark's own cluster
    #[arg(long, conflicts_with = "url", value_name = "N", value_parser = value_parser!(u16).range(1..))]
    edge_threads: Option<u16>,
    /// Run the benchmark's own cluster with another build of Tidewater, to compare the two
    #[arg(long, conflicts_with = "url", value_name = "FILE")]
    program: Option<PathBuf>,
    /// Make the benchmark's own cluster require tokens
    #[arg(long, conflicts_with = "url")]
    auth: bool,
    /// Use a running cluster. The databases stay there, and its CPU is not counted
    #[arg(long)]
    url: Option<String>,
    /// An admin token for --url
    #[arg(long, env = "TIDEWATER_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The authority of --url's certificates, such as keys/ca.pem
    #[arg(long, env = "TIDEWATER_CA")]
    ca: Option<PathBuf>,
    /// The app to publish and use
    #[arg(long, default_value = "bench")]
    app: String,
    /// Use only these regions
    #[arg(long, value_delimiter = ',', value_name = "REGION")]
    only: Vec<String>,
    /// After loading, wait for this time, so that several generators run together
    #[arg(long, requires = "rate", value_name = "TIME")]
    start_at: Option<jiff::Timestamp>,
    /// Report the lake's expected totals without querying it, to add to other generators'
    #[arg(long)]
    no_lake_audit: bool,
    /// Time restores of this many deleted rows instead, in a workspace of up to two million
    #[arg(long, value_name = "ROWS", conflicts_with_all = ["url", "rate", "against", "paths"])]
    #[arg(value_parser = value_parser!(u64).range(1..=10_000_000))]
    restore: Option<u64>,
    #[command(flatten)]
    past: pasts::Choice,
    #[command(flatten)]
    paths: paths::Choice,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    run: Measurement,
    wrong: u64,
    seed: u64,
    databases: u32,
    lake: serde_json::Value,
    expected_totals: Vec<Totals>,
    #[serde(skip_serializing_if = "Option::is_none")]
    evacuation: Option<tidewater::evacuation::Evacuation>,
    #[serde(skip_serializing_if = "Option::is_none")]
    scenario: Option<Figures>,
    #[serde(flatten)]
    comparison: Option<Comparison>,
}

#[derive(Serialize)]
struct Comparison {
    /// Tidewater's writes for each core-second, over PostgreSQL's, if both kept the limits.
    ratio: Option<f64>,
    postgres: Measurement,
    postgres_version: String,
    postgres_connections: usize,
    postgres_wrong: u64,
}

/// Fails if any answer was wrong.
pub fn run(options: &Options) -> Result<ExitCode> {
    if let Some(deleted) = options.restore {
        return restores::run(options, deleted);
    }
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    if let Some(megabytes) = options.past.past {
        return pasts::run(options, megabytes, seed);
    }
    if options.paths.is_wanted() {
        return paths::run(options, seed);
    }
    if options.peer_only {
        let peer = options.measure_postgres(seed, &Measurement::default())?;
        if options.json {
            println!("{}", serde_json::to_string(&peer)?);
        }
        return Ok(if peer.postgres_wrong == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    let mut report = options.measure_tidewater(seed)?;
    println!("Tidewater: {}, {} wrong", report.run, report.wrong);
    if options.against.is_some() {
        let peer = options.measure_postgres(seed, &report.run)?;
        peer.ratio
            .inspect(|ratio| println!("Writes for each core-second: {ratio:.2} times the peer's"));
        report.comparison = Some(peer);
    }
    let peer = report.comparison.as_ref().map(|peer| ("PostgreSQL", &peer.postgres));
    for (name, run) in [("Tidewater", &report.run)].into_iter().chain(peer) {
        if !run.within_limits && options.scenario.is_none() {
            println!(
                "{name} broke a limit (p99 of writes and of reads 10 ms, lag 30 s, no failures), \
                 so its run doesn't count."
            );
        }
    }
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    Ok(if report.wrong == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Options {
    fn measure_tidewater(&self, seed: u64) -> Result<Report> {
        let (fleet, threads) = (self.fleet(seed), self.threads());
        let target = Tidewater::start(self, seed)?;
        eprintln!("Loading {} databases into Tidewater, with seed {seed}", self.databases);
        let started = Instant::now();
        target.load(fleet, threads)?;
        if let Some(kilobytes) = self.evacuate {
            target.pad(fleet, threads, kilobytes * 1000)?;
        }
        eprintln!("  loaded in {:.1?}", started.elapsed());
        target.digest()?;
        let mut driver = self.driver(&target, fleet);
        driver.settle()?;
        if let Some(time) = self.start_at {
            std::thread::sleep(Timestamp(time.as_microsecond()).since(Timestamp::now()));
        }
        let mut scenario = None;
        let (run, evacuation) = match (self.rate, self.scenario) {
            (Some(rate), Some(chosen)) => {
                let load = Load { writes_per_second: rate.into(), ..driver.load };
                let (run, figures, wrong) = target.play(chosen, fleet, load, self.each_second)?;
                figures.iter().for_each(|(name, value)| println!("{name:<28} {value}"));
                (driver.wrong, scenario) = (driver.wrong + wrong, Some(figures));
                (run, None)
            }
            (Some(rate), None) if self.evacuate.is_some() => {
                let load = Load { writes_per_second: rate.into(), ..driver.load };
                let (run, evacuation, wrong) = target.evacuate(fleet, load)?;
                println!("Evacuation: {evacuation}");
                driver.wrong += wrong;
                (run, Some(evacuation))
            }
            _ => (self.measure(&mut driver)?, None),
        };
        let lake = target.lake_status()?;

        eprintln!("Checking homes and lake against what was acknowledged");
        let mut wrong = driver.wrong + target.audit_homes(fleet, threads)?;
        let expected_totals: Vec<_> = (0..rows::TABLES.len()).map(|t| fleet.totals(t)).collect();
        if !self.no_lake_audit {
            wrong += target.audit_lake(&expected_totals)?;
        }
        let databases = self.databases;
        Ok(Report {
            run,
            wrong,
            seed,
            databases,
            lake,
            expected_totals,
            evacuation,
            scenario,
            comparison: None,
        })
    }

    fn measure_postgres(&self, seed: u64, ours: &Measurement) -> Result<Comparison> {
        eprintln!("Loading the same rows into PostgreSQL");
        let fleet = self.fleet(seed);
        let target = Postgres::start_loaded(fleet, self.traffic)?;
        let mut driver = self.driver(&target, fleet);
        driver.settle()?;
        let rate = self.rate.map_or_else(|| driver.highest_trial(), |rate| Ok(rate.into()))?;
        let mut trials = Vec::new();
        for connections in POSTGRES_CONNECTIONS {
            eprintln!("  with {connections} connections:");
            target.connections.store(connections, Ordering::Relaxed);
            trials.push((driver.run(rate, Duration::from_secs(5))?, connections));
        }
        let merit = |run: &Measurement| {
            (run.is_promising(), run.writes_per_core_second.unwrap_or(0.0) as u64)
        };
        let best = trials.iter().max_by_key(|(run, _)| merit(run)).expect("some trials").1;
        eprintln!("  {best} connections did best");
        target.connections.store(best, Ordering::Relaxed);
        let postgres = self.measure(&mut driver)?;
        let rates = ours.writes_per_core_second.zip(postgres.writes_per_core_second);
        let both_count = ours.within_limits && postgres.within_limits;
        let postgres_version = target.servers.version()?;
        let postgres_wrong = driver.wrong + target.audit(fleet)?;
        println!("{postgres_version}: {postgres}, {postgres_wrong} wrong");
        Ok(Comparison {
            ratio: rates.filter(|_| both_count).map(|(ours, theirs)| ours / theirs),
            postgres,
            postgres_version,
            postgres_connections: best,
            postgres_wrong,
        })
    }

    fn measure(&self, driver: &mut Driver<impl Target>) -> Result<Measurement> {
        match self.rate {
            Some(rate) => driver.run(rate.into(), driver.load.time),
            None => driver.highest(),
        }
    }

    /// Requests in flight on every thread refer to it, and it is needed until the process ends.
    fn fleet(&self, seed: u64) -> &'static Fleet {
        Box::leak(Box::new(Fleet::new(seed, self.databases, self.rows)))
    }

    fn driver<'a, T>(&self, target: &'a T, fleet: &'static Fleet) -> Driver<'a, T> {
        let load = Load {
            writes_per_second: 0.0,
            reads_per_write: self.reads.into(),
            time: Duration::from_secs(self.seconds),
            threads: self.threads(),
            traffic: self.traffic,
            gives_up: false,
        };
        Driver { target, fleet, load, each_second: self.each_second, wrong: 0 }
    }

    fn threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.threads.map_or((cores * 3 / 8).max(1), usize::from)
    }
}
