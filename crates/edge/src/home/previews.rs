//! Answers reads that need an upgrade which can't commit, because the lake is away or disks are full.
//!
//! The leader runs the upgrade on a snapshot, logs nothing, and reads from the result: a preview. The
//! upgrade will give the same rows when it runs for good, since every write until then commutes with
//! it. Older clients go on reading the rows from before it, so a read is refused if it would see a
//! value that they see otherwise. The log says which version was shown, so no pause takes that back.
//!
//! A client that holds the lock may be held to none of this, and its commit may yet fail the upgrade.
//! So a read beside it is shown no version: it gets only an answer that is right with the upgrade and without.

use super::Home;
use super::ran::sql_reply;
use crate::entry::Item;
use crate::env::JobKind;
use crate::leader::{Call, Found, Preview, PreviewKey, Ticket, WantedPreview};
use crate::pages::{Fault, Overlay};
use crate::scratch::ScratchFolder;
use std::sync::Arc;
use tidewater_engine::{
    Allowance, Budget, Context, Delta, Done, Outcome, Pages, PutOff, Upgraded, Writes, only_reads,
};
use tidewater_model::home::{GroupCall, Refusal};
use tidewater_model::updates::Since;
use tidewater_model::{Code, DbId, Error, Result, Version};
use tidewater_replication::Disk;

/// A preview that changes more than this goes to scratch files.
const MEMORY_BYTES: usize = 8 << 20;
/// It gets those only if the disk has this many times the database's size, which leaves room for the
/// upgrade itself.
const DISK_FACTOR: u64 = 8;
/// Beside a transaction, only a database up to this size gets a preview that needs its rows.
const QUICK_BYTES: u64 = 64 << 20;

impl Home<'_> {
    /// Takes a call that needs an upgrade, which can't commit for the reason in `refusal`.
    pub(super) fn preview_or_refuse(&mut self, call: Call, refusal: Error) {
        let Some(version) = self.version_to_preview(&call) else {
            return self.refuse_preview(&call, refusal);
        };
        // A writer that is older than the release has not been held to it, and may yet commit.
        let db = call.db();
        if self.lock(db).client_since().is_some_and(|it| it <= self.leader.published_at) {
            return self.preview_or_enqueue(call);
        }
        self.want_preview(call, version, refusal, false);
    }

    /// Takes a call that needs an upgrade, which can't have the lock. A client may keep that for long,
    /// so a read that names no version goes on, if a preview shows that the upgrade makes no difference to it.
    pub(super) fn preview_or_enqueue(&mut self, mut call: Call) {
        let db = call.db();
        let is_held_by_client = self.lock(db).client_since().is_some();
        let version = self.version_to_preview(&call);
        call.reads_after_upgrade = version.is_some();
        match version.filter(|_| is_held_by_client) {
            Some(version) if call.sql().1.version.is_none() && self.is_quick_to_preview(db) => {
                let refusal = Code::Unavailable.error("the upgrade waits for a transaction");
                self.want_preview(call, version, refusal, true);
            }
            _ => self.enqueue(db, call),
        }
    }

    /// A preview of a large upgrade would take longer than most transactions.
    fn is_quick_to_preview(&mut self, db: DbId) -> bool {
        let from = self.latest(db).version;
        self.replica.state.databases[&db].stored.bytes() <= QUICK_BYTES
            || self
                .app_of(db)
                .is_some_and(|app| app.pending(from).is_ok_and(|it| it.tables.is_empty()))
    }

    fn want_preview(&mut self, mut call: Call, version: Version, refusal: Error, may_wait: bool) {
        let lsn = self.latest(call.db()).position.lsn;
        call.preview = Some(Box::new(WantedPreview { version, lsn, refusal, may_wait }));
        self.await_preview(call);
    }

    fn do_without_preview(&mut self, mut call: Call, wanted: WantedPreview) {
        let db = call.db();
        call.preview = None;
        match self.find(db).is_ok_and(|it| it.sealed_for.is_none()) {
            true if !wanted.may_wait => self.fail(&call, wanted.refusal),
            true if self.lock(db).is_held() => self.enqueue(db, call),
            _ => self.dispatch(call),
        }
    }

    /// Records that a version is shown, and gives the proposal that the reply must wait for.
    fn note_shown(&mut self, db: DbId, version: Version) -> Ticket {
        if self.latest(db).previewed.0 < version {
            let logged = self.log(&Item::Previewed(Since::always((db, version))));
            self.latest(db).previewed = (version, logged);
        }
        self.latest(db).previewed.1
    }

    /// For a call that has waited for a preview. It needs none if the upgrade has committed since.
    pub(super) fn still_needs_preview(&mut self, call: &mut Call) -> bool {
        let Some(wanted) = call.preview.take() else { return false };
        call.preview = (self.version_to_preview(call) == Some(wanted.version)).then_some(wanted);
        call.preview.is_some()
    }

    fn version_to_preview(&mut self, call: &Call) -> Option<Version> {
        let GroupCall::Sql { db, request, .. } = &call.what else {
            return None;
        };
        let latest = *self.latest(*db);
        let app = self.app_of(*db)?;
        let version = request.version.unwrap_or(app.newest());
        // Only once the log says that it is put off does every leader hold back the writes that bear on it.
        let is_bound = !latest.failed_upgrade || latest.is_put_off;
        let is_read = request.session.transaction.is_none() && only_reads(request);
        let is_due = version > latest.version && app.admit(version).is_ok();
        (is_bound && is_read && is_due && !self.is_being_filled(*db)).then_some(version)
    }

    fn refuse_preview(&mut self, call: &Call, refusal: Error) {
        match &call.what {
            GroupCall::Sql { .. } => self.fail(call, refusal),
            _ => self.refuse(call.id, refusal),
        }
    }

    pub(super) fn await_preview(&mut self, call: Call) {
        let wanted = *call.preview.clone().expect("it waits for one");
        let key = (call.db(), wanted.version);
        match self.leader.previews.find(key, wanted.lsn, self.env.now.steady) {
            Found::Ready(preview) => return self.read_preview(call, wanted, preview),
            Found::Impossible => return self.do_without_preview(call, wanted),
            Found::Later => {}
            Found::Missing => {
                if let Err(fault) = self.make_preview(key) {
                    return self.wait_for_repair(key.0, call, &fault);
                }
            }
        }
        self.park(call, "the database's upgrade can't commit yet, and is being run for this read");
    }

    fn make_preview(&mut self, key @ (db, to): PreviewKey) -> Result<(), Fault> {
        let (view, position) = (self.view(db)?, self.latest(db).position);
        let wanted = self.leader.previews.start(key, self.env.now.steady);
        let bytes = self.replica.state.databases[&db].stored.bytes();
        let scratch = (self.env.room.left_on_disk() > DISK_FACTOR * bytes).then(|| {
            let is_wanted = move || wanted.strong_count() > 0;
            Arc::new(ScratchFolder::new(self.env, self.replica.id, is_wanted)) as _
        });
        let memory_bytes = MEMORY_BYTES.min(self.env.config.upgrade_bytes);
        let allowance =
            Allowance { memory_bytes, scratch, examines: false, ..self.allowance_of(db) };
        let setting = self.setting(db);
        let work = move |disk: &dyn Disk| {
            let mut read = view.clone();
            let mut pages = read.pinned_reader(disk);
            let context = setting.context(&mut pages, Writes::Allowed, Budget::Full);
            let overlay = match setting.engine.upgrade_within(context, to, &allowance) {
                Upgraded::Done { commit, failure: None } => {
                    let delta = commit.map_or(Delta::unchanged(pages.count()), |it| it.delta);
                    Overlay::of(&delta, &mut pages).ok()
                }
                Upgraded::Rewritten { rewrite, failure: None } => {
                    Some(Overlay::InFiles(rewrite.pages))
                }
                _ => None,
            };
            let preview = overlay.map(|overlay| Preview { view, position, overlay });
            pages.fault.take().map_or(Ok(preview), Err)
        };
        self.spawn_in(JobKind::Slow, None, work, move |home, made| {
            metrics::counter!("tidewater_upgrades_total", "outcome" => "previewed").increment(1);
            match made {
                Err(Fault::Overtaken) => home.leader.previews.give_up(key),
                made => {
                    let made = made.inspect_err(|fault| home.note_fault(db, fault));
                    home.leader.previews.finish(home.env, key, made.ok().flatten());
                }
            }
            let waiting = home.leader.parked.take_if(|call| call.preview.is_some());
            waiting.into_iter().for_each(|call| home.dispatch(call));
        });
        Ok(())
    }

    /// What a read must not see of the upgrade.
    fn unsettled(&mut self, call: &Call, wanted: &WantedPreview) -> Result<Option<Arc<PutOff>>> {
        let (from, to) = (self.latest(call.db()).version, wanted.version);
        let app = self.app_of(call.db()).expect("only an app's databases are upgraded");
        let (stored, refusal) = (app.past_lens(to, to)?, wanted.refusal.clone());
        Ok(app.unsettled(from, to)?.map(|access| Arc::new(PutOff { access, stored, refusal })))
    }

    fn read_preview(&mut self, mut call: Call, wanted: WantedPreview, preview: Arc<Preview>) {
        let (db, id) = (call.db(), call.id);
        if !self.lock(db).has_room_for_slow_read(&call) {
            return self.enqueue_read(call);
        }
        if !self.may_start_slowly(&call) {
            return self.await_slow_turn(call);
        }
        let Ok(unsettled) = self.unsettled(&call, &wanted) else {
            return self.do_without_preview(call, wanted);
        };
        self.lock(db).begin_slow_read(&call);
        let (setting, saw, position) = (self.setting(db), self.latest(db).ticket, preview.position);
        let age = self.env.since(*call.began_slowly.get_or_insert(self.env.now.steady));
        let client = self.follow_client(&call, age, false);
        let work = move |disk: &dyn Disk| {
            let mut view = preview.view.clone();
            let mut old = view.reader(disk);
            let run = |pages: &mut dyn Pages, unsettled| {
                let context = Context {
                    // It is served at the version that the pages have.
                    failed_upgrade: true,
                    unsettled,
                    client: Some(&client),
                    ..setting.context(pages, Writes::Locked, Budget::Full)
                };
                setting.engine.run(call.sql().1, context)
            };
            let mut outcome = run(&mut preview.overlay.over(&mut old), unsettled.as_ref());
            if wanted.may_wait && !are_alike(&outcome, &run(&mut old, None)) {
                outcome = Outcome::MustWait;
            }
            (call, old.fault.take().map_or(Ok(outcome), Err))
        };
        self.spawn_sql(JobKind::Slow, (db, id), work, move |home, (call, outcome)| {
            home.leader.locks.end_slow_read(&call, false);
            let (reply, saw) = match outcome {
                Ok(_)
                    if !home.find(db).is_ok_and(|it| it.sealed_for.is_none())
                        || home.is_called_off(db, wanted.version) =>
                {
                    return home.dispatch(Call { preview: None, ..call });
                }
                Ok(Outcome::Done(done @ Done { transaction: None, .. })) => {
                    let shown = (!wanted.may_wait).then(|| home.note_shown(db, wanted.version));
                    (sql_reply(done, position), saw.max(shown.unwrap_or_default()))
                }
                Ok(Outcome::Refused(error)) if error != wanted.refusal => {
                    (Err(Refusal::Failed(error)), saw)
                }
                Ok(_) => return home.do_without_preview(call, wanted),
                Err(fault) => {
                    home.leader.previews.forget(home.env, (db, wanted.version));
                    // A file that has been written or replaced since may only look damaged.
                    let is_current = home.find(db).is_ok() && home.latest(db).position == position;
                    return match is_current {
                        true => home.wait_for_repair(db, call, &fault),
                        false => home.dispatch(call),
                    };
                }
            };
            home.answer(&call, saw, reply);
        });
    }
}

fn are_alike(one: &Outcome, other: &Outcome) -> bool {
    match (one, other) {
        (Outcome::Done(one), Outcome::Done(other)) => one.results == other.results,
        (Outcome::Refused(one), Outcome::Refused(other)) => one == other,
        _ => false,
    }
}
