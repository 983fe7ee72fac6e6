//! Refuses to put a copy in the place of a table or column that a live version still writes. Its
//! clients would go on writing to the original, where newer ones never look.
//!
//! A rebuild is no such thing, as the copy becomes the original. Nor is a copy that triggers keep up.

use super::Mistake;
use super::script::ScriptEvent;
use crate::sql::insert::Insert;
use crate::sql::{Tokens, mentions, target};
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Column, ObjectKind, Schema, Table};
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
    earlier: &'a [Arc<AppVersion>],
    events: &'a [ScriptEvent],
}

pub fn check(
    earlier: &[Arc<AppVersion>],
    oldest_live: Version,
    events: &[ScriptEvent],
) -> Result<(), Mistake> {
    let Some((previous, last)) = earlier.last().zip(events.last()) else { return Ok(()) };
    let (previous, newest, history) = (&previous.schema, &*last.after, History { earlier, events });
    let refuse = |version: Version, name: &str, advice: &str| {
        Err(Mistake::new(format!(
            "version {version} is live and would go on writing to the old {name}, which newer \
             clients don't see in its copy: {advice}, or publish with --retire-before {}",
            version.next()
        )))
    };
    for version in earlier[oldest_live.0 as usize - 1..].iter().rev() {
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
        for version in self.earlier {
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
    let tokens = Tokens::new(sql);
    let is_read = |from: usize| {
        let mut names = holders.iter().filter_map(|holder| match holder {
            Holder::Table(id) => Some(&schema.table(*id)?.name),
            Holder::Column(table, id) => {
                Some(&schema.table(*table)?.columns.iter().find(|it| it.id == *id)?.name)
            }
            Holder::Passing(name) => Some(name),
        });
        names.any(|name| (from..tokens.all().end).any(|at| tokens.names(at, name)))
    };
    let mut filled = Vec::new();
    if let Some((name, _)) = filled_table(&tokens).filter(|(_, source)| is_read(*source)) {
        filled.push(match (schema.table_named(&name), &holders[0]) {
            (Some(table), Holder::Table(_)) => Holder::Table(table.id),
            _ => Holder::Passing(name),
        });
    } else if let Some(set) = tokens.level(tokens.all()).find(|at| tokens.is(*at, "SET"))
        && let Holder::Column(table, _) = holders[0]
        && let Some(table) = schema.table(table).filter(|it| mentions(tokens.text(0..set), &it.name))
        // A value may also be chosen by the rows that the statement picks.
        && is_read(set)
    {
        let assignments = tokens.list(tokens.until(set + 1, |at| tokens.is(at, "WHERE")));
        let targets = assignments.iter().flat_map(|it| it.start..tokens.after(it.start));
        let columns = targets.filter_map(|at| named(table, &tokens.name(at)));
        filled.extend(columns.map(|column| Holder::Column(table.id, column.id)));
    }
    filled.retain(|holder| !holders.contains(holder));
    holders.extend(filled);
}

/// The table that an `INSERT … SELECT` or a `CREATE TABLE … AS` fills, and where its query starts.
fn filled_table(tokens: &Tokens) -> Option<(String, usize)> {
    let from = tokens.all().find(|at| tokens.is(*at, "FROM"))?;
    let is_table = tokens.is(0, "CREATE") && (1..3).any(|at| tokens.is(at, "TABLE"));
    let made = tokens.level(2..from).find(|at| is_table && tokens.is(at + 1, "AS"));
    match Insert::of(tokens) {
        Some(insert) if insert.source.start < from => Some((insert.table, insert.source.start)),
        Some(insert) => Some((insert.table, from)),
        None => made.map(|at| (tokens.name(at), at + 1)),
    }
}

fn named<'a>(table: &'a Table, name: &str) -> Option<&'a Column> {
    table.columns.iter().find(|column| column.name.eq_ignore_ascii_case(name))
}

/// Whether for each kind of write, a trigger on the old table names the heir.
fn is_followed(newest: &Schema, old: Option<&Table>, writes: &[&str], heir: &str) -> bool {
    let Some(old) = old else { return false };
    let passes_on = |sql: &str, write: &str| {
        let tokens = Tokens::new(sql);
        target(sql).eq_ignore_ascii_case(&old.name)
            && tokens.until(0, |at| tokens.is(at, "ON")).any(|at| tokens.is(at, write))
            && mentions(sql, heir)
    };
    let triggers = || newest.objects.iter().filter(|it| it.kind == ObjectKind::Trigger);
    writes.iter().all(|write| triggers().any(|it| passes_on(&it.sql, write)))
}
