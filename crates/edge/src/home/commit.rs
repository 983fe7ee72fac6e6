//! Turns what the engine committed into a database's next record.
//!
//! A small commit goes straight into the next entry. One that took longer, or is larger, is made
//! ready under the database's lock. Whatever was published meanwhile is checked at the last step,
//! which fixes its place in the log.

use super::Home;
use crate::entry::{Effect, Item};
use crate::env::CallId;
use crate::leader::{self, Began, CommitKind, Ticket, Want};
use crate::pages::{Fault, View};
use tidewater_engine::{Commit, Delta};
use tidewater_model::changes::Changes;
use tidewater_model::planted::planted;
use tidewater_model::{Code, DbId, Error, Position, Version};
use tidewater_replication::Disk;

/// A prepared commit keeps no second copy of more changes than this.
const FOLLOWED_BYTES: usize = 4 << 20;

/// Which record a commit will be.
#[derive(Clone, Copy)]
pub struct Place {
    pub db: DbId,
    pub position: Position,
    pub upgrade: bool,
}

/// A commit that is encoded, with the view that it leads to.
pub struct Prepared {
    place: Place,
    view: View,
    item: Vec<u8>,
    summary: Summary,
    /// For comparisons with the lake.
    followed: Option<Changes>,
}

struct Summary {
    version: Version,
    writer: Version,
    weight: u64,
    cost: u64,
    delta: Delta,
}

impl Summary {
    fn of(commit: &Commit) -> Self {
        let (version, writer, delta) = (commit.version, commit.writer, commit.delta.clone());
        let weight = weight(commit);
        Self { version, writer, weight, cost: leader::cost(&commit.changes, weight), delta }
    }
}

pub fn weight(commit: &Commit) -> u64 {
    crate::buffer::weight_of(&commit.changes, commit.own_schema.as_deref())
}

fn size(commit: &Commit) -> usize {
    commit.delta.0.len() + commit.changes.0.len()
}

impl Prepared {
    pub fn weight(&self) -> u64 {
        self.summary.weight
    }

    pub fn entry_bytes(&self) -> u64 {
        self.item.len() as u64
    }

    pub fn want(&self) -> Want {
        let Place { db, upgrade: is_upgrade, .. } = self.place;
        Want::Commit { db, cost: self.summary.cost, bytes: self.item.len(), is_upgrade }
    }
}

impl Place {
    fn item<'a>(self, commit: &'a Commit, checks: &'a [u8]) -> Item<'a> {
        let Self { db, position, upgrade } = self;
        Item::Write { db, position, upgrade, effect: Effect::new(commit, checks) }
    }

    /// Does the part of committing that grows with the commit's size. It may run on any thread.
    pub fn prepare(
        self,
        disk: &dyn Disk,
        mut view: View,
        commit: &Commit,
    ) -> Result<Prepared, Fault> {
        let checks = view.apply(disk, &commit.delta)?;
        let item = self.item(commit, &checks).to_vec();
        let followed = leader::followed(commit).filter(|it| it.0.len() <= FOLLOWED_BYTES).cloned();
        Ok(Prepared { place: self, view, item, summary: Summary::of(commit), followed })
    }
}

impl Home<'_> {
    pub(super) fn begin_work(&self, db: DbId) -> Began {
        let (newest, locked) = self.app_of(db).map(|app| (app.newest(), app.locked())).unzip();
        Began {
            at: self.env.now.steady,
            newest: newest.unwrap_or_default(),
            locked: locked == Some(true),
        }
    }

    pub(super) fn next_place(&mut self, db: DbId, upgrade: bool) -> Place {
        let position = self.latest(db).position;
        Place { db, position: Position { lsn: position.lsn.next(), ..position }, upgrade }
    }

    /// Whether the database may add this much to the buffer.
    pub(super) fn admit(&self, db: DbId, weight: u64) -> Result<(), Error> {
        if planted("drop-when-buffer-full") {
            return Ok(());
        }
        self.env.room.admit(self.replica.id, self.replica.buffer.bytes_of(db), weight)
    }

    pub(super) fn is_small(&self, commit: &Commit) -> bool {
        size(commit) <= self.env.config.chunk_bytes
    }

    /// Whether a commit of this weight need not wait for its turn.
    pub(super) fn has_turn(&mut self, db: DbId, commit: &Commit, weight: u64) -> bool {
        !self.is_log_crowded()
            && self.pass(db, leader::cost(&commit.changes, weight), size(commit), false).is_ok()
    }

    /// Logs a small commit that was made on the cached view, in this very step.
    pub(super) fn commit_now(&mut self, place: Place, commit: &Commit) -> Result<Ticket, Fault> {
        self.assert_follows(place);
        let applied = self.leader.cache.with(place.db, |v| v.apply(&*self.env.disk, &commit.delta));
        let checks = applied.expect("the commit was made on this view")?;
        let ticket = self.log(&place.item(commit, &checks));
        self.leader.staging.note_small_write(self.env.now.steady);
        if planted("ship-uncommitted") {
            self.leader.shipper.ship_uncommitted(
                self.env,
                self.replica,
                place.db,
                place.position,
                commit,
            );
        }
        self.note_logged(place, &Summary::of(commit), leader::followed(commit), ticket);
        Ok(ticket)
    }

    /// Logs a commit of any size that has its turn. The caller holds the lock, and frees it in `then`.
    pub(super) fn commit_prepared(
        &mut self,
        prepared: Prepared,
        began: Began,
        call: Option<CallId>,
        then: impl FnOnce(&mut Home<'_>, Result<Ticket, Error>) + Send + 'static,
    ) {
        let Prepared { place, view, item, summary, followed } = prepared;
        let queue = self.replica.buffer.queue_of(place.db);
        let staged = self.leader.shipper.backlog.stage(queue, summary.cost);
        let kind = if place.upgrade { CommitKind::Upgrade } else { CommitKind::Write };
        self.stage_commit((item, kind), call, move |home, ready| {
            home.leader.shipper.backlog.unstage(queue, staged);
            let ready = match ready {
                Ok(ready) => ready,
                Err(error) => return then(home, Err(error)),
            };
            if !place.upgrade
                && let Err(error) =
                    home.check_commit(call, place.db, summary.weight, summary.writer, began)
            {
                ready.discard(home.env, &mut home.leader.log);
                return then(home, Err(error));
            }
            if place.upgrade && home.is_called_off(place.db, summary.version) {
                ready.discard(home.env, &mut home.leader.log);
                return then(home, Err(super::stages::called_off()));
            }
            home.assert_follows(place);
            let ticket = home.log_ready(ready);
            home.leader.cache.put(view);
            home.note_logged(place, &summary, followed.as_ref(), ticket);
            then(home, Ok(ticket));
        });
    }

    pub(super) fn check_commit(
        &self,
        call: Option<CallId>,
        db: DbId,
        weight: u64,
        writer: Version,
        began: Began,
    ) -> Result<(), Error> {
        call.map_or(Ok(()), |call| self.env.callers.check_lease(call, self.env.now.steady))?;
        self.admit(db, weight)?;
        let app = self.app_of(db).filter(|app| app.newest() != began.newest);
        let Some(app) = app.filter(|_| !planted("skip-lock-check")) else { return Ok(()) };
        if writer < app.oldest_live() {
            return Err(Code::VersionRetired.error(format!(
                "version {} was retired before this write could commit, so it was rolled back: \
                 use version {} or later",
                writer,
                app.oldest_live()
            )));
        }
        if app.is_withdrawn(writer) {
            app.admit(writer)?;
        }
        if app.locked() && !began.locked {
            // It may well fit the lock. Only running it under the lock can tell.
            return Err(Code::Unavailable.error(
                "the schema was locked before this transaction could commit, so it was rolled \
                 back: run it again",
            ));
        }
        Ok(())
    }

    /// Every member asserts this as it applies the record, and again at each replay. Here, a mistake costs one election.
    fn assert_follows(&mut self, Place { db, position, .. }: Place) {
        let next = self.next_place(db, false).position;
        let is_sealed = self.replica.state.databases[&db].sealed_for.is_some();
        assert!(
            position == next && !is_sealed || planted("skip-epoch-check"),
            "database {db} would be written at {position}, where {next} is due and sealed is {is_sealed}"
        );
    }

    fn note_logged(
        &mut self,
        place: Place,
        summary: &Summary,
        followed: Option<&Changes>,
        ticket: Ticket,
    ) {
        if let Some(changes) = followed {
            self.leader.comparisons.note_logged(place.db, place.position, changes);
        }
        let latest = self.latest(place.db);
        if !place.upgrade {
            latest.written = ticket;
        }
        (latest.position, latest.version, latest.ticket) =
            (place.position, summary.version, ticket);
        self.leader.log.add_weight(summary.weight);
        self.env.room.buffered.add(summary.weight);
        let queue = self.replica.buffer.queue_of(place.db);
        self.leader.shipper.backlog.note_logged(queue, summary.cost, ticket);
        self.leader.moves.note_changed(place.db, &summary.delta, summary.weight);
    }
}
