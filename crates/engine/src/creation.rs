//! Makes new databases: as copies of their version's [image](crate::images), or else by running the
//! app's migrations.
//!
//! Publishing tries that first, but 0.3.0 and earlier didn't. So one of their versions may insert more
//! than fits in memory, or than any database can take.

use crate::upgrade::{Attempt, Job, overdue};
use crate::{Allowance, App, Budget, Commit, Context, Delta, Engine};
use tidewater_model::versions::Image;
use tidewater_model::{Code, Result, Version};
use tidewater_schema::Inputs;

/// A new database.
pub struct Created {
    pub commit: Commit,
    /// Whether its migrations drew random numbers, so that no other may start as a copy of it.
    pub is_unique: bool,
}

impl Commit {
    /// What makes a database at this version, if that is the same for all of them.
    pub fn of_image(app: &App, version: Version) -> Option<Self> {
        let Image { pages, rows, .. } = app.image(version).filter(|it| !it.has_drawn)?;
        Some(Self {
            delta: Delta(pages),
            changes: rows,
            own_schema: None,
            version,
            writer: version,
            cause: tidewater_model::record::Cause::Upgrade,
        })
    }
}

impl Engine {
    /// Makes a database from no pages, at the newest version of its app if it has one.
    pub fn create(&self, context: Context<'_>) -> Result<Commit> {
        let version = context.app.map_or(Version(0), App::newest);
        self.create_at(context, version)
    }

    pub fn create_at(&self, mut context: Context<'_>, version: Version) -> Result<Commit> {
        self.try_creation(&mut context, version, false).map(|created| created.commit)
    }

    /// As [`Engine::create`], but it may stop short of a version that an earlier version of
    /// Tidewater published. The database then upgrades from there, as the app's others do.
    pub fn create_home(&self, mut context: Context<'_>) -> Result<Created> {
        let newest = context.app.map_or(Version(0), App::newest);
        let error = match self.try_creation(&mut context, newest, false) {
            Err(error) if !error.code.is_transient() => error,
            created => return created,
        };
        let untried = context.app.map(|app| app.untried(newest)).unwrap_or_default();
        let (mut untried, mut best) = (&untried[..], Err(error));
        while let (earlier, [middle, later @ ..]) = untried.split_at(untried.len() / 2) {
            untried = match self.try_creation(&mut context, Version(middle.0 - 1), false) {
                Err(error) if error.code.is_transient() => return Err(error),
                Err(_) => earlier,
                // With no version at all, it could serve nothing if the first one never fits.
                Ok(_) if *middle == Version(1) && best.as_ref().is_err_and(never_fits) => later,
                created => {
                    best = created;
                    later
                }
            };
        }
        best
    }

    /// Makes a database whose rows are all to be replaced. So it may lack those of the migrations.
    pub fn create_to_fill(&self, mut context: Context<'_>, version: Version) -> Result<Created> {
        let is_untried = |app: &App| !app.untried(version).is_empty();
        match self.try_creation(&mut context, version, false) {
            Err(error) if !error.code.is_transient() && context.app.is_some_and(is_untried) => {
                self.try_creation(&mut context, version, true)
            }
            created => created,
        }
    }

    fn try_creation(
        &self,
        context: &mut Context<'_>,
        version: Version,
        is_bare: bool,
    ) -> Result<Created> {
        if let Some(commit) = context.app.and_then(|app| Commit::of_image(app, version)) {
            return Ok(Created { commit, is_unique: false });
        }
        let (pages, writes) = (&mut *context.pages, context.writes.clone());
        let context = Context { budget: Budget::Full, pages, writes, ..*context };
        let allowance = Allowance::default();
        let replayed = context.app.and_then(|app| Some(app.image(version)?.replayed));
        let inputs = Inputs { is_bare, replayed, ..allowance.inputs(&context) };
        self.run_migrations(context, version, &allowance, &inputs)
    }

    pub(crate) fn run_migrations(
        &self,
        context: Context<'_>,
        version: Version,
        allowance: &Allowance,
        inputs: &Inputs,
    ) -> Result<Created> {
        match self.attempt(context, Job::Reach(version), (allowance, inputs), None) {
            Ok(Attempt::Done(Some(commit))) => {
                Ok(Created { commit, is_unique: inputs.has_drawn.get() })
            }
            Ok(Attempt::Overdue(time)) => Err(Code::Conflict.error(overdue(time))),
            Ok(Attempt::Failed(failure)) => Err(Code::Conflict
                .error(format!("version {} fails on a new database: {failure}", failure.version))),
            Ok(Attempt::Exceeded(error)) => Err(error),
            Ok(_) => unreachable!("a new database has pages, and they are in memory"),
            Err(stop) => Err(stop.into_error()),
        }
    }
}

/// An upgrade that is only too large for memory goes through the disk.
fn never_fits(error: &tidewater_model::Error) -> bool {
    error.code != Code::TooLarge
}
