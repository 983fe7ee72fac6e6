//! What an older client's writes do to the tables and columns that it can't see, by way of triggers.

use super::{Captured, key_guards};
use crate::effects::Triggered;
use crate::names::{HIDDEN, Names};
use crate::publish::bounded;
use crate::sql::cause;
use crate::sql::definition::with_a_shown_column;
use crate::storage::Storage;
use crate::text::Entry;
use crate::virtual_table::VirtualTable;
use rusqlite::Connection;
use tidewater_model::schema::Schema;
use tidewater_model::{Code, Result};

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
        if entry.table.is_some() && entry.columns.iter().all(|it| it.1.starts_with(HIDDEN)) {
            connection.execute(&with_a_shown_column(&entry.sql), [])?;
        } else {
            // A trigger that can't be made passes nothing on.
            _ = connection.execute(&entry.sql, []);
        }
    }
    VirtualTable::all(newest).for_each(|it| _ = connection.execute(it.tokens.sql, []));
    Ok(connection)
}
