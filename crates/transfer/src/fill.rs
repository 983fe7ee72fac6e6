//! Fills a new database from a file.

use crate::batches::Inserts;
use crate::contents::{self, Object, SEQUENCES, STORED_PRAGMAS};
use crate::{Sink, TableSql, bare, copied_columns};
use rusqlite::Connection;
use tidewater_model::{Code, Result};

/// `app` has the schema that the database was made with, which is empty without an app. The file
/// must have each of its tables, with the same columns. Whatever else it has becomes the
/// database's own.
pub fn fill(file: &Connection, app: &Connection, sink: Sink<'_>) -> Result<()> {
    let (objects, made) = (contents::objects(file)?, contents::objects(app)?);
    check_fit(file, &objects, app, &made)?;
    let is_made = |name: &str| made.iter().any(|object| object.name.eq_ignore_ascii_case(name));
    // Indexes come before their rows, as building one at once could pass the limits of a write.
    for object in objects.iter().filter(|object| !is_made(&object.name)) {
        object.create().map_or(Ok(()), |sql| sink(bare(sql)))?;
    }
    for name in STORED_PRAGMAS {
        match contents::pragma(file, name)? {
            0 => {}
            value => sink(bare(format!("PRAGMA {name} = {value}")))?,
        }
    }
    for object in objects.iter().filter(|object| object.has_rows()) {
        if object.name != SEQUENCES || is_made(SEQUENCES) || objects.iter().any(counts_rows) {
            let mut given = copied_columns(file, &object.name)?;
            if is_made(&object.name) {
                let in_app = copied_columns(app, &object.name)?;
                given.retain(|column| in_app.contains(column));
            }
            copy_rows(file, &contents::table_sql_with(file, &object.name, &given)?, sink)?;
        }
    }
    Ok(())
}

/// A file keeps its `sqlite_sequence` after the last table that needed one is gone.
fn counts_rows(object: &Object) -> bool {
    let tokens = tidewater_schema::sql::Tokens::new(&object.sql);
    tokens.all().any(|at| tokens.is(at, "AUTOINCREMENT"))
}

fn check_fit(
    file: &Connection,
    objects: &[Object],
    app: &Connection,
    made: &[Object],
) -> Result<()> {
    let columns = |connection, table| -> Result<Vec<String>> {
        let mut names = contents::columns(connection, table)?.0;
        names.iter_mut().for_each(|name| name.make_ascii_lowercase());
        names.sort();
        Ok(names)
    };
    for Object { name, .. } in made.iter().filter(|made| made.has_rows() && made.name != SEQUENCES)
    {
        let is_it = |object: &Object| object.has_rows() && object.name.eq_ignore_ascii_case(name);
        let misfit = match (objects.iter().any(is_it), columns(file, name)?, columns(app, name)?) {
            (false, ..) => format!("it has no table {name}"),
            (_, found, wanted) if found == wanted => continue,
            (_, found, wanted) => {
                format!(
                    "its {name} has {}, but the app's has {}",
                    found.join(", "),
                    wanted.join(", ")
                )
            }
        };
        return Err(Code::BadRequest.error(format!(
            "the file doesn't match the app's newest version, as {misfit}: \
             migrate the file first, or import it without an app"
        )));
    }
    Ok(())
}

/// Replaces all that the table holds, as a migration or a virtual table may have put rows in it.
fn copy_rows(file: &Connection, table: &TableSql, sink: Sink<'_>) -> Result<()> {
    sink(bare(table.delete_all()))?;
    let mut inserts = Inserts::new(table, "ABORT");
    contents::each_row(file, table, |row| inserts.push(row, sink))?;
    inserts.flush(sink)
}
