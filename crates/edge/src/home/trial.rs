//! Tries versions that aren't published on a sample of an app's databases, and logs nothing.

use super::Home;
use crate::leader::{Call, Ticket, UpgradeFailure};
use crate::pages::View;
use crate::scratch::ScratchFolder;
use crate::state::Hidden;
use rand::seq::IteratorRandom;
use std::sync::Arc;
use std::time::Duration;
use tidewater_engine::{Allowance, App, Context, Engine, Upgraded};
use tidewater_model::changes::Changes;
use tidewater_model::home::{GroupCall, GroupReply, Trial, Untried};
use tidewater_model::versions::StoredVersion;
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
        let sampled = self.sample(id, (*sample as usize).min(MOST_SAMPLED)).into_iter();
        let sampled: Vec<_> = sampled.map(|(db, name)| (db, name, self.view_later(db))).collect();
        let (engine, deadline) =
            (self.env.engine.clone(), self.leader.deadlines.add(self.env.now.steady + TIME));
        let ends = deadline.clone();
        let scratch = ScratchFolder::new(self.env, self.replica.id, move || !ends.has_passed());
        let allowance = Allowance {
            scratch: Some(Arc::new(scratch)),
            last_write: self.env.now.wall,
            ..self.allowance()
        };
        let work = move |disk: &dyn Disk| {
            let trials = sampled.into_iter().map(|(db, database, view)| {
                let time_left = || match deadline.has_passed() {
                    true => Err(format!("a dry run stops after {TIME:?}")),
                    false => Ok(()),
                };
                let tried =
                    time_left().and_then(|()| try_one(&engine, &allowance, &app, db, view(), disk));
                match tried {
                    Ok((rows_changed, failure)) => {
                        let (failed_version, cause) = failure.unzip();
                        Ok(Trial { database, rows_changed, failed_version, cause })
                    }
                    Err(why) => Err(Untried { database, reason: time_left().err().unwrap_or(why) }),
                }
            });
            trials.collect()
        };
        self.spawn(Some(call.id), work, move |home, trials| {
            home.answer(&call, Ticket::default(), Ok(GroupReply::Trials(trials)));
        });
    }

    /// Most of a sample is idle and not loaded, so the worker loads it, and the cache is left alone.
    fn view_later(&mut self, db: DbId) -> impl FnOnce() -> View + use<> {
        let (stored, pages) = (&self.replica.state.databases[&db].stored, &self.replica.pages);
        let cached = self.leader.cache.with(db, |view| view.clone());
        let found = cached.ok_or_else(|| (pages.packs.clone(), pages.backlog(db, stored)));
        move || found.unwrap_or_else(|(packs, backlog)| View::load(packs, &backlog))
    }

    /// The app as it would be, if the versions follow on from those that the group has.
    fn with_proposed(&self, versions: &[Arc<StoredVersion>]) -> Option<(AppId, App)> {
        let id = versions.first()?.app;
        let mut app = self.leader.apps.get(id)?.clone();
        for version in versions {
            app.is_followed_by(version).then(|| app.add(version.clone()))?;
        }
        Some((id, app))
    }

    /// The largest database, which has the most rows that may not fit, and others at random.
    fn sample(&mut self, app: AppId, count: usize) -> Vec<(DbId, String)> {
        let all = self.replica.state.databases.iter();
        let all =
            all.filter(|(_, it)| it.identity.app == Some(app) && it.identity.hidden == Hidden::No);
        let largest = all.clone().max_by_key(|(_, database)| database.stored.bytes());
        let others = all.filter(|(db, _)| largest.is_some_and(|(largest, _)| largest != *db));
        let others = others.choose_multiple(&mut self.env.random, count.saturating_sub(1));
        let chosen = others.into_iter().chain(largest);
        chosen.map(|(db, database)| (*db, database.identity.name.to_string())).collect()
    }
}

/// Counts the rows that would change, or says why the node couldn't find out.
fn try_one(
    engine: &Engine,
    allowance: &Allowance,
    app: &App,
    db: DbId,
    mut view: View,
    disk: &dyn Disk,
) -> Result<(u64, UpgradeFailure), String> {
    let mut pages = view.reader(disk);
    let context = Context { db, ..Context::new(&mut pages, Some(app)) };
    let upgraded = engine.upgrade_within(context, app.newest(), allowance);
    let count = |changes: &Changes| changes.iter().count() as u64;
    Ok(match (upgraded, pages.fault.take()) {
        (_, Some(fault)) => return Err(fault.to_string()),
        (Upgraded::Done { commit, failure }, None) => {
            (commit.map_or(0, |commit| count(&commit.changes)), failure)
        }
        (Upgraded::Rewritten { mut rewrite, failure }, None) => {
            let mut rows = count(&rewrite.commit.changes);
            while let Some(changes) = rewrite.rows.pop().map_err(|error| error.to_string())? {
                rows += count(&changes);
            }
            (rows, failure)
        }
        (Upgraded::Refused(error), None) => return Err(error.message),
        (Upgraded::OverBudget | Upgraded::TooLarge, None) => unreachable!("it had no limit"),
    })
}
