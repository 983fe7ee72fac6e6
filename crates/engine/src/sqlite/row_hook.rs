//! SQLite's pre-update hook, which reports each row just before it changes.

use super::with_host;
use rusqlite::ffi::{self, sqlite3, sqlite3_value};
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::{self, NonNull};
use tidewater_model::ValueRef;
use tidewater_model::changes::Op;
use tidewater_schema::from_sqlite;
use tidewater_sqlite::values;

pub struct RowChange<'a> {
    db: *mut sqlite3,
    pub op: Op,
    /// Its name's bytes.
    pub table: &'a [u8],
    pub old_rowid: i64,
    pub new_rowid: i64,
}

type Getter = unsafe extern "C" fn(*mut sqlite3, c_int, *mut *mut sqlite3_value) -> c_int;

impl RowChange<'_> {
    /// `None` if SQLite couldn't read it. Columns count as `PRAGMA table_xinfo` lists them.
    pub fn old_value(&self, column: usize) -> Option<ValueRef<'_>> {
        self.value(ffi::sqlite3_preupdate_old, column)
    }

    pub fn new_value(&self, column: usize) -> Option<ValueRef<'_>> {
        self.value(ffi::sqlite3_preupdate_new, column)
    }

    /// Whether this is no delete, though reported as one, but a write into one of the row's blobs.
    pub fn is_blob_write(&self) -> bool {
        // SAFETY: a `RowChange` exists only during the hook.
        self.op == Op::Delete && unsafe { ffi::sqlite3_preupdate_blobwrite(self.db) } >= 0
    }

    /// Whether this deletes a row that is [in a write's way](tidewater_sqlite::displaced).
    pub fn is_displaced(&self) -> bool {
        self.op == Op::Delete
            && tidewater_sqlite::displaced::is_displaced()
            && !self.is_blob_write()
    }

    /// Whether this inserts a row whose rowid was left to SQLite.
    pub fn has_picked_rowid(&self) -> bool {
        // SAFETY: a `RowChange` exists only during the hook.
        let picked = || unsafe { tidewater_sqlite::picked_rowid(self.db) };
        self.op == Op::Insert && self.new_rowid != 0 && self.new_rowid == picked()
    }

    pub fn has_foreign_keys_on(&self) -> bool {
        let mut is_on: c_int = 0;
        // SAFETY: the connection is open, and a negative setting only asks.
        unsafe {
            ffi::sqlite3_db_config(self.db, ffi::SQLITE_DBCONFIG_ENABLE_FKEY, -1, &raw mut is_on)
        };
        is_on != 0
    }

    /// How many triggers deep the change is made.
    pub fn depth(&self) -> i32 {
        // SAFETY: a `RowChange` exists only during the hook.
        unsafe { ffi::sqlite3_preupdate_depth(self.db) }
    }

    fn value(&self, get: Getter, column: usize) -> Option<ValueRef<'_>> {
        let mut value = ptr::null_mut();
        // SAFETY: a `RowChange` exists only during the hook, and SQLite keeps the value until then.
        unsafe {
            let found = get(self.db, column as c_int, &mut value) == ffi::SQLITE_OK;
            NonNull::new(value).filter(|_| found).map(|it| from_sqlite(values::borrow(it)))
        }
    }
}

pub(super) unsafe extern "C" fn row_changing(
    _: *mut c_void,
    db: *mut sqlite3,
    op: c_int,
    schema: *const c_char,
    table: *const c_char,
    old_rowid: i64,
    new_rowid: i64,
) {
    // SAFETY: SQLite passes two C strings that outlive the call.
    let (schema, table) = unsafe { (CStr::from_ptr(schema), CStr::from_ptr(table).to_bytes()) };
    let op = match op {
        ffi::SQLITE_INSERT => Op::Insert,
        ffi::SQLITE_UPDATE => Op::Update,
        _ => Op::Delete,
    };
    if schema == c"main" {
        with_host(|host| host.row_changing(&RowChange { db, op, table, old_rowid, new_rowid }));
    }
}
