//! The policy on one lane of imaginary files, over more history than a test could write.

use super::edit::LaneEdit;
use super::policy::{Situation, Task, next_task};
use crate::Horizon;
use crate::manifest::{File, LaneFiles, ObjectId, Run, Span, Tail};
use std::time::Duration;
use tidewater_model::{SnapshotId, Timestamp};

const ROW_BYTES: u64 = 100;
const RUN_ROWS: u64 = 20_000;
const RUN_TIME: Duration = Duration::from_secs(15);
/// Retention, in runs.
const RETAINED: u64 = 16_000;

fn time_of(snapshot: u64) -> Timestamp {
    Timestamp(0).plus(RUN_TIME * snapshot as u32)
}

fn run(span: Span, rows: u64, growth: i64, born: Timestamp) -> Run {
    let (id, tail) = (ObjectId::new(born, 0), Tail { bytes: 0, checksum: Some(0) });
    let file = File { id, rows, bytes: rows * ROW_BYTES, tail, ..File::default() };
    Run { span, files: vec![file], growth, ..Run::default() }
}

fn carry_out(task: Task, now: Timestamp) -> (LaneEdit, u64) {
    let span = task.inputs().map(|run| run.span).reduce(Span::join).unwrap_or_default();
    let (rows, growth) =
        task.inputs().fold((0, 0), |sum, run| (sum.0 + run.rows(), sum.1 + run.growth));
    match task {
        Task::Expire(snapshot) => (LaneEdit::Expire(snapshot), 0),
        Task::Thin(snapshot) => (LaneEdit::Thin(snapshot), 0),
        Task::Renew(_) => unreachable!("every file has checksums"),
        Task::Base { .. } => (LaneEdit::Base(run(span, growth as u64, growth, now)), growth as u64),
        Task::Merge(old) => {
            (LaneEdit::Replace { old, new: vec![run(span, rows, growth, now)] }, rows)
        }
        Task::Split(old, at) => {
            let part = |first: SnapshotId, last: SnapshotId| {
                let span =
                    Span { first, last, earliest: time_of(first.0), latest: time_of(last.0) };
                let share = (last.0 - first.0 + 1) * RUN_ROWS;
                run(span, share, (growth as u64 * share / rows) as i64, now)
            };
            let (early, mut late) = (part(span.first, at), part(at.next(), span.last));
            late.growth = growth - early.growth;
            (LaneEdit::Replace { old: vec![old], new: vec![early, late] }, rows)
        }
    }
}

/// Inserts up to `most_live` rows, as a fifth of the changes, for twice the retention.
fn keeps_its_bounds(most_live: u64) {
    let (mut lane, mut live, mut rewritten, mut most_runs) = (LaneFiles::default(), 0, 0, 0);
    for snapshot in 1..=2 * RETAINED {
        let (now, inserts) = (time_of(snapshot), (RUN_ROWS / 5).min(most_live - live));
        lane.runs.push(run(Span::at(SnapshotId(snapshot), now), RUN_ROWS, inserts as i64, now));
        live += inserts;
        let oldest = snapshot.saturating_sub(RETAINED);
        let at = Situation {
            now,
            horizon: Horizon { snapshot: SnapshotId(oldest), time: time_of(oldest) },
            shown: SnapshotId(snapshot.saturating_sub(8)),
            slack: RUN_TIME * RETAINED as u32 / 16,
            base_rows: 100_000,
            era_bytes: 16 << 20,
            defaults: Vec::new(),
            may_have_ended: false,
            forced: false,
        };
        while let Some(task) = next_task(&lane, &at) {
            let (edit, rows) = carry_out(task, now);
            edit.apply(&mut lane, at.horizon).expect("a task fits the lane that it was made for");
            rewritten += rows;
        }
        let base = lane.bases.last();
        let newest = lane
            .runs_between(base.map_or(SnapshotId(0), |base| base.span.last), SnapshotId(snapshot));
        let read = base.into_iter().chain(newest).map(Run::rows).sum::<u64>();
        assert!(read <= 2 * live + at.base_rows, "{read} rows are read for {live}");
        assert!(lane.runs.first().is_none_or(|run| run.span.first.0 + RETAINED / 8 >= oldest));
        most_runs = most_runs.max(newest.len());
    }
    let changes = lane.runs.iter().map(Run::rows).sum::<u64>();
    let bases = lane.bases.iter().map(Run::rows).sum::<u64>();
    let rewrites = rewritten as f64 / (2 * RETAINED * RUN_ROWS) as f64;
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
