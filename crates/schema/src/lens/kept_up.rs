//! What an older client's writes do to the tables and columns that it can't see, by way of triggers.

use super::{Captured, key_guards};
use crate::departures::{Place, has};
use crate::effects::{Triggered, Write};
use crate::names::{HIDDEN, Names};
use crate::publish::bounded;
use crate::sql::cause;
use crate::storage::Storage;
use crate::text::Entry;
use crate::virtual_table::VirtualTable;
use rusqlite::Connection;
use tidewater_model::schema::{Schema, Table};
use tidewater_model::{Code, Result};

/// The hidden columns that triggers keep up with the client's own. An insert's trigger may fill one
/// only on some condition, so a `REPLACE` must not keep their values, or it would leave them stale.
pub fn recomputed(
    entries: &[Entry],
    storage: &Storage,
    schemas @ [newest, client]: [&Schema; 2],
) -> Result<Vec<Place>> {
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
        let is_value = |id| !table.primary_key.contains(&id);
        let [inserted, updated] = [Write::Insert, Write::Update]
            .map(|it| triggered.by(table, it, is_value).unwrap_or_default());
        if table
            .columns
            .iter()
            .any(|it| is_value(it.id) && updated.reads.contains(&(table.id, it.id)))
        {
            let both = inserted.updates.intersection(&updated.updates);
            found.extend(both.filter(|it| it.0 == table.id && !has(client, **it)));
        }
    }
    Ok(found)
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
