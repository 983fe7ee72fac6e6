//! Which of a lane's runs and bases are listed apart from its shard's manifest.

use crate::manifest::LaneFiles;
use tidewater_model::SnapshotId;

/// Takes out what comes before the last base but one, if that is at least `least` entries.
pub(super) fn split_off_archive(files: &mut LaneFiles, least: usize) -> Option<LaneFiles> {
    let bases = files.bases.len().checked_sub(2)?;
    let runs = files.runs_between(SnapshotId(0), files.bases[bases].span.last).len();
    (bases + runs >= least.max(1)).then(|| LaneFiles {
        bases: files.bases.drain(..bases).collect(),
        runs: files.runs.drain(..runs).collect(),
        ..LaneFiles::default()
    })
}
