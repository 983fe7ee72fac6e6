//! Spares a new leader a wholly cold cache, with the [`Hint`]s that the last one sent.
//!
//! Followers keep the hints, and only [a few of the pages](crate::inheritance). All of them would take two
//! thirds of every cache.

use super::Home;
use crate::chores::next_turn;
use crate::pages::{Hint, View};
use crate::peer::{Body, PeerMessage};
use rand::Rng;
use std::time::Duration;
use tidewater_replication::Disk;

const HINT_EVERY: Duration = Duration::from_secs(1);
const JOBS: usize = 4;
const BLOCKS_PER_JOB: usize = 16;
/// A group stops at this fraction of its loop's cache, since the loop's other groups need theirs.
const CACHE_SHARE: u64 = 4;

#[derive(Default)]
pub struct Warming {
    /// What is still to be fetched, from the end.
    pub wanted: Vec<Hint>,
    /// Those whose databases were being loaded.
    put_off: Vec<Hint>,
    jobs: usize,
    next_hints: Duration,
}

impl Home<'_> {
    pub(super) fn tend_warming(&mut self) {
        let warming = &mut self.leader.warming;
        warming.wanted.append(&mut warming.put_off);
        if self.env.now.steady >= warming.next_hints {
            warming.next_hints = next_turn(self.replica.id, self.env.now.steady, HINT_EVERY);
            self.send_hints();
        }
        self.fetch_hinted();
    }

    fn send_hints(&mut self) {
        let hints = self.leader.cache.take_hints(|| self.env.random.random());
        for peer in self.env.peers(self.replica.id).into_iter().filter(|_| !hints.is_empty()) {
            self.env.send(peer, PeerMessage::new(self.replica.id, Body::Hints(hints.clone())));
        }
    }

    fn fetch_hinted(&mut self) {
        let share = self.env.config.page_cache_bytes / self.env.config.loops as u64 / CACHE_SHARE;
        if self.leader.cache.bytes() > share {
            self.leader.warming.wanted = Vec::new();
        }
        while self.leader.warming.jobs < JOBS && !self.leader.warming.wanted.is_empty() {
            let wanted = &mut self.leader.warming.wanted;
            let hints = wanted.split_off(wanted.len().saturating_sub(BLOCKS_PER_JOB));
            let views: Vec<_> = hints.into_iter().filter_map(|it| self.with_view(it)).collect();
            let work = move |disk: &dyn Disk| {
                Vec::from_iter(views.into_iter().map(|(hint, mut view)| {
                    hint.fetch(disk, &mut view);
                    view.take_fetched()
                }))
            };
            self.leader.warming.jobs += 1;
            self.spawn(None, work, |home, fetched| {
                home.leader.warming.jobs -= 1;
                fetched.into_iter().for_each(|pages| home.leader.cache.adopt(pages));
                home.fetch_hinted();
            });
        }
    }

    fn with_view(&mut self, hint: Hint) -> Option<(Hint, View)> {
        self.find(hint.db).ok()?;
        let view = self.view(hint.db).inspect_err(|_| self.leader.warming.put_off.push(hint));
        Some((hint, view.ok()?))
    }
}
