//! Each database's history, as the change feed told it. Every change must come once, in order and
//! with the rest of its transaction, and the same again whenever it is asked for.
//!
//! Each release adds a column with a default, so each upgrade has an update of every live entry.

use super::releases::Releases;
use super::{Promise, Report};
use crate::app;
use crate::record::{Answer, Call, Event, Micros, Note, Table};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug)]
pub struct Entry {
    pub tag: i64,
    pub prev: i64,
    pub lsn: i64,
    /// The version that its writer spoke.
    pub writer: u32,
    pub time: Micros,
    pub snapshot: u64,
    /// The reply that brought it.
    pub line: usize,
    pub seen: Micros,
}

#[derive(Clone, Copy, Debug)]
struct Upgrade {
    version: u32,
    snapshot: u64,
}

#[derive(Default)]
pub struct Ledger {
    /// By database and LSN.
    upgrades: BTreeMap<String, BTreeMap<i64, Upgrade>>,
    /// Entry `n` is at index `n - 1`.
    databases: BTreeMap<String, Vec<Entry>>,
    /// The feed has been read up to here.
    snapshot: u64,
    /// Until the feed has been read to its end, later writes may rightly be missing.
    pub is_whole: bool,
}

/// What tells one change from another.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Change<'a> {
    db: &'a str,
    lsn: i64,
    op: &'a str,
    n: i64,
    snapshot: u64,
}

impl<'a> Change<'a> {
    fn of(table: &'a Table, row: &'a [Value]) -> Self {
        let text = |column| table.cell(row, column).as_str().unwrap_or_default();
        let number = |column| table.cell(row, column).as_i64().unwrap_or(-1);
        let snapshot = number("_snapshot") as u64;
        Self { db: text("_db"), lsn: number("_lsn"), op: text("_op"), n: number("n"), snapshot }
    }
}

impl Ledger {
    pub fn entries(&self, db: &str) -> &[Entry] {
        self.databases.get(db).map_or(&[], Vec::as_slice)
    }

    pub fn entry(&self, db: &str, n: i64) -> Option<&Entry> {
        self.entries(db).get(usize::try_from(n - 1).ok()?)
    }

    pub fn take(&mut self, line: usize, event: &Event, report: &mut Report) {
        self.is_whole |= matches!(event.call, Call::Note(Note::End));
        let (Call::Feed { to: None, .. }, Ok(Answer::Rows(table))) = (&event.call, &event.outcome)
        else {
            return;
        };
        self.snapshot = self.snapshot.max(table.snapshot.unwrap_or_default());
        let mut rows: Vec<_> = table.rows.iter().map(|row| (Change::of(table, row), row)).collect();
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        for (change, row) in rows.into_iter().filter(|(change, _)| change.op != "delete") {
            let Change { db, lsn, n, snapshot, .. } = change;
            let number = |column| table.cell(row, column).as_i64().unwrap_or(-1);
            let writer = number("_schema_version") as u32;
            if change.op == "update" {
                let upgrades = self.upgrades.entry(db.into()).or_default();
                upgrades.entry(lsn).or_insert(Upgrade { version: writer, snapshot });
                continue;
            }
            let (tag, prev, time) = (number("tag"), number("prev"), table.time(row).unwrap_or(0));
            let entry =
                Entry { tag, prev, lsn, writer, time, snapshot, line, seen: event.received };
            let entries = self.databases.entry(db.into()).or_default();
            let next = entries.len() as i64 + 1;
            if n < next {
                report.add(
                    Promise::ExactlyOnce,
                    line,
                    format!("{db} has entry {n} again: {entry:?}"),
                );
                continue;
            }
            let follows = entries.last().map_or(prev == 0, |last| {
                last.tag == prev && last.lsn < lsn && last.time <= time && last.snapshot <= snapshot
            });
            if n > next || !follows {
                let text = format!("{db}'s entry {n}, {entry:?}, follows {:?}", entries.last());
                report.add(Promise::WholePrefixes, line, text);
            }
            // After a gap, copies stand in for what is missing, so that the rest can be checked.
            entries.resize(n.clamp(next, next + 100_000) as usize, entry);
        }
    }

    /// An upgrade's updates come once for each version, and before any write that speaks it.
    pub fn check_upgrades(&self, releases: &Releases, report: &mut Report) {
        for (db, entries) in &self.databases {
            let upgrades = self.upgrades.get(db).cloned().unwrap_or_default();
            if !upgrades.values().is_sorted_by(|a, b| a.version < b.version) {
                let text = format!("{db} has a version's updates twice: {upgrades:?}");
                report.add(Promise::ExactlyOnce, entries[0].line, text);
            }
            // An upgrade before the first entry had no row to update.
            let unseen = *releases.in_force(0, entries[0].seen).end();
            let lacks_updates = |entry: &&Entry| {
                let reached = upgrades.range(..entry.lsn).next_back();
                entry.writer > reached.map_or(unseen, |(_, it)| it.version.max(unseen))
            };
            if let Some(entry) = entries.iter().find(lacks_updates) {
                let text = format!("{db}'s older entries got no update before {entry:?}");
                report.add(Promise::WholePrefixes, entry.line, text);
            }
        }
    }

    /// Any stretch of the feed must have exactly the changes of its snapshots.
    pub fn check_feed(&self, line: usize, after: u64, table: &Table, report: &mut Report) {
        let to = table.snapshot.unwrap_or_default();
        if to > self.snapshot {
            return;
        }
        let mut expected = BTreeSet::new();
        for (db, entries) in &self.databases {
            let first = entries.partition_point(|entry| entry.snapshot <= after);
            let within = entries[first..].iter().take_while(|entry| entry.snapshot <= to);
            for (&Entry { lsn, snapshot, .. }, n) in within.zip(first as i64 + 1..) {
                expected.insert(Change { db, lsn, op: "insert", n, snapshot });
                if n > app::WINDOW && !app::is_kept(n - app::WINDOW) {
                    expected.insert(Change { db, lsn, op: "delete", n: n - app::WINDOW, snapshot });
                }
            }
        }
        for (db, upgrades) in &self.upgrades {
            let within = upgrades.iter().filter(|it| (after + 1..=to).contains(&it.1.snapshot));
            for (&lsn, &Upgrade { snapshot, .. }) in within {
                let tip = self.entries(db).partition_point(|entry| entry.lsn < lsn) as i64;
                let update = |n| Change { db, lsn, op: "update", n, snapshot };
                expected.extend(app::live_entries(tip).map(update));
            }
        }
        for change in table.rows.iter().map(|row| Change::of(table, row)) {
            if !expected.remove(&change) {
                report.add(Promise::ExactlyOnce, line, format!("the feed has an extra {change:?}"));
            }
        }
        if let Some(change) = expected.first() {
            let text = format!("the feed lacks {} changes, such as {change:?}", expected.len());
            report.add(Promise::WholePrefixes, line, text);
        }
    }
}
