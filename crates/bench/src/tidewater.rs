//! Tidewater as the system under test: loading it, sending to it, and auditing homes and lake.

pub mod evacuation;
mod failures;
mod home_audit;
mod hot_workspace;
pub mod lake_audit;
mod machines;
mod overload;
mod publishing;
pub mod scenario;
mod stage;
mod support;
mod timeline;
mod watch;

use crate::app;
use crate::app_server::{APP_SERVERS_IN_A_REGION, AppServer, Leaders, Message, needs_key};
use crate::clients::ClientKind;
use crate::costs::Process;
use crate::fleet::{Answer, Failure, Fleet, Request};
use crate::http::{Endpoint, Pool};
use crate::nodes::{Nodes, Setup};
use crate::orm::Dialect;
use crate::package::{NodeServer, Program};
use crate::phases::timed;
use crate::rows::{Cell, migration};
use crate::table::Table;
use crate::traffic::{self, PastReads, Stop, Target, Traffic, on_threads};
use crate::{Options, cpu, hrana};
use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use publishing::{newest_version, publish, publish_in_stages, wait_for_app};
use rand::seq::IndexedRandom;
use serde_json::json;
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tidewater_dev::{Client, Cluster};
use tidewater_model::Timestamp;

/// To each node, from all threads together. They are opened as they are needed, and this many
/// carry 200,000 requests a second that each take 10 ms.
const CONNECTIONS: usize = 2048;
const WARM_CONNECTIONS: usize = 48;
/// How many creates are out at once, and how many databases each makes.
const CREATES: (usize, usize) = (8, 1000);
/// A generator for some regions is one of many, whose creates all queue at the one catalog.
const CREATES_AMONG_MANY: (usize, usize) = (1, 400);
const ROWS_PER_LOAD: usize = 200;
/// Loads and audits in flight for each edge.
const SIDE_BY_SIDE: usize = 8;
/// Audits in flight at least, since an evacuated region's databases are a long round trip off.
const AUDITS_AT_ONCE: usize = 192;
const LONGEST_WAIT: Duration = Duration::from_secs(300);

pub struct Tidewater {
    own: Option<Cluster>,
    /// In its place, for the app's traffic.
    secure: Option<Nodes>,
    admin: Client,
    app: String,
    layout: Arc<Layout>,
    creates: (usize, usize),
    /// Those that send the traffic, unless a comparison names others.
    clients: ClientKind,
    app_servers: AppServers,
    /// In place of those.
    package: Option<Program>,
}

/// What the app servers have learned, which they keep from one run to the next.
struct AppServers {
    databases: u32,
    /// Those of every region, since a database may move to any.
    edges: Vec<(String, Endpoint)>,
    leaders: parking_lot::Mutex<Vec<Leaders>>,
}

impl AppServers {
    /// The memory of one that isn't running.
    fn take(&self) -> Leaders {
        let mut all = self.leaders.lock();
        let stopped = all.iter().find(|leaders| Arc::strong_count(leaders) == 1).cloned();
        stopped.unwrap_or_else(|| {
            all.push((0..self.databases).map(|_| 0.into()).collect());
            all[all.len() - 1].clone()
        })
    }
}

struct Layout {
    /// Starts the name of each of this run's databases.
    prefix: String,
    regions: Vec<(String, Vec<Endpoint>)>,
    statements: Vec<String>,
    /// Each write has an idempotency key.
    has_keys: bool,
    /// The first region's edges that a scenario has found not to be ready.
    shunned: Vec<AtomicBool>,
}

impl Layout {
    fn region_of(&self, db: u32) -> usize {
        db as usize % self.regions.len()
    }

    /// Scenarios know an edge by its place among these.
    fn edges(&self) -> impl Iterator<Item = &Endpoint> {
        self.regions.iter().flat_map(|(_, edges)| edges)
    }

    fn first_edge_of(&self, region: usize) -> usize {
        self.regions[..region].iter().map(|(_, edges)| edges.len()).sum()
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
    pub fn start(options: &Options, setup: Setup, seed: u64) -> Result<Self> {
        let is_app = options.traffic() == Traffic::App;
        let secure = (options.url.is_none() && is_app).then(|| Nodes::start(setup)).transpose()?;
        let own = (options.url.is_none() && !is_app).then(|| {
            let regions = options.regions.unwrap_or(3);
            let auth = options.auth.then_some("--auth");
            let cores =
                std::thread::available_parallelism()?.get().saturating_sub(options.threads());
            let threads = options.edge_threads(cores, 3 * regions as usize);
            let sizes = [format!("--regions={regions}"), format!("--edge-threads={threads}")];
            let flags = sizes.iter().map(String::as_str).chain(auth);
            let program = options.program.clone().map_or_else(std::env::current_exe, Ok)?;
            Cluster::start(program, &flags.collect::<Vec<_>>())
        });
        let own = own.transpose()?;
        let (url, token, ca) = match (own.as_ref().map(Cluster::manifest), &secure) {
            (Some(own), _) => (Some(own.url), own.token, None),
            (_, Some(nodes)) => {
                (Some(nodes.admin.url.clone()), nodes.admin_token.clone(), nodes.authority())
            }
            _ => (options.url.clone(), options.token.clone(), options.ca.clone()),
        };
        let admin = Client::trusting(url.expect("a cluster").trim_end_matches('/'), ca.as_deref())?;
        let admin = token.iter().fold(admin, |admin, token| admin.with_token(token));
        if is_app && options.follow_releases {
            wait_for_app(&admin, &options.app)?;
        } else if is_app && newest_version(&admin, &options.app)? == 0 {
            // Only an app that exists can have a token.
            publish(&admin, &options.app, &app::tables(), 1)?;
        }
        let token = match token {
            Some(_) if is_app => Some(app_token(&admin, &options.app)?),
            token => token,
        };

        let mut edges = Vec::new();
        let cluster = admin.patiently(|admin| admin.get("/v1/cluster"))?;
        for node in cluster["nodes"].as_array().context("a list of nodes")? {
            let text = |field: &str| node[field].as_str().unwrap_or_default().to_owned();
            if node["role"] == "edge" {
                let endpoint = Endpoint::new(&text("url"), token.as_deref(), ca.as_deref())?;
                edges.push((text("region"), endpoint));
            }
        }
        let clients = options.clients();
        let edges = if clients == ClientKind::Stock && options.compare.variants.is_empty() {
            edges
        } else {
            with_ids(&admin, edges)?
        };
        let mut regions = std::collections::BTreeMap::<String, Vec<_>>::new();
        for (region, edge) in edges.iter().cloned() {
            if options.only.is_empty() || options.only.contains(&region) {
                regions.entry(region).or_default().push(edge);
            }
        }
        let first = regions.values().next().context("the cluster has no edges in those regions")?;
        let shunned = first.iter().map(|_| AtomicBool::default()).collect();
        let app_servers =
            AppServers { databases: options.size().0, edges, leaders: Default::default() };
        let layout = Layout {
            prefix: format!("w{:08x}", seed as u32),
            regions: regions.into_iter().collect(),
            statements: options.traffic().statements(Dialect::Sqlite),
            has_keys: is_app,
            shunned,
        };
        let (app, layout) = (options.app.clone(), Arc::new(layout));
        let creates = if options.only.is_empty() { CREATES } else { CREATES_AMONG_MANY };
        let package = options.package.clone().map(|file| Program { file, token, authority: ca });
        Ok(Self { own, secure, admin, app, layout, creates, clients, app_servers, package })
    }

    pub fn load(&self, fleet: &Fleet, threads: usize) -> Result<()> {
        if fleet.is_app() {
            let mut missing = newest_version(&self.admin, &self.app)? + 1..=app::FIRST_VERSION;
            if !missing.is_empty() {
                timed("publishing", || missing.try_for_each(|it| self.release(fleet, it)))?;
            }
        } else {
            self.admin.persistently(|admin| admin.publish(&self.app, 1, &migration()))?;
        }
        timed("creating", || self.create(fleet))?;
        timed("filling", || self.fill(fleet, threads))
    }

    fn create(&self, fleet: &Fleet) -> Result<()> {
        let describe = |db| {
            let region = &self.layout.regions[self.layout.region_of(db)].0;
            json!({"name": format!("{}-{db}", self.layout.prefix), "region": region, "app": self.app})
        };
        let all: Vec<_> = (0..fleet.databases()).map(describe).collect();
        let (at_once, in_each) = self.creates;
        let create = |share: &[serde_json::Value]| {
            share
                .chunks(in_each)
                .try_for_each(|batch| self.admin.persistently(|admin| admin.create_all(batch)))
        };
        std::thread::scope(|scope| {
            let shares = all.chunks(all.len().div_ceil(at_once));
            let creating: Vec<_> = shares.map(|share| scope.spawn(|| create(share))).collect();
            creating.into_iter().try_for_each(|thread| thread.join().expect("a creating thread"))
        })?;
        Ok(())
    }

    fn fill(&self, fleet: &Fleet, threads: usize) -> Result<()> {
        // Ignoring rows that are there makes a load safe to repeat.
        let insert = |table: &Table| Dialect::Sqlite.insert(&table.name, table.written_columns());
        let inserts = fleet.rows.tables.iter().map(insert);
        let inserts: Vec<_> =
            inserts.map(|it| it.replacen("INSERT", "INSERT OR IGNORE", 1)).collect();
        self.for_each_database(fleet, (threads, 1), async |edges, db| {
            let rows = (0..inserts.len()).flat_map(|table| {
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

    /// An earlier run or another generator may have shipped releases.
    pub fn follow_releases(&self, fleet: &Fleet) -> Result<()> {
        if fleet.is_app() {
            fleet.set_newest_version(newest_version(&self.admin, &self.app)?);
        }
        Ok(())
    }

    /// Has our own cluster compact the preload now, and not half a minute into a run.
    pub fn digest(&self) -> Result<()> {
        if self.own.is_some() || self.secure.is_some() {
            timed("the lake's catching up", || self.lag_seconds())?;
            let compact = |admin: &Client| admin.post("/v1/lake/compact", json!({}));
            timed("compacting", || self.admin.persistently(compact))?;
        }
        Ok(())
    }

    /// Loading and auditing aren't timed, so they go without S3's delays.
    pub fn set_store_slow(&self, is_slow: bool) {
        self.secure.iter().flat_map(|it| &it.distant_store).for_each(|it| it.set_slow(is_slow));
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
        Edges { pools, ..self.no_clients() }
    }

    /// One thread's share of clients that never repeat a request.
    pub async fn clients_of_kind(&self, kind: ClientKind, threads: usize) -> Edges {
        self.clients(kind, threads, CONNECTIONS, Duration::ZERO).await
    }

    /// One thread's share of each region's app servers, or else of the stock clients' `connections`.
    async fn clients(
        &self,
        kind: ClientKind,
        threads: usize,
        connections: usize,
        retry_for: Duration,
    ) -> Edges {
        if kind == ClientKind::Stock {
            return self.edges(threads, connections).await;
        }
        let all = &self.app_servers;
        let count = APP_SERVERS_IN_A_REGION.div_ceil(threads);
        let regions = self.layout.regions.iter().flat_map(|it| std::iter::repeat_n(&it.0, count));
        let starts =
            regions.map(|it| AppServer::connect(it, &all.edges, all.take(), (kind, retry_for)));
        let app_servers = futures::future::join_all(starts).await;
        Edges { app_servers, ..self.no_clients() }
    }

    fn no_clients(&self) -> Edges {
        let (pools, app_servers, node_servers) = Default::default();
        Edges { layout: self.layout.clone(), pools, app_servers, node_servers }
    }

    fn for_each_database(
        &self,
        fleet: &Fleet,
        (threads, least_at_once): (usize, usize),
        work: impl AsyncFn(&Edges, u32) -> Result<u64> + Sync,
    ) -> Result<u64> {
        let next = std::sync::atomic::AtomicU32::new(0);
        let sums = on_threads(threads, async |_| {
            let edges = self.edges(threads, CONNECTIONS).await;
            let at_once = edges.pools.iter().flatten().count() * SIDE_BY_SIDE;
            let at_once = at_once.max(least_at_once).div_ceil(threads);
            let taken = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            let databases = stream::iter(taken.take_while(|db| *db < fleet.databases()));
            let counts = databases.map(|db| work(&edges, db)).buffer_unordered(at_once);
            counts.try_fold(0, async |sum, count| Ok(sum + count)).await
        });
        Ok(sums?.into_iter().sum())
    }
}

/// Gives each edge the id by which replies name it.
fn with_ids(admin: &Client, edges: Vec<(String, Endpoint)>) -> Result<Vec<(String, Endpoint)>> {
    let listed = admin.patiently(|admin| admin.get("/db/any/edges"));
    let listed =
        listed.context("this build of Tidewater may have no HTTP/2: add --stock-clients")?;
    let listed = listed["edges"].as_array().into_iter().flatten();
    let ids: HashMap<_, _> =
        listed.filter_map(|it| it["url"].as_str().zip(it["id"].as_u64())).collect();
    let with_id = |(region, edge): (String, Endpoint)| {
        let id = ids.get(&*edge.url).copied().unwrap_or_default();
        (region, edge.of_node(id))
    };
    Ok(edges.into_iter().map(with_id).collect())
}

/// An app server has one token for all of its app's databases.
fn app_token(admin: &Client, app: &str) -> Result<String> {
    let reply = admin.persistently(|admin| admin.post("/v1/tokens", json!({"app": app})))?;
    Ok(reply["token"].as_str().context("a token")?.into())
}

impl Target for Tidewater {
    type Client = Edges;

    async fn client(&self, threads: usize) -> Result<Edges> {
        let Some(package) = &self.package else {
            return Ok(self.clients_of_kind(self.clients, threads).await);
        };
        let start = |_| package.start(self.layout.edges().map(|edge| &*edge.url));
        let starts = (0..APP_SERVERS_IN_A_REGION.div_ceil(threads)).map(start);
        Ok(Edges {
            node_servers: futures::future::try_join_all(starts).await?,
            ..self.no_clients()
        })
    }

    fn cpu_seconds(&self) -> Vec<(String, f64)> {
        if let Some(nodes) = &self.secure {
            return nodes.cpu_seconds();
        }
        let nodes = self.own.iter().flat_map(Cluster::nodes);
        let role = |node: &tidewater_dev::Node| format!("{:?}", node.role).to_lowercase();
        nodes.filter_map(|node| Some((role(&node), cpu::tree_seconds(node.pid?)))).collect()
    }

    fn processes(&self) -> Vec<Process> {
        let own = self.own.iter().flat_map(Cluster::nodes);
        let own = own.filter_map(|node| Some((node.name, node.pid?)));
        own.chain(self.secure.iter().flat_map(Nodes::processes)).collect()
    }

    fn device_bytes(&self) -> u64 {
        self.secure.as_ref().map_or(0, Nodes::device_bytes)
    }

    fn data_folders(&self) -> Vec<PathBuf> {
        self.secure.iter().flat_map(Nodes::edge_folders).collect()
    }

    fn release(&self, fleet: &Fleet, version: u32) -> Result<()> {
        publish(&self.admin, &self.app, &fleet.rows.tables, version)
    }

    fn release_in_stages(&self, fleet: &Fleet, version: u32, pause: Duration) -> Result<Vec<f64>> {
        publish_in_stages(&self.admin, &self.app, &fleet.rows.tables, version, pause)
    }

    fn newest_version(&self) -> Result<u32> {
        newest_version(&self.admin, &self.app)
    }

    fn read_the_past(&self, fleet: &Fleet, stop: &Stop) -> Result<PastReads> {
        self.support(fleet, stop)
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
    /// Stock clients' connections to each edge of each region.
    pools: Vec<Vec<Pool>>,
    /// In their place: as many for each region, in the regions' order.
    app_servers: Vec<AppServer>,
    /// In the place of both.
    node_servers: Vec<NodeServer>,
}

impl Edges {
    /// Posts from a random app server of the database's region.
    async fn post_by_package(
        &self,
        (db, view): (u32, &str),
        key: Option<uuid::Uuid>,
        statements: Vec<(&str, Vec<Cell<'_>>)>,
        on_outcome: impl FnOnce(Result<Vec<Answer<'_>>, Failure>),
    ) {
        let (Layout { regions, prefix, .. }, region) = (&*self.layout, self.layout.region_of(db));
        let message = Message { path: format!("/db/{prefix}-{db}/{view}"), key, statements };
        if let Some(server) = self.node_servers.choose(&mut rand::rng()) {
            return match server.post(&message).await {
                Ok((status, body)) => on_outcome(hrana::decode((status, body.as_bytes()))),
                Err(failure) => on_outcome(Err(failure)),
            };
        }
        let in_a_region = self.app_servers.len() / regions.len();
        let server = &self.app_servers[region * in_a_region + rand::random_range(0..in_a_region)];
        match server.post(db, &message).await {
            Ok(reply) => on_outcome(reply.answers()),
            Err(failure) => on_outcome(Err(failure)),
        }
    }

    /// Posts to a random node of the database's first region. `view` is empty, or the rest of the
    /// database's URL.
    async fn post<T>(
        &self,
        (db, view): (u32, &str),
        key: Option<uuid::Uuid>,
        body: &[u8],
        on_outcome: impl FnOnce(Result<Vec<Answer<'_>>, Failure>) -> T,
    ) -> T {
        let (region, prefix) = (self.layout.region_of(db), &self.layout.prefix);
        let pool = &self.pools[region][self.layout.pick_edge(region)];
        let path = format_args!("/db/{prefix}-{db}/{view}v2/pipeline");
        pool.post_with_key(path, key, body, |reply| on_outcome(reply.and_then(hrana::decode))).await
    }

    /// Repeats a request that is safe to repeat until it succeeds.
    async fn insist<T>(&self, db: u32, body: &[u8], read: impl Fn(Vec<Answer>) -> T) -> Result<T> {
        self.insist_on(db, "", body, read).await
    }

    async fn insist_on<T>(
        &self,
        db: u32,
        view: &str,
        body: &[u8],
        read: impl Fn(Vec<Answer>) -> T,
    ) -> Result<T> {
        let deadline = Instant::now() + LONGEST_WAIT;
        loop {
            match self.post((db, view), None, body, |outcome| outcome.map(&read)).await {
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
        let statements = Vec::from_iter(request.steps().map(step));
        let view = request.version.map(|version| format!("schema/{version}/")).unwrap_or_default();
        let key = || uuid::Builder::from_random_bytes(rand::random()).into_uuid();
        let on_outcome = |outcome: Result<Vec<Answer<'_>>, Failure>| {
            on_outcome(outcome.map(|mut answers| Answer {
                affected: answers.iter().map(|answer| answer.affected).sum(),
                ..answers.pop().unwrap_or_default()
            }));
        };
        let place = (request.place.db, &*view);
        if !self.pools.is_empty() {
            let key = (self.layout.has_keys && request.is_write()).then(key);
            self.post(place, key, &hrana::encode_as_one(statements), on_outcome).await;
        } else {
            let key = needs_key(statements.iter().map(|(sql, _)| *sql)).then(key);
            self.post_by_package(place, key, statements, on_outcome).await;
        }
    }
}
