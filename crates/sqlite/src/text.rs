//! Text as SQLite itself reads it.

use std::ffi::{CStr, CString, c_char, c_int};
use std::ops::Range;

unsafe extern "C" {
    fn tidewater_token(text: *const u8, kind: *mut TokenKind) -> i64;
    fn tidewater_is_on(text: *const c_char) -> c_int;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum TokenKind {
    /// White space, a byte-order mark or a comment.
    Space = 0,
    /// A name that is no keyword, or is quoted.
    Identifier = 1,
    Literal = 2,
    Unreadable = 3,
    Other = 4,
}

/// Every token but the spaces. One that is unreadable, as a NUL is, takes the rest of the text.
pub fn tokens(sql: &str) -> impl Iterator<Item = (TokenKind, Range<usize>)> + use<> {
    let (text, end, mut at) = ([sql.as_bytes(), &[0]].concat(), sql.len(), 0);
    let all = std::iter::from_fn(move || {
        let (start, mut kind) = ((at < end).then_some(at)?, TokenKind::Other);
        // SAFETY: SQLite reads no further than the NUL, and the kind that it writes is one of ours.
        let length = unsafe { tidewater_token(text[start..].as_ptr(), &raw mut kind) };
        at = if kind == TokenKind::Unreadable { end } else { start + length as usize };
        Some((kind, start..at))
    });
    all.filter(|(kind, _)| *kind != TokenKind::Space)
}

/// Whether a pragma takes this value for true.
pub fn is_on(value: &str) -> bool {
    // SAFETY: it is a C string.
    CString::new(value).is_ok_and(|value| unsafe { tidewater_is_on(value.as_ptr()) } != 0)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn tidewater_is_utf8(text: *const c_char) -> c_int {
    // SAFETY: `c/guards.c` passes a C string.
    unsafe { CStr::from_ptr(text) }.to_str().is_ok().into()
}
