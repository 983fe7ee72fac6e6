//! The pages of a read-only transaction, which outlast later changes and checkpoints.
//!
//! They can only be read. The [`View`] inside never comes out, so nothing can be committed on it, and
//! it can't become its database's newest.

use super::kept::Kept;
use super::{Fetched, FileId, Reader, View};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use tidewater_replication::Disk;

#[derive(Clone)]
pub struct Lasting {
    view: View,
    replaced: Arc<Replaced>,
}

/// A snapshot's pages that later changes have replaced, and that a checkpoint may take from the packs.
pub(super) struct Replaced {
    pub revision: u64,
    pub pages: Mutex<FxHashMap<u32, Kept>>,
}

impl Lasting {
    /// From now on, the newest view gives `view` each of its pages that a change replaces.
    pub(super) fn new(view: View, newest: Option<&mut View>) -> Self {
        let replaced = Arc::new(Replaced { revision: view.head.revision, pages: Mutex::default() });
        if let Some(newest) = newest.filter(|newest| newest.file == view.file) {
            newest.snapshots.retain(|it| it.strong_count() > 0);
            newest.snapshots.push(Arc::downgrade(&replaced));
        }
        Self { view, replaced }
    }

    pub fn file(&self) -> FileId {
        self.view.file
    }

    /// Whether `view` has the very same pages.
    pub fn is_at(&self, view: &View) -> bool {
        (self.view.file, self.view.head) == (view.file, view.head)
    }

    /// As [`View::reader`].
    pub fn reader<'a>(&'a mut self, disk: &'a dyn Disk) -> Reader<'a> {
        self.view.reader(disk).with_replaced(&self.replaced)
    }

    /// As [`View::inline_reader`].
    pub fn inline_reader<'a>(&'a mut self, disk: &'a dyn Disk) -> Reader<'a> {
        self.view.inline_reader(disk).with_replaced(&self.replaced)
    }

    /// As [`View::fetched`].
    pub fn fetched(&self) -> Fetched {
        self.view.fetched()
    }
}
