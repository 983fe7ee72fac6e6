//! SQLite's own faults. Each script ends with what it should give, a row to a comment. Those in
//! `mended` are named after their patch in `c/faults`, and those in `open` are expected to fail.
//! Those in `damaged` write to shadow tables, as a session that is loading may.
//!
//! Only the sanitized build is sure to notice a use of freed memory.

use rusqlite::config::DbConfig::SQLITE_DBCONFIG_DEFENSIVE;
use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::types::ValueRef;
use rusqlite::{Batch, Connection};
use std::fs;
use std::path::{Path, PathBuf};
use tidewater_sqlite as _;

fn show(value: ValueRef<'_>) -> String {
    match value {
        ValueRef::Null => "NULL".into(),
        ValueRef::Integer(it) => it.to_string(),
        ValueRef::Real(it) => format!("{it:?}"),
        ValueRef::Text(it) | ValueRef::Blob(it) => String::from_utf8_lossy(it).into(),
    }
}

/// The rows of all statements, and then the error that stopped them, if any.
fn run_as(is_defensive: bool, sql: &str) -> Vec<String> {
    let connection = Connection::open_in_memory().unwrap();
    connection.set_db_config(SQLITE_DBCONFIG_DEFENSIVE, is_defensive).unwrap();
    let mut lines = Vec::new();
    let ended = Batch::new(&connection, sql).for_each(|mut statement| {
        let width = statement.column_count();
        let mut rows = statement.raw_query();
        while let Some(row) = rows.next()? {
            lines.push(Vec::from_iter((0..width).map(|n| show(row.get_ref_unwrap(n)))).join("|"));
        }
        Ok(())
    });
    lines.extend(ended.err().map(|error| format!("error: {error}")));
    lines
}

fn run(sql: &str) -> Vec<String> {
    run_as(true, sql)
}

/// Each script in `folder`, with what it gave and what it should give.
fn outcomes(folder: &str) -> impl Iterator<Item = (PathBuf, Vec<String>, Vec<String>)> {
    let is_defensive = folder != "damaged";
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sqlite_faults").join(folder);
    fs::read_dir(folder).unwrap().map(move |entry| {
        let path = entry.unwrap().path();
        // So that a crash names its script.
        eprintln!("{}", path.display());
        let sql = fs::read_to_string(&path).unwrap();
        let right = sql.lines().filter_map(|line| line.strip_prefix("-- ")).map(String::from);
        (path, run_as(is_defensive, &sql), right.collect())
    })
}

fn list(count: usize, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(", ")
}

#[test]
fn mended_faults_give_right_answers() {
    for (path, given, right) in outcomes("mended").chain(outcomes("damaged")) {
        assert_eq!(given, right, "{}", path.display());
    }
}

#[test]
fn open_faults_still_fail() {
    for (path, given, right) in outcomes("open") {
        assert_ne!(given, right, "{} is mended", path.display());
    }
}

#[test]
fn groups_with_many_indexed_expressions_are_sorted() {
    let terms = list(136, |n| format!("a + {n}"));
    let given = run(&format!(
        "CREATE TABLE t(g, a);
         CREATE INDEX wide ON t({terms});
         INSERT INTO t VALUES (0, 500), (1, 501), (0, 502), (1, 503);
         SELECT g, count(*), sum(max({terms})) FROM t WHERE a + 0 > 0 GROUP BY g"
    ));
    assert_eq!(given, ["0|2|1272", "1|2|1274"]);
}

#[test]
fn an_indexed_expression_past_the_limit_of_aggregate_terms_is_refused() {
    let columns = list(999, |n| format!("c{n}"));
    let sums = list(999, |n| format!("sum(x.c{n} + y.c{n})"));
    let given = run(&format!(
        "CREATE TABLE t({columns});
         CREATE TABLE u(g, a);
         CREATE INDEX i ON u(a + 1, a + 2, a + 3, a + 4, g);
         SELECT {sums}, sum((a + 1) * (a + 2) * (a + 3) * (a + 4))
         FROM u INDEXED BY i, t x, t y GROUP BY g"
    ));
    assert!(given[0].starts_with("error: more than 2000 aggregate terms"), "{given:?}");
}

#[test]
fn explain_gives_no_address() {
    let given = run("EXPLAIN SELECT * FROM json_each('[]')");
    assert!(given.iter().any(|line| line.contains("|vtab:json_each|")), "{given:?}");
}

#[test]
fn the_authorizer_hears_of_the_columns_that_a_join_compares() {
    let mut connection = Connection::open_in_memory().unwrap();
    connection.execute_batch("CREATE TABLE secret(x)").unwrap();
    let judge = |context: AuthContext<'_>| match context.action {
        AuthAction::Read { table_name: "secret", column_name: "x" } => Authorization::Deny,
        _ => Authorization::Allow,
    };
    connection.authorizer(Some(judge)).unwrap();
    for sql in [
        "SELECT 1 FROM (SELECT 1 AS x) NATURAL JOIN secret",
        "SELECT x FROM secret FULL JOIN (SELECT 1 AS x) USING (x)",
    ] {
        let error = connection.prepare(sql).expect_err(sql);
        assert!(error.to_string().contains("prohibited"), "{sql}: {error}");
    }
}

#[test]
fn a_chain_of_deep_formulas_is_refused() {
    let sum = " + 1".repeat(900);
    let columns = list(900, |n| format!("c{} AS (c{n}{sum})", n + 1));
    let given = run(&format!("CREATE TABLE t(c0, {columns}); SELECT c900 FROM t"));
    assert!(given[0].starts_with("error: "), "{given:?}");
}
