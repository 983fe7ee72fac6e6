//! A fork or an import has exactly the rows that its source had at that moment, and can't be reached
//! until it has. A restore brings them all back. If either is refused, it leaves no trace.

use super::{Facts, Promise, Report, looks};
use crate::app;
use crate::record::{
    Answer, Call, Event, Fork, ForkStep, Import, Look, Micros, Moment, Table, Via,
};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Absent,
    Whole,
    Spoilt,
}

#[derive(Default)]
pub struct Forks(BTreeMap<String, Known>);

struct Known {
    may_be: &'static [State],
    /// When it was asked for, once the reply has come.
    sent: Option<Micros>,
    /// What its file had, or else what its first read found.
    tip: Option<i64>,
    /// What its home last gave, whether whole or spoilt.
    entries: Vec<[Option<i64>; 3]>,
}

impl Forks {
    pub fn check(&mut self, line: usize, event: &Event, facts: &Facts, report: &mut Report) {
        use State::{Absent, Spoilt, Whole};
        let Call::Fork { fork, step } = &event.call else { return };
        let tip = fork.import.map(|it| it.tip);
        let new = Known { may_be: &[Absent, Whole], sent: None, tip, entries: Vec::new() };
        let known = self.0.entry(fork.name.clone()).or_insert(new);
        if *step == ForkStep::Make {
            known.sent = Some(event.sent);
        }
        let outcome = event.outcome.as_ref().map_err(|failure| failure.code.as_str());
        if let (ForkStep::Read, Ok(Answer::Rows(table))) = (step, outcome) {
            known.entries = entries(table);
        }
        let (found, may_be): (_, &[State]) = match (step, outcome) {
            // It follows a read of the whole fork, and nobody has changed that since.
            (ForkStep::Query(_), Ok(Answer::Rows(table))) => {
                report.tally("analysts' reads of a fork");
                if entries(table) != known.entries {
                    let (at_home, found) = (&known.entries, entries(table));
                    let text = format!("analysts get {found:?} of {fork:?}, which has {at_home:?}");
                    report.add(Promise::Copies, line, text);
                }
                return;
            }
            (ForkStep::Make, Err("OUTCOME_UNKNOWN")) => return,
            (ForkStep::Make, Err(_)) => (Absent, &[Absent]),
            (ForkStep::Make, Ok(_)) => (Whole, &[Whole]),
            (ForkStep::Read, Err("NOT_FOUND")) => (Absent, known.may_be),
            (ForkStep::Spoil, Ok(_)) => (Whole, &[Spoilt]),
            (ForkStep::Restore(_), Err("OUTCOME_UNKNOWN")) => (Spoilt, &[Spoilt, Whole]),
            (ForkStep::Restore(_), Ok(_)) => {
                if fork.is_padded() {
                    report.tally("large restores");
                }
                (Spoilt, &[Whole])
            }
            (_, Ok(Answer::Rows(table))) if is_spoilt(table) => (Spoilt, known.may_be),
            (_, Ok(Answer::Rows(table))) => {
                if let Err((promise, text)) = known.check_rows(event, fork, table, facts) {
                    report.add(promise, line, format!("{step:?} of {fork:?}: {text}"));
                }
                (Whole, &[Whole])
            }
            _ => return,
        };
        if !known.may_be.contains(&found) {
            let text = format!("{step:?} finds {fork:?} {found:?}, not {:?}", known.may_be);
            report.add(Promise::Copies, line, text);
        }
        known.may_be = may_be;
    }
}

impl Known {
    fn check_rows(
        &mut self,
        event: &Event,
        Fork { source, at, import, .. }: &Fork,
        table: &Table,
        facts: &Facts,
    ) -> Result<(), looks::Finding> {
        let tip = table.tip();
        let first = *self.tip.get_or_insert(tip);
        if tip != first {
            return Err((Promise::Copies, format!("it has {tip} entries, and had {first}")));
        }
        let next = facts.ledger.entry(source, tip + 1);
        let ack = next.and_then(|entry| facts.writes.by_tag.get(&entry.tag)?.ack);
        let is_of_now = *at == Moment::Now && import.is_none();
        if is_of_now && ack.zip(self.sent).is_some_and(|(ack, sent)| ack.received < sent) {
            return Err((Promise::Copies, format!("it lacks {ack:?}")));
        }
        let newest = match *import {
            Some(Import { version, into_app: false, .. }) => {
                if table.rows.iter().any(|row| table.cell(row, "padding") != app::PADDING_BYTES) {
                    return Err((Promise::Copies, "it lacks some of its padding".into()));
                }
                version..=version
            }
            _ => facts.releases.in_force(event.sent, event.received),
        };
        let look = Look { db: Some(source.clone()), at: *at, version: None, via: Via::Sql };
        looks::check_contents(&look, newest, table, facts).map_err(|it| (Promise::Copies, it.1))
    }
}

fn entries(table: &Table) -> Vec<[Option<i64>; 3]> {
    let entry = |row: &Vec<_>| app::ENTRY_COLUMNS.map(|column| table.cell(row, column).as_i64());
    let mut entries: Vec<_> = table.rows.iter().map(entry).collect();
    entries.sort_unstable();
    entries
}

/// Spoiling marks two tables. A read with only one of the marks is taken for whole, and fails as that.
fn is_spoilt(table: &Table) -> bool {
    let is_marked = |row: &Vec<_>| ["n", "tip_tag"].iter().all(|it| table.cell(row, it) == -1);
    table.rows.iter().any(is_marked)
}
