//! The cheap way to upgrade, which most releases allow. See [`Shortcut`].
//!
//! What to do, and the fingerprint that results, are worked out for the first database that has a
//! fingerprint, and remembered for the rest. The thread that serves requests works nothing out, and
//! opens no connection.

use crate::connection::{Connection, Key};
use crate::engine::Shared;
use crate::generations::Generations;
use crate::header::{Fingerprint, Header};
use crate::host::Host;
use crate::meter::Stop;
use crate::shape::{Own, Shape};
use crate::unreported::Sequences;
use crate::upgrade::additions;
use crate::{App, Commit, Engine, request};
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock};
use tidewater_model::Version;
use tidewater_schema::{Inputs, Lender, Part, Recorder, Route, Shortcut, WrittenRows};

/// Past this many, the one that was used longest ago is forgotten.
const ROUTES: usize = 16;
/// Surveys are small, and outlast their routes. A database that wakes uses those of all that it slept through.
const SURVEY_BYTES: usize = 16 << 20;
const BYTES_BESIDE_ROWS: usize = 2048;
/// An inline upgrade gets half of a call's budget, since its request runs in the same turn.
const STEPS_HELD_BACK: u64 = crate::meter::INLINE_STEPS / 2;

/// The version that a database has, and the digest of the one that it is to reach.
type Ends = (Version, u64);
type SharedRoute = Arc<OnceLock<Option<Route>>>;

#[derive(Default)]
pub struct Releases {
    /// The one that was used last comes last.
    routes: Mutex<Vec<(Ends, SharedRoute)>>,
    surveys: Generations<(Ends, Fingerprint), Arc<Survey>, SURVEY_BYTES>,
}

/// What a release does to the databases that have one fingerprint.
struct Survey {
    shortcut: Shortcut,
    shape: Arc<Shape>,
    /// The tables that the shape reads.
    part: Part,
    reached: OnceLock<Fingerprint>,
    /// As [`additions::is_watched`].
    is_watched: bool,
}

impl Survey {
    fn bytes(&self) -> usize {
        let own_bytes = 2 * self.shape.own.encode().len();
        BYTES_BESIDE_ROWS + own_bytes + self.shortcut.bytes() + self.part.bytes()
    }
}

impl Releases {
    fn route(&self, ends: Ends) -> SharedRoute {
        let mut known = self.routes.lock();
        let found = known.iter().position(|it| it.0 == ends).map(|at| known.remove(at).1);
        let route = found.unwrap_or_default();
        known.push((ends, route.clone()));
        let forgotten = (known.len() > ROUTES).then(|| known.remove(0));
        drop((known, forgotten));
        route
    }

    /// The routes, which are large, and whatever tells of a database's own objects.
    pub fn forget_some(&self) {
        let forgotten = std::mem::take(&mut *self.routes.lock());
        drop(forgotten);
        self.surveys.forget(|it| it.shape.own != Own::default());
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
        let header = host.draft.borrow().header.clone();
        // The long way makes up for what earlier versions of Tidewater left undone.
        if header.is_unchecked || !header.has_logged_defaults || !header.has_checked_entries {
            return None;
        }
        if additions::is_at_stake(&header, app) {
            return None;
        }
        let stops = Route::stops(app, header.version, to);
        if host.meter.is_inline() && (stops.len() > 1 || host.meter.spend(STEPS_HELD_BACK).is_err())
        {
            return None;
        }
        host.draft.borrow_mut().touch_first_page().ok()?;
        let commit = self.follow(host, app, inputs, &stops).ok()?;
        commit.inspect(|_| metrics::counter!("tidewater_upgrade_shortcuts_total").increment(1))
    }

    /// That of the route from the draft's version to this one.
    fn survey(&self, host: &Host<'_>, app: &App, to: Version) -> Result<Arc<Survey>, Stop> {
        let Header { version: from, fingerprint, .. } = host.draft.borrow().header;
        let (ends, releases) =
            ((from, app.stored(to).ok_or(Stop::OverBudget)?.digest), &self.0.releases);
        let fits = |it: &Survey| self.transact(host, &Part::default(), |to| it.shortcut.fits(to));
        match releases.surveys.get(&(ends, fingerprint)).filter(|it| fits(it) == Ok(true)) {
            Some(survey) => return Ok(survey),
            None if host.meter.is_inline() => return Err(Stop::OverBudget),
            None => {}
        }
        let route = releases.route(ends);
        let route = route.get_or_init(|| Route::new(app, from, to).ok());
        let route = route.as_ref().ok_or(Stop::OverBudget)?;
        let (shortcut, part) = self.transact(host, &Part::default(), |connection| {
            Shortcut::new(connection, app, route, Shape::may_read)
        })?;
        let own = self.0.side.own(host)?;
        let shape = Arc::new(
            self.transact(host, &part, |connection| Shape::read_unexamined(connection, own))?,
        );
        host.meter.carry_on(0)?;
        let (reached, is_watched) = (OnceLock::new(), additions::is_watched(app, to));
        let survey = Arc::new(Survey { shortcut, shape, part, reached, is_watched });
        releases.surveys.put((ends, fingerprint), survey.clone(), survey.bytes());
        Ok(survey)
    }

    fn follow(
        &self,
        host: &Host<'_>,
        app: &App,
        inputs: &Inputs,
        stops: &[Version],
    ) -> Result<Option<Commit>, Stop> {
        let first = self.survey(host, app, stops[0])?;
        // No shortcut changes what a shape says, or moves the tables of its part.
        let Survey { shape, part, .. } = &*first;
        host.capture.borrow_mut().start_from(shape.clone());
        let counts = shape.has_sequences && (stops.len() > 1 || first.shortcut.counts());
        let sequences = || match counts {
            true => self.transact(host, part, |connection| Sequences::read(connection, shape)),
            false => Ok(Sequences::default()),
        };
        let lend: &Lender<'_> = &|part, work| self.transact(host, part, work);
        let (before, mut rows) = (sequences()?, WrittenRows::default());
        let from = host.draft.borrow().header.version;
        for (at, &stop) in stops.iter().enumerate() {
            let survey = if at == 0 { first.clone() } else { self.survey(host, app, stop)? };
            let Survey { shortcut, shape, part, reached, is_watched } = &*survey;
            shortcut.take(lend, inputs, &mut &*host, &mut rows)?;
            let fingerprint = match reached.get() {
                Some(known) => *known,
                None => self.transact(host, part, |connection| shape.fingerprint(connection))?,
            };
            reached.get_or_init(|| fingerprint);
            let header = &mut host.draft.borrow_mut().header;
            (header.fingerprint, header.version) = (fingerprint, stop);
            if *is_watched {
                additions::note_upgrade(header, from);
            }
        }
        let own = Recorder::own_tables(&host);
        let changes = match stops {
            [_, .., last] => rows.changes(lend, &*app.past_lens(*last, *last)?, &own)?,
            _ => first.shortcut.changes(&rows, lend, &own)?,
        };
        let after = sequences()?;
        {
            let mut capture = host.capture.borrow_mut();
            changes.iter().for_each(|change| capture.push(change));
            after.capture_since(&before, &mut capture);
            capture.lens = None;
            capture.commit();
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
