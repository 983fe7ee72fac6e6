//! The schema text that one version is given for a storage, and how its statements must change.

use super::search::Search;
use super::trigger_views::TriggerViews;
use crate::departures::has;
use crate::names::{HIDDEN, Names};
use crate::passing;
use crate::sql::writes::{TableMapping, TableMappings};
use crate::storage::{Storage, StoredTable, StoredTrigger};
use crate::text::Entry;
use tidewater_model::ColumnId;
use tidewater_model::planted::planted;
use tidewater_model::schema::{Object, ObjectKind, Schema};
use tidewater_sqlite::clients::NEWER_KEY;

/// How the tables of `client` differ from the stored ones. A `REPLACE` keeps the columns that its
/// `author` doesn't know: the client, or for a trigger the version that declared that.
fn differences(
    storage: &Storage,
    names: &Names,
    client: &Schema,
    author: &Schema,
) -> TableMappings {
    let mut differences = TableMappings::default();
    for table in &storage.tables {
        let Some(written) = author.table(table.id) else { continue };
        let known = client.table(table.id);
        let name = |column: ColumnId| names.column(table.id, column);
        let is_written = |column: ColumnId| written.columns.iter().any(|c| c.id == column);
        let in_stored_order = table.columns.iter().map(|c| c.id).filter(|id| is_written(*id));
        let ordinary = || table.columns.iter().filter(|column| column.generated.is_none());
        let mut difference = TableMapping {
            reordered: !in_stored_order.eq(written.columns.iter().map(|column| column.id)),
            converted: (ordinary().filter(|column| column.retyped))
                .map(|column| (name(column.id), table.affinity(column, known)))
                .collect(),
            forgotten: (table.converted())
                .map(|column| (name(column.id), name(passing::written(column.id))))
                .collect(),
            kept: (ordinary().filter(|column| !is_written(column.id)))
                .filter(|column| passing::written_for(column.id).is_none())
                .filter(|_| !planted("replace-forgets-hidden"))
                .map(|column| name(column.id))
                .collect(),
            unseen: (ordinary().filter(|column| is_written(column.id)))
                .filter(|column| !has(client, (table.id, column.id)))
                .map(|column| name(column.id))
                .collect(),
            ..TableMapping::default()
        };
        difference.replaces = !(difference.kept.is_empty() && difference.unseen.is_empty())
            && table.says(&["ON", "CONFLICT", "REPLACE"]);
        if difference.matters() {
            difference.columns = written.columns.iter().map(|column| name(column.id)).collect();
            let insertable = written.columns.iter().filter(|column| column.generated.is_none());
            difference.insertable = insertable.map(|column| name(column.id)).collect();
            differences.add(&names.table(table.id), difference);
        }
    }
    differences
}

/// The [`differences`] for the client's own statements, and for those of its views' triggers.
pub fn client_differences(
    storage: &Storage,
    names: &Names,
    newest: &Schema,
    client: &Schema,
) -> TableMappings {
    let mut differences = differences(storage, names, client, client);
    for search in Search::all(newest, client).iter().filter(|it| !it.is_contentless()) {
        let looked_up = search.hidden();
        if !looked_up.is_empty() {
            differences.add(search.name(), TableMapping { looked_up, ..TableMapping::default() });
        }
    }
    differences
}

/// The schema text through which `client` sees the storage of `newest`.
pub fn entries(storage: &Storage, newest: &Schema, client: &Schema) -> Vec<Entry> {
    let (names, is_newest) = (Names::of(client), std::ptr::eq(newest, client));
    let newest_names = if is_newest { &names } else { &Names::of(newest) };
    let agree = |table, column| names.agree_on(newest_names, (table, column));
    let is_named_alike = |table: &StoredTable| {
        let mut clauses = table.columns.iter().flat_map(|it| &it.clauses).chain(&table.constraints);
        agree(table.id, None)
            && table.columns.iter().all(|column| agree(table.id, Some(column.id)))
            && clauses.all(|clause| names.agree_in(newest_names, &clause.template))
    };
    let entry = |kind, name: &str, table_name: &str, sql: String, table| Entry {
        kind,
        name: name.to_owned(),
        table_name: table_name.to_owned(),
        sql,
        table,
        columns: Vec::new(),
    };
    let mut entries = Vec::new();
    for table in &storage.tables {
        let declared = newest.table(table.id).filter(|_| table.as_declared);
        let sql = match declared {
            Some(declared) if is_newest || is_named_alike(table) => declared.sql.clone(),
            _ => names.render(&table.template(client.table(table.id))),
        };
        let name = names.table(table.id);
        let columns = table.columns.iter().map(|c| (c.id, names.column(table.id, c.id))).collect();
        entries.push(Entry { columns, ..entry("table", &name, &name, sql, Some(table.id)) });
        let trigger = format!("{HIDDEN}t{}_counters", table.id);
        if let Some(sql) = table.counting_trigger(&trigger, &names) {
            entries.push(entry("trigger", &trigger, &name, sql, None));
        }
        for event in ["INSERT", "UPDATE"] {
            let trigger = format!("{HIDDEN}t{}_strict_{event}", table.id);
            let known = client.table(table.id);
            let sql = known.and_then(|known| {
                table.strict_trigger(&trigger, event, known, newest.table(table.id))
            });
            entries.extend(sql.map(|sql| entry("trigger", &trigger, &name, sql, None)));
        }
    }
    let declared = newest.objects.iter().filter(|object| object.kind == ObjectKind::Index);
    let mut declared = declared.map(|object| &object.sql);
    for index in &storage.indexes {
        let is_alike = || agree(index.table, None) && names.agree_in(newest_names, &index.template);
        let same = declared.next().filter(|_| is_newest || is_alike());
        let same = same.filter(|_| !index.template.ends_with(NEWER_KEY));
        let sql = same.cloned().unwrap_or_else(|| index.sql(&names));
        entries.push(entry("index", &index.name, &names.table(index.table), sql, None));
    }
    let searches = Search::all(newest, client);
    entries.extend(searches.iter().flat_map(|search| search.entries(&names)));
    let views = views(client);
    if !views.is_empty() {
        let differences = client_differences(storage, &names, newest, client);
        for (object, view) in views {
            let kind = if object.kind == ObjectKind::View { "view" } else { "trigger" };
            let sql = differences.rewrite(&object.sql).into_owned();
            entries.push(entry(kind, &object.name, &view, sql, None));
        }
    }
    if !storage.triggers.is_empty() {
        let renderer = TriggerRenderer::new(storage, newest, client);
        let mut behind = TriggerViews::new(storage, newest, client)
            .unwrap_or_else(|_| TriggerViews::refusing(storage, newest));
        for Object { kind, name, sql } in behind.objects {
            entries.push(match kind {
                ObjectKind::View => entry("view", &name, &name, renderer.render(sql), None),
                _ => entry("trigger", &name, &crate::sql::target(&sql), renderer.render(sql), None),
            });
        }
        for mut trigger in storage.triggers.iter().cloned() {
            trigger.template = behind.triggers.remove(&trigger.name).unwrap_or(trigger.template);
            entries.push(trigger_entry(&trigger, &renderer));
        }
    }
    entries
}

/// Puts the triggers that one version wrote in a client's names.
pub struct TriggerRenderer<'a> {
    names: Names,
    differences: TableMappings,
    searches: Vec<Search<'a>>,
}

impl<'a> TriggerRenderer<'a> {
    pub fn new(storage: &Storage, author: &'a Schema, client: &Schema) -> Self {
        let names = Names::of(client);
        let differences = differences(storage, &names, client, author);
        Self { names, differences, searches: Search::all(author, client) }
    }

    fn render(&self, template: String) -> String {
        let template = self.searches.iter().fold(template, |it, search| search.rename_in(it));
        self.differences.rewrite(&self.names.render(&template)).into_owned()
    }
}

pub fn trigger_entry(trigger: &StoredTrigger, renderer: &TriggerRenderer) -> Entry {
    Entry {
        kind: "trigger",
        name: trigger.name.clone(),
        table_name: renderer.names.table(trigger.table),
        sql: renderer.render(trigger.template.clone()),
        table: None,
        columns: Vec::new(),
    }
}

/// The client's views and their triggers, each with its view's name.
fn views(client: &Schema) -> Vec<(&Object, String)> {
    let mut found = Vec::new();
    for object in &client.objects {
        match object.kind {
            ObjectKind::View => found.push((object, object.name.clone())),
            ObjectKind::Trigger => {
                let target = crate::sql::target(&object.sql);
                found.extend(client.table_named(&target).is_none().then_some((object, target)));
            }
            _ => {}
        }
    }
    found
}
