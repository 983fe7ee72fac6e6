//! Finds a row from before a release among its table's rows after it.
//!
//! A row goes by the new primary key, if both tables have its columns. Otherwise it goes by its rowid,
//! as it does if its key has a NULL and some rows share such a key.

use crate::namesakes::name_in;
use rusqlite::{Connection, OptionalExtension, Params, Statement, params_from_iter};
use tidewater_model::schema::Table;
use tidewater_model::{ColumnId, Value};
use tidewater_schema::sql::{commas, quote, rowid_name};
use tidewater_schema::to_sqlite;

pub struct Counterparts<'a> {
    /// What to select from the old table: the key, and then the rowid.
    pub old_key: Vec<String>,
    by_key: Option<Statement<'a>>,
    by_rowid: Statement<'a>,
    shares_keys: bool,
}

impl<'a> Counterparts<'a> {
    /// `sql` is a statement on the new table that lacks only its `WHERE`.
    pub fn new(
        before: &Connection,
        (after, sql): (&'a Connection, &str),
        [old, new]: [&Table; 2],
        key: &[ColumnId],
    ) -> rusqlite::Result<Self> {
        let (mut tests, mut collated) = (Vec::new(), Vec::new());
        for column in key.iter().filter_map(|id| new.columns.iter().find(|it| it.id == *id)) {
            // A key may have another collation than its column, and is unique only in that.
            let collation = key_collation(after, new, &column.name)?;
            let collate =
                collation.map(|it| format!(" COLLATE {}", quote(&it))).unwrap_or_default();
            tests.push(format!("{} IS ?{collate}", quote(&column.name)));
            collated.push((column.id, collate));
        }
        let shares_keys =
            shares_keys(before, old, &collated)? || shares_keys(after, new, &collated)?;
        let prepare =
            |tests: &[String]| after.prepare(&format!("{sql} WHERE {}", tests.join(" AND ")));
        let by_key = (!key.is_empty()).then(|| prepare(&tests)).transpose()?;
        // Only `=` finds a row of an R*Tree without a scan.
        tests.push(format!("{} = ?", rowid_of(new).unwrap_or("NULL")));
        let mut old_key = Vec::from_iter(key.iter().filter_map(|id| name_in(old, *id)));
        old_key.push(rowid_of(old).unwrap_or("NULL").into());
        Ok(Self { old_key, by_key, by_rowid: prepare(&tests)?, shares_keys })
    }

    /// `values` are the statement's own parameters, and then those of `old_key`.
    pub fn for_row<'b>(
        &mut self,
        values: &'b [Value],
    ) -> (&mut Statement<'a>, impl Params + use<'b>) {
        let (rest, key) = (values.len() - 1, values.len() - self.old_key.len());
        let (statement, values) = match &mut self.by_key {
            Some(by_key) if !(self.shares_keys && values[key..rest].contains(&Value::Null)) => {
                (by_key, &values[..rest])
            }
            _ => (&mut self.by_rowid, values),
        };
        (statement, params_from_iter(values.iter().map(|it| to_sqlite(it.as_ref()))))
    }
}

/// Whether two rows have the same key with a NULL in it. Each column comes with its `COLLATE`.
fn shares_keys(
    file: &Connection,
    table: &Table,
    key: &[(ColumnId, String)],
) -> rusqlite::Result<bool> {
    let key =
        Vec::from_iter(key.iter().filter_map(|(id, collate)| Some(name_in(table, *id)? + collate)));
    let nulls = Vec::from_iter(key.iter().map(|it| format!("{it} ISNULL"))).join(" OR ");
    let (table, all) = (quote(&table.name), commas(&key));
    let select = format!("SELECT 1 FROM {table} WHERE {nulls} GROUP BY {all} HAVING count(*) > 1");
    Ok(!key.is_empty() && file.prepare(&select)?.exists([])?)
}

/// The new primary key, if both tables have its columns.
pub fn shared_key<'a>(old: &Table, new: &'a Table) -> &'a [ColumnId] {
    let is_shared = new.primary_key.iter().all(|id| name_in(old, *id).is_some());
    if is_shared { &new.primary_key } else { &[] }
}

pub fn rowid_of(table: &Table) -> Option<&'static str> {
    rowid_name(table.columns.iter().map(|it| it.name.as_str())).filter(|_| !table.without_rowid)
}

/// Whether its primary key is its rowid, as it is stored in this file.
pub fn has_id(file: &Connection, table: &Table) -> rusqlite::Result<bool> {
    let mut key = table.columns.iter().filter(|it| table.primary_key.contains(&it.id));
    key.next().map_or(Ok(false), |it| Ok(key_collation(file, table, &it.name)?.is_none()))
}

/// `None` if no index keeps the primary key.
fn key_collation(
    file: &Connection,
    table: &Table,
    column: &str,
) -> rusqlite::Result<Option<String>> {
    let select =
        "SELECT c.coll FROM temp.pragma_index_list(?1) i, temp.pragma_index_xinfo(i.name) c
                  WHERE i.origin = 'pk' AND c.key AND c.name = ?2";
    file.query_row(select, [&table.name, column], |row| row.get(0)).optional()
}
