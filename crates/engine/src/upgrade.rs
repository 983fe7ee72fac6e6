//! Makes new databases, and brings old ones to later versions of their app.

use crate::capture::Mode;
use crate::connection::open_handle;
use crate::host::Host;
use crate::meter::Stop;
use crate::shape::Shape;
use crate::sqlite::{File, Host as _};
use crate::unreported::Sequences;
use crate::{App, Budget, Commit, Context, Engine, request};
use std::sync::Arc;
use tidewater_model::changes::Changes;
use tidewater_model::{Code, DbId, Error, Result, Version};
use tidewater_schema::{Failure, Lens, Recorder};

pub enum Upgraded {
    Done {
        /// `None` if the database stays at the version that it had.
        commit: Option<Commit>,
        /// The first version that its rows don't fit, and why.
        failure: Option<(Version, String)>,
    },
    OverBudget,
    /// The node is to blame, so a later try may succeed.
    Refused(Error),
}

impl Engine {
    /// Makes a database from no pages, at the newest version of its app if it has one.
    pub fn create(&self, context: Context<'_>) -> Result<Commit> {
        let version = context.app.map_or(Version(0), App::newest);
        match self.attempt(Context { budget: Budget::Full, ..context }, version) {
            Ok(Ok(commit)) => Ok(commit.expect("a new database has pages")),
            Ok(Err(failure)) => Err(Code::Conflict
                .error(format!("version {} fails on a new database: {failure}", failure.version))),
            Err(stop) => Err(stop.into_error()),
        }
    }

    /// Goes as far towards a version as the database's rows allow.
    pub fn upgrade(&self, context: Context<'_>, mut to: Version) -> Upgraded {
        let mut failure = None;
        loop {
            let (pages, writes) = (&mut *context.pages, context.writes.clone());
            match self.attempt(Context { pages, writes, ..context }, to) {
                Ok(Ok(commit)) => return Upgraded::Done { commit, failure },
                Ok(Err(failed)) => {
                    to = Version(failed.version.0 - 1);
                    failure = Some((failed.version, failed.to_string()));
                }
                Err(Stop::OverBudget) => return Upgraded::OverBudget,
                Err(stop) => return Upgraded::Refused(stop.into_error()),
            }
        }
    }

    fn attempt(
        &self,
        context: Context<'_>,
        to: Version,
    ) -> Result<Result<Option<Commit>, Failure>, Stop> {
        let (app, db) = (context.app, context.db);
        Host::serve(context, |host| {
            let from = host.draft.borrow().header.version;
            let is_new = host.page_count(File::Main) == 0;
            if to <= from && !is_new {
                return Ok(Ok(None));
            }
            let migrated = self.migrate(host, app.filter(|_| to > from), db, to);
            // Passing a limit is the database's doing, and trying again won't help.
            if let Some(excess) = host.meter.end_statement() {
                // A statement's advice, to work in parts, is of no use here.
                let limit = excess.message.split([':', ',']).next().unwrap_or_default();
                let cause = format!(
                    "{limit}, which is too much for one upgrade: make the table smaller, or export \
                     the database, change the file to fit the new version, and import it"
                );
                return Ok(Err(Failure { version: to, line: None, cause, transient: false }));
            }
            match migrated? {
                Err(failure) if failure.transient => {
                    Err(Code::Unavailable.error(failure.cause).into())
                }
                migrated => Ok(migrated),
            }
        })
    }

    fn migrate(
        &self,
        host: &Host<'_>,
        app: Option<&App>,
        db: DbId,
        to: Version,
    ) -> Result<Result<Option<Commit>, Failure>, Stop> {
        let handle = open_handle(host)?;
        let before = Arc::new(Shape::read(&handle, self.0.side.own(host)?)?);
        host.capture.borrow_mut().start_from(before.clone());
        let sequences = Sequences::read(&handle, &before)?;
        let mut own = before.own.clone();
        if let Some(app) = app {
            let from = host.draft.borrow().header.version;
            handle.execute_batch("BEGIN")?;
            let changes = match tidewater_schema::upgrade(&handle, app, from, to, db.0, &mut &*host)
            {
                Ok(changes) => changes,
                Err(failure) => return Ok(Err(failure)),
            };
            if let Err(error) = handle.execute_batch("COMMIT") {
                // A deferred foreign key is the only thing that the rows can fail on this late.
                let transient =
                    error.sqlite_error_code() != Some(rusqlite::ErrorCode::ConstraintViolation);
                return Ok(Err(Failure {
                    version: to,
                    line: None,
                    cause: error.to_string(),
                    transient,
                }));
            }
            changes.iter().for_each(|change| host.capture.borrow_mut().push(change));
            if host.draft.borrow().header.has_own_schema {
                // A rename reaches into the database's own views, triggers and foreign keys.
                own = own.follow(&handle, "", Some(&*app.past_lens(to, to)?))?;
            }
        }
        let after = Arc::new(Shape::read(&handle, own)?);
        let (fingerprint, now) = (after.fingerprint(&handle)?, Sequences::read(&handle, &after)?);
        {
            let (mut draft, mut capture) = (host.draft.borrow_mut(), host.capture.borrow_mut());
            now.capture_since(&sequences, &mut capture);
            (capture.now.shape, capture.lens) = (after, None);
            (draft.header.fingerprint, draft.header.version) = (fingerprint, to);
            capture.commit();
            draft.commit();
        }
        request::collect(&self.0, host, &before).map(Ok)
    }
}

impl Recorder for &Host<'_> {
    fn watch(&mut self, lens: Arc<Lens>) {
        let mut capture = self.capture.borrow_mut();
        (capture.lens, capture.mode) = (Some(lens), Mode::KnownTables);
    }

    fn take(&mut self) -> Changes {
        let mut capture = self.capture.borrow_mut();
        capture.mode = Mode::Off;
        capture.take_uncommitted()
    }
}
