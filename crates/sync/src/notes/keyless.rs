//! In a table with no primary key, finds each changed row by the values that the client saw in it.

use super::changes::{Changes, noted_assignments, noted_changes, refusal, row_name};
use super::departures::Departed;
use super::{CLASHES, DELETES, IS_OWN, Likeness, NEW, OLD, Placed, REFERS, ROWS, UNSURE, joined};
use crate::pushed::{Form, Verb};
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use tidewater_model::Value;
use tidewater_schema::sql::{commas, quote};

/// What a push has for a table whose notes stand in for its updates and deletes.
struct Noted {
    form: Rc<Form>,
    /// A note is taken before its update, which the client may then ignore for a constraint.
    ignored_updates: isize,
    /// Each column and value that an update sets. A replay doubles updates, which spoils their count.
    set: HashSet<String>,
    has_clashes: bool,
}

pub fn mend(changes: &mut Changes<'_>, departed: &Departed, placed: Option<&Placed>) {
    let (mut tables, mut notes) = (HashMap::new(), Vec::new());
    for at in changes.places() {
        if let Some(form) = changes.form(at).filter(|it| it.verb == Verb::Insert)
            && let Some(name) = form.table.strip_prefix(ROWS).map(str::to_ascii_lowercase)
            && changes.args(at)[0] != Value::Null
        {
            let noted = Noted { form, ignored_updates: 0, set: HashSet::new(), has_clashes: false };
            tables.entry(name.clone()).or_insert(noted).ignored_updates +=
                isize::from(!deletes(changes.args(at)));
            notes.push((at, name));
        }
    }
    if notes.is_empty() {
        return;
    }
    let (mut upserts, anywhere) = (HashSet::new(), first_edits_of_own_rows(changes));
    let inserts = inserts_before_their_notes(changes);
    changes.places().for_each(|at| _ = take_by_rowid(changes, at, &mut tables));
    for (at, name) in &notes {
        if let Some(noted) = tables.get_mut(name).filter(|it| it.has_clashes)
            && take_upserted(changes, *at, inserts.get(at).copied(), name)
        {
            noted.ignored_updates -= 1;
            upserts.insert(*at);
        }
    }
    for (at, name) in notes {
        let (noted, args) = (&tables[&name], changes.args(at));
        let is_set =
            |(column, n): (&str, usize)| noted.set.contains(&row_name(column, &args[n..=n]));
        let is_made = upserts.contains(&at)
            || changes.form(at).is_some_and(|note| noted_changes(&note, args).all(is_set));
        if let Some(placed) = placed.filter(|_| has_flag(args, IS_OWN) && !deletes(args)) {
            let rows = noted_rows(&name, args);
            placed.record_update(changes, at, &rows);
        }
        let may_be_ignored = noted.ignored_updates > 0 || !is_made;
        apply(changes, at, may_be_ignored, anywhere.contains(&at), departed, placed);
    }
}

/// The notes whose row another writer may have changed, under a rowid that the client doesn't know.
/// None comes between two changes of one push.
fn first_edits_of_own_rows(changes: &Changes<'_>) -> HashSet<usize> {
    let (mut met, mut edits) = (HashSet::new(), HashSet::new());
    for at in changes.places() {
        let is_keyless = |it: &Rc<Form>| it.verb == Verb::Insert && it.key.is_empty();
        let Some(form) = changes.form(at).filter(is_keyless) else { continue };
        let args = changes.args(at);
        let Some(table) = form.table.strip_prefix(ROWS) else {
            met.insert(row_name(&form.table, args));
            continue;
        };
        let [old, new] = noted_rows(table, args);
        if old == new && !deletes(args) {
            continue;
        }
        if met.insert(old) && has_flag(args, IS_OWN) {
            edits.insert(at);
        }
        met.insert(new);
    }
    edits
}

fn deletes(note: &[Value]) -> bool {
    has_flag(note, DELETES)
}

fn has_flag(note: &[Value], flag: i64) -> bool {
    matches!(note.get(1), Some(Value::Integer(flags)) if flags & flag != 0)
}

fn take_by_rowid(
    changes: &mut Changes<'_>,
    at: usize,
    tables: &mut HashMap<String, Noted>,
) -> Option<()> {
    let form = changes.form(at)?;
    if let (CLASHES, [Value::Text(name), ..]) = (&*form.table, changes.args(at)) {
        tables.get_mut(str::from_utf8(&name.to_ascii_lowercase()).ok()?)?.has_clashes = true;
    }
    let noted =
        tables.get_mut(&form.table.to_ascii_lowercase()).filter(|_| form.verb != Verb::Insert)?;
    noted.ignored_updates -= isize::from(form.verb == Verb::Update);
    let sets = form.columns.iter().zip(changes.args(at).chunks(1));
    noted.set.extend(sets.map(|(column, value)| row_name(column, value)));
    // Notes lack the columns that the client has added since its last pull. Such an update is refused.
    let is_noted = |it: &String| noted.form.columns.contains(&format!("{NEW}{it}"));
    form.columns.iter().all(is_noted).then(|| drop(changes.take(at)))
}

/// An upsert's update comes as an insert of the whole new row, which a replay puts after a delete.
fn take_upserted(
    changes: &mut Changes<'_>,
    note: usize,
    earlier: Option<usize>,
    table: &str,
) -> bool {
    let next = note + if changes.form(note + 1).is_some() { 1 } else { 2 };
    let its = [Some(next), earlier].into_iter().flatten().find(|at| {
        !deletes(changes.args(note))
            && changes.such(*at, Verb::Insert, table).is_some()
            && changes.args(note).iter().skip(3).step_by(2).eq(changes.args(*at))
    });
    its.map(|at| changes.take(at)).is_some()
}

/// Turso 0.7 records the notes of an upsert's later rows after all of its inserts. Each follows the note
/// of its row's clash, and no update follows it. This gives their inserts' places, by their own.
fn inserts_before_their_notes(changes: &Changes<'_>) -> HashMap<usize, usize> {
    let (mut inserts, mut found) = (HashMap::<String, Vec<usize>>::new(), HashMap::new());
    for at in changes.places() {
        let Some(form) = changes.form(at) else { continue };
        let (args, before) = (changes.args(at), at.saturating_sub(1));
        if !changes.is_note(at) {
            if changes.is_note(before) {
                inserts = HashMap::new();
            }
            if form.key.is_empty() {
                inserts.entry(row_name(&form.table, args)).or_default().push(at);
            }
        } else if let Some(table) = form.table.strip_prefix(ROWS)
            && changes.such(before, Verb::Insert, CLASHES).is_some()
            && changes.args(before).get(1) == args.first()
            && changes.such(at + 1, Verb::Update, table).is_none()
        {
            let [_, new] = noted_rows(table, args);
            found.extend(inserts.get_mut(&new).and_then(Vec::pop).map(|insert| (at, insert)));
        }
    }
    found
}

/// The [names](row_name) of a note's old and new values.
fn noted_rows(table: &str, note: &[Value]) -> [String; 2] {
    [2, 3]
        .map(|first| row_name(table, &Vec::from_iter(note.iter().skip(first).step_by(2).cloned())))
}

fn apply(
    changes: &mut Changes<'_>,
    at: usize,
    may_be_ignored: bool,
    may_be_anywhere: bool,
    departed: &Departed,
    placed: Option<&Placed>,
) -> Option<()> {
    let (note, mut args) = (changes.form(at)?, changes.take(at));
    let ([rowid, _], pairs) = note.columns.as_chunks::<2>().0.split_first()?;
    let (table, rowid) = (note.table.strip_prefix(ROWS)?, rowid.strip_prefix(OLD)?);
    let [old, new] = [3, 4].map(|first| {
        let values = pairs.iter().zip((first..).step_by(2)).filter_map(|([old, new], n)| {
            Some((new.strip_prefix(NEW)?, format!("?{n}"), old.starts_with(UNSURE)))
        });
        Likeness { table, rowid, values: values.collect() }
    });
    let (quoted, sets) = (quote(table), commas(noted_assignments(&note, &args)));
    let action = match deletes(&args) {
        true => format!("DELETE FROM {quoted}"),
        false if sets.is_empty() => return None,
        false if may_be_ignored => format!("UPDATE OR IGNORE {quoted} SET {sets}"),
        false => format!("UPDATE {quoted} SET {sets}"),
    };
    let refusal = refusal(&format!(
        "another writer has changed or replaced a row of {table} that this client changed too, and \
         with no primary key it cannot be found: put its former values back at the server, and push \
         again"
    ));
    // If the row is gone, or is as the client wants it already, there is nothing to do.
    let is_done = format!("NOT ?2 & {DELETES} AND {}", new.test("r.", true));
    let mut may_be_it = match may_be_anywhere && !deletes(&args) {
        true => format!("r.{rowid} = ?1 OR {}", has_half(&old)),
        false => format!("r.{rowid} = ?1"),
    };
    if let Some(placed) = placed.filter(|_| may_be_anywhere) {
        let [row, _] = noted_rows(table, &args);
        // It rules out no other row, since it may be that of an equal one, or from before a rebuild.
        may_be_it = format!("r.{rowid} = {} OR {may_be_it}", placed.rowid(&row, &mut args));
    }
    let referring = (0..pairs.len()).filter(|it| pairs[*it][0].starts_with(REFERS));
    let referring = referring.take_while(|it| *it < old.values.len());
    let (followed, is_deleted) = departed.effects(at, &old, referring, &mut args);
    let mut otherwise = format!(
        "(SELECT CASE WHEN NOT max({is_done}) AND NOT {is_deleted} THEN {refusal} END \
         FROM {quoted} r WHERE {may_be_it})"
    );
    if followed.values != old.values {
        otherwise = format!(
            "(SELECT r.{rowid} FROM {quoted} r WHERE {} ORDER BY r.{rowid} != ?1 LIMIT 1), {otherwise}",
            followed.test("r.", false)
        );
    }
    changes.put(at, format!("{action} WHERE {rowid} = {}", old.find("?1", &otherwise)), args);
    Some(())
}

/// SQL for whether the row `r` has half of these values, rounded down.
fn has_half(Likeness { values, .. }: &Likeness<'_>) -> String {
    let same = values.iter().map(|(name, value, _)| format!("(r.{} IS {value})", quote(name)));
    format!("{} >= {}", joined(&Vec::from_iter(same), "+", "0"), values.len() / 2)
}
