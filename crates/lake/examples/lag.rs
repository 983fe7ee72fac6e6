//! Lag with many writers and compaction running: real lake nodes, sockets and time, on a store in
//! memory with S3-like latency. Each writer is an edge that ships its own databases' records.
//!
//! `cargo run --release -p tidewater-lake --example lag -- --writers 500`

mod common;

use clap::Parser;
use common::support::store::{Fate, Verb};
use common::support::{Node, nodes};
use common::{Traffic, spread};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_lake::Options;
use tidewater_model::Timestamp;
use tidewater_model::config::LakeConfig;
use tidewater_model::record::Record;
use tidewater_model::shipping::Shipment;

const SHIP_TIME: Duration = Duration::from_millis(250);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 500)]
    writers: u64,
    #[arg(long, default_value_t = 4)]
    nodes: u32,
    #[arg(long, default_value_t = 16)]
    shards: u32,
    #[arg(long, default_value_t = 100_000)]
    databases: u32,
    /// Writes a second
    #[arg(long, default_value_t = 50_000)]
    rate: u32,
    #[arg(long, default_value_t = 90)]
    seconds: u32,
}

/// Sends records to their ingesters until all are confirmed. Gives each one's wait since its commit.
async fn deliver(
    nodes: Arc<Vec<Node>>,
    ingesters: Arc<Mutex<Vec<usize>>>,
    mut records: Vec<Record>,
) -> Vec<Duration> {
    let mut waits = Vec::new();
    while !records.is_empty() {
        let mut shipments = BTreeMap::<usize, Shipment>::new();
        for record in records.drain(..) {
            let owners = ingesters.lock();
            let owner = owners[record.db.shard(owners.len() as u32).number as usize];
            shipments.entry(owner).or_default().records.push(record);
        }
        let nodes = &nodes;
        let ship = |(node, shipment): (usize, Shipment)| async move {
            (nodes[node].ship(&shipment).await.unwrap_or_default(), shipment, Timestamp::now())
        };
        for (receipt, shipment, now) in
            futures::future::join_all(shipments.into_iter().map(ship)).await
        {
            if !receipt.ingesters.is_empty() {
                *ingesters.lock() =
                    receipt.ingesters.iter().map(|node| node.0 as usize - 1).collect();
            }
            let watermarks: HashMap<_, _> = receipt.watermarks.into_iter().collect();
            for record in shipment.records {
                match watermarks.get(&record.db) >= Some(&record.lsn) {
                    true => waits.push(now.since(record.time)),
                    false => records.push(record),
                }
            }
        }
    }
    waits
}

#[tokio::main(worker_threads = 6)]
async fn main() {
    let Arguments { writers, nodes: count, shards, databases, rate, seconds } = Arguments::parse();
    let options = Options::new(LakeConfig { shards, ..LakeConfig::default() });
    let nodes = Arc::new(nodes(count, &Arc::default(), &options).await);
    for node in nodes.iter() {
        node.store.set(|verb, _| {
            let millis = rand::random_range(15..45) * if verb == Verb::Put { 2 } else { 1 };
            Fate::Slow(Duration::from_millis(millis))
        });
    }
    nodes[0].land(&common::opening(Timestamp::now(), 3)).await;
    let (mut traffic, ingesters) = (Traffic::new(databases, 3), Arc::new(Mutex::new(vec![0])));
    let created = (0..databases).map(|db| traffic.create(db, Timestamp::now())).collect();
    deliver(nodes.clone(), ingesters.clone(), created).await;

    let (mut deliveries, began) = (tokio::task::JoinSet::new(), Instant::now());
    for tick in 1..=Duration::from_secs(seconds.into()).div_duration_f64(SHIP_TIME) as u32 {
        let due = began + tick * SHIP_TIME;
        tokio::time::sleep_until(due.into()).await;
        // The worst case: every record was committed just after its writer last shipped.
        let committed = Timestamp::now().minus(due.elapsed() + SHIP_TIME);
        let mut by_writer = BTreeMap::<u64, Vec<Record>>::new();
        for _ in 0..(f64::from(rate) * SHIP_TIME.as_secs_f64()) as u32 {
            let record = traffic.write(committed);
            by_writer.entry(record.db.0 % writers).or_default().push(record);
        }
        for records in by_writer.into_values() {
            deliveries.spawn(deliver(nodes.clone(), ingesters.clone(), records));
        }
    }
    let waits = deliveries.join_all().await.concat();
    let status = nodes[0].lake.status().await.unwrap();
    println!(
        "{} writes from {writers} writers; from commit to receipt: {}",
        waits.len(),
        spread(waits)
    );
    println!(
        "{} snapshots, {} files, {} MB",
        status.snapshot,
        status.files,
        status.bytes / 1_000_000
    );
}
