//! The traffic of the full-size lake, and the files that the real policy makes of it.

use crate::common::APP;
use crate::common::support::DAY;
use std::f64::consts::TAU;
use std::ops::Range;
use tidewater_lake::Options;
use tidewater_lake::imagined::{ImaginedLane, Model};
use tidewater_lake::layout::Shred;
use tidewater_lake::manifest::{Lane, Totals};
use tidewater_model::StorageClass::{Integer, Real, Text};
use tidewater_model::config::LakeConfig;
use tidewater_model::{ColumnId, SnapshotId, TableId, Timestamp};

pub const BEGAN: Timestamp = Timestamp(1_700_000_000_000_000);
/// The ids below are left for databases that are made while a node is measured.
pub const DATABASES: Range<u64> = 1_000_000..3_000_000;
const COMMIT_SECONDS: f64 = 0.7;
/// Snapshots between two shreddings.
const SHREDDING: u64 = 20;
/// Until this many are left, so many shreddings are simulated as one.
const TOGETHER: u64 = 512;
const INSERT_SHARE: f64 = 0.2;

#[derive(Clone, Copy, clap::Args)]
pub struct Shape {
    /// The retention is 18 months, whatever this is
    #[arg(long, default_value_t = 545.0)]
    pub days: f64,
    #[arg(long, default_value_t = 64)]
    pub shards: u32,
    #[arg(long, default_value_t = 100)]
    pub tables: u32,
    /// Changes a second
    #[arg(long, default_value_t = 30_000.0)]
    pub rate: f64,
    /// Try another bound on the time that a run spans
    #[arg(long)]
    run_days: Option<u32>,
}

pub struct LaneModel(Shape, Lane);

/// The share of changes that each table gets.
pub fn table_shares(tables: u32) -> Vec<f64> {
    let weights = (1..=tables).map(|rank| f64::from(rank).powf(-1.2));
    let all = weights.clone().sum::<f64>();
    weights.map(|weight| weight / all).collect()
}

impl Shape {
    pub fn options(self) -> Options {
        let usual = Options::new(LakeConfig { shards: self.shards, ..LakeConfig::default() });
        Options { longest_run: self.run_days.map_or(usual.longest_run, |days| days * DAY), ..usual }
    }

    pub fn newest(self) -> SnapshotId {
        SnapshotId((self.days * 86_400.0 / COMMIT_SECONDS) as u64)
    }

    /// Commits quicken and slow with the day and the season, so that ids don't give times away.
    pub fn time_of(self, snapshot: SnapshotId) -> Timestamp {
        let even = snapshot.0 as f64 * COMMIT_SECONDS;
        let wave = |period: f64| 0.2 * period / TAU * (TAU * even / period).sin();
        Timestamp(BEGAN.0 + ((even + wave(86_400.0) + wave(200.0 * 86_400.0)) * 1e6) as i64)
    }

    /// About the oldest snapshot that is retained when another is the newest.
    pub fn oldest_at(self, newest: SnapshotId) -> SnapshotId {
        SnapshotId(newest.0.saturating_sub(Self { days: 547.0, ..self }.newest().0))
    }

    /// The lanes of one shard, which stands for them all.
    pub fn simulate(self) -> Vec<(Lane, ImaginedLane<LaneModel>)> {
        let tables = (1..).map(|id| Lane::Table(APP, TableId(id))).zip(table_shares(self.tables));
        let lanes = [(Lane::Log, 1.0)].into_iter().chain(tables);
        let lanes = Vec::from_iter(lanes.map(|(lane, share)| (lane, self.age(lane, share))));
        self.describe(&lanes);
        lanes
    }

    fn age(self, lane: Lane, share: f64) -> ImaginedLane<LaneModel> {
        let (options, newest) = (self.options(), self.newest().0);
        let mut imagined = ImaginedLane::new(LaneModel(self, lane), options.clone());
        let (mut snapshot, mut taken) = (0, 0);
        while snapshot < newest {
            let is_far = newest - snapshot > TOGETHER * SHREDDING;
            snapshot = newest.min(snapshot + SHREDDING * if is_far { TOGETHER } else { 1 });
            let rows = (self.changes(snapshot) * share / f64::from(self.shards)) as u64 - taken;
            if rows >= options.quiet_rows || (rows > 0 && snapshot == newest) {
                let databases = (DATABASES.end - DATABASES.start) / u64::from(self.shards);
                let inserts = match lane {
                    Lane::Log => rows.min(databases - imagined.live_rows),
                    _ => (rows as f64 * INSERT_SHARE) as u64,
                };
                imagined.add(SnapshotId(snapshot), rows, inserts);
                let shown = SnapshotId(snapshot.saturating_sub(2 * SHREDDING));
                imagined.tend(self.oldest_at(SnapshotId(snapshot)), shown);
                taken += rows;
            }
        }
        imagined
    }

    fn changes(self, snapshots: u64) -> f64 {
        snapshots as f64 * COMMIT_SECONDS * self.rate
    }

    fn describe(self, lanes: &[(Lane, ImaginedLane<LaneModel>)]) {
        let (shards, newest) = (f64::from(self.shards), self.newest());
        let totals: Totals = lanes.iter().map(|(_, lane)| lane.files.totals()).sum();
        let each =
            |bytes| bytes as f64 * shards / self.changes(newest.0 - self.oldest_at(newest).0);
        let rewritten = lanes[1..].iter().map(|(_, lane)| lane.rewritten_rows).sum::<u64>();
        println!(
            "By the model of sizes: {} files, {:.1} TB, {:.1} B a change of which {:.1} are bases, \
             {:.1} rewrites a change",
            totals.files as f64 * shards,
            totals.bytes as f64 * shards / 1e12,
            each(totals.bytes),
            each(totals.base_bytes),
            rewritten as f64 * shards / self.changes(newest.0),
        );
        for (lane, ImaginedLane { files, .. }) in [0, 1, lanes.len() - 1].map(|it| &lanes[it]) {
            let (bases, runs, count) = (files.bases.len(), files.runs.len(), files.files().count());
            println!("  {lane:?}, in each shard: {bases} bases and {runs} runs in {count} files");
        }
    }
}

/// The sizes are of the benchmark's rows, from `--example history` and `small`.
impl Model for LaneModel {
    fn time_of(&self, snapshot: SnapshotId) -> Timestamp {
        self.0.time_of(snapshot)
    }

    fn stored_bytes(&self, rows: u64, keys: u64, is_packed: bool) -> u64 {
        const FOOTER_BYTES: u64 = 2500;
        FOOTER_BYTES
            + match (self.1, is_packed) {
                (Lane::Log, _) => 7 * rows,
                (_, true) => 68 * keys + 22 * (rows - keys),
                (_, false) => 117 * keys + 37 * (rows - keys),
            }
    }

    fn decoded_row_bytes(&self) -> u64 {
        if self.1 == Lane::Log { 140 } else { 430 }
    }

    fn shreds(&self) -> Vec<Shred> {
        let classes = [Integer, Integer, Text, Text, Integer, Integer, Integer, Real, Text, Text];
        let shreds =
            (1..).map(ColumnId).zip(classes).map(|(column, class)| Shred { column, class });
        shreds.take(if self.1 == Lane::Log { 1 } else { classes.len() }).collect()
    }

    fn databases(&self) -> Range<u64> {
        DATABASES
    }
}
