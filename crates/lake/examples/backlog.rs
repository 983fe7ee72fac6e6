//! A backlog of tiny files, shrinking under readers whose answers must not change.
//!
//! With compaction off, each commit adds a file of one record to every shard. Then it is turned on.
//!
//! `cargo run --release -p tidewater-lake --example backlog -- --files 1000000`

mod common;

use clap::Parser;
use common::support::store::TestStore;
use common::support::{Clock, alone, nodes};
use common::{GROUP, Traffic, cpu, spread};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_lake::{Lake, Options};
use tidewater_model::config::LakeConfig;
use tidewater_model::record::Record;
use tidewater_model::shipping::{GroupNews, Shipment};
use tidewater_model::{DbId, Lsn, Moment, SnapshotId, TableId, Timestamp};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 200_000)]
    files: u64,
    #[arg(long, default_value_t = 32)]
    shards: u32,
    #[arg(long, default_value_t = 10_000)]
    databases: u32,
}

/// A snapshot, a database that changed in it, and that change's table and LSN.
type Probe = (SnapshotId, DbId, TableId, Lsn);

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn pile_up(arguments: &Arguments) -> (Arc<InMemory>, Vec<Probe>) {
    let clock = Clock::at(Timestamp::now().minus(Duration::from_secs(arguments.files)));
    let (node, mut traffic) =
        (alone(clock.options(arguments.shards)).await, Traffic::new(arguments.databases, 3));
    node.land(&common::opening(clock.now(), 3)).await;
    let records = (0..arguments.databases).map(|db| traffic.create(db, clock.now())).collect();
    node.land(&Shipment { records, ..Shipment::default() }).await;

    let mut waiting = vec![std::collections::VecDeque::<Record>::new(); arguments.shards as usize];
    let (mut probes, commits) = (Vec::new(), arguments.files / u64::from(arguments.shards));
    let mut before = cpu();
    for commit in 1..=commits {
        while waiting.iter().any(|records| records.is_empty()) {
            let record = traffic.write(clock.now());
            waiting[record.db.shard(arguments.shards).number as usize].push_back(record);
        }
        let records: Vec<_> = waiting.iter_mut().flat_map(|records| records.pop_front()).collect();
        let probe = records[commit as usize % records.len()].clone();
        let snapshot = node.land(&Shipment { records, ..Shipment::default() }).await.snapshot;
        probes.push((snapshot, probe.db, probe.changes.iter().next().unwrap().table, probe.lsn));
        clock.advance(Duration::from_secs(1));
        if commit % (commits / 10) == 0 {
            let each = (cpu() - std::mem::replace(&mut before, cpu())) / (commits / 10) as u32;
            println!(
                "{commit} commits: {each:.2?} of CPU each, with its files; head {} B",
                head_bytes(&node.store).await
            );
        }
    }
    node.land(&Shipment { groups: vec![(GROUP, GroupNews::Retire)], ..Shipment::default() }).await;
    (node.store.objects.clone(), probes)
}

async fn head_bytes(store: &TestStore) -> usize {
    tidewater_lake::manifest::Stored::encode(&store.peek().await.unwrap()).len()
}

async fn read(lake: &Lake, (snapshot, db, table, lsn): Probe) -> Duration {
    let began = Instant::now();
    let database = lake.database(db, Some(Moment::Snapshot(snapshot))).await.unwrap().unwrap();
    let rows = lake.rows(&database, table).try_concat().await.unwrap();
    assert_eq!((database.position().lsn, rows.iter().map(|row| row.lsn).max()), (lsn, Some(lsn)));
    began.elapsed()
}

#[tokio::main(worker_threads = 4)]
async fn work_off(objects: Arc<InMemory>, probes: Vec<Probe>) {
    let node = nodes(1, &objects, &Options::new(LakeConfig::default())).await.remove(0);
    let began = Instant::now();
    loop {
        let (head, mut waits) = (node.store.peek().await.unwrap(), Vec::new());
        let until = Instant::now() + Duration::from_secs(5);
        while Instant::now() < until {
            let probe = || read(&node.lake, probes[rand::random_range(0..probes.len())]);
            waits.extend(futures::future::join_all([probe(), probe()]).await);
        }
        let (files, seconds) = (head.totals().files, began.elapsed().as_secs() - 5);
        println!("{seconds:4} s: {files} files; {} right answers, {}", waits.len(), spread(waits));
        if head.shards.iter().all(|shard| shard.pages.is_empty() && shard.fresh.is_empty()) {
            return;
        }
    }
}

fn main() {
    let (objects, probes) = pile_up(&Arguments::parse());
    work_off(objects, probes);
}
