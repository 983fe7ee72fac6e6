//! Running totals over a group's databases, so that a status need not visit them.

use crate::leader::is_put_off;
use crate::state::Database;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tidewater_model::home::MoveSeen;
use tidewater_model::{AppId, DbId, Timestamp, Version};

/// Far longer than an old home takes to hear that a database was adopted, or than a survey takes.
const MOVES_KEPT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Census {
    pub size_bytes: u64,
    pub by_version: BTreeMap<(AppId, Version), u64>,
    pub failed_upgrades: BTreeSet<(AppId, DbId)>,
    /// Those of them that aren't just put off, by the version that they can't reach.
    pub failures_by_version: BTreeMap<(AppId, Version), u64>,
    /// All that are sealed, and some that have been resumed since.
    pub sealed: BTreeSet<DbId>,
    /// The times before which databases' tokens are void, until the node has taken them.
    pub revocations: BTreeMap<DbId, Timestamp>,
    /// Those that were adopted or released lately, oldest first.
    moves: VecDeque<(Timestamp, AppId, MoveSeen)>,
}

impl Census {
    pub fn note_move(&mut self, now: Timestamp, app: Option<AppId>, seen: MoveSeen) {
        while self.moves.pop_front_if(|(time, ..)| now.since(*time) > MOVES_KEPT).is_some() {}
        self.moves.extend(app.map(|app| (now, app, seen)));
    }

    pub fn moves(&self, now: Timestamp, app: AppId) -> impl Iterator<Item = MoveSeen> {
        let recent = self.moves.iter().rev().take_while(move |it| now.since(it.0) <= MOVES_KEPT);
        recent.filter(move |(_, of, _)| *of == app).map(|(.., seen)| *seen)
    }

    pub fn add(&mut self, db: DbId, database: &Database) {
        let identity = &database.identity;
        self.size_bytes += database.stored.bytes();
        self.sealed.extend(database.sealed_for.map(|_| db));
        if identity.tokens_revoked_before > Timestamp(0) {
            self.revocations.insert(db, identity.tokens_revoked_before);
        }
        if let Some(app) = identity.app {
            *self.by_version.entry((app, identity.version)).or_default() += 1;
            self.failed_upgrades.extend(identity.failed_upgrade.as_ref().map(|_| (app, db)));
            if let Some(version) = failed_version(database) {
                *self.failures_by_version.entry((app, version)).or_default() += 1;
            }
        }
    }

    pub fn remove(&mut self, db: DbId, database: &Database) {
        self.size_bytes -= database.stored.bytes();
        self.sealed.remove(&db);
        if let Some(app) = database.identity.app {
            count_down(&mut self.by_version, (app, database.identity.version));
            self.failed_upgrades.remove(&(app, db));
            if let Some(version) = failed_version(database) {
                count_down(&mut self.failures_by_version, (app, version));
            }
        }
    }
}

pub fn failed_version(database: &Database) -> Option<Version> {
    let failure = database.identity.failed_upgrade.as_deref();
    failure.filter(|_| !is_put_off(failure)).map(|(version, _)| *version)
}

pub fn count_down(counts: &mut BTreeMap<(AppId, Version), u64>, key: (AppId, Version)) {
    match counts[&key] {
        1 => counts.remove(&key),
        count => counts.insert(key, count - 1),
    };
}
