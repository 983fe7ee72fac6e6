//! Tells a replaced row from one that was deleted and made anew, so that it keeps the columns which the
//! client's version lacks.

use super::changes::{Changes, row_name};
use super::keys::has_key;
use super::{CLASHES, Fate, NOTED_KEY_COLUMNS, ROWS};
use crate::pushed::Verb;
use std::collections::{BTreeMap, HashMap};
use std::mem::take;
use tidewater_model::Value;
use tidewater_schema::sql::{commas, quote};

pub fn mend(changes: &mut Changes<'_>) {
    if changes.places().any(|at| clash(changes, at).is_some()) {
        for (insert, deletes) in find(changes) {
            replace(changes, insert, &deletes);
        }
    }
}

/// Each insert that replaced rows, with their deletes. Its notes come before or among those, or, from
/// Turso 0.7, after all of its statement's changes.
fn find(changes: &Changes<'_>) -> BTreeMap<usize, Vec<(usize, Fate)>> {
    let (mut found, mut noted, mut deletes) = (BTreeMap::new(), HashMap::new(), Vec::new());
    // The rows that were deleted just before an insert, since the last notes.
    let mut earlier = HashMap::new();
    for at in 0..=changes.places().end {
        let form = changes.form(at);
        if changes.is_note(at) {
            let clash = clash(changes, at);
            let begins_another = clash.as_ref().is_some_and(|it| it.1 == Fate::Deleted)
                || form.as_ref().is_some_and(|it| it.table.starts_with(ROWS));
            if !begins_another {
                noted.extend(clash);
                continue;
            }
        } else if form.as_ref().is_some_and(|it| it.verb == Verb::Delete) {
            deletes.push(at);
            continue;
        }
        let mut these = HashMap::new();
        if form.as_ref().is_some_and(|it| it.verb == Verb::Update) {
            // Just after an ignored insert of its row, an update is noted as an upsert is.
            these.extend(row(changes, at).map(|own| (own, None)));
        } else if let Some(insert) = form.filter(|it| it.verb == Verb::Insert) {
            deletes.retain(|it| changes.such(*it, Verb::Delete, &insert.table).is_some());
            // A clash with the insert's own key is an upsert's, unless that row was deleted.
            these.extend(row(changes, at).map(|own| (own, None)));
            these.extend(
                deletes.iter().filter_map(|it| Some((row(changes, *it)?, Some((*it, at))))),
            );
        }
        deletes.clear();
        if !noted.is_empty() {
            let (noted, earlier) = (take(&mut noted), take(&mut earlier));
            for (row, fate) in noted {
                if let Some(&Some((delete, insert))) = these.get(&row).or(earlier.get(&row)) {
                    found.entry(insert).or_insert_with(Vec::new).push((delete, fate));
                }
            }
        }
        earlier.extend(these);
    }
    found
}

fn row(changes: &Changes<'_>, at: usize) -> Option<String> {
    let form = changes.form(at)?;
    let mut key = form.key_in(changes.args(at));
    key.resize(NOTED_KEY_COLUMNS, Value::Null);
    Some(row_name(&form.table, &key))
}

/// The row of a note whose fate is known.
fn clash(changes: &Changes<'_>, at: usize) -> Option<(String, Fate)> {
    changes.such(at, Verb::Insert, CLASHES)?;
    let [Value::Text(table), key @ .., Value::Integer(fate)] = changes.args(at) else {
        return None;
    };
    let known = [Fate::Replaced, Fate::Upserted, Fate::Deleted];
    let fate = known.into_iter().find(|it| *it as i64 == *fate)?;
    Some((row_name(str::from_utf8(table).ok()?, key), fate))
}

fn replace(changes: &mut Changes<'_>, at: usize, deletes: &[(usize, Fate)]) -> Option<()> {
    let (insert, last) = (changes.form(at)?, deletes.iter().map(|it| it.0).max()?);
    let same = deletes.iter().map(|it| it.0).find(|it| changes.key(*it) == changes.key(at));
    // The insert is worded as an upsert, so by itself it leaves the row's children.
    if deletes.iter().all(|it| it.1 == Fate::Upserted) {
        changes.take(same?);
        return Some(());
    }
    let (table, row) = (quote(&insert.table), changes.take(at));
    let columns = commas(insert.columns.iter().map(|it| quote(it)));
    let values = commas(vec!["?"; row.len()]);
    let sql = format!("INSERT OR REPLACE INTO {table}({columns}) VALUES ({values})");
    if insert.key.is_empty() {
        deletes.iter().for_each(|by_rowid| drop(changes.take(by_rowid.0)));
        changes.put(at, sql, row);
    } else if let Some(same) = same {
        changes.take(same);
        changes.put(at, sql, row);
    } else {
        // Another writer may have taken the old row out of the way. Then the delete is still to do.
        let old = changes.put(last, sql, row);
        let test = has_key(&insert.table, insert.key.iter().map(String::as_str).zip(1..), &old);
        changes.put(at, format!("DELETE FROM {table} WHERE {test}"), old);
    }
    Some(())
}
