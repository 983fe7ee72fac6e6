//! SQLite takes a table for part of a virtual table by its name alone, and then lets no client write
//! to it. So no version's table may have such a name.

use super::Mistake;
use super::script::ScriptEvent;
use crate::virtual_table::VirtualTable;
use std::rc::Rc;
use tidewater_model::schema::Schema;

/// A clash that `first` has already is let through, so that the app can go on to rename the table.
pub fn check(first: &Schema, events: &[ScriptEvent], live: &[&Schema]) -> Result<(), Mistake> {
    let is_old = |name: &str, known: &Schema| {
        VirtualTable::claiming(first, name).is_some() && known.table_named(name).is_some()
    };
    let clash = |tables: &Schema, modules: &Schema, known: &Schema| {
        VirtualTable::all(modules).next()?;
        tables.tables.iter().filter(|it| !it.shadow).find_map(|table| {
            let owner = VirtualTable::claiming(modules, &table.name)?;
            (!is_old(&table.name, known)).then(|| cause(&table.name, owner.name))
        })
    };
    for sharing in events.chunk_by(|a, b| Rc::ptr_eq(&a.after, &b.after)) {
        if let Some(cause) = clash(&sharing[0].after, &sharing[0].after, first) {
            return Err(Mistake { line: Some(sharing[0].line), cause });
        }
    }
    let older =
        events.last().and_then(|last| live.iter().find_map(|it| clash(it, &last.after, it)));
    older.map_or(Ok(()), |cause| {
        Err(Mistake::new(format!("{cause}, or retire the versions that have that table")))
    })
}

pub fn cause(table: &str, owner: &str) -> String {
    format!(
        "SQLite would take {table} for part of the virtual table {owner}: give one of them another name"
    )
}
