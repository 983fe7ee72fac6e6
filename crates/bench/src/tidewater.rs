//! Tidewater as the system under test: loading it, sending to it, and auditing homes and lake.

pub mod evacuation;
mod failures;
mod overload;
pub mod scenario;

use crate::fleet::{Answer, Failure, Fleet, Request, Totals};
use crate::http::{Endpoint, Pool};
use crate::orm::Dialect;
use crate::rows::{COLUMNS, Cell, Kind, TABLES, migration};
use crate::traffic::{self, Target, on_threads};
use crate::{Options, cpu, hrana};
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tidewater_dev::{Client, Cluster};
use tidewater_model::Timestamp;

/// To each node, from all threads together.
const CONNECTIONS: usize = 384;
const WARM_CONNECTIONS: usize = 48;
const DATABASES_PER_CREATE: usize = 1000;
const CREATES_AT_ONCE: usize = 8;
const ROWS_PER_LOAD: usize = 200;
/// Loads and audits in flight for each edge.
const SIDE_BY_SIDE: usize = 8;
const LONGEST_WAIT: Duration = Duration::from_secs(300);

pub struct Tidewater {
    own: Option<Cluster>,
    admin: Client,
    app: String,
    layout: Arc<Layout>,
}

struct Layout {
    /// Starts the name of each of this run's databases.
    prefix: String,
    regions: Vec<(String, Vec<Endpoint>)>,
    statements: Vec<String>,
    /// The first region's edges that a scenario has found not to be ready.
    shunned: [AtomicBool; 3],
}

impl Layout {
    fn region_of(&self, db: u32) -> usize {
        db as usize % self.regions.len()
    }

    /// A random edge of a region. It is a shunned one only if they all are.
    fn pick_edge(&self, region: usize) -> usize {
        let is_shunned = |edge: &AtomicBool| edge.load(Relaxed);
        loop {
            let edge = rand::random_range(0..self.regions[region].1.len());
            let is_out = region == 0 && self.shunned.get(edge).is_some_and(is_shunned);
            if !is_out || self.shunned.iter().all(is_shunned) {
                return edge;
            }
        }
    }
}

impl Tidewater {
    pub fn start(options: &Options, seed: u64) -> Result<Self> {
        let own = options.url.is_none().then(|| {
            let regions = options.regions.to_string();
            let auth = options.auth.then_some("--auth");
            let threads = options.edge_threads.map(|most| format!("--edge-threads={most}"));
            let flags = ["--regions", &regions].into_iter().chain(auth).chain(threads.as_deref());
            let program = options.program.clone().map_or_else(std::env::current_exe, Ok)?;
            Cluster::start(program, &flags.collect::<Vec<_>>())
        });
        let own = own.transpose()?;
        let manifest = own.as_ref().map(Cluster::manifest);
        let token = manifest.as_ref().map_or(options.token.clone(), |own| own.token.clone());
        let url = manifest.map(|own| own.url).or(options.url.clone()).expect("one or the other");
        let admin = Client::trusting(url.trim_end_matches('/'), options.ca.as_deref())?;
        let admin = token.iter().fold(admin, |admin, token| admin.with_token(token));

        let mut regions = std::collections::BTreeMap::<String, Vec<_>>::new();
        let cluster = admin.patiently(|admin| admin.get("/v1/cluster"))?;
        for node in cluster["nodes"].as_array().context("a list of nodes")? {
            let text = |field: &str| node[field].as_str().unwrap_or_default().to_owned();
            let wanted = options.only.is_empty() || options.only.contains(&text("region"));
            if node["role"] == "edge" && wanted {
                let endpoint =
                    Endpoint::new(&text("url"), token.as_deref(), options.ca.as_deref())?;
                regions.entry(text("region")).or_default().push(endpoint);
            }
        }
        ensure!(!regions.is_empty(), "the cluster has no edges in those regions");
        let layout = Layout {
            prefix: format!("w{:08x}", seed as u32),
            regions: regions.into_iter().collect(),
            statements: options.traffic.statements(Dialect::Sqlite),
            shunned: Default::default(),
        };
        Ok(Self { own, admin, app: options.app.clone(), layout: Arc::new(layout) })
    }

    pub fn load(&self, fleet: &Fleet, threads: usize) -> Result<()> {
        self.admin.persistently(|admin| admin.publish(&self.app, 1, &migration()))?;
        let describe = |db| {
            let region = &self.layout.regions[self.layout.region_of(db)].0;
            json!({"name": format!("{}-{db}", self.layout.prefix), "region": region, "app": self.app})
        };
        let all: Vec<_> = (0..fleet.databases()).map(describe).collect();
        let create = |share: &[serde_json::Value]| {
            share
                .chunks(DATABASES_PER_CREATE)
                .try_for_each(|batch| self.admin.persistently(|admin| admin.create_all(batch)))
        };
        std::thread::scope(|scope| {
            let shares = all.chunks(all.len().div_ceil(CREATES_AT_ONCE));
            let creating: Vec<_> = shares.map(|share| scope.spawn(|| create(share))).collect();
            creating.into_iter().try_for_each(|thread| thread.join().expect("a creating thread"))
        })?;
        // Ignoring rows that are there makes a load safe to repeat.
        let inserts = TABLES.map(|t| Kind::Insert.sql(t).replacen("INSERT", "INSERT OR IGNORE", 1));
        self.for_each_database(fleet, threads, async |edges, db| {
            let rows = (0..TABLES.len()).flat_map(|table| {
                let sql = inserts[table].as_str();
                fleet.preloaded_rows(db, table).map(move |row| (sql, row))
            });
            let mut rows = rows.peekable();
            while rows.peek().is_some() {
                let begin = [("BEGIN IMMEDIATE", Vec::new())].into_iter();
                let load = begin.chain(rows.by_ref().take(ROWS_PER_LOAD));
                let body = hrana::encode(load.chain([("COMMIT", Vec::new())]));
                edges.insist(db, &body, |_| ()).await?;
            }
            Ok(0)
        })?;
        Ok(())
    }

    /// Returns how many rows differ from what was acknowledged.
    pub fn audit_homes(&self, fleet: &Fleet, threads: usize) -> Result<u64> {
        let sql = TABLES.map(|table| {
            let changed = "WHERE revision <> 1 OR id >= ?1 ORDER BY id";
            [
                format!("SELECT {COLUMNS} FROM {table} {changed}"),
                format!("SELECT count(*) FROM {table}"),
            ]
        });
        self.for_each_database(fleet, threads, async |edges, db| {
            let statements = sql.iter().enumerate().flat_map(|(table, [changed, count])| {
                let preloaded = Cell::Integer(fleet.preloaded(db, table).into());
                [(changed.as_str(), vec![preloaded]), (count.as_str(), Vec::new())]
            });
            let audit = |answers: Vec<Answer<'_>>| {
                let audit_table = |table: usize| match answers[2 * table + 1].rows[0][0] {
                    Cell::Integer(count) => fleet.audit(db, table, &answers[2 * table].rows, count),
                    _ => 1,
                };
                (0..TABLES.len()).map(audit_table).sum()
            };
            edges.insist(db, &hrana::encode(statements), audit).await
        })
    }

    /// Returns how many tables' live rows or histories differ from `totals`.
    pub fn audit_lake(&self, totals: &[Totals]) -> Result<u64> {
        let (at, mut wrong) = (json!(Timestamp::now().to_string()), 0);
        for (table, totals) in TABLES.iter().zip(totals) {
            for (schema, sums) in [("", totals.live), ("history.", totals.history)] {
                let (columns, prefix) = (Totals::SQL, &self.layout.prefix);
                let sql =
                    format!("SELECT {columns} FROM {schema}{table} WHERE _db LIKE '{prefix}-%'");
                let answer =
                    self.admin.persistently(|admin| admin.query(&self.app, &sql, at.clone()))?;
                let found = [0, 1, 2].map(|column| answer["rows"][0][column].as_i64().unwrap_or(0));
                if found != sums {
                    eprintln!("wrong: {sql} gave {found:?}, and {sums:?} was acknowledged");
                    wrong += 1;
                }
            }
        }
        Ok(wrong)
    }

    /// Has our own cluster compact the preload now, and not half a minute into a run.
    pub fn digest(&self) -> Result<()> {
        if self.own.is_some() {
            self.lag_seconds()?;
            self.admin.persistently(|admin| admin.post("/v1/lake/compact", json!({})))?;
        }
        Ok(())
    }

    pub fn lake_status(&self) -> Result<serde_json::Value> {
        Ok(self.admin.persistently(|admin| admin.get("/v1/lake"))?)
    }

    async fn edges(&self, threads: usize, connections: usize) -> Edges {
        let pool = |endpoint: &Endpoint| Pool::new(endpoint.clone(), connections.div_ceil(threads));
        let regions = self.layout.regions.iter();
        let pools: Vec<Vec<_>> =
            regions.map(|(_, edges)| edges.iter().map(pool).collect()).collect();
        let warming =
            pools.iter().flatten().map(|pool| pool.warm(WARM_CONNECTIONS.div_ceil(threads)));
        futures::future::join_all(warming).await;
        Edges { layout: self.layout.clone(), pools }
    }

    fn for_each_database(
        &self,
        fleet: &Fleet,
        threads: usize,
        work: impl AsyncFn(&Edges, u32) -> Result<u64> + Sync,
    ) -> Result<u64> {
        let next = std::sync::atomic::AtomicU32::new(0);
        let sums = on_threads(threads, async |_| {
            let edges = self.edges(threads, CONNECTIONS).await;
            let at_once = (edges.pools.iter().flatten().count() * SIDE_BY_SIDE).div_ceil(threads);
            let taken = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            let databases = stream::iter(taken.take_while(|db| *db < fleet.databases()));
            let counts = databases.map(|db| work(&edges, db)).buffer_unordered(at_once);
            counts.try_fold(0, async |sum, count| Ok(sum + count)).await
        });
        Ok(sums?.into_iter().sum())
    }
}

impl Target for Tidewater {
    type Client = Edges;

    async fn client(&self, threads: usize) -> Result<Edges> {
        Ok(self.edges(threads, CONNECTIONS).await)
    }

    fn cpu_seconds(&self) -> Vec<(String, f64)> {
        let nodes = self.own.iter().flat_map(Cluster::nodes);
        let role = |node: &tidewater_dev::Node| format!("{:?}", node.role).to_lowercase();
        nodes.filter_map(|node| Some((role(&node), cpu::tree_seconds(node.pid?)))).collect()
    }

    /// The worse of what the lake reports, and how long the present takes to become readable.
    fn lag_seconds(&self) -> Result<f64> {
        let reported = self.lake_status()?["lag_seconds"].as_f64().context("the lake's lag")?;
        let now = Timestamp::now();
        self.admin
            .persistently(|admin| admin.query(&self.app, "SELECT 1", json!(now.to_string())))?;
        Ok(reported.max(Timestamp::now().since(now).as_secs_f64()))
    }
}

pub struct Edges {
    layout: Arc<Layout>,
    pools: Vec<Vec<Pool>>,
}

impl Edges {
    /// Posts to a random node of the database's first region.
    async fn post<T>(
        &self,
        db: u32,
        body: &[u8],
        on_outcome: impl FnOnce(Result<Vec<Answer<'_>>, Failure>) -> T,
    ) -> T {
        let (region, prefix) = (self.layout.region_of(db), &self.layout.prefix);
        let pool = &self.pools[region][self.layout.pick_edge(region)];
        let path = format_args!("/db/{prefix}-{db}/v2/pipeline");
        pool.post(path, body, |reply| on_outcome(reply.and_then(hrana::decode))).await
    }

    /// Repeats a request that is safe to repeat until it succeeds.
    async fn insist<T>(&self, db: u32, body: &[u8], read: impl Fn(Vec<Answer>) -> T) -> Result<T> {
        let deadline = Instant::now() + LONGEST_WAIT;
        loop {
            match self.post(db, body, |outcome| outcome.map(&read)).await {
                Ok(value) => return Ok(value),
                Err(failure) if Instant::now() > deadline => bail!("database {db}: {failure:?}"),
                Err(_) => tokio::time::sleep(Duration::from_millis(200)).await,
            }
        }
    }
}

impl traffic::Client for Edges {
    async fn send(
        &self,
        fleet: &Fleet,
        request: &Request,
        on_outcome: impl FnOnce(Result<Answer<'_>, Failure>),
    ) {
        let step =
            |step: &Request| (&*self.layout.statements[step.statement], fleet.parameters(step));
        let body = match request.steps().count() {
            1 => hrana::encode([step(request)]),
            _ => hrana::encode_transaction(request.steps().map(step)),
        };
        self.post(request.place.db, &body, |outcome| {
            on_outcome(outcome.map(|mut answers| Answer {
                affected: answers.iter().map(|answer| answer.affected).sum(),
                ..answers.pop().unwrap_or_default()
            }));
        })
        .await;
    }
}
