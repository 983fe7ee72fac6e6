//! A migration's cascade may fire a trigger that a database made for itself. No plan knows of those, so
//! the retyped columns that they read are found as the upgrade runs, and converted like any others.

use super::{NamedStorage, Upgrader, misfit};
use crate::plan::Action;
use crate::seeing::{self, Columns};
use crate::sql::quote;
use crate::storage::Storage;
use crate::{passing, text};
use rusqlite::Connection;
use tidewater_model::schema::Schema;

/// The retyped columns that the database's own triggers may read.
pub fn columns_read(
    connection: &Connection,
    shape: &NamedStorage,
    schema: &Schema,
) -> rusqlite::Result<Columns> {
    let retyped = seeing::retyped_in(&shape.storage);
    if retyped.is_empty() {
        return Ok(retyped);
    }
    let Some(mut sql) = text::own_triggers(&text::read(connection)?, &shape.lens.entries) else {
        return Ok(Columns::new());
    };
    // They know a table that is being rebuilt by another name than the schema does.
    for (table, _) in &shape.awaited {
        sql += &format!("\n;{}", quote(&shape.names.table(*table)));
    }
    let seen = seeing::may_use(&sql, (schema, &shape.storage), &retyped);
    Ok(seen.into_iter().map(|(table, column)| (table.id, column.id)).collect())
}

/// The `planned` storage, with `read` converted too if this action can cascade. Of the columns that a
/// statement reads itself, the plan has already decided.
pub fn storage_for(action: &Action, planned: &Storage, schema: &Schema, read: &Columns) -> Storage {
    let mut storage = planned.clone();
    if let Action::Run { sql, settings } = action
        && settings.foreign_keys
    {
        let decided = seeing::may_read(sql, schema, read);
        let decided: Columns = decided.iter().map(|(table, it)| (table.id, it.id)).collect();
        let mut others = Vec::from_iter(read.difference(&decided));
        others.sort();
        for &(table, column) in others {
            let written = passing::written(column);
            if storage.table(table).is_some_and(|it| it.column(written).is_none()) {
                passing::add(&mut storage, table, &[written]);
            }
        }
    }
    storage
}

impl Upgrader<'_> {
    /// Fails if a cascade has reached an own table, while own triggers `read` an unknowable column.
    pub(super) fn refuse_misreading(
        &self,
        shape: &NamedStorage,
        read: &Columns,
    ) -> rusqlite::Result<()> {
        let Some(&(table, column)) = read.intersection(&self.unknowable).min() else {
            return Ok(());
        };
        for own in self.recorder.own_tables() {
            if self.touched.0.has_any(own.id)? {
                return Err(misfit(format!(
                    "a cascade reaches {}, and one of the database's own triggers reads {}.{}, whose \
                     values are kept as written through two retypes: drop the trigger until the \
                     upgrade is done",
                    own.name,
                    shape.names.table(table),
                    shape.names.column(table, column)
                )));
            }
        }
        Ok(())
    }
}
