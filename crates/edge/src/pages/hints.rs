//! Which pages a leader keeps using. It tells its followers, so that its successor can fetch them at once.

use super::View;
use crate::packs::BLOCK_PAGES;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use tidewater_model::DbId;
use tidewater_replication::Disk;

/// How many blocks a follower remembers for a group, at about 50 bytes each.
const KEPT_BLOCKS: usize = 4096;
/// A database that has been named less often may have been sampled by chance.
const FAVOURED: u8 = 3;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hint {
    pub db: DbId,
    pub block: u32,
    /// A bit for each page that was used again after it was fetched.
    pub pages: u64,
}

impl Hint {
    /// Has `view` fetch these pages. One that fails is left for the request that needs it to report.
    pub fn fetch(&self, disk: &dyn Disk, view: &mut View) {
        let first = self.block * BLOCK_PAGES;
        let numbers = first..view.head.pages.min(first + BLOCK_PAGES);
        let mut reader = view.reader(disk);
        for number in numbers.filter(|number| self.pages >> (number - first) & 1 == 1) {
            _ = reader.bring(number);
        }
    }
}

#[derive(Default)]
pub struct Hints {
    /// Each block's pages, and how often it has been named lately.
    blocks: BTreeMap<(DbId, u32), (u64, u8)>,
    /// Whether any have come since the favourites were last asked for.
    has_news: bool,
}

impl Hints {
    pub fn add(&mut self, hints: Vec<Hint>) {
        while self.blocks.len() > KEPT_BLOCKS {
            self.blocks.values_mut().for_each(|(_, times)| *times /= 2);
            self.blocks.retain(|_, (_, times)| *times > 0);
        }
        for Hint { db, block, pages } in hints {
            let known = self.blocks.entry((db, block)).or_default();
            *known = (pages, known.1.saturating_add(1));
        }
        self.has_news = true;
    }

    /// The most often named come last.
    pub fn take(&mut self) -> Vec<Hint> {
        let mut all = Vec::from_iter(std::mem::take(&mut self.blocks));
        all.sort_by_key(|(_, (_, times))| *times);
        all.into_iter().map(|((db, block), (pages, _))| Hint { db, block, pages }).collect()
    }

    /// For each database that has been named several times, about `most_pages` of its own. The most often
    /// named come first. An idle group has none.
    pub fn favourites(&mut self, most_pages: u64) -> Vec<Vec<Hint>> {
        if !std::mem::take(&mut self.has_news) {
            return Vec::new();
        }
        let named = self.blocks.iter();
        let mut named =
            Vec::from_iter(named.map(|(&(db, block), &(pages, times))| {
                (Reverse(times), Hint { db, block, pages })
            }));
        let mut databases = Vec::from_iter(named.chunk_by_mut(|a, b| a.1.db == b.1.db));
        databases.retain(|blocks| blocks.iter().any(|(times, _)| times.0 >= FAVOURED));
        databases.iter_mut().for_each(|blocks| blocks.sort_by_key(|(times, _)| *times));
        databases.sort_by_key(|blocks| blocks[0].0);
        databases
            .iter()
            .map(|blocks| first_pages(blocks.iter().map(|it| it.1), most_pages))
            .collect()
    }
}

/// The first hints, up to the one that brings them to so many pages.
pub fn first_pages(hints: impl Iterator<Item = Hint>, mut room: u64) -> Vec<Hint> {
    let fits = |hint: &Hint| {
        let had_room = room > 0;
        room = room.saturating_sub(hint.pages.count_ones().into());
        had_room
    };
    hints.take_while(fits).collect()
}
