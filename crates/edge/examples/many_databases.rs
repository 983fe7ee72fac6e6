//! What many databases cost one node: creating them, holding them idle, and starting again.
//!
//! `cargo run --release -p tidewater-edge --example many_databases -- FOLDER [DATABASES]`
//!
//! The first run fills the folder. A second one starts from it, in a process that did nothing else.

use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_edge::{CallId, Config, Core, Output, Reply};
use tidewater_model::home::{GroupCall, GroupReply, GroupRoute, NewDatabase, NodeCall};
use tidewater_model::shipping::Receipt;
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_model::{AppId, DbId, GroupId, NodeId, Timestamp};
use tidewater_replication::{Now, RealDisk};

const ME: NodeId = NodeId(1);
const LAKE: NodeId = NodeId(2);
const GROUP: GroupId = GroupId(2);
const APP: AppId = AppId(1);
const BATCH: u64 = 1000;

/// A group of one, with a lake that takes everything.
struct Node {
    core: Core,
    started: Instant,
    /// Time that was skipped rather than waited for.
    skipped: Duration,
}

impl Node {
    fn open(folder: &str) -> std::io::Result<Self> {
        let config = Config { lakes: vec![LAKE], ..Config::new(ME, "here", rand::random()) };
        let now = Now { steady: Duration::ZERO, wall: Timestamp::now() };
        let mut core = Core::open(config, Arc::new(RealDisk::new(folder)?), now)?.remove(0);
        let route = GroupRoute { group: GROUP, region: "here".into(), members: vec![ME] };
        core.node_call(NodeCall::FoundGroup(route));
        Ok(Self { core, started: Instant::now(), skipped: Duration::ZERO })
    }

    fn step(&mut self) -> Option<Reply> {
        self.core
            .tick(Now { steady: self.started.elapsed() + self.skipped, wall: Timestamp::now() });
        let mut reply = None;
        for output in self.core.take_outputs() {
            match output {
                Output::Reply(_, it) => reply = Some(it),
                Output::Job(job) => self.core.finish(job.run()),
                Output::Log(writing) => assert!(writing.run().expect("it works").next.is_none()),
                Output::Read(read) => self.core.finish_read(read.run()),
                Output::Ship(id, _, shipment) => {
                    let watermarks = shipment.records.iter().map(|it| (it.db, it.lsn)).collect();
                    let receipt =
                        Receipt { watermarks, ingesters: vec![LAKE], ..Receipt::default() };
                    self.core.receipt(id, Some(receipt));
                }
                Output::Stop(error) => panic!("{error}"),
                Output::Raft(..) | Output::Peer(..) => {}
            }
        }
        reply
    }

    fn call(&mut self, call: GroupCall) -> GroupReply {
        loop {
            self.core.group_call(CallId(0), ME, GROUP, call.clone());
            if let Some(Ok(reply)) = std::iter::repeat_with(|| self.step()).flatten().next() {
                return reply;
            }
        }
    }

    fn create(&mut self, databases: u64) {
        let migration = tidewater_schema::Migration {
            app: APP,
            app_name: "app".into(),
            sql: "CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT UNIQUE)".into(),
            published_at: Timestamp::now(),
            ..Default::default()
        };
        let app = tidewater_engine::Engine::new()
            .publish(&Default::default(), &migration)
            .expect("a sound migration");
        self.call(GroupCall::Publish(Vec::from_iter(app.last().cloned())));
        let began = Instant::now();
        for first in (0..databases).step_by(BATCH as usize) {
            let new = |n| NewDatabase {
                db: DbId(n + 2),
                name: format!("workspace-{n}"),
                app: Some(APP),
                hidden: false,
                floor: None,
            };
            self.call(GroupCall::Create((first..databases.min(first + BATCH)).map(new).collect()));
        }
        println!("created {databases} databases in {:.2?}", began.elapsed());
        let began = Instant::now();
        for _ in 0..2000 {
            self.skipped += Duration::from_millis(100);
            self.step();
        }
        println!("shipped and checkpointed them in {:.2?}; now run it again", began.elapsed());
    }
}

fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon")).unwrap();
    1024 * line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
}

fn main() -> std::io::Result<()> {
    let folder = std::env::args().nth(1).expect("a folder");
    let wanted = std::env::args().nth(2).map_or(100_000, |count| count.parse().expect("a number"));
    let (began, before) = (Instant::now(), resident_bytes());
    let mut node = Node::open(&folder)?;
    let GroupReply::Status(status) = node.call(GroupCall::Status) else { unreachable!() };
    if status.databases == 0 {
        node.create(wanted);
        return Ok(());
    }
    let each = (resident_bytes() - before) / status.databases;
    println!(
        "serving {} databases after {:.2?}, {each} bytes each",
        status.databases,
        began.elapsed()
    );
    let mut waits: Vec<_> = (0..status.databases)
        .step_by(97)
        .map(|n| {
            let request = SqlRequest::single(Statement::new("SELECT * FROM jobs", Vec::new()));
            let began = Instant::now();
            node.call(GroupCall::Sql { db: DbId(n + 2), request, witness: None });
            began.elapsed()
        })
        .collect();
    waits.sort();
    let (median, p99) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    println!("first request to a database: median {median:.1?}, p99 {p99:.1?}");
    Ok(())
}
