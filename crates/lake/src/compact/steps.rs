//! Divides a long task into steps, each for a range of databases, and finds the task again from them.

use super::policy::Task;
use crate::manifest::{File, Goal, Input, LaneFiles, Run, Step, Underway};
use tidewater_model::DbId;

/// Where rows are wide, their bytes take the time: this many as long as one narrow row.
const BYTES_LIKE_A_ROW: u64 = 64;
/// A file's rows are taken to lie evenly between its first and last database, in this many slices.
const SLICES: u64 = 16;

/// How much work it is to rewrite a file, in narrow rows.
fn work(file: &File) -> u64 {
    file.rows.max(file.bytes / BYTES_LIKE_A_ROW)
}

impl Task {
    /// `None` if it is short enough to do in one go.
    pub fn in_steps(&self, step_rows: u64, id: u64) -> Option<Underway> {
        let (goal, base, runs) = match self {
            _ if self.files().map(work).sum::<u64>() <= step_rows => return None,
            Self::Base { from, runs } => (Goal::Base, from.as_ref(), &runs[..]),
            Self::Merge(runs) => (Goal::Merge, None, &runs[..]),
            Self::Split(run, at) => (Goal::Split(*at), None, std::slice::from_ref(run)),
            Self::Expire(_) | Self::Thin(_) | Self::Renew(_) => return None,
        };
        let step = |first_db| Step { first_db, made: Vec::new() };
        let steps = starts(self.files(), step_rows).into_iter().map(step).collect();
        let (base, runs) = (base.map(Input::of), runs.iter().map(Input::of).collect());
        Some(Underway { id, goal, base, runs, steps })
    }

    /// `None` if the lane no longer has what the job reads.
    pub fn of(job: &Underway, lane: &LaneFiles) -> Option<Self> {
        let find = |runs: &[Run], input: &Input| {
            let place = runs.binary_search_by_key(&input.last, |run| run.span.last).ok()?;
            (Input::of(&runs[place]) == *input).then(|| runs[place].clone())
        };
        let from = match &job.base {
            Some(base) => Some(find(&lane.bases, base)?),
            None => None,
        };
        let runs = job.runs.iter().map(|input| find(&lane.runs, input));
        let mut runs = runs.collect::<Option<Vec<_>>>()?;
        Some(match job.goal {
            Goal::Base => Self::Base { from, runs },
            Goal::Merge => Self::Merge(runs),
            Goal::Split(at) => Self::Split(runs.pop()?, at),
        })
    }
}

/// The first database of each step.
fn starts<'a>(files: impl Iterator<Item = &'a File>, step_rows: u64) -> Vec<DbId> {
    let slices = files.flat_map(|file| {
        let width = u128::from(file.last_db.0 - file.first_db.0);
        let start = move |slice| file.first_db.0 + (width * slice / u128::from(SLICES)) as u64;
        (0..SLICES.into()).map(move |slice| (DbId(start(slice)), work(file)))
    });
    let mut slices = Vec::from_iter(slices);
    slices.sort_unstable();
    let (mut starts, mut taken) = (vec![DbId(0)], 0);
    for together in slices.chunk_by(|a, b| a.0 == b.0) {
        let more = together.iter().map(|(_, work)| work).sum::<u64>();
        if taken > 0 && (taken + more) / SLICES > step_rows {
            starts.push(together[0].0);
            taken = 0;
        }
        taken += more;
    }
    starts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(first: u64, last: u64, rows: u64) -> File {
        File { first_db: DbId(first), last_db: DbId(last), rows, ..File::default() }
    }

    #[test]
    fn files_that_all_span_every_database_are_divided_too() {
        let files = vec![file(0, 1600, 100); 32];
        assert_eq!(starts(files.iter(), 800), [0, 400, 800, 1200].map(DbId));
    }

    #[test]
    fn a_database_that_is_larger_than_a_step_has_one_to_itself() {
        let files = [file(1, 6, 50), file(7, 7, 500), file(7, 7, 500), file(8, u64::MAX, 50)];
        assert_eq!(starts(files.iter(), 100), [0, 7, 8].map(DbId));
    }
}
