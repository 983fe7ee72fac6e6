//! What depends on the state of the cluster: lag while it is healthy, service while the store is
//! away, and that it always comes back.

use super::{Facts, Promise, Report};
use crate::record::{Call, Event, Micros, Note, SECOND};
use std::ops::Range;

const MOST_LAG: Micros = 30 * SECOND;

#[derive(Default)]
pub struct Health {
    healthy: Vec<Range<Micros>>,
    outages: Vec<(usize, Range<Micros>)>,
    /// When writes got `BUFFER_FULL`.
    refusals: Vec<Micros>,
    /// Those that were answered.
    reads: Vec<Range<Micros>>,
    last: Micros,
}

impl Health {
    pub fn take(&mut self, line: usize, event: &Event, report: &mut Report) {
        self.last = event.received;
        let open = self.healthy.last_mut().filter(|stretch| stretch.end == Micros::MAX);
        match (&event.call, &event.outcome, open) {
            (Call::Note(Note::Healthy), _, None) => self.healthy.push(event.sent..Micros::MAX),
            (Call::Note(Note::Fault { .. }), _, Some(open)) => open.end = event.sent,
            (Call::Note(Note::Outage), ..) => self.outages.push((line, event.sent..event.received)),
            (Call::Note(Note::Trouble(text)), ..) => {
                report.add(Promise::Recovers, line, text.clone())
            }
            (Call::Read { .. }, Ok(_), _) => self.reads.push(event.sent..event.received),
            (Call::Write(_), Err(failure), _) if failure.code == "BUFFER_FULL" => {
                self.refusals.push(event.received);
            }
            _ => {}
        }
    }

    pub fn check(&self, facts: &Facts, report: &mut Report) {
        if !facts.ledger.is_whole {
            report.add(Promise::Recovers, 0, "the run was cut short".into());
        }
        self.check_lag(facts, report);
        for (line, outage) in &self.outages {
            let Some(full) = self.refusals.iter().find(|time| outage.contains(time)) else {
                report.add(Promise::Buffer, *line, "no write got BUFFER_FULL".into());
                continue;
            };
            report.tally("full buffers");
            if !self.reads.iter().any(|read| read.start > *full && read.end < outage.end) {
                report.add(Promise::Buffer, *line, "no read was answered once it was full".into());
            }
        }
    }

    /// A write's lag is the longest healthy time between its acknowledgement and the feed's reply.
    fn check_lag(&self, facts: &Facts, report: &mut Report) {
        let mut most = 0;
        for told in facts.writes.by_tag.values() {
            let Some(ack) = told.ack else { continue };
            let seen = facts.ledger.entry(&told.write.db, ack.n).map_or(self.last, |it| it.seen);
            let overlap = |it: &Range<Micros>| it.end.min(seen) - it.start.max(ack.received);
            let lag = self.healthy.iter().map(overlap).max().unwrap_or(0);
            most = most.max(lag);
            if lag > MOST_LAG {
                let text = format!("{:?} took {} healthy seconds", told.write, lag / SECOND);
                report.add(Promise::Lag, told.line, text);
            }
        }
        report.figures.insert("ms of healthy lag at most", most / 1000);
    }
}
