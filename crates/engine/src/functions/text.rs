//! `instr`, `replace`, `trim` with a set of characters, and `unhex` with a set to skip.

use super::{Halt, Pace, before_zero, characters, continues, split_character};
use memchr::memmem;
use std::collections::BTreeSet;

/// The place of the first match, counted from 1, or 0. In text it counts characters, and a match
/// can begin only where one does.
pub fn instr(haystack: &[u8], needle: &[u8], is_text: bool) -> usize {
    if haystack.starts_with(needle) {
        return 1;
    }
    if is_text && continues(needle[0]) {
        return 0;
    }
    memmem::find(haystack, needle).map_or(0, |at| match is_text {
        true => 1 + haystack[1..=at].iter().filter(|byte| !continues(**byte)).count(),
        false => 1 + at,
    })
}

/// `None` if the result would be longer than `most_bytes`.
pub fn replace(text: &[u8], old: &[u8], new: &[u8], most_bytes: usize) -> Option<Vec<u8>> {
    let (mut replaced, mut done) = (Vec::with_capacity(text.len()), 0);
    for at in memmem::find_iter(text, old) {
        replaced.extend_from_slice(&text[done..at]);
        replaced.extend_from_slice(new);
        done = at + old.len();
        if replaced.len() + (text.len() - done) > most_bytes {
            return None;
        }
    }
    replaced.extend_from_slice(&text[done..]);
    Some(replaced)
}

pub struct Ends {
    pub left: bool,
    pub right: bool,
}

pub fn trim<'t>(
    mut text: &'t [u8],
    set: &[u8],
    ends: &Ends,
    pace: Pace<'_>,
) -> Result<&'t [u8], Halt> {
    // The first character of the set that fits is taken, which matters if one is part of another.
    let first_that_fits = |fits: &dyn Fn(&[u8]) -> bool| {
        let mut rest = set;
        let found = loop {
            match split_character(rest).filter(|(character, _)| character != &[0]) {
                Some((character, after)) => {
                    rest = after;
                    if fits(character) {
                        break Some(character.len());
                    }
                }
                None => break None,
            }
        };
        pace(1 + (set.len() - rest.len()) as u64 / 4).map(|()| found)
    };
    while ends.left
        && let Some(length) = first_that_fits(&|character| text.starts_with(character))?
    {
        text = &text[length..];
    }
    while ends.right
        && let Some(length) = first_that_fits(&|character| text.ends_with(character))?
    {
        text = &text[..text.len() - length];
    }
    Ok(text)
}

/// `None` unless it is all pairs of digits, with only characters of `skipped` between them.
pub fn unhex(hex: &[u8], skipped: &[u8]) -> Option<Vec<u8>> {
    let digit = |character| char::from_u32(character)?.to_digit(16);
    let skipped: BTreeSet<_> = characters(skipped).collect();
    let (mut rest, mut bytes) = (characters(before_zero(hex)), Vec::new());
    while let Some(character) = rest.next() {
        match digit(character) {
            Some(high) => bytes.push((high << 4 | digit(rest.next()?)?) as u8),
            None => _ = skipped.get(&character)?,
        }
    }
    Some(bytes)
}
