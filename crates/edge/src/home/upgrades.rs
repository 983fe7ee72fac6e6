//! Logs versions, and upgrades databases to them: when a request needs it, and by a slow [sweep](super::sweeping) when
//! a version changes rows, gives them a value in a new column, or has a rule that they may break.
//!
//! An upgrade is a record of its own. One that fails leaves its database serving at the version that
//! it reached, and is tried again once the database or its app has changed. One that is too large for memory
//! goes to [`rewrites`](super::rewrites).

use super::Home;
use super::commit::{Place, Prepared};
use super::sweeping::MaySpare;
use crate::entry::Item;
use crate::env::CallId;
use crate::leader::{
    Call, Key, NextTry, PUT_OFF, SWEEP_QUOTA, UpgradeFailure, UpgradeTry, Want, is_put_off,
};
use crate::pages::{Fault, View};
use crate::upgrade_memory::Share;
use std::{sync::Arc, time::Duration};
use tidewater_engine::{Allowance, Budget, Commit, PutOff, Upgraded, Writes};
use tidewater_model::sql::SqlRequest;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{Code, DbId, Error, Lsn, Result, Version};
use tidewater_replication::Disk;

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// An upgrade that takes longer than this to fail doesn't get the lock for its next try.
const QUICK_FAILURE: Duration = Duration::from_secs(1);

const HELD_BACK: &str = "this write must come after the database's upgrade, which is large and \
                         waits for its turn, so nothing of the request was applied: try again";

/// An upgrade that runs on another thread, and has its database's lock.
struct SlowUpgrade {
    db: DbId,
    key: Key,
    to: Version,
    call: Option<Call>,
    known: UpgradeFailure,
    /// How much this try may change.
    memory_bytes: usize,
    may_spare: MaySpare,
}

impl SlowUpgrade {
    fn call_id(&self) -> Option<CallId> {
        self.call.as_ref().map(|call| call.id)
    }
}

struct Verdict {
    failure: UpgradeFailure,
    /// As in [`UpgradeTry`].
    newest: Option<Version>,
    is_spared: bool,
}

impl Home<'_> {
    /// Logs the versions that the group lacks, or a later rollout of its newest.
    pub fn publish(&mut self, versions: &[Arc<StoredVersion>]) -> Result<()> {
        for version in versions {
            if self.leader.apps.publish(self.env, &mut self.leader.log, version)? {
                self.leader.sweep.restart();
                self.leader.warm_ups.end(version);
                self.leader.published_at = self.env.now.steady;
            }
        }
        Ok(())
    }

    pub(super) fn should_retry_upgrade(&mut self, db: DbId) -> bool {
        let (latest, now) = (*self.latest(db), self.env.now.steady);
        let is_stale = |(tried, newest): (UpgradeTry, Version)| {
            (tried.lsn, tried.newest) != (latest.position.lsn, Some(newest))
                && now >= tried.at + RETRY_AFTER
        };
        latest.failed_upgrade
            // A reseed takes a stopped group's pages and positions to stand still.
            && self.stopped().is_none()
            && !self.leader.rewrites.has(db)
            && !self.is_failure_held(db)
            && !self.lock(db).is_held()
            && latest.upgrade_tried.is_none_or(|it| is_stale((it, self.begin_work(db).newest)))
            && self.env.room.has_reserve(0)
            && self.claim_for_upgrade(0).is_ok()
    }

    /// The LSN of the rows that this leader's last try saw, if no other is under way.
    pub(super) fn upgrade_failed_at(&self, db: DbId) -> Option<Lsn> {
        match self.leader.rewrites.has(db) {
            true => self.leader.rewrites.failed_at(db),
            false => self.leader.locks.latest(db)?.upgrade_tried.map(|tried| tried.lsn),
        }
    }

    pub(super) fn retry_failed_upgrades(&mut self) {
        let failed = self.leader.locks.failed_upgrades().take(SWEEP_QUOTA as usize);
        for db in failed.collect::<Vec<_>>() {
            if self.should_retry_upgrade(db) {
                self.upgrade(db, None, None);
            }
        }
    }

    /// Upgrades a database that is here, to the newest version by default, and then runs `call`.
    pub(super) fn upgrade(&mut self, db: DbId, to: Option<Version>, call: Option<Call>) {
        let to = to.unwrap_or_else(|| self.begin_work(db).newest);
        let (locked, reached) = (self.lock(db).is_held(), self.latest(db).version >= to);
        match call {
            Some(call) if locked => self.preview_or_enqueue(call),
            Some(call) if self.is_called_off(db, to) => self.dispatch(call),
            Some(call) if reached && !self.latest(db).failed_upgrade => {
                self.park(call, "the database's pages are at an older version than its log");
            }
            // A read may need it, and reads go on. So it may even pass the buffer's cap.
            Some(call) if let Err(error) = self.claim_for_upgrade(0) => {
                self.preview_or_refuse(call, error)
            }
            Some(call) => self.upgrade_inline(db, to, call),
            None => self.upgrade_slowly(db, to, None, None),
        }
    }

    /// Gives a database the examination that `call` waits for.
    pub(super) fn examine(&mut self, db: DbId, call: Call) {
        if self.lock(db).is_held() {
            return self.enqueue(db, call);
        }
        let version = self.latest(db).version;
        match self.claim_for_upgrade(0) {
            Ok(()) => self.upgrade_slowly(db, version, Some(call), None),
            Err(error) => self.refuse(call.id, error),
        }
    }

    pub(super) fn claim_for_upgrade(&mut self, bytes: u64) -> Result<()> {
        self.env.room.claim_for_upgrade(self.replica.id, bytes, self.env.now.steady)
    }

    fn upgrade_inline(&mut self, db: DbId, to: Version, call: Call) {
        if let Err(fault) = self.load(db) {
            return self.wait_for_repair(db, call, &fault);
        }
        let allowance = self.allowance_of(db);
        let setting = self.setting(db);
        let run = |view: &mut View| {
            let mut pages = view.inline_reader();
            let context = setting.context(&mut pages, Writes::Allowed, Budget::Inline);
            setting.engine.upgrade_by_shortcut(context, to, &allowance)
        };
        let upgraded = self.leader.cache.with(db, run).expect("it has just been loaded");
        let place = self.next_place(db, true);
        if let Upgraded::Done { commit, failure } = upgraded
            && self.commit_if_small(place, commit)
        {
            self.note_outcome(db, failure);
            return self.dispatch(call);
        }
        self.upgrade_slowly(db, to, Some(call), None);
    }

    pub(super) fn allowance(&self) -> Allowance {
        let memory_bytes = self.env.config.upgrade_bytes;
        Allowance { memory_bytes, is_home: true, ..Allowance::default() }
    }

    /// With the time of the database's last write, which is what a replay of its past goes by.
    pub(super) fn allowance_of(&mut self, db: DbId) -> Allowance {
        let written = self.latest(db).written;
        let proposed = self.leader.log.settle_time(self.env, written);
        let last_write = proposed.unwrap_or(self.replica.state.databases[&db].identity.changed_at);
        let shown = self.latest(db).previewed.0;
        Allowance { last_write, shown, examines: true, ..self.allowance() }
    }

    /// Refuses a request for a version that its database will reach once a large upgrade has its turn.
    pub(super) fn awaited_upgrade(&mut self, db: DbId, asked: Option<Version>) -> Option<Error> {
        let latest = *self.latest(db);
        // No version means the newest. But a stopped group never upgrades, and its rows must be read.
        let means_newest = latest.is_put_off && self.stopped().is_none();
        let asked = asked.or_else(|| means_newest.then(|| self.begin_work(db).newest));
        let version = asked.filter(|asked| latest.failed_upgrade && *asked > latest.version)?;
        // An earlier leader may have put it off. Then this request may be the one to try it again.
        let is_put_off = self.leader.rewrites.is_put_off(db)
            || (latest.is_put_off && !self.should_retry_upgrade(db));
        let is_due = is_put_off && version <= self.begin_work(db).newest;
        is_due.then(|| {
            Code::Unavailable.error(format!(
                "the database's upgrade to schema version {version} is large, and waits for its \
                 turn: try again, or name version {} in the URL",
                latest.version
            ))
        })
    }

    /// While an upgrade is put off, older clients may write only what it makes no difference to.
    pub(super) fn writes_beneath_upgrade(&self, db: DbId) -> Writes {
        let latest = self.leader.locks.latest(db).filter(|it| {
            it.failed_upgrade && (it.is_put_off || self.leader.rewrites.is_put_off(db))
        });
        let Some((latest, app)) = latest.and_then(|it| Some((it, self.app_of(db)?))) else {
            return Writes::Allowed;
        };
        let put_off = app.pending(latest.version).and_then(|access| {
            let stored = app.past_lens(latest.version, latest.version)?;
            Ok(PutOff { access, stored, refusal: Code::Unavailable.error(HELD_BACK) })
        });
        put_off.map_or_else(Writes::Refused, |it| Writes::Beneath(Arc::new(it)))
    }

    pub(super) fn ask_for_upgrade_if_held_back(&mut self, db: DbId, error: &Error) {
        if error.message == HELD_BACK {
            self.leader.rewrites.ask_for(db, self.env.now.steady);
        }
    }

    /// The version that a request names, if that comes before the newest and may be reached in memory.
    pub(super) fn step_towards(&mut self, db: DbId, request: &SqlRequest) -> Option<Version> {
        let (asked, app) = (request.version?, self.app_of(db)?);
        let is_between = asked < app.newest() && app.admit(asked).is_ok();
        let may_start = request.session.transaction.is_none() && self.stopped().is_none();
        (is_between && may_start && self.leader.rewrites.may_step_to(db, asked)).then_some(asked)
    }

    /// Upgrades a database only as far as `call` needs, while the rest of its upgrade is put off.
    pub(super) fn step(&mut self, db: DbId, to: Version, call: Call) {
        if self.lock(db).is_held() {
            return self.enqueue(db, call);
        }
        if let Err(error) = self.claim_for_upgrade(0) {
            return self.preview_or_refuse(call, error);
        }
        // It may be an earlier leader that put it off, and after the step no try would seem due.
        if !self.leader.rewrites.has(db) {
            self.leader.rewrites.wait(db, self.env.now.steady, NextTry::Run);
        }
        let listed = &self.replica.state.databases[&db].identity.failed_upgrade;
        let cause = listed.as_ref().filter(|it| is_put_off(Some(it))).map_or(PUT_OFF, |it| &it.1);
        self.upgrade_slowly(db, to, Some(call), Some((to.next(), cause.into())));
    }

    /// `known` is the failure of the version after `to`, if that has been tried or is put off.
    pub(super) fn upgrade_slowly(
        &mut self,
        db: DbId,
        to: Version,
        call: Option<Call>,
        known: UpgradeFailure,
    ) {
        let key = self.lock(db).take();
        let memory_bytes = self.env.upgrade_memory.first_try();
        self.try_upgrade(SlowUpgrade { db, key, to, call, known, memory_bytes, may_spare: None });
    }

    /// For the sweep, which has found the database's lock free.
    pub(super) fn upgrade_unless_spared(&mut self, db: DbId, may_spare: MaySpare) {
        let key = self.lock(db).take();
        let (to, memory_bytes) = (self.begin_work(db).newest, self.env.upgrade_memory.first_try());
        self.try_upgrade(SlowUpgrade {
            db,
            key,
            to,
            call: None,
            known: None,
            memory_bytes,
            may_spare,
        });
    }

    /// Carries on once the upgrade has its turn, or frees the lock if that doesn't come.
    fn upgrade_in_turn(
        &mut self,
        upgrade: SlowUpgrade,
        want: Want,
        then: impl FnOnce(&mut Home<'_>, SlowUpgrade, Option<Share>) + Send + 'static,
    ) {
        let id = upgrade.call_id();
        self.leader.sweep.note_started(id);
        self.in_turn(want, id, move |home, turn| {
            home.leader.sweep.note_ended(id);
            match turn {
                Ok(share) => then(home, upgrade, share),
                Err(error) => home.upgrade_later(upgrade, error),
            }
        });
    }

    fn upgrade_later(&mut self, upgrade: SlowUpgrade, error: Error) {
        self.release(upgrade.key);
        if self.is_called_off(upgrade.db, upgrade.to) {
            self.leader.sweep.restart();
            return upgrade.call.into_iter().for_each(|call| self.dispatch(call));
        }
        self.leader.sweep.try_again_later();
        match upgrade.call {
            Some(call) if self.find(upgrade.db).is_ok() => self.preview_or_refuse(call, error),
            Some(call) => self.refuse(call.id, error),
            None => {}
        }
    }

    fn try_upgrade(&mut self, upgrade: SlowUpgrade) {
        let want = Want::Upgrade(upgrade.db, upgrade.memory_bytes);
        self.upgrade_in_turn(upgrade, want, |home, upgrade, share| match home.view(upgrade.db) {
            Ok(view) => home.run_upgrade(upgrade, view, share),
            Err(fault) => {
                home.release(upgrade.key);
                home.upgrade_faulted(upgrade.db, upgrade.call, &fault);
            }
        });
    }

    fn run_upgrade(&mut self, upgrade: SlowUpgrade, mut view: View, share: Option<Share>) {
        let SlowUpgrade { db, to, memory_bytes, .. } = upgrade;
        // A pause may have come since its last try, or while it waited for its turn.
        if to > self.begin_work(db).newest && self.is_called_off(db, to) {
            return self.upgrade_later(upgrade, super::stages::called_off());
        }
        let (setting, place, began) =
            (self.setting(db), self.next_place(db, true), self.begin_work(db));
        let allowance = Allowance { memory_bytes, ..self.allowance_of(db) };
        let (known, started) = (upgrade.known.clone(), self.env.now.steady);
        let (is_step, may_spare) = (is_put_off(known.as_ref()), upgrade.may_spare.clone());
        let work = move |disk: &dyn Disk| -> Result<Option<(Option<Prepared>, Verdict)>, Fault> {
            let mut pages = view.reader(disk);
            if let Some((_, tables)) = may_spare {
                let context = setting.context(&mut pages, Writes::Allowed, Budget::Full);
                if setting.engine.has_no_row_in(context, &tables) && pages.fault.is_none() {
                    return Ok(Some((
                        None,
                        Verdict { failure: None, newest: None, is_spared: true },
                    )));
                }
            }
            let context = setting.context(&mut pages, Writes::Allowed, Budget::Full);
            let upgraded = setting.engine.upgrade_within(context, to, &allowance);
            let newest = (!matches!(upgraded, Upgraded::Refused(_))).then_some(began.newest);
            let (commit, failure) = match (upgraded, pages.fault.take()) {
                (_, Some(fault)) => return Err(fault),
                // Whether the upgrade fails is for a try at the whole of it to say.
                (Upgraded::Done { commit, .. }, _) if is_step => (commit, known),
                (Upgraded::Done { commit, failure }, _) => (commit, failure.or(known)),
                (Upgraded::Refused(error), _) => (None, Some((to, error.message))),
                (Upgraded::TooLarge, _) => return Ok(None),
                (Upgraded::OverBudget | Upgraded::Rewritten { .. }, _) => {
                    unreachable!("it had the full budget, and no scratch files")
                }
            };
            drop(pages);
            let prepared = commit.map(|commit| place.prepare(disk, view, &commit)).transpose()?;
            Ok(Some((prepared, Verdict { failure, newest, is_spared: false })))
        };
        let id = upgrade.call_id();
        self.leader.sweep.note_started(id);
        self.spawn(id, work, move |home, upgraded| {
            home.leader.sweep.note_ended(id);
            if id.is_none() {
                let prepared = upgraded.as_ref().ok().and_then(|it| it.as_ref()?.0.as_ref());
                home.leader
                    .sweep
                    .spend(home.env.since(started), prepared.map_or(0, Prepared::entry_bytes));
            }
            match upgraded {
                Ok(Some((Some(prepared), verdict))) => {
                    home.upgrade_in_turn(upgrade, prepared.want(), move |home, upgrade, _| {
                        if let Err(error) = home.claim_for_upgrade(prepared.entry_bytes()) {
                            return home.upgrade_later(upgrade, error);
                        }
                        home.commit_prepared(prepared, began, id, move |home, logged| {
                            drop(share);
                            match logged {
                                Ok(_) => home.end_slow_upgrade(upgrade, verdict),
                                Err(error) => home.upgrade_later(upgrade, error),
                            }
                        });
                    });
                }
                Ok(Some((None, Verdict { is_spared: true, .. }))) => {
                    drop(share);
                    home.spare(db, upgrade.key, upgrade.may_spare.expect("it was asked for").0);
                }
                Ok(Some((None, _))) if is_step => home.give_up_step(upgrade),
                Ok(Some((None, verdict))) => {
                    drop(share);
                    if verdict.failure.is_some() && home.env.since(started) > QUICK_FAILURE {
                        home.rehearse_from_now_on(db, verdict.newest);
                    }
                    home.end_slow_upgrade(upgrade, verdict);
                }
                Ok(None) => {
                    drop(share);
                    let size = home.replica.state.databases[&db].stored.bytes();
                    match home.env.upgrade_memory.next_try(memory_bytes, size) {
                        Some(memory_bytes) => {
                            home.try_upgrade(SlowUpgrade { memory_bytes, ..upgrade })
                        }
                        None if is_step => home.give_up_step(upgrade),
                        None => home.rewrite(db, upgrade.key, upgrade.call),
                    }
                }
                Err(fault) => {
                    home.release(upgrade.key);
                    home.upgrade_faulted(db, upgrade.call, &fault);
                }
            }
        });
    }

    fn give_up_step(&mut self, SlowUpgrade { db, key, to, call, .. }: SlowUpgrade) {
        self.leader.rewrites.note_no_step(db, to);
        self.release(key);
        call.into_iter().for_each(|call| self.dispatch(call));
    }

    fn end_slow_upgrade(
        &mut self,
        SlowUpgrade { db, key, call, .. }: SlowUpgrade,
        verdict: Verdict,
    ) {
        self.note_outcome(db, verdict.failure);
        self.latest(db).upgrade_tried.iter_mut().for_each(|tried| tried.newest = verdict.newest);
        self.release(key);
        match call {
            Some(call) => self.dispatch(call),
            None => self.continue_sweep(),
        }
    }

    fn upgrade_faulted(&mut self, db: DbId, call: Option<Call>, fault: &Fault) {
        match call {
            Some(call) => self.wait_for_repair(db, call, fault),
            None => {
                self.note_fault(db, fault);
                self.leader.sweep.restart();
            }
        }
    }

    pub(super) fn note_outcome(&mut self, db: DbId, failure: UpgradeFailure) {
        let outcome = if failure.is_some() { "failed" } else { "done" };
        metrics::counter!("tidewater_upgrades_total", "outcome" => outcome).increment(1);
        self.leader.sweep.spared.forget(db..=db);
        let (at, newest) = (self.env.now.steady, Some(self.begin_work(db).newest));
        let latest = self.latest(db);
        latest.upgrade_tried = Some(UpgradeTry { lsn: latest.position.lsn, newest, at });
        latest.is_put_off = is_put_off(failure.as_ref());
        let had_failed = std::mem::replace(&mut latest.failed_upgrade, failure.is_some());
        if had_failed || failure.is_some() {
            self.latest(db).ticket = self.log(&Item::UpgradeFailure { db, failure });
        }
    }

    /// Logs an upgrade's commit if that can be done in this step, and says whether it could.
    fn commit_if_small(&mut self, place: Place, commit: Option<Commit>) -> bool {
        commit
            .is_none_or(|commit| self.is_small(&commit) && self.commit_now(place, &commit).is_ok())
    }
}
