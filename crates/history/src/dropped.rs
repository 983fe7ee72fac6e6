//! The tables and columns that had values at a past moment, and that a release has dropped since.

use crate::namesakes::Namesake;
use crate::rehearsals::Rows;
use rusqlite::Connection;
use std::collections::BTreeMap;
use tidewater_engine::App;
use tidewater_model::Version;
use tidewater_model::schema::Schema;
use tidewater_schema::sql::{commas, quote};

/// By release, as `table` or `table.column` under the moment's names. `past` holds its rows. Those
/// that were made again are left out, since they count as wiped.
pub fn between(
    app: &App,
    [from, to]: [Version; 2],
    past: &Connection,
    namesakes: &[&Namesake],
) -> rusqlite::Result<BTreeMap<Version, Vec<String>>> {
    let mut dropped = BTreeMap::<_, Vec<_>>::new();
    let first_without = |has: &dyn Fn(&Schema) -> bool| {
        let mut later = app.path(from, to).filter_map(|it| app.version(it));
        later.find(|it| !has(&it.schema)).map(|it| it.version)
    };
    let first = app.version(from);
    let tables = first.iter().flat_map(|it| &it.schema.tables);
    for table in tables {
        // Of a virtual table's, only the one that lists its rows counts.
        let name = match table.name.rsplit_once('_').filter(|_| table.shadow) {
            Some((owner, "content" | "rowid")) => owner,
            Some(_) => continue,
            None => &table.name,
        };
        let has_any = |value: &str| {
            let select = format!("SELECT 1 FROM {} WHERE {value} NOTNULL", quote(&table.name));
            past.prepare(&select)?.exists([])
        };
        let made_again = || namesakes.iter().filter(|it| it.tables[0] == table.id);
        let table_goes = first_without(&|schema| schema.table(table.id).is_some());
        if let Some(version) =
            table_goes.filter(|_| made_again().all(|it| it.tables[1] == table.id))
        {
            if has_any("1")? {
                dropped.entry(version).or_default().push(name.into());
            }
            continue;
        }
        for column in table.columns.iter().filter(|it| it.generated.is_none() && !table.shadow) {
            let goes = first_without(&|schema| {
                schema
                    .table(table.id)
                    .is_some_and(|it| it.columns.iter().any(|c| c.id == column.id))
            });
            let is_back = made_again().flat_map(|it| &it.columns).any(|it| it[0] == column.id);
            if let Some(version) = goes.filter(|_| !is_back)
                && has_any(&quote(&column.name))?
            {
                dropped.entry(version).or_default().push(format!("{}.{}", table.name, column.name));
            }
        }
    }
    Ok(dropped)
}

/// Whether a table of that name has, after the releases, every row that one had before. A virtual
/// table is changed by making it again, and may then get its rows back.
pub fn is_refilled([before, after]: [&Connection; 2], name: &str) -> bool {
    let Ok(all) = before.prepare(&format!("SELECT * FROM {}", quote(name))) else { return false };
    let columns = commas(all.column_names().map(|it| format!("t.{}", quote(it))));
    let select = format!("SELECT {columns} FROM {} t", quote(name));
    let mut lacking = Rows::default();
    // It fails if the table or one of its columns is gone.
    lacking.count(after, &select, -1).and_then(|()| lacking.count(before, &select, 1)).is_ok()
        && !lacking.has_surplus()
}
