//! No read shows part of a large upgrade, or one applied twice, and none loses a write to it.
//!
//! One client makes all reads and writes, in turn, so the home's answers bound those about the past.

use super::{Promise, Report};
use crate::record::{Answer, BulkStep, Call, Event, Micros, Note};
use std::ops::Range;

/// The version that the rows have reached, and how many writes they show.
type State = [i64; 2];

#[derive(Default)]
pub struct Bulk {
    rows: i64,
    acknowledged: i64,
    unknown: i64,
    /// When each version was first sent.
    published: Vec<Micros>,
    at_home: Vec<(usize, Range<Micros>, State)>,
    in_the_past: Vec<(usize, Micros, State)>,
}

impl Bulk {
    pub fn take(&mut self, line: usize, event: &Event, report: &mut Report) {
        let step = match event.call {
            Call::Note(Note::BulkFilled(rows)) => return self.rows = rows,
            Call::Bulk(step) => step,
            _ => return,
        };
        let table = match (step, &event.outcome) {
            (BulkStep::Publish(version), _) => {
                return self.published.resize(version as usize, event.sent);
            }
            (BulkStep::Write(_), Ok(_)) => return self.acknowledged += 1,
            (BulkStep::Write(_), Err(failure)) => {
                return self.unknown += i64::from(failure.code == "OUTCOME_UNKNOWN");
            }
            (_, Ok(Answer::Rows(table))) => table,
            _ => return,
        };
        let cell = |index: usize| table.rows.first()?.get(index)?.as_i64();
        let [rows, odd, version, writes] = [0, 1, 2, 3].map(|index| cell(index).unwrap_or(-1));
        let mut fail =
            |promise, what: String| report.add(promise, line, format!("{step:?} {what}"));
        if (rows, odd) != (self.rows, 0) {
            fail(
                Promise::WholePrefixes,
                format!("has {rows} rows, {odd} not in version {version}"),
            );
        }
        match step {
            BulkStep::Past(time) | BulkStep::Query(time) => {
                self.in_the_past.push((line, time, [version, writes]));
            }
            BulkStep::Read(asked) if version < asked.into() => {
                fail(Promise::Versions, format!("has rows of version {version}"));
            }
            _ if !(self.acknowledged..=self.acknowledged + self.unknown).contains(&writes) => {
                let Self { acknowledged, unknown, .. } = self;
                fail(
                    Promise::Durable,
                    format!("shows {writes} of {acknowledged} + {unknown} writes"),
                );
            }
            _ => self.at_home.push((line, event.sent..event.received, [version, writes])),
        }
    }

    pub fn check(&self, skew: Micros, report: &mut Report) {
        let is_ordered = |a: State, b: State| a[0] <= b[0] && a[1] <= b[1];
        let mut last = [1, 0];
        for (line, time, state) in &self.at_home {
            let newest = self.published.partition_point(|sent| *sent <= time.end) as i64;
            if !is_ordered(last, *state) || state[0] > newest {
                let text = format!("the bulk shows {state:?} after {last:?}, in version {newest}");
                report.add(Promise::Linearizable, *line, text);
            }
            last = *state;
        }
        report.figures.insert("upgrades of the bulk", last[0] - 1);
        for (line, time, state) in &self.in_the_past {
            let before = self.at_home.iter().rfind(|it| it.1.end <= time - skew).map(|it| it.2);
            let after = self.at_home.iter().find(|it| it.1.start >= time + skew).map(|it| it.2);
            if !is_ordered(before.unwrap_or(*state), *state)
                || !is_ordered(*state, after.unwrap_or(*state))
            {
                let text =
                    format!("the bulk's past is {state:?}, between {before:?} and {after:?}");
                report.add(Promise::Repeatable, *line, text);
            }
        }
    }
}
