//! The search indexes and totals that a dropped table's triggers keep, and that its foreign keys would outdate.
//!
//! Older clients keep the table and its triggers. A newer client's delete of a parent still deletes or
//! detaches the table's rows, but fires none of those triggers. Publishing refuses such a drop. Tidewater
//! 0.4.1 and earlier didn't, so a home refuses the delete instead.

use super::{Dropped, ForeignKey, OnDelete};
use crate::App;
use crate::effects::{Access, Triggered, Write, table_of};
use crate::lens::Captured;
use crate::names::{HIDDEN, Names};
use crate::plan::Plan;
use crate::sql::{cause, literal, mentions, quote};
use crate::storage::Storage;
use crate::text::Entry;
use std::collections::BTreeSet;
use tidewater_model::schema::{AppVersion, Schema, Table};
use tidewater_model::{Code, Result, TableId, Version};

const REFUSAL: &str =
    "an earlier version of Tidewater published a drop that this delete can't follow";

/// A trigger that a foreign key's action would skip.
pub struct Upkeep {
    pub key: ForeignKey,
    /// Whether the action deletes the children. Otherwise it sets their key to NULL.
    pub(super) deletes: bool,
    /// The last version that has the trigger's table. The names are as in that version.
    pub last: Version,
    pub table: String,
    pub parent: String,
    pub trigger: String,
    pub kept: String,
}

impl Upkeep {
    /// The trigger that refuses the action, for a client that lacks the table.
    pub fn guard(&self, number: u32, storage: &Storage, client: &Schema) -> Entry {
        let (Self { key, last, table, parent, kept, .. }, names) = (self, Names::of(client));
        let column = |id| quote(&names.column(key.child, id));
        let mut tests = Vec::from_iter(
            (!self.deletes).then(|| format!("NEW.{} IS NULL", column(key.columns[0]))),
        );
        // The children of a loose key are parted later, when another parent may have their key.
        if ForeignKey::former(storage).any(|it| it.joins_as(key)) {
            let pairs = key.parent_columns.iter().zip(&key.columns);
            let same = pairs.map(|(to, from)| {
                format!("{} = OLD.{}", quote(&names.column(key.parent, *to)), column(*from))
            });
            let (parent, same) =
                (quote(&names.table(key.parent)), Vec::from_iter(same).join(" AND "));
            tests.push(format!("NOT EXISTS (SELECT 1 FROM {parent} WHERE {same})"));
        }
        let message = literal(&format!(
            "{REFUSAL}: the row of {parent} has rows in {table} of schema version {last}, whose triggers \
             keep {kept} up to date. Delete those as a client of version {last}, or retire that version"
        ));
        let (name, table_name) =
            (format!("{HIDDEN}t{}_upkeep_{number}", key.child), names.table(key.child));
        let sql = format!(
            "CREATE TRIGGER {name} BEFORE {} ON {} WHEN {} BEGIN SELECT RAISE(ABORT, {message}); END",
            if self.deletes { "DELETE" } else { "UPDATE" },
            quote(&table_name),
            if tests.is_empty() { "1".into() } else { tests.join(" AND ") }
        );
        Entry { kind: "trigger", name, table_name, sql, table: None, columns: Vec::new() }
    }
}

/// Whether an error comes from such a [guard](Upkeep::guard).
pub fn is_refusal(error: &rusqlite::Error) -> bool {
    cause(error).starts_with(REFUSAL)
}

impl App {
    /// Those of the tables that `next` drops.
    pub(crate) fn skipped_upkeep(&self, [last, next]: [&AppVersion; 2]) -> Result<Vec<Upkeep>> {
        let (before, after, mut found) = (&last.schema, &next.schema, Vec::new());
        let triggers = before.objects.iter().filter_map(|it| Some((table_of(before, it)?, it)));
        let triggers = Vec::from_iter(triggers.filter(|it| after.table(it.0.id).is_none()));
        if triggers.is_empty() {
            return Ok(found);
        }
        let tables = Vec::from_iter(before.tables.iter().map(Captured::from));
        let triggered = Triggered::without_triggers(before, &tables)
            .map_err(|error| Code::Unavailable.error(cause(&error)))?;
        for (key, deletes) in acting_keys(&Plan::storage_of(last)?, after) {
            for (table, trigger) in triggers.iter().filter(|it| it.0.id == key.child) {
                // One that SQLite can't compile keeps nothing up.
                let access = triggered.by_trigger(table, trigger, |id| key.columns.contains(&id));
                let access = access.unwrap_or_default();
                let reads_key =
                    key.columns.iter().any(|id| access.reads.contains(&(table.id, *id)));
                let is_skipped = match Write::firing(&trigger.sql) {
                    Write::Insert => false,
                    Write::Update => !deletes && reads_key,
                    Write::Delete => deletes,
                };
                for kept in kept_up(&access, after).filter(|it| is_skipped && it.id != key.parent) {
                    if !is_copy(self, table.id, kept)? {
                        let owner = kept.name.rsplit_once('_').filter(|_| kept.shadow);
                        found.push(Upkeep {
                            key: key.clone(),
                            deletes,
                            last: last.version,
                            table: table.name.clone(),
                            parent: before.table(key.parent).map_or("", |it| &it.name).into(),
                            trigger: trigger.name.clone(),
                            kept: owner.map_or(&*kept.name, |it| it.0).into(),
                        });
                    }
                }
            }
        }
        Ok(found)
    }

    /// Those of these keys, of which `newest` has taken none over.
    pub(crate) fn unattended_upkeep(
        &self,
        dropped: &[Dropped],
        newest: &Schema,
    ) -> Result<Vec<Upkeep>> {
        let lasts =
            BTreeSet::from_iter(dropped.iter().filter(|it| it.with_table).map(|it| it.last_known));
        let mut found = Vec::new();
        for [last, next] in lasts.into_iter().flat_map(|it| self.steps(it, it.next())) {
            for upkeep in self.skipped_upkeep([&last, &next])? {
                found.extend((!self.is_taken_over(&upkeep, newest)?).then_some(upkeep));
            }
        }
        Ok(found)
    }

    /// Whether the dropped table's copy has a trigger that names what was kept.
    pub(super) fn is_taken_over(&self, upkeep: &Upkeep, schema: &Schema) -> Result<bool> {
        let triggers = schema.objects.iter().filter(|it| mentions(&it.sql, &upkeep.kept));
        let mut tables = triggers.filter_map(|it| table_of(schema, it));
        tables.try_fold(false, |found, it| Ok(found || is_copy(self, upkeep.key.child, it)?))
    }
}

/// The keys of dropped tables that a delete in the newest version can set off, each with whether it
/// then deletes the children. Otherwise it sets their key to NULL.
fn acting_keys(had: &Storage, newest: &Schema) -> Vec<(ForeignKey, bool)> {
    let mut waiting =
        Vec::from_iter(ForeignKey::all(had).filter(|it| newest.table(it.child).is_none()));
    let mut losing_rows = BTreeSet::from_iter(newest.tables.iter().map(|it| it.id));
    let mut acting = Vec::new();
    while let Some(at) = waiting.iter().position(|it| losing_rows.contains(&it.parent)) {
        let key = waiting.remove(at);
        let deletes = key.on_delete() == OnDelete::Cascade
            || had.table(key.child).is_some_and(|it| !key.takes_null(it));
        losing_rows.extend(deletes.then_some(key.child));
        acting.push((key, deletes));
    }
    acting
}

/// The tables that stay, and whose present rows a trigger changes. One that it only adds to is a log.
fn kept_up<'a>(access: &'a Access, newest: &'a Schema) -> impl Iterator<Item = &'a Table> {
    newest.tables.iter().filter(|it| {
        let changes =
            access.deletes.contains(&it.id) || access.updates.iter().any(|set| set.0 == it.id);
        changes || it.shadow && access.writes(it.id)
    })
}

/// Whether a release has copied the dropped table into this one, which newer clients write themselves.
fn is_copy(app: &App, dropped: TableId, kept: &Table) -> Result<bool> {
    for version in app.changing_rows(app.first()).filter(|_| !kept.shadow) {
        if app.effects(version)?.fills_from(kept.id, dropped) {
            return Ok(true);
        }
    }
    Ok(false)
}
