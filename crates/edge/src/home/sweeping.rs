//! Passes over a group's databases, and upgrades the idle ones whose rows a release changes or tests.
//!
//! One that has long had no write is spared if it has no row in the tables at stake. The lake then has all of its
//! rows as they read under the newest version, and it upgrades when it is next used.

use super::Home;
use crate::leader::Sparing;
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_engine::App;
use tidewater_model::{DbId, TableId, Version};

/// How many databases the sweep may look at in one step, which takes a few hundred microseconds.
const SWEEP_LOOKS: usize = 1024;

/// A database that needs no upgrade yet, if it has no row in these tables.
pub(super) type MaySpare = Option<(Sparing, Arc<BTreeSet<TableId>>)>;

impl Home<'_> {
    pub(super) fn sweep(&mut self) {
        self.leader.sweep.upkeep();
        self.continue_sweep();
    }

    pub(super) fn continue_sweep(&mut self) {
        for _ in 0..SWEEP_LOOKS {
            if self.env.room.shortage().is_some() {
                return;
            }
            let Some((db, database)) = self.leader.sweep.next(&self.replica.state) else { return };
            let (identity, lsn) = (&database.identity, database.position.lsn);
            let (version, failed) = (identity.version, identity.failed_upgrade.is_some());
            let Some((id, app)) = identity.app.and_then(|id| Some((id, self.leader.apps.get(id)?)))
            else {
                continue;
            };
            // Only its pages say whether history has those.
            let may_owe = app.misses_defaults(Version(0), app.newest());
            // A stage is there to try its version.
            let is_dormant = !(failed || may_owe || app.rollout().is_some())
                && self.replica.state.time.since(identity.changed_at)
                    >= self.env.config.dormant_after;
            let Some(reads_rows) = app.is_known_to_read_rows(version) else {
                return self.study(db, app.clone(), move |app| _ = app.reads_rows(version));
            };
            let stakes = match is_dormant && reads_rows {
                false => None,
                true if let Some(known) = app.known_stakes_from(version) => known,
                true => return self.study(db, app.clone(), move |app| _ = app.stakes(version)),
            };
            let may_spare =
                stakes.map(|it| (Sparing { app: id, version, lsn, tables: it.len() }, it));
            if may_spare.as_ref().is_some_and(|it| self.leader.sweep.spared.has(db, it.0)) {
                continue;
            }
            let is_due = failed || reads_rows;
            if !(is_due || may_owe) || self.leader.rewrites.has(db) || self.is_being_filled(db) {
                continue;
            }
            if self.lock(db).is_held() {
                if is_due {
                    self.leader.sweep.restart();
                }
            } else if !failed || self.should_retry_upgrade(db) {
                self.leader.sweep.spend_quota();
                // It may have a write that is not applied yet.
                let is_at_rest = self.latest(db).position.lsn == lsn;
                self.upgrade_unless_spared(db, may_spare.filter(|_| is_at_rest));
            }
        }
    }

    /// Has a worker decode the plans that the sweep needs for this database.
    fn study(&mut self, db: DbId, app: App, work: impl FnOnce(&App) + Send + 'static) {
        self.leader.sweep.pause_at(db);
        let resume = |home: &mut Home<'_>, ()| {
            home.leader.sweep.resume();
            home.continue_sweep();
        };
        self.spawn(None, move |_| work(&app), resume);
    }

    pub(super) fn spare(&mut self, db: DbId, key: crate::leader::Key, sparing: Sparing) {
        metrics::counter!("tidewater_upgrades_spared_total").increment(1);
        self.leader.sweep.note_spared(db, sparing);
        self.release(key);
        self.continue_sweep();
    }
}
