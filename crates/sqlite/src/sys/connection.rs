//! Connections, and what hangs on them.

use super::*;
use rusqlite::{Connection, ffi};
use std::ffi::{CStr, c_void};
use std::marker::PhantomData;
use std::ptr::null_mut;
use std::sync::Arc;

fn checked(code: i32) -> rusqlite::Result<()> {
    match code {
        ffi::SQLITE_OK => Ok(()),
        code => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

impl Db {
    #[inline]
    pub fn of(connection: &Connection) -> Self {
        // SAFETY: the connection is open.
        unsafe { Self::from_raw(connection.handle()) }
    }

    /// # Safety
    ///
    /// The connection must be open, and in use by no other thread.
    #[inline]
    pub unsafe fn from_raw(db: *mut ffi::sqlite3) -> Self {
        // SAFETY: an open connection isn't null.
        Self(unsafe { NonNull::new_unchecked(db.cast()) })
    }

    fn raw(self) -> *mut ffi::sqlite3 {
        self.0.as_ptr().cast()
    }

    pub fn is_out_of_memory(self) -> bool {
        self.malloc_failed() != 0
    }

    pub fn is_reading_schema(self) -> bool {
        self.init_busy() != 0
    }

    #[inline]
    pub fn main(self) -> File {
        // SAFETY: every connection has `main` and `temp`.
        unsafe { Array::new(self.files(), 2).get_unchecked(0) }
    }

    #[inline]
    pub fn temp(self) -> File {
        // SAFETY: as above.
        unsafe { Array::new(self.files(), 2).get_unchecked(1) }
    }

    /// The main file's, if a write transaction is open.
    fn written_btree(self) -> Option<super::Btree> {
        // SAFETY: the connection is open.
        let state = unsafe { ffi::sqlite3_txn_state(self.raw(), c"main".as_ptr()) };
        self.main().btree().filter(|_| state == ffi::SQLITE_TXN_WRITE)
    }

    /// Frees the main file's cached pages, one by one, unless some are in use.
    pub fn free_pages(self) {
        let Some(pager) = self.main().btree().map(|it| it.pager()) else { return };
        let cache = pager.cache();
        if cache.is_alone() && cache.count() == cache.unused_count() {
            // SAFETY: the list of unused pages has that many, and no other connection's.
            (0..cache.count()).for_each(|_| unsafe { cache.free_oldest() });
            cache.highest_number_mut().set(0);
            // With nothing cached, the next read needn't ask whether the file has changed.
            pager.has_read_mut().set(false);
        }
    }

    /// Returns the root page that has moved to `root`, or zero.
    pub fn drop_tree(self, root: i32) -> rusqlite::Result<i32> {
        let (mut moved, btree) = (0, self.written_btree());
        // SAFETY: a write transaction is open.
        let code = btree.map(|it| Field::lend(&mut moved, |to| unsafe { it.drop_tree(root, to) }));
        checked(code.unwrap_or(ffi::SQLITE_MISUSE)).map(|()| moved)
    }

    /// Returns its root page.
    pub fn create_tree(self, flags: i32) -> rusqlite::Result<u32> {
        let (mut root, btree) = (0, self.written_btree());
        // SAFETY: a write transaction is open.
        let code = btree.map(|it| Field::lend(&mut root, |root| unsafe { it.create(root, flags) }));
        checked(code.unwrap_or(ffi::SQLITE_MISUSE)).map(|()| root)
    }

    pub fn restart_fts5_cursor_numbers(self) {
        if let Some(data) = self.module(Text::of(c"fts5")).and_then(|it| NonNull::new(it.data())) {
            Fts5(data).last_cursor_mut().set(0);
        }
    }

    /// An empty database in memory, which lasts as long as the parser.
    pub fn scratch(parse: Parse) -> rusqlite::Result<Self> {
        unsafe extern "C" fn close(_: Db, scratch: *mut ffi::sqlite3) {
            // SAFETY: the parser hands it back once.
            unsafe { ffi::sqlite3_close(scratch) };
        }
        let mut db = null_mut();
        let flags = ffi::SQLITE_OPEN_READWRITE | ffi::SQLITE_OPEN_CREATE | ffi::SQLITE_OPEN_NOMUTEX;
        // SAFETY: the parser closes it, even if it failed to open, and it is used only if it didn't.
        unsafe {
            let code = ffi::sqlite3_open_v2(c":memory:".as_ptr(), &raw mut db, flags, null_mut());
            let is_kept = parse.clean_up_later(close as Address, db.cast());
            checked(if is_kept { code } else { ffi::SQLITE_NOMEM }).map(|()| Self::from_raw(db))
        }
    }

    pub fn execute(self, sql: &CStr) -> rusqlite::Result<()> {
        // SAFETY: the connection is open.
        checked(unsafe {
            ffi::sqlite3_exec(self.raw(), sql.as_ptr(), None, null_mut(), null_mut())
        })
    }
}

impl Methods {
    pub fn have_shadow_tables(self) -> bool {
        self.version() >= 3 && !self.shadow_name().is_null()
    }
}

/// A name under which a connection can hold a `T` for its hooks.
pub struct Attachment<T>(&'static CStr, PhantomData<T>);

impl<T: Send + Sync> Attachment<T> {
    /// # Safety
    ///
    /// Nothing else may use this name for a connection's data.
    pub const unsafe fn named(name: &'static CStr) -> Self {
        Self(name, PhantomData)
    }

    pub fn set(&self, db: Db, value: Option<Arc<T>>) -> rusqlite::Result<()> {
        unsafe extern "C" fn release<T>(value: *mut c_void) {
            // SAFETY: this is the pointer that `set` made, and SQLite hands it back once.
            drop(unsafe { Arc::from_raw(value.cast::<T>()) });
        }
        let value = value.map_or(null_mut(), |it| Arc::into_raw(it).cast_mut().cast());
        let name = self.0.as_ptr();
        // SAFETY: the connection is open, and owns the value from now on.
        checked(unsafe { ffi::sqlite3_set_clientdata(db.raw(), name, value, Some(release::<T>)) })
    }

    pub fn get(&self, db: Db) -> Option<Arc<T>> {
        // SAFETY: only `set` uses the name, and the connection still holds the count that it gave.
        unsafe {
            let value = NonNull::new(ffi::sqlite3_get_clientdata(db.raw(), self.0.as_ptr()))?;
            Arc::increment_strong_count(value.cast::<T>().as_ptr());
            Some(Arc::from_raw(value.cast::<T>().as_ptr()))
        }
    }
}
