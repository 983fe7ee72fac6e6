//! A VFS with no files. Pages come from the host, and temporary files are memory or the host's.
//!
//! It has no way to open a path or load a library, so no SQL can reach either.

use super::blocks::Blocks;
use super::{File, Halt, containing, with_host};
use crate::{PAGE_BYTES, ScratchFile};
use rusqlite::ffi::{self, sqlite3_file, sqlite3_vfs};
use std::ffi::{CStr, c_char, c_int, c_void};
use std::slice;
use std::sync::Once;

const NAME: &CStr = c"tidewater";
const PAGE: i64 = PAGE_BYTES as i64;
/// 1970 on SQLite's clock, which counts milliseconds of Julian days.
const UNIX_EPOCH_MS: i64 = 210_866_760_000_000;

#[repr(C)]
struct OpenFile {
    base: sqlite3_file,
    content: Content,
}

enum Content {
    Pages(File),
    Scratch(Blocks),
    /// With its length.
    Lent(Box<dyn ScratchFile>, u64),
}

pub fn path(file: File) -> &'static str {
    match file {
        File::Main => "main",
        File::Side => "side",
        File::Kept => unreachable!("it isn't a SQLite file"),
    }
}

/// Returns the name to open connections with.
pub fn register() -> &'static CStr {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let vfs = Box::leak(Box::new(sqlite3_vfs {
            iVersion: 2,
            szOsFile: size_of::<OpenFile>() as c_int,
            mxPathname: 64,
            zName: NAME.as_ptr(),
            xOpen: Some(open),
            xDelete: Some(delete),
            xAccess: Some(access),
            xFullPathname: Some(full_pathname),
            xCurrentTimeInt64: Some(current_time),
            // SAFETY: every other field is a pointer that may be null.
            ..unsafe { std::mem::zeroed() }
        }));
        // SAFETY: the VFS lives for ever. Not being the default, it is never asked for entropy.
        assert_eq!(unsafe { ffi::sqlite3_vfs_register(vfs, 0) }, ffi::SQLITE_OK);
    });
    NAME
}

static METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(do_nothing),
    xFileSize: Some(file_size),
    xLock: Some(do_nothing),
    xUnlock: Some(do_nothing),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(file_control),
    xSectorSize: None,
    xDeviceCharacteristics: Some(device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    _: *mut c_int,
) -> c_int {
    let content = if flags & ffi::SQLITE_OPEN_MAIN_DB == 0 {
        match with_host(|host| host.open_scratch()) {
            Some(Ok(Some(lent))) => Content::Lent(lent, 0),
            // A host that has failed stops the statement itself.
            _ => Content::Scratch(Blocks::default()),
        }
    // SAFETY: SQLite always names a main database.
    } else if unsafe { CStr::from_ptr(name) }.to_bytes() == path(File::Side).as_bytes() {
        Content::Pages(File::Side)
    } else {
        Content::Pages(File::Main)
    };
    let opened = OpenFile { base: sqlite3_file { pMethods: &METHODS }, content };
    // SAFETY: SQLite gives `szOsFile` bytes, aligned to eight.
    unsafe { file.cast::<OpenFile>().write(opened) };
    ffi::SQLITE_OK
}

/// # Safety
/// `file` must have been filled by [`open`], and be used by one thread at a time.
unsafe fn content<'a>(file: *mut sqlite3_file) -> &'a mut Content {
    // SAFETY: as the caller promises.
    unsafe { &mut (*file.cast::<OpenFile>()).content }
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite closes each open file once.
    if let Content::Scratch(bytes) = unsafe { file.cast::<OpenFile>().read() }.content {
        with_host(|host| host.release_scratch(bytes.len()));
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn read(file: *mut sqlite3_file, out: *mut c_void, len: c_int, at: i64) -> c_int {
    // SAFETY: SQLite passes an open file and a buffer of `len` bytes, which is only written to.
    let (content, out) =
        unsafe { (content(file), slice::from_raw_parts_mut(out.cast::<u8>(), len as usize)) };
    containing(|| read_content(content, at, out)).unwrap_or(ffi::SQLITE_IOERR_READ)
}

fn read_content(content: &mut Content, at: i64, out: &mut [u8]) -> c_int {
    let len = out.len();
    match content {
        Content::Pages(file) => match read_within_page(*file, at, out) {
            Some(Ok(())) => ffi::SQLITE_OK,
            _ => ffi::SQLITE_IOERR_READ,
        },
        Content::Scratch(bytes) => {
            let rest = bytes.len().saturating_sub(at as usize);
            let (found, missing) = out.split_at_mut(rest.min(len));
            bytes.read(at as usize, found);
            missing.fill(0);
            if missing.is_empty() { ffi::SQLITE_OK } else { ffi::SQLITE_IOERR_SHORT_READ }
        }
        Content::Lent(lent, length) => {
            let rest = length.saturating_sub(at as u64).min(len as u64);
            let (found, missing) = out.split_at_mut(rest as usize);
            missing.fill(0);
            match lent.read_at(found, at as u64) {
                Ok(()) if missing.is_empty() => ffi::SQLITE_OK,
                Ok(()) => ffi::SQLITE_IOERR_SHORT_READ,
                Err(error) => {
                    with_host(|host| host.scratch_failed(error));
                    ffi::SQLITE_IOERR_READ
                }
            }
        }
    }
}

/// SQLite reads whole pages, or a part of one: the file's header, or a long value's overflow.
fn read_within_page(file: File, at: i64, out: &mut [u8]) -> Option<Result<(), Halt>> {
    let (number, offset) = ((at / PAGE) as u32, (at % PAGE) as usize);
    with_host(|host| {
        if let (0, Ok(page)) = (offset, (&mut *out).try_into()) {
            return host.read_page(file, number, page);
        }
        let mut page = [0; PAGE_BYTES];
        host.read_page(file, number, &mut page)?;
        out.copy_from_slice(page.get(offset..offset + out.len()).ok_or(Halt)?);
        Ok(())
    })
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    new: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite passes an open file and `len` bytes.
    let (content, new) =
        unsafe { (content(file), slice::from_raw_parts(new.cast::<u8>(), len as usize)) };
    let written = with_host(|host| match content {
        Content::Pages(file) => {
            assert_eq!(at % PAGE, 0, "SQLite writes whole pages");
            host.write_page(*file, (at / PAGE) as u32, new.try_into().expect("a whole page"))
        }
        Content::Scratch(bytes) => {
            let end = at as usize + new.len();
            if end > bytes.len() {
                host.reserve_scratch(end - bytes.len())?;
                bytes.resize(end);
            }
            bytes.write(at as usize, new);
            Ok(())
        }
        Content::Lent(lent, length) => {
            *length = (at as u64 + new.len() as u64).max(*length);
            lent.write_at(new, at as u64).map_err(|error| host.scratch_failed(error))
        }
    });
    if matches!(written, Some(Ok(()))) { ffi::SQLITE_OK } else { ffi::SQLITE_FULL }
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, size: i64) -> c_int {
    // SAFETY: SQLite passes an open file.
    match unsafe { content(file) } {
        Content::Pages(file) => _ = with_host(|host| host.truncate(*file, (size / PAGE) as u32)),
        Content::Scratch(bytes) => {
            with_host(|host| host.release_scratch(bytes.len().saturating_sub(size as usize)));
            bytes.resize(bytes.len().min(size as usize));
        }
        Content::Lent(_, length) => *length = (size as u64).min(*length),
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn file_size(file: *mut sqlite3_file, out: *mut i64) -> c_int {
    // SAFETY: SQLite passes an open file.
    let size = match unsafe { content(file) } {
        Content::Pages(file) => with_host(|host| i64::from(host.page_count(*file)) * PAGE),
        Content::Scratch(bytes) => Some(bytes.len() as i64),
        Content::Lent(_, length) => Some(*length as i64),
    };
    // SAFETY: SQLite passes a place for the answer.
    unsafe { out.write(size.unwrap_or(0)) };
    ffi::SQLITE_OK
}

extern "C" fn do_nothing(_: *mut sqlite3_file, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_reserved_lock(_: *mut sqlite3_file, out: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a place for the answer.
    unsafe { out.write(0) };
    ffi::SQLITE_OK
}

extern "C" fn file_control(_: *mut sqlite3_file, _: c_int, _: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

/// Without this, SQLite would journal a page's neighbours along with it.
extern "C" fn device_characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}

extern "C" fn delete(_: *mut sqlite3_vfs, _: *const c_char, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

/// SQLite asks whether a journal was left behind. None ever is.
unsafe extern "C" fn access(
    _: *mut sqlite3_vfs,
    _: *const c_char,
    _: c_int,
    out: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a place for the answer.
    unsafe { out.write(0) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn full_pathname(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    room: c_int,
    out: *mut c_char,
) -> c_int {
    // SAFETY: `name` is a C string and `out` has `room` bytes, which the call keeps within.
    unsafe { ffi::sqlite3_snprintf(room, out, c"%s".as_ptr(), name) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn current_time(_: *mut sqlite3_vfs, out: *mut i64) -> c_int {
    let now = with_host(|host| host.now()).unwrap_or_default();
    // SAFETY: SQLite passes a place for the answer.
    unsafe { out.write(UNIX_EPOCH_MS + now.0.div_euclid(1000)) };
    ffi::SQLITE_OK
}
