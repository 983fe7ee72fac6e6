//! What history costs to take in, keep and read, as it grows tenfold.
//!
//! One lake node on a store in memory takes the benchmark's traffic. Its clock is simulated, so
//! files and commits come as they would at `--rate`, however fast this machine is.
//!
//! `cargo run --release -p tidewater-lake --example history -- --changes 20000000`

mod common;

use clap::Parser;
use common::support::store::{Counts, Fate};
use common::support::{Clock, Node, alone};
use common::{APP, GROUP, Traffic, breakdown, cpu, db_id, spread, value_of};
use futures::TryStreamExt;
use rand::Rng;
use std::time::{Duration, Instant};
use tidewater_bench::rows::Place;
use tidewater_lake::layout::Shred;
use tidewater_lake::{ALL_DATABASES, Database, Lake, Options, Rows, Scan, StoredRow};
use tidewater_model::shipping::{GroupNews, Shipment};
use tidewater_model::{ColumnId, Moment, ShardId, StorageClass, TableId, Timestamp, ValueRef};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ROUND: Duration = Duration::from_millis(600);
const STORE_LATENCY: Duration = Duration::from_millis(20);
/// Dollars for a thousand requests to S3 Standard.
const PRICES: (f64, f64) = (0.005, 0.0004);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 20_000)]
    databases: u32,
    /// Writes after the databases' first rows
    #[arg(long, default_value_t = 10_000_000)]
    changes: u64,
    /// Writes a second
    #[arg(long, default_value_t = 30_000)]
    rate: u64,
    #[arg(long, default_value_t = 8)]
    shards: u32,
    /// Make the retention hardly longer than the run, so that runs are kept apart as in an old lake
    #[arg(long)]
    aged: bool,
}

#[derive(Default)]
struct Costs {
    ingest: Duration,
    compaction: Duration,
    requests: Counts,
    /// Stored bytes a change after each round, with bases and without. They swing between bases.
    sizes: Vec<[f64; 2]>,
}

async fn feed(node: &Node, shipment: &Shipment, costs: &mut Costs) {
    let before = cpu();
    node.land(shipment).await;
    let between = cpu();
    node.lake.maintain().await.unwrap();
    costs.ingest += between - before;
    costs.compaction += cpu() - between;
    costs.requests += node.store.take_counts();
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let Arguments { databases, changes, rate, shards, aged } = Arguments::parse();
    let clock = Clock::default();
    // Replaced files count in no figure, and would double the memory that the store takes.
    let mut options = Options { public_grace: Duration::ZERO, ..clock.options(shards) };
    if aged {
        options.config.retention = jiff::Span::new().seconds((changes / rate + 300) as i64);
    }
    let mut node = alone(options).await;
    let mut traffic = Traffic::new(databases, 100);
    node.land(&common::opening(clock.now(), 3)).await;
    for chunk in (0..databases).collect::<Vec<_>>().chunks(500) {
        let records = chunk.iter().map(|db| traffic.create(*db, clock.now())).collect();
        feed(&node, &Shipment { records, ..Shipment::default() }, &mut Costs::default()).await;
        clock.advance(ROUND);
    }
    let (began, preloaded, mut costs) = (clock.now(), traffic.changes, Costs::default());

    let gap = Duration::from_secs(1) / rate as u32;
    for goal in [changes / 10, changes] {
        while traffic.changes - preloaded < goal {
            let groups = vec![(GROUP, GroupNews::CompleteTo(clock.now()))];
            let write = |_| {
                let time = clock.advance(gap.mul_f64(traffic.random.random_range(0.1..1.9)));
                traffic.write(time)
            };
            let records = (0..ROUND.div_duration_f64(gap) as u64).map(write).collect();
            feed(&node, &Shipment { records, groups, ..Shipment::default() }, &mut costs).await;
            let totals = node.store.peek().await.unwrap().totals();
            let sizes = [totals.bytes, totals.bytes - totals.base_bytes];
            costs.sizes.push(sizes.map(|bytes| bytes as f64 / traffic.changes as f64));
        }
        let written = traffic.changes - preloaded;
        println!("\n{written} writes on {preloaded} first rows in {databases} databases");
        report(&node, &costs, [written, traffic.changes], clock.now().since(began)).await;
        support_reads(&mut node, &mut traffic, began).await;
        analysts_reads(&node.lake).await;
        commits(&node, &mut traffic, &clock).await;
        node.store.take_counts();
    }
}

async fn report(node: &Node, costs: &Costs, [written, all]: [u64; 2], time: Duration) {
    let status = node.lake.status().await.unwrap();
    let each = |total: u64, of: u64| total as f64 / of as f64;
    let micros = |time: Duration| each(time.as_micros() as u64, written);
    println!(
        "  CPU a write: ingest {:.2} µs, compaction {:.2} µs",
        micros(costs.ingest),
        micros(costs.compaction)
    );
    println!(
        "  stored a change: {:.1} B, {:.1} B without bases, in {} files",
        each(status.bytes, all),
        each(status.bytes - status.base_bytes, all),
        status.files
    );
    for (place, name) in ["with bases", "without"].into_iter().enumerate() {
        let sizes = costs.sizes[costs.sizes.len() / 2..].iter().map(|sizes| sizes[place]);
        let mean = sizes.clone().sum::<f64>() / sizes.len() as f64;
        let (least, most) = (sizes.clone().fold(mean, f64::min), sizes.fold(mean, f64::max));
        println!("    over the second half, {name}: {mean:.1} B, from {least:.1} to {most:.1}");
    }
    breakdown::print(&node.store, all).await;
    let Counts { gets, puts, bytes_put, .. } = costs.requests;
    let [gets, puts] = [gets, puts].map(|count| count as f64 / time.as_secs_f64());
    println!(
        "  put a write: {:.0} B, {:.1} times what is stored a change",
        each(bytes_put, written),
        each(bytes_put, written) / each(status.bytes, all)
    );
    let dollars = (puts * PRICES.0 + gets * PRICES.1) * 30.0 * 86.4;
    println!("  requests a second: {puts:.1} puts, {gets:.1} gets, or ${dollars:.0} a month at S3");
    let objects = node.store.list_all().await;
    let head = objects.iter().find(|object| object.location.as_ref() == "head").unwrap();
    println!("  head: {} B", head.size);
}

/// The CPU time of a round with a hundred writes, from the shipment to its receipt.
async fn commits(node: &Node, traffic: &mut Traffic, clock: &Clock) {
    node.ship(&Shipment::default()).await.unwrap();
    let mut times = Vec::new();
    for _ in 0..200 {
        let records = (0..100).map(|_| traffic.write(clock.advance(ROUND / 100))).collect();
        let mut costs = Costs::default();
        feed(node, &Shipment { records, ..Shipment::default() }, &mut costs).await;
        times.push(costs.ingest);
    }
    println!("  a commit's CPU: {}", spread(times));
}

/// Each row must be a revision of itself, and together they must account for every record.
async fn check(lake: &Lake, traffic: &Traffic, db: u32, state: &Database, got: &[Vec<StoredRow>]) {
    let version = lake.version(APP, state.version).await.unwrap();
    let mut records = 1;
    for (table, rows) in got.iter().enumerate() {
        for (id, row) in (0..).zip(rows) {
            let values = row.values(&version.schema.tables[table].columns);
            let ValueRef::Integer(revision) = values[1] else { panic!("no revision in {row:?}") };
            let cells = traffic.fleet.rows.row(Place { db, table, id }, revision as u32, 10);
            assert_eq!(values, cells.iter().map(value_of).collect::<Vec<_>>());
            records += revision;
        }
        records -= i64::from(traffic.fleet.preloaded(db, table));
    }
    assert_eq!(records as u64, state.position().lsn.0);
}

/// Reads all of a workspace at a random moment. The store's latency is simulated, so the wait is
/// that plus all the CPU time, as if none of it overlapped.
async fn support_reads(node: &mut Node, traffic: &mut Traffic, began: Timestamp) {
    let Ok(Moment::Time(complete)) = node.lake.status().await.unwrap().complete_to.parse() else {
        unreachable!("the status has a time");
    };
    node.store.set(|_, _| Fate::Slow(STORE_LATENCY));
    let (mut waits, mut counts, reads) = ([Vec::new(), Vec::new()], Counts::default(), 200);
    for _ in 0..reads {
        node.restart();
        // A node reads nothing until it has found the store sound, which it can't once stopped.
        node.lake.view(None).await.unwrap();
        node.lake.stop();
        let db = traffic.random.random_range(0..traffic.fleet.databases());
        let moment = Moment::Time(Timestamp(traffic.random.random_range(began.0..complete.0)));
        node.store.take_counts();
        for waits in &mut waits {
            let (simulated, used) = (tokio::time::Instant::now(), cpu());
            let database = node.lake.database(db_id(db), Some(moment)).await.unwrap().unwrap();
            let tables =
                (1..=3).map(|table| node.lake.rows(&database, TableId(table)).try_concat());
            let tables = futures::future::try_join_all(tables).await.unwrap();
            waits.push(simulated.elapsed() + cpu() - used);
            check(&node.lake, traffic, db, &database, &tables).await;
        }
        counts += node.store.take_counts();
    }
    let [cold, warm] = waits.map(spread);
    let (gets, kib) = (counts.gets / reads, counts.bytes_got / reads / 1024);
    println!("  a workspace, cold: {cold}; {gets} gets of {kib} KiB in all\n  again: {warm}");
    node.store.set(|_, _| Fate::Done);
    node.restart();
}

async fn analysts_reads(lake: &Lake) {
    let view = lake.view(None).await.unwrap();
    for attempt in ["cold", "again"] {
        let (began, mut rows) = (Instant::now(), 0);
        for shard in ShardId::all(view.shards) {
            let scan = Scan {
                focus: Default::default(),
                cut: view.cut,
                shard,
                app: APP,
                table: TableId(1),
                rows: Rows::Live,
                databases: ALL_DATABASES,
                envelope: Vec::new(),
                shreds: vec![Shred { column: ColumnId(8), class: StorageClass::Real }],
                defaults: Vec::new(),
            };
            let count = async |rows, batch: arrow::array::RecordBatch| Ok(rows + batch.num_rows());
            rows = lake.scan(scan).try_fold(rows, count).await.unwrap();
        }
        println!(
            "  one column of {rows} live rows on one core, {attempt}: {:.0?}",
            began.elapsed()
        );
    }
}
