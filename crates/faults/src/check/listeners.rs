//! A listener gets each committed transaction after its cursor once, in order and whole, and no other.

use super::{Facts, Promise, Report};
use crate::app;
use crate::record::{Answer, Call, Event, FORK_INFIX, Heard, Listen, Transaction};
use serde_json::{Value, json};
use std::collections::BTreeMap;

pub fn check(line: usize, event: &Event, facts: &Facts, report: &mut Report) {
    let (Call::Listen(listen), Ok(Answer::Heard(heard))) = (&event.call, &event.outcome) else {
        return;
    };
    heard.transactions.iter().for_each(|_| report.tally("transactions heard"));
    if let Err(text) = check_each(listen, heard, facts).and(check_snapshots(listen, heard, facts)) {
        report.add(Promise::Listeners, line, format!("{listen:?} at {}: {text}", event.node));
    }
}

fn check_each(listen: &Listen, heard: &Heard, facts: &Facts) -> Result<(), String> {
    let after = listen.after.as_ref().and_then(|it| it.parse().ok());
    let mut cursors = BTreeMap::<&String, i64>::from_iter(listen.db.as_ref().zip(after));
    for transaction @ Transaction { db, lsn, .. } in &heard.transactions {
        let db = db.as_ref().or(listen.db.as_ref()).ok_or("an event names no database")?;
        if let Some(last) = cursors.insert(db, *lsn).filter(|last| last + 1 != *lsn) {
            return Err(format!("{db}'s record {lsn} came after {last}"));
        }
        if !db.contains(FORK_INFIX) {
            check_rows(db, transaction, listen.version.unwrap_or(transaction.version), facts)?;
        }
    }
    Ok(())
}

fn check_rows(db: &str, heard: &Transaction, version: u32, facts: &Facts) -> Result<(), String> {
    let (entries, lsn) = (facts.ledger.entries(db), heard.lsn);
    let expected = match entries.binary_search_by_key(&lsn, |entry| entry.lsn) {
        Ok(place) => changes_of(db, place as i64 + 1, version, facts),
        // The feed of a run that was cut short doesn't know the last entries.
        Err(place) if place == entries.len() && !facts.ledger.is_whole => None,
        Err(_) => Some(Vec::new()),
    };
    // In the app's stream, an upgrade updates every entry.
    let is_restated = |it: &&Value| heard.snapshot.is_some() && it["op"] == "update";
    let changes = Vec::from_iter(heard.entries.iter().filter(|it| !is_restated(it)).cloned());
    match expected.filter(|expected| *expected != changes) {
        Some(expected) => Err(format!("{db}'s record {lsn} has {changes:?}, not {expected:?}")),
        None => Ok(()),
    }
}

/// What the write that made entry `n` did to the entries.
fn changes_of(db: &str, n: i64, version: u32, facts: &Facts) -> Option<Vec<Value>> {
    let entry = facts.ledger.entry(db, n)?;
    let write = &facts.writes.by_tag.get(&entry.tag)?.write;
    let row = json!({
        "n": n, "tag": entry.tag, "prev": entry.prev,
        format!("value_{version}"): app::stored_value(write),
        format!("extra_{version}"): app::stored_extra(write, version),
    });
    let change = |op, n, row| json!({"table": "entries", "op": op, "key": {"n": n}, "row": row});
    let deleted = Some(n - app::WINDOW).filter(|old| *old > 0 && !app::is_kept(*old));
    let deleted = deleted.map(|old| change("delete", old, Value::Null));
    Some([change("insert", n, row)].into_iter().chain(deleted).collect())
}

/// The app's stream has every write of the snapshots that lie wholly between its two cursors.
fn check_snapshots(listen: &Listen, heard: &Heard, facts: &Facts) -> Result<(), String> {
    let snapshot = |cursor: &Option<String>| {
        let cursor = cursor.as_ref().filter(|_| listen.db.is_none())?;
        Some((cursor.split('-').next()?.parse::<u64>().ok()?, cursor.contains('-')))
    };
    let Some(((after, _), (last, is_partial))) =
        snapshot(&listen.after).zip(snapshot(&heard.cursor))
    else {
        return Ok(());
    };
    let whole = after + 1..last + u64::from(!is_partial);
    let got = heard.transactions.iter().map(|it| ((it.db.as_ref(), it.lsn), it.snapshot));
    let got = BTreeMap::from_iter(got);
    for db in &facts.header.databases {
        let mut due = facts.ledger.entries(db).iter().filter(|it| whole.contains(&it.snapshot));
        if let Some(lost) = due.find(|it| got.get(&(Some(db), it.lsn)) != Some(&Some(it.snapshot)))
        {
            return Err(format!("it lacks {db}'s {lost:?}"));
        }
    }
    Ok(())
}
