//! The marks by which a schema gives an older client the collations and unique keys that its version
//! declared, and what `c/clients.c` is to make of them.

use std::ffi::{CStr, c_char, c_int, c_uint};

/// Begins the names of what a client's version doesn't have.
pub const HIDDEN: &str = "__hidden__";

/// Begins the name of an index that stands for a unique key which a release has taken away. Where it
/// is declared `UNIQUE`, it finds the conflicts of inserts that say what to do about one, and
/// constrains nothing.
pub const FORMER_KEY: &str = "__hidden__former_";

/// Begins the name of an index by which a parent finds the children in a dropped column.
pub const CHILDREN: &str = "__hidden__children_";

/// Ends the name of a constraint, or the statement of an index, that is a unique key which the
/// client's version lacks. A conflict in it fails a `REPLACE`, or an upsert that names no target.
pub const NEWER_KEY: &str = "/*__hidden__newer*/";

const COLLATIONS: [&CStr; 3] = [c"BINARY", c"NOCASE", c"RTRIM"];

/// A clause that has the client's statements compare a column by this collation. Its indexes,
/// constraints and triggers keep the column's own.
pub fn collating_for_client(collation: &str) -> String {
    format!("COLLATE {HIDDEN}{collation}")
}

/// What a statement says to do about a conflict, if that isn't to fail.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum OnConflict {
    /// It leaves that to the key.
    Unsaid = b'u',
    /// `OR IGNORE`, or `DO NOTHING` for every key.
    Skip = b's',
    /// `REPLACE`, or any other upsert.
    Overwrite = b'o',
}

const ONLY_ON: &str = "__hidden__on_";

/// Begins the name of a `BEFORE` trigger that only a client's own statements of these kinds fire.
pub fn only_on(kinds: &[OnConflict]) -> String {
    format!("{ONLY_ON}{}_", String::from_iter(kinds.iter().map(|it| char::from(*it as u8))))
}

/// # Safety
///
/// `name` must be a C string that outlives the result.
unsafe fn after<'a>(prefix: &str, name: *const c_char) -> Option<&'a [u8]> {
    // SAFETY: the caller has promised it.
    unsafe { CStr::from_ptr(name) }.to_bytes().strip_prefix(prefix.as_bytes())
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tidewater_is_hidden(name: *const c_char) -> c_int {
    // SAFETY: SQLite's names are C strings.
    unsafe { after(HIDDEN, name) }.is_some().into()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tidewater_is_former_key(name: *const c_char) -> c_int {
    // SAFETY: SQLite's names are C strings.
    unsafe { after(FORMER_KEY, name) }.is_some().into()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tidewater_is_newer_key(text: *const u8, length: c_uint) -> c_int {
    // SAFETY: these are a part of the statement that SQLite is parsing.
    let text = unsafe { std::slice::from_raw_parts(text, length as usize) };
    text.strip_suffix(b"]").unwrap_or(text).ends_with(NEWER_KEY.as_bytes()).into()
}

/// Whether `PRAGMA index_list` leaves an index out, as no version declared it.
#[unsafe(no_mangle)]
unsafe extern "C" fn tidewater_is_unlisted(name: *const c_char) -> c_int {
    // SAFETY: SQLite's names are C strings.
    [FORMER_KEY, CHILDREN].iter().any(|prefix| unsafe { after(prefix, name) }.is_some()).into()
}

/// Its place in [`COLLATIONS`], counted from 1, or zero for a name that is no mark.
#[unsafe(no_mangle)]
unsafe extern "C" fn tidewater_marked_collation(name: *const c_char) -> u8 {
    // SAFETY: SQLite's names are C strings.
    let marked = unsafe { after(HIDDEN, name) };
    COLLATIONS.iter().position(|it| Some(it.to_bytes()) == marked).map_or(0, |at| at as u8 + 1)
}

/// Null where all versions must agree, and so go by the newest.
#[unsafe(no_mangle)]
extern "C" fn tidewater_client_collation(
    marked: u8,
    is_in_schema: c_int,
    is_in_trigger: c_int,
) -> *const c_char {
    match (is_in_schema, is_in_trigger) {
        (0, 0) => COLLATIONS[usize::from(marked) - 1].as_ptr(),
        _ => std::ptr::null(),
    }
}

/// Whether a write looks for conflicts in a former key. An update doesn't, as its row may rightly
/// have a twin by now. Nor does a trigger, which a newer version wrote.
#[unsafe(no_mangle)]
extern "C" fn tidewater_resolves_conflicts(
    is_update: c_int,
    is_in_trigger: c_int,
    is_upsert: c_int,
    skips_or_replaces: c_int,
) -> c_int {
    (is_update == 0 && is_in_trigger == 0 && (is_upsert != 0 || skips_or_replaces != 0)).into()
}

/// Whether a statement fires a trigger, as far as [`only_on`] has a say.
#[unsafe(no_mangle)]
unsafe extern "C" fn tidewater_fires(
    trigger: *const c_char,
    is_in_trigger: c_int,
    on_error: c_int,
    is_upsert: c_int,
    has_target: c_int,
    does_update: c_int,
) -> c_int {
    const IGNORE: c_int = 4;
    const REPLACE: c_int = 5;
    const DEFAULT: c_int = 11;
    // SAFETY: SQLite's names are C strings.
    let kinds = (!trigger.is_null()).then(|| unsafe { after(ONLY_ON, trigger) });
    let Some(kinds) = kinds.flatten() else { return 1 };
    let said = match (is_upsert != 0, on_error) {
        _ if is_in_trigger != 0 => return 0,
        (true, _) if has_target == 0 && does_update == 0 => OnConflict::Skip,
        (true, _) | (_, REPLACE) => OnConflict::Overwrite,
        (_, IGNORE) => OnConflict::Skip,
        (_, DEFAULT) => OnConflict::Unsaid,
        _ => return 0,
    };
    kinds.iter().take_while(|it| **it != b'_').any(|it| *it == said as u8).into()
}
