//! Judges the single steps of a trigger that a `REPLACE` may fire, split or leave out.

use super::{Judged, Table, is_row};
use crate::effects::Write;
use crate::names::HIDDEN;
use crate::sql::insert::Insert;
use crate::sql::trigger::{Step, TriggerText};
use crate::sql::{Edits, Tokens, commas, literal, quote};
use crate::storage::TreeKey;
use std::ops::Range;

impl Table<'_> {
    /// Whether a step on another table helps to put new values in the place of the old ones, and so may run twice.
    pub(super) fn overwrites(&self, trigger: &TriggerText, step: &Step, other: &Self) -> bool {
        let tokens = &trigger.tokens;
        let does = |step: &Step, write: Write| {
            step.target.as_ref().is_some_and(|it| it.0 == write && other.is_named(&it.1))
        };
        let clears = |step: &Step| {
            let of_row = || step.span.clone().filter(|at| is_row(tokens, *at));
            does(step, Write::Delete)
                && of_row().next().is_some()
                && !of_row().any(|at| self.is_value(tokens, at + 2))
        };
        let Some(insert) = Insert::at(tokens, step.span.start) else {
            let mut later = trigger.steps.iter().filter(|it| it.span.start > step.span.start);
            return clears(step) && later.any(|it| does(it, Write::Insert));
        };
        // An upsert that reads the stored row may be counting.
        let reads_stored = |at: usize| {
            let is_given = tokens.follows(at, &["."])
                && (is_row(tokens, at - 2) || tokens.names(at - 2, "excluded"));
            other.is_value(tokens, at) && !is_given
        };
        let mut values = step.assignments.iter().flat_map(|it| value(tokens, it.1.clone()));
        insert.on_conflict.as_deref() == Some("REPLACE")
            || !step.assignments.is_empty() && !values.any(reads_stored)
            || trigger.steps.iter().any(|it| it.span.start < step.span.start && clears(it))
    }

    /// Whether a trigger makes each hidden column that it sets from the row's key, and from no other column.
    pub(super) fn computes_from_key(&self, trigger: &TriggerText) -> bool {
        let tokens = &trigger.tokens;
        let mut writes = trigger.steps.iter().filter(|it| it.target.is_some());
        writes.all(|step| {
            let hidden = step.assignments.iter().filter(|it| is_hidden(&it.0));
            hidden.map(|it| value(tokens, it.1.clone())).all(|mut span| {
                span.clone().any(|at| is_row(tokens, at))
                    && !span.any(|at| self.is_value(tokens, at))
            })
        }) && !self.stored.primary_key.is_empty()
    }

    /// A trigger with only those of its `SELECT`s that don't look at its writes. `None` if that leaves none.
    pub(super) fn only_tests(sql: &str, judged: &Judged) -> Option<String> {
        let TriggerText { tokens, steps, .. } = TriggerText::read(sql);
        let written = judged.targets.iter().map(|it| it.1.as_deref().unwrap_or(&it.0));
        let written = Vec::from_iter(written.chain(["changes", "last_insert_rowid"]));
        let (tests, others): (Vec<_>, Vec<_>) = steps.iter().partition(|step| {
            step.target.is_none() && !written.iter().any(|it| mentions(&tokens, step, it))
        });
        let mut edits = Edits::new(&tokens);
        others.iter().for_each(|it| edits.replace(it.span.start..it.span.end + 1, " "));
        (!tests.is_empty()).then(|| edits.apply(tokens.all()))
    }

    /// Whether a step that writes what the client can't see reads what an earlier step has written to another table
    /// that it does see. Such a trigger can't be split.
    pub(super) fn reads_seen_step(&self, sql: &str) -> bool {
        let TriggerText { tokens, steps, .. } = TriggerText::read(sql);
        let is_unseen = |step: &Step| {
            step.target.as_ref().is_some_and(|it| self.is_unseen(&it.1, None))
                || step.assignments.iter().any(|it| is_hidden(&it.0))
        };
        let reads = |step: &Step, earlier: &Step| match &earlier.target {
            Some((_, table)) if self.is_named(table) || self.is_unseen(table, None) => false,
            Some((Write::Update, table)) => {
                let mut set = earlier.assignments.iter().flat_map(|it| &it.0);
                mentions(&tokens, step, table)
                    && set.any(|it| !it.starts_with(HIDDEN) && mentions(&tokens, step, it))
            }
            Some((_, table)) => mentions(&tokens, step, table),
            None => false,
        };
        steps.iter().enumerate().filter(|it| is_unseen(it.1)).any(|(at, step)| {
            let mut targets = steps[..at].iter().filter_map(|it| it.target.as_ref());
            let last_insert = targets.rfind(|it| it.0 == Write::Insert);
            steps[..at].iter().any(|it| reads(step, it))
                || mentions(&tokens, step, "last_insert_rowid")
                    && last_insert.is_some_and(|it| !self.is_unseen(&it.1, None))
        })
    }

    /// A step that fails a `REPLACE` for a trigger that can't be split.
    pub(super) fn refusal_to_split(&self) -> String {
        let message = literal(&format!(
            "this REPLACE would run the steps of another schema version's trigger on {} out of \
             order: use an UPDATE or an upsert",
            self.name
        ));
        format!("SELECT RAISE(ABORT, {message});")
    }

    /// A step that has SQLite read a deleted row's key, if no rowid tells that row from others.
    pub(super) fn reading_key(&self) -> Option<String> {
        let has_rowid = matches!(self.stored.key, TreeKey::Rowid | TreeKey::RowidAlias(_));
        let key = self.stored.primary_key.iter().map(|it| self.names.column(self.stored.id, *it));
        let key = commas(key.map(|it| format!("OLD.{}", quote(&it))));
        (!has_rowid).then(|| format!("SELECT {key};"))
    }
}

/// A trigger with one more step, before its others.
pub fn starting_with(sql: &str, step: &str) -> String {
    let TriggerText { tokens, steps, .. } = TriggerText::read(sql);
    let (mut edits, start) = (Edits::new(&tokens), steps[0].span.start);
    edits.replace(start..start, format!(" {step} "));
    edits.apply(tokens.all())
}

/// What follows the `=` of an assignment.
fn value(tokens: &Tokens, assignment: Range<usize>) -> Range<usize> {
    let sign = assignment.clone().find(|at| tokens.is(*at, "="));
    sign.unwrap_or(assignment.start)..assignment.end
}

fn is_hidden(columns: &[String]) -> bool {
    columns.iter().any(|it| it.starts_with(HIDDEN))
}

/// Whether a step has a name, other than as a column of the trigger's row.
fn mentions(tokens: &Tokens, step: &Step, name: &str) -> bool {
    let is_of_row = |at: usize| tokens.follows(at, &["."]) && is_row(tokens, at - 2);
    step.span.clone().any(|at| tokens.names(at, name) && !tokens.is_literal(at) && !is_of_row(at))
}
