//! Keeps rows that a home stored side by side, and that clash in a copy.
//!
//! Earlier versions let them in under `case_sensitive_like`, and by a fault in `UPDATE OR REPLACE`.

use crate::failed;
use rusqlite::{Connection, ffi};
use tidewater_model::Result;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::{Edits, Tokens, commas, quote};
use tidewater_transfer::{computed_by_like, may_clash};

const NOTE: &str = " /* not unique, as rows that were stored clash in it */";

pub fn is_clash(error: &rusqlite::Error) -> bool {
    let codes = [ffi::SQLITE_CONSTRAINT_UNIQUE, ffi::SQLITE_CONSTRAINT_PRIMARYKEY];
    error.sqlite_error().is_some_and(|error| codes.contains(&error.extended_code.get()))
}

/// The tables whose rows may clash. Changes to one can't be applied one by one, as one row would
/// replace another.
pub fn doubtful_tables(connection: &Connection) -> Result<Vec<String>> {
    let mut tables = Vec::from_iter(doubtful_indexes(connection)?.into_iter().map(|[on, ..]| on));
    let select = "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0";
    let mut select = connection.prepare(select).map_err(failed)?;
    for table in select.query_map([], |row| row.get::<_, String>(0)).map_err(failed)? {
        let table = table.map_err(failed)?;
        if !doubtful_constraints(connection, &table).map_err(failed)?.is_empty() {
            tables.push(table);
        }
    }
    Ok(tables)
}

/// Whether it is `WITHOUT ROWID` with a key of several columns. Up to 0.4.0, any of its other unique
/// values could be stored twice.
fn has_compound_key(connection: &Connection, table: &str) -> rusqlite::Result<bool> {
    // Only such a table answers to its own name as an index.
    connection.prepare("SELECT 1 FROM temp.pragma_index_info(?) WHERE seqno = 1")?.exists([table])
}

fn doubtful_columns(connection: &Connection, table: &str) -> rusqlite::Result<Vec<String>> {
    if !has_compound_key(connection, table)? {
        return computed_by_like(connection, table);
    }
    let mut select = connection.prepare("SELECT name FROM temp.pragma_table_xinfo(?)")?;
    select.query_map([table], |row| row.get(0))?.collect()
}

/// Whether [`allow_clashes`] has taken constraints out of a table.
pub fn is_loosened(connection: &Connection, table: &str) -> Result<bool> {
    let select =
        "SELECT 1 FROM temp.pragma_index_list(?1) WHERE instr(name, ?1 || '_was_unique_') = 1";
    connection.prepare(select).and_then(|mut it| it.exists([table])).map_err(failed)
}

/// The `UNIQUE` constraints in which they may, each as the number of its index and that one's columns.
fn doubtful_constraints(
    connection: &Connection,
    table: &str,
) -> rusqlite::Result<Vec<(u32, String)>> {
    let (computed, mut doubtful) = (doubtful_columns(connection, table)?, Vec::new());
    for (number, index) in constraint_indexes(connection, table)? {
        let select = "SELECT name, coll, desc FROM temp.pragma_index_xinfo(?) WHERE key";
        let columns: Vec<(String, String, bool)> = connection
            .prepare(select)?
            .query_map([index], |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        if columns.iter().any(|(name, ..)| computed.contains(name)) {
            let terms = columns.iter().map(|(name, collation, is_descending)| {
                let order = if *is_descending { " DESC" } else { "" };
                format!("{} COLLATE {}{order}", quote(name), quote(collation))
            });
            doubtful.push((number, commas(terms)));
        }
    }
    Ok(doubtful)
}

/// The indexes that a table's constraints have made, each with the number that ends its name.
fn constraint_indexes(
    connection: &Connection,
    table: &str,
) -> rusqlite::Result<Vec<(u32, String)>> {
    let select = "SELECT CAST(substr(name, length('sqlite_autoindex__' || tbl_name) + 1) AS INTEGER), name
                  FROM sqlite_schema WHERE type = 'index' AND sql ISNULL AND tbl_name = ? ORDER BY 1";
    connection.prepare(select)?.query_map([table], |row| row.try_into())?.collect()
}

/// Takes those constraints out of a table, and keeps their indexes as plain ones.
fn loosen(
    connection: &Connection,
    table: &str,
    doubtful: &[(u32, String)],
) -> rusqlite::Result<()> {
    let computed = doubtful_columns(connection, table)?;
    let select = "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ?";
    let sql: String = connection.query_row(select, [table], |row| row.get(0))?;
    let tokens = Tokens::new(&sql);
    let (definition, mut edits) = (TableDefinition::new(&tokens), Edits::new(&tokens));
    let is_computed = |at: usize| computed.iter().any(|name| tokens.names(at, name));
    let columns = definition.columns.iter().filter(|it| is_computed(it.span.start));
    let of_table = definition.constraints.iter().filter(|(_, clause)| {
        let open = clause.clone().find(|at| tokens.is(*at, "("));
        open.is_some_and(|open| {
            tokens.list(tokens.inside(open)).iter().any(|it| is_computed(it.start))
        })
    });
    for (kind, clause) in columns.flat_map(|it| &it.clauses).chain(of_table) {
        if *kind == ClauseKind::Unique {
            edits.replace(clause.clone(), format!("CHECK (1){NOTE}"));
        }
    }
    let update = "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?";
    connection.execute(update, [&edits.apply(tokens.all()), table])?;
    // SQLite finds a constraint's index by counting the constraints before it.
    for (number, index) in constraint_indexes(connection, table)? {
        let (name, sql) = match doubtful.iter().find(|it| it.0 == number) {
            Some((_, columns)) => {
                let name = format!("{table}_was_unique_{number}");
                let sql = format!("CREATE INDEX {} ON {}({columns})", quote(&name), quote(table));
                (name, Some(sql))
            }
            None => {
                let gone = doubtful.iter().filter(|it| it.0 < number).count();
                (format!("sqlite_autoindex_{table}_{}", number as usize - gone), None)
            }
        };
        let update = "UPDATE sqlite_schema SET name = ?, sql = ? WHERE type = 'index' AND name = ?";
        connection.execute(update, (name, sql, index))?;
    }
    Ok(())
}

/// The unique indexes in which they may, as their table, name and SQL.
fn doubtful_indexes(connection: &Connection) -> Result<Vec<[String; 3]>> {
    let select = "SELECT tbl_name, name, sql FROM sqlite_schema WHERE sql GLOB 'CREATE UNIQUE *'";
    let mut select = connection.prepare(select).map_err(failed)?;
    let mut doubtful = Vec::new();
    for index in select.query_map([], |row| row.try_into()).map_err(failed)? {
        let (table, name, sql): (String, String, String) = index.map_err(failed)?;
        if may_clash(connection, &sql)? || has_compound_key(connection, &table).map_err(failed)? {
            doubtful.push([table, name, sql]);
        }
    }
    Ok(doubtful)
}

/// Makes plain indexes of a table's doubtful ones and constraints, and says whether it had any.
pub fn allow_clashes(connection: &Connection, table: &str) -> Result<bool> {
    let mut indexes = doubtful_indexes(connection)?;
    indexes.retain(|[on, ..]| on.eq_ignore_ascii_case(table));
    let constraints = doubtful_constraints(connection, table).map_err(failed)?;
    if indexes.is_empty() && constraints.is_empty() {
        return Ok(false);
    }
    let edit = || {
        connection.execute_batch("PRAGMA writable_schema = ON")?;
        loosen(connection, table, &constraints)?;
        for [_, name, sql] in &indexes {
            let update = "UPDATE sqlite_schema SET sql = ? WHERE type = 'index' AND name = ?";
            connection.execute(update, [&not_unique(sql), name])?;
        }
        // This makes the statements that are prepared already start afresh.
        let version: i32 =
            connection.pragma_query_value(None, "schema_version", |row| row.get(0))?;
        connection.pragma_update(None, "schema_version", version.wrapping_add(1))?;
        connection.execute_batch("PRAGMA writable_schema = RESET")
    };
    edit().map(|()| true).map_err(failed)
}

/// A `CREATE UNIQUE INDEX` as a plain one, which says why it is so.
pub fn not_unique(index: &str) -> String {
    tracing::warn!(index, "stored rows clash in a unique index, so it is not unique in this copy");
    let tokens = Tokens::new(index);
    let mut edits = Edits::new(&tokens);
    edits.replace(1..3, "INDEX");
    // SQLite keeps no comment that comes before the name.
    edits.surround(3..4, "", NOTE);
    edits.apply(tokens.all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_clash_in_a_constraint_on_like_are_all_kept_and_other_constraints_hold() {
        for ending in ["", "WITHOUT ROWID"] {
            let copy = Connection::open_in_memory().unwrap();
            let schema = format!(
                "BEGIN; CREATE TABLE t(small AS (iif(code LIKE 'a%', 1, NULL)) UNIQUE, code PRIMARY KEY,
                    n UNIQUE, CONSTRAINT c UNIQUE (small DESC, n), UNIQUE (n, code)) {ending}"
            );
            copy.execute_batch(&schema).unwrap();
            assert_eq!(doubtful_tables(&copy).unwrap(), ["t"]);
            let mut insert = copy.prepare("INSERT INTO t VALUES (?, ?)").unwrap();
            insert.execute(("ABC", 1)).unwrap();
            assert!(is_clash(&insert.execute(("ABD", 2)).unwrap_err()));
            assert!(allow_clashes(&copy, "t").unwrap());
            insert.execute(("ABD", 2)).unwrap();
            for twin in [("ABD", 3), ("x", 2)] {
                assert!(is_clash(&insert.execute(twin).unwrap_err()));
            }
            assert!(!allow_clashes(&copy, "t").unwrap());
            let verdict = copy.pragma_query_value(None, "integrity_check", |row| row.get(0));
            assert_eq!(verdict, Ok("ok".to_owned()));
        }
    }

    #[test]
    fn rows_that_clash_beside_a_compound_key_are_all_kept_and_the_key_holds() {
        let copy = Connection::open_in_memory().unwrap();
        let schema = "BEGIN; CREATE TABLE plain(a, b, plate UNIQUE, PRIMARY KEY (a, b));
            CREATE TABLE t(a, b, plate UNIQUE, PRIMARY KEY (a, b)) WITHOUT ROWID";
        copy.execute_batch(schema).unwrap();
        assert_eq!(doubtful_tables(&copy).unwrap(), ["t"]);
        assert!(allow_clashes(&copy, "t").unwrap() && is_loosened(&copy, "t").unwrap());
        copy.execute_batch("INSERT INTO t VALUES (1, 1, 'AB'), (2, 2, 'AB')").unwrap();
        assert!(is_clash(&copy.execute_batch("INSERT INTO t VALUES (1, 1, 'CD')").unwrap_err()));
    }

    #[test]
    fn rows_that_clash_in_an_index_on_like_are_all_kept() {
        let copy = Connection::open_in_memory().unwrap();
        let schema = "BEGIN; CREATE TABLE t(code); CREATE UNIQUE INDEX codes ON t(code);
            CREATE UNIQUE INDEX small ON t(length(code)) WHERE code LIKE 'a%'";
        copy.execute_batch(schema).unwrap();
        let mut insert = copy.prepare("INSERT INTO t VALUES (?)").unwrap();
        insert.execute(["ABC"]).unwrap();
        assert!(is_clash(&insert.execute(["ABD"]).unwrap_err()));
        assert!(allow_clashes(&copy, "t").unwrap());
        insert.execute(["ABD"]).unwrap();
        assert!(
            is_clash(&insert.execute(["ABD"]).unwrap_err()) && !allow_clashes(&copy, "t").unwrap()
        );
        let verdict = copy.pragma_query_value(None, "integrity_check", |row| row.get(0));
        assert_eq!(verdict, Ok("ok".to_owned()));
        assert!(not_unique("CREATE UNIQUE INDEX i ON t(a)").starts_with("CREATE INDEX i /* not"));
    }
}
