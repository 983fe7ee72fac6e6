//! Finds restores' SQL in the catalog's past. It may quote an erased database's values.
//!
//! Up to 0.4.0, a restore's entry in the audit trail had its SQL. Later versions take that out of the
//! entries, but the lake keeps the rows as they were before. Those rows are purged by erasing a
//! stand-in, so they go in the same way as any database's.

use crate::{Cut, Database, Lake, Rows};
use futures::{StreamExt, TryStreamExt};
use tidewater_model::changes::Row;
use tidewater_model::{DbId, Result, ValueRef};

/// The id to erase in order to purge those rows. No database has it.
pub const CATALOG_SQL: DbId = DbId(i64::MAX as u64);

/// Whether a row of the catalog is a restore's entry in the audit trail, and has SQL.
pub(crate) fn has_restores_sql(row: Row<'_>) -> bool {
    let has_sql = |value| match value {
        ValueRef::Text(entry) => serde_json::from_slice::<serde_json::Value>(entry)
            .is_ok_and(|entry| entry["details"]["schema"][0].is_string()),
        _ => false,
    };
    let values = || row.fields().map(|(_, value)| value);
    values().nth(1) == Some(ValueRef::Text(b"restore")) && values().skip(2).any(has_sql)
}

impl Lake {
    /// It reads the whole history of the audit trail.
    pub async fn has_restores_sql(&self) -> Result<bool> {
        let Some(catalog) = self.database(DbId::CATALOG, None).await? else { return Ok(false) };
        let mut tables = catalog.own_schema.iter().flat_map(|schema| &schema.tables);
        let Some(audit) = tables.find(|table| table.name == "audit") else { return Ok(false) };
        // A row whose insert is past retention is still in a base.
        let oldest =
            Database { cut: Cut::at(self.objects.latest().horizon.snapshot), ..catalog.clone() };
        let rows =
            self.stored(&oldest, audit.id, Rows::Live).chain(self.all_changes(&catalog, audit.id));
        rows.try_any(
            |rows| async move { rows.iter().any(|row| has_restores_sql(Row(&row.fields))) },
        )
        .await
    }
}
