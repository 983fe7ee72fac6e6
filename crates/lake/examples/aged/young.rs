//! The first minutes of a lake with many shards and tables, and little to put in each.

use crate::common::support::{Clock, alone};
use crate::common::{GROUP, Traffic, opening};
use crate::shape::table_shares;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;
use std::time::Duration;
use tidewater_bench::rows::{Cell, Place};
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
    /// Rows of three numbers, a state and twelve words, which are half as long as the benchmark's
    #[arg(long)]
    short_rows: bool,
}

/// An update changes the state and one number.
fn short_row((place, _): (Place, u32), random: &mut SmallRng) -> Vec<Cell<'static>> {
    let mut lasting =
        SmallRng::seed_from_u64(FxBuildHasher.hash_one((place.db, place.table, place.id)));
    let word = |_| {
        let among = lasting.random_range(1..=3000);
        let mut letters = SmallRng::seed_from_u64(lasting.random_range(0..among));
        String::from_iter((0..6).flat_map(|_| char::from_digit(letters.random_range(0..36), 36)))
    };
    let note = Vec::from_iter((0..12).map(word)).join(" ");
    vec![
        Cell::Integer(place.id.into()),
        Cell::Integer(lasting.random_range(0..300)),
        Cell::Text(["new", "booked", "done", "billed"][random.random_range(0..4)].into()),
        Cell::Integer(random.random_range(0..100_000)),
        Cell::Text(note.into()),
    ]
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
                let time = clock.advance(gap.mul_f64(traffic.random.random_range(0.1..1.9)));
                if !self.short_rows {
                    return traffic.change(&changes, time);
                }
                let rows = changes.map(|change| short_row(change, &mut traffic.random));
                traffic.change_to(&changes, &rows, time)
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
