//! SQL functions whose versions in SQLite take time in proportion to the product of two arguments'
//! lengths, and can't be stopped meanwhile.
//!
//! These give the same answers, even for text that isn't UTF-8, as indexes and constraints may rest
//! on them. Each takes linear time, or reports its work as it goes and stops when it is told to.

pub mod pattern;
pub mod text;

use crate::halt::Halt;

/// Takes a number of steps of work, and says whether to go on.
pub type Pace<'a> = &'a dyn Fn(u64) -> Result<(), Halt>;

fn continues(byte: u8) -> bool {
    byte & 0xc0 == 0x80
}

/// Splits off one character's bytes, as SQLite does: a stray continuation byte stands alone.
fn split_character(text: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&first, rest) = text.split_first()?;
    let more = if first >= 0xc0 { rest.iter().take_while(|it| continues(**it)).count() } else { 0 };
    Some(text.split_at(1 + more))
}

/// Takes one character off the front, and gives 0 at the end.
fn next_character(text: &mut &[u8]) -> u32 {
    let Some((bytes, rest)) = split_character(text) else { return 0 };
    *text = rest;
    if bytes[0] < 0xc0 {
        return bytes[0].into();
    }
    let start = u32::from(bytes[0]) & (0x7f >> bytes[0].leading_ones());
    let code = bytes[1..].iter().fold(start, |code, byte| code << 6 | u32::from(byte & 0x3f));
    if code < 0x80 || code & 0xffff_f800 == 0xd800 { 0xfffd } else { code }
}

fn characters(mut text: &[u8]) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || (!text.is_empty()).then(|| next_character(&mut text)))
}

/// Most of SQLite's functions take a zero byte for the end of a text.
fn before_zero(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(0, text).unwrap_or(text.len())]
}
