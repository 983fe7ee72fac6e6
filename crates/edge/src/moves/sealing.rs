//! The source's leader: seals a database that has been copied, and then lets it go or serves it again.

use super::source::{Leaving, Phase, declined};
use crate::entry::Item;
use crate::home::Home;
use std::time::Duration;
use tidewater_model::{DbId, GroupId};

/// How many databases may be sealed for one target, and so be stalled if it fails.
const SEALED_AT_ONCE: usize = 512;
/// How long a seal waits for an open transaction before it rolls that back.
const TRANSACTION_GRACE: Duration = Duration::from_secs(2);

impl Home<'_> {
    /// Seals what is ready, but only while the target answers and few others wait for it.
    pub(super) fn seal_ready(&mut self, target: GroupId) {
        for _ in 0..self.link(target).ready.len() {
            let Some(db) = self.link(target).ready.pop_front() else { return };
            if !self.try_seal(db) {
                self.link(target).ready.push_back(db);
            }
        }
    }

    /// Lets a move go ahead of the database's queue when its lock comes free.
    pub fn seal_if_waiting(&mut self, db: DbId) {
        self.try_seal(db);
    }

    /// Says whether the database no longer waits to be sealed.
    fn try_seal(&mut self, db: DbId) -> bool {
        let Some(&Leaving { phase: Phase::Ready, blocked_since, target, epoch, .. }) =
            self.leader.moves.leaving.get(&db)
        else {
            return true;
        };
        let now = self.env.now.steady;
        if !self.link(target).answers(now) || self.is_far_behind(db) {
            self.leaving(db).phase = Phase::Copying;
            self.start_round(db);
            return true;
        }
        if self.link(target).sealed >= SEALED_AT_ONCE || !self.is_serving() {
            return false;
        }
        let overdue = blocked_since.is_some_and(|since| self.env.since(since) > TRANSACTION_GRACE);
        self.lock(db).take_writer(|_| overdue);
        if !self.lock(db).try_take_for_good() {
            self.leaving(db).blocked_since.get_or_insert(now);
            return false;
        }
        self.leaving(db).phase = Phase::Sealing;
        self.link(target).sealed += 1;
        let target = self.link(target).route.clone();
        self.log_then(&Item::Seal { db, epoch, target }, move |home| {
            home.leaving(db).phase = Phase::Sealed;
            home.start_round(db);
        });
        true
    }

    /// Carries on with what an earlier leader sealed.
    pub fn resume_moves(&mut self) {
        let state = &self.replica.state;
        let sealed = state.databases.iter().filter_map(|(db, it)| Some((*db, it.sealed_for?)));
        let sealed: Vec<_> = sealed.map(|(db, route)| (db, state.route(route).clone())).collect();
        for (db, target) in sealed {
            self.lock(db).try_take_for_good();
            self.start_move(db, &target).phase = Phase::Sealed;
            self.link(target.group).sealed += 1;
        }
    }

    /// Frees the copy of a sealed database.
    pub(super) fn let_go(&mut self, db: DbId) {
        let leaving = self.leaving(db);
        leaving.phase = Phase::Ending;
        let epoch = leaving.epoch;
        self.log(&Item::Release { db, epoch });
    }

    /// Logs the item that unseals a database, and then fails its move for this reason.
    pub(super) fn serve_again(&mut self, db: DbId, item: &Item<'_>, reason: String) {
        self.leaving(db).phase = Phase::Ending;
        self.log_then(item, move |home| {
            home.fail_move(db, declined(&reason));
            home.forget_activity(db);
        });
    }
}
