//! `tidewater bench --paths`: the latency and CPU of each kind of request that the main traffic
//! leaves out, small and large.
//!
//! Eight clients each have a database, and send one operation at a time to any of the three edges.
//! A wrong answer or a failure ends the run.

pub mod figures;
mod firsts;
mod sessions;
mod work;

use crate::Options;
use crate::fleet::Fleet;
use crate::nodes::{APP, Nodes, Setup};
use crate::postgres::Postgres;
use crate::rows::{Rows, migration};
use crate::traffic::Traffic;
use crate::traffic::{Target, on_threads};
use anyhow::Result;
use clap::builder::PossibleValuesParser;
use figures::{Figures, Servers};
use firsts::Firsts;
use parking_lot::Mutex;
use sessions::Session;
use std::process::ExitCode;
use work::{Work, Workspace};

const CLIENTS: usize = 8;
const LOADED_ROWS: u32 = 10_000;
/// A trial does this many times fewer operations.
const TRIAL_DIVISOR: usize = 200;

/// Each path that is timed every way, with its number of operations.
const PATHS: [(&str, Work, usize); 8] = [
    ("read", Work::Read, 48_000),
    ("result-100", Work::Result(100), 8_000),
    ("result-10000", Work::Result(10_000), 200),
    ("write", Work::Write, 16_000),
    ("transaction-2", Work::Transaction(2), 8_000),
    ("transaction-100", Work::Transaction(100), 400),
    ("batch-10", Work::Batch(10), 4_000),
    ("batch-1000", Work::Batch(1000), 104),
];

#[derive(Debug, clap::Args)]
pub struct Choice {
    /// Time other kinds of request instead, one after another [default: all]
    #[arg(long, value_name = "PATH", num_args = 0.., value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(PATHS.map(|it| it.0).into_iter().chain(firsts::names())))]
    #[arg(conflicts_with_all = ["url", "rate", "databases", "seconds", "rows", "reads", "regions", "threads", "auth"])]
    paths: Option<Vec<String>>,
    /// Only try each path a few times, to see that it works
    #[arg(long, requires = "paths")]
    trial: bool,
}

impl Choice {
    pub fn is_wanted(&self) -> bool {
        self.paths.is_some()
    }
}

pub fn run(options: &Options, seed: u64) -> Result<ExitCode> {
    let plan = Plan { choice: &options.paths, rows: Rows::new(seed) };
    let has_common_paths = PATHS.iter().any(|path| plan.wants(path.0));
    let mut figures = Vec::new();
    if has_common_paths {
        figures.extend(plan.on_tidewater(&start(false)?, ["http", "ws"])?);
    }
    let mut nodes = start(true)?;
    let firsts = Firsts::prepare(&plan, &nodes)?;
    if has_common_paths {
        figures.extend(plan.on_tidewater(&nodes, ["https", "wss"])?);
    }
    figures.extend(firsts.measure(&mut nodes)?);
    drop(nodes);
    if has_common_paths && options.against.is_some() {
        figures.extend(plan.on_postgres(&Postgres::start_loaded(
            &Fleet::new(seed, 1, 0),
            Traffic::Plain,
            Default::default(),
        )?)?);
    }
    if options.json {
        println!("{}", serde_json::json!({"seed": seed, "paths": figures}));
    }
    Ok(ExitCode::SUCCESS)
}

fn start(secure: bool) -> Result<Nodes> {
    let nodes = Nodes::start(Setup { secure, ..Setup::default() })?;
    nodes.admin.persistently(|admin| admin.publish(APP, 1, &migration()))?;
    nodes.admin.persistently(|admin| admin.create_all(&firsts::describe(0..CLIENTS as u32)))?;
    Ok(nodes)
}

struct Plan<'a> {
    choice: &'a Choice,
    rows: Rows,
}

impl Plan<'_> {
    fn wants(&self, path: &str) -> bool {
        let chosen = self.choice.paths.as_deref().unwrap_or_default();
        chosen.is_empty() || chosen.iter().any(|name| name == path)
    }

    fn is_trial(&self) -> bool {
        self.choice.trial
    }

    /// One client's share of a path's operations.
    fn each(&self, operations: usize) -> usize {
        operations.div_ceil(CLIENTS * if self.is_trial() { TRIAL_DIVISOR } else { 1 })
    }

    fn on_tidewater(&self, nodes: &Nodes, ways: [&'static str; 2]) -> Result<Vec<Figures>> {
        let token = |db| nodes.token_of(&Workspace::new(db, 0).name());
        let tokens: Vec<_> = (0..CLIENTS as u32).map(token).collect::<Result<_>>()?;
        let connect = async |way: &str, workspace: &Workspace| {
            let (token, mut sessions) = (tokens[workspace.db as usize].as_deref(), Vec::new());
            for url in nodes.urls() {
                let endpoint = nodes.endpoint(&url, token)?;
                let url = format!("{url}/db/{}/", workspace.name());
                sessions.push(match way.starts_with("ws") {
                    true => Session::websocket(&endpoint, &url, token).await?,
                    false => Session::http(endpoint),
                });
            }
            Ok(sessions)
        };
        self.compare(nodes, &ways, connect, || Ok(()))
    }

    fn on_postgres(&self, postgres: &Postgres) -> Result<Vec<Figures>> {
        let connect = async |_: &str, _: &Workspace| {
            Ok(vec![Session::Postgres(postgres.connect().await?, Default::default())])
        };
        let analyze =
            || postgres.on_primary(async |it| Ok(it.batch_execute("VACUUM ANALYZE").await?));
        self.compare(postgres, &["postgres"], connect, analyze)
    }

    /// Loads each client's database, times each path each way, and then reads every row back.
    fn compare(
        &self,
        servers: &impl Servers,
        ways: &[&'static str],
        connect: impl AsyncFn(&str, &Workspace) -> Result<Vec<Session>> + Sync,
        after_loading: impl FnOnce() -> Result<()>,
    ) -> Result<Vec<Figures>> {
        let workspaces: Vec<_> = (0..CLIENTS as u32)
            .map(|db| Mutex::new(Some(Workspace::new(db, LOADED_ROWS))))
            .collect();
        let repeat = async |client: usize, way, work, times| {
            let mut workspace = workspaces[client].lock().take().expect("one client at a time");
            let (mut sessions, mut latencies) = (connect(way, &workspace).await?, Vec::new());
            futures::future::join_all(sessions.iter().map(Session::warm)).await;
            for turn in 0..times {
                let (trips, edge) = (workspace.next(&self.rows, work), turn % sessions.len());
                latencies.push(sessions[edge].run(&workspace, &trips).await?);
            }
            *workspaces[client].lock() = Some(workspace);
            Ok(latencies)
        };
        on_threads(CLIENTS, async |client| repeat(client, ways[0], Work::Load, 1).await)?;
        after_loading()?;
        let mut figures = Vec::new();
        for (path, work, operations) in PATHS.into_iter().filter(|path| self.wants(path.0)) {
            for &way in ways {
                let client = async |client| repeat(client, way, work, self.each(operations)).await;
                figures.push(Figures::measure((path, way), servers, CLIENTS, client)?);
            }
        }
        on_threads(CLIENTS, async |client| repeat(client, ways[0], Work::Audit, 1).await)?;
        Ok(figures)
    }
}

impl Servers for Postgres {
    fn cpu_seconds(&self) -> Vec<(String, f64)> {
        Target::cpu_seconds(self)
    }

    /// Its consumer is never idle while it is behind, so settling waits for it.
    fn catch_up(&self) -> Result<()> {
        Ok(())
    }
}
