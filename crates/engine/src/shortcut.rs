//! The cheap way to upgrade, which most releases allow. See [`Shortcut`].
//!
//! What to do, and the fingerprint that results, are worked out for the first database that has a
//! fingerprint, and remembered for the rest. The thread that serves requests works nothing out, and
//! opens no connection.

use crate::connection::{Connection, Key};
use crate::engine::Shared;
use crate::header::Fingerprint;
use crate::host::Host;
use crate::meter::Stop;
use crate::shape::Shape;
use crate::unreported::Sequences;
use crate::{App, Commit, Engine, request};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::{Arc, OnceLock};
use tidewater_model::Version;
use tidewater_schema::{Inputs, Part, Route, Shortcut};

/// Past this many, the one that was used longest ago is forgotten.
const RELEASES: usize = 16;
/// Past this much, all of a release's surveys are forgotten.
const SURVEY_BYTES: usize = 4 << 20;
const BYTES_BESIDE_ROWS: usize = 2048;

/// The version that a database has, and the lens of the one that it is to reach.
type Ends = (Version, u64);

/// The one that was used last comes last.
#[derive(Default)]
pub struct Releases(Mutex<Vec<(Ends, Arc<Release>)>>);

#[derive(Default)]
struct Release {
    route: OnceLock<Option<Route>>,
    surveys: Mutex<(FxHashMap<Fingerprint, Arc<Survey>>, usize)>,
}

/// What a release does to the databases that have one fingerprint.
struct Survey {
    shortcut: Shortcut,
    shape: Arc<Shape>,
    /// The tables that the shape reads.
    part: Part,
    reached: OnceLock<Fingerprint>,
}

impl Releases {
    fn get(&self, ends: Ends, may_add: bool) -> Option<Arc<Release>> {
        let mut known = self.0.lock();
        let found = known.iter().position(|it| it.0 == ends).map(|at| known.remove(at).1);
        let release = found.or_else(|| may_add.then(Arc::default))?;
        known.push((ends, release.clone()));
        let forgotten = (known.len() > RELEASES).then(|| known.remove(0));
        drop((known, forgotten));
        Some(release)
    }

    pub fn clear(&self) {
        let forgotten = std::mem::take(&mut *self.0.lock());
        drop(forgotten);
    }
}

impl Release {
    fn remember(&self, fingerprint: Fingerprint, survey: Arc<Survey>) {
        let own_bytes = 2 * survey.shape.own.encode().len();
        let bytes = BYTES_BESIDE_ROWS + own_bytes + survey.shortcut.bytes() + survey.part.bytes();
        let mut surveys = self.surveys.lock();
        let forgotten = (surveys.1 > SURVEY_BYTES).then(|| std::mem::take(&mut *surveys));
        surveys.1 += bytes;
        surveys.0.insert(fingerprint, survey);
        drop((surveys, forgotten));
    }
}

impl Engine {
    /// `None` if the upgrade must go the long way, on a fresh draft.
    pub(crate) fn take_shortcut(
        &self,
        host: &Host<'_>,
        app: &App,
        inputs: &Inputs,
        to: Version,
    ) -> Option<Commit> {
        let (header, may_work) = (host.draft.borrow().header.clone(), !host.meter.is_inline());
        // The long way makes up for what earlier versions of Tidewater left undone.
        if header.is_unchecked || !header.has_logged_defaults || !header.has_checked_entries {
            return None;
        }
        let ends = (header.version, app.past_lens(to, to).ok()?.id());
        let release = self.0.releases.get(ends, may_work)?;
        if may_work {
            release.route.get_or_init(|| Route::new(app, header.version, to).ok());
        }
        let route = release.route.get()?.as_ref()?;
        host.draft.borrow_mut().touch_first_page().ok()?;
        let known = release.surveys.lock().0.get(&header.fingerprint).cloned();
        let fits = |it: &Survey| self.transact(host, &Part::default(), |to| it.shortcut.fits(to));
        let survey = match known.filter(|it| fits(it) == Ok(true)) {
            Some(survey) => survey,
            None if may_work => {
                let survey = Arc::new(self.survey(host, app, route).ok()?);
                release.remember(header.fingerprint, survey.clone());
                survey
            }
            None => return None,
        };
        let commit = self.follow(host, (route, &survey), inputs, to).ok()?;
        commit.inspect(|_| metrics::counter!("tidewater_upgrade_shortcuts_total").increment(1))
    }

    fn survey(&self, host: &Host<'_>, app: &App, route: &Route) -> Result<Survey, Stop> {
        let (shortcut, part) = self.transact(host, &Part::default(), |connection| {
            Shortcut::new(connection, app, route, Shape::may_read)
        })?;
        let own = self.0.side.own(host)?;
        let shape = Arc::new(
            self.transact(host, &part, |connection| Shape::read_unexamined(connection, own))?,
        );
        host.meter.carry_on(0)?;
        Ok(Survey { shortcut, shape, part, reached: OnceLock::new() })
    }

    fn follow(
        &self,
        host: &Host<'_>,
        (route, survey): (&Route, &Survey),
        inputs: &Inputs,
        to: Version,
    ) -> Result<Option<Commit>, Stop> {
        let Survey { shortcut, shape, part, reached } = survey;
        host.capture.borrow_mut().start_from(shape.clone());
        let sequences = || match shape.has_sequences && route.counts() {
            true => self.transact(host, part, |connection| Sequences::read(connection, shape)),
            false => Ok(Sequences::default()),
        };
        let before = sequences()?;
        let changes = shortcut.take(
            route,
            &|part, work| self.transact(host, part, work),
            inputs,
            &mut &*host,
        )?;
        let after = sequences()?;
        let fingerprint = match reached.get() {
            Some(known) => *known,
            None => self.transact(host, part, |connection| shape.fingerprint(connection))?,
        };
        reached.get_or_init(|| fingerprint);
        {
            let (mut draft, mut capture) = (host.draft.borrow_mut(), host.capture.borrow_mut());
            changes.iter().for_each(|change| capture.push(change));
            after.capture_since(&before, &mut capture);
            capture.lens = None;
            capture.commit();
            (draft.header.fingerprint, draft.header.version) = (fingerprint, to);
        }
        // The meter keeps the verdict.
        _ = host.check_size();
        request::collect(&self.0, host, shape, tidewater_model::record::Cause::Upgrade)
    }

    /// Runs `work` in a transaction of a connection that has loaded `part`.
    fn transact<T>(
        &self,
        host: &Host<'_>,
        part: &Part,
        work: impl FnOnce(&rusqlite::Connection) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        self.0.lend(host, part, |connection| {
            connection.prepare_cached("BEGIN IMMEDIATE")?.execute([])?;
            let done = work(connection)?;
            connection.prepare_cached("COMMIT")?.execute([])?;
            host.draft.borrow_mut().commit();
            Ok(done)
        })
    }
}

impl Shared {
    /// Runs `work` on a connection that has loaded `part`. An error rolls it back.
    pub fn lend<T>(
        &self,
        host: &Host<'_>,
        part: &Part,
        work: impl FnOnce(&rusqlite::Connection) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        host.draft.borrow_mut().hides_cookie = true;
        let connection = match self.pool.take(&Key::of_part(part)) {
            Some(connection) => connection,
            None => Connection::open_part(part, host)?.into(),
        };
        let done = work(&connection.handle);
        request::give_back(self, host, connection);
        host.draft.borrow_mut().hides_cookie = false;
        done
    }
}
