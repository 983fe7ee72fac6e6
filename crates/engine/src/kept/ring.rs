//! The entries, in the order that they came, in a circle of pages. The page after the newest is the
//! oldest. It is used again once all in it has expired, and until then a new one goes in before it.
//!
//! An entry is a name, when it expires, a length and a value. It may run on into the next page.

use super::{Kept, Name, Roots, second_after, set_word, word};
use crate::meter::Stop;
use crate::{PAGE_BYTES, Page};
use tidewater_model::Timestamp;

/// A page's first words: the next page, the second until which it is needed, and its bytes in use.
const NEXT: usize = 0;
const UNTIL: usize = 1;
const USED: usize = 2;
const FIRST_BYTE: usize = 16;
const ALIGNMENT: usize = 8;
const PLACES_IN_PAGE: u32 = (PAGE_BYTES / ALIGNMENT) as u32;

/// Where an entry begins in the file, in units of its alignment.
pub type Place = u32;

struct Cursor<'a, 'h> {
    kept: Kept<'a, 'h>,
    number: u32,
    page: Page,
    at: usize,
}

pub struct Entry<'a, 'h> {
    pub name: Name,
    pub expires: Timestamp,
    rest: Cursor<'a, 'h>,
}

impl Entry<'_, '_> {
    pub fn value(mut self) -> Result<Vec<u8>, Stop> {
        let mut value = vec![0; u32::from_le_bytes(self.rest.array()?) as usize];
        self.rest.read(&mut value).map(|()| value)
    }
}

/// None if its page has begun again, which only a clock that has gone back can ask about.
pub fn entry<'a, 'h>(kept: Kept<'a, 'h>, place: Place) -> Result<Option<Entry<'a, 'h>>, Stop> {
    let (number, at) = (place / PLACES_IN_PAGE, (place % PLACES_IN_PAGE) as usize * ALIGNMENT);
    let mut rest = Cursor { kept, number, page: kept.read(number)?, at };
    if at >= word(&rest.page, USED) as usize {
        return Ok(None);
    }
    let (name, expires) = (rest.array()?, Timestamp(i64::from_le_bytes(rest.array()?)));
    Ok(Some(Entry { name, expires, rest }))
}

pub fn append(kept: Kept, name: &Name, expires: Timestamp, value: &[u8]) -> Result<Place, Stop> {
    let number = kept.roots().tail;
    let page = kept.read(number)?;
    let at = (word(&page, USED) as usize).next_multiple_of(ALIGNMENT).max(FIRST_BYTE);
    let (mut tail, mut place) = (Cursor { kept, number, page, at }, None);
    let length = (value.len() as u32).to_le_bytes();
    for mut bytes in [&name[..], &expires.0.to_le_bytes(), &length, value] {
        while !bytes.is_empty() {
            if tail.at == PAGE_BYTES {
                tail.begin_page()?;
            }
            place.get_or_insert(tail.number * PLACES_IN_PAGE + (tail.at / ALIGNMENT) as u32);
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(PAGE_BYTES - tail.at));
            tail.write(part, second_after(expires));
        }
    }
    kept.write(tail.number, &tail.page)?;
    kept.set_roots(Roots { tail: tail.number, ..kept.roots() });
    Ok(place.expect("a name has bytes"))
}

impl Cursor<'_, '_> {
    fn array<const N: usize>(&mut self) -> Result<[u8; N], Stop> {
        let mut bytes = [0; N];
        self.read(&mut bytes).map(|()| bytes)
    }

    fn read(&mut self, mut into: &mut [u8]) -> Result<(), Stop> {
        while !into.is_empty() {
            if self.at == PAGE_BYTES {
                self.number = word(&self.page, NEXT);
                (self.page, self.at) = (self.kept.read(self.number)?, FIRST_BYTE);
            }
            let (part, length) = (&self.page[self.at..], into.len().min(PAGE_BYTES - self.at));
            into[..length].copy_from_slice(&part[..length]);
            (into, self.at) = (&mut into[length..], self.at + length);
        }
        Ok(())
    }

    fn write(&mut self, part: &[u8], until: u32) {
        self.page[self.at..][..part.len()].copy_from_slice(part);
        self.at += part.len();
        let until = until.max(word(&self.page, UNTIL));
        set_word(&mut self.page, UNTIL, until);
        set_word(&mut self.page, USED, self.at as u32);
    }

    fn begin_page(&mut self) -> Result<(), Stop> {
        let (kept, mut next) = (self.kept, word(&self.page, NEXT));
        // In a ring of one, the oldest page is this one.
        kept.write(self.number, &self.page)?;
        let mut page = kept.read(next)?;
        if word(&page, UNTIL) >= kept.second() {
            page.fill(0);
            set_word(&mut page, NEXT, next);
            next = kept.add(&page)?;
            set_word(&mut self.page, NEXT, next);
            kept.write(self.number, &self.page)?;
        }
        (self.number, self.page, self.at) = (next, page, FIRST_BYTE);
        Ok(())
    }
}
