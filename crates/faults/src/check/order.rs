//! Real-time order: each home is linearizable, and the newest snapshot never goes back.
//!
//! Porcupine's memory grows with the square of a history's length, so it gets each history in
//! stretches. A sweep of the whole then checks that nothing reads behind what had been answered
//! before it was sent, which covers the order between stretches.

use super::{Facts, Promise, Report};
use crate::record::{Answer, Call, Event, Look, Micros, Moment, Via};
use porcupine_rs::{CheckResult, Model, Operation};
use std::collections::BTreeMap;
use std::time::Duration;

const WRITES_IN_A_STRETCH: i64 = 500;

/// A request that was answered from, or made, a numbered state.
#[derive(Clone, Copy, Debug)]
struct Span {
    line: usize,
    sent: Micros,
    received: Micros,
    position: i64,
}

#[derive(Clone, Copy, Debug)]
enum Observed {
    /// Starts a stretch.
    Assume(Tip),
    Read(Tip),
    Append {
        after: Tip,
        tag: i64,
    },
}

/// An entry's number and tag.
type Tip = (i64, i64);

#[derive(Clone)]
struct Home;

impl Model for Home {
    type State = Tip;
    type Op = Observed;
    type Metadata = ();

    fn init() -> Tip {
        (0, 0)
    }

    fn step(tip: &Tip, step: &Observed) -> (bool, Tip) {
        match *step {
            Observed::Assume(first) => (true, first),
            Observed::Read(read) => (read == *tip, *tip),
            Observed::Append { after, tag } => (after == *tip, (after.0 + 1, tag)),
        }
    }
}

#[derive(Default)]
pub struct Order {
    homes: BTreeMap<String, Vec<(Span, Observed)>>,
    snapshots: Vec<Span>,
    /// Statuses, with the oldest snapshot as their position.
    horizons: Vec<Span>,
    /// Answers at a given snapshot.
    pinned: Vec<Span>,
}

impl Order {
    pub fn take(&mut self, line: usize, event: &Event) {
        let span = |position| Span { line, sent: event.sent, received: event.received, position };
        let Ok(answer) = &event.outcome else { return };
        let mut read = |db: &String, tip: Tip| {
            self.homes.entry(db.clone()).or_default().push((span(tip.0), Observed::Read(tip)));
        };
        match (&event.call, answer) {
            // The catalog lags, and a loaded table outlasts retention.
            (Call::Look(Look { via: Via::Iceberg, .. }), _) => {}
            (Call::Read { db }, Answer::Tip { n, tag }) => read(db, (*n, *tag)),
            (Call::Look(Look { db: Some(db), at: Moment::Now, .. }), Answer::Rows(table)) => {
                let first = |column| table.cell(table.rows.first()?, column).as_i64();
                read(db, first("tip_n").zip(first("tip_tag")).unwrap_or_default());
            }
            (
                Call::Look(Look { at: Moment::Now, .. }) | Call::Feed { to: None, .. },
                Answer::Rows(table),
            ) => self.snapshots.push(span(table.snapshot.unwrap_or_default() as i64)),
            (Call::Look(Look { at: Moment::Snapshot(snapshot), .. }), _) => {
                self.pinned.push(span(*snapshot as i64));
            }
            (_, Answer::Lake { snapshot, oldest_snapshot, .. }) => {
                self.snapshots.push(span(*snapshot as i64));
                self.horizons.push(span(*oldest_snapshot as i64));
            }
            _ => {}
        }
    }

    pub fn check(mut self, facts: &Facts, report: &mut Report) {
        self.add_writes(facts);
        for (db, steps) in &self.homes {
            let spans: Vec<_> = steps.iter().map(|(span, _)| *span).collect();
            for (late, earlier) in behind(&spans, &spans) {
                report.add(
                    Promise::Linearizable,
                    late.line,
                    format!("{db}: {late:?} after {earlier:?}"),
                );
            }
            linearize(db, steps, facts, report);
        }
        let sweeps = [
            (&self.snapshots, &self.snapshots, "the newest snapshot went back"),
            (&self.horizons, &self.horizons, "the oldest snapshot went back"),
            (&self.pinned, &self.horizons, "a snapshot past retention was answered"),
        ];
        for (spans, floors, what) in sweeps {
            for (late, earlier) in behind(spans, floors) {
                report.add(
                    Promise::Repeatable,
                    late.line,
                    format!("{what}: {late:?} after {earlier:?}"),
                );
            }
        }
    }

    /// A write with an unknown outcome counts if the lake has it, and took effect before it was there.
    fn add_writes(&mut self, facts: &Facts) {
        let mut add = |told: &super::writes::Attempts, received, n, prev| {
            let span = Span { line: told.line, sent: told.sent, received, position: n };
            let step = Observed::Append { after: (n - 1, prev), tag: told.write.tag };
            self.homes.entry(told.write.db.clone()).or_default().push((span, step));
        };
        for told in facts.writes.by_tag.values() {
            told.ack.inspect(|ack| add(told, ack.received, ack.n, ack.prev));
        }
        for db in &facts.header.databases {
            for (entry, n) in facts.ledger.entries(db).iter().zip(1..) {
                let told = facts.writes.by_tag.get(&entry.tag).filter(|told| told.ack.is_none());
                told.inspect(|told| add(told, entry.seen, n, entry.prev));
            }
        }
    }
}

/// Each span that is behind a floor that was received before it was sent, with that floor.
fn behind(spans: &[Span], floors: &[Span]) -> Vec<(Span, Span)> {
    let mut floors = floors.to_vec();
    floors.sort_by_key(|floor| floor.received);
    let mut highest = i64::MIN;
    floors.retain(|floor| {
        let rises = floor.position > highest;
        highest = highest.max(floor.position);
        rises
    });
    let floor_of = |span: &Span| {
        floors[..floors.partition_point(|floor| floor.received < span.sent)].last().copied()
    };
    let pairs = spans.iter().filter_map(|span| Some((*span, floor_of(span)?)));
    pairs.filter(|(span, floor)| span.position < floor.position).collect()
}

/// Of the reads of one tip, the first to end and the last to begin imply the rest: any other overlaps
/// or lies between them. Porcupine would try every subset of those that ran at once.
fn without_implied_reads<'a>(steps: &'a [(Span, Observed)]) -> Vec<&'a (Span, Observed)> {
    let mut bounds: BTreeMap<Tip, [&(Span, Observed); 2]> = BTreeMap::new();
    let mut writes = Vec::new();
    for it in steps {
        let (span, Observed::Read(tip)) = it else {
            writes.push(it);
            continue;
        };
        let [first, last] = bounds.entry(*tip).or_insert([it, it]);
        if span.received < first.0.received {
            *first = it;
        }
        if span.sent > last.0.sent {
            *last = it;
        }
    }
    let distinct = |[first, last]: [&'a (Span, Observed); 2]| {
        std::iter::once(first).chain((first.0.line != last.0.line).then_some(last))
    };
    let reads = bounds.into_values().flat_map(distinct);
    writes.into_iter().chain(reads).collect()
}

fn operation(call_time: Micros, return_time: Micros, op: Observed) -> Operation<Home> {
    Operation { client_id: None, call_time, return_time, op, metadata: None }
}

fn linearize(db: &str, steps: &[(Span, Observed)], facts: &Facts, report: &mut Report) {
    let mut stretches: BTreeMap<i64, (usize, Vec<_>)> = BTreeMap::new();
    for (span, step) in without_implied_reads(steps) {
        let before = span.position - i64::from(matches!(step, Observed::Append { .. }));
        let first = before - before.rem_euclid(WRITES_IN_A_STRETCH);
        let (_, stretch) = stretches.entry(first).or_insert_with(|| {
            let tag = facts.ledger.entry(db, first).map_or(0, |entry| entry.tag);
            (span.line, vec![operation(0, 1, Observed::Assume((first, tag)))])
        });
        stretch.push(operation(span.sent, span.received, *step));
    }
    // A record that was cut short lacks the writes that were under way at its end.
    let known = facts.ledger.entries(db).len() as i64 - 2 * WRITES_IN_A_STRETCH;
    let end = if facts.ledger.is_whole { i64::MAX } else { known };
    for (first, (line, stretch)) in stretches.range(..end) {
        match porcupine_rs::check_operations_timeout(stretch, Duration::from_secs(20)) {
            CheckResult::Ok => report.tally("linearizable stretches"),
            verdict => {
                let text = format!("Porcupine finds {db} {verdict:?} after entry {first}");
                report.add(Promise::Linearizable, *line, text);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    fn is_linearizable<'a>(steps: impl IntoIterator<Item = &'a (Span, Observed)>) -> bool {
        let operations = steps.into_iter().map(|(it, step)| operation(it.sent, it.received, *step));
        porcupine_rs::check_operations(&operations.collect::<Vec<_>>())
    }

    /// Times are coarse, so that many are equal.
    #[test]
    fn leaving_out_implied_reads_changes_no_verdict() {
        let (mut random, mut verdicts) = (StdRng::seed_from_u64(1), [0; 2]);
        for _ in 0..20_000 {
            let step = |line: usize| {
                let position = if line < 3 { line as i64 + 1 } else { random.random_range(0..4) };
                let sent = 3 * position + random.random_range(0..6);
                let span =
                    Span { line, sent, received: sent + random.random_range(0..6), position };
                let write = Observed::Append { after: (position - 1, position - 1), tag: position };
                let tag = position + i64::from(random.random_ratio(1, 100));
                (span, if line < 3 { write } else { Observed::Read((position, tag)) })
            };
            let steps: Vec<_> = (0..14).map(step).collect();
            let verdict = is_linearizable(&steps);
            assert_eq!(is_linearizable(without_implied_reads(&steps)), verdict, "{steps:?}");
            verdicts[usize::from(verdict)] += 1;
        }
        assert!(verdicts.iter().all(|count| *count > 2000), "{verdicts:?}");
    }
}
