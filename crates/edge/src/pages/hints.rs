//! Which pages a leader keeps using. It tells its followers, so that its successor can fetch them at once.

use super::View;
use crate::packs::BLOCK_PAGES;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::DbId;
use tidewater_replication::Disk;

/// How many blocks a follower remembers for a group, at about 50 bytes each.
const KEPT_BLOCKS: usize = 4096;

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

/// Each block's pages, and how often it has been named lately.
#[derive(Default)]
pub struct Hints(BTreeMap<(DbId, u32), (u64, u8)>);

impl Hints {
    pub fn add(&mut self, hints: Vec<Hint>) {
        while self.0.len() > KEPT_BLOCKS {
            self.0.values_mut().for_each(|(_, times)| *times /= 2);
            self.0.retain(|_, (_, times)| *times > 0);
        }
        for Hint { db, block, pages } in hints {
            let known = self.0.entry((db, block)).or_default();
            *known = (pages, known.1.saturating_add(1));
        }
    }

    /// The most often named come last.
    pub fn take(&mut self) -> Vec<Hint> {
        let mut all = Vec::from_iter(std::mem::take(&mut self.0));
        all.sort_by_key(|(_, (_, times))| *times);
        all.into_iter().map(|((db, block), (pages, _))| Hint { db, block, pages }).collect()
    }
}
