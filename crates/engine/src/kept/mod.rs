//! Values that a database keeps for a while, by name: replies under idempotency keys, and marks of
//! commits. There is one for nearly every write, so adding one must change few bytes.
//!
//! They are appended to a [ring] of pages, and found through a [tree] of short tags. Nothing is ever
//! deleted: whatever has expired is free to be written over. See `journal/cheap-keys.md`.

mod ring;
mod tree;

use crate::host::Host;
use crate::meter::{PAGE_STEPS, Stop};
use crate::sqlite::{File, Host as _};
use crate::{PAGE_BYTES, Page};
use serde::{Deserialize, Serialize};
use tidewater_model::{Code, Timestamp};

/// As many as a [`ring::Place`] can name: 32 GiB.
pub const MOST_PAGES: u32 = 1 << 25;

/// Sixteen random bytes, and one that says what they name.
pub type Name = [u8; 17];

/// The header's part. It means nothing while the file has no pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roots {
    tree: u32,
    /// How many levels the tree has above its leaves.
    height: u8,
    /// The ring's newest page.
    tail: u32,
}

#[derive(Clone, Copy)]
pub struct Kept<'a, 'h>(pub &'a Host<'h>);

impl Kept<'_, '_> {
    /// A value that has not expired, and when it will.
    pub fn get(self, name: &Name) -> Result<Option<(Vec<u8>, Timestamp)>, Stop> {
        if self.is_empty() {
            return Ok(None);
        }
        for place in tree::find(self, tag(name))? {
            if let Some(entry) = ring::entry(self, place)?
                && entry.name == *name
                && let expires = entry.expires
                && expires > self.0.now()
            {
                return Ok(Some((entry.value()?, expires)));
            }
        }
        Ok(None)
    }

    /// The name must have no value yet.
    pub fn put(self, name: &Name, expires: Timestamp, value: &[u8]) -> Result<(), Stop> {
        if expires <= self.0.now() {
            return Ok(());
        }
        if self.is_empty() {
            // A page of zeros is an empty leaf, and at place zero it is also a ring of one.
            let [tail, tree] = [self.add(&[0; PAGE_BYTES])?, self.add(&[0; PAGE_BYTES])?];
            self.set_roots(Roots { tree, height: 0, tail });
        }
        let place = ring::append(self, name, expires, value)?;
        tree::insert(self, tag(name), second_after(expires), place)
    }

    /// Reads the page that the next value goes to. That is the last thing that a write needs, so if it
    /// isn't at hand, this saves the whole write. It asks even if the call has stopped at another page.
    pub fn ask_for_tail(self) -> Result<(), Stop> {
        let (tail, mut page) = (self.roots().tail, [0; PAGE_BYTES]);
        match self.is_empty() {
            true => Ok(()),
            false => Ok(self.0.draft.borrow_mut().read(File::Kept, tail, &mut page)?),
        }
    }

    /// Some may have just expired.
    pub fn names(self) -> Result<Vec<(Name, Timestamp)>, Stop> {
        let mut places = if self.is_empty() { Vec::new() } else { tree::all(self)? };
        places.sort_unstable();
        let entries = places.into_iter().filter_map(|place| ring::entry(self, place).transpose());
        entries.map(|entry| entry.map(|it| (it.name, it.expires))).collect()
    }

    fn is_empty(self) -> bool {
        self.0.page_count(File::Kept) == 0
    }

    /// What is needed only until before this second may be written over.
    fn second(self) -> u32 {
        second_after(self.0.now())
    }

    fn roots(self) -> Roots {
        self.0.draft.borrow().header.kept_roots
    }

    fn set_roots(self, roots: Roots) {
        self.0.draft.borrow_mut().header.kept_roots = roots;
    }

    fn read(self, number: u32) -> Result<Page, Stop> {
        let mut page = [0; PAGE_BYTES];
        self.0.read_page(File::Kept, number, &mut page)?;
        Ok(page)
    }

    fn write(self, number: u32, page: &Page) -> Result<(), Stop> {
        self.0.meter.spend(PAGE_STEPS)?;
        Ok(self.0.draft.borrow_mut().write(File::Kept, number, page)?)
    }

    fn add(self, page: &Page) -> Result<u32, Stop> {
        let number = self.0.page_count(File::Kept);
        if number == MOST_PAGES {
            let message = "the replies that this database keeps for Idempotency-Keys have reached \
                           32 GiB, so nothing was applied: send writes without a key until some expire";
            return Err(Code::TooLarge.error(message).into());
        }
        self.write(number, page).map(|()| number)
    }
}

fn tag(name: &Name) -> u32 {
    word(name, 0)
}

fn second_after(time: Timestamp) -> u32 {
    (time.0 / 1_000_000 + 1).clamp(1, u32::MAX.into()) as u32
}

fn word(bytes: &[u8], index: usize) -> u32 {
    u32::from_le_bytes(bytes.as_chunks().0[index])
}

fn set_word(bytes: &mut [u8], index: usize, value: u32) {
    bytes.as_chunks_mut().0[index] = value.to_le_bytes();
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Context, Engine, MemoryPages};
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
    use std::time::Duration;

    fn with<T>(
        pages: &mut MemoryPages,
        now: Timestamp,
        work: impl FnOnce(Kept) -> Result<T, Stop>,
    ) -> tidewater_model::Result<T> {
        let both = Host::serve(Context { now, ..Context::new(pages, None) }, |host| {
            Ok((work(Kept(host))?, host.draft.borrow_mut().delta()?))
        });
        let (result, delta) = both.map_err(Stop::into_error)?;
        pages.apply(&delta);
        Ok(result)
    }

    fn database() -> MemoryPages {
        let mut pages = MemoryPages::default();
        let created = Engine::new().create(Context::new(&mut pages, None)).unwrap();
        pages.apply(&created.delta);
        pages
    }

    #[test]
    fn each_value_is_kept_just_until_it_expires_and_its_room_is_used_again() {
        let (mut pages, mut random) = (database(), StdRng::seed_from_u64(1));
        let (mut now, mut all, mut sizes) = (Timestamp(0), Vec::new(), Vec::new());
        for round in 1..=60_000 {
            now = now.plus(Duration::from_millis(random.random_range(0..20)));
            let mut name: Name = random.random();
            if round % 7 == 0 {
                set_word(&mut name, 0, random.random_range(0..100));
            }
            let bytes = if round % 100 == 0 { 0..5000 } else { 0..100 };
            let value = Vec::from_iter((0..random.random_range(bytes)).map(|_| random.random()));
            let expires = now.plus(Duration::from_millis(random.random_range(80_000..100_000)));
            with(&mut pages, now, |kept| kept.put(&name, expires, &value)).unwrap();
            all.push((name, expires, value));

            let recent = &all[all.len().saturating_sub(12_000)..];
            let (name, expires, value) = recent.choose(&mut random).unwrap().clone();
            let found = with(&mut pages, now, |kept| kept.get(&name)).unwrap();
            assert_eq!(found, (expires > now).then_some((value, expires)));
            sizes.extend((round % 20_000 == 0).then_some(pages.0.len()));
        }
        let mut names = with(&mut pages, now, |kept| kept.names()).unwrap();
        let mut expected = Vec::from_iter(all.iter().map(|it| (it.0, it.1)));
        for list in [&mut names, &mut expected] {
            list.retain(|(_, expires)| *expires > now);
            list.sort();
        }
        assert_eq!(names, expected);
        assert_eq!(with(&mut pages, now, |kept| Ok(kept.roots().height)), Ok(2));
        assert!(sizes[2] * 2 < sizes[0] * 3, "{sizes:?}");
    }

    #[test]
    fn too_many_names_with_one_tag_are_refused_and_the_others_stay() {
        let (mut pages, now) = (database(), Timestamp(0));
        let name = |last| std::array::from_fn(|at| if at == 16 { last } else { 9 });
        let mut put = |it| with(&mut pages, now, |kept| kept.put(&name(it), Timestamp(9), &[it]));
        let refused = (0..=255).find(|it| put(*it).is_err()).unwrap();
        assert_eq!((refused, put(refused).unwrap_err().code), (85, Code::Conflict));
        for it in 0..refused {
            let found = with(&mut pages, now, |kept| kept.get(&name(it)));
            assert_eq!(found, Ok(Some((vec![it], Timestamp(9)))));
        }
    }
}
