//! What `PRAGMA table_info` and `table_xinfo` describe in place of a connection's own tables.

use rusqlite::{Connection, ffi};
use std::ffi::c_void;
use std::sync::Arc;

/// In the layout that `c/declared.c` reads.
#[derive(Clone, Debug)]
pub struct Declarations(Arc<Vec<u8>>);

impl Declarations {
    /// Each table's and view's name and SQL, which have no NUL, in an order in which they can be made.
    pub fn new<'a>(
        tables: impl Iterator<Item = (&'a String, &'a String)>,
        views: impl Iterator<Item = (&'a String, &'a String)>,
    ) -> Self {
        let all = tables.map(|it| ('t', it)).chain(views.map(|it| ('v', it)));
        let text: String =
            all.map(|(kind, (name, sql))| format!("{kind}{name}\0{sql}\0")).collect();
        Self(Arc::new((text + "\0").into_bytes()))
    }
}

/// With `None`, the connection describes its own tables again.
pub fn declare(
    connection: &Connection,
    declarations: Option<&Declarations>,
) -> rusqlite::Result<()> {
    unsafe extern "C" fn release(owner: *mut c_void) {
        // SAFETY: this is the pointer that `declare` made, and SQLite hands it back once.
        drop(unsafe { Arc::from_raw(owner.cast::<Vec<u8>>()) });
    }
    let null = std::ptr::null_mut::<c_void>();
    let owner = declarations.map_or(null, |it| Arc::into_raw(it.0.clone()).cast_mut().cast());
    let bytes = declarations.map_or(null, |it| it.0.as_ptr().cast_mut().cast());
    // SAFETY: the connection is open. The bytes are only read, and only while their owner is set.
    let code = unsafe {
        let (db, name) = (connection.handle(), c"tidewater_declared".as_ptr());
        ffi::sqlite3_set_clientdata(db, name, null, None);
        match ffi::sqlite3_set_clientdata(db, c"tidewater_owner".as_ptr(), owner, Some(release)) {
            ffi::SQLITE_OK => ffi::sqlite3_set_clientdata(db, name, bytes, None),
            code => code,
        }
    };
    match code {
        ffi::SQLITE_OK => Ok(()),
        code => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}
