//! In a table with no primary key, finds each changed row by the values that the client saw in it.

use super::changes::{Changes, noted_assignments, refusal};
use super::pushed::{Form, Verb};
use super::{CLASHES, Likeness, NEW, OLD, ROWS, UNSURE};
use std::collections::HashMap;
use std::rc::Rc;
use tidewater_model::Value;
use tidewater_schema::sql::{commas, quote};

/// What a push has for a table whose notes stand in for its updates and deletes.
struct Noted {
    form: Rc<Form>,
    /// A note is taken before its update, which the client may then ignore for a constraint.
    ignored_updates: isize,
    has_clashes: bool,
}

pub fn mend(changes: &mut Changes<'_>) {
    let (mut tables, mut notes) = (HashMap::new(), Vec::new());
    for at in changes.places() {
        if let Some(form) = changes.form(at).filter(|it| it.verb == Verb::Insert)
            && let Some(name) = form.table.strip_prefix(ROWS).map(str::to_ascii_lowercase)
            && changes.args(at)[0] != Value::Null
        {
            let noted = Noted { form, ignored_updates: 0, has_clashes: false };
            tables.entry(name.clone()).or_insert(noted).ignored_updates +=
                isize::from(!deletes(changes.args(at)));
            notes.push((at, name));
        }
    }
    if notes.is_empty() {
        return;
    }
    changes.places().for_each(|at| _ = take_by_rowid(changes, at, &mut tables));
    for (at, name) in &notes {
        if let Some(noted) = tables.get_mut(name).filter(|it| it.has_clashes) {
            noted.ignored_updates -= isize::from(take_upserted(changes, *at, name));
        }
    }
    for (at, name) in notes {
        apply(changes, at, tables[&name].ignored_updates > 0);
    }
}

fn deletes(note: &[Value]) -> bool {
    note.get(1) == Some(&Value::Integer(1))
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
    let args = changes.take(at);
    // Notes lack the columns that the client has added since its last pull.
    let is_added = |(it, _): &(&String, _)| !noted.form.columns.contains(&format!("{NEW}{it}"));
    let added = form.columns.iter().zip(1..).filter(is_added);
    let sets = commas(added.map(|(it, n)| format!("{} = ?{n}", quote(it))));
    let (table, rowid) = (quote(&form.table), quote(&form.key[0]));
    let sql = format!("UPDATE {table} SET {sets} WHERE {rowid} = ?{}", args.len());
    (!sets.is_empty()).then(|| drop(changes.put(at, sql, args)))
}

/// An upsert's update comes as an insert of the whole new row, which a replay puts after a delete.
fn take_upserted(changes: &mut Changes<'_>, note: usize, table: &str) -> bool {
    let at = note + if changes.form(note + 1).is_some() { 1 } else { 2 };
    let is_its = !deletes(changes.args(note))
        && changes.such(at, Verb::Insert, table).is_some()
        && changes.args(note).iter().skip(3).step_by(2).eq(changes.args(at));
    is_its.then(|| changes.take(at)).is_some()
}

fn apply(changes: &mut Changes<'_>, at: usize, may_be_ignored: bool) -> Option<()> {
    let (note, args) = (changes.form(at)?, changes.take(at));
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
    let otherwise = format!(
        "(SELECT {refusal} FROM {quoted} r WHERE r.{rowid} = ?1 AND (?2 OR NOT {}))",
        new.test("r", true)
    );
    changes.put(at, format!("{action} WHERE {rowid} = {}", old.find("?1", &otherwise)), args);
    Some(())
}
