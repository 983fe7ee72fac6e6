//! A table that takes a dropped one's name must not inherit what SQLite would have dropped with that.

use super::Mistake;
use super::script::ScriptEvent;
use crate::App;
use crate::plan::{Action, PlanStep};
use crate::sql::insert::Insert;
use crate::sql::{Tokens, mentions};
use crate::storage::{Storage, TreeKey};
use std::sync::Arc;
use tidewater_model::Version;
use tidewater_model::schema::{AppVersion, Schema, Table};

/// `DROP TABLE` leaves children in place, where SQLite deletes them or fails. For each parent that an
/// earlier file dropped and this one makes again, these steps test that none is left.
pub fn orphan_tests(earlier: &App, events: &[ScriptEvent]) -> Result<Vec<PlanStep>, Mistake> {
    let (mut steps, Some(last)) = (Vec::new(), events.last()) else { return Ok(Vec::new()) };
    for (parent, children, [_, dropping]) in made_again(earlier, earlier.newest(), &last.after) {
        let made = events.iter().find(|event| event.after.table_named(&parent.name).is_some());
        let line = made.unwrap_or(last).line;
        let is_written = |table: &Table| {
            events.iter().any(|event| event.uses_rows() && mentions(&event.sql, &table.name))
        };
        let was_tended = |table: &Table| {
            let tokens = Tokens::new(&dropping.sql);
            tokens
                .all()
                .any(|at| tokens.follows(at, &["FROM", "UPDATE"]) && tokens.names(at, &table.name))
        };
        let is_tended =
            |child: &Table| [child, parent].into_iter().any(|it| is_written(it) || was_tended(it));
        if let Some(child) = children.iter().find(|child| !is_tended(child)) {
            let cause = format!(
                "rows of {0} may still refer to the {1} that was dropped, and would belong to the new \
                 one's rows: DELETE or UPDATE those of {0} in this file",
                child.name, parent.name
            );
            return Err(Mistake { line: Some(line), cause });
        }
        // No key refers to the empty name, so this count is zero.
        let (id, none, parent) = (u32::MAX, Some(String::new()), parent.name.clone());
        let actions =
            [Action::CountOrphans { id, parent: none }, Action::CompareOrphans { id, parent }];
        steps.extend(actions.map(|action| PlanStep { line, action }));
    }
    Ok(steps)
}

/// The tables of `schema` that are new since `previous` and already have children, each with those.
fn adopting<'a>(
    previous: &Schema,
    schema: &'a Schema,
) -> impl Iterator<Item = (&'a Table, Vec<&'a Table>)> {
    let new = schema.tables.iter().filter(|it| previous.table_named(&it.name).is_none());
    new.filter_map(|parent| {
        let is_child = |child: &&Table| {
            previous.table(child.id).is_some_and(|it| refers(it, parent)) && refers(child, parent)
        };
        let children = Vec::from_iter(schema.tables.iter().filter(is_child));
        (!children.is_empty()).then_some((parent, children))
    })
}

/// A table, its children, and the versions before and after its forerunner was dropped.
type MadeAgain<'a> = (&'a Table, Vec<&'a Table>, [Arc<AppVersion>; 2]);

/// Those of the adopting tables that a version up to `last` dropped.
pub fn made_again<'a>(app: &App, last: Version, schema: &'a Schema) -> Vec<MadeAgain<'a>> {
    let Some(previous) = app.version(last) else { return Vec::new() };
    let dropped = |(parent, children): (&'a Table, _)| {
        let mut earlier = app.between(Version(1), last);
        let had = earlier.rfind(|it| it.schema.table_named(&parent.name).is_some())?;
        // With foreign keys off, SQLite leaves them too.
        let dropping = app.version(had.version.next())?;
        (!turns_keys_off(&dropping.sql)).then_some((parent, children, [had, dropping]))
    };
    adopting(&previous.schema, schema).filter_map(dropped).collect()
}

fn refers(child: &Table, parent: &Table) -> bool {
    let tokens = Tokens::new(&child.sql);
    tokens.all().any(|at| tokens.follows(at, &["REFERENCES"]) && tokens.names(at, &parent.name))
}

pub fn turns_keys_off(sql: &str) -> bool {
    let tokens = Tokens::new(sql);
    let is_off = |at| ["off", "0", "false", "no"].iter().any(|word| tokens.names(at, word));
    tokens.all().any(|at| tokens.names(at, "foreign_keys") && is_off(at + 2))
}

/// SQLite keeps an `AUTOINCREMENT` counter by name, so two tables that have one name in two live
/// versions share theirs. A file may count on the ids that SQLite would give, so it can't have any.
pub fn check_counters(storage: &Storage, events: &[ScriptEvent]) -> Result<(), Mistake> {
    let shares = |event: &ScriptEvent| {
        let tokens = Tokens::new(&event.sql);
        let insert = Insert::of(&tokens)?;
        let table = event.after.table_named(&insert.table)?;
        let stored = storage.table(table.id)?;
        let mut others = storage.tables.iter().filter(|other| other.id != table.id);
        others.find(|other| other.counters.iter().any(|name| stored.counters.contains(name)))?;
        let key = table.columns.iter().find(|it| stored.key == TreeKey::RowidAlias(it.id))?;
        let is_listed =
            |list: Vec<String>| list.iter().any(|it| it.eq_ignore_ascii_case(&key.name));
        let gives_ids = insert.columns(&tokens).is_none_or(is_listed)
            && !insert.source.clone().any(|at| tokens.is_any(at, &["NULL", "DEFAULT"]));
        (!gives_ids).then(|| Mistake {
            line: Some(event.line),
            cause: format!(
                "{0} shares its AUTOINCREMENT counter with a table that has one of its names in a live \
                 version, so these rows would get other ids than in SQLite: give each its {1}, or \
                 retire those versions with --retire-before",
                table.name, key.name
            ),
        })
    };
    events.iter().filter(|event| event.uses_rows()).find_map(shares).map_or(Ok(()), Err)
}
