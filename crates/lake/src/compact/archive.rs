//! Which of a lane's runs and bases are listed apart from its shard's manifest.
//!
//! Every shredding writes the manifest again, so it lists only what is likely to change soon.

use crate::manifest::{LaneFiles, Run};
use std::time::Duration;
use tidewater_model::{SnapshotId, Timestamp};

const RECENT_TIME: Duration = Duration::from_secs(60 * 60);

/// Takes out what is no longer recent, or comes before the last base but one, if that has at least
/// `least` files.
pub(super) fn split_off_archive(
    files: &mut LaneFiles,
    least: usize,
    now: Timestamp,
) -> Option<LaneFiles> {
    let is_old = |run: &&Run| now.since(run.span.latest) > RECENT_TIME;
    let old_to =
        files.runs.iter().take_while(is_old).last().map_or(SnapshotId(0), |it| it.span.last);
    let but_one = files.bases.len().checked_sub(2);
    let end = but_one.map_or(old_to, |place| old_to.max(files.bases[place].span.last));
    let runs = files.runs_between(SnapshotId(0), end).len();
    let bases = files.bases.partition_point(|it| it.span.last <= old_to).max(but_one.unwrap_or(0));
    let taken = files.bases[..bases].iter().chain(&files.runs[..runs]);
    (taken.map(|run| run.files.len().max(1)).sum::<usize>() >= least.max(1)).then(|| LaneFiles {
        bases: files.bases.drain(..bases).collect(),
        runs: files.runs.drain(..runs).collect(),
        ..LaneFiles::default()
    })
}
