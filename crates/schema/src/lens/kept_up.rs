//! What an older client's writes do to the tables and columns that it can't see, by way of triggers.

use super::{Captured, key_guards};
use crate::departures::has;
use crate::effects::{Triggered, Write};
use crate::names::{HIDDEN, Names};
use crate::publish::bounded;
use crate::sql::writes::Derived;
use crate::sql::{Tokens, cause};
use crate::storage::Storage;
use crate::text::Entry;
use crate::virtual_table::VirtualTable;
use rusqlite::Connection;
use tidewater_model::schema::{Column, Schema, Table};
use tidewater_model::{Code, Result};

/// The hidden columns that an update's triggers compute from the client's own, and that an insert's
/// are sure to fill. Each comes with the client's name for its table.
pub fn derived<'a>(
    entries: &[Entry],
    storage: &Storage,
    schemas @ [newest, client]: [&'a Schema; 2],
) -> Result<Vec<(&'a str, Derived)>> {
    let may_have_one = |table: &&Table| {
        let column = format!("{HIDDEN}t{}_c", table.id);
        let triggers =
            entries.iter().filter(|it| it.kind == "trigger" && it.table_name == table.name);
        let writes = Vec::from_iter(
            triggers.filter(|it| it.sql.contains(&column)).map(|it| Write::firing(&it.sql)),
        );
        writes.contains(&Write::Insert) && writes.contains(&Write::Update)
    };
    let (suspects, mut found) =
        (Vec::from_iter(client.tables.iter().filter(may_have_one)), Vec::new());
    if suspects.is_empty() {
        return Ok(found);
    }
    let tables = captured(storage, schemas);
    let triggered = triggered(entries, newest, &tables)?;
    for table in suspects {
        let by =
            |write, column| triggered.by(table, write, |id| Some(id) == column).unwrap_or_default();
        let (key, values): (Vec<_>, Vec<_>) =
            table.columns.iter().partition(|it| table.primary_key.contains(&it.id));
        let (inserted, updates) = (
            by(Write::Insert, None),
            Vec::from_iter(values.iter().map(|it| by(Write::Update, Some(it.id)))),
        );
        for hidden @ &(id, column) in &inserted.updates {
            let stored = storage.table(id).and_then(|it| it.column(column));
            let inputs = values.iter().zip(&updates).filter(|(it, update)| {
                update.updates.contains(hidden) && update.reads.contains(&(id, it.id))
            });
            let inputs = Vec::from_iter(inputs.map(|it| it.0.name.clone()));
            let starts_empty = id == table.id
                && !has(client, *hidden)
                && stored.is_some_and(|it| it.default.is_none());
            let name = Names::default().column(id, column);
            let mut triggers =
                entries.iter().filter(|it| it.kind == "trigger" && it.table_name == table.name);
            let is_refilled = triggers.any(|it| always_fills(&it.sql, &name, &values));
            if starts_empty && is_refilled && !inputs.is_empty() && !key.is_empty() {
                let key = key.iter().map(|it| it.name.clone()).collect();
                found.push((&*table.name, Derived { column: name, inputs, key }));
            }
        }
    }
    Ok(found)
}

/// Whether an insert's trigger sets a column, and its conditions ask no more of the client's `values`
/// than that they aren't NULL.
fn always_fills(trigger: &str, column: &str, values: &[&Column]) -> bool {
    let tokens = Tokens::new(trigger);
    let sets = |at| {
        tokens.names(at, column) && tokens.follows(at, &["SET", ","]) && tokens.is(at + 1, "=")
    };
    let when = tokens.until(0, |at| tokens.is(at, "WHEN")).end
        ..tokens.until(0, |at| tokens.is(at, "BEGIN")).end;
    let filters = tokens.all().filter(|at| tokens.is(*at, "WHERE"));
    let filters = filters.flat_map(|at| tokens.until(at, |at| tokens.is(at, ";")));
    let is_not_null = |at: usize| {
        [&["NOTNULL"][..], &["IS", "NOT", "NULL"], &["NOT", "NULL"]]
            .iter()
            .any(|it| tokens.eat(&mut (at + 1), it))
    };
    let mut tested =
        when.chain(filters).filter(|at| values.iter().any(|it| tokens.names(*at, &it.name)));
    Write::firing(trigger) == Write::Insert && tokens.all().any(sets) && tested.all(is_not_null)
}

/// `tables` are the client's, as [`captured`] gives them.
pub fn triggered<'a>(
    entries: &[Entry],
    newest: &Schema,
    tables: &'a [Captured],
) -> Result<Triggered<'a>> {
    let triggered = database(entries, newest).and_then(|it| Triggered::new(it, tables));
    triggered.map_err(|error| Code::Unavailable.error(cause(&error)))
}

pub fn captured(storage: &Storage, [newest, client]: [&Schema; 2]) -> Vec<Captured> {
    let names = Names::of(client);
    let stored = storage.tables.iter().map(|it| Captured::stored(it, &names, client.table(it.id)));
    stored.chain(newest.tables.iter().filter(|it| it.shadow).map(Captured::from)).collect()
}

/// An empty database with a client's entries, and the virtual tables that those don't redefine.
fn database(entries: &[Entry], newest: &Schema) -> rusqlite::Result<Connection> {
    let connection = bounded()?;
    for entry in entries {
        key_guards::define_next_spelling(&connection, &entry.sql)?;
        // A trigger that can't be made passes nothing on.
        _ = connection.execute(&entry.sql, []);
    }
    VirtualTable::all(newest).for_each(|it| _ = connection.execute(it.tokens.sql, []));
    Ok(connection)
}
