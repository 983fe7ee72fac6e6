//! Finds the table that one of a database's own was rebuilt from, by create, copy, drop and rename.
//!
//! The two have different ids, and the copy is in the log as inserts. What joins them is a name.

use super::former_names::FormerNames;
use tidewater_lake::OwnSchemaRecord;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{ColumnId, Lsn, TableId, Value};
use tidewater_schema::PutAside;

pub struct Rebuild<'a> {
    /// As it last was.
    pub old: &'a Table,
    /// As it first was.
    new: &'a Table,
    /// By which the new table had the old one's name, and the old one was dropped.
    pub record: &'a OwnSchemaRecord,
    /// If the old one lived on for a while under another name. It may then be no rebuild at all.
    pub put_aside: Option<Aside>,
}

pub struct Aside {
    /// The record in which one statement copied all the old table's rows under their keys.
    pub copied_in: Option<Lsn>,
}

impl<'a> Rebuild<'a> {
    /// `schemas` are in order.
    pub fn of(schemas: &'a [OwnSchemaRecord], table: TableId) -> Option<Self> {
        let defined = |id| schemas.iter().filter_map(move |record| record.schema.table(id));
        let (new, last) = (defined(table).next()?, defined(table).next_back()?);
        let born = schemas.iter().position(|record| record.schema.table(table).is_some())?;
        let taken_at = |(at, record): (usize, &'a OwnSchemaRecord)| {
            let name = &record.schema.table(table)?.name;
            let old = schemas[..at].iter().rev().find_map(|it| it.schema.table_named(name))?;
            let old = (old.id < table).then(|| defined(old.id).next_back())??;
            // A name such as `old` may serve many tables. A copy is made beside its original.
            let of_old = |it: &'a OwnSchemaRecord| it.schema.table(old.id);
            let had_name = || {
                schemas[..=born]
                    .iter()
                    .filter_map(of_old)
                    .any(|it| it.name.eq_ignore_ascii_case(name))
            };
            let was_there =
                schemas[born.saturating_sub(1)..=born].iter().any(|it| of_old(it).is_some());
            (at == born || was_there && had_name()).then_some(())?;
            // One that lives on under another name has a history of its own.
            let dropped = schemas[at..].iter().position(|it| it.schema.table(old.id).is_none())?;
            let has_name = |it: &&OwnSchemaRecord| {
                it.schema.table(table).is_some_and(|table| table.name == *name)
            };
            // A passing name, such as `new`, may have served to rebuild another table before.
            let named_for = schemas[at..].iter().take_while(has_name).count();
            let is_replaced = *name == last.name || dropped <= named_for;
            let is_copied = |it: &&OwnSchemaRecord| PutAside::is_copied(&it.schema, old.id, name);
            let copied_in = schemas[at..=at + dropped].iter().find(is_copied).map(|it| it.row.lsn);
            is_replaced.then(|| Self {
                old,
                new,
                record: &schemas[at + dropped],
                put_aside: (dropped > 0).then_some(Aside { copied_in }),
            })
        };
        let mut rebuilds = schemas.iter().enumerate().rev().filter_map(taken_at);
        let latest = rebuilds.next()?;
        // If it had two of the old one's names, it may have been put aside in its turn.
        rebuilds.find(|it| it.old.id == latest.old.id && it.put_aside.is_some()).or(Some(latest))
    }

    /// The old table's counterpart for each of the new one's columns, or else a column that is NULL.
    pub fn as_before(&self, columns: &[Column], former: &FormerNames) -> Vec<Column> {
        let before = |column: &Column| {
            let first = self.new.columns.iter().find(|first| first.id == column.id);
            let new = (self.new.name.as_str(), &self.new.columns[..]);
            let old = first.and_then(|it| former.counterpart(new, it, &self.old.columns));
            let added_default = if first.is_some() { &Value::Null } else { &column.added_default };
            let added_default = added_default.clone();
            old.cloned().unwrap_or(Column { id: ColumnId(0), added_default, ..column.clone() })
        };
        columns.iter().map(before).collect()
    }
}

/// The last record that renamed a table to the name of one which was dropped before it was made.
/// Rows may have come from there through a third table, though nothing shows it.
pub fn took_a_free_name(schemas: &[OwnSchemaRecord], table: TableId) -> Option<Lsn> {
    let born = schemas.iter().position(|record| record.schema.table(table).is_some())?;
    let was_free = |name: &str| {
        let old = schemas[..born].iter().rev().find_map(|it| it.schema.table_named(name));
        old.is_some_and(|old| schemas[born].schema.table(old.id).is_none())
    };
    // A table that is dropped under a new name, while another has its old one, was only put aside,
    // unless that other goes on to take the new name too.
    let end = schemas[born..].windows(2).find(|pair| pair[1].schema.table(table).is_none());
    let is_put_aside = |was: &Table, is: &Table| {
        end.is_some_and(|pair| {
            pair[0].schema.table(table).is_some_and(|last| last.name == is.name)
                && pair[1].schema.table_named(&was.name).is_some_and(|other| {
                    let mut later = schemas.iter().filter_map(|it| it.schema.table(other.id));
                    later.next_back().is_some_and(|last| last.name != is.name)
                })
        })
    };
    schemas[born..].windows(2).rev().find_map(|pair| {
        let (was, is) = (pair[0].schema.table(table)?, pair[1].schema.table(table)?);
        let took = was.name != is.name && was_free(&is.name) && !is_put_aside(was, is);
        took.then_some(pair[1].row.lsn)
    })
}
