//! Whichever allocation fails, a statement that passes the hooks gives its answer or says why not.

#![allow(unsafe_code)]

use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::types::Value;
use rusqlite::{Connection, ErrorCode, ffi};
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use tidewater_sqlite::declared::{Declarations, declare};

const SCHEMA: &str = "
    CREATE TABLE t(id INTEGER PRIMARY KEY, a __hidden__tn TEXT UNIQUE, b __hidden__rt REAL,
        __hidden__c NOT NULL DEFAULT 'c', d COLLATE __hidden__NOCASE);
    CREATE UNIQUE INDEX __hidden__former_d ON t(d);
    CREATE UNIQUE INDEX newer ON t(b) /*__hidden__newer*/;
    CREATE TABLE w(k __hidden__nt PRIMARY KEY, v UNIQUE, __hidden__c) WITHOUT ROWID;
    CREATE TABLE n(a __hidden__nn UNIQUE);
    CREATE TABLE child(a __hidden__rn REFERENCES t(a) ON UPDATE CASCADE);
    CREATE TABLE g(x, j AS (json_array(x)) STORED, k AS (json_array(j)) STORED, v AS (x + 1));
    CREATE VIEW seen AS SELECT a, coalesce(b, 0) AS b FROM t;
    INSERT INTO t VALUES (1, '10', 1, 'x'), (2, 9, '2', 'y'), (3, printf('%060d', 8), 3.5, 'z');
    INSERT INTO n SELECT a FROM t;
    INSERT INTO w VALUES (1, 1), ('2', 2);
    INSERT INTO child VALUES (9);";

const STATEMENTS: &[&str] = &[
    "SELECT id FROM t WHERE a = '9' OR d = 'X' ORDER BY b",
    "SELECT count(*) FROM n WHERE a < 10",
    "SELECT t.id FROM w LEFT JOIN t ON t.a = w.v + 8 WHERE t.a IN ('9', '10')",
    "SELECT a, b, 1, 2 FROM t UNION SELECT k, v, 1, 2 FROM w EXCEPT SELECT 9, 2, 1, 2 ORDER BY 1",
    "SELECT DISTINCT a, max(b) OVER (ORDER BY a), CASE a WHEN 9 THEN b END FROM seen",
    "WITH RECURSIVE r(a) AS (SELECT a FROM t UNION SELECT a FROM r ORDER BY 1) SELECT * FROM r",
    r#"SELECT * FROM "__hidden__order_1:t1:d1:a""#,
    "REPLACE INTO t(a, b, d, __hidden__keep___hidden__c) VALUES (10, 7, 'x') RETURNING __hidden__c",
    "REPLACE INTO w(k, v, __hidden__keep___hidden__c) VALUES (5, 1) RETURNING k",
    "UPDATE w SET k = k + 0 RETURNING k",
    "UPDATE t SET a = 11 WHERE id = 2 RETURNING a",
    "INSERT INTO g(x, j) VALUES (1, '[2]') RETURNING k",
    "PRAGMA table_info(w)",
    "SELECT fullkey, path FROM json_tree(json_object(hex(zeroblob(99)), 1), '$.' || hex(zeroblob(99)))",
    "SELECT json_array(json_group_array(id)), rank() OVER () FROM t",
];

/// How many more allocations succeed.
static ALLOWED: AtomicI64 = AtomicI64::new(i64::MAX);

type Allocate = unsafe extern "C" fn(c_int) -> *mut c_void;
type Reallocate = unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void;
static REAL: OnceLock<(Allocate, Reallocate)> = OnceLock::new();

fn real() -> Option<&'static (Allocate, Reallocate)> {
    REAL.get().filter(|_| ALLOWED.fetch_sub(1, Relaxed) > 0)
}

unsafe extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    // SAFETY: SQLite's call is passed on as it is.
    real().map_or(null_mut(), |(allocate, _)| unsafe { allocate(bytes) })
}

unsafe extern "C" fn reallocate(old: *mut c_void, bytes: c_int) -> *mut c_void {
    // SAFETY: as above.
    real().map_or(null_mut(), |(_, reallocate)| unsafe { reallocate(old, bytes) })
}

fn count_allocations() {
    // SAFETY: this program has one test, which hasn't used SQLite yet.
    unsafe {
        let mut methods: ffi::sqlite3_mem_methods = std::mem::zeroed();
        assert_eq!(ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, &raw mut methods), 0);
        REAL.set((methods.xMalloc.unwrap(), methods.xRealloc.unwrap())).unwrap();
        methods.xMalloc = Some(allocate);
        methods.xRealloc = Some(reallocate);
        assert_eq!(ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods), 0);
        assert_eq!(ffi::sqlite3_config(ffi::SQLITE_CONFIG_LOOKASIDE, 0, 0), 0);
    }
}

fn open() -> Connection {
    let connection = Connection::open_in_memory().unwrap();
    connection.execute_batch(SCHEMA).unwrap();
    tidewater_sqlite::spill_rowids(&connection);
    tidewater_sqlite::guard_parents(&connection, &["t".into()]).unwrap();
    let (name, sql) = ("w".to_owned(), "CREATE TABLE w(k INT, v)".to_owned());
    let declarations = Declarations::new(
        [(&name, &sql)].into_iter(),
        std::iter::empty(),
        std::iter::empty(),
        Vec::new(),
    );
    declare(&connection, Some(&declarations)).unwrap();
    connection
}

/// Also says whether any allocation failed.
fn run(sql: &str, allocations: i64) -> (rusqlite::Result<Vec<Vec<Value>>>, bool) {
    let connection = open();
    ALLOWED.store(allocations, Relaxed);
    let rows = tidewater_sqlite::giving_stored(&connection, || {
        let mut statement = connection.prepare(sql)?;
        let width = statement.column_count();
        statement.query_map([], |row| (0..width).map(|at| row.get(at)).collect())?.collect()
    });
    (rows, ALLOWED.swap(i64::MAX, Relaxed) < 0)
}

fn the_authorizer_stays_on() {
    for allocations in 0.. {
        let mut connection = Connection::open_in_memory().unwrap();
        connection.execute_batch("CREATE TABLE s(a INT) STRICT; INSERT INTO s VALUES (1)").unwrap();
        let judge = |context: AuthContext<'_>| match context.action {
            AuthAction::Attach { .. } => Authorization::Deny,
            _ => Authorization::Allow,
        };
        connection.authorizer(Some(judge)).unwrap();
        ALLOWED.store(allocations, Relaxed);
        let added = connection.execute_batch("ALTER TABLE s ADD b INT DEFAULT 1");
        let has_failed = ALLOWED.swap(i64::MAX, Relaxed) < 0;
        assert!(connection.prepare("ATTACH '' AS other").is_err(), "after {allocations}");
        if !has_failed {
            return added.unwrap();
        }
    }
}

#[test]
fn the_hooks_survive_a_lack_of_memory_at_any_point() {
    count_allocations();
    the_authorizer_stays_on();
    for sql in STATEMENTS {
        let expected = run(sql, i64::MAX).0.expect(sql);
        assert!(!expected.is_empty(), "{sql}");
        for allocations in 0.. {
            let (rows, has_failed) = run(sql, allocations);
            let code = rows.as_ref().err().and_then(|it| it.sqlite_error_code());
            if !has_failed || code != Some(ErrorCode::OutOfMemory) {
                assert_eq!(rows.as_ref(), Ok(&expected), "{sql}, after {allocations} allocations");
            }
            if !has_failed {
                break;
            }
        }
    }
}
