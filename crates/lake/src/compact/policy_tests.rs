//! The policy on one lane of imaginary files, over more history than a test could write.

use super::imagined::{ImaginedLane, Model};
use crate::Options;
use crate::layout::Shred;
use crate::manifest::Run;
use std::ops::Range;
use std::time::Duration;
use tidewater_model::config::LakeConfig;
use tidewater_model::{SnapshotId, Timestamp};

const ROW_BYTES: u64 = 100;
const RUN_ROWS: u64 = 20_000;
const RUN_TIME: Duration = Duration::from_secs(15);
/// Retention, in runs.
const RETAINED: u64 = 16_000;

struct Even {
    run_time: Duration,
    decoded_row_bytes: u64,
}

impl Model for Even {
    fn time_of(&self, snapshot: SnapshotId) -> Timestamp {
        Timestamp(0).plus(self.run_time * snapshot.0 as u32)
    }

    fn stored_bytes(&self, rows: u64, _: u64, _: bool) -> u64 {
        rows * ROW_BYTES
    }

    fn decoded_row_bytes(&self) -> u64 {
        self.decoded_row_bytes
    }

    fn shreds(&self) -> Vec<Shred> {
        Vec::new()
    }

    fn databases(&self) -> Range<u64> {
        1..1_000_000
    }
}

fn lane(run_time: Duration, decoded_row_bytes: u64) -> ImaginedLane<Even> {
    let retention = jiff::Span::new().seconds((run_time.as_secs() * RETAINED) as i64);
    let options = Options::new(LakeConfig { retention, ..LakeConfig::default() });
    ImaginedLane::new(Even { run_time, decoded_row_bytes }, options)
}

/// Inserts up to `most_live` rows, as a fifth of the changes, for twice the retention.
fn keeps_its_bounds(most_live: u64) {
    let (mut imagined, mut most_runs) = (lane(RUN_TIME, 4 * ROW_BYTES), 0);
    for snapshot in 1..=2 * RETAINED {
        let inserts = (RUN_ROWS / 5).min(most_live - imagined.live_rows);
        imagined.add(SnapshotId(snapshot), RUN_ROWS, inserts);
        let oldest = snapshot.saturating_sub(RETAINED);
        imagined.tend(SnapshotId(oldest), SnapshotId(snapshot.saturating_sub(8)));
        let (lane, live) = (&imagined.files, imagined.live_rows);
        let base = lane.bases.last();
        let newest = lane
            .runs_between(base.map_or(SnapshotId(0), |base| base.span.last), SnapshotId(snapshot));
        let read = base.into_iter().chain(newest).map(Run::rows).sum::<u64>();
        assert!(read <= 2 * live + 100_000, "{read} rows are read for {live}");
        assert!(lane.runs.first().is_none_or(|run| run.span.first.0 + RETAINED / 8 >= oldest));
        most_runs = most_runs.max(newest.len());
    }
    let (lane, live) = (&imagined.files, imagined.live_rows);
    let changes = lane.runs.iter().map(Run::rows).sum::<u64>();
    let bases = lane.bases.iter().map(Run::rows).sum::<u64>();
    let rewrites = imagined.rewritten_rows as f64 / (2 * RETAINED * RUN_ROWS) as f64;
    println!(
        "{live} live: {rewrites:.1} rewrites a change, {} bases with {bases} rows beside {changes} \
         changes in {} runs, at most {most_runs} runs since a base",
        lane.bases.len(),
        lane.runs.len()
    );
    assert!(bases <= changes / 4 + 2 * live && rewrites < 10.0 && most_runs <= 48);
}

#[test]
fn reads_rewrites_and_bases_stay_bounded_however_long_the_history() {
    [1_000_000, 10_000_000, u64::MAX].into_iter().for_each(keeps_its_bounds);
}

#[test]
fn a_base_of_more_runs_than_fit_in_memory_takes_some_of_them() {
    use super::policy::{Situation, Task, next_task};
    let mut imagined = lane(RUN_TIME, 1 << 20);
    (1..=500).for_each(|snapshot| imagined.add(SnapshotId(snapshot), RUN_ROWS, 10));
    let options = Options::new(LakeConfig::default());
    let at = Situation::usual(&options, Timestamp(0), Default::default(), SnapshotId(0));
    let task = next_task(&imagined.files, &at).unwrap();
    assert!(matches!(&task, Task::Base { runs, .. } if runs.len() > 8), "{task:?}");
    assert!(task.memory_bytes() <= 512 << 20);
}

#[test]
fn old_history_lies_in_packed_runs_of_a_week_which_the_manifest_does_not_list() {
    const HOURS: u64 = 10_000;
    let hour = Duration::from_secs(60 * 60);
    let mut imagined = lane(hour, 4 * ROW_BYTES);
    for snapshot in 1..=HOURS {
        imagined.add(SnapshotId(snapshot), RUN_ROWS, RUN_ROWS / 5);
        imagined.tend(SnapshotId(0), SnapshotId(snapshot));
    }
    let mut lane = imagined.files;
    assert!(lane.runs.iter().all(|run| run.span.latest.since(run.span.earliest) <= 7 * 24 * hour));
    assert!(lane.runs.len() as u64 <= 2 * HOURS / (7 * 24), "{} runs", lane.runs.len());
    let settled = lane.runs_between(SnapshotId(0), lane.bases.last().unwrap().span.last);
    let plain = settled.iter().filter(|run| run.is_plain).map(Run::rows).sum::<u64>();
    assert!(plain <= 7 * 24 * RUN_ROWS, "{plain} settled rows are not packed");

    let now = lane.runs.last().unwrap().span.latest;
    super::imagined::archive_of(&mut lane, &Options::new(LakeConfig::default()), now).unwrap();
    assert!(lane.files().count() <= 8);
}
