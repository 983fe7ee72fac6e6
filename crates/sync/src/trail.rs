//! Tells which changes of a push have been applied, and whether it is from the file that pushed those.
//!
//! A client first asks for its cursor, and then sends all later changes, in one batch or several. A batch
//! says where it ends, but not where it starts. A file that was put back from a backup also uses its
//! changes' numbers again. So the client is told an earlier cursor, and what it sends again must have the
//! digest of what was applied. A pull starts a new generation, which may [replay](Applied) some of it.

use crate::Pusher;
use crate::notes::Origin;
use crate::pushed::Ddl;
use crate::replayed::Applied;
use serde::{Deserialize, Serialize};
use tidewater_model::sql::Step;
use tidewater_model::{Code, DbId, Error, Result, ValueRef};

/// Once a client has sent this much without a pull, it needn't send any of that again.
const MOST_SENT_BYTES: usize = 64 << 10;
/// What a batch counts for, besides its changes.
const BATCH_BYTES: usize = 1 << 10;

/// One request of a push.
#[derive(Clone, Copy)]
pub struct Batch<'a> {
    /// How many pulls have changed the file.
    pub generation: i64,
    /// The number of its last change. Commits take numbers too, as do changes that the client skips.
    pub end: i64,
    pub changes: &'a [Step],
    pub has_origin: bool,
}

/// What one file has pushed in its latest generation. It is stored as JSON, which SQL reads too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trail {
    pub db: DbId,
    pub generation: i64,
    /// The cursor that the client is told, and then the end of each batch that was applied after it.
    marks: Vec<Mark>,
    /// The place in `marks` from which a further batch of the latest push would go on.
    reached: usize,
    /// Where the latest batch began.
    began: Mark,
    sent_bytes: usize,
    pub applied: Applied,
    #[serde(default)]
    pub file: Pusher,
    /// Its pushes have begun both with and without their origin. That counts towards a batch's size, so
    /// their batches may end at different changes.
    #[serde(default)]
    is_recut: bool,
    /// A push was refused for want of its origin, and none has had that since.
    #[serde(default)]
    pub wants_origin: bool,
    /// An origin that came in a batch of its own, with that batch's generation.
    #[serde(default)]
    pub lone_origin: Option<(i64, Origin)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Mark {
    change: i64,
    /// These cover all the statements up to it.
    count: usize,
    digest: u64,
    /// It has only what stays the same once the client has dropped or renamed a table or column.
    outline: u64,
}

impl Mark {
    fn after(self, steps: &[Step], change: i64) -> Self {
        let chain = |first: u64, bytes: fn(&Step) -> Vec<u8>| {
            steps.iter().fold(first, |digest, step| {
                crate::digest(&[&digest.to_le_bytes()[..], &bytes(step)].concat())
            })
        };
        let (digest, outline) = (chain(self.digest, bytes_of), chain(self.outline, outline_of));
        Self { change, count: self.count.saturating_add(steps.len()), digest, outline }
    }

    /// If the batch starts with just the changes between the two marks, how many those are.
    fn leads_to(self, later: Self, batch: Batch<'_>) -> Option<usize> {
        let between = batch.changes.get(..later.count.checked_sub(self.count)?)?;
        let reached = self.after(between, later.change);
        let rewords = |it: &Step| {
            it.statement.args.is_empty()
                && matches!(Ddl::of(&it.statement.sql), Some((_, Ddl::MoveColumn | Ddl::Drop)))
        };
        let is_reworded = || reached.outline == later.outline && batch.changes.iter().any(rewords);
        (reached == later || is_reworded()).then_some(between.len())
    }
}

impl Trail {
    pub fn new(db: DbId, (generation, change): (i64, i64)) -> Self {
        let began = Mark { change, count: 0, digest: 0, outline: 0 };
        let (applied, file) = (Applied::after(change), Pusher::default());
        Self {
            db,
            generation,
            marks: vec![began],
            reached: 0,
            began,
            sent_bytes: 0,
            applied,
            file,
            is_recut: false,
            wants_origin: false,
            lone_origin: None,
        }
    }

    /// Any client can write to the table that has both.
    pub fn agrees_with(&self, cursor: (i64, i64)) -> bool {
        self.reached < self.marks.len() && (self.generation, self.last().change) == cursor
    }

    fn last(&self) -> Mark {
        self.marks[self.marks.len() - 1]
    }

    /// Says how many of the batch's first changes have been applied, or `None` if only the client's next
    /// try can tell. `is_first` says that it has asked for its cursor since the last batch.
    pub fn take(&mut self, batch: Batch<'_>, is_first: bool) -> Result<Option<usize>> {
        let mut replayed = 0;
        if batch.generation < self.generation {
            return Err(put_back());
        } else if batch.generation > self.generation {
            replayed = self.applied.replayed_in(self.generation, batch.changes)?;
            let file = std::mem::take(&mut self.file).after_pull();
            *self = Self { file, ..Self::new(self.db, (batch.generation, 0)) };
        }
        // No client is asked for these, so it is a request that was held up.
        if batch.end <= self.marks[0].change {
            return Ok(Some(batch.changes.len()));
        }
        let (last, count) = (self.last(), batch.changes.len());
        let starts = batch.has_origin || is_first && self.marks[0].change == 0;
        self.is_recut |=
            starts && last.change > 0 && batch.has_origin != self.file.origin.is_some();
        if batch.end <= last.change {
            if self.is_recut {
                self.mark_end(batch, is_first);
            }
            (self.began, self.reached) = self.find_repeat(batch).ok_or_else(put_back)?;
        } else if let Some(start) = self.find_start(batch, is_first)? {
            (self.began, self.reached) = (start, self.marks.len());
            self.marks.push(start.after(batch.changes, batch.end));
            self.applied.add(batch.end, &batch.changes[last.count - start.count..]);
        } else {
            // Unless the client was last told the true cursor, a batch from there may still come.
            if is_first && self.marks.len() == 1 {
                self.began = last;
            }
            self.ask_for_none_again();
            return Ok(None);
        }
        self.count_sent(batch);
        Ok(Some(count.min(last.count.saturating_sub(self.began.count)).max(replayed)))
    }

    fn expected_start(&self, is_first: bool) -> Mark {
        self.marks[if is_first { 0 } else { self.reached }]
    }

    /// For a batch that ends between two marks. The next one shows whether it had the right changes.
    fn mark_end(&mut self, batch: Batch<'_>, is_first: bool) {
        let start = self.expected_start(is_first);
        let end = start.after(batch.changes, batch.end);
        if let Err(at) = self.marks.binary_search_by_key(&end.change, |it| it.change)
            && (self.marks[at - 1].count + 1..self.marks[at].count).contains(&end.count)
            && start.leads_to(self.marks[at - 1], batch).is_some()
        {
            self.marks.insert(at, end);
        }
    }

    /// Where a batch that has been applied starts, and the place of its end.
    fn find_repeat(&self, batch: Batch<'_>) -> Option<(Mark, usize)> {
        let end = self.marks.iter().position(|mark| mark.change == batch.end)?;
        let count = self.marks[end].count.checked_sub(batch.changes.len())?;
        let start = *self.marks.iter().find(|mark| mark.count == count)?;
        start.leads_to(self.marks[end], batch).map(|_| (start, end))
    }

    /// A batch starts earlier than expected if one that its client gave up on has overtaken it.
    fn find_start(&self, batch: Batch<'_>, is_first: bool) -> Result<Option<Mark>> {
        let (expected, last) = (self.expected_start(is_first), self.last());
        let from = |start: Mark| start.leads_to(last, batch).filter(|it| *it < batch.changes.len());
        let others = self.marks.iter().copied().filter(|_| self.is_recut && expected == last);
        let mut earlier =
            [self.began, self.marks[0]].into_iter().chain(others).filter(|it| *it != expected);
        if let Some(start) = earlier.find(|it| from(*it).is_some()) {
            // The client may instead have made the same changes again, if they had numbers enough.
            let may_all_be_new = batch.end.abs_diff(last.change) > batch.changes.len() as u64;
            return Ok((!may_all_be_new).then_some(start));
        }
        from(expected).map(|_| Some(expected)).ok_or_else(put_back)
    }

    /// Whether the client has been refused once, and told to send everything.
    pub fn has_asked_for_origin(&self) -> bool {
        self.wants_origin && self.marks[0].change == 0
    }

    pub fn lone_origin_of(&self, generation: i64) -> Option<&Origin> {
        self.lone_origin.as_ref().filter(|it| it.0 == generation).map(|it| &it.1)
    }

    /// For a trail that began with its generation.
    pub fn ask_for_origin(&mut self) {
        self.wants_origin = true;
        if self.marks[0].change == 0 {
            return;
        }
        self.marks.insert(0, Mark { change: 0, count: 0, digest: 0, outline: 0 });
        (self.reached, self.sent_bytes) = (self.reached + 1, 0);
    }

    pub fn ask_for_none_again(&mut self) {
        (self.marks, self.reached, self.sent_bytes) = (vec![self.last()], 0, 0);
    }

    fn count_sent(&mut self, batch: Batch<'_>) {
        let sent = BATCH_BYTES + batch.changes.iter().map(|it| bytes_of(it).len()).sum::<usize>();
        self.sent_bytes = self.sent_bytes.saturating_add(sent);
        if self.sent_bytes > MOST_SENT_BYTES && self.reached + 1 == self.marks.len() {
            self.ask_for_none_again();
        }
    }
}

fn bytes_of(Step { statement, .. }: &Step) -> Vec<u8> {
    let mut bytes = Vec::new();
    ValueRef::Text(statement.sql.as_bytes()).encode(&mut bytes);
    statement.args.iter().for_each(|value| value.as_ref().encode(&mut bytes));
    bytes
}

/// Its verb, and the first value that it writes.
fn outline_of(Step { statement, .. }: &Step) -> Vec<u8> {
    let mut bytes = Vec::from_iter(statement.sql.bytes().take(6));
    if let Some(first) = statement.args.first().filter(|_| bytes != b"DELETE") {
        first.as_ref().encode(&mut bytes);
    }
    bytes
}

fn put_back() -> Error {
    Code::Conflict.error(
        "this file's changes are not those that it has pushed before, so none was applied: push \
         again. If that fails too, and the file was put back from a backup or copied, carry its new \
         rows over to a new file, as a pull would drop them. If only its tables or its `transform` \
         have changed, pull first",
    )
}

pub fn overtaken() -> Error {
    Code::Conflict.error(
        "this push may overlap another from the same file, so it was not applied: push again",
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use tidewater_model::sql::Statement;

    /// Each change is its number, and the value that it writes.
    type Changes = Vec<(i64, i64)>;

    struct Home {
        trail: Trail,
        was_asked: bool,
        sends_origin: bool,
        applied: Changes,
    }

    impl Home {
        fn new() -> Self {
            Self {
                trail: Trail::new(DbId(2), (0, 0)),
                was_asked: false,
                sends_origin: false,
                applied: Vec::new(),
            }
        }

        fn wanted_of(&mut self, file: &[(i64, i64)]) -> Changes {
            self.was_asked = true;
            file.iter().copied().filter(|it| it.0 > self.trail.marks[0].change).collect()
        }

        fn take(&mut self, sent: &[(i64, i64)]) -> Result<()> {
            let statement = |value: i64| Statement::new("-".repeat(500), vec![value.into()]);
            let step = |it: &(i64, i64)| Step { condition: None, statement: statement(it.1) };
            let (changes, mut trail) = (&Vec::from_iter(sent.iter().map(step)), self.trail.clone());
            let batch = Batch {
                generation: 0,
                end: sent[sent.len() - 1].0,
                changes,
                has_origin: self.sends_origin && self.was_asked,
            };
            let applied = trail.take(batch, self.was_asked)?;
            self.was_asked &= trail == self.trail;
            self.trail = trail;
            self.applied.extend(&sent[applied.ok_or_else(overtaken)?..]);
            Ok(())
        }

        fn push(&mut self, file: &[(i64, i64)], size: usize) -> Result<()> {
            self.wanted_of(file).chunks(size).try_for_each(|batch| self.take(batch))
        }
    }

    fn commit(file: &mut Changes, count: i64, value: impl Fn(i64) -> i64) {
        // A copy's triggers leave some long gaps.
        let first = file
            .last()
            .map_or(1, |it| it.0 + if file.len().is_multiple_of(5) { 1 << 24 } else { 2 });
        file.extend((first..first + count).map(|number| (number, value(number))));
    }

    #[test]
    fn each_change_applies_once_however_late_an_abandoned_batch_comes() {
        for seed in 0..1000 {
            let (mut random, mut home) = (StdRng::seed_from_u64(seed), Home::new());
            let (mut file, mut late) = (Changes::new(), None::<Changes>);
            let size = [1, 3, usize::MAX][seed as usize % 3];
            for _ in 0..60 {
                commit(&mut file, random.random_range(0..4), |number| number);
                for batch in home.wanted_of(&file).chunks(size) {
                    late.take_if(|_| random.random_bool(0.4)).inspect(|it| _ = home.take(it));
                    if late.is_none() && random.random_bool(0.2) {
                        late = Some(batch.to_vec());
                        break;
                    } else if home.take(batch).is_err() {
                        break;
                    }
                }
                assert!(file.starts_with(&home.applied), "seed {seed}");
            }
            home.push(&file, size).unwrap();
            assert_eq!(home.applied, file, "seed {seed}");
        }
    }

    #[test]
    fn a_file_that_never_pulls_can_repeat_one_change_and_sends_few_again() {
        for size in [1, 3, usize::MAX] {
            let (mut home, mut file) = (Home::new(), Changes::new());
            for _ in 0..200 {
                commit(&mut file, 1, |_| 7);
                assert!(home.wanted_of(&file).len() < 20);
                home.push(&file, size).unwrap();
            }
            for count in 1..50 {
                commit(&mut file, count * 7, |_| 7);
                assert!((0..3).any(|_| home.push(&file, size).is_ok()));
            }
            assert_eq!(home.applied, file);
        }
    }

    #[test]
    fn an_origin_may_move_the_ends_of_batches() {
        let (mut home, mut file) = (Home::new(), Changes::new());
        commit(&mut file, 10, |number| number);
        home.push(&file[..6], 3).unwrap();
        home.sends_origin = true;
        assert_eq!(home.wanted_of(&file), file);
        for batch in [0..2, 2..5, 5..8, 8..10] {
            home.take(&file[batch]).unwrap();
        }
        assert_eq!(home.applied, file);
    }

    #[test]
    fn a_file_that_was_put_back_is_refused_whatever_it_has_written_since() {
        for (kept, written) in (0..4).flat_map(|kept| (1..8).map(move |it| (kept, it))) {
            let (mut home, mut file) = (Home::new(), Changes::new());
            for _ in 0..2 {
                commit(&mut file, 2, |number| number);
                home.push(&file, usize::MAX).unwrap();
            }
            file.truncate(kept);
            (0..written).for_each(|_| commit(&mut file, 1, |number| -number));
            assert!(home.push(&file, usize::MAX).is_err(), "{kept} kept, {written} written");
        }
    }
}
