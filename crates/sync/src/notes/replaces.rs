//! Tells a replaced row from one that was deleted and made anew, so that it keeps the columns which the
//! client's version lacks.

use super::changes::{Changes, row_name};
use super::keys::has_key;
use super::upserts::SetColumns;
use super::{CLASHES, Fate, NOTED_KEY_COLUMNS, Pulled, ROWS};
use crate::pushed::Verb;
use std::collections::{BTreeMap, HashMap};
use std::mem::take;
use tidewater_model::Value;
use tidewater_schema::sql::{commas, quote};

/// What a note says of its row.
struct Clash {
    fate: Fate,
    sets: SetColumns,
}

/// An insert that met rows.
#[derive(Default)]
struct Insert {
    deletes: Vec<(usize, Fate)>,
    sets: SetColumns,
}

/// A change that a row's note may be about: its place, and that of the row's delete just before it.
type Candidate = (usize, Option<usize>);

pub fn mend(changes: &mut Changes<'_>) {
    if changes.places().any(|at| clash(changes, at).is_some()) {
        for (at, insert) in find(changes) {
            replace(changes, at, &insert.deletes);
            insert.sets.narrow(changes, at);
        }
    }
}

/// An insert's notes come before or among its deletes, or, from Turso 0.7, after all of its statement's
/// changes.
fn find(changes: &Changes<'_>) -> BTreeMap<usize, Insert> {
    let (mut found, mut deletes) = (BTreeMap::<usize, Insert>::new(), Vec::new());
    let (mut noted, mut sets) = (HashMap::<String, Vec<Clash>>::new(), SetColumns::default());
    // Those since the last notes.
    let mut earlier = HashMap::<String, Vec<Candidate>>::new();
    for at in 0..=changes.places().end {
        let form = changes.form(at);
        if changes.is_note(at) {
            if sets.add(changes, at) {
                continue;
            }
            let (clash, sets) = (clash(changes, at), take(&mut sets));
            let begins_another = clash.as_ref().is_some_and(|it| it.1 == Fate::Apart)
                || form.as_ref().is_some_and(|it| it.table.starts_with(ROWS))
                || form.as_ref().is_some_and(|it| Pulled::of(it, changes.args(at)).is_some());
            if !begins_another {
                if let Some((row, fate)) = clash {
                    let clashes = noted.entry(row).or_default();
                    // A replaced row is noted for each unique key that it shares.
                    clashes.pop_if(|it| it.fate == fate && fate == Fate::Replaced);
                    clashes.push(Clash { fate, sets });
                }
                continue;
            }
        } else if form.as_ref().is_some_and(|it| it.verb == Verb::Delete) {
            deletes.push(at);
            continue;
        }
        let mut these = HashMap::new();
        if let Some(form) = form.filter(|_| !changes.is_note(at)) {
            // Just after an ignored insert of its row, an update is noted as an upsert is.
            these.extend(row(changes, at).map(|own| (own, (at, None))));
            deletes.retain(|it| {
                form.verb == Verb::Insert && changes.such(*it, Verb::Delete, &form.table).is_some()
            });
            these.extend(
                deletes.iter().filter_map(|it| Some((row(changes, *it)?, (at, Some(*it))))),
            );
        }
        deletes.clear();
        if !noted.is_empty() {
            let mut earlier = take(&mut earlier);
            for (row, clashes) in take(&mut noted) {
                let candidates =
                    earlier.remove(&row).into_iter().flatten().chain(these.remove(&row));
                for (clash, (change, delete)) in clashes.into_iter().rev().zip(candidates.rev()) {
                    let insert = found.entry(change).or_default();
                    insert.deletes.extend(delete.map(|it| (it, clash.fate)));
                    insert.sets = clash.sets;
                }
            }
        }
        these.into_iter().for_each(|(row, it)| earlier.entry(row).or_default().push(it));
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
    let known = [Fate::Replaced, Fate::Upserted, Fate::Apart];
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
