//! Every read of whole tables, at a home, in the past or across databases, must show exactly the
//! rows that the history implies for its moment, under a version that fits it.

use super::{Facts, Promise, Report};
use crate::app;
use crate::record::{Answer, Call, Event, ForkStep, Look, Moment, Table, Via};
use serde_json::{Value, json};
use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;

pub type Finding = (Promise, String);

#[derive(Default)]
pub struct Repeats {
    /// The hash and line of the first answer to each question about the past.
    answers: HashMap<Look, (u64, usize)>,
}

impl Repeats {
    pub fn check(&mut self, line: usize, event: &Event, report: &mut Report) {
        let (Call::Look(look), Ok(Answer::Rows(table))) = (&event.call, &event.outcome) else {
            return;
        };
        // A later load may have one more column, once compaction has written its default.
        if look.via == Via::Iceberg {
            return;
        }
        let at = match (look.at, table.snapshot) {
            (Moment::Now, None) => return,
            (Moment::Now, Some(snapshot)) => Moment::Snapshot(snapshot),
            (at, _) => at,
        };
        let mut hasher = DefaultHasher::new();
        (&table.columns, &table.rows).hash(&mut hasher);
        let hash = hasher.finish();
        let first = *self.answers.entry(Look { at, ..look.clone() }).or_insert((hash, line));
        if first.0 != hash {
            report.add(
                Promise::Repeatable,
                line,
                format!("{look:?} differs from line {}", first.1),
            );
        } else if first.1 != line {
            report.tally("repeated answers");
        }
    }
}

pub fn check(line: usize, event: &Event, facts: &Facts, report: &mut Report) {
    let Ok(Answer::Rows(table)) = &event.outcome else { return };
    let lacks_extra = !table.columns.contains(&format!("extra_{}", table.version()));
    let outcome = match &event.call {
        // Only Iceberg may leave the column out, until compaction has written its default.
        Call::Look(Look {
            via: Via::Sql | Via::Export | Via::Postgres | Via::Sync { .. }, ..
        })
        | Call::Feed { .. }
        | Call::Fork { step: ForkStep::Peek | ForkStep::Read, .. }
            if lacks_extra =>
        {
            Err((Promise::Versions, format!("its columns are {:?}", table.columns)))
        }
        Call::Look(look) => check_look(event, look, table, facts),
        Call::Feed { after, .. } => {
            facts.ledger.check_feed(line, *after, table, report);
            let written = table.rows.iter().filter(|row| table.cell(row, "_op") != "delete");
            written.into_iter().try_for_each(|row| {
                let db = table.cell(row, "_db").as_str().unwrap_or_default();
                // An update has its upgrade's record, and the entry's values.
                check_row(db, table, row, table.cell(row, "_op") == "insert", facts)
            })
        }
        _ => Ok(()),
    };
    if let Err((promise, text)) = outcome {
        report.add(promise, line, format!("{:?} at {}: {text}", event.call, event.node));
    }
}

fn check_look(event: &Event, look: &Look, table: &Table, facts: &Facts) -> Result<(), Finding> {
    let allowed = match (look.version, look.at, &look.db) {
        (Some(version), ..) => version..=version,
        // An export has the schema of the database's last record.
        (None, Moment::Now, Some(_)) if look.via == Via::Sql => {
            facts.releases.in_force(event.sent, event.received)
        }
        (None, Moment::Time(time), _) => facts.releases.in_force(0, time + facts.header.skew),
        (None, ..) => facts.releases.in_force(0, event.received),
    };
    if let (Moment::Snapshot(asked), Some(given)) = (look.at, table.snapshot)
        && asked != given
    {
        return Err((Promise::Repeatable, format!("it is of snapshot {given}")));
    }
    check_contents(look, allowed, table, facts)
}

pub fn check_contents(
    look: &Look,
    allowed: RangeInclusive<u32>,
    table: &Table,
    facts: &Facts,
) -> Result<(), Finding> {
    let version = table.version();
    if !allowed.contains(&version) {
        return Err((Promise::Versions, format!("it is in version {version}, not {allowed:?}")));
    }
    let databases = look.db.as_ref().map_or(&facts.header.databases[..], std::slice::from_ref);
    let mut accounted = 0;
    for db in databases {
        let is_its = |row: &&Vec<Value>| look.db.is_some() || table.cell(row, "_db") == db;
        let rows: Vec<_> = table.rows.iter().filter(is_its).collect();
        accounted += rows.len();
        let tip = rows.first().and_then(|row| table.cell(row, "tip_n").as_i64()).unwrap_or(0);
        check_moment(db, tip, look, table, facts)?;
        check_rows(db, tip, look, table, &rows, facts)?;
        let writer = facts.ledger.entry(db, tip).and_then(|it| facts.writes.by_tag.get(&it.tag));
        if look.version.is_none() && writer.is_some_and(|told| told.write.version > version) {
            return Err((Promise::Versions, format!("{db} has a writer newer than {version}")));
        }
    }
    if accounted != table.rows.len() {
        return Err((Promise::WholePrefixes, "it has a tip with no entries, or a stranger".into()));
    }
    Ok(())
}

/// A snapshot holds the entries that the feed gave it, and a time those committed by then.
fn check_moment(
    db: &str,
    tip: i64,
    look: &Look,
    table: &Table,
    facts: &Facts,
) -> Result<(), Finding> {
    let entries = facts.ledger.entries(db);
    let count = match (look.at, table.snapshot) {
        (Moment::Time(time), _) => entries.partition_point(|entry| entry.time <= time),
        (Moment::Snapshot(snapshot), _) | (Moment::Now, Some(snapshot)) => {
            entries.partition_point(|entry| entry.snapshot <= snapshot)
        }
        (Moment::Now, None) => return Ok(()),
    };
    // The feed of a run that was cut short doesn't know the last entries.
    if tip == count as i64
        || (count == entries.len() && tip > count as i64 && !facts.ledger.is_whole)
    {
        return Ok(());
    }
    Err((Promise::Repeatable, format!("{db} has {tip} entries then, but {count} by the feed")))
}

fn check_rows(
    db: &str,
    tip: i64,
    look: &Look,
    table: &Table,
    rows: &[&Vec<Value>],
    facts: &Facts,
) -> Result<(), Finding> {
    let mut found: Vec<_> = rows.iter().map(|row| table.cell(row, "n").as_i64()).collect();
    found.sort();
    let live = app::live_entries(tip);
    let tip_tag = facts.ledger.entry(db, tip).map(|entry| entry.tag);
    let has_tip = |row: &&Vec<Value>| tip_tag.is_none_or(|tag| table.cell(row, "tip_tag") == tag);
    if !found.iter().copied().eq(live.map(Some)) || !rows.iter().all(has_tip) {
        let text =
            format!("{db} has tip {tip}, which the feed tags {tip_tag:?}, and entries {found:?}");
        return Err((Promise::WholePrefixes, text));
    }
    rows.iter().try_for_each(|row| check_row(db, table, row, look.db.is_none(), facts))
}

fn check_row(
    db: &str,
    table: &Table,
    row: &[Value],
    has_its_record: bool,
    facts: &Facts,
) -> Result<(), Finding> {
    let n = table.cell(row, "n").as_i64().unwrap_or_default();
    let Some(entry) = facts.ledger.entry(db, n) else { return Ok(()) };
    let Some(told) = facts.writes.by_tag.get(&entry.tag) else { return Ok(()) };
    let (write, version) = (&told.write, table.version());
    let (value, extra) = (format!("value_{version}"), format!("extra_{version}"));
    let mut expected = vec![
        (Promise::Repeatable, "tag", json!(entry.tag)),
        (Promise::Repeatable, "prev", json!(entry.prev)),
        (Promise::Versions, &value, app::stored_value(write)),
    ];
    if table.columns.contains(&extra) {
        expected.push((Promise::Versions, &extra, app::stored_extra(write, version)));
    }
    if has_its_record {
        expected.push((Promise::Versions, "_schema_version", json!(write.version)));
        expected.push((Promise::Repeatable, "_lsn", json!(entry.lsn)));
        if table.time(row) != Some(entry.time) {
            return Err((Promise::Repeatable, format!("{db}'s entry {n} has a new time: {row:?}")));
        }
    }
    match expected.into_iter().find(|(_, column, value)| table.cell(row, column) != value) {
        Some((promise, column, value)) => {
            let found = table.cell(row, column);
            Err((promise, format!("{db}'s entry {n} has {column} {found}, not {value}: {write:?}")))
        }
        None => Ok(()),
    }
}
