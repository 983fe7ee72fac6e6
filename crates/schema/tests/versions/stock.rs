//! The build that tests compare with is stock, and the hooks leave a schema with no mark alone.

use crate::fleet::{Fleet, rows};
use tidewater_stock::Stock;

#[test]
fn both_builds_are_of_the_pinned_version_and_only_ours_hides_columns() {
    let table = "CREATE TABLE t(a, __hidden__b DEFAULT 2); INSERT INTO t(a) VALUES (1)";
    let (mut fleet, stock) = (Fleet::new(""), Stock::new(table));
    let version = "SELECT sqlite_version(), substr(sqlite_source_id(), 21, 16)";
    assert_eq!(fleet.sql(1, version), "'3.55.0'|'c63252be05c68d55'");
    assert_eq!(rows(&stock, version), Ok(fleet.sql(1, version)));
    fleet.connection.execute_batch(table).unwrap();
    assert_eq!(fleet.sql(1, "SELECT * FROM t"), "1");
    assert_eq!(rows(&stock, "SELECT * FROM t").unwrap(), "1|2");
}

#[test]
fn a_schema_with_no_mark_gets_the_plans_of_stock_sqlite() {
    let schema = "CREATE TABLE t(a, b); CREATE INDEX i ON t(b) WHERE a IS NOT NULL;
                  CREATE VIRTUAL TABLE f USING fts5(x)";
    let (mut fleet, stock) = (Fleet::new(schema), Stock::new(schema));
    for sql in [
        "SELECT * FROM t WHERE CAST(a AS INT) = 1 AND b = 2",
        "SELECT x, rank FROM f UNION SELECT a, b FROM t ORDER BY 1 COLLATE NOCASE",
    ] {
        let plan = format!("EXPLAIN QUERY PLAN {sql}");
        // A build with SQLite's assertions has more instructions, so their addresses differ.
        let words = |plan: String| plan.replace(|c: char| c.is_ascii_digit(), "");
        assert_eq!(words(fleet.sql(1, &plan)), words(rows(&stock, &plan).unwrap()));
    }
}
