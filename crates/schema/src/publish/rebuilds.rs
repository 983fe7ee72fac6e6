//! Finds the tables that a migration rebuilds by create, copy, drop and rename, and lets each
//! replacement inherit the ids of the table that it replaces.

use super::script::{Event, EventKind};
use super::storing::key_of;
use crate::describe::Ids;
use crate::plan::Merge;
use crate::sql::insert::Insert;
use crate::sql::{Edits, Tokens, commas, mentions, quote};
use crate::storage::Key;
use std::collections::HashMap;
use std::rc::Rc;
use tidewater_model::schema::{Column, Schema, Table};
use tidewater_model::{ColumnId, TableId};

/// Rewrites `events` so that ids last. A copy that only repeats every row is taken out, since a
/// change of storage does that anyway. For any other, the merge is returned by the event of its drop.
pub fn inherit_ids(first: &Schema, events: &mut [Event], ids: &mut Ids) -> HashMap<usize, Merge> {
    let mut merges = HashMap::new();
    for drop in 0..events.len() {
        let history = History { first, events };
        let Some(old) = history.dropped_at(drop).cloned() else { continue };
        let Some((copy, new)) = history.copy_of(old.id, drop) else { continue };
        let names: Vec<_> = (0..=drop).filter_map(|at| history.before(at).table(old.id)).collect();
        if !history.takes_name(new, drop, &names) {
            continue;
        }
        let is_alone = history.is_alone(copy, drop, new);
        let at_copy = |id| events[copy].after.table(id).expect("the copy names it");
        let read = Copy::read(&events[copy].sql, at_copy(old.id), at_copy(new));
        let new = events[drop].after.table(new).expect("it outlives the drop").clone();
        let mut inherited = read.inherited(&old, &new);
        let unchanged =
            read.plain.iter().filter(|(new, old)| inherited.get(new).is_some_and(|c| c.id == *old));
        let unchanged: Vec<_> = unchanged.map(|(_, old)| *old).collect();
        for event in &mut events[drop..] {
            if let Some(table) =
                Rc::make_mut(&mut event.after).tables.iter_mut().find(|table| table.id == new.id)
            {
                take_ids(table, old.id, &mut inherited, ids);
            }
        }
        let heir = events[drop].after.table(old.id).expect("just inherited");
        let repeats_rows = read.every_row && unchanged.len() == read.listed.len();
        if is_alone && repeats_rows && key_of(&old) == key_of(heir) {
            events[copy].kind = EventKind::Shape;
            continue;
        }
        let key = if old.primary_key.is_empty() && read.every_row { heir } else { &old };
        let is_kept = key.primary_key.iter().all(|column| unchanged.contains(column));
        let same_key = if is_kept { key.primary_key.clone() } else { Vec::new() };
        let unchanged = [unchanged, read.filled].concat();
        let with_rowids = read.with_rowids.filter(|_| is_alone);
        let same_rowids = with_rowids.is_some();
        if let Some(sql) = with_rowids {
            events[copy].sql = sql;
        }
        let columns =
            new.columns.iter().map(|column| (column.id, inherited[&column.id].id)).collect();
        merges.insert(
            drop,
            Merge { table: old.id, replacement: new.id, columns, unchanged, same_rowids, same_key },
        );
    }
    merges
}

fn take_ids(
    table: &mut Table,
    id: TableId,
    inherited: &mut HashMap<ColumnId, Column>,
    ids: &mut Ids,
) {
    table.id = id;
    for column in &mut table.columns {
        let fresh = || Column { id: ids.new_column(id), ..column.clone() };
        let source = inherited.entry(column.id).or_insert_with(fresh);
        (column.id, column.added_in) = (source.id, source.added_in);
        column.added_default = source.added_default.clone();
    }
    table.primary_key.iter_mut().for_each(|column| *column = inherited[column].id);
}

struct History<'a> {
    first: &'a Schema,
    events: &'a [Event],
}

impl History<'_> {
    fn before(&self, at: usize) -> &Schema {
        at.checked_sub(1).map_or(self.first, |last| &*self.events[last].after)
    }

    fn dropped_at(&self, at: usize) -> Option<&Table> {
        let after = &self.events[at].after;
        self.before(at).tables.iter().find(|table| !table.shadow && after.table(table.id).is_none())
    }

    /// The inserts before `drop` that fill a new table from `old`: the first into each table.
    fn copy_of(&self, old: TableId, drop: usize) -> Option<(usize, TableId)> {
        let mut copies = self.events[..drop].iter().enumerate().filter_map(|(at, event)| {
            let tokens = Tokens::new(&event.sql);
            let is_rows = matches!(event.kind, EventKind::Rows { .. });
            let insert = tokens
                .level(tokens.all())
                .find_map(|at| Insert::at(&tokens, at))
                .filter(|_| is_rows)?;
            let (old, new) = (event.after.table(old)?, event.after.table_named(&insert.table)?);
            let reads_old = tokens.all().any(|at| {
                tokens.follows(at, &["FROM", "JOIN", ",", "."]) && tokens.names(at, &old.name)
            });
            let is_new = self.first.table(new.id).is_none()
                && self.events[drop].after.table(new.id).is_some();
            (reads_old && is_new && !new.shadow).then_some((at, new.id))
        });
        let names: Vec<_> = (0..=drop).filter_map(|at| self.before(at).table(old)).collect();
        copies.clone().find(|(_, new)| self.is_named(*new, drop, &names)).or(copies.next_back())
    }

    fn is_named(&self, table: TableId, from: usize, like: &[&Table]) -> bool {
        let mut later = self.events[from..].iter().filter_map(|event| event.after.table(table));
        later.any(|table| like.iter().any(|old| old.name.eq_ignore_ascii_case(&table.name)))
    }

    /// Whether `table`, or a table that it is copied into in turn, takes a name that the old had.
    fn takes_name(&self, table: TableId, from: usize, like: &[&Table]) -> bool {
        let is_drop = |at: &usize| self.dropped_at(*at).is_some_and(|dropped| dropped.id == table);
        self.is_named(table, from, like)
            || (from + 1..self.events.len()).find(is_drop).is_some_and(|drop| {
                self.copy_of(table, drop).is_some_and(|(_, next)| self.takes_name(next, drop, like))
            })
    }

    /// Whether the copy is all that happens to the replacement, and no row changes until the drop.
    fn is_alone(&self, copy: usize, drop: usize, new: TableId) -> bool {
        self.events[..drop].iter().enumerate().all(|(at, event)| {
            let Some(new) = event.after.table(new).filter(|_| at != copy) else { return true };
            match event.kind {
                EventKind::Rows { .. } => at < copy && !mentions(&event.sql, &new.name),
                _ => at < copy || self.before(at).tables == event.after.tables,
            }
        })
    }
}

/// Whether a new column continues an old one.
type Continues<'a> = &'a dyn Fn(&Column, &Column) -> bool;

/// What an `INSERT INTO new SELECT … FROM old` does.
#[derive(Default)]
struct Copy {
    /// The new table's columns that it fills.
    listed: Vec<ColumnId>,
    /// The new columns that repeat an old one.
    plain: Vec<(ColumnId, ColumnId)>,
    /// The old columns that are repeated with only their NULLs filled in.
    filled: Vec<ColumnId>,
    every_row: bool,
    /// The same statement, also copying rowids, if each new row comes from one old row.
    with_rowids: Option<String>,
}

impl Copy {
    fn read(sql: &str, old: &Table, new: &Table) -> Self {
        let tokens = Tokens::new(sql);
        let insert =
            tokens.level(tokens.all()).find_map(|at| Insert::at(&tokens, at)).expect("a copy");
        let named = |table: &Table, name: &str| {
            table.columns.iter().find(|column| column.name.eq_ignore_ascii_case(name)).map(|c| c.id)
        };
        let ordinary = new.columns.iter().filter(|column| column.generated.is_none());
        let names =
            insert.columns(&tokens).unwrap_or_else(|| ordinary.map(|c| c.name.clone()).collect());
        let mut copy = Self {
            listed: names.iter().filter_map(|name| named(new, name)).collect(),
            ..Self::default()
        };
        let results = tokens.until(insert.source.start + 1, |at| tokens.is(at, "FROM"));
        let mut rest = results.end + 1;
        let is_simple =
            tokens.is(insert.source.start, "SELECT") && !tokens.is(results.start, "DISTINCT");
        if !is_simple
            || !tokens.eat_name(&mut rest).eq_ignore_ascii_case(&old.name)
            || copy.listed.len() != names.len()
        {
            return copy;
        }
        let combines = [",", "JOIN", "GROUP", "UNION", "INTERSECT", "EXCEPT"];
        if tokens.level(rest..insert.source.end).any(|at| tokens.is_any(at, &combines)) {
            return copy;
        }
        let mut sources = Vec::new();
        for item in tokens.list(results.clone()) {
            let mut end = item.start;
            let name = tokens.eat_name(&mut end);
            let is_column = !tokens.is_literal(end - 1)
                && (end == item.end || (tokens.is(end, "AS") && end + 2 == item.end));
            if tokens.is_any(item.start, &["coalesce", "ifnull"]) && tokens.is(item.start + 3, ",")
            {
                copy.filled.extend(named(old, &tokens.name(item.start + 2)));
            }
            match tokens.is(end - 1, "*") {
                true => sources.extend(old.columns.iter().map(|column| Some(column.id))),
                false => sources.push(named(old, &name).filter(|_| is_column)),
            }
        }
        copy.plain =
            copy.listed.iter().zip(sources).filter_map(|(new, old)| Some((*new, old?))).collect();
        copy.every_row = rest == tokens.all().end && insert.on_conflict.is_none();
        let is_free = match key_of(new) {
            Key::Rowid => true,
            Key::RowidAlias(alias) => !copy.listed.contains(&alias),
            Key::WithoutRowid(_) => false,
        };
        if is_free
            && !old.without_rowid
            && named(old, "_rowid_").or(named(new, "_rowid_")).is_none()
        {
            let mut edits = Edits::new(&tokens);
            edits.replace(
                insert.column_list,
                format!("(_rowid_, {}) ", commas(names.iter().map(|n| quote(n)))),
            );
            edits.surround(results, " _rowid_, ", "");
            copy.with_rowids = Some(edits.apply(tokens.all()));
        }
        copy
    }

    /// The old column that each new one continues: the one that it repeats, else its namesake. A
    /// namesake that the copy leaves out was dropped and added again.
    fn inherited(&self, old: &Table, new: &Table) -> HashMap<ColumnId, Column> {
        let mut inherited: HashMap<ColumnId, Column> = HashMap::new();
        let rules: [Continues; 3] = [
            &|new, old| {
                self.plain.contains(&(new.id, old.id)) && new.name.eq_ignore_ascii_case(&old.name)
            },
            &|new, old| self.plain.contains(&(new.id, old.id)),
            &|new, old| {
                new.name.eq_ignore_ascii_case(&old.name)
                    && (self.listed.contains(&new.id) || new.generated.is_some())
            },
        ];
        for continues in rules {
            for column in &new.columns {
                let found = old.columns.iter().find(|old| {
                    continues(column, old)
                        && column.generated == old.generated
                        && !inherited.values().any(|taken| taken.id == old.id)
                });
                if let Some(found) = found {
                    inherited.entry(column.id).or_insert_with(|| found.clone());
                }
            }
        }
        inherited
    }
}
