//! Opens a connection over the VFS, with every hook and every stateful function sent to the host.

use super::{
    File, displaced, functions, prepared, regexp, replacing_host, row_hook, savepoints, vfs,
    with_host,
};
use crate::halt::STEPS_BETWEEN_LOOKS;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::hooks::{AuthContext, Authorization};
use rusqlite::limits::Limit;
use rusqlite::{Connection, OpenFlags, ffi};
use std::mem::ManuallyDrop;
use std::ops::{Deref, DerefMut};
use std::ptr;

/// Mostly the blocks that SQLite sets aside for small allocations and for its first pages.
const BARE_BYTES: usize = 100 << 10;

pub struct Handle(ManuallyDrop<Connection>);

/// Why a call has just failed.
pub struct LastError {
    /// The extended one.
    pub code: i32,
    pub message: String,
    /// Whether it named a place in its SQL.
    pub has_place: bool,
}

impl Handle {
    /// Only the main file's connection reports to the host's hooks.
    pub fn open(file: File) -> rusqlite::Result<Self> {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection =
            Connection::open_with_flags_and_vfs(vfs::path(file), flags, vfs::register())?;
        let mut handle = Self(ManuallyDrop::new(connection));
        handle.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
        if file == File::Main {
            handle.install_hooks()?;
            handle.replace_stateful_functions()?;
            functions::register(&handle)?;
            regexp::register(&handle)?;
            displaced::register(&handle)?;
        }
        Ok(handle)
    }

    fn install_hooks(&mut self) -> rusqlite::Result<()> {
        self.0.authorizer(Some(|context: AuthContext<'_>| {
            with_host(|host| host.authorize(context)).unwrap_or(Authorization::Deny)
        }))?;
        let must_stop =
            || with_host(|host| host.progress(STEPS_BETWEEN_LOOKS).is_ok()) != Some(true);
        self.0.progress_handler(STEPS_BETWEEN_LOOKS as i32, Some(must_stop))?;
        self.0.commit_hook(Some(|| with_host(|host| host.may_commit()) != Some(true)))?;
        self.0.rollback_hook(Some(|| _ = with_host(|host| host.rolled_back())))?;
        // SAFETY: the connection is open, and the hook needs no argument.
        let code = unsafe {
            ffi::sqlite3_preupdate_hook(self.raw(), Some(row_hook::row_changing), ptr::null_mut());
            savepoints::register(self.raw())
        };
        succeeded(code)
    }

    /// Use this instead of the pragma, which would put SQLite's own `LIKE` back.
    pub fn set_case_sensitive_like(&self, on: bool) -> rusqlite::Result<()> {
        functions::register_like(self, on)
    }

    /// The built-in ones would answer from state that all tenants share.
    fn replace_stateful_functions(&self) -> rusqlite::Result<()> {
        let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
        self.create_scalar_function("random", 0, flags, |_| {
            let mut bytes = [0; 8];
            with_host(|host| host.fill_random(&mut bytes));
            // As in SQLite, it is never the one integer that `abs` can't take.
            Ok(i64::from_le_bytes(bytes).max(-i64::MAX))
        })?;
        self.create_scalar_function("randomblob", 1, flags, |call| {
            // SAFETY: the connection is only asked for a limit.
            let limit = unsafe { call.get_connection() }?.limit(Limit::SQLITE_LIMIT_LENGTH)?;
            let len = whole_number(call).max(1);
            if len > limit.into() {
                let too_big = ffi::Error::new(ffi::SQLITE_TOOBIG);
                return Err(rusqlite::Error::SqliteFailure(too_big, None));
            }
            if with_host(|host| host.progress(len as u64 / 8).is_err()) == Some(true) {
                return succeeded(ffi::SQLITE_INTERRUPT).map(|()| Vec::new());
            }
            let mut bytes = vec![0; len as usize];
            with_host(|host| host.fill_random(&mut bytes));
            Ok(bytes)
        })
    }

    pub(super) fn raw(&self) -> *mut ffi::sqlite3 {
        // SAFETY: the pointer is used only in this module, while the connection is open.
        unsafe { self.0.handle() }
    }

    /// Drops every cached page. Returns false if it can't, because a transaction is open.
    #[must_use]
    pub fn forget_pages(&self) -> bool {
        // SAFETY: the connection is open.
        let state = unsafe { ffi::sqlite3_txn_state(self.raw(), ptr::null()) };
        if !self.is_autocommit() || state != ffi::SQLITE_TXN_NONE {
            return false;
        }
        tidewater_sqlite::sharing::free_pages(self);
        // SAFETY: the connection is open, and this control takes no argument.
        unsafe {
            let reset = ffi::SQLITE_FCNTL_RESET_CACHE;
            ffi::sqlite3_file_control(self.raw(), ptr::null(), reset, ptr::null_mut())
                == ffi::SQLITE_OK
        }
    }

    /// The memory that it takes with its schema loaded, apart from pages and statements.
    pub fn bytes(&self) -> usize {
        let (mut schema, mut most) = (0, 0);
        // SAFETY: the connection is open, and both numbers are written before the call returns.
        unsafe {
            let which = ffi::SQLITE_DBSTATUS_SCHEMA_USED;
            ffi::sqlite3_db_status(self.raw(), which, &raw mut schema, &raw mut most, 0);
        }
        BARE_BYTES + schema as usize
    }

    /// For a caller that will show no message.
    pub fn last_code(&self) -> LastError {
        // SAFETY: the connection is open.
        let code = unsafe { ffi::sqlite3_extended_errcode(self.raw()) };
        LastError { code, message: String::new(), has_place: false }
    }

    pub fn last_error(&self) -> LastError {
        // SAFETY: the connection is open, and the message is copied at once.
        unsafe {
            LastError {
                code: ffi::sqlite3_extended_errcode(self.raw()),
                message: prepared::copy(ffi::sqlite3_errmsg(self.raw())).unwrap_or_default(),
                has_place: ffi::sqlite3_error_offset(self.raw()) >= 0,
            }
        }
    }
}

pub(super) fn succeeded(code: i32) -> rusqlite::Result<()> {
    let failure = || rusqlite::Error::SqliteFailure(ffi::Error::new(code), None);
    (code == ffi::SQLITE_OK).then_some(()).ok_or_else(failure)
}

fn whole_number(call: &Context<'_>) -> i64 {
    use rusqlite::types::ValueRef;
    match call.get_raw(0) {
        ValueRef::Integer(integer) => integer,
        ValueRef::Real(real) => real as i64,
        ValueRef::Text(text) => String::from_utf8_lossy(text).trim().parse().unwrap_or(0),
        ValueRef::Null | ValueRef::Blob(_) => 0,
    }
}

impl Deref for Handle {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.0
    }
}

impl DerefMut for Handle {
    fn deref_mut(&mut self) -> &mut Connection {
        &mut self.0
    }
}

impl Drop for Handle {
    /// Closing rolls back, and must not write to whichever database the thread is serving.
    fn drop(&mut self) {
        // SAFETY: the connection is not used again.
        replacing_host(None, || unsafe { ManuallyDrop::drop(&mut self.0) });
    }
}
