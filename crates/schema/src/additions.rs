//! The tables and columns that a release has added, and that its withdrawal takes away with their values.

use crate::effects::{Write, table_of};
use crate::names::Names;
use crate::plan::Plan;
use crate::sql::quote;
use crate::sql::trigger::TriggerText;
use crate::virtual_table::VirtualTable;
use crate::{App, to_sqlite};
use rusqlite::Connection;
use tidewater_model::schema::{Column, Schema, Table};
use tidewater_model::{Result, TableId, Version};

#[derive(Clone, Debug)]
pub struct Addition {
    /// By which `--abandon-writes` knows it.
    pub name: String,
    /// The name of its table, which covers it too.
    owner: String,
    /// For a virtual table, one that has a row for each of its entries.
    table: TableId,
    column: Option<Column>,
}

impl App {
    /// It leaves out what is computed: generated columns, and search indexes of other tables.
    pub fn additions(&self, release: Version) -> Vec<Addition> {
        let versions = self.version(Version(release.0 - 1)).zip(self.version(release));
        let Some((before, after)) = versions else { return Vec::new() };
        let (before, after, mut all) = (&before.schema, &after.schema, Vec::new());
        let whole = |name: &str, table| Addition {
            name: name.into(),
            owner: name.into(),
            table,
            column: None,
        };
        for table in after.tables.iter().filter(|it| !it.shadow) {
            let Some(had) = before.table(table.id) else {
                all.push(whole(&table.name, table.id));
                continue;
            };
            let is_new = |it: &&Column| had.columns.iter().all(|old| old.id != it.id);
            let columns = table.columns.iter().filter(|it| it.generated.is_none()).filter(is_new);
            all.extend(columns.map(|it| Addition {
                name: format!("{}.{}", table.name, it.name),
                column: Some(it.clone()),
                ..whole(&table.name, table.id)
            }));
        }
        for table in VirtualTable::all(after).filter(|it| !is_index_of_others(it, after)) {
            let entries = table.tables_of_entries().into_iter();
            let entries = entries.filter_map(|name| after.table_named(&name)).next();
            let new = entries.filter(|it| before.table(it.id).is_none());
            all.extend(new.map(|it| whole(table.name, it.id)));
        }
        all
    }

    /// The release that this version withdraws, with those of its additions whose writes were not abandoned.
    pub fn guarded_additions(&self, version: Version) -> Result<Option<(Version, Vec<Addition>)>> {
        let release = self.stored(version).and_then(|it| it.withdrawn_release());
        let Some((release, withdrawal)) = release.zip(self.version(version)) else {
            return Ok(None);
        };
        Ok(Plan::guarded_by(&withdrawal)?.map(|names| {
            let mut all = self.additions(release);
            all.retain(|it| names.contains(&it.name));
            (release, all)
        }))
    }
}

fn is_index_of_others(table: &VirtualTable, schema: &Schema) -> bool {
    // A trigger on a view carries out a client's own write.
    let triggers = schema.objects.iter().filter(|it| table_of(schema, it).is_some());
    let mut writes =
        triggers.flat_map(|it| TriggerText::read(&it.sql).steps).filter_map(|it| it.target);
    table.content_table().is_some()
        || writes
            .any(|(write, name)| write == Write::Insert && name.eq_ignore_ascii_case(table.name))
}

/// The tables behind the indexes that [`App::additions`] leaves out.
pub fn behind_indexes_of_others(schema: &Schema) -> Vec<TableId> {
    let is_behind_one = |it: &&Table| {
        it.shadow
            && VirtualTable::claiming(schema, &it.name)
                .is_some_and(|it| is_index_of_others(&it, schema))
    };
    schema.tables.iter().filter(is_behind_one).map(|it| it.id).collect()
}

impl Addition {
    pub fn is_among(&self, names: &[String]) -> bool {
        let is_named = |own: &String| names.iter().any(|it| it.eq_ignore_ascii_case(own));
        is_named(&self.name) || is_named(&self.owner)
    }

    /// Whether a database that is stored under `schema` has a row in it, or a value other than its default.
    pub fn has_values(&self, connection: &Connection, schema: &Schema) -> rusqlite::Result<bool> {
        let names = Names::of(schema);
        let table = names.table(self.table);
        let column = self.column.as_ref().map(|it| names.column(self.table, it.id));
        // A later release may have dropped it for good.
        let stored = connection.table_exists(Some("main"), table.as_str())?
            && column.as_deref().map_or(Ok(true), |it| {
                connection.column_exists(Some("main"), table.as_str(), it)
            })?;
        if !stored {
            return Ok(false);
        }
        let rows = format!("SELECT 1 FROM main.{}", quote(&table));
        let Some((name, column)) = column.zip(self.column.as_ref()) else {
            return connection.prepare(&rows)?.exists([]);
        };
        connection
            .prepare(&format!("{rows} WHERE {} IS NOT ? COLLATE BINARY", quote(&name)))?
            .exists([to_sqlite(column.added_default.as_ref())])
    }
}
