//! `LIKE` and `GLOB`.
//!
//! On a mismatch only the latest `%` or `*` takes another character: whatever an earlier one could
//! have matched, that one can. So this needs no recursion, and no memory.

use super::{Halt, Pace, before_zero, characters, next_character};

/// Bytes that are compared before the work is reported, and how many of them make a step.
const BYTES_BETWEEN_REPORTS: usize = 1024;
const BYTES_TO_A_STEP: usize = 4;

/// SQLite's planner reads the first three bytes, to turn a pattern's prefix into an index range.
#[repr(C)]
pub struct Syntax {
    many: u8,
    one: u8,
    /// What opens a set, or 0.
    set: u8,
    pub ignores_case: bool,
}

pub static LIKE: Syntax = Syntax { many: b'%', one: b'_', set: 0, ignores_case: true };
pub static CASE_SENSITIVE_LIKE: Syntax = Syntax { ignores_case: false, ..LIKE };
pub static GLOB: Syntax = Syntax { many: b'*', one: b'?', set: b'[', ignores_case: false };

/// `None` unless it is exactly one character.
pub fn escape(text: &[u8]) -> Option<u32> {
    let mut characters = characters(before_zero(text));
    characters.next().filter(|_| characters.next().is_none())
}

enum Token {
    End,
    Many,
    One,
    Set,
    /// It is 0, and matches nothing, if the pattern ends in its escape.
    Literal(u32),
}

impl Syntax {
    pub fn matches(
        &self,
        pattern: &[u8],
        text: &[u8],
        escape: Option<u32>,
        pace: Pace<'_>,
    ) -> Result<bool, Halt> {
        let (mut pattern, mut text) = (before_zero(pattern), before_zero(text));
        // The pattern after the latest `Many`, and the text that it was last tried on.
        let (mut retry, mut work) = (None, 0);
        loop {
            let left = pattern.len() + text.len();
            let fits = match self.next_token(&mut pattern, escape) {
                Token::End if text.is_empty() => return Ok(true),
                Token::End => false,
                Token::Many if pattern.is_empty() => return Ok(true),
                Token::Many => {
                    text = self.skip_misfits(pattern, text, escape);
                    retry = Some((pattern, text));
                    true
                }
                _ if text.is_empty() => return Ok(false),
                Token::One => next_character(&mut text) != 0,
                Token::Set => is_in_set(next_character(&mut text), &mut pattern),
                Token::Literal(wanted) => self.fold(wanted) == self.fold(next_character(&mut text)),
            };
            work += 1 + left - pattern.len() - text.len();
            if !fits {
                let Some((after_many, mut tried)) = retry else { return Ok(false) };
                next_character(&mut tried);
                (pattern, text) = (after_many, self.skip_misfits(after_many, tried, escape));
                retry = Some((pattern, text));
            }
            if work >= BYTES_BETWEEN_REPORTS {
                pace((std::mem::take(&mut work) / BYTES_TO_A_STEP) as u64)?;
            }
        }
    }

    fn next_token(&self, pattern: &mut &[u8], escape: Option<u32>) -> Token {
        match next_character(pattern) {
            0 => Token::End,
            sign if Some(sign) == escape => Token::Literal(next_character(pattern)),
            sign if sign == u32::from(self.many) => Token::Many,
            sign if sign == u32::from(self.one) => Token::One,
            sign if sign == u32::from(self.set) => Token::Set,
            sign => Token::Literal(sign),
        }
    }

    fn fold(&self, character: u32) -> u32 {
        match u8::try_from(character) {
            Ok(byte) if self.ignores_case => byte.to_ascii_lowercase().into(),
            _ => character,
        }
    }

    /// If the pattern begins with an ASCII character, goes on to where the text next has it.
    fn skip_misfits<'t>(
        &self,
        mut pattern: &[u8],
        text: &'t [u8],
        escape: Option<u32>,
    ) -> &'t [u8] {
        // An escape can be of any length, and reading it here would go uncounted.
        if !pattern.iter().take(2).all(u8::is_ascii) {
            return text;
        }
        let Token::Literal(first @ 1..0x80) = self.next_token(&mut pattern, escape) else {
            return text;
        };
        let first = first as u8;
        let found = match self.ignores_case {
            true => memchr::memchr2(first.to_ascii_lowercase(), first.to_ascii_uppercase(), text),
            false => memchr::memchr(first, text),
        };
        &text[found.unwrap_or(text.len())..]
    }
}

/// Takes the rest of a set such as `[^a-c]` off the pattern. One that never closes matches nothing.
fn is_in_set(character: u32, pattern: &mut &[u8]) -> bool {
    let mut eat = |sign: &[u8]| pattern.strip_prefix(sign).map(|rest| *pattern = rest).is_some();
    let is_inverted = eat(b"^");
    let mut is_listed = eat(b"]") && character == u32::from(b']');
    let mut range_start = None;
    loop {
        let sign = next_character(pattern);
        match range_start.take() {
            _ if sign == 0 => return false,
            _ if sign == u32::from(b']') => return is_listed != is_inverted,
            Some(start) if sign == u32::from(b'-') && !matches!(pattern, [] | [b']', ..]) => {
                is_listed |= (start..=next_character(pattern)).contains(&character);
            }
            _ => {
                is_listed |= sign == character;
                range_start = Some(sign);
            }
        }
    }
}
