//! Refuses to put a copy in the place of a table or column that a live version still writes. Its
//! clients would go on writing to the original, where newer ones never look.
//!
//! A rebuild is no such thing, as the copy becomes the original.

use super::Mistake;
use super::script::ScriptEvent;
use crate::sql::{Tokens, copy, mentions, target};
use std::sync::Arc;
use tidewater_model::Version;
use tidewater_model::schema::{AppVersion, Column, ObjectKind, Schema, Table};

/// A statement that may have made the copy, with the schema whose names it has.
type Statement<'a> = (&'a str, &'a Schema);

pub fn check(
    earlier: &[Arc<AppVersion>],
    oldest_live: Version,
    events: &[ScriptEvent],
) -> Result<(), Mistake> {
    let Some((previous, last)) = earlier.last().zip(events.last()) else { return Ok(()) };
    let (previous, newest) = (&previous.schema, &*last.after);
    let live = &earlier[oldest_live.0 as usize - 1..];
    let was_run = |is_copy: &dyn Fn(Statement) -> bool| {
        let mut here = events.iter().filter(|event| event.uses_rows());
        here.any(|event| is_copy((&event.sql, &event.after)))
            || earlier.iter().any(|version| {
                let tokens = Tokens::new(&version.sql);
                tokens
                    .statements()
                    .into_iter()
                    .any(|it| is_copy((tokens.text(it), &version.schema)))
            })
    };
    let refuse = |version: Version, name: &str, advice: &str| {
        Err(Mistake::new(format!(
            "version {version} is live and would go on writing to the old {name}, which newer \
             clients don't see in its copy: {advice}, or publish with --retire-before {}",
            version.next()
        )))
    };
    for version in live.iter().rev() {
        for old in version.schema.tables.iter().filter(|table| !table.shadow) {
            let heir = newest.table_named(&old.name).filter(|heir| {
                heir.id != old.id
                    && previous.table_named(&old.name).is_none_or(|it| it.id != heir.id)
            });
            if let Some(heir) = heir
                && !is_followed(newest, old, &heir.name)
                && was_run(&|statement| copies_table(statement, old, heir))
            {
                let advice = "make the copy and drop the old table in one file, and keep a backup \
                              with CREATE TABLE … AS";
                return refuse(version.version, &old.name, advice);
            }
            let Some(table) = newest.table(old.id) else { continue };
            for column in &old.columns {
                let had_name = |heir: &Column| {
                    let before = previous.table(old.id).and_then(|it| named(it, &column.name));
                    before.is_some_and(|it| it.id == heir.id)
                };
                let heir = named(table, &column.name).filter(|heir| {
                    old.columns.iter().all(|known| known.id != heir.id) && !had_name(heir)
                });
                if let Some(heir) = heir
                    && was_run(&|statement| copies_column(statement, old, [column, heir]))
                {
                    let name = format!("{}.{}", old.name, column.name);
                    let advice = "change the column in place, with ALTER COLUMN and UPDATE";
                    return refuse(version.version, &name, advice);
                }
            }
        }
    }
    Ok(())
}

fn named<'a>(table: &'a Table, name: &str) -> Option<&'a Column> {
    table.columns.iter().find(|column| column.name.eq_ignore_ascii_case(name))
}

/// Whether a trigger passes the old table's writes on.
fn is_followed(newest: &Schema, old: &Table, heir: &str) -> bool {
    let triggers = || newest.objects.iter().filter(|it| it.kind == ObjectKind::Trigger);
    newest.table(old.id).is_some_and(|kept| {
        triggers()
            .any(|it| target(&it.sql).eq_ignore_ascii_case(&kept.name) && mentions(&it.sql, heir))
    })
}

fn copies_table((sql, schema): Statement, old: &Table, heir: &Table) -> bool {
    let Some((from, to)) = schema.table(old.id).zip(schema.table(heir.id)) else { return false };
    let tokens = Tokens::new(sql);
    // In a published file, this is still one statement.
    let is_made_as = tokens.is(0, "CREATE")
        && (2..6).any(|at| tokens.names(at, &to.name) && tokens.is(at + 1, "AS"))
        && mentions(sql, &from.name);
    is_made_as || copy::target(sql, &from.name).is_some_and(|it| it.eq_ignore_ascii_case(&to.name))
}

fn copies_column((sql, schema): Statement, table: &Table, columns: [&Column; 2]) -> bool {
    let Some(table) = schema.table(table.id) else { return false };
    let [Some(from), Some(to)] = columns.map(|of| table.columns.iter().find(|it| it.id == of.id))
    else {
        return false;
    };
    let tokens = Tokens::new(sql);
    let Some(set) = tokens.level(tokens.all()).find(|at| tokens.is(*at, "SET")) else {
        return false;
    };
    let assignments = tokens.list(tokens.until(set + 1, |at| tokens.is(at, "WHERE")));
    let assigns = |start: usize| (start..tokens.after(start)).any(|at| tokens.names(at, &to.name));
    // A value may also be chosen by the rows that the statement picks.
    mentions(tokens.text(0..set), &table.name)
        && assignments.iter().any(|it| assigns(it.start))
        && mentions(tokens.text(set..tokens.all().end), &from.name)
}
