//! A few databases through all of the months, on a real node with real files and a simulated clock.
//!
//! Each table of each database gets as many changes as at full size, so a row's changes lie as far apart.

use crate::common::support::{Clock, DAY, Node, alone};
use crate::common::{APP, GROUP, Traffic, breakdown, cpu, opening};
use futures::TryStreamExt;
use rand::Rng;
use std::time::Duration;
use tidewater_bench::rows::Place;
use tidewater_lake::layout::Envelope;
use tidewater_lake::{ALL_DATABASES, Cut, Focus, Options, Rows, Scan};
use tidewater_model::shipping::{GroupNews, Shipment};
use tidewater_model::{ShardId, TableId, Timestamp};

const ROUNDS_A_DAY: u32 = 2;
const INSERT_SHARE: f64 = 0.2;

#[derive(clap::Args)]
pub struct Small {
    #[arg(long, default_value_t = 545)]
    days: u32,
    /// Each has just the busiest table, with 360 changes a day
    #[arg(long, default_value_t = 31)]
    databases: u32,
    /// 1 updates all rows alike. With 3, as in the benchmark's real app, half the updates are to the newest eighth
    #[arg(long, default_value_t = 3)]
    recency: i32,
    /// Try another bound on the time that a run spans
    #[arg(long)]
    run_days: Option<u32>,
}

impl Small {
    #[tokio::main(flavor = "current_thread", start_paused = true)]
    pub async fn run(self) {
        let clock = Clock::default();
        let usual = clock.options(1);
        let longest_run = self.run_days.map_or(usual.longest_run, |days| days * DAY);
        let node = alone(Options { public_grace: Duration::ZERO, longest_run, ..usual }).await;
        let (mut traffic, began) = (Traffic::new(self.databases, 1), clock.now());
        node.land(&opening(began, 3)).await;
        let records = (0..self.databases).map(|db| traffic.create(db, began)).collect();
        node.land(&Shipment { records, ..Shipment::default() }).await;
        let first_rows = |db| vec![0; traffic.fleet.preloaded(db, 0) as usize];
        let (mut revisions, mut sizes) =
            (Vec::from_iter((0..self.databases).map(first_rows)), Vec::new());
        let writes = self.databases * 360 / ROUNDS_A_DAY;
        for _ in 0..self.days * ROUNDS_A_DAY {
            let groups = vec![(GROUP, GroupNews::CompleteTo(clock.now()))];
            let write = |_| {
                let gap =
                    (DAY / ROUNDS_A_DAY / writes).mul_f64(traffic.random.random_range(0.1..1.9));
                let (place, revision) = self.next_change(&mut traffic.random, &mut revisions);
                traffic.change(&[(place, revision)], clock.advance(gap))
            };
            let records = (0..writes).map(write).collect();
            node.land(&Shipment { records, groups, ..Shipment::default() }).await;
            node.lake.maintain().await.unwrap();
            let totals = node.store.peek().await.unwrap().totals();
            sizes.push(totals.bytes as f64 / traffic.changes as f64);
        }
        let late = &sizes[sizes.len() / 2..];
        println!(
            "{} changes, at {:.1} µs of CPU each. Stored a change: {:.1} B at the end, {:.1} over the second half",
            traffic.changes,
            cpu().as_micros() as f64 / traffic.changes as f64,
            late[late.len() - 1],
            late.iter().sum::<f64>() / late.len() as f64
        );
        breakdown::print(&node.store, traffic.changes).await;
        self.read_days(&node, began).await;
    }

    fn next_change(&self, random: &mut impl Rng, revisions: &mut [Vec<u32>]) -> (Place, u32) {
        let db = random.random_range(0..self.databases);
        let rows = &mut revisions[db as usize];
        let mut age = (random.random::<f64>().powi(self.recency) * rows.len() as f64) as usize;
        if rows.is_empty() || random.random_bool(INSERT_SHARE) {
            rows.push(0);
            age = 0;
        }
        let id = rows.len() - 1 - age;
        rows[id] += 1;
        (Place { db, table: 0, id: id as u32 }, rows[id])
    }

    async fn read_days(&self, node: &Node, began: Timestamp) {
        let all = bytes_to_read(node, began, DAY * (self.days + 1)).await;
        let week = all as f64 * 7.0 / f64::from(self.days);
        let mut weeks = Vec::new();
        for day in (1..self.days - 1).step_by(self.days as usize / 40 + 1) {
            weeks.push(bytes_to_read(node, began.plus(DAY * day), DAY).await as f64 / week);
        }
        weeks.sort_by(f64::total_cmp);
        println!(
            "One day's changes, in bytes of an average week: {:.2} at the median, and {:.2} at most",
            weeks[weeks.len() / 2],
            weeks[weeks.len() - 1]
        );
    }
}

/// With every column, and nothing cached.
async fn bytes_to_read(node: &Node, after: Timestamp, length: Duration) -> u64 {
    let (cold, head) = node.lake.as_stored().await.unwrap();
    let cut = Cut::at(head.snapshot);
    let changes_until = Some(Cut { time: Some(after.plus(length)), ..cut });
    let app = cold.app("bench", cut).await.unwrap().unwrap();
    let scan = Scan {
        cut,
        shard: ShardId::WHOLE,
        app: APP,
        table: TableId(1),
        rows: Rows::Changes { after_snapshot: None, after_time: Some(after) },
        databases: ALL_DATABASES,
        envelope: Envelope::ALL.into(),
        shreds: app.shreds[&TableId(1)].iter().copied().collect(),
        defaults: Vec::new(),
        focus: Focus { changes_until, ..Focus::default() },
    };
    node.store.take_counts();
    cold.scan(scan).try_for_each(async |_| Ok(())).await.unwrap();
    node.store.take_counts().bytes_got
}
