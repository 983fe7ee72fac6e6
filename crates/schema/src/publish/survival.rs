//! Checks that a new version works, and that every live version still does.

use super::script::{ScriptEvent, ScriptEventKind};
use crate::lens::trigger_views::TriggerViews;
use crate::sql::definition::ClauseKind;
use crate::sql::{cause, commas, mentions, quote, target};
use crate::storage::{Storage, StoredTable, TreeKey, key_of};
use crate::virtual_table::VirtualTable;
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
pub fn first_breakage(
    app: &App,
    storage: &Storage,
    database: &Connection,
    tries_older: bool,
) -> Option<Breakage> {
    let newest = &app.version(app.newest())?;
    let previous = app.version(Version(newest.version.0 - 1));
    let previous = &previous.as_ref().unwrap_or(newest).schema;
    let readable = VirtualTable::all(&newest.schema).map(|table| table.name);
    let readable: Vec<_> = readable.filter(|name| read(database, name).is_ok()).collect();
    let mut fitted = HashSet::new();
    app.between(newest.oldest_live, newest.version).rev().find_map(|live| {
        let live = &live;
        let found = unfit_table(live, newest, storage)
            .or_else(|| lost_rowids(&live.schema, previous, storage))
            .or_else(|| unfit_virtual_table(&live.schema, previous, &newest.schema))
            .or_else(|| unfit_view(storage, &newest.schema, &live.schema));
        let found = found.or_else(|| {
            let is_newest = live.version == newest.version;
            (is_newest || tries_older).then_some(())?;
            let lens = match Lens::of_client(app, storage, [newest, live]) {
                Ok(lens) => lens,
                Err(error) => return Some((String::new(), error.message)),
            };
            let triggers = || lens.entries.iter().filter(|entry| entry.kind == "trigger");
            let is_risky =
                |table: &Table| is_newest || triggers().any(|it| it.table_name == table.name);
            fitted.insert(lens.key()).then_some(())?;
            probe(database, &lens, &live.schema, &is_risky)
                .or_else(|| unreadable(database, &live.schema, &readable))
        });
        found.map(|(subject, cause)| Breakage { version: live.version, subject, cause })
    })
}

fn unfit_view(storage: &Storage, newest: &Schema, live: &Schema) -> Option<(String, String)> {
    let error = cause(&TriggerViews::new(storage, newest, live).err()?);
    let advice = "give the columns of its subqueries names with AS";
    Some((
        String::new(),
        format!("a view that a trigger uses can't be put in its names ({error}): {advice}"),
    ))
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
    let alias = |key: &TreeKey| if let TreeKey::RowidAlias(id) = key { Some(*id) } else { None };
    (alias(&key_of(old)) != alias(&stored.key).filter(|id| knows(*id))).then(|| {
        (
            new.name.clone(),
            format!("which column of {} is its INTEGER PRIMARY KEY changes", old.name),
        )
    })
}

/// Only what changes after `previous` counts, so that an app is never refused for its past.
fn lost_rowids(live: &Schema, previous: &Schema, storage: &Storage) -> Option<(String, String)> {
    live.tables.iter().filter(|old| !old.without_rowid).find_map(|old| {
        let last = previous.table(old.id).filter(|it| !it.without_rowid)?;
        let cause = format!("it may use the rowids of {}; leave out WITHOUT ROWID", old.name);
        storage.table(old.id)?.without_rowid().then(|| (last.name.clone(), cause))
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
                && self.key != TreeKey::RowidAlias(id)
        })
    }
}

/// Only what changes after `previous` counts, so that an app is never refused for its past.
fn unfit_virtual_table(
    live: &Schema,
    previous: &Schema,
    newest: &Schema,
) -> Option<(String, String)> {
    VirtualTable::all(live).find_map(|old| {
        let is_changed = |new: &VirtualTable| {
            VirtualTable::named(previous, new.name).is_none_or(|it| it.tokens.sql != new.tokens.sql)
        };
        let cause = match VirtualTable::named(newest, old.name) {
            None => "which can't be kept for it alone".to_owned(),
            Some(new) if is_changed(&new) && !new.extends(&old) => format!(
                "with the columns ({}): keep its module and those columns, in that order. Only \
                 FTS5 can rename them or add others, at the end",
                commas(old.columns())
            ),
            Some(_) => return None,
        };
        Some((old.name.to_owned(), format!("it uses the virtual table {}, {cause}", old.name)))
    })
}

/// Finds a live version's virtual table that the migration makes again, and then puts nothing in.
pub fn emptied_virtual_table(app: &App, events: &[ScriptEvent]) -> Option<Breakage> {
    let mut live = app.between(app.oldest_live(), Version(app.newest().0 - 1)).rev();
    live.find_map(|live| {
        let name = VirtualTable::all(&live.schema).map(|table| table.name).find(|name| {
            let is_gone = |event: &ScriptEvent| VirtualTable::named(&event.after, name).is_none();
            let Some(gone) = events.iter().rposition(is_gone) else { return false };
            // One that is renamed into its place was filled under another name.
            !events[gone..].iter().any(|event| match event.kind {
                ScriptEventKind::Rows { .. } => {
                    mentions(&event.sql, name) || fires_into(event, name)
                }
                ScriptEventKind::VirtualTable => mentions(&event.sql, "RENAME"),
                ScriptEventKind::Shape { .. } => false,
            })
        })?;
        let cause = format!("{name} is made again and left empty: fill or rebuild it in this file");
        Some(Breakage { version: live.version, subject: name.to_owned(), cause })
    })
}

fn fires_into(event: &ScriptEvent, table: &str) -> bool {
    let mut triggers = event.after.objects.iter().filter(|it| it.kind == ObjectKind::Trigger);
    triggers.any(|it| mentions(&it.sql, table) && mentions(&event.sql, &target(&it.sql)))
}

/// A virtual table looks for its content only when it runs.
fn read(database: &Connection, table: &str) -> rusqlite::Result<bool> {
    database.prepare(&format!("SELECT * FROM {}", quote(table)))?.exists([])
}

fn unreadable(database: &Connection, live: &Schema, readable: &[&str]) -> Option<(String, String)> {
    readable.iter().filter(|name| VirtualTable::named(live, name).is_some()).find_map(|name| {
        let error = read(database, name).err()?;
        Some((name.to_string(), format!("{name} can't be read: {}", cause(&error))))
    })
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
