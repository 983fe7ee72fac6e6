//! Finds the changes at the start of a push that were applied before a pull replayed them.
//!
//! A pull replays whatever its pages lack, under new numbers, though a push may have applied some of it
//! since the pages left, or may yet. [Its note](Pulled) tells which batches those are. A replay keeps
//! their order, but drops changes that find no row, and words others differently. So a change is known
//! only by its kind and its row.

use crate::notes::{Pulled, extra_updates, is_note, is_note_of_key, only_explains};
use crate::pushed::{Form, Verb, forms};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::rc::Rc;
use tidewater_model::sql::Step;
use tidewater_model::{Code, Result};

/// Once a trail has more batches or changes than these, they are put aside.
const MOST_AT_HAND: (usize, usize) = (64, 1024);

/// A run of a generation's batches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Applied {
    /// The change that they follow.
    after: i64,
    /// Each one's last change, and a digest for each of its changes.
    batches: VecDeque<(i64, Vec<u32>)>,
}

struct Change {
    place: usize,
    digest: u32,
    /// A replay neither drops an insert nor makes one up.
    is_insert: bool,
}

impl Applied {
    pub fn after(change: i64) -> Self {
        Self { after: change, batches: VecDeque::new() }
    }

    pub fn add(&mut self, end: i64, steps: &[Step]) {
        let digests = changes(steps, &forms(steps)).iter().map(|it| it.digest).collect();
        self.batches.push_back((end, digests));
    }

    /// If they have grown too many, takes them all, and gives them after their last change.
    pub fn put_aside(&mut self) -> Option<(i64, Self)> {
        let changes: usize = self.batches.iter().map(|it| it.1.len()).sum();
        let end = self.batches.back()?.0;
        (self.batches.len() > MOST_AT_HAND.0 || changes > MOST_AT_HAND.1)
            .then(|| (end, std::mem::replace(self, Self::after(end))))
    }

    /// If these steps may repeat batches that were put aside, the change that those follow.
    pub fn wanted_after(&self, generation: i64, steps: &[Step]) -> Option<i64> {
        Some(pull_after(generation, steps, &forms(steps))?.1.had).filter(|it| *it < self.after)
    }

    /// Takes back batches that were put aside, if they lead up to these.
    pub fn take_back(&mut self, mut earlier: Self) {
        if earlier.batches.back().is_some_and(|it| it.0 == self.after) {
            earlier.batches.append(&mut self.batches);
            *self = earlier;
        }
    }

    /// How many of the first steps of a later generation repeat these, which are of `generation`.
    pub fn replayed_in(&self, generation: i64, steps: &[Step]) -> Result<usize> {
        let forms = forms(steps);
        let Some((end, pull)) = pull_after(generation, steps, &forms) else { return Ok(0) };
        let end = if pull.leads { steps.len() } else { end };
        if pull.had < self.after {
            return Err(Code::Conflict.error(
                "nothing was pushed, since this file pushed for over an hour during one pull, so its \
                 new changes can't be told from those: carry them over to a new file",
            ));
        }
        let lacked = self.batches.iter().filter(|it| it.0 > pull.had);
        let mut lacked = Vec::from_iter(lacked.flat_map(|it| it.1.iter().copied()).zip(0usize..));
        lacked.sort_unstable();
        let (mut next, mut count) = (0, 0);
        for Change { place, digest, is_insert } in changes(&steps[..end], &forms) {
            let found = lacked.get(lacked.partition_point(|it| *it < (digest, next)));
            match found.filter(|it| it.0 == digest) {
                Some((_, at)) => (next, count) = (at + 1, place + 1),
                None if is_insert => break,
                None => {}
            }
        }
        // These belong to the note that was matched last.
        let by_rowid = |it: &&Option<Rc<Form>>| it.as_ref().is_some_and(|it| it.is_by_rowid());
        let is_noted = forms[..count].last().is_some_and(|it| it.as_deref().is_some_and(is_note));
        Ok(count + forms[count..end].iter().take_while(|it| is_noted && by_rowid(it)).count())
    }
}

/// The note of the pull that ended `generation`, after its place.
fn pull_after<'a>(
    generation: i64,
    steps: &'a [Step],
    forms: &[Option<Rc<Form>>],
) -> Option<(usize, Pulled<'a>)> {
    let note = |at: usize| Pulled::of(forms[at].as_ref()?, &steps[at].statement.args);
    let mut notes = (0..steps.len()).filter_map(|at| Some((at, note(at)?)));
    notes.find(|(_, it)| it.generation == generation + 1)
}

fn changes(steps: &[Step], forms: &[Option<Rc<Form>>]) -> Vec<Change> {
    let extra = extra_updates(steps, forms);
    let mut changes: Vec<Change> = Vec::new();
    for (place, (Step { statement, .. }, form)) in steps.iter().zip(forms).enumerate() {
        let short = |text: &str| crate::digest(text.as_bytes()) as u32;
        let Some(form) = form else {
            changes.push(Change { place, digest: short(&statement.sql), is_insert: false });
            continue;
        };
        if form.is_by_rowid() || only_explains(form, &statement.args) || extra.contains(&place) {
            continue;
        }
        let key = form.key_in(&statement.args);
        let digest = |verb: Verb| short(&format!("{} {key:?} {}", verb as u8, form.table));
        let is_insert = form.verb == Verb::Insert && !is_note(form);
        // An upsert is replayed as a delete and an insert.
        changes.pop_if(|last| is_insert && last.digest == digest(Verb::Delete));
        // From Turso 0.8, each replay of a change of key takes its note once more.
        changes.pop_if(|last| {
            let earlier = &steps[last.place].statement;
            is_note_of_key(form)
                && (&earlier.sql, &earlier.args) == (&statement.sql, &statement.args)
        });
        changes.push(Change { place, digest: digest(form.verb), is_insert });
    }
    changes
}
