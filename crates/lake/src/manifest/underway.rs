//! A long job's plan and its finished steps. They are in the manifest so that they outlive the node.
//!
//! No reader sees these files. They join the lane in one commit, once every step is done.

use super::{Defaults, File, Run};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use tidewater_model::{DbId, SnapshotId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Underway {
    /// Random, so that a late step of one job is never taken for another's.
    pub id: u64,
    pub goal: Goal,
    /// The base that it reads, and then the runs.
    pub base: Option<Input>,
    pub runs: Vec<Input>,
    pub steps: Vec<Step>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Goal {
    Base,
    Merge,
    /// Two runs, which part after this snapshot.
    Split(SnapshotId),
}

/// Tells a run from any other, and from itself once any of its files has been replaced.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Input {
    pub last: SnapshotId,
    /// The sum of its files' random numbers.
    files: u64,
}

/// The databases from `first_db` up to the next step's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub first_db: DbId,
    /// Its share of each run that the job makes. Empty until it is done.
    pub made: Vec<Run>,
}

impl Input {
    pub fn of(run: &Run) -> Self {
        let files = run.files.iter().map(|file| file.id.nonce).fold(0, u64::wrapping_add);
        Self { last: run.span.last, files }
    }
}

impl Underway {
    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.steps.iter().flat_map(|step| &step.made).flat_map(|run| &run.files)
    }

    /// The last snapshot that it reads.
    pub fn reach(&self) -> SnapshotId {
        self.runs.last().or(self.base.as_ref()).map_or(SnapshotId(0), |input| input.last)
    }

    pub fn databases(&self, step: usize) -> RangeInclusive<DbId> {
        let last = self.steps.get(step + 1).map_or(u64::MAX, |next| next.first_db.0 - 1);
        self.steps[step].first_db..=DbId(last)
    }

    pub fn steps_left(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..self.steps.len()).filter(|step| self.steps[*step].made.is_empty())
    }

    /// The runs that it has made, once no step is left.
    pub fn made(&self) -> Vec<Run> {
        let whole =
            |place: usize| self.steps.iter().map(|it| it.made[place].clone()).reduce(joined);
        (0..self.steps[0].made.len()).filter_map(whole).collect()
    }
}

/// `later` has later databases. A release may have come between their steps.
fn joined(mut run: Run, later: Run) -> Run {
    // A share with no changes has no span.
    let spans = [run.span, later.span].into_iter().filter(|span| *span != Default::default());
    run.span = spans.reduce(super::Span::join).unwrap_or_default();
    run.files.extend(later.files);
    run.defaults.written.retain(|column| later.defaults.written.contains(column));
    let oldest = run.defaults.oldest.min(later.defaults.oldest);
    Run {
        span: run.span,
        files: run.files,
        growth: run.growth + later.growth,
        shreds: Vec::from_iter(BTreeSet::from_iter([run.shreds, later.shreds].concat())),
        defaults: Defaults { oldest, written: run.defaults.written },
        group_bytes: run.group_bytes.max(later.group_bytes),
        is_plain: run.is_plain || later.is_plain,
    }
}
