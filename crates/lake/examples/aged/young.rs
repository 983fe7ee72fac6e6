//! The first minutes of a lake with many shards and tables, and little to put in each.

use crate::common::support::{Clock, alone};
use crate::common::{GROUP, Traffic, opening};
use crate::shape::table_shares;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rustc_hash::FxHashMap;
use std::time::Duration;
use tidewater_bench::rows::Place;
use tidewater_model::shipping::{GroupNews, Shipment};

const DATABASES: u32 = 640;
const ROWS: u32 = 300;
const CHANGES_TOGETHER: usize = 5;
const ROUND: Duration = Duration::from_millis(700);

#[derive(clap::Args)]
pub struct Young {
    #[arg(long, default_value_t = 64)]
    shards: u32,
    #[arg(long, default_value_t = 100)]
    tables: u32,
    /// Changes a second
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    #[arg(long, default_value_t = 420.0)]
    seconds: f64,
}

impl Young {
    #[tokio::main(flavor = "current_thread", start_paused = true)]
    pub async fn run(self) {
        let clock = Clock::default();
        let (node, mut traffic) =
            (alone(clock.options(self.shards)).await, Traffic::new(DATABASES, 1));
        node.land(&opening(clock.now(), self.tables)).await;
        let records = (0..DATABASES).map(|db| traffic.create(db, clock.now())).collect();
        node.land(&Shipment { records, ..Shipment::default() }).await;
        let tables = WeightedIndex::new(table_shares(self.tables)).unwrap();
        let gap = Duration::from_secs(CHANGES_TOGETHER as u64) / self.rate;
        let (mut revisions, mut puts) = (FxHashMap::default(), [0; 2]);
        for _ in 0..(self.seconds / ROUND.as_secs_f64()) as u32 {
            let groups = vec![(GROUP, GroupNews::CompleteTo(clock.now()))];
            let transaction = |_| {
                let db = traffic.random.random_range(0..DATABASES);
                let changes = [(); CHANGES_TOGETHER].map(|()| {
                    let (table, id) = (
                        traffic.random.sample(&tables),
                        traffic.random.random_range(ROWS..2 * ROWS),
                    );
                    let revision = revisions.entry((db, table, id)).and_modify(|it| *it += 1);
                    (Place { db, table, id }, *revision.or_insert(1))
                });
                traffic.change(&changes, clock.advance(gap))
            };
            let records = (0..ROUND.div_duration_f64(gap) as u32).map(transaction).collect();
            node.land(&Shipment { records, groups, ..Shipment::default() }).await;
            puts[0] += node.store.take_counts().puts;
            node.lake.maintain().await.unwrap();
            puts[1] += node.store.take_counts().puts;
        }
        let (status, head) = (node.lake.status().await.unwrap(), node.store.peek().await.unwrap());
        let [ingest, compaction] = puts.map(|count| count as f64 / self.seconds);
        let each = |all: u64| all as f64 / traffic.changes as f64;
        println!(
            "Puts a second: {ingest:.1} by ingest, and {compaction:.1} by compaction.\n\
             {} files with {:.1} B a change. Without the fresh ones, {} with {:.1} B",
            status.files,
            each(status.bytes),
            head.shards.iter().map(|shard| shard.totals.files).sum::<u64>(),
            each(head.shards.iter().map(|shard| shard.totals.bytes).sum()),
        );
    }
}
