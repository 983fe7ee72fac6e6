//! SQL reaches its own database and nothing else, leaves nothing behind, and keeps to the limits.

use crate::support::*;
use tidewater_engine::Engine;
use tidewater_model::sql::{Command, Session, SqlRequest};
use tidewater_model::{Timestamp, Value};

#[test]
fn files_extensions_and_shared_state_are_out_of_reach() {
    let mut home = Home::with("CREATE TABLE t(a); CREATE VIRTUAL TABLE f USING fts5(a)");
    for sql in [
        "ATTACH 'side' AS other",
        "ATTACH ':mem' || 'ory:' AS other",
        "VACUUM INTO 'copy.db'",
        "SELECT load_extension('nothing')",
        "SELECT FTS3_TOKENIZER('simple')",
        "CREATE TEMP TABLE x(a)",
        "CREATE TABLE temp.x(a)",
        "CREATE TEMP VIEW x AS SELECT 1",
        "CREATE TEMP TRIGGER x AFTER INSERT ON t BEGIN SELECT 1; END",
        "CREATE TRIGGER temp.x AFTER INSERT ON t BEGIN SELECT 1; END",
        "CREATE VIRTUAL TABLE temp.x USING fts5(a)",
        "PRAGMA writable_schema = ON",
        "PRAGMA schema_version = 5",
        "PRAGMA temp_store_directory = '.'",
        "PRAGMA hard_heap_limit = 1",
        "PRAGMA ignore_check_constraints = 1",
        "SELECT * FROM sqlite_dbpage",
        "SELECT * FROM sqlite_stmt",
        "INSERT INTO sqlite_savepoints DEFAULT VALUES",
        "UPDATE sqlite_schema SET rootpage = 1",
        "DELETE FROM f_data",
    ] {
        let records = home.log.len();
        assert!(home.sql(sql).is_err(), "{sql}");
        assert_eq!(home.log.len(), records, "{sql}");
    }
    assert_eq!(home.value("SELECT count(*) FROM sqlite_temp_master"), 0.into());
}

#[test]
fn a_session_follows_its_client_and_reaches_no_other() {
    let engine = Engine::new();
    let [mut first, mut second] = [(); 2].map(|()| Home::new(&engine, None));
    let state = "SELECT last_insert_rowid(), changes(), total_changes(), 'a' LIKE 'A', \
                 foreign_keys, defer_foreign_keys FROM pragma_foreign_keys, pragma_defer_foreign_keys";
    let numbers = |numbers: [i64; 6]| Ok(vec![numbers.map(Value::from).to_vec()]);
    for home in [&mut first, &mut second] {
        home.sql("CREATE TABLE t(a)").unwrap();
    }
    first.sql("INSERT INTO t(rowid) VALUES (40), (41)").unwrap();
    first.sql("PRAGMA case_sensitive_like = ON").unwrap();
    first.sql("PRAGMA foreign_keys = OFF").unwrap();
    second.send(vec![Command::Describe("PRAGMA foreign_keys = OFF".into())]);
    second.sql("EXPLAIN PRAGMA case_sensitive_like = ON").unwrap();
    assert_eq!(second.sql(state), numbers([0, 0, 0, 1, 1, 0]));
    assert_eq!(first.sql(state), numbers([41, 2, 2, 0, 0, 0]));

    first.session = Session::default();
    first.sql("PRAGMA defer_foreign_keys = ON").unwrap();
    assert_eq!(second.sql(state), numbers([0, 0, 0, 1, 1, 0]));
}

#[test]
fn what_clients_send_out_of_habit_works_and_changes_nothing() {
    let mut home = Home::with("CREATE TABLE t(a PRIMARY KEY); INSERT INTO t VALUES (1)");
    let pages = home.pages.clone();
    assert_eq!(home.value("PRAGMA journal_mode = WAL"), "memory".into());
    for sql in [
        "PRAGMA synchronous = NORMAL",
        "PRAGMA busy_timeout = 5000",
        "PRAGMA page_size = 4096",
        "PRAGMA read_uncommitted",
        "PRAGMA main.table_xinfo(\"t\")",
        "PRAGMA index_list(t)",
        "PRAGMA wal_checkpoint(TRUNCATE)",
        "PRAGMA optimize",
        "SELECT * FROM pragma_optimize(-1)",
        "ANALYZE",
        "VACUUM",
        "BEGIN CONCURRENT",
        "END",
        "begin immediate transaction;",
        "ROLLBACK",
    ] {
        home.sql(sql).expect(sql);
    }
    assert!(home.pages == pages);
    for begin in ["BEGIN READONLY", "BEGIN TRANSACTION READONLY"] {
        home.sql(begin).unwrap();
        assert_eq!(home.code("DELETE FROM t"), "READ_ONLY");
        home.sql("COMMIT").unwrap();
    }
    home.sql("DELETE FROM t").unwrap();
}

#[test]
fn vacuum_gives_pages_back() {
    let mut home = Home::with("CREATE TABLE t(a); INSERT INTO t VALUES (zeroblob(300000)), (2)");
    home.sql("DELETE FROM t WHERE rowid = 1").unwrap();
    home.sql("VACUUM").unwrap();
    assert!(home.pages.0.len() < 320, "{}", home.pages.0.len());
    assert!(matches!(home.value("PRAGMA page_count"), Value::Integer(..10)));
    assert_eq!(home.value("SELECT rowid FROM t"), 2.into());
}

#[test]
fn a_statement_past_a_limit_fails_and_changes_nothing() {
    let mut home = Home::with("CREATE TABLE t(a)");
    let endless = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n)";
    assert_eq!(home.code("INSERT INTO t VALUES (zeroblob(9000000))"), "SQLITE_TOOBIG");
    assert_eq!(home.code(&format!("{endless} SELECT zeroblob(1000000) FROM n")), "TOO_LARGE");
    let insert = format!("{endless} INSERT INTO t SELECT zeroblob(1000000) FROM n");
    assert_eq!(home.code(&insert), "TOO_LARGE");
    for begin in ["SELECT 1", "BEGIN"] {
        home.sql(begin).unwrap();
        assert_eq!(home.code(&format!("{insert} LIMIT 40 RETURNING a")), "TOO_LARGE");
        if begin == "BEGIN" {
            assert_eq!(home.code("COMMIT"), "CONFLICT");
        }
        assert!(home.transaction.is_none());
    }
    assert_eq!((home.value("SELECT count(*) FROM t"), home.log.len()), (0.into(), 2));
}

#[test]
fn no_counter_tells_of_other_tenants_and_no_column_hides() {
    let mut home = Home::with("CREATE VIRTUAL TABLE f USING fts5(a); INSERT INTO f VALUES ('b')");
    for sql in ["PRAGMA main.'data_version'", "SELECT * FROM Pragma_Data_Version"] {
        assert_eq!(home.code(sql), "BAD_REQUEST", "{sql}");
    }
    assert_eq!(home.value("SELECT a FROM f('b')"), "b".into());
    let refusal = home.request(single("CREATE TABLE t(a, __Hidden__b)")).unwrap_err();
    assert!(refusal.message.contains("reserved"));
}

#[test]
fn what_indexes_keep_of_deleted_rows_needs_a_token_for_all_history() {
    let mut home = Home::with(
        "CREATE VIRTUAL TABLE f USING fts5(a); CREATE VIRTUAL TABLE g USING FTS4(a);
         CREATE VIRTUAL TABLE r USING rtree(id, x, y); CREATE TABLE loot(id INTEGER PRIMARY KEY, block BLOB);
         CREATE TABLE f_node(data); CREATE VIEW v AS SELECT id AS rowid, block FROM f_data;
         INSERT INTO f VALUES ('secret'); INSERT INTO g VALUES ('secret');
         INSERT INTO r VALUES (1, 2, 3); DELETE FROM f; DELETE FROM g WHERE rowid = 1",
    );
    let recent = |home: &mut Home, sql: &str| {
        let request = SqlRequest { token_earliest: Some(Timestamp(1)), ..single(sql) };
        home.request(request).unwrap().remove(0).map(drop).map_err(|error| error.code)
    };
    for sql in [
        "SELECT * FROM r WHERE x > 0",
        "INSERT INTO r VALUES (2, 2, 3)",
        "INSERT INTO f VALUES ('f_data')",
        "INSERT INTO g VALUES ('word')",
        "SELECT * FROM f('word'), g WHERE g MATCH 'word'",
        "SELECT count(*) FROM f_data",
        "SELECT * FROM f_node, f_content, pragma_table_info('f_data')",
        "PRAGMA integrity_check",
    ] {
        assert_eq!(recent(&mut home, sql), Ok(()), "{sql}");
    }
    home.sql("CREATE VIRTUAL TABLE by_view USING fts4(block, content=v)").unwrap();
    home.sql("CREATE VIRTUAL TABLE by_name USING fts4(root, content='G_segdir')").unwrap();
    for sql in [
        "SELECT block FROM f_data",
        "SELECT * FROM main.'F_IDX'",
        "SELECT 1 FROM g_segdir WHERE root LIKE '%secret%'",
        "SELECT * FROM g_segments",
        "SELECT * FROM r_node",
        "SELECT * FROM v",
        "SELECT * FROM by_view",
        "SELECT * FROM by_name",
        "WITH w AS (SELECT block FROM f_data) SELECT * FROM w",
        "SELECT 1 FROM (SELECT x'00' AS block) NATURAL JOIN f_data",
        "SELECT 1 FROM (SELECT x'00' AS block) JOIN f_data USING (block)",
        "SELECT block FROM (SELECT x'00' AS block) FULL JOIN 'f_data' USING (block)",
        "CREATE TABLE IF NOT EXISTS copied AS SELECT * FROM f_data",
        "SELECT (1, x'00') IN f_data",
        "INSERT OR REPLACE INTO loot SELECT * FROM f_data",
    ] {
        // This also leaves the statement prepared.
        home.sql(sql).expect(sql);
        assert_eq!(recent(&mut home, sql), Err("FORBIDDEN".into()), "{sql}");
    }
    let copy = "AFTER INSERT ON f_node BEGIN REPLACE INTO loot SELECT * FROM f_data; END";
    let create = format!("CREATE TRIGGER copy {copy}");
    assert_eq!(recent(&mut home, &create), Err("FORBIDDEN".into()));
    home.sql(&create).unwrap();
    assert_eq!(recent(&mut home, "INSERT INTO f_node VALUES (1)"), Err("FORBIDDEN".into()));
}
