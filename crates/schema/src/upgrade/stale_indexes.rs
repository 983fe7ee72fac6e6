//! Earlier versions of Tidewater could leave an index with other entries than its table's rows give
//! today: one on a stored JSON column, one made under `case_sensitive_like`, or one that compares
//! through `likely`.

use crate::sql::{Tokens, quote};
use rusqlite::Connection;

const WORDS: [&str; 5] = ["STORED", "LIKE", "likely", "unlikely", "likelihood"];

/// Tokens are dear, so SQLite first picks the definitions that have such letters.
const CANDIDATES: &str = "
    SELECT tbl_name, sql FROM main.sqlite_schema
    WHERE rootpage > 0 AND (instr(upper(sql), 'STORED') OR instr(upper(sql), 'LIKE'))
      AND tbl_name IN (SELECT tbl_name FROM main.sqlite_schema WHERE type = 'index')";

/// The tables that may have such an index.
pub fn with_suspect_indexes(connection: &Connection) -> rusqlite::Result<Vec<String>> {
    let mut tables = Vec::new();
    for row in connection.prepare(CANDIDATES)?.query_map([], |row| row.try_into())? {
        let (table, sql): (String, String) = row?;
        let tokens = Tokens::new(&sql);
        let is_suspect = tokens.all().any(|at| WORDS.iter().any(|word| tokens.names(at, word)));
        if is_suspect && !tables.contains(&table) {
            tables.push(table);
        }
    }
    Ok(tables)
}

/// Builds a table's indexes again if any is stale. It writes nothing to a sound one.
pub fn repair(connection: &Connection) -> rusqlite::Result<()> {
    let is_stale =
        "SELECT 1 FROM temp.pragma_integrity_check(?) WHERE instr(integrity_check, 'index')";
    for table in with_suspect_indexes(connection)? {
        if connection.prepare(is_stale)?.exists([&table])? {
            connection.execute(&format!("REINDEX main.{}", quote(&table)), [])?;
        }
    }
    Ok(())
}
