//! Brings a database that holds one file's contents to another's, touching only what differs.

use crate::batches::payload;
use crate::contents::{self, Object, SEQUENCES, STORED_PRAGMAS};
use crate::fill::copy_rows;
use crate::{Keys, Sink, TableSql, bare, unreadable};
use rusqlite::{Connection, OptionalExtension, params_from_iter};
use serde::Serialize;
use tidewater_model::sql::Statement;
use tidewater_model::{Result, Value};
use tidewater_schema::to_sqlite;

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    /// The statements that change the schema.
    pub schema: Vec<String>,
    /// The tables whose rows change, apart from SQLite's and virtual tables' bookkeeping.
    pub tables: Vec<TableSummary>,
    /// The rows that differ, in the tables that are not made anew.
    #[serde(skip)]
    pub keys: Keys,
}

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct TableSummary {
    pub table: String,
    pub inserted: u64,
    pub updated: u64,
    pub deleted: u64,
    /// The text and blobs of the inserted rows, and of the updated ones.
    #[serde(skip)]
    bytes: [u64; 2],
}

impl Summary {
    /// The least that the transaction can weigh. A new row counts as a change, and again as pages.
    pub fn least_bytes(&self) -> u64 {
        self.tables.iter().map(|table| 2 * table.bytes[0] + table.bytes[1]).sum()
    }
}

/// The statements belong in one transaction: the states between them may break foreign keys.
///
/// With `only`, all other rows of the tables that both files have are taken to be equal.
pub fn restore(
    current: &Connection,
    wanted: &Connection,
    only: Option<&Keys>,
    sink: Sink<'_>,
) -> Result<Summary> {
    let (now, then) = (contents::objects(current)?, contents::objects(wanted)?);
    let stays = |object: &Object| {
        let owners = now.iter().filter(|other| owns(other, object));
        now.contains(object) && owners.chain([object]).all(|part| then.contains(part))
    };
    let mut summary = Summary::default();
    let gone = now.iter().rev().filter(|object| !stays(object));
    summary.schema.extend(gone.filter_map(Object::drop));
    let (shadows, new): (Vec<_>, Vec<_>) =
        then.iter().filter(|object| !stays(object)).partition(|object| object.kind == "shadow");
    summary.schema.extend(new.into_iter().filter_map(Object::create));
    for name in STORED_PRAGMAS {
        let value = contents::pragma(wanted, name)?;
        if value != contents::pragma(current, name)? {
            summary.schema.push(format!("PRAGMA {name} = {value}"));
        }
    }
    let statements =
        summary.schema.iter().cloned().chain(shadows.into_iter().filter_map(Object::create));
    statements.map(bare).try_for_each(&mut *sink)?;

    for object in then.iter().filter(|object| object.has_rows()) {
        let table = contents::table_sql(wanted, &object.name)?;
        let mut counts = TableSummary { table: object.name.clone(), ..TableSummary::default() };
        // Counters stay where they are, so that no id is ever handed out twice.
        match (object.name.as_str(), stays(object)) {
            (SEQUENCES, _) => keep_counters_ahead(wanted, &table, sink)?,
            (_, true) => {
                let files = [current, wanted];
                mend_rows(files, &table, only, &mut counts, &mut summary.keys, sink)?;
            }
            (_, false) => {
                counts.inserted = copy_rows(wanted, &table, &mut |statement| {
                    counts.bytes[0] += payload(&statement.args) as u64;
                    sink(statement)
                })?;
            }
        }
        if object.kind == "table" && counts.inserted + counts.updated + counts.deleted > 0 {
            summary.tables.push(counts);
        }
    }
    Ok(summary)
}

/// Whether dropping `owner` takes `object` with it.
fn owns(owner: &Object, object: &Object) -> bool {
    match object.kind.as_str() {
        "shadow" => object.name.rsplit_once('_').is_some_and(|(name, _)| name == owner.name),
        _ => owner.name.eq_ignore_ascii_case(&object.table),
    }
}

fn keep_counters_ahead(wanted: &Connection, table: &TableSql, sink: Sink<'_>) -> Result<()> {
    contents::each_row(wanted, table, |row| {
        let add = "INSERT INTO sqlite_sequence SELECT ?1, ?2
                   WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = ?1)";
        let raise = "UPDATE sqlite_sequence SET seq = ?2 WHERE name = ?1 AND seq < ?2";
        [add, raise].into_iter().try_for_each(|sql| sink(Statement::new(sql, row[1..].to_vec())))
    })
}

fn mend_rows(
    [current, wanted]: [&Connection; 2],
    table: &TableSql,
    only: Option<&Keys>,
    counts: &mut TableSummary,
    differing: &mut Keys,
    sink: Sink<'_>,
) -> Result<()> {
    let (select, name) = (table.select(), counts.table.clone());
    let find = |file: &Connection, key: &[Value]| {
        let key = params_from_iter(key.iter().map(|v| to_sqlite(v.as_ref())));
        let mut select = file.prepare_cached(&select).map_err(unreadable)?;
        select.query_row(key, |row| Ok(contents::values(row, table))).optional().map_err(unreadable)
    };
    let each_row = |file, take: &mut dyn FnMut(Vec<Value>) -> Result<()>| match only {
        None => contents::each_row(file, table, take),
        Some(only) => {
            only.of(&name).try_for_each(|key| find(file, &key)?.map_or(Ok(()), &mut *take))
        }
    };
    each_row(current, &mut |row| {
        let key = table.key_of(&row);
        if find(wanted, &key)?.is_some() {
            return Ok(());
        }
        counts.deleted += 1;
        differing.add(&name, key.iter().map(Value::as_ref));
        sink(Statement::new(table.delete(), key))
    })?;
    each_row(wanted, &mut |row| {
        let key = table.key_of(&row);
        let found = find(current, &key)?;
        if found.as_ref() == Some(&row) {
            return Ok(());
        }
        differing.add(&name, key.iter().map(Value::as_ref));
        counts.bytes[usize::from(found.is_some())] += payload(&row) as u64;
        if found.is_none() {
            counts.inserted += 1;
            return sink(Statement::new(table.insert(1, "REPLACE"), row));
        }
        // When rows trade unique values, putting back the first removes the second.
        counts.updated += 1;
        sink(Statement::new(table.update(), row.clone()))?;
        sink(Statement::new(table.insert_unless_updated(), row))
    })
}
