//! Refuses an older client's writes to a table or column whose name a copy has taken.
//!
//! Publishing refuses such a release, but 0.3.0 and earlier didn't. The write would land in the
//! original, where newer clients never look.

use crate::App;
use crate::copies::{Named, follow_file, is_followed, named};
use crate::names::HIDDEN;
use crate::plan::Plan;
use crate::sql::{literal, quote};
use crate::text::Entry;
use tidewater_model::schema::{AppVersion, Column, Schema, Table};
use tidewater_model::{ColumnId, TableId, Version};

/// A table, or one of its columns.
type Place = (TableId, Option<ColumnId>);

const WRITES: [&str; 3] = ["INSERT", "UPDATE", "DELETE"];

/// The triggers that refuse them.
pub fn guards(app: &App, newest: &AppVersion, client: &AppVersion) -> Vec<Entry> {
    if app.between(client.version.next(), newest.version).all(|it| Plan::is_current(&it)) {
        return Vec::new();
    }
    let (schema, mut guards) = (&newest.schema, Vec::new());
    let is_copied = |old, heir| copies(app, newest.version, old).contains(&heir);
    for old in client.schema.tables.iter().filter(|table| !table.shadow) {
        let kept = schema.table(old.id);
        if let Some(heir) = schema.table_named(&old.name).filter(|heir| heir.id != old.id)
            && !is_followed(schema, kept, &WRITES, &heir.name)
            && is_copied((old.id, None), (heir.id, None))
        {
            guards.extend(WRITES.map(|write| guard(client.version, old, None, write)));
        }
        let is_new = |heir: &&Column| old.columns.iter().all(|known| known.id != heir.id);
        for heir in kept.iter().flat_map(|table| &table.columns).filter(is_new) {
            if let Some(column) = named(old, &heir.name).filter(|it| it.generated.is_none())
                && !is_followed(schema, kept, &WRITES[..2], &heir.name)
                && is_copied((old.id, Some(column.id)), (old.id, Some(heir.id)))
            {
                let writes = WRITES[..2].iter();
                guards.extend(writes.map(|write| guard(client.version, old, Some(column), write)));
            }
        }
    }
    guards
}

fn guard(version: Version, table: &Table, column: Option<&Column>, write: &str) -> Entry {
    let (mut name, mut what) = (format!("{HIDDEN}t{}_stray_{write}", table.id), table.name.clone());
    let mut when = String::new();
    if let Some(column) = column {
        let value = quote(&column.name);
        (name, what) = (format!("{name}_{}", column.id), format!("{what}.{}", column.name));
        when = match write {
            "INSERT" => format!("WHEN NEW.{value} IS NOT NULL"),
            _ => format!("WHEN quote(NEW.{value}) <> quote(OLD.{value})"),
        };
    }
    let message = literal(&format!(
        "a later release put a copy in the place of {what}, so newer clients would never see this \
         write of schema version {version}: update the client, or publish triggers that pass its \
         writes on"
    ));
    let sql = format!(
        "CREATE TRIGGER {name} BEFORE {write} ON {} {when} BEGIN SELECT RAISE(ABORT, {message}); END",
        quote(&table.name)
    );
    let table_name = table.name.clone();
    Entry { kind: "trigger", name, table_name, sql, table: None, columns: Vec::new() }
}

/// The original, and all that the files up to `last` have filled from it.
fn copies(app: &App, last: Version, original: Place) -> Vec<Place> {
    let mut places = vec![original];
    for pair in app.steps(Version(1), last) {
        let mut names = Vec::from_iter(places.iter().filter_map(|it| name(&pair[0].schema, *it)));
        follow_file(&mut names, &pair[1].sql);
        for place in names.iter().filter_map(|it| place(&pair[1].schema, it)) {
            if !places.contains(&place) && place.1.is_some() == original.1.is_some() {
                places.push(place);
            }
        }
    }
    places
}

fn name(schema: &Schema, (table, column): Place) -> Option<Named> {
    let table = schema.table(table)?;
    let column = match column {
        Some(id) => Some(table.columns.iter().find(|it| it.id == id)?.name.clone()),
        None => None,
    };
    Some((table.name.clone(), column))
}

fn place(schema: &Schema, (table, column): &Named) -> Option<Place> {
    let table = schema.table_named(table)?;
    match column {
        Some(name) => Some((table.id, Some(named(table, name)?.id))),
        None => Some((table.id, None)),
    }
}
