//! What writers were told against what the lake holds: acknowledged writes are there once and as
//! acknowledged, refused ones are not, and none got past a lock or a retirement.

use super::ledger::Entry;
use super::{Facts, Promise, Report};
use crate::app;
use crate::record::{Answer, Call, Event, Micros, Write};
use std::collections::{BTreeMap, BTreeSet};

/// All attempts at one write.
pub struct Attempts {
    pub write: Write,
    pub line: usize,
    pub sent: Micros,
    pub ack: Option<Ack>,
    /// When the first attempt was sent whose reply was lost. A repeat may get that reply.
    pub first_unknown: Option<Micros>,
    /// The code of a refusal that told the writer that no attempt was applied, or ever will be.
    pub final_refusal: Option<String>,
}

#[derive(Clone, Copy, Debug)]
pub struct Ack {
    pub received: Micros,
    pub n: i64,
    pub prev: i64,
    lsn: Option<i64>,
}

#[derive(Default)]
pub struct Writes {
    pub by_tag: BTreeMap<i64, Attempts>,
}

impl Writes {
    pub fn take(&mut self, line: usize, event: &Event, report: &mut Report) {
        let Call::Write(write) = &event.call else { return };
        let told = self.by_tag.entry(write.tag).or_insert_with(|| Attempts {
            write: write.clone(),
            line,
            sent: event.sent,
            ack: None,
            first_unknown: None,
            final_refusal: None,
        });
        match (&event.outcome, told.ack) {
            (Ok(Answer::Appended { n, prev, lsn }), None) => {
                told.ack = Some(Ack { received: event.received, n: *n, prev: *prev, lsn: *lsn });
            }
            (Ok(Answer::Appended { n, prev, lsn }), Some(ack))
                if (*n, *prev, *lsn) == (ack.n, ack.prev, ack.lsn) =>
            {
                report.tally("repeats under a key");
            }
            (Err(failure), _) if failure.code == "OUTCOME_UNKNOWN" => {
                told.first_unknown.get_or_insert(event.sent);
            }
            (Err(failure), _) if failure.is_transient() => {}
            (Err(failure), None) => told.final_refusal = Some(failure.code.clone()),
            (outcome, ack) => {
                let text = format!("a repeat of {write:?} got {outcome:?} after {ack:?}");
                report.add(Promise::ExactlyOnce, line, text);
            }
        }
    }
}

pub fn check(facts: &Facts, report: &mut Report) {
    let is_whole = facts.ledger.is_whole;
    let mut applied = BTreeSet::new();
    for db in &facts.header.databases {
        for entry in facts.ledger.entries(db) {
            let told = facts.writes.by_tag.get(&entry.tag).filter(|told| told.write.db == *db);
            match told {
                Some(told) if applied.insert(entry.tag) => {
                    check_applied(told, entry, facts, report)
                }
                None if !is_whole => {}
                _ => {
                    let text = format!("{db} has {entry:?} twice, or it was never sent there");
                    report.add(Promise::ExactlyOnce, entry.line, text);
                }
            }
        }
    }
    for Attempts { write, line, ack, .. } in facts.writes.by_tag.values() {
        let Some(ack) = ack else { continue };
        let entry = facts.ledger.entry(&write.db, ack.n);
        let is_there = entry.map_or(!is_whole, |entry| {
            (entry.tag, entry.prev) == (write.tag, ack.prev)
                && (write.over_socket || ack.lsn == Some(entry.lsn))
        });
        if !is_there {
            let text = format!("{write:?} got {ack:?}, but the lake has {entry:?} there");
            report.add(Promise::Durable, *line, text);
        }
    }
}

fn check_applied(told: &Attempts, entry: &Entry, facts: &Facts, report: &mut Report) {
    let Attempts { write, line, sent, ack, first_unknown, final_refusal } = told;
    report.tally(if ack.is_some() { "acknowledged writes" } else { "unknown writes that applied" });
    let mut fail = |promise, what: String| {
        report.add(promise, *line, format!("{write:?} {what}, but the lake has it as {entry:?}"));
    };
    if ack.is_none() && first_unknown.is_none() {
        fail(Promise::ExactlyOnce, "was refused".into());
    } else if let Some(code) = final_refusal.as_ref().filter(|_| ack.is_none()) {
        fail(Promise::ExactlyOnce, format!("was refused with {code} when it was repeated"));
    }
    let skew = facts.header.skew;
    let acknowledged = ack.map_or(entry.seen, |ack| ack.received);
    if entry.time < sent - skew || entry.time > acknowledged + skew {
        fail(Promise::Repeatable, format!("committed between {sent} and {acknowledged}"));
    }
    let in_force = facts.releases.in_force(*sent, acknowledged.min(entry.time + skew));
    if write.misfit && in_force.clone().all(app::is_locked) {
        fail(Promise::Locks, format!("broke the lock of versions {in_force:?}"));
    }
    if write.version < app::oldest_live(*in_force.start()) {
        fail(Promise::Locks, format!("spoke a version that {in_force:?} had retired"));
    }
}
