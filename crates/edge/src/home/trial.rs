//! Tries versions that aren't published on a sample of an app's databases, or a repair on one whose
//! upgrade has failed, and logs nothing. Of a withdrawal it only finds out whose writes that would drop.

use super::Home;
use crate::leader::{Call, Ticket};
use crate::pages::View;
use crate::samples::Sampler;
use crate::scratch::ScratchFolder;
use crate::state::Hidden;
use rand::seq::IteratorRandom;
use std::sync::Arc;
use std::time::Duration;
use tidewater_engine::{Allowance, App, Context, Engine, Outcome, Upgraded};
use tidewater_model::changes::Changes;
use tidewater_model::home::{ChangedValue, GroupCall, GroupReply, Trial, Untried};
use tidewater_model::sql::SqlRequest;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, Code, DbId, Error, Version};
use tidewater_replication::Disk;

const MOST_SAMPLED: usize = 1000;
/// Values are shown of so many of them.
const MOST_SHOWN: usize = 3;
/// No further database is tried after this long, so that the caller gets an answer.
const TIME: Duration = Duration::from_secs(20);
const WITHDRAWAL_TIME: Duration = Duration::from_secs(3);

impl Home<'_> {
    pub(super) fn trial(&mut self, call: Call) {
        let GroupCall::Trial { versions, sample } = &call.what else {
            unreachable!("only trials come here")
        };
        let Some((id, app)) = self.with_proposed(versions) else {
            let message = "another version is being published: try again";
            return self.refuse(call.id, Code::Conflict.error(message));
        };
        let count = (*sample as usize).min(MOST_SAMPLED);
        let withdrawn = versions[0].withdrawn_release();
        let (sampled, time) = match withdrawn {
            Some(release) => (self.last_written(id, release, count), WITHDRAWAL_TIME),
            None => (self.sample(id, count), TIME),
        };
        let sampled = sampled.into_iter().map(|db| (self.subject(db), self.view_later(db)));
        let sampled = Vec::from_iter(sampled);
        let trier = self.trier(app, time);
        let work = move |disk: &dyn Disk| {
            if let Some(release) = withdrawn {
                return trier.written_additions(release, sampled, disk);
            }
            let mut shown = 0;
            let trials = sampled.into_iter().map(|(subject, view)| {
                let trial = trier.upgrade(subject, view, disk, shown < MOST_SHOWN)?;
                shown += usize::from(!trial.values.is_empty());
                Ok(trial)
            });
            trials.collect()
        };
        self.spawn(Some(call.id), work, move |home, trials| {
            home.answer(&call, Ticket::default(), Ok(GroupReply::Trials(trials)));
        });
    }

    pub(super) fn try_repair(&mut self, call: Call) {
        let GroupCall::TryRepair(db, request) = call.what.clone() else {
            unreachable!("only repairs come here")
        };
        let Some(app) = self.app_of(db).map(|it| it.into_owned()) else {
            return self.refuse(call.id, Code::Conflict.error("the database has no app"));
        };
        let (subject, view, trier) = (self.subject(db), self.view_later(db), self.trier(app, TIME));
        let work = move |disk: &dyn Disk| {
            let mut view = view();
            let rows_changed = trier.write(db, &request, &mut view, disk)?;
            Ok(trier.upgrade(subject, || view, disk, false).map(|it| Trial { rows_changed, ..it }))
        };
        self.spawn(Some(call.id), work, move |home, trial: Result<_, Error>| match trial {
            Ok(trial) => home.answer(&call, Ticket::default(), Ok(GroupReply::Trials(vec![trial]))),
            Err(error) => home.refuse(call.id, error),
        });
    }

    fn subject(&self, db: DbId) -> Subject {
        let name = self.replica.state.databases[&db].identity.name.to_string();
        Subject { db, name, version: self.replica.state.databases[&db].identity.version }
    }

    fn trier(&mut self, app: App, time: Duration) -> Trier {
        let deadline = self.leader.deadlines.add(self.env.now.steady + time);
        let ends = deadline.clone();
        let scratch = ScratchFolder::new(self.env, self.replica.id, move || !ends.has_passed());
        let allowance = Allowance {
            scratch: Some(Arc::new(scratch)),
            last_write: self.env.now.wall,
            ..self.allowance()
        };
        let is_late = Box::new(move || deadline.has_passed());
        Trier { engine: self.env.engine.clone(), allowance, app, is_late }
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

    /// Of the databases that have taken a release, those that were written last.
    fn last_written(&self, app: AppId, release: Version, count: usize) -> Vec<DbId> {
        let all = self.replica.state.databases.iter().map(|(db, it)| (*db, &it.identity));
        let takers = all.filter(|(_, it)| {
            it.app == Some(app) && it.version >= release && it.hidden == Hidden::No
        });
        let mut takers = Vec::from_iter(takers.map(|(db, it)| (it.changed_at, db)));
        takers.sort_unstable();
        takers.into_iter().rev().take(count).map(|(_, db)| db).collect()
    }

    /// The largest database, which has the most rows that may not fit, and others at random.
    fn sample(&mut self, app: AppId, count: usize) -> Vec<DbId> {
        let all = self.replica.state.databases.iter();
        let all =
            all.filter(|(_, it)| it.identity.app == Some(app) && it.identity.hidden == Hidden::No);
        let largest = all.clone().max_by_key(|(_, database)| database.stored.bytes());
        let others = all.filter(|(db, _)| largest.is_some_and(|(largest, _)| largest != *db));
        let others = others.choose_multiple(&mut self.env.random, count.saturating_sub(1));
        let chosen = others.into_iter().chain(largest);
        chosen.map(|(db, _)| *db).collect()
    }
}

/// A database that is tried.
struct Subject {
    db: DbId,
    name: String,
    version: Version,
}

/// What a worker needs for one call's trials.
struct Trier {
    engine: Engine,
    allowance: Allowance,
    app: App,
    is_late: Box<dyn Fn() -> bool + Send>,
}

impl Trier {
    /// Commits a request to the view alone, and counts the rows that it changes.
    fn write(
        &self,
        db: DbId,
        request: &SqlRequest,
        view: &mut View,
        disk: &dyn Disk,
    ) -> Result<u64, Error> {
        let (mut pages, now) = (view.reader(disk), self.allowance.last_write);
        let context = Context::new(&mut pages, Some(&self.app));
        let done =
            match self.engine.run(request, Context { db, now, failed_upgrade: true, ..context }) {
                Outcome::Done(done) => done,
                Outcome::Refused(error) => return Err(error),
                _ => {
                    return Err(Code::Unavailable
                        .error("the database has yet to be checked: read it, and try again"));
                }
            };
        done.results.into_iter().try_for_each(|result| result.map(drop))?;
        let Some(commit) = done.commit else { return Ok(0) };
        view.apply(disk, &commit.delta)
            .map_err(|fault| Code::Unavailable.error(fault.to_string()))?;
        Ok(commit.changes.iter().count() as u64)
    }

    /// For each addition of the release, the first database in which clients have written to it. The name of
    /// the addition stands as the table of a value.
    fn written_additions(
        &self,
        release: Version,
        sampled: Vec<(Subject, impl FnOnce() -> View)>,
        disk: &dyn Disk,
    ) -> Vec<Result<Trial, Untried>> {
        let (mut sought, mut trials) = (self.app.additions(release), Vec::new());
        for (Subject { db, name: database, .. }, view) in sampled {
            if sought.is_empty() || (self.is_late)() {
                break;
            }
            let mut view = view();
            let mut pages = view.reader(disk);
            let context = Context { db, ..Context::new(&mut pages, Some(&self.app)) };
            match self.engine.written_additions(context, (release, &sought), WITHDRAWAL_TIME) {
                Ok(names) if names.is_empty() => {}
                Ok(names) => {
                    sought.retain(|it| !names.contains(&it.name));
                    let value = |table| {
                        let (key, column, before, after) = Default::default();
                        ChangedValue { table, key, column, before, after }
                    };
                    let values = names.into_iter().map(value).collect();
                    let (rows_changed, failed_version, cause) = Default::default();
                    trials.push(Ok(Trial {
                        database,
                        rows_changed,
                        failed_version,
                        cause,
                        values,
                    }));
                }
                Err(error) => trials.push(Err(Untried { database, reason: error.message })),
            }
        }
        trials
    }

    fn upgrade(
        &self,
        subject: Subject,
        view: impl FnOnce() -> View,
        disk: &dyn Disk,
        shows_values: bool,
    ) -> Result<Trial, Untried> {
        let time_left = || match (self.is_late)() {
            true => Err(format!("a dry run stops after {TIME:?}")),
            false => Ok(()),
        };
        let tried = time_left().and_then(|()| self.try_one(&subject, view(), disk, shows_values));
        tried.map_err(|why| Untried {
            database: subject.name,
            reason: time_left().err().unwrap_or(why),
        })
    }

    /// Fails if the node couldn't find out.
    fn try_one(
        &self,
        subject: &Subject,
        mut view: View,
        disk: &dyn Disk,
        shows_values: bool,
    ) -> Result<Trial, String> {
        let (Self { engine, allowance, app, .. }, mut pages) = (self, view.reader(disk));
        let context = Context { db: subject.db, ..Context::new(&mut pages, Some(app)) };
        let upgraded = engine.upgrade_within(context, app.newest(), allowance);
        pages.fault.take().map_or(Ok(()), |fault| Err(fault.to_string()))?;
        let (mut sampler, mut rows_changed) = (Sampler::new(engine, app, subject.version), 0);
        let mut note = |changes: &Changes, to| {
            rows_changed += changes.iter().count() as u64;
            if shows_values {
                sampler.take(&mut pages, changes, to);
            }
        };
        let failure = match upgraded {
            Upgraded::Done { commit, failure } => {
                commit.inspect(|commit| note(&commit.changes, commit.version));
                failure
            }
            Upgraded::Rewritten { mut rewrite, failure } => {
                note(&rewrite.commit.changes, rewrite.commit.version);
                while let Some(changes) = rewrite.rows.pop().map_err(|error| error.to_string())? {
                    note(&changes, rewrite.commit.version);
                }
                failure
            }
            Upgraded::Refused(error) => return Err(error.message),
            Upgraded::OverBudget | Upgraded::TooLarge => unreachable!("it had no limit"),
        };
        let (database, (failed_version, cause)) = (subject.name.clone(), failure.unzip());
        Ok(Trial { database, rows_changed, failed_version, cause, values: sampler.values })
    }
}
