//! The news that one follower has yet to take. If it falls behind, it is told only how far.

use crate::pages::Page;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use tidewater_model::{Lsn, Version};
use tokio::sync::Notify;

const MOST_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Inbox {
    state: Mutex<State>,
    pub stirred: Notify,
}

#[derive(Default)]
struct State {
    pages: VecDeque<Arc<Page>>,
    bytes: usize,
    heard: Heard,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Heard {
    /// The database has committed at least this far.
    pub last: Lsn,
    pub oldest_live: Version,
    pub withdrawn: Option<Version>,
    /// No more news will come, so the follower must look for its database again.
    pub has_ended: bool,
}

impl Inbox {
    pub fn add(&self, page: Option<&Arc<Page>>, heard: Heard) {
        let mut state = self.state.lock();
        if let Some(page) = page.filter(|_| state.bytes < MOST_BYTES) {
            state.bytes += page.memory.bytes();
            state.pages.push_back(page.clone());
        }
        state.heard = heard;
        drop(state);
        self.stirred.notify_one();
    }

    /// The page that has the record after a cursor, if that is here. Earlier ones are dropped.
    pub fn take(&self, cursor: Lsn) -> (Option<Arc<Page>>, Heard) {
        let mut state = self.state.lock();
        while let Some(page) = state.pages.pop_front_if(|page| page.records[0].previous() <= cursor)
        {
            state.bytes -= page.memory.bytes();
            if page.place_after(cursor).is_some() {
                return (Some(page), state.heard);
            }
        }
        (None, state.heard)
    }

    pub fn heard(&self) -> Heard {
        self.state.lock().heard
    }
}
