//! The committed changes that one file lacks.

use super::{Extent, FileId, PageChange};
use std::sync::Arc;

/// Changes are shared in lots of this many, so a clone copies fewer than that.
const LOT: usize = 128;

/// One file, and the changes that bring it up to date. The nth makes revision `filed + n`.
#[derive(Clone)]
pub struct Backlog {
    pub file: FileId,
    pub filed: Extent,
    pub changes: Changes,
}

#[derive(Clone, Default)]
pub struct Changes {
    lots: Vec<Arc<[PageChange]>>,
    last: Vec<PageChange>,
}

impl Changes {
    pub fn len(&self) -> usize {
        self.lots.iter().map(|lot| lot.len()).sum::<usize>() + self.last.len()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &PageChange> + Clone {
        self.lots.iter().flat_map(|lot| lot.iter()).chain(&self.last)
    }

    pub fn push(&mut self, change: PageChange) {
        self.last.push(change);
        if self.last.len() == LOT {
            self.lots.push(self.last.drain(..).collect());
        }
    }

    pub fn append(&mut self, later: &Self) {
        self.lots.push(self.last.drain(..).collect());
        self.lots.extend_from_slice(&later.lots);
        self.last.extend_from_slice(&later.last);
    }
}

impl Backlog {
    pub fn new(file: FileId, filed: Extent) -> Self {
        Self { file, filed, changes: Changes::default() }
    }

    pub fn extent(&self) -> Extent {
        let pages =
            self.changes.iter().next_back().map_or(self.filed.pages, PageChange::page_count);
        Extent { revision: self.filed.revision + self.changes.len() as u64, pages }
    }

    pub fn bytes(&self) -> usize {
        self.changes.iter().map(PageChange::bytes).sum()
    }

    /// Without the changes that come after `revision`.
    pub fn up_to(&self, revision: u64) -> Self {
        let (mut prefix, count) =
            (Self::new(self.file, self.filed), revision.saturating_sub(self.filed.revision));
        self.changes.iter().take(count as usize).for_each(|it| prefix.changes.push(it.clone()));
        prefix
    }
}
