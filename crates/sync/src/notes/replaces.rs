//! Tells a replaced row from one that was deleted and made anew, so that it keeps the columns which the
//! client's version lacks.

use super::changes::{Changes, row_name};
use super::keys::has_key;
use super::pushed::Verb;
use super::{CLASHES, NOTED_KEY_COLUMNS};
use std::collections::{BTreeMap, HashMap, HashSet};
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
fn find(changes: &Changes<'_>) -> BTreeMap<usize, Vec<usize>> {
    let (mut found, mut noted, mut deletes) = (BTreeMap::new(), HashSet::new(), Vec::new());
    // The rows that were deleted just before an insert, since the last notes.
    let mut earlier = HashMap::new();
    for at in 0..=changes.places().end {
        let form = changes.form(at);
        if changes.is_note(at) {
            noted.extend(clash(changes, at));
            continue;
        } else if form.as_ref().is_some_and(|it| it.verb == Verb::Delete) {
            deletes.push(at);
            continue;
        }
        let mut these = HashMap::new();
        if let Some(insert) = form.filter(|it| it.verb == Verb::Insert) {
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
            for (delete, insert) in
                noted.iter().filter_map(|it| *these.get(it).or(earlier.get(it))?)
            {
                found.entry(insert).or_insert_with(Vec::new).push(delete);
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

fn clash(changes: &Changes<'_>, at: usize) -> Option<String> {
    changes.such(at, Verb::Insert, CLASHES)?;
    let [Value::Text(table), key @ ..] = changes.args(at) else { return None };
    Some(row_name(str::from_utf8(table).ok()?, key))
}

fn replace(changes: &mut Changes<'_>, at: usize, deletes: &[usize]) -> Option<()> {
    let (insert, last) = (changes.form(at)?, *deletes.iter().max()?);
    // The insert is an upsert. By itself it leaves the row's children, as the client's file did.
    if let Some(same) = deletes.iter().find(|it| changes.key(**it) == changes.key(at)) {
        changes.take(*same);
        return Some(());
    }
    let (table, row) = (quote(&insert.table), changes.take(at));
    let columns = commas(insert.columns.iter().map(|it| quote(it)));
    let values = commas(vec!["?"; row.len()]);
    let sql = format!("INSERT OR REPLACE INTO {table}({columns}) VALUES ({values})");
    if insert.key.is_empty() {
        deletes.iter().for_each(|by_rowid| drop(changes.take(*by_rowid)));
        changes.put(at, sql, row);
    } else {
        // The clash may be that of an earlier insert, which was ignored. Then the delete is still to do.
        let old = changes.put(last, sql, row);
        let test = has_key(&insert.table, insert.key.iter().map(String::as_str).zip(1..), &old);
        changes.put(at, format!("DELETE FROM {table} WHERE {test}"), old);
    }
    Some(())
}
