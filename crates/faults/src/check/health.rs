//! What depends on the state of the cluster: lag while it is healthy, service while the store is
//! away, and that it always comes back.

use super::{Facts, Promise, Report};
use crate::record::{Call, Event, Look, Micros, Note, SECOND, Via, Write};
use std::collections::BTreeMap;
use std::ops::Range;

const MOST_LAG: Micros = 30 * SECOND;
/// How long a database of a healthy cluster may answer nobody.
const LONGEST_SILENCE: Micros = 30 * SECOND;

struct Silence {
    line: usize,
    time: Range<Micros>,
    failures: u32,
}

#[derive(Default)]
pub struct Health {
    healthy: Vec<Range<Micros>>,
    outages: Vec<(usize, Range<Micros>)>,
    /// When writes got `BUFFER_FULL`.
    refusals: Vec<Micros>,
    /// Those that were answered.
    reads: Vec<Range<Micros>>,
    /// For each database, the requests that have failed since the last that reached its home.
    failing: BTreeMap<String, Silence>,
    silences: Vec<(String, Silence)>,
    last: Micros,
    /// When the Iceberg catalog first had the app.
    pub first_load: Option<Micros>,
}

impl Health {
    pub fn take(&mut self, line: usize, event: &Event, report: &mut Report) {
        self.last = event.received;
        self.track_silence(line, event);
        let open = self.healthy.last_mut().filter(|stretch| stretch.end == Micros::MAX);
        match (&event.call, &event.outcome, open) {
            (Call::Note(Note::Healthy), _, None) => self.healthy.push(event.sent..Micros::MAX),
            (Call::Note(Note::Fault { .. }), _, Some(open)) => open.end = event.sent,
            (Call::Note(Note::Outage), ..) => self.outages.push((line, event.sent..event.received)),
            (Call::Note(Note::Trouble(text)), ..) => {
                report.add(Promise::Recovers, line, text.clone())
            }
            (Call::Look(Look { via: Via::Iceberg, .. }), Ok(_), _) => {
                self.first_load.get_or_insert(event.received);
            }
            (Call::Read { .. }, Ok(_), _) => self.reads.push(event.sent..event.received),
            (Call::Write(_), Err(failure), _) if failure.code == "BUFFER_FULL" => {
                self.refusals.push(event.received);
            }
            _ => {}
        }
    }

    fn track_silence(&mut self, line: usize, event: &Event) {
        let (Call::Write(Write { db, .. }) | Call::Read { db }) = &event.call else { return };
        match event.outcome.as_ref().map_err(|failure| failure.code.as_str()) {
            Err("NOT_HOME" | "NOT_COMMITTED") => {}
            Err("UNAVAILABLE" | "OUTCOME_UNKNOWN") => {
                let first = Silence { line, time: event.sent..event.received, failures: 0 };
                let silence = self.failing.entry(db.clone()).or_insert(first);
                (silence.time.end, silence.failures) = (event.received, silence.failures + 1);
            }
            _ => self.silences.extend(self.failing.remove_entry(db)),
        }
    }

    /// The longest part of this time in which the cluster was healthy without a break.
    fn healthy_part(&self, time: &Range<Micros>) -> Micros {
        let overlap = |it: &Range<Micros>| it.end.min(time.end) - it.start.max(time.start);
        self.healthy.iter().map(overlap).max().unwrap_or(0)
    }

    /// Whether the cluster has been healthy for long enough to have emptied its buffers.
    pub fn has_settled_by(&self, time: Micros) -> bool {
        self.healthy_part(&(time - MOST_LAG..time)) >= MOST_LAG
    }

    pub fn check(&self, facts: &Facts, report: &mut Report) {
        if !facts.ledger.is_whole {
            report.add(Promise::Recovers, 0, "the run was cut short".into());
        }
        self.check_lag(facts, report);
        // A few failures far apart show only that nobody asked in between.
        let silences = self.silences.iter().map(|(db, it)| (db, it)).chain(&self.failing);
        for (db, Silence { line, time, .. }) in silences.filter(|it| it.1.failures > 3) {
            if self.healthy_part(time) > LONGEST_SILENCE {
                let text = format!("{db} was silent for {} s", (time.end - time.start) / SECOND);
                report.add(Promise::Recovers, *line, text);
            }
        }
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
            let lag = self.healthy_part(&(ack.received..seen));
            most = most.max(lag);
            if lag > MOST_LAG {
                let text = format!("{:?} took {} healthy seconds", told.write, lag / SECOND);
                report.add(Promise::Lag, told.line, text);
            }
        }
        report.figures.insert("ms of healthy lag at most", most / 1000);
    }
}
