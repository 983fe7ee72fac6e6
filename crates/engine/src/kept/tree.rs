//! A B-tree from tags to places in the ring, whose pages are unsorted, so that adding a tag changes one slot.
//!
//! A slot is free if it has expired, or if its tag is past its page's range. So a split writes the
//! upper half to a new page, and leaves the old page as it is.

use super::ring::Place;
use super::{Kept, Roots, set_word, word};
use crate::meter::Stop;
use crate::{PAGE_BYTES, Page};
use tidewater_model::Code;

const SLOT_BYTES: usize = 12;
const FOR_EVER: u32 = u32::MAX;

#[derive(Clone, Copy)]
struct Slot {
    /// Above the leaves, the lowest of the child's range.
    tag: u32,
    until: u32,
    /// A place in the ring, or a child.
    target: u32,
}

impl Slot {
    fn all(page: &Page) -> impl Iterator<Item = Self> {
        let slots = page.as_chunks::<SLOT_BYTES>().0.iter();
        slots.map(|it| Self { tag: word(it, 0), until: word(it, 1), target: word(it, 2) })
    }

    fn write(self, page: &mut Page, index: usize) {
        for (at, value) in [self.tag, self.until, self.target].into_iter().enumerate() {
            set_word(&mut page[index * SLOT_BYTES..], at, value);
        }
    }
}

struct Node {
    number: u32,
    page: Page,
    /// The highest tag of its range.
    last: u32,
    second: u32,
}

impl Node {
    fn read(kept: Kept, number: u32, last: u32) -> Result<Self, Stop> {
        Ok(Self { number, page: kept.read(number)?, last, second: kept.second() })
    }

    /// The one at this level whose range has the tag.
    fn find(kept: Kept, tag: u32, level: u8) -> Result<Self, Stop> {
        let Roots { tree, height, .. } = kept.roots();
        let mut node = Self::read(kept, tree, u32::MAX)?;
        for _ in level..height {
            node = node.child(kept, tag)?;
        }
        Ok(node)
    }

    /// A free one is `None`.
    fn slots(&self) -> impl Iterator<Item = Option<Slot>> {
        Slot::all(&self.page)
            .map(|it| (it.until >= self.second && it.tag <= self.last).then_some(it))
    }

    fn child(&self, kept: Kept, tag: u32) -> Result<Self, Stop> {
        // Tags are random, so a branch on them would often be guessed wrongly. A distance that wraps
        // round is longer than any other, which leaves out the slots on the wrong side and the free ones.
        let (mut nearest, mut room_above) = (u64::MAX, self.last - tag);
        for slot in Slot::all(&self.page).take_while(|it| it.until == FOR_EVER) {
            let below = tag.wrapping_sub(slot.tag);
            nearest = nearest.min(u64::from(below) << 32 | u64::from(slot.target));
            room_above = room_above.min(!below);
        }
        Self::read(kept, nearest as u32, tag + room_above)
    }

    fn split(&self, kept: Kept, level: u8) -> Result<(), Stop> {
        let mut slots = Vec::from_iter(self.slots().flatten());
        slots.sort_by_key(|slot| slot.tag);
        let middle = slots[slots.len() / 2..].iter().find(|slot| slot.tag > slots[0].tag);
        let tag = middle.ok_or_else(crowded)?.tag;
        let upper = page_of(slots.into_iter().filter(|slot| slot.tag >= tag));
        if level == kept.roots().height {
            let tree =
                kept.add(&page_of([Slot { tag: 0, until: FOR_EVER, target: self.number }]))?;
            kept.set_roots(Roots { tree, height: level + 1, ..kept.roots() });
        }
        add(kept, Slot { tag, until: FOR_EVER, target: kept.add(&upper)? }, level + 1)
    }
}

fn page_of(slots: impl IntoIterator<Item = Slot>) -> Page {
    let mut page = [0; PAGE_BYTES];
    slots.into_iter().enumerate().for_each(|(index, slot)| slot.write(&mut page, index));
    page
}

/// Only keys that were chosen for their hashes get here.
fn crowded() -> Stop {
    Code::Conflict.error("too many Idempotency-Keys have one hash: choose a new key").into()
}

fn add(kept: Kept, slot: Slot, level: u8) -> Result<(), Stop> {
    loop {
        let mut node = Node::find(kept, slot.tag, level)?;
        let free = node.slots().position(|it| it.is_none());
        if let Some(index) = free {
            slot.write(&mut node.page, index);
            return kept.write(node.number, &node.page);
        }
        node.split(kept, level)?;
    }
}

pub fn insert(kept: Kept, tag: u32, until: u32, place: Place) -> Result<(), Stop> {
    add(kept, Slot { tag, until, target: place }, 0)
}

pub fn find(kept: Kept, tag: u32) -> Result<Vec<Place>, Stop> {
    let leaf = Node::find(kept, tag, 0)?;
    let found = Slot::all(&leaf.page).filter(|it| it.tag == tag && it.until >= leaf.second);
    Ok(found.map(|slot| slot.target).collect())
}

pub fn all(kept: Kept) -> Result<Vec<Place>, Stop> {
    let (mut places, mut next) = (Vec::new(), Some(0));
    while let Some(tag) = next {
        let leaf = Node::find(kept, tag, 0)?;
        places.extend(leaf.slots().flatten().map(|slot| slot.target));
        next = leaf.last.checked_add(1);
    }
    Ok(places)
}
