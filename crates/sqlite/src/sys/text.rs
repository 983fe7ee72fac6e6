//! Names and other strings, which need not be UTF-8.

use super::{Db, Field, Text, Token};
use std::ffi::CStr;
use std::ptr::NonNull;

impl Text {
    pub fn of(text: &'static CStr) -> Self {
        Self::lend(text, |it| it)
    }

    /// For a call that only reads the text, and doesn't keep it.
    #[inline]
    pub fn lend<R>(text: &CStr, call: impl FnOnce(Self) -> R) -> R {
        call(Self(NonNull::from(text).cast()))
    }

    /// The same for parts, which are joined.
    pub(super) fn lend_joined<R>(parts: &[&[u8]], call: impl FnOnce(Self) -> R) -> R {
        let mut bytes = parts.concat();
        bytes.push(0);
        Self::lend(CStr::from_bytes_until_nul(&bytes).unwrap_or_default(), call)
    }

    pub fn as_c_str(&self) -> &CStr {
        // SAFETY: it ends in a NUL, and SQLite changes no name while a hook looks at it.
        unsafe { CStr::from_ptr(self.0.as_ptr().cast()) }
    }

    pub fn bytes(&self) -> &[u8] {
        self.as_c_str().to_bytes()
    }

    /// Compares as SQLite compares names.
    pub fn is_name(self, name: impl AsRef<[u8]>) -> bool {
        self.bytes().eq_ignore_ascii_case(name.as_ref())
    }

    #[inline]
    pub fn strip_prefix(self, prefix: impl AsRef<[u8]>) -> Option<Self> {
        prefix.as_ref().iter().try_fold(self, |Self(at), &byte| {
            // SAFETY: a byte that isn't the NUL has another after it.
            unsafe { (byte != 0 && at.read() == byte).then(|| Self(at.add(1))) }
        })
    }

    #[inline]
    pub fn starts_with(self, prefix: &str) -> bool {
        self.strip_prefix(prefix).is_some()
    }

    /// The kind and the length of the token of SQL that it starts with.
    #[inline]
    pub fn first_token(self) -> (u8, usize) {
        let mut kind = 0;
        let length = Field::lend(&mut kind, |kind| self.read_token(kind));
        (kind as u8, length as usize)
    }
}

impl AsRef<[u8]> for Text {
    fn as_ref(&self) -> &[u8] {
        self.bytes()
    }
}

/// A string in a connection's memory, which is freed with this.
pub struct OwnedText(Db, Text);

impl OwnedText {
    pub fn new(db: Db, bytes: &[u8]) -> Option<Self> {
        let start = NonNull::new(db.allocate_zeros(bytes.len() as u64 + 1))?;
        // SAFETY: there is room for the bytes, before a NUL.
        unsafe { start.as_ptr().copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        Some(Self(db, Text(start)))
    }

    pub fn text(&self) -> Text {
        self.1
    }
}

impl Drop for OwnedText {
    fn drop(&mut self) {
        // SAFETY: this connection allocated it, and it has no other owner.
        unsafe { self.0.free(self.1.0.as_ptr()) }
    }
}

impl Token {
    pub fn bytes(&self) -> &[u8] {
        match self.length() {
            0 => &[],
            // SAFETY: a token that isn't empty lies in the statement, which doesn't change.
            length => unsafe { std::slice::from_raw_parts(self.start(), length as usize) },
        }
    }

    /// The token and the rest of its statement.
    pub fn onwards(self) -> Option<Text> {
        NonNull::new(self.start()).map(Text)
    }

    /// Cuts off all but its last bytes.
    pub fn keep_last(self, bytes: usize) {
        let cut = (self.length() as usize).saturating_sub(bytes);
        self.start_mut().set(self.start().wrapping_add(cut));
        self.length_mut().set(self.length() - cut as u32);
    }

    pub fn clear(self) {
        self.length_mut().set(0);
    }
}

impl Default for Text {
    fn default() -> Self {
        Self::of(c"")
    }
}
