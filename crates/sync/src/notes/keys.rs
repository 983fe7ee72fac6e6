//! Has a pushed change find its row where the primary key changes, or holds a NULL.

use super::changes::{Changes, noted_assignments, noted_changes, refusal, row_name};
use super::pushed::{Form, Verb};
use super::{KEYS, OLD, all, is_exactly};
use std::collections::HashMap;
use tidewater_model::Value;
use tidewater_schema::sql::{commas, quote};

/// Turso 0.7 sends an update that looks for the new key, with its note just before it, or after all of
/// its statement's updates. Later versions send a sound update, after which the note finds no row.
pub fn mend(changes: &mut Changes<'_>) {
    let (mut earlier, mut follows_note) = (HashMap::new(), false);
    for at in changes.places() {
        let form = changes.form(at);
        if let Some(note) = form.as_ref().filter(|it| it.verb == Verb::Insert)
            && let Some(table) = note.table.strip_prefix(KEYS)
        {
            change_key(changes, at, note, table, &mut earlier);
            follows_note = true;
            continue;
        }
        if std::mem::take(&mut follows_note) || form.is_none_or(|it| it.verb != Verb::Update) {
            earlier = HashMap::new();
        } else {
            earlier.extend(sought_by_new_key(changes, at).map(|row| (row, at)));
        }
    }
}

/// The row of an update that sets its key, if Turso 0.7 wrote it.
fn sought_by_new_key(changes: &Changes<'_>, at: usize) -> Option<String> {
    let form = changes.form(at).filter(|it| it.verb == Verb::Update && !it.matches_null)?;
    let sets_key = form.columns.iter().any(|it| form.key.contains(it));
    sets_key.then(|| row_name(&form.table, &form.key_in(changes.args(at))))
}

fn change_key(
    changes: &mut Changes<'_>,
    at: usize,
    note: &Form,
    table: &str,
    earlier: &mut HashMap<String, usize>,
) -> Option<()> {
    let args = changes.take(at);
    let key = note.columns.iter().zip(1..).filter_map(|(it, n)| Some((it.strip_prefix(OLD)?, n)));
    let old = Vec::from_iter(key.clone().map(|(_, n)| args[n - 1].clone()));
    let new = key.clone().map(|(_, n)| args.get(n).cloned()).collect::<Option<Vec<_>>>()?;
    let row = row_name(table, &new);
    let is_next = || {
        let next = changes
            .form(at + 1)
            .filter(|_| sought_by_new_key(changes, at + 1) == Some(row.clone()))?;
        let sets = || next.columns.iter().zip(changes.args(at + 1));
        let is_set = |(column, place): (&str, usize)| {
            sets().any(|it| it.0 == column && *it.1 == args[place])
        };
        noted_changes(note, &args).all(is_set).then_some(at + 1)
    };
    if let Some(update) = earlier.remove(&row).or_else(is_next) {
        for (place, value) in changes.form(update)?.key_places().zip(old) {
            changes.args_mut(update)[place] = value;
        }
    } else {
        let (sets, test) = (commas(noted_assignments(note, &args)), has_key(table, key, &old));
        // A statement must name its last argument.
        let sql =
            format!("UPDATE {} SET {sets} WHERE {test} AND ?{1} IS ?{1}", quote(table), args.len());
        changes.put(at, sql, args);
    }
    Some(())
}

/// A primary key may hold NULLs, and then be that of many rows. Turso 0.7 matches none of them.
/// Later versions match all, and delete them before they insert another.
pub fn match_nulls(changes: &mut Changes<'_>) {
    for at in changes.places() {
        let has_null = |it: &Form| changes.args(at)[it.columns.len()..].contains(&Value::Null);
        let Some(form) = changes.form(at).filter(|it| has_null(it)) else { continue };
        let args = changes.take(at);
        let (key, next) = (form.key_in(&args), changes.such(at + 1, Verb::Insert, &form.table));
        let is_inserted = next.is_some_and(|it| it.key_in(changes.args(at + 1)) == key);
        let sets = form.columns.iter().zip(1..).map(|(it, n)| format!("{} = ?{n}", quote(it)));
        let action = match form.verb {
            Verb::Delete if form.matches_null && is_inserted => continue,
            Verb::Delete => format!("DELETE FROM {}", quote(&form.table)),
            _ => format!("UPDATE {} SET {}", quote(&form.table), commas(sets)),
        };
        let columns = form.key.iter().map(String::as_str).zip(form.columns.len() + 1..);
        changes.put(at, format!("{action} WHERE {}", has_key(&form.table, columns, &key)), args);
    }
}

/// SQL for whether a row is the one with `key`. Each column comes with the number of its argument.
pub fn has_key<'a>(
    table: &str,
    columns: impl Iterator<Item = (&'a str, usize)>,
    key: &[Value],
) -> String {
    let quoted = quote(table);
    let matches = all(
        columns.map(|(it, n)| is_exactly(&format!("{quoted}.{}", quote(it)), &format!("?{n}")))
    );
    if !key.contains(&Value::Null) {
        return matches;
    }
    let refusal = refusal(&format!(
        "this client changed one of several rows of {table} that share a primary key with a NULL in \
         it: give the others their own keys at the server, and push again"
    ));
    format!(
        "{matches} AND (SELECT CASE WHEN count(*) > 1 THEN {refusal} ELSE 1 END \
         FROM {quoted} WHERE {matches})"
    )
}
