//! Text as SQLite itself reads it.

use crate::sys::*;
use std::ffi::CString;
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKind {
    /// White space, a byte-order mark or a comment.
    Space,
    /// A name that is no keyword, or is quoted.
    Identifier,
    Literal,
    Unreadable,
    Other,
}

/// Every token but the spaces. One that is unreadable, as a NUL is, takes the rest of the text.
pub fn tokens(sql: &str) -> impl Iterator<Item = (TokenKind, Range<usize>)> + use<> {
    let text = CString::new(sql).or_else(|it| CString::new(&sql[..it.nul_position()]));
    let text = text.unwrap_or_default();
    let (end, mut at) = (sql.len(), 0);
    let all = std::iter::from_fn(move || {
        let start = (at < end).then_some(at)?;
        let (kind, length) = Text::lend(&text.as_c_str()[start..], Text::first_token);
        let kind = match kind {
            TK_SPACE | TK_COMMENT => TokenKind::Space,
            TK_ID => TokenKind::Identifier,
            TK_BLOB | TK_FLOAT | TK_INTEGER | TK_QNUMBER | TK_NULL | TK_STRING => {
                TokenKind::Literal
            }
            TK_ILLEGAL => TokenKind::Unreadable,
            _ => TokenKind::Other,
        };
        at = if kind == TokenKind::Unreadable { end } else { start + length };
        Some((kind, start..at))
    });
    all.filter(|(kind, _)| *kind != TokenKind::Space)
}

/// Whether a pragma takes this value for true.
pub fn is_on(value: &str) -> bool {
    CString::new(value).is_ok_and(|value| Text::lend(&value, Text::is_true))
}

/// `rusqlite` panics if an authorizer is given anything else.
#[unsafe(export_name = "twIsUtf8")]
extern "C" fn is_utf8(text: Option<Text>) -> bool {
    text.is_none_or(|text| text.as_c_str().to_str().is_ok())
}
