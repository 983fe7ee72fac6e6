//! Has a pushed change find its row where the primary key changes, or holds a NULL.

use super::changes::{Changes, noted_assignments, noted_changes, refusal, row_name};
use super::{KEYS, NEW, OLD, Pulled, UNSURE, all, is_exactly, is_note};
use crate::pushed::{Form, Verb};
use std::cell::LazyCell;
use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;
use tidewater_model::Value;
use tidewater_model::sql::Step;
use tidewater_schema::sql::{commas, quote};

/// Turso 0.7 sends an update that looks for the new key, with its note just before it, or after all of
/// its statement's updates. Later versions send a sound update, after which the note finds no row.
pub fn mend(changes: &mut Changes<'_>) {
    forget_unset_columns(changes);
    let is_of_pull =
        |at| changes.form(at).is_some_and(|it| Pulled::of(&it, changes.args(at)).is_some());
    let is_replayed = changes.places().any(is_of_pull);
    let (mut earlier, mut follows_note) = (HashMap::new(), false);
    for at in changes.places() {
        let form = changes.form(at);
        if let Some(note) = form.as_ref().filter(|it| it.verb == Verb::Insert)
            && let Some(table) = note.table.strip_prefix(KEYS)
        {
            change_key(changes, at, note, table, &mut earlier, is_replayed);
            follows_note = true;
            continue;
        }
        if changes.is_note(at) {
            continue;
        }
        if std::mem::take(&mut follows_note) || form.is_none_or(|it| it.verb != Verb::Update) {
            earlier = HashMap::new();
        } else {
            earlier.extend(sought_by_new_key(changes, at).map(|row| (row, at)));
        }
    }
}

/// An upsert that changes a key is sent as an insert under the new one, before its note. A replay puts a
/// delete of the old one first. No other insert comes just before a change to its key, which would clash.
///
/// The update takes the insert's place, and the insert the note's, in case the home has lost the row.
pub fn mend_upserts(changes: &mut Changes<'_>) {
    let mut inserts = HashMap::new();
    for at in changes.places() {
        match changes.form(at) {
            Some(note) if is_note(&note) => _ = update_first(changes, at, &note, &mut inserts),
            Some(form) if form.verb == Verb::Insert => {
                inserts.insert(row_name(&form.table, &form.key_in(changes.args(at))), at);
            }
            _ => inserts = HashMap::new(),
        }
    }
}

fn update_first(
    changes: &mut Changes<'_>,
    at: usize,
    note: &Form,
    inserts: &mut HashMap<String, usize>,
) -> Option<()> {
    let table = note.table.strip_prefix(KEYS).filter(|_| note.verb == Verb::Insert)?;
    let [old, new] = noted_keys(note, changes.args(at))?;
    let place = inserts.remove(&row_name(table, &new))?;
    let insert = changes.form(place)?;
    // An own table's note doesn't say which other columns have changed. Keys with a NULL never clash.
    (sets_just_noted(&insert, note) && !new.contains(&Value::Null)).then_some(())?;
    let before = place.saturating_sub(1);
    if changes.such(before, Verb::Delete, table).is_some() && changes.key(before)? == old {
        changes.take(before);
    }
    let args = changes.take(at);
    let row = changes.put(place, noted_update(note, table, &args, &old), args);
    let plain = Form { key: Vec::new(), ..Form::clone(&insert) }.to_insert();
    let key = commas(insert.key.iter().map(|it| quote(it)));
    changes.put(at, format!("{plain} ON CONFLICT({key}) DO NOTHING"), row);
    Some(())
}

/// The key's columns in a note, each with the number of its old value's argument.
fn noted_key(note: &Form) -> impl Iterator<Item = (&str, usize)> {
    note.columns.iter().zip(1..).filter_map(|(it, n)| Some((it.strip_prefix(OLD)?, n)))
}

/// The old key and the new.
fn noted_keys(note: &Form, args: &[Value]) -> Option<[Vec<Value>; 2]> {
    let old = noted_key(note).map(|(_, n)| args[n - 1].clone()).collect();
    Some([old, noted_key(note).map(|(_, n)| args.get(n).cloned()).collect::<Option<_>>()?])
}

/// SQL that makes a note's changes, from the note's own arguments.
fn noted_update(note: &Form, table: &str, args: &[Value], old: &[Value]) -> String {
    let (sets, test) =
        (commas(noted_assignments(note, args)), has_key(table, noted_key(note), old));
    // A statement must name its last argument.
    format!("UPDATE {} SET {sets} WHERE {test} AND ?{1} IS ?{1}", quote(table), args.len())
}

/// A note has the former name of a column that the client has renamed, and no change sets that.
fn forget_unset_columns(changes: &mut Changes<'_>) {
    let forms = Vec::from_iter(changes.places().filter_map(|at| Some((at, changes.form(at)?))));
    let writes = forms.iter().map(|it| &it.1);
    let name = |table: &str, column: &str| [table, column].map(str::to_ascii_lowercase);
    let set = LazyCell::new(|| {
        BTreeSet::from_iter(writes.flat_map(|it| it.columns.iter().map(|of| name(&it.table, of))))
    });
    for (at, note) in &forms {
        let Some(table) = note.table.strip_prefix(KEYS) else { continue };
        let pairs = changes.args_mut(*at).as_chunks_mut::<2>().0;
        for (column, [old, new]) in note.columns.iter().step_by(2).zip(pairs) {
            if column.strip_prefix(UNSURE).is_some_and(|it| !set.contains(&name(table, it))) {
                new.clone_from(old);
            }
        }
    }
}

/// The places of the updates by which replayed notes have changed keys, where the client's own follows.
/// They would fire the home's triggers again, and set columns that the client didn't.
pub fn extra_updates(steps: &[Step], forms: &[Option<Rc<Form>>]) -> BTreeSet<usize> {
    let (mut extra, args) = (BTreeSet::new(), |at: usize| &steps[at].statement.args);
    for (at, note) in forms.iter().enumerate() {
        let Some(note) = note.as_ref().filter(|it| it.verb == Verb::Insert) else { continue };
        let Some(table) = note.table.strip_prefix(KEYS) else { continue };
        // The row of an update that makes all of the note's changes, and whether a note may have made it.
        let making = |update: usize| {
            let form = forms.get(update)?.as_ref().filter(|it| it.may_lack_old_key())?;
            let is_set = |(column, place): (&str, usize)| {
                let mut sets = form.columns.iter().zip(args(update));
                sets.any(|it| it.0 == column && *it.1 == args(at)[place])
            };
            (form.table == table && noted_changes(note, args(at)).all(is_set))
                .then(|| (form.key_in(args(update)), sets_just_noted(form, note)))
        };
        extra.extend((at + 1..steps.len()).take_while(|it| {
            let pair = making(*it).zip(making(it + 1));
            pair.is_some_and(|(it, next)| it.0 == next.0 && it.1)
        }));
    }
    extra
}

/// Whether a change sets all of a note's columns, and no others.
fn sets_just_noted(update: &Form, note: &Form) -> bool {
    2 * update.columns.len() == note.columns.len()
        && update.columns.iter().all(|it| note.columns.contains(&format!("{NEW}{it}")))
}

/// The row of an update that sets its key, if Turso 0.7 wrote it.
fn sought_by_new_key(changes: &Changes<'_>, at: usize) -> Option<String> {
    let form = changes.form(at).filter(|it| it.may_lack_old_key())?;
    Some(row_name(&form.table, &form.key_in(changes.args(at))))
}

fn change_key(
    changes: &mut Changes<'_>,
    at: usize,
    note: &Form,
    table: &str,
    earlier: &mut HashMap<String, usize>,
    is_replayed: bool,
) -> Option<()> {
    let args = changes.take(at);
    let [old, new] = noted_keys(note, &args)?;
    // A later client sends a sound update for a record of 0.7, and the note may lack its other columns.
    let is_sound = changes.such(at + 1, Verb::Update, table).is_some_and(|it| it.matches_null);
    if is_sound && changes.key(at + 1).as_ref() == Some(&old) {
        return None;
    }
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
    let update = earlier.remove(&row).or_else(is_next);
    // The update that a replayed note makes sets every column, though its client may not have.
    let is_clients = |it: &usize| {
        !is_replayed || changes.form(*it).is_some_and(|it| !sets_just_noted(&it, note))
    };
    if let Some(update) = update.filter(is_clients) {
        for (place, value) in changes.form(update)?.key_places().zip(old) {
            changes.args_mut(update)[place] = value;
        }
    } else {
        changes.put(update.unwrap_or(at), noted_update(note, table, &args, &old), args);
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
