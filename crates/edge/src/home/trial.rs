//! Tries versions that aren't published on a sample of an app's databases, and logs nothing.

use super::{Call, Home, Ticket};
use crate::pages::View;
use crate::scratch::ScratchFolder;
use rand::seq::IteratorRandom;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_engine::{Allowance, App, Context, Engine, Upgraded};
use tidewater_model::changes::Changes;
use tidewater_model::home::{GroupCall, GroupReply, Trial};
use tidewater_model::schema::AppVersion;
use tidewater_model::{AppId, Code, DbId};
use tidewater_replication::Disk;

const MOST_SAMPLED: usize = 1000;
/// No further database is tried after this long, so that the caller gets an answer.
const TIME: Duration = Duration::from_secs(20);

impl Home<'_> {
    pub(super) fn trial(&mut self, call: Call) {
        let GroupCall::Trial { versions, sample } = &call.what else {
            unreachable!("only trials come here")
        };
        let Some((id, app)) = self.with_proposed(versions) else {
            let message = "another version is being published: try again";
            return self.refuse(call.id, Code::Conflict.error(message));
        };
        let mut sampled = Vec::new();
        for (db, database) in self.sample(id, (*sample as usize).min(MOST_SAMPLED)) {
            match self.view(db) {
                Ok(view) => sampled.push((db, database, view)),
                Err(fault) => self.note_fault(db, &fault),
            }
        }
        let (engine, began) = (self.env.engine.clone(), Instant::now());
        let scratch = ScratchFolder::new(self.env, self.replica.id, move || began.elapsed() < TIME);
        let allowance = Allowance { scratch: Some(Arc::new(scratch)), ..self.allowance() };
        let work = move |disk: &dyn Disk| {
            let in_time = sampled.into_iter().take_while(|_| began.elapsed() < TIME);
            in_time
                .filter_map(|(db, name, view)| {
                    try_one(&engine, &allowance, &app, db, name, view, disk)
                })
                .collect()
        };
        self.spawn(Some(call.id), work, move |home, trials| {
            home.answer(&call, Ticket::default(), Ok(GroupReply::Trials(trials)));
        });
    }

    /// The app as it would be, if the versions follow on from those that the group has.
    fn with_proposed(&self, versions: &[Arc<AppVersion>]) -> Option<(AppId, App)> {
        let id = versions.first()?.app;
        let mut app = self.leader.apps.get(&id)?.clone();
        for version in versions {
            (version.version == app.newest().next()).then(|| app.push(version.clone()))?;
        }
        Some((id, app))
    }

    /// The largest database, which has the most rows that may not fit, and others at random.
    fn sample(&mut self, app: AppId, count: usize) -> Vec<(DbId, String)> {
        let all = self.replica.state.databases.iter();
        let all = all.filter(|(_, it)| it.identity.app == Some(app) && !it.identity.hidden);
        let largest = all.clone().max_by_key(|(_, database)| database.stored.bytes());
        let others = all.filter(|(db, _)| largest.is_some_and(|(largest, _)| largest != *db));
        let others = others.choose_multiple(&mut self.env.random, count.saturating_sub(1));
        let chosen = others.into_iter().chain(largest);
        chosen.map(|(db, database)| (*db, database.identity.name.to_string())).collect()
    }
}

/// `None` if the node couldn't find out.
fn try_one(
    engine: &Engine,
    allowance: &Allowance,
    app: &App,
    db: DbId,
    database: String,
    mut view: View,
    disk: &dyn Disk,
) -> Option<Trial> {
    let mut pages = view.reader(disk);
    let context = Context { db, ..Context::new(&mut pages, Some(app)) };
    let upgraded = engine.upgrade_within(context, app.newest(), allowance);
    let count = |changes: &Changes| changes.iter().count() as u64;
    let (rows_changed, failure) = match (upgraded, pages.fault.take()) {
        (Upgraded::Done { commit, failure }, None) => {
            (commit.map_or(0, |commit| count(&commit.changes)), failure)
        }
        (Upgraded::Rewritten { mut rewrite, failure }, None) => {
            let mut rows = count(&rewrite.commit.changes);
            while let Some(changes) = rewrite.rows.pop().ok()? {
                rows += count(&changes);
            }
            (rows, failure)
        }
        _ => return None,
    };
    let (failed_version, cause) = failure.unzip();
    Some(Trial { database, rows_changed, failed_version, cause })
}
