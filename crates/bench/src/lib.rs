//! `tidewater bench`: Fernroute's traffic at the highest rate that keeps the limits, with every
//! answer checked and the CPU of every server process counted.
//!
//! Each kind of traffic is frozen: figures are compared across versions.

mod app;
mod app_server;
mod clients;
mod compare;
mod cores;
mod costs;
mod cpu;
mod distant_store;
mod files;
pub mod fleet;
mod forks;
mod hrana;
mod http;
mod listeners;
mod measure;
mod nodes;
mod orm;
mod package;
mod pasts;
mod paths;
mod phases;
mod postgres;
mod postgres_servers;
mod postgres_values;
mod restores;
pub mod rows;
pub mod sweeps;
mod table;
mod tidewater;
mod traffic;
mod versions;

use anyhow::{Result, ensure};
use app::surroundings::Releases;
use clap::value_parser;
use clients::ClientKind;
use cores::Cores;
use fleet::Fleet;
use measure::{Driver, Measurement};
use phases::timed;
use postgres::Postgres;
use serde::Serialize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use tidewater::Tidewater;
use tidewater::lake_audit::LakeCheck;
use tidewater::scenario::{self, Figures, Scenario};
use traffic::{Load, Target, Traffic};

const POSTGRES_CONNECTIONS: [usize; 4] = [32, 64, 128, 256];
/// The app's rows take this many times the page caches of its edges together.
const DATA_TO_CACHES: u64 = 4;
/// With `--in-memory`, those caches take this many times the rows, which leaves room for new ones.
const ROOM_IN_MEMORY: u64 = 4;
const LEAST_PAGE_CACHE: u64 = 16 << 20;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many databases to make [default: 3,000 for the app's traffic, and otherwise 100,000]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    databases: Option<u32>,
    /// The length of the measured run
    #[arg(long, default_value_t = 240, value_parser = value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Also run the same traffic on a peer, whose programs must be on PATH
    #[arg(long, value_parser = ["postgres"])]
    against: Option<String>,
    /// Run the peer and not Tidewater, to give each its own rate
    #[arg(long, requires = "against")]
    peer_only: bool,
    /// The peer's connections [default: the best of 32, 64, 128 and 256]
    #[arg(long, requires = "against", value_name = "N", value_parser = value_parser!(u16).range(1..=512))]
    peer_connections: Option<u16>,
    /// The kind of statements to send [default: app, or plain with --url, --regions, --scenario or --evacuate]
    #[arg(long, value_enum)]
    traffic: Option<Traffic>,
    /// How the app's traffic is sent
    #[arg(long, value_enum, default_value_t, value_name = "KIND")]
    clients: ClientKind,
    /// The same as --clients stock. Builds up to 0.3.1 need it
    #[arg(long, conflicts_with = "clients")]
    stock_clients: bool,
    /// Send the app's traffic through the real npm package, with tests/clients/js/app-server.js as this file
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["clients", "stock_clients", "variants", "scenario", "traffic", "regions", "evacuate"])]
    package: Option<PathBuf>,
    /// Give each system room for all of the app's rows in its cache, and leave the kernel's cache alone
    #[arg(long, conflicts_with = "url")]
    in_memory: bool,
    /// The cores that each system's servers get for the app's traffic [default: half, up to 12]
    #[arg(long, conflicts_with = "url", value_name = "N", value_parser = value_parser!(u16).range(1..))]
    cores: Option<u16>,
    /// End with one line of JSON
    #[arg(long)]
    json: bool,
    /// Offer this many writes a second, instead of finding the highest rate. Several are run in turn
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(1..))]
    rate: Vec<u32>,
    /// Ship one of the app's releases this often [default: twice in a run, and never under an event]
    #[arg(long, value_name = "SECONDS", requires = "rate", value_parser = value_parser!(u64).range(1..=86_400))]
    release_every: Option<u64>,
    /// Roll out the first backfill after this time in stages: to 5%, to 50% and then to all
    #[arg(long, value_name = "SECONDS", requires = "release_every", conflicts_with = "against")]
    #[arg(value_parser = value_parser!(u64).range(..=86_400))]
    stage_after: Option<u64>,
    /// Publish nothing, and follow the app's versions as another generator publishes them
    #[arg(long, requires = "url", conflicts_with_all = ["release_every", "against"])]
    follow_releases: bool,
    /// Evacuate the first region under the traffic, with its databases filled to this mean size
    #[arg(long, value_name = "KB", num_args = 0..=1, default_missing_value = "300")]
    #[arg(requires = "rate", conflicts_with = "against", value_parser = value_parser!(u64).range(1..1_000_000))]
    evacuate: Option<u64>,
    /// Make something fail or overload under the traffic, in a run of about a minute
    #[arg(long, value_enum, requires = "rate", conflicts_with_all = ["against", "evacuate"])]
    scenario: Option<Scenario>,
    /// How long an edge that returns stays away [default: a quarter of the run, up to 15]
    #[arg(long, value_name = "SECONDS", requires = "scenario", value_parser = value_parser!(u64).range(1..=86_400))]
    absence: Option<u64>,
    /// Reads to each write
    #[arg(long, default_value_t = 6)]
    reads: u16,
    /// The mean number of rows to preload in a database [default: 800 for the app's traffic, and otherwise 100]
    #[arg(long)]
    rows: Option<u32>,
    /// The seed of the data [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Threads that send requests [default: three for every eight cores, or for every four that the servers leave]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Print the figures of each second
    #[arg(long)]
    each_second: bool,
    /// Regions in the benchmark's own cluster [default: 3, or 1 for the app's traffic without --evacuate]
    #[arg(long, conflicts_with = "url", value_parser = value_parser!(u32).range(1..=64))]
    regions: Option<u32>,
    /// The most threads that may serve on each edge of the benchmark's own cluster [default: its share of the cores]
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
    /// Load the databases and stop, so that later runs can use them with --loaded
    #[arg(long, requires_all = ["url", "seed"], conflicts_with_all = ["rate", "against", "loaded"])]
    load_only: bool,
    /// Use the databases that an earlier run has left, given its --seed, --databases, --rows and --only
    #[arg(long, requires_all = ["url", "seed"], conflicts_with = "against")]
    loaded: bool,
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
    /// Time a fork of a workspace of this size instead
    #[arg(long, value_name = "MB", conflicts_with_all = ["url", "rate", "against", "paths", "restore"])]
    #[arg(value_parser = value_parser!(u64).range(1..=8000))]
    fork: Option<u64>,
    #[command(flatten)]
    sweep: sweeps::Choice,
    #[command(flatten)]
    compare: compare::Choice,
    #[command(flatten)]
    past: pasts::Choice,
    #[command(flatten)]
    paths: paths::Choice,
    #[command(flatten)]
    versions: versions::Choice,
    #[command(flatten)]
    listeners: listeners::Choice,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    run: Measurement,
    /// With several rates, the run at each. The other figures are of the last.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    series: Vec<Measurement>,
    wrong: u64,
    seed: u64,
    databases: u32,
    /// For the app's traffic: the servers' cores, each edge's cache, and all edges' files at the end.
    server_cores: usize,
    page_cache_bytes: Option<u64>,
    edges_disk_bytes: u64,
    lake: serde_json::Value,
    /// With `--no-lake-audit`, what this generator's databases add to queries across all of the app's.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    lake_checks: Vec<LakeCheck>,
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

/// Fails if any answer was wrong, or if something that goes on beside the traffic broke off.
pub fn run(options: &Options) -> Result<ExitCode> {
    if let Some(deleted) = options.restore {
        return restores::run(options, deleted);
    }
    if let Some(megabytes) = options.fork {
        return forks::run(options, megabytes);
    }
    if let Some(databases) = options.sweep.sweep {
        return sweeps::run(options, databases);
    }
    if let Some(versions) = options.versions.versions {
        return versions::run(options, versions);
    }
    if let Some(listeners) = options.listeners.listeners {
        return listeners::run(options, listeners);
    }
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    if let Some(megabytes) = options.past.past {
        return pasts::run(options, megabytes, seed);
    }
    if options.paths.is_wanted() {
        return paths::run(options, seed);
    }
    if !options.compare.variants.is_empty() {
        return compare::run(options, seed);
    }
    options.check()?;
    let cores = &options.set_cores_aside()?;
    if options.load_only {
        let target = Tidewater::start(options, options.secure_setup(cores), seed)?;
        options.load(&target, options.fleet(seed), seed)?;
        return timed("the lake's catching up", || target.lag_seconds()).map(|_| ExitCode::SUCCESS);
    }
    if options.peer_only {
        let peer = options.measure_postgres(seed, cores, &Measurement::default())?;
        if options.json {
            println!("{}", serde_json::to_string(&peer)?);
        }
        return Ok(if peer.postgres_wrong == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    let mut report = options.measure_tidewater(seed, cores)?;
    println!("Tidewater: {}, {} wrong", report.run, report.wrong);
    if options.against.is_some() {
        let peer = options.measure_postgres(seed, cores, &report.run)?;
        peer.ratio
            .inspect(|ratio| println!("Writes for each core-second: {ratio:.2} times the peer's"));
        report.comparison = Some(peer);
    }
    let peer = report.comparison.as_ref().map(|peer| ("PostgreSQL", &peer.postgres));
    for (name, run) in [("Tidewater", &report.run)].into_iter().chain(peer) {
        if !run.within_limits && !options.has_event() {
            println!(
                "{name} broke a limit (p99 of writes and of reads 10 ms, lag 30 s, no failures), \
                 so its run doesn't count."
            );
        }
    }
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    }
    let is_whole = report.series.iter().chain([&report.run]).all(|run| run.errors.is_empty());
    Ok(if report.wrong == 0 && is_whole { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Options {
    fn traffic(&self) -> Traffic {
        let is_beyond_app = self.url.is_some() || self.regions.is_some() || self.has_event();
        self.traffic.unwrap_or(if is_beyond_app { Traffic::Plain } else { Traffic::App })
    }

    fn clients(&self) -> ClientKind {
        let is_stock = self.stock_clients || self.traffic() != Traffic::App;
        if is_stock { ClientKind::Stock } else { self.clients }
    }

    fn has_event(&self) -> bool {
        self.scenario.is_some() || self.evacuate.is_some()
    }

    /// Refuses at once what would otherwise fail after the load.
    fn check(&self) -> Result<()> {
        let is_single = self.has_event() || self.against.is_some();
        ensure!(
            self.rate.len() < 2 || !is_single,
            "--scenario, --evacuate and --against take one --rate"
        );
        let floods = matches!(self.scenario, Some(Scenario::HotWorkspace | Scenario::Overload));
        ensure!(
            self.scenario != Some(Scenario::HotWorkspace) || self.traffic() == Traffic::Plain,
            "this scenario sends only plain traffic"
        );
        let is_scripted = !floods && self.scenario.is_some_and(|it| it != Scenario::Watch);
        ensure!(!is_scripted || self.url.is_none(), "with --url, use --scenario watch");
        ensure!(self.evacuate.is_none() || self.regions() > 1, "--evacuate needs a second region");
        Ok(())
    }

    /// In the benchmark's own cluster.
    fn regions(&self) -> u32 {
        let is_one = self.traffic() == Traffic::App && self.evacuate.is_none();
        self.regions.unwrap_or(if is_one { 1 } else { 3 })
    }

    /// How many databases there are, and their mean number of rows.
    fn size(&self) -> (u32, u32) {
        let usual = if self.traffic() == Traffic::App { (3000, 800) } else { (100_000, 100) };
        (self.databases.unwrap_or(usual.0), self.rows.unwrap_or(usual.1))
    }

    /// `None` leaves each system its own default.
    fn page_cache_bytes(&self) -> Option<u64> {
        let data = u64::from(self.size().0) * u64::from(self.size().1) * app::ROW_BYTES;
        let is_ours = self.traffic() == Traffic::App && self.url.is_none();
        let caches = if self.in_memory { ROOM_IN_MEMORY * data } else { data / DATA_TO_CACHES };
        is_ours.then_some((caches / u64::from(3 * self.regions())).max(LEAST_PAGE_CACHE))
    }

    fn set_cores_aside(&self) -> Result<Cores> {
        if self.traffic() != Traffic::App {
            ensure!(self.cores.is_none(), "--cores goes with --traffic app");
            return Ok(Cores::default());
        }
        match self.url {
            Some(_) => Ok(Cores::default()),
            None => Cores::set_aside(self.cores.map(usize::from)),
        }
    }

    /// Edges that share cores, with each other and the lake, would each take them all for their own.
    fn edge_threads(&self, cores: usize, edges: usize) -> usize {
        self.edge_threads.map_or((cores / (edges + 1)).max(2), usize::from)
    }

    fn secure_setup(&self, cores: &Cores) -> nodes::Setup {
        let cache = self.page_cache_bytes().map(|bytes| ("page_cache", bytes as i64));
        let threads =
            [("threads", self.edge_threads(cores.count(), 3 * self.regions() as usize) as i64)];
        let edge = cache.into_iter().chain(threads).map(|(key, n)| (key.into(), n.into()));
        let (program, cores) = (self.program.clone(), cores.clone());
        nodes::Setup {
            secure: true,
            has_distant_store: true,
            further_regions: self.regions() - 1,
            program,
            cores,
            edge: edge.collect(),
            environment: Vec::new(),
        }
    }

    /// Returns how many rows of an earlier load are wrong.
    fn load(&self, target: &Tidewater, fleet: &Fleet, seed: u64) -> Result<u64> {
        let (started, threads) = (Instant::now(), self.threads());
        let verb = if self.loaded { "Reading" } else { "Loading" };
        eprintln!("{verb} {} databases of Tidewater, with seed {seed}", fleet.databases());
        let wrong = match self.loaded {
            true => timed("reading the homes", || target.adopt_homes(fleet, threads))?,
            false => target.load(fleet, threads).map(|()| 0)?,
        };
        if let Some(kilobytes) = self.evacuate {
            target.pad(fleet, threads, kilobytes * 1000)?;
        }
        eprintln!("  loaded in {:.1?}", started.elapsed());
        target.follow_releases(fleet)?;
        target.digest().map(|()| wrong)
    }

    fn measure_tidewater(&self, seed: u64, cores: &Cores) -> Result<Report> {
        let (fleet, threads, databases) = (self.fleet(seed), self.threads(), self.size().0);
        let target = Tidewater::start(self, self.secure_setup(cores), seed)?;
        let mut driver = self.driver(&target, fleet);
        driver.wrong = self.load(&target, fleet, seed)?;
        measure::settle(&target)?;
        target.set_store_slow(true);
        // A watch first finds each database's leader, and then waits by itself.
        if self.scenario != Some(Scenario::Watch) {
            driver.load.wait_for_turn(0);
        }
        let (mut scenario, mut evacuation, mut series) = (None, None, Vec::new());
        let run = if let Some(chosen) = self.scenario {
            let absence = self.absence.map(Duration::from_secs);
            let (run, figures) = target.play(chosen, absence, &mut driver)?;
            scenario::print(scenario.insert(figures));
            run
        } else if self.evacuate.is_some() {
            let (run, figures) = target.evacuate(&mut driver)?;
            println!("Evacuation: {}", evacuation.insert(figures));
            run
        } else if self.rate.len() > 1 {
            for (turn, rate) in self.rate.iter().enumerate() {
                if turn > 0 {
                    driver.load.wait_for_turn(turn);
                }
                series.push(driver.run((*rate).into(), driver.load.time)?);
            }
            series[series.len() - 1].clone()
        } else {
            self.measure(&mut driver)?
        };
        if self.json && self.url.is_some() {
            // These figures may have been costly, and the audit may not end.
            let wrong = driver.wrong;
            eprintln!(
                "{}",
                serde_json::json!({"unaudited": run, "series": series, "wrong": wrong})
            );
        }
        // The homes can be audited although the lake doesn't answer.
        let lake =
            if self.no_lake_audit { serde_json::Value::Null } else { target.lake_status()? };
        let edges_disk_bytes = target.data_folders().iter().map(|it| files::disk_bytes(it)).sum();
        target.set_store_slow(false);

        eprintln!("Checking homes and lake against what was acknowledged");
        let mut wrong = driver.wrong + target.audit_homes(fleet, threads)?;
        target.follow_releases(fleet)?;
        let mut lake_checks = Vec::new();
        match self.no_lake_audit {
            true => lake_checks = LakeCheck::all(fleet, ""),
            false => wrong += target.audit_lake(fleet)?,
        }
        Ok(Report {
            run,
            series,
            wrong,
            seed,
            databases,
            server_cores: cores.count(),
            page_cache_bytes: self.page_cache_bytes(),
            edges_disk_bytes,
            lake,
            lake_checks,
            evacuation,
            scenario,
            comparison: None,
        })
    }

    fn measure_postgres(&self, seed: u64, cores: &Cores, ours: &Measurement) -> Result<Comparison> {
        eprintln!("Loading the same rows into PostgreSQL");
        let fleet = self.fleet(seed);
        let (cores, page_cache_bytes) = (cores.clone(), self.page_cache_bytes());
        let setup = postgres_servers::Setup { cores, has_tls: fleet.is_app(), page_cache_bytes };
        let target = Postgres::start_loaded(fleet, self.traffic(), setup)?;
        let mut driver = self.driver(&target, fleet);
        measure::settle(&target)?;
        let best = match self.peer_connections {
            Some(connections) => connections.into(),
            None => self.best_connections(&mut driver)?,
        };
        target.connections.store(best, Ordering::Relaxed);
        let postgres = self.measure(&mut driver)?;
        ensure!(postgres.errors.is_empty(), postgres.errors.join("; "));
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

    fn best_connections(&self, driver: &mut Driver<Postgres>) -> Result<usize> {
        let rate = self.rate().map_or_else(|| driver.highest_trial(), Ok)?;
        let mut trials = Vec::new();
        for connections in POSTGRES_CONNECTIONS {
            eprintln!("  with {connections} connections:");
            driver.target.connections.store(connections, Ordering::Relaxed);
            trials.push((driver.trial(rate)?, connections));
        }
        let merit = |run: &Measurement| {
            (run.is_promising(), run.writes_per_core_second.unwrap_or(0.0) as u64)
        };
        let best = trials.iter().max_by_key(|(run, _)| merit(run)).expect("some trials").1;
        eprintln!("  {best} connections did best");
        Ok(best)
    }

    fn rate(&self) -> Option<f64> {
        self.rate.first().copied().map(f64::from)
    }

    fn measure(&self, driver: &mut Driver<impl Target>) -> Result<Measurement> {
        match self.rate() {
            Some(rate) => driver.run(rate, driver.load.time),
            None => driver.highest(),
        }
    }

    /// Requests in flight on every thread refer to it, and it is needed until the process ends.
    fn fleet(&self, seed: u64) -> &'static Fleet {
        let make = if self.traffic() == Traffic::App { Fleet::of_app } else { Fleet::new };
        Box::leak(Box::new(make(seed, self.size().0, self.size().1)))
    }

    fn driver<'a, T>(&self, target: &'a T, fleet: &'static Fleet) -> Driver<'a, T> {
        let load = self.load_at(self.rate().unwrap_or(0.0));
        Driver { target, fleet, load, each_second: self.each_second, wrong: 0 }
    }

    fn load_at(&self, writes_per_second: f64) -> Load {
        Load {
            writes_per_second,
            reads_per_write: self.reads.into(),
            time: Duration::from_secs(self.seconds),
            threads: self.threads(),
            traffic: self.traffic(),
            releases: self.releases(),
            keeps_files_cold: !self.in_memory,
            gives_up: false,
            start_at: self.start_at,
        }
    }

    fn releases(&self) -> Releases {
        let stage_after = self.stage_after.map(Duration::from_secs);
        match self.release_every.map(Duration::from_secs) {
            Some(gap) => Releases::Every { gap, stage_after },
            None if self.follow_releases => Releases::Followed,
            None => Releases::Twice,
        }
    }

    fn threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        // For the app's traffic, this process has only its own cores.
        let share = if self.page_cache_bytes().is_some() { 6 } else { 3 };
        self.threads.map_or((cores * share / 8).max(1), usize::from)
    }
}
