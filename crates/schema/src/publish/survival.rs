//! Checks that a new version works, and that every live version still does.

use super::storing::key_of;
use crate::sql::definition::ClauseKind;
use crate::sql::{cause, commas, quote};
use crate::storage::{Key, Storage, StoredTable};
use crate::{App, Lens};
use rusqlite::Connection;
use std::collections::HashSet;
use tidewater_model::Version;
use tidewater_model::schema::{AppVersion, ObjectKind, Schema, Table};

/// Something that would stop working.
pub struct Breakage {
    pub version: Version,
    /// The name of a table, column or view by which to find the statement to blame.
    pub subject: String,
    pub cause: String,
}

/// What breaks in the newest version itself, or else in the latest version in which anything does.
pub fn first_breakage(app: &App, storage: &Storage, database: &Connection) -> Option<Breakage> {
    let newest = app.versions().last()?;
    let mut fitted = HashSet::new();
    app.versions()[newest.oldest_live.0 as usize - 1..].iter().rev().find_map(|live| {
        let lens = Lens::new(storage, &newest.schema, &live.schema, live.version);
        let found = unfit_table(live, newest, storage).or_else(|| lost_virtual_table(live, newest));
        let found = found.or_else(|| {
            let is_newest = live.version == newest.version;
            let is_risky =
                |table: &Table| is_newest || storage.triggers.iter().any(|t| t.table == table.id);
            fitted.insert(lens.key()).then(|| probe(database, &lens, &live.schema, &is_risky))?
        });
        found.map(|(subject, cause)| Breakage { version: live.version, subject, cause })
    })
}

fn unfit_table(
    live: &AppVersion,
    newest: &AppVersion,
    storage: &Storage,
) -> Option<(String, String)> {
    live.schema.tables.iter().find_map(|old| {
        let (new, stored) = (newest.schema.table(old.id)?, storage.table(old.id)?);
        changed_key(old, new, stored).or_else(|| required_column(old, new, stored))
    })
}

fn changed_key(old: &Table, new: &Table, stored: &StoredTable) -> Option<(String, String)> {
    let knows = |id| old.columns.iter().any(|column| column.id == id);
    let alias = |key: &Key| if let Key::RowidAlias(id) = key { Some(*id) } else { None };
    (alias(&key_of(old)) != alias(&stored.key).filter(|id| knows(*id))).then(|| {
        (
            new.name.clone(),
            format!("which column of {} is its INTEGER PRIMARY KEY changes", old.name),
        )
    })
}

fn required_column(old: &Table, new: &Table, stored: &StoredTable) -> Option<(String, String)> {
    let unknown = new.columns.iter().filter(|column| old.columns.iter().all(|c| c.id != column.id));
    let required = unknown.into_iter().find(|column| stored.requires(column.id))?;
    let cause = format!(
        "it can't insert into {}, as {} is required and has no default; add one",
        old.name, required.name
    );
    Some((required.name.clone(), cause))
}

impl StoredTable {
    /// Whether an insert that leaves this column out fails.
    pub fn requires(&self, id: tidewater_model::ColumnId) -> bool {
        self.column(id).is_some_and(|column| {
            let in_key = self.primary_key.contains(&id) && (self.without_rowid() || self.strict);
            (in_key || column.has(ClauseKind::NotNull))
                && column
                    .default
                    .as_ref()
                    .is_none_or(|default| default.eq_ignore_ascii_case("NULL"))
                && column.generated.is_none()
                && self.key != Key::RowidAlias(id)
        })
    }
}

fn lost_virtual_table(live: &AppVersion, newest: &AppVersion) -> Option<(String, String)> {
    let names = |schema: &Schema| -> Vec<String> {
        let all = schema.objects.iter().filter(|object| object.kind == ObjectKind::VirtualTable);
        all.map(|object| object.name.to_ascii_lowercase()).collect()
    };
    let lost =
        names(&live.schema).into_iter().find(|name| !names(&newest.schema).contains(name))?;
    let cause = format!("it uses the virtual table {lost}, which can't be kept for it alone");
    Some((lost, cause))
}

/// Has SQLite compile a read of each view, and every kind of write to each risky table.
fn probe(
    database: &Connection,
    lens: &Lens,
    schema: &Schema,
    is_risky: &dyn Fn(&Table) -> bool,
) -> Option<(String, String)> {
    if let Err(error) = lens.fit(database) {
        return Some((String::new(), cause(&error)));
    }
    let mut probes = Vec::new();
    for table in schema.tables.iter().filter(|table| !table.shadow && is_risky(table)) {
        let name = quote(&table.name);
        let ordinary = table.columns.iter().filter(|column| column.generated.is_none());
        let all = commas(ordinary.map(|column| format!("{} = NULL", quote(&column.name))));
        let writes = [
            format!("INSERT INTO {name} DEFAULT VALUES"),
            format!("UPDATE {name} SET {all}"),
            format!("DELETE FROM {name}"),
        ];
        probes.extend(writes.map(|sql| (&table.name, "written", sql)));
    }
    for view in schema.objects.iter().filter(|object| object.kind == ObjectKind::View) {
        probes.push((&view.name, "read", format!("SELECT * FROM {}", quote(&view.name))));
    }
    probes.into_iter().find_map(|(name, verb, sql)| {
        let error = database.prepare(&sql).err()?;
        Some((name.clone(), format!("{name} can't be {verb}: {}", cause(&error))))
    })
}
