//! The triggers of dropped tables that only keep a virtual table in step, such as a search index.
//!
//! Every writer's deletes cascade into a dropped table, so those that lack it fire these too.

use super::entries::TriggerRenderer;
use super::former_rules::{former_trigger, is_replaced, written_by};
use crate::App;
use crate::publish::mark_triggers;
use crate::sql::{mentions, target};
use crate::storage::{Storage, StoredTrigger};
use crate::text::Entry;
use crate::virtual_table::VirtualTable;
use tidewater_model::schema::{AppVersion, Object, ObjectKind, Schema};
use tidewater_model::{Result, TableId};

impl App {
    /// Those for a writer of the schema `writer`, on a storage of the version `stored` or of its migration.
    pub(crate) fn upkeep(
        &self,
        stored: &AppVersion,
        storage: &Storage,
        writer: &Schema,
    ) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        if VirtualTable::all(writer).next().is_none() {
            return Ok(entries);
        }
        let ids = storage.tables.iter().map(|it| it.id);
        for id in ids.filter(|id| writer.table(*id).or(stored.schema.table(*id)).is_none()) {
            let mut live = self.between(stored.oldest_live, stored.version);
            let last = live.rfind(|it| it.schema.table(id).is_some());
            let Some(last) = last.filter(|it| !is_replaced(id, [&it.schema, &stored.schema]))
            else {
                continue;
            };
            let renderer = TriggerRenderer::new(storage, &last.schema, writer);
            for trigger in templates(id, &last.schema, [writer, &stored.schema]) {
                entries.push(former_trigger(&trigger, &format!("_{}", entries.len()), &renderer));
            }
        }
        Ok(entries)
    }
}

/// Those of one table. It leaves out any that SQLite can't put in the writer's names.
fn templates(
    table: TableId,
    last: &Schema,
    later @ [writer, _]: [&Schema; 2],
) -> Vec<StoredTrigger> {
    let triggers = last.objects.iter().filter(|it| {
        it.kind == ObjectKind::Trigger
            && last.table_named(&target(&it.sql)).is_some_and(|it| it.id == table)
            && only_keeps_up(it, last, later)
    });
    let template = |Object { name, sql, .. }: &Object| {
        let triggers = vec![StoredTrigger { name: name.clone(), table, template: sql.clone() }];
        let mut storage = Storage { triggers, ..Storage::default() };
        mark_triggers(&mut storage, last, &[writer]).ok().and(storage.triggers.pop())
    };
    triggers.filter_map(template).collect()
}

/// Whether it refuses nothing, and writes only virtual tables that the later schemas have just as it had.
fn only_keeps_up(declared: &Object, last: &Schema, later: [&Schema; 2]) -> bool {
    let mut used = last.objects.iter().filter(|it| mentions(&declared.sql, &it.name));
    written_by(&declared.sql).iter().all(|(table, _)| VirtualTable::named(last, table).is_some())
        && !mentions(&declared.sql, "RAISE")
        && used.all(|object| match object.kind {
            ObjectKind::View => false,
            ObjectKind::VirtualTable => later.iter().all(|it| it.objects.contains(object)),
            _ => true,
        })
}
