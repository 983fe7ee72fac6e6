//! The rows of a table that takes a dropped one's name are not that table's rows, whatever their keys,
//! unless those keys come from a copy of it. They must not adopt its children, which SQLite would have
//! deleted or failed on.

use super::Mistake;
use super::inheritance::made_again;
use super::script::{ScriptEvent, ScriptEventKind, scratch};
use super::transactions::{Tests, comeback, dropped_at};
use crate::App;
use crate::copies::{self, named};
use crate::plan::{Action, PlanStep};
use crate::sql::copy::{CopyStatement, Source};
use crate::sql::insert::Insert;
use crate::sql::{Tokens, mentions, quote};
use std::collections::HashMap;
use tidewater_model::ColumnId;
use tidewater_model::schema::{Schema, Table};

/// A table that takes the name of one that was dropped.
struct Heir<'a> {
    table: &'a Table,
    dropped: Table,
    /// The event that drops that, unless an earlier file did.
    drop: Option<usize>,
}

/// An insert into an heir, with the copies of the dropped table that it reads.
struct Fill {
    at: usize,
    copies: Vec<Holder>,
}

/// A table, with its name for each of the heir's columns that it has the dropped table's values of.
struct Holder {
    name: String,
    columns: HashMap<ColumnId, String>,
}

/// One of a child's foreign keys to an heir.
struct Reference {
    /// The child's columns, each with the one that it refers to.
    columns: Vec<(ColumnId, ColumnId)>,
    on_delete: String,
}

pub fn add_tests(
    earlier: &App,
    first: &Schema,
    events: &[ScriptEvent],
    tests: &mut Tests,
) -> Result<(), Mistake> {
    let Some(last) = events.last() else { return Ok(()) };
    for heir in heirs(earlier, first, events) {
        let fills = heir.fills(earlier, events);
        let Some(fill) = fills.first() else { continue };
        let schema = &events[fill.at.max(heir.drop.unwrap_or_default())].after;
        let is_left = |child: &&Table| {
            last.after.table(child.id).is_some_and(|it| mentions(&it.sql, "REFERENCES"))
                && first.table(child.id).is_some()
                && mentions(&child.sql, &heir.table.name)
        };
        for child in schema.tables.iter().filter(is_left) {
            for reference in references(schema, child, heir.table)? {
                if let Some((at, step)) = heir.test(events, &fills, child, &reference) {
                    tests.entry(at).or_default().push(step);
                }
            }
        }
    }
    Ok(())
}

fn heirs<'a>(earlier: &App, first: &'a Schema, events: &'a [ScriptEvent]) -> Vec<Heir<'a>> {
    let last = events.last().map_or(first, |event| &event.after);
    let made = made_again(earlier, earlier.newest(), last).into_iter();
    let of_earlier_files = made.filter_map(|(table, _, [had, _])| {
        let dropped = had.schema.table_named(&table.name)?.clone();
        Some(Heir { table, dropped, drop: None })
    });
    let of_this_file = (0..events.len()).filter(|at| events[*at].foreign_keys).filter_map(|drop| {
        let dropped = dropped_at(first, events, drop)?;
        let (end, name) = comeback(events, drop, dropped)?;
        let table = events[end - 1].after.table_named(&name).filter(|it| it.id != dropped.id)?;
        Some(Heir { table, dropped: dropped.clone(), drop: Some(drop) })
    });
    of_earlier_files.chain(of_this_file).filter(|it| first.table(it.table.id).is_none()).collect()
}

impl Heir<'_> {
    fn fills(&self, earlier: &App, events: &[ScriptEvent]) -> Vec<Fill> {
        let (mut holders, mut fills) = (Vec::new(), Vec::new());
        for version in earlier.between(earlier.first(), earlier.newest()) {
            copies::follow_file(&mut holders, &version.sql);
            let original = version.schema.table(self.dropped.id);
            holders.extend(original.map(|table| (table.name.clone(), None)));
        }
        for (at, event) in events.iter().enumerate() {
            let insert = Insert::of(&Tokens::new(&event.sql)).filter(|_| event.uses_rows());
            let into = insert.and_then(|it| event.after.table_named(&it.table));
            if let Some(into) = into.filter(|it| it.id == self.table.id) {
                let copies = holders.iter().map(|(name, _)| self.holder(event, name, into));
                fills.push(Fill { at, copies: copies.collect() });
            } else {
                copies::follow(&mut holders, &event.sql);
            }
        }
        fills
    }

    /// What an insert takes from the table `name`. A column holds a key under that key's own name.
    fn holder(&self, insert: &ScriptEvent, name: &str, into: &Table) -> Holder {
        // No schema has a temporary table.
        let temporary = Table { name: name.into(), ..self.dropped.clone() };
        let from = insert.after.table_named(name).unwrap_or(&temporary);
        let held = |(id, source): (ColumnId, Source)| {
            let (Source::Plain(source) | Source::Cast(source, _)) = source else { return None };
            let source = column_name(from, source)?;
            let was = named(&self.dropped, source)?.id;
            let is_same = named(into, source).is_some_and(|it| it.id == id)
                || (into.primary_key == [id] && self.dropped.primary_key == [was]);
            is_same.then(|| (id, source.to_owned()))
        };
        let sources = CopyStatement::read(&insert.sql, from, into).sources;
        Holder { name: name.into(), columns: sources.into_iter().filter_map(held).collect() }
    }

    /// The step that fails the upgrade if the first rows that are new could adopt a child, with the event
    /// that it comes before.
    fn test(
        &self,
        events: &[ScriptEvent],
        fills: &[Fill],
        child: &Table,
        reference: &Reference,
    ) -> Option<(usize, PlanStep)> {
        let seed = fills.iter().find(|fill| fill.copy_of(reference).is_none())?.at;
        let at = seed.max(self.drop.unwrap_or_default());
        let defers =
            matches!(events[seed].kind, ScriptEventKind::Rows { settings, .. } if settings.defers);
        // SQLite lets new rows mend a deferred key that has no action. Nor has `RESTRICT` one while the
        // pragma defers all keys.
        let may_wait = self.drop.is_some() && (defers || mentions(&child.sql, "DEFERRED"));
        let is_idle =
            reference.on_delete == "NO ACTION" || (defers && reference.on_delete == "RESTRICT");
        if (may_wait && is_idle) || events[at..].iter().any(|event| tends(event, child)) {
            return None;
        }
        let schema = &events[at].after;
        let (child, heir) = (schema.table(child.id)?, schema.table(self.table.id)?);
        let columns = heir.columns.iter().map(|it| (it.id, it.name.clone())).collect();
        let filled = Holder { name: heir.name.clone(), columns };
        // A child keeps a parent that has been copied back, or will be.
        let parents = fills.iter().filter_map(|fill| match fill.copy_of(reference)? {
            _ if fill.at < at => Some(&filled),
            copy => schema.table_named(&copy.name).map(|_| copy),
        });
        let select = reference.select_orphans(child, parents)?;
        let cause = format!(
            "FOREIGN KEY constraint failed: new rows of {0} would inherit the rows of {1} that refer \
             to the dropped {0}: delete or change those first",
            self.table.name, child.name
        );
        Some((at, PlanStep { line: events[seed].line, action: Action::Refuse { select, cause } }))
    }
}

impl Fill {
    fn copy_of(&self, reference: &Reference) -> Option<&Holder> {
        let holds =
            |it: &&Holder| reference.columns.iter().all(|(_, to)| it.columns.contains_key(to));
        self.copies.iter().find(holds)
    }
}

impl Reference {
    /// SQL for the rows of a child that need a parent, and find it in none of these.
    fn select_orphans<'a>(
        &self,
        child: &Table,
        parents: impl Iterator<Item = &'a Holder>,
    ) -> Option<String> {
        let all = |test: &dyn Fn(String, ColumnId) -> Option<String>| {
            let each =
                self.columns.iter().map(|(from, to)| test(quote(column_name(child, *from)?), *to));
            Some(each.collect::<Option<Vec<_>>>()?.join(" AND "))
        };
        let given = all(&|from, _| Some(format!("c.{from} NOTNULL")))?;
        let mut select = format!("SELECT 1 FROM {} AS c WHERE {given}", quote(&child.name));
        for Holder { name, columns } in parents {
            let same = all(&|from, to| Some(format!("p.{} = c.{from}", quote(columns.get(&to)?))))?;
            select += &format!(" AND NOT EXISTS (SELECT 1 FROM {} AS p WHERE {same})", quote(name));
        }
        Some(select)
    }
}

fn column_name(table: &Table, id: ColumnId) -> Option<&str> {
    table.columns.iter().find(|column| column.id == id).map(|column| &*column.name)
}

/// Whether a statement may delete, change or copy the rows of a child.
fn tends(event: &ScriptEvent, child: &Table) -> bool {
    let is_named = event.after.table(child.id).is_some_and(|it| mentions(&event.sql, &it.name));
    event.uses_rows() && is_named && ["FROM", "UPDATE"].iter().any(|it| mentions(&event.sql, it))
}

fn references(schema: &Schema, child: &Table, heir: &Table) -> rusqlite::Result<Vec<Reference>> {
    type Part = (u32, String, Option<String>, String);
    let select = "SELECT seq, \"from\", \"to\", on_delete FROM temp.pragma_foreign_key_list(?1)
                  WHERE \"table\" = ?2 COLLATE NOCASE ORDER BY id, seq";
    let parts: Vec<Part> = (scratch(schema)?.prepare(select)?)
        .query_map((&child.name, &heir.name), |row| row.try_into())?
        .collect::<Result<_, _>>()?;
    let pair = |(place, from, to, _): &Part| {
        let to = match to {
            Some(name) => named(heir, name)?.id,
            None => *heir.primary_key.get(*place as usize)?,
        };
        Some((named(child, from)?.id, to))
    };
    let reference = |parts: &[Part]| {
        let columns = parts.iter().map(pair).collect::<Option<_>>()?;
        Some(Reference { columns, on_delete: parts[0].3.clone() })
    };
    Ok(parts.chunk_by(|_, next| next.0 > 0).filter_map(reference).collect())
}
