//! The windows that followers have read in part, kept so that the next page needs no gathering.
//!
//! They count against the node's memory and its clients' files, and take a small share of each. When
//! that is full, only an idle window makes way. Followers ask in turn, so if the least recently used
//! one did, each would find its own gone.

use super::transactions::Transactions;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tidewater_model::follow::FOLLOWERS;
use tidewater_model::memory::{Claim, MEMORY};
use tidewater_model::{DbId, Lsn};
use tidewater_net::client_files;
use tokio::sync::SemaphorePermit;

const KEPT_WINDOWS: usize = 1024;
/// Their share of the memory for requests, and of the clients' files.
const SHARE_DIVISOR: usize = 8;
/// Up to this many windows are kept however much disk they take.
const FEW_WINDOWS: usize = 8;
const DISK_BYTES: usize = 2 << 30;
const KEPT_TIME: Duration = Duration::from_secs(60);
/// A window that has gone unused for so long makes way for another.
const IDLE_TIME: Duration = Duration::from_secs(10);

/// The least recently used is first.
#[derive(Default)]
pub struct Unread(Mutex<VecDeque<Kept>>);

struct Kept {
    place: (DbId, Lsn),
    since: Instant,
    rest: Transactions,
    _memory: Claim,
    _file: SemaphorePermit<'static>,
}

impl Unread {
    pub(super) fn take(&self, db: DbId, after: Lsn) -> Option<Transactions> {
        let mut all = self.0.lock();
        let index = all.iter().position(|it| it.place == (db, after))?;
        all.remove(index).map(|it| it.rest)
    }

    /// With no room it is dropped, and gathered again for the next page.
    pub(super) fn keep(&self, db: DbId, after: Lsn, rest: Transactions) {
        let mut all = self.0.lock();
        while !has_room(&all, &rest) {
            if all.front().is_none_or(|it| it.since.elapsed() < IDLE_TIME) {
                return;
            }
            all.pop_front();
        }
        let Some(_file) = client_files::take(1) else { return };
        let mut _memory = MEMORY.claim(FOLLOWERS);
        _memory.insist(rest.memory_bytes);
        all.push_back(Kept { place: (db, after), since: Instant::now(), rest, _memory, _file });
    }

    pub fn drop_idle(&self) {
        self.0.lock().retain(|it| it.since.elapsed() < KEPT_TIME);
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }
}

fn has_room(all: &VecDeque<Kept>, new: &Transactions) -> bool {
    let windows = || all.iter().map(|it| &it.rest).chain([new]);
    let memory_bytes: usize = windows().map(|it| it.memory_bytes).sum();
    let disk_bytes: usize = windows().map(|it| it.bytes).sum();
    all.is_empty()
        || all.len() < KEPT_WINDOWS.min(client_files::limit() / SHARE_DIVISOR)
            && memory_bytes <= MEMORY.limit_bytes() / SHARE_DIVISOR
            && (all.len() < FEW_WINDOWS || disk_bytes <= DISK_BYTES)
}
