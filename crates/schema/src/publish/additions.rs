//! Most releases only add things that older versions can't see. Trying a version takes a lens and a
//! parse of its whole schema, so those aren't tried again.

use super::script::{ScriptEvent, ScriptEventKind};
use crate::App;
use crate::plan::Plan;
use crate::sql::{Tokens, mentioned};
use crate::storage::Storage;
use std::collections::HashSet;
use tidewater_model::schema::{ObjectKind, Schema};
use tidewater_model::{TableId, Version};

/// Whether the older live versions are as sure to work as they were. That is so if the newest only
/// adds tables, columns and indexes, none of which a view, trigger or virtual table may reach.
pub fn spares_older_versions(app: &App, storage: &Storage, events: &[ScriptEvent]) -> bool {
    let Some(previous) = app.version(Version(app.newest().0 - 1)) else { return false };
    if !events.iter().all(only_adds) {
        return false;
    }
    let Ok(had) = Plan::storage_of(&previous) else { return false };
    let is_same = |id: &TableId| had.table(*id) == storage.table(*id);
    let tables = had.tables.iter().chain(&storage.tables).map(|table| table.id);
    let indexes = Vec::from_iter(storage.indexes.iter().filter(|it| !had.indexes.contains(it)));
    let changed = tables.filter(|id| !is_same(id)).chain(indexes.iter().map(|index| index.table));
    let changed = Vec::from_iter(changed);

    let live = Vec::from_iter(app.between(app.oldest_live(), app.newest()));
    let objects = live.iter().flat_map(|it| &it.schema.objects);
    let code: HashSet<_> =
        objects.filter(|it| it.kind != ObjectKind::Index).map(|it| &it.sql).collect();
    let words = mentioned(code);
    let is_apart = |schema: &Schema| {
        let mut names = changed.iter().filter_map(|id| schema.table(*id)).map(|it| &it.name);
        !names.any(|name| words.contains(&name.to_ascii_lowercase()))
    };
    // Every version has an index under its one name.
    let has_no_clash = |schema: &Schema| {
        let tables = schema.tables.iter().map(|it| &it.name);
        let mut names = tables.chain(schema.objects.iter().map(|it| &it.name));
        !names.any(|name| indexes.iter().any(|index| index.name.eq_ignore_ascii_case(name)))
    };
    had.triggers == storage.triggers
        && live.iter().all(|it| is_apart(&it.schema))
        && live.iter().rev().skip(1).all(|it| has_no_clash(&it.schema))
}

/// Whether a migration uses no rows and only adds tables, columns and indexes.
pub fn moves_nothing(events: &[ScriptEvent]) -> bool {
    events.iter().all(|it| !it.uses_rows() && only_adds(it))
}

fn only_adds(event: &ScriptEvent) -> bool {
    if !matches!(event.kind, ScriptEventKind::Shape { .. }) {
        return event.uses_rows();
    }
    let (tokens, mut at) = (Tokens::new(&event.sql), 0);
    if tokens.eat(&mut at, &["ALTER", "TABLE"]) {
        tokens.eat_name(&mut at);
        return tokens.is(at, "ADD");
    }
    tokens.is(0, "CREATE") && tokens.is_any(1, &["TABLE", "INDEX", "UNIQUE"])
}

#[test]
fn only_additions_that_nothing_reaches_spare_older_versions() {
    use super::{Migration, compile};
    let next = |app: &App, sql: &str| {
        compile(app, &Migration { sql: sql.into(), ..Migration::default() }).expect(sql)
    };
    let first = "CREATE TABLE plain (a); CREATE TABLE seen (a); CREATE TABLE log (a); CREATE TABLE gone (a);
        CREATE VIEW v (a) AS SELECT * FROM seen;
        CREATE TRIGGER t INSTEAD OF INSERT ON v BEGIN INSERT INTO log VALUES (1); END";
    let app = next(&next(&App::default(), first).app, "DROP TABLE gone").app;
    for (sql, spares) in [
        ("ALTER TABLE plain ADD b; UPDATE plain SET b = a; CREATE INDEX i ON plain (b)", true),
        ("CREATE TABLE more (a)", true),
        ("ALTER TABLE seen ADD b", false),
        ("ALTER TABLE log ADD b", false),
        ("CREATE INDEX gone ON plain (a)", false),
        ("ALTER TABLE plain RENAME a TO b", false),
        ("CREATE VIEW w AS SELECT 1", false),
        ("DROP TABLE plain", false),
    ] {
        let it = next(&app, sql);
        assert_eq!(spares_older_versions(&it.app, &it.storage, &it.events), spares, "{sql}");
    }
}
