//! Refuses to put a copy in the place of a table or column that a live version still writes. Its
//! clients would go on writing to the original, where newer ones never look.
//!
//! A rebuild is no such thing, as the copy becomes the original. Nor is a copy that triggers keep up.

use super::Mistake;
use super::script::ScriptEvent;
use crate::App;
use crate::copies::{Filled, is_followed, named};
use crate::sql::{Tokens, mentions};
use tidewater_model::schema::{Column, Schema};
use tidewater_model::{ColumnId, TableId, Version};

/// What values may be copied into.
#[derive(Clone, PartialEq)]
enum Holder {
    Table(TableId),
    Column(TableId, ColumnId),
    /// A table that no schema has, by its name.
    Passing(String),
}

/// The statements that may have made a copy.
struct History<'a> {
    earlier: &'a App,
    events: &'a [ScriptEvent],
}

pub fn check(earlier: &App, oldest_live: Version, events: &[ScriptEvent]) -> Result<(), Mistake> {
    let previous = earlier.version(earlier.newest());
    let Some((previous, last)) = previous.zip(events.last()) else { return Ok(()) };
    let (previous, newest, history) = (&previous.schema, &*last.after, History { earlier, events });
    let refuse = |version: Version, name: &str, advice: &str| {
        Err(Mistake::new(format!(
            "version {version} is live and would go on writing to the old {name}, which newer \
             clients don't see in its copy: {advice}, or publish with --retire-before {}",
            version.next()
        )))
    };
    for version in earlier.between(oldest_live, earlier.newest()).rev() {
        for old in version.schema.tables.iter().filter(|table| !table.shadow) {
            let kept = newest.table(old.id);
            if let Some(heir) = newest.table_named(&old.name).filter(|heir| heir.id != old.id) {
                let had_name = previous.table_named(&old.name).is_some_and(|it| it.id == heir.id);
                let pair = [old.id, heir.id].map(Holder::Table);
                if history.puts_in_place(pair, &heir.name, had_name)
                    && !is_followed(newest, kept, &["INSERT", "UPDATE", "DELETE"], &heir.name)
                {
                    let advice = "drop the old table and each copy between in the same file, or pass \
                                  on its inserts, updates and deletes with triggers";
                    return refuse(version.version, &old.name, advice);
                }
            }
            let Some(table) = kept else { continue };
            let is_new = |heir: &&Column| old.columns.iter().all(|known| known.id != heir.id);
            for heir in table.columns.iter().filter(is_new) {
                let Some(column) = named(old, &heir.name) else { continue };
                let before = previous.table(old.id).and_then(|it| named(it, &heir.name));
                let pair = [column.id, heir.id].map(|id| Holder::Column(old.id, id));
                if history.puts_in_place(
                    pair,
                    &heir.name,
                    before.is_some_and(|it| it.id == heir.id),
                ) && !is_followed(newest, kept, &["INSERT", "UPDATE"], &heir.name)
                {
                    let advice = "change the column in place with ALTER COLUMN, or pass on its \
                                  inserts and updates with triggers";
                    return refuse(
                        version.version,
                        &format!("{}.{}", old.name, column.name),
                        advice,
                    );
                }
            }
        }
    }
    Ok(())
}

impl History<'_> {
    /// Whether it is this file that leaves `heir` with both the values and the name of `old`.
    fn puts_in_place(&self, [old, heir]: [Holder; 2], name: &str, had_name: bool) -> bool {
        let here = || self.events.iter().filter(|event| event.uses_rows());
        if had_name && !here().any(|event| mentions(&event.sql, name)) {
            return false;
        }
        let mut holders = vec![old];
        for version in self.earlier.between(self.earlier.first(), self.earlier.newest()) {
            let tokens = Tokens::new(&version.sql);
            for statement in tokens.statements() {
                spread(&mut holders, tokens.text(statement), &version.schema);
            }
            holders.retain(|holder| !matches!(holder, Holder::Passing(_)));
        }
        let was_in_place = had_name && holders.contains(&heir);
        here().for_each(|event| spread(&mut holders, &event.sql, &event.after));
        holders.contains(&heir) && !was_in_place
    }
}

/// Adds what a statement fills from any of the `holders`. The first is the original.
fn spread(holders: &mut Vec<Holder>, sql: &str, schema: &Schema) {
    let names = Vec::from_iter(holders.iter().filter_map(|holder| match holder {
        Holder::Table(id) => Some(schema.table(*id)?.name.as_str()),
        Holder::Column(table, id) => {
            Some(&schema.table(*table)?.columns.iter().find(|it| it.id == *id)?.name)
        }
        Holder::Passing(name) => Some(name),
    }));
    let of_column =
        if let Holder::Column(table, _) = holders[0] { schema.table(table) } else { None };
    let mut filled = match (Filled::by(sql, &names, of_column.map(|it| &*it.name)), of_column) {
        (Some(Filled::Table(name)), _) => vec![match (schema.table_named(&name), &holders[0]) {
            (Some(table), Holder::Table(_)) => Holder::Table(table.id),
            _ => Holder::Passing(name),
        }],
        (Some(Filled::Columns(names)), Some(table)) => {
            let columns = names.iter().filter_map(|name| named(table, name));
            columns.map(|column| Holder::Column(table.id, column.id)).collect()
        }
        _ => Vec::new(),
    };
    filled.retain(|holder| !holders.contains(holder));
    holders.extend(filled);
}
