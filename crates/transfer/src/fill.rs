//! Fills a new database from a file.

use crate::batches::{Inserts, payload};
use crate::contents::{self, Object, SEQUENCES, STORED_PRAGMAS};
use crate::fit::{Trial, check_columns, check_names, check_objects, check_rowids, generate_alike};
use crate::like::{GeneratedColumns, may_be_json};
use crate::{Formulas, Sink, TableSql, bare, copied_columns, unreadable};
use rusqlite::Connection;
use tidewater_model::limits::ROW_BYTES;
use tidewater_model::{Code, Result, Value};
use tidewater_schema::making_counters;
use tidewater_schema::sql::literal;

/// Where a file comes from.
#[derive(Clone, Copy)]
pub enum Origin<'a> {
    /// It is a copy of a database of the same app.
    Stored,
    /// It must agree with the app's definitions, as `app` has them or as they were `declared`, and its
    /// rows with their types and constraints. They are tried in `app`, which is empty.
    Foreign {
        declared: &'a [String],
        /// The names that live versions of the app have.
        reserved: &'a [String],
        /// The tables with columns that have a type at a home, and none in `app`.
        retyped: &'a [String],
        /// The tables to fill after the others, in order.
        late: &'a [String],
        /// The tables behind the search indexes that triggers fill again, so that the file's entries don't count.
        refilled: &'a [String],
    },
}

/// `app` has the schema that the database was made with, which is empty without an app. The file
/// must have each of its tables, with the same columns. Whatever else it has becomes the
/// database's own.
pub fn fill(file: &Connection, app: &Connection, origin: Origin<'_>, sink: Sink<'_>) -> Result<()> {
    let (mut objects, made) = (contents::objects(file)?, contents::objects(app)?);
    objects.retain(|it| matches!(origin, Origin::Stored) || !contents::is_sync_note(&it.name));
    check_columns(file, &objects, app, &made)?;
    let trial = match origin {
        Origin::Stored => None,
        Origin::Foreign { declared, reserved, retyped, .. } => {
            if let Some(table) = objects.iter().find(|it| it.is_false_shadow(&objects)) {
                return Err(Code::BadRequest.error(format!(
                    "SQLite would take {} for part of the virtual table {}, and let no client write \
                     to it: give one of them another name",
                    table.name,
                    table.owner()
                )));
            }
            check_objects((file, &objects), (app, &made), declared)?;
            check_names(&objects, &made, reserved)?;
            check_rowids((file, &objects), (app, &made))?;
            Some(Trial::begin(app, retyped)?)
        }
    };
    let is_made = |object: &Object| made.iter().any(|it| it.is_named_as(object));
    // A file keeps its `sqlite_sequence` after the last table that needed one is gone.
    let mut has_counters =
        made.iter().any(|it| it.name == SEQUENCES) || objects.iter().any(Object::has_counter);
    // An import does without it, since a locked app allows no DDL.
    if !has_counters && trial.is_none() && objects.iter().any(|it| it.name == SEQUENCES) {
        making_counters("tidewater is loading").into_iter().try_for_each(|sql| sink(bare(sql)))?;
        has_counters = true;
    }
    // Indexes come before their rows, as building one at once could pass the limits of a write.
    for object in objects.iter().filter(|object| !is_made(object)) {
        object.create().map_or(Ok(()), |sql| sink(bare(sql)))?;
    }
    for name in STORED_PRAGMAS {
        match contents::pragma(file, name)? {
            0 => {}
            value => sink(bare(format!("PRAGMA {name} = {value}")))?,
        }
    }
    let filled =
        objects.iter().filter(|it| it.has_rows() && (it.name != SEQUENCES || has_counters));
    let mut filled = Vec::from_iter(filled);
    if let Origin::Foreign { late, refilled, .. } = origin {
        let place = |names: &[String], object: &Object| {
            names.iter().position(|it| it.eq_ignore_ascii_case(&object.name))
        };
        filled.retain(|it| place(refilled, it).is_none());
        filled.sort_by_key(|it| (it.name == SEQUENCES, place(late, it)));
    }
    for object in filled {
        let name = &object.name;
        let fits = |row: &[Value]| trial.as_ref().map_or(Ok(()), |_| check_size(name, row));
        let computed = contents::stored_generated_columns(file, name)?;
        // A migration may have put rows in it. The file's own tables are new, and their triggers may not compile yet.
        if is_made(object) || object.kind != "table" || name == SEQUENCES {
            sink(bare(contents::table_sql_with(file, name, &[])?.delete_all()))?;
        }
        match trial
            .as_ref()
            .filter(|_| object.is_users_table() && (is_made(object) || !computed.is_empty()))
        {
            Some(trial) => {
                let mut given = copied_columns(file, name)?;
                if made.iter().any(|it| it.is_named_as(object) && !generate_alike(it, object)) {
                    given.clear();
                }
                let mut computed = computed;
                computed.sort_by_key(|column| !given.contains(column));
                let sql = |columns| contents::table_sql_with(file, name, &computed[..columns]);
                let (plain, table, whole) = (sql(0)?, sql(given.len())?, sql(computed.len())?);
                let first = usize::from(table.has_rowid());
                let columns =
                    [&contents::columns(file, name)?.0, &computed[..given.len()]].concat();
                let formulas = Formulas::of(file, name, &columns)?.filter(|_| is_made(object));
                let has_changed =
                    GeneratedColumns::of(file, name).map_err(unreadable)?.may_have_changed();
                // What was built from JSON can't be computed again from the stored row. But the past
                // would replace a value that the row can't have given.
                let check = |row: &[Value]| {
                    let values =
                        Vec::from_iter(row[first..table.width()].iter().map(Value::as_ref));
                    let is_kept = (has_changed
                        || values[..plain.width() - first].iter().any(may_be_json))
                        && formulas.as_ref().is_none_or(|it| it.mend(&values).is_none());
                    fits(row)?;
                    trial.add(name, [if is_kept { &table } else { &plain }, &whole], row)
                };
                let mut copy = || copy_rows(file, [&table, &whole], check, sink);
                if is_made(object) { copy()? } else { trial.with_own(object, copy)? }
            }
            None => {
                // Today's SQLite might compute other values than the source's did.
                let table = contents::table_sql_with(file, name, &computed)?;
                copy_rows(file, [&table; 2], fits, sink)?;
            }
        }
    }
    let had_counter =
        |it: &Object| objects.iter().any(|had| had.is_named_as(it) && had.has_counter());
    for table in made.iter().filter(|it| trial.is_some() && it.has_counter() && !had_counter(it)) {
        sink(bare(starting_counter(app, &table.name)?))?;
    }
    if file.table_exists(Some("main"), "sqlite_stat1").map_err(unreadable)? {
        sink(bare("ANALYZE"))?;
    }
    trial.map_or(Ok(()), |trial| trial.finish(file))
}

/// For a table that has a counter in the app and none in the file, whose counters replace all others.
fn starting_counter(app: &Connection, table: &str) -> Result<String> {
    let (sql, name) = (contents::table_sql_with(app, table, &[])?, literal(table));
    let highest = sql.select_of_last(&format!("{name}, {}", sql.names()[0]));
    Ok(format!(
        "INSERT INTO {SEQUENCES} {highest} AND NOT EXISTS (SELECT 1 FROM {SEQUENCES} s WHERE s.name = {name})"
    ))
}

/// A home that is loading takes larger rows, since the default of an added column can make one.
fn check_size(table: &str, row: &[Value]) -> Result<()> {
    match payload(row) > ROW_BYTES {
        true => Err(Code::TooLarge.error(format!(
            "a row of {table} is over {} MiB, which is the most that a row may have",
            ROW_BYTES >> 20
        ))),
        false => Ok(()),
    }
}

/// `check` sees more columns than are written.
fn copy_rows(
    file: &Connection,
    [table, checked]: [&TableSql; 2],
    check: impl Fn(&[Value]) -> Result<()>,
    sink: Sink<'_>,
) -> Result<()> {
    let mut inserts = Inserts::new(table, "ABORT");
    contents::each_row(file, &checked.select_all(), |mut row| {
        check(&row)?;
        row.truncate(table.width());
        inserts.push(row, sink)
    })?;
    inserts.flush(sink)
}
