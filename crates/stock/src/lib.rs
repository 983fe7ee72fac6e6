//! SQLite with no patch and no hidden columns, for tests to compare with. `rusqlite` can't serve for
//! that: in a program that links `tidewater-sqlite`, it calls the patched build.

#![allow(unsafe_code)]

use libsqlite3_sys::{self as ffi, sqlite3 as Db, sqlite3_stmt as Statement};
use std::ffi::{CStr, CString, c_char, c_int};
use std::{ptr, slice};
use tidewater_model::{Value, ValueRef};

type Prepare = unsafe extern "C" fn(
    *mut Db,
    *const c_char,
    c_int,
    *mut *mut Statement,
    *mut *const c_char,
) -> c_int;
type Column<T> = unsafe extern "C" fn(*mut Statement, c_int) -> T;

unsafe extern "C" {
    static stock_open: unsafe extern "C" fn(*const c_char, *mut *mut Db) -> c_int;
    static stock_close: unsafe extern "C" fn(*mut Db) -> c_int;
    static stock_db_config: unsafe extern "C" fn(*mut Db, c_int, ...) -> c_int;
    static stock_errmsg: unsafe extern "C" fn(*mut Db) -> *const c_char;
    static stock_get_autocommit: unsafe extern "C" fn(*mut Db) -> c_int;
    static stock_prepare_v2: Prepare;
    static stock_step: unsafe extern "C" fn(*mut Statement) -> c_int;
    static stock_finalize: unsafe extern "C" fn(*mut Statement) -> c_int;
    static stock_column_count: unsafe extern "C" fn(*mut Statement) -> c_int;
    static stock_column_name: Column<*const c_char>;
    static stock_column_type: Column<c_int>;
    static stock_column_int64: Column<i64>;
    static stock_column_double: Column<f64>;
    static stock_column_blob: Column<*const u8>;
    static stock_column_bytes: Column<c_int>;
}

pub type Rows = Vec<Vec<Value>>;

/// A database in memory, with foreign keys on.
pub struct Stock(*mut Db);

impl Stock {
    /// Panics if the script fails.
    #[track_caller]
    pub fn new(script: &str) -> Self {
        let mut stock = Self(ptr::null_mut());
        // SAFETY: the name is a C string, and the pointer is written before the call returns.
        let code = unsafe { stock_open(c":memory:".as_ptr(), &raw mut stock.0) };
        assert_eq!(code, ffi::SQLITE_OK);
        stock.run(script).expect(script);
        stock
    }

    /// Runs statements until one fails. Gives the rows of the last, or SQLite's message.
    pub fn run(&self, script: &str) -> Result<Rows, String> {
        self.run_labelled(script).map(|(_, rows)| rows)
    }

    /// As [`Stock::run`], with the names of the columns.
    pub fn run_labelled(&self, script: &str) -> Result<(Vec<String>, Rows), String> {
        let script = CString::new(script).map_err(|error| error.to_string())?;
        let (mut rest, mut labels, mut rows) = (script.as_ptr(), Vec::new(), Vec::new());
        // SAFETY: the database is open, `rest` stays inside the script, and each statement is read
        // only while it has a row, and then finalized.
        unsafe {
            let text = |text| CStr::from_ptr(text).to_string_lossy().into_owned();
            let message = || text(stock_errmsg(self.0));
            while *rest != 0 {
                let mut statement = ptr::null_mut();
                if stock_prepare_v2(self.0, rest, -1, &raw mut statement, &raw mut rest) != 0 {
                    return Err(message());
                }
                if statement.is_null() {
                    continue;
                }
                let columns = 0..stock_column_count(statement);
                labels = columns.clone().map(|at| text(stock_column_name(statement, at))).collect();
                rows.clear();
                while stock_step(statement) == ffi::SQLITE_ROW {
                    rows.push(columns.clone().map(|at| value(statement, at)).collect());
                }
                if stock_finalize(statement) != ffi::SQLITE_OK {
                    return Err(message());
                }
            }
        }
        Ok((labels, rows))
    }

    pub fn is_autocommit(&self) -> bool {
        // SAFETY: the database is open.
        unsafe { stock_get_autocommit(self.0) != 0 }
    }

    /// Unlike the pragma, this works inside a transaction.
    pub fn enforce_foreign_keys(&self, on: bool) {
        let (which, nowhere) = (ffi::SQLITE_DBCONFIG_ENABLE_FKEY, ptr::null_mut::<c_int>());
        // SAFETY: the database is open, and this option takes a number and an optional pointer.
        unsafe { stock_db_config(self.0, which, c_int::from(on), nowhere) };
    }
}

/// # Safety
/// `statement` must have a row, with a column `at`.
unsafe fn value(statement: *mut Statement, at: c_int) -> Value {
    // SAFETY: as the caller promises. The length is asked for after the bytes, as SQLite requires.
    unsafe {
        let bytes = || match stock_column_blob(statement, at) {
            start if start.is_null() => &[][..],
            start => slice::from_raw_parts(start, stock_column_bytes(statement, at) as usize),
        };
        match stock_column_type(statement, at) {
            ffi::SQLITE_INTEGER => Value::Integer(stock_column_int64(statement, at)),
            ffi::SQLITE_FLOAT => Value::Real(stock_column_double(statement, at)),
            ffi::SQLITE_TEXT => ValueRef::Text(bytes()).to_value(),
            ffi::SQLITE_BLOB => ValueRef::Blob(bytes()).to_value(),
            _ => Value::Null,
        }
    }
}

impl Drop for Stock {
    fn drop(&mut self) {
        // SAFETY: the database is open, has no statement left, and is not used again.
        unsafe { stock_close(self.0) };
    }
}
