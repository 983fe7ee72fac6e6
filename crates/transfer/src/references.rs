//! Keeps foreign keys whole when only some of a database goes back.
//!
//! A restore writes with foreign keys off, so it checks them itself. It blames only what it would
//! break: a reference that was broken at the moment, or is broken now, is not its concern.

use crate::rows::ComparedTable;
use crate::{Restore, unreadable};
use rusqlite::Connection;
use tidewater_model::{Code, Result, Value};
use tidewater_schema::from_sqlite;
use tidewater_schema::sql::{commas, quote};

/// The key's number, the parent, the child's column, and the parent's unless it is its primary key's.
type KeyColumn = (i64, String, String, Option<String>);

/// One foreign key.
pub struct Reference {
    pub child: String,
    child_columns: Vec<String>,
    /// Of those columns in the child's rows. Empty if one of them is generated.
    places: Vec<usize>,
    pub parent: ComparedTable,
    /// Of the columns that are referred to, in the parent's rows.
    parent_places: Vec<usize>,
    by_reference: String,
}

impl Reference {
    /// Those of a table to any of `parents`.
    pub fn all_of(file: &Connection, child: &ComparedTable, parents: &[&str]) -> Result<Vec<Self>> {
        let sql = "SELECT id, \"table\", \"from\", \"to\" FROM pragma_foreign_key_list(?) ORDER BY id, seq";
        let read = || -> rusqlite::Result<Vec<KeyColumn>> {
            file.prepare(sql)?.query_map([&child.name], |row| row.try_into())?.collect()
        };
        let place = |rows: &ComparedTable, name: &str| {
            Some(rows.rowids() + rows.columns.iter().position(|it| it.eq_ignore_ascii_case(name))?)
        };
        let mut all = Vec::new();
        for columns in read().map_err(unreadable)?.chunk_by(|a, b| a.0 == b.0) {
            let Some(parent) = parents.iter().find(|it| it.eq_ignore_ascii_case(&columns[0].1))
            else {
                continue;
            };
            let parent = ComparedTable::new(file, parent)?;
            let to: Option<Vec<_>> = match columns[0].3 {
                None => Some(parent.primary_key.clone()),
                Some(_) => columns.iter().map(|it| place(&parent, it.3.as_ref()?)).collect(),
            };
            let Some(to) = to.filter(|to| to.len() == columns.len()) else { continue };
            let places: Option<Vec<_>> = columns.iter().map(|it| place(child, &it.2)).collect();
            all.push(Self {
                child: child.name.clone(),
                child_columns: columns.iter().map(|it| quote(&it.2)).collect(),
                places: places.unwrap_or_default(),
                by_reference: parent.sql.select_by(&to),
                parent_places: to,
                parent,
            });
        }
        Ok(all)
    }

    /// The row that a child refers to.
    pub fn parent_of(&self, file: &Connection, child: &[Value]) -> Result<Option<Vec<Value>>> {
        let values: Vec<_> = self.places.iter().map(|place| child[*place].clone()).collect();
        if values.is_empty() {
            Ok(None)
        } else {
            self.parent.select(file, &self.by_reference, &values)
        }
    }

    /// Whether a child of this row would find a parent in the file.
    pub fn is_still_there(&self, file: &Connection, parent: &[Value]) -> Result<bool> {
        let values: Vec<_> =
            self.parent_places.iter().map(|place| parent[*place].clone()).collect();
        Ok(self.parent.select(file, &self.by_reference, &values)?.is_some())
    }

    /// For a row that is put back, while its parent's table stays as it is.
    pub fn check_parent(&self, restore: &Restore<'_>, child: &[Value]) -> Result<()> {
        if self.parent_of(restore.wanted, child)?.is_none()
            || self.parent_of(restore.current, child)?.is_some()
        {
            return Ok(());
        }
        let (child, parent) = (&self.child, &self.parent.name);
        Err(Code::Conflict.error(format!(
            "some rows that {child} had then refer to rows of {parent} that are gone, so nothing \
             was changed: restore {parent} first, or the whole database"
        )))
    }

    /// For a parent that is put back, while the child's table stays as it is.
    pub fn check_children(&self, restore: &Restore<'_>) -> Result<()> {
        let sql =
            format!("SELECT DISTINCT {} FROM {}", commas(&self.child_columns), quote(&self.child));
        let mut select = restore.current.prepare(&sql).map_err(unreadable)?;
        let mut children = select.raw_query();
        while let Some(child) = children.next().map_err(unreadable)? {
            let value = |place| from_sqlite(child.get_ref_unwrap(place)).to_value();
            let values: Vec<_> = (0..self.child_columns.len()).map(value).collect();
            let has =
                |file| self.parent.select(file, &self.by_reference, &values).map(|it| it.is_some());
            if has(restore.current)? && !has(restore.wanted)? {
                let (child, parent) = (&self.child, &self.parent.name);
                return Err(Code::Conflict.error(format!(
                    "some rows of {child} refer to rows that {parent} didn't have then, so nothing \
                     was changed: add --only-deleted, or restore {child} first, or the whole database"
                )));
            }
        }
        Ok(())
    }
}
