//! One lake node with every shard of the full-size lake: its start, its commits and its cold reads.

use crate::common::{APP, GROUP, Traffic, cpu, spread};
use crate::full::LAKE_NODE;
use crate::probes::{self, PROBE};
use crate::shape::Shape;
use futures::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_lake::manifest::Stored;
use tidewater_lake::{Lake, Options};
use tidewater_model::config::ClusterConfig;
use tidewater_model::record::Record;
use tidewater_model::shipping::{GroupNews, Receipt, Shipment};
use tidewater_model::{Moment, Result, SnapshotId, TableId, Timestamp, ValueRef};
use tidewater_net::{Net, Service};

const DATABASES: u32 = 1000;
const COMMITS: usize = 20;
const READERS: usize = 4;

pub async fn measure(config: ClusterConfig, shape: Shape) {
    let (began, then) = (Instant::now(), shape.time_of(shape.newest()));
    let net = Net::start(config, LAKE_NODE, None).await.unwrap();
    let clock = Arc::new(move || then.plus(began.elapsed()));
    // Compaction would find that most files are only names.
    let options = Options { clock, automatic: false, ..shape.options() };
    let store = tidewater_store::connect(&net).await.unwrap();
    let probed = began.elapsed();
    let lake = tidewater_lake::start_with(net.clone(), store, options);
    let mut traffic = Traffic::new(DATABASES, 10);
    land(&net, &lake, (0..DATABASES).map(|db| traffic.create(db, lake.now())).collect()).await;
    println!(
        "From the start to a commit in every shard: {:.1?}, of which {probed:.1?} to probe the \
         store. {:.1?} of CPU, and {} MiB at most",
        began.elapsed(),
        cpu(),
        peak_mib()
    );

    let mut costs = Vec::new();
    for _ in 0..COMMITS {
        let records = (0..700).map(|_| traffic.write(lake.now())).collect();
        let before = cpu();
        land(&net, &lake, records).await;
        costs.push(cpu() - before);
    }
    let head = lake.as_stored().await.unwrap().1.encode().len();
    println!("A commit of 700 writes: CPU {}; head has {head} B", spread(costs));

    let mut all = Vec::new();
    for table in probes::tables(shape) {
        let read = move |lake, mark, time| read_row(lake, table, mark, time);
        let waits = cold_at_each_mark(&lake, shape, read).await;
        println!("  a row of table {table} at a past time, cold: {}", spread(waits.clone()));
        all.extend(waits);
    }
    println!("All {} of those reads: {}", all.len(), spread(all));
    let find = async |lake: Lake, (_, snapshot), time| {
        assert_eq!(lake.view(Some(Moment::Time(time))).await.unwrap().cut.snapshot, snapshot);
    };
    let waits = cold_at_each_mark(&lake, shape, find).await;
    println!("Finding a past time's snapshot, cold: {}. {} MiB at most", spread(waits), peak_mib());
    lake.stop();
}

async fn land(net: &Net, lake: &Lake, records: Vec<Record>) {
    let groups = vec![(GROUP, GroupNews::CompleteTo(lake.now().minus(Duration::from_secs(60))))];
    let mut shipment = Shipment { records, groups, ..Shipment::default() };
    while !shipment.records.is_empty() {
        let ship = net.call(LAKE_NODE, Service::Ship, &shipment, Duration::from_secs(60));
        let receipt: Result<Receipt> = ship.await.unwrap();
        let marks =
            rustc_hash::FxHashMap::from_iter(receipt.into_iter().flat_map(|it| it.watermarks));
        shipment.records.retain(|record| marks.get(&record.db) < Some(&record.lsn));
    }
}

/// Each read has a cache of its own, with nothing in it.
async fn cold_at_each_mark<Read: Future<Output = ()> + Send>(
    lake: &Lake,
    shape: Shape,
    read: impl Fn(Lake, (usize, SnapshotId), Timestamp) -> Read + Copy + Send + 'static,
) -> Vec<Duration> {
    let reads = probes::marks(shape).into_iter().enumerate().map(|mark| {
        let lake = lake.clone();
        tokio::spawn(async move {
            let (cold, _) = lake.as_stored().await.unwrap();
            let began = Instant::now();
            read(cold, mark, shape.time_of(mark.1)).await;
            began.elapsed()
        })
    });
    stream::iter(reads).buffer_unordered(READERS).try_collect().await.unwrap()
}

/// Makes the requests that a read of the past makes for one row, and checks the row.
async fn read_row(lake: Lake, table: TableId, (mark, _): (usize, SnapshotId), time: Timestamp) {
    let _ahead = lake.foresee(PROBE, Moment::Time(time), move |it| it.id == table);
    let database = lake.database(PROBE, Some(Moment::Time(time))).await.unwrap().unwrap();
    let version = lake.version(APP, database.version).await.unwrap();
    let columns = &version.schema.table(table).unwrap().columns;
    lake.row_groups(&database, table).await.unwrap();
    let mut revisions = Vec::new();
    let mut parts = lake.part_of(&database, table, [0..=0].into(), columns);
    while let Some(rows) = parts.try_next().await.unwrap() {
        rows.try_for_each(columns, |_, values| {
            revisions.push(values[1] == ValueRef::Integer(mark as i64));
            Some(())
        });
    }
    assert_eq!(revisions, [true], "at mark {mark} of table {table}");
}

fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}
