//! The clients of a run. They use only the public interface, record all that they send and get, and
//! judge nothing.

mod analysts;
mod bulk;
mod files;
mod forks;
mod homes;
mod hrana;
pub mod iceberg;
mod listeners;
mod names;
mod operator;
mod phones;
mod postgres;
mod readers;
mod rollouts;
mod socket;
mod tokens;

use crate::record::{Answer, Call, Header, Micros, Moment, Note, Outcome, Recorder};
use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::prelude::*;
use serde_json::json;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tidewater_dev::Client;

/// How long a mended cluster may take to answer again.
pub const RECOVERY_TIME: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Picks the requests and the faults. Timing differs from one run to the next
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Threads that read and write at homes
    #[arg(long, default_value_t = 24)]
    pub clients: u64,
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u32).range(1..))]
    pub databases: u32,
    /// The longest that a client rests between requests
    #[arg(long, default_value_t = 40)]
    pub rest_ms: u64,
    /// How long the cluster keeps history. With --url, at least how long
    #[arg(long, default_value_t = 120)]
    pub retention_seconds: i64,
    /// The size of a database that releases rewrite. Over a quarter of a buffer, that takes a copy
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(i64).range(1..))]
    pub bulk_mib: i64,
    /// Evacuate no region, and drain no node
    #[arg(long)]
    pub no_evacuations: bool,
    /// Shrink the caches, the audit trail and the life of idempotency keys, so that a long run
    /// brings everything to its bound
    #[arg(long, conflicts_with = "url")]
    pub soak: bool,
}

/// How long idempotency keys last in a soak.
pub const SOAK_KEY_LIFE: Duration = Duration::from_secs(300);

/// What exports, imports, revocations and analysts' tools need, and only a run's own cluster gives.
pub struct Tools {
    pub program: PathBuf,
    /// For exported files.
    pub folder: PathBuf,
    /// An admin's.
    pub token: String,
    /// Each lake node, by name.
    pub postgres: Vec<(String, tokio_postgres::Config)>,
}

pub struct Workload {
    pub tools: Option<Tools>,
    pub recorder: Recorder,
    /// While set, writes are large, so as to fill the buffers.
    pub flooding: AtomicBool,
    /// How many writes got `BUFFER_FULL`.
    pub buffer_refusals: AtomicU64,
    /// While set, some node may run a version of Tidewater that phones can't pull from.
    pub phones_wait: AtomicBool,
    load: Load,
    header: Header,
    /// Every edge and lake node, by name.
    nodes: Vec<(String, Client)>,
    /// For WebSockets.
    tls: Option<socket::Tls>,
    regions: Vec<String>,
    /// The edges of regions that have more than three.
    dispensable: Vec<String>,
    stopping: AtomicBool,
    last_tag: AtomicI64,
    /// The newest version whose publishing has returned.
    version: AtomicU32,
    bulk_version: AtomicU32,
    seen: Mutex<Seen>,
    /// Some that were loaded earlier, and when.
    loads: Mutex<Vec<(Micros, iceberg::Load)>>,
    /// Some that were made earlier.
    tokens: Mutex<Vec<tokens::Token>>,
}

/// What the readers of the past pick their moments from.
#[derive(Default)]
struct Seen {
    /// The feed has been read up to this snapshot.
    snapshot: u64,
    /// Each database's last entry in the feed.
    tips: BTreeMap<String, i64>,
    /// The first snapshot and time at which every database existed.
    start: (u64, Micros),
    /// A bounded sample.
    moments: Vec<Moment>,
}

impl Workload {
    /// Makes the app and its databases, in a cluster that is healthy.
    pub fn prepare(
        client: &Client,
        tls: Option<socket::Tls>,
        load: &Load,
        header: Header,
        recorder: Recorder,
    ) -> Result<Self> {
        let cluster = client.persistently(|client| client.get("/v1/cluster"))?;
        let list = |key: &str| cluster[key].as_array().into_iter().flatten();
        let text = |value: &serde_json::Value| value.as_str().unwrap_or_default().to_string();
        let doors = list("nodes").filter(|node| node["role"] != "store");
        let edges = || list("nodes").filter(|node| node["role"] == "edge");
        let dispensable =
            edges().filter(|edge| edges().filter(|it| it["region"] == edge["region"]).count() > 3);
        let workload = Self {
            dispensable: dispensable.map(|edge| text(&edge["name"])).collect(),
            recorder,
            tls,
            flooding: false.into(),
            buffer_refusals: 0.into(),
            phones_wait: false.into(),
            load: load.clone(),
            header,
            nodes: doors
                .map(|node| (text(&node["name"]), client.at(&text(&node["url"]))))
                .collect(),
            regions: list("regions").map(|region| text(&region["name"])).collect(),
            stopping: false.into(),
            last_tag: 0.into(),
            version: 0.into(),
            bulk_version: 0.into(),
            seen: Mutex::default(),
            tools: None,
            loads: Mutex::default(),
            tokens: Mutex::default(),
        };
        let mut rng = workload.rng(0);
        workload
            .persist(|| matches!(workload.publish_next(&mut rng), Ok(crate::record::Answer::Done)))
            .context("can't publish")?;
        let Header { app, databases, .. } = &workload.header;
        for (db, region) in databases.iter().zip(workload.regions.iter().cycle()) {
            client.persistently(|client| client.create(db, region, Some(app)))?;
        }
        workload.fill_bulk(client, &mut rng)?;
        // The margin is for clocks that differ.
        let created = workload.recorder.now() + workload.header.skew;
        let at = json!(crate::record::show_time(created));
        client.persistently(|client| client.query(app, "SELECT count(*) FROM tip", at.clone()))?;
        let lake = client.persistently(|client| client.get("/v1/lake"))?;
        let snapshot = lake["snapshot"].as_u64().context("the lake has a snapshot")?;
        *workload.seen.lock() = Seen { snapshot, start: (snapshot, created), ..Seen::default() };
        Ok(workload)
    }

    /// Runs the clients for as long as `meanwhile` does, which must leave no fault in place. Then
    /// reads every home and the lake to their ends.
    pub fn run<T>(&self, meanwhile: impl FnOnce(Instant) -> T) -> T {
        let has_ended = AtomicBool::new(false);
        let done = std::thread::scope(|scope| {
            // The feed is followed to the very end, since lag is judged by it.
            scope.spawn(|| {
                let mut rng = self.rng(97);
                while !has_ended.load(SeqCst) {
                    self.follow_feed(&mut rng);
                }
            });
            let done = self.run_clients(meanwhile);
            if let Err(error) = self.read_to_the_end() {
                self.give_up(&error.to_string());
            }
            has_ended.store(true, SeqCst);
            done
        });
        self.recorder.note(Note::End);
        done
    }

    fn run_clients<T>(&self, meanwhile: impl FnOnce(Instant) -> T) -> T {
        let tasks: [fn(&Self, &mut StdRng); 15] = [
            Self::read_the_past,
            Self::read_the_past,
            Self::read_the_past,
            Self::move_a_database,
            Self::move_a_database,
            Self::release,
            Self::release_bulk,
            Self::use_bulk,
            Self::fork_now_and_then,
            Self::compact,
            Self::evacuate_and_reopen,
            Self::drain_and_add,
            Self::reuse_a_name,
            Self::reuse_a_name,
            Self::reshard,
        ];
        let with_tools: [fn(&Self, &mut StdRng); 4] = [
            Self::import_now_and_then,
            Self::revoke_now_and_then,
            Self::use_postgres,
            Self::use_iceberg,
        ];
        let with_tools = with_tools.into_iter().filter(|_| self.tools.is_some());
        let listeners =
            [Self::listen_to_a_database, Self::listen_to_a_database, Self::listen_to_the_app];
        std::thread::scope(|scope| {
            let tasks = tasks.into_iter().chain(with_tools).chain(listeners);
            let phones = [Self::sync_a_phone as _; 2];
            for (task, stream) in tasks.chain([Self::roll_out as _]).chain(phones).zip(1..) {
                scope.spawn(move || {
                    let mut rng = self.rng(stream);
                    while self.goes_on() {
                        task(self, &mut rng);
                    }
                });
            }
            for client in 0..self.load.clients {
                scope.spawn(move || {
                    let over_sockets = client % 4 == 1;
                    homes::User::new(self, self.rng(100 + client), over_sockets).run();
                });
            }
            let done = meanwhile(Instant::now() + Duration::from_secs(self.load.seconds));
            self.stopping.store(true, SeqCst);
            done
        })
    }

    fn read_to_the_end(&self) -> Result<()> {
        let mut user = homes::User::new(self, self.rng(99), true);
        let mut tips = BTreeMap::new();
        for db in &self.header.databases {
            self.persist(|| user.settle(db).map(|n| tips.insert(db, n)).is_some())
                .with_context(|| format!("{db} takes no writes"))?;
        }
        let mut rng = self.rng(98);
        let has_caught_up = || {
            let seen = self.seen.lock();
            tips.iter().all(|(db, n)| seen.tips.get(*db) >= Some(n))
        };
        self.persist(has_caught_up).context("the lake lacks the last writes")?;
        self.settle_bulk(&mut rng).context("the bulk's last upgrade can't be read")?;
        self.persist(|| self.fork_and_restore(&mut rng)).context("no fork can be restored")?;
        let last = Moment::Snapshot(self.seen.lock().snapshot);
        for db in self.header.databases.iter().map(Some).chain([None]) {
            self.persist(|| self.look_back(&mut rng, db.cloned(), last).is_ok())
                .with_context(|| format!("the past of {db:?} can't be read"))?;
        }
        if self.tools.is_some() {
            self.persist(|| self.export_and_import(&mut rng)).context("no import succeeds")?;
            self.persist(|| self.make_and_revoke(&mut rng)).context("no token can be revoked")?;
            self.persist(|| self.look_over_postgres(&mut rng, Moment::Now).is_ok())
                .context("Postgres clients get no answer")?;
            self.persist(|| {
                self.manage(&mut rng, "/v1/lake/compact", json!({})).is_ok()
                    && self.load_iceberg(&mut rng).is_some()
            })
            .context("no Iceberg table can be read")?;
        }
        Ok(())
    }

    fn tools(&self) -> &Tools {
        self.tools.as_ref().expect("only a run with tools starts the clients that need them")
    }

    fn newest_version(&self) -> u32 {
        self.version.load(SeqCst)
    }

    /// Repeats a step until it succeeds, for as long as recovery may take.
    fn persist(&self, mut step: impl FnMut() -> bool) -> Option<()> {
        let deadline = Instant::now() + RECOVERY_TIME;
        while !step() {
            (Instant::now() < deadline).then_some(())?;
            std::thread::sleep(Duration::from_millis(200));
        }
        Some(())
    }

    fn give_up(&self, because: &str) {
        self.recorder.note(Note::Trouble(format!("after the last fault, {because}")));
    }

    pub fn rng(&self, stream: u64) -> StdRng {
        StdRng::seed_from_u64(self.load.seed.wrapping_mul(1 << 20).wrapping_add(stream))
    }

    pub fn goes_on(&self) -> bool {
        !self.stopping.load(SeqCst)
    }

    /// Sleeps for a random time up to `most_ms`, or until the run stops.
    fn rest(&self, rng: &mut StdRng, most_ms: u64) {
        let until = Instant::now() + Duration::from_millis(rng.random_range(0..=most_ms));
        while self.goes_on() && Instant::now() < until {
            std::thread::sleep((until - Instant::now()).min(Duration::from_millis(100)));
        }
    }

    fn any_database(&self, rng: &mut StdRng) -> String {
        self.header.databases.choose(rng).expect("a run has databases").clone()
    }

    /// Sends a request to a node picked at random, and records it.
    fn ask_any(
        &self,
        rng: &mut StdRng,
        timeout_seconds: u64,
        call: Call,
        send: impl FnOnce(&Client) -> Result<Answer, tidewater_dev::Failure>,
    ) -> Outcome {
        let (name, client) = self.nodes.choose(rng).expect("a cluster has nodes");
        let client = client.with_timeout(Duration::from_secs(timeout_seconds));
        self.recorder.record(name, call, || send(&client))
    }
}
