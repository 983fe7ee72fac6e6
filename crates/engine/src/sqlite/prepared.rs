//! A prepared statement that owns its place in a cache, and binds and returns values exactly.

use super::{Handle, prefetch};
use rusqlite::ffi::{self, sqlite3_stmt};
use std::ffi::{CStr, c_char, c_int};
use std::ptr::{self, NonNull};
use tidewater_model::ValueRef;
use tidewater_model::sql::{Columns, ResultColumn};
use tidewater_sqlite::values;

/// A long program has much that most runs leave out.
const PREFETCHED_BYTES: usize = 2560;

/// It must stay with its [`Handle`], and be dropped first.
pub struct Prepared(NonNull<sqlite3_stmt>);

// SAFETY: SQLite lets a connection and its statements move between threads, which they do together.
unsafe impl Send for Prepared {}

impl Prepared {
    /// Prepares the first statement of `sql`, if it has one, and gives the text that follows it.
    /// The error is in the handle.
    pub fn new<'a>(handle: &Handle, sql: &'a str) -> Result<Option<(Self, &'a str)>, ()> {
        let (mut statement, mut tail) = (ptr::null_mut(), ptr::null());
        // SAFETY: SQLite reads no more than the given length, and keeps its own copy.
        let code = unsafe {
            let (text, len) = (sql.as_ptr().cast(), c_int::try_from(sql.len()).map_err(drop)?);
            // Cached statements would use up the connection's quick blocks, which running ones need.
            let lasting = ffi::SQLITE_PREPARE_PERSISTENT as _;
            ffi::sqlite3_prepare_v3(handle.raw(), text, len, lasting, &mut statement, &mut tail)
        };
        let with_tail = |statement| (Self(statement), &sql[tail.addr() - sql.as_ptr().addr()..]);
        (code == ffi::SQLITE_OK).then(|| NonNull::new(statement).map(with_tail)).ok_or(())
    }

    /// Has the CPU fetch what [`Prepared::prefetch_program`] reads.
    pub fn prefetch(&self) {
        prefetch(self.0.as_ptr(), values::STATEMENT_BYTES);
    }

    pub fn prefetch_program(&self) {
        // SAFETY: the statement is live.
        for (start, bytes) in unsafe { values::memory_of(self.0) } {
            prefetch(start, bytes.min(PREFETCHED_BYTES));
        }
    }

    pub fn is_read_only(&self) -> bool {
        // SAFETY: the statement is live.
        unsafe { ffi::sqlite3_stmt_readonly(self.0.as_ptr()) != 0 }
    }

    pub fn uses_virtual_tables(&self) -> bool {
        // SAFETY: the statement is live.
        unsafe { tidewater_sqlite::sharing::uses_virtual_tables(self.0) }
    }

    pub fn bytes(&self) -> usize {
        // SAFETY: the statement is live.
        unsafe { ffi::sqlite3_stmt_status(self.0.as_ptr(), ffi::SQLITE_STMTSTATUS_MEMUSED, 0) as _ }
    }

    /// Each one's name with its prefix, or `None` for a bare `?` or an unused number.
    pub fn parameters(&self) -> Vec<Option<String>> {
        let statement = self.0.as_ptr();
        // SAFETY: the statement is live, and each name is copied at once.
        unsafe {
            let count = ffi::sqlite3_bind_parameter_count(statement);
            (1..=count).map(|n| copy(ffi::sqlite3_bind_parameter_name(statement, n))).collect()
        }
    }

    /// `type_of` may give a table's column another type than the one that it is stored with.
    pub fn columns(&self, type_of: impl Fn(&str, &str) -> Option<String>) -> Columns {
        let statement = self.0.as_ptr();
        // SAFETY: the statement is live, and each name is copied at once.
        unsafe {
            let given_type = |n| {
                let table = copy(ffi::sqlite3_column_table_name(statement, n))?;
                type_of(&table, &copy(ffi::sqlite3_column_origin_name(statement, n))?)
            };
            let column = |n| ResultColumn {
                name: copy(ffi::sqlite3_column_name(statement, n)).unwrap_or_default(),
                declared_type: given_type(n).or(copy(ffi::sqlite3_column_decltype(statement, n))),
            };
            (0..ffi::sqlite3_column_count(statement)).map(column).collect()
        }
    }

    /// Runs the statement to its end, and calls `row` with each row's values until that says to
    /// stop. Every parameter must have an argument. `failed` finds the error in the handle.
    ///
    /// Numbers stay bound afterwards. Unbinding that of `LIMIT ?`, as ORMs write it, would have
    /// SQLite plan the statement again each time.
    pub fn run<'v, E>(
        &mut self,
        args: impl Iterator<Item = ValueRef<'v>> + Clone,
        mut row: impl FnMut(Row<'_>) -> bool,
        failed: impl FnOnce() -> E,
    ) -> Result<(), E> {
        let statement = self.0.as_ptr();
        // SAFETY: the arguments outlive this call, and text and blobs are unbound before it returns. A row's
        // values are lent out only until the next step.
        unsafe {
            let bound = (1..).zip(args.clone()).all(|(n, value)| bind(statement, n, value));
            while bound && ffi::sqlite3_step(statement) == ffi::SQLITE_ROW {
                if !row(Row(self)) {
                    break;
                }
            }
            let ran = bound && ffi::sqlite3_reset(statement) == ffi::SQLITE_OK;
            let ran = ran.then_some(()).ok_or_else(failed);
            let borrowed = |(_, value): &_| matches!(value, ValueRef::Text(_) | ValueRef::Blob(_));
            for (n, _) in (1..).zip(args).filter(borrowed) {
                ffi::sqlite3_bind_null(statement, n);
            }
            ran
        }
    }
}

/// The values of the row that a statement has just stepped to.
pub struct Row<'a>(&'a Prepared);

impl<'a> Row<'a> {
    #[inline]
    pub fn values(self) -> impl Iterator<Item = ValueRef<'a>> {
        // SAFETY: the statement is at a row, and can't step while it is borrowed.
        unsafe { values::of_row(self.0.0) }.map(tidewater_schema::from_sqlite)
    }
}

impl Drop for Prepared {
    fn drop(&mut self) {
        // SAFETY: the statement is live, and is not used again.
        unsafe { ffi::sqlite3_finalize(self.0.as_ptr()) };
    }
}

/// # Safety
/// The statement must be live, and the value must outlive the binding.
unsafe fn bind(statement: *mut sqlite3_stmt, n: c_int, value: ValueRef<'_>) -> bool {
    let borrowed = ffi::SQLITE_STATIC();
    // SAFETY: as the caller promises. An empty slice's pointer is not null, so it isn't NULL.
    let code = unsafe {
        match value {
            ValueRef::Null => ffi::sqlite3_bind_null(statement, n),
            ValueRef::Integer(integer) => ffi::sqlite3_bind_int64(statement, n, integer),
            ValueRef::Real(real) => ffi::sqlite3_bind_double(statement, n, real),
            ValueRef::Text(text) => {
                let (start, len) = (text.as_ptr().cast(), text.len() as u64);
                ffi::sqlite3_bind_text64(statement, n, start, len, borrowed, ffi::SQLITE_UTF8 as u8)
            }
            ValueRef::Blob(blob) => {
                let (start, len) = (blob.as_ptr().cast(), blob.len() as u64);
                ffi::sqlite3_bind_blob64(statement, n, start, len, borrowed)
            }
        }
    };
    code == ffi::SQLITE_OK
}

/// # Safety
/// `text` must be null or a C string.
pub(super) unsafe fn copy(text: *const c_char) -> Option<String> {
    // SAFETY: as the caller promises.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_string_lossy().into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::open_handle;
    use crate::host::Host;
    use crate::{Context, MemoryPages};

    #[test]
    fn neither_small_ids_nor_a_failure_have_a_statement_planned_again() {
        let plans = Host::serve(Context::new(&mut MemoryPages::default(), None), |host| {
            let handle = open_handle(host)?;
            let sql =
                "SELECT abs(?1), (SELECT name FROM sqlite_schema WHERE rootpage = ?1) LIMIT ?2";
            let (mut prepared, _) = Prepared::new(&handle, sql).unwrap().unwrap();
            Ok([5, 1, 5, 0, i64::MIN, 5].map(|id| {
                let args = [id, 30].map(ValueRef::Integer).into_iter();
                assert_eq!(prepared.run(args, |_| true, || ()).is_err(), id == i64::MIN);
                let again = ffi::SQLITE_STMTSTATUS_REPREPARE;
                // SAFETY: the statement is live.
                unsafe { ffi::sqlite3_stmt_status(prepared.0.as_ptr(), again, 0) }
            }))
        });
        // The first run plans for its limit.
        assert_eq!(plans.unwrap(), [1; 6]);
    }
}
