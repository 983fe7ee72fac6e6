//! Makes an app's next version from a migration, or says what is wrong with it.
//!
//! The result depends on nothing but the arguments. A version is only returned once a new database
//! has been built with it and every live version has been tried on that database.

mod additions;
mod cascades;
mod conversions;
mod dropped_formulas;
mod former_keys;
mod formulas;
mod in_step;
mod inheritance;
mod locked_defaults;
mod reading;
mod rebuilds;
mod returning_parents;
mod rows;
mod samples;
mod script;
mod seeds;
mod session;
mod shadows;
mod shortcut;
mod stages;
mod stored_formulas;
mod storing;
mod successors;
mod survival;
mod suspects;
mod temporary;
mod transactions;
mod trial;
mod trial_rows;
mod triggers;
mod twins;
mod withdrawal;

use crate::App;
use crate::effects::{Effects, Release};
use crate::names::Names;
use crate::plan::{KEEPS_IN_STEP, Plan};
use crate::sql::{cause, mentions};
use crate::storage::Storage;
pub(crate) use inheritance::{made_again, turns_keys_off};
pub use reading::same_text;
pub use samples::Sample;
use script::{Script, ScriptEvent, newlines};
pub(crate) use script::{bounded, scratch};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use storing::Storing;
pub use suspects::SuspectRelease;
use tidewater_model::schema::AppVersion;
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::{AppId, Code, Error, Timestamp, Version};
pub(crate) use triggers::{mark as mark_triggers, renames as marking_renames, spelled_out};
pub use withdrawal::{check_may_be_staged, withdraw};

const NOT_FINALIZED: &str = "data can't be moved from under a live version until the update of \
                             Tidewater is complete: finalize first, with `tidewater cluster finalize`";

/// What a team sends to make an app's next version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Migration {
    pub app: AppId,
    pub app_name: String,
    pub sql: String,
    /// `None` leaves the app as it was. A new app is open.
    pub locked: Option<bool>,
    /// Retires every version below this one.
    pub retire_before: Option<Version>,
    /// Tables, or columns as `table.column`, whose older clients' writes need not reach a copy.
    pub abandon_writes: Vec<String>,
    pub published_at: Timestamp,
    /// Keys the random numbers that it draws. Use a fresh, unguessable one each time.
    pub secret: [u8; 32],
    /// The one in force.
    pub cluster_version: ClusterVersion,
}

/// Why a migration is refused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{}{cause}", line.map(|line| format!("line {line}: ")).unwrap_or_default())]
pub struct Mistake {
    /// Counted from 1.
    pub line: Option<u32>,
    pub cause: String,
}

impl Mistake {
    fn new(cause: impl Into<String>) -> Self {
        Self { line: None, cause: cause.into() }
    }

    fn without_line(self) -> Self {
        Self { line: None, ..self }
    }
}

impl From<rusqlite::Error> for Mistake {
    fn from(error: rusqlite::Error) -> Self {
        let line = match &error {
            rusqlite::Error::SqlInputError { sql, offset, .. } => {
                sql.as_bytes().get(..*offset as usize).map(|before| newlines(before) + 1)
            }
            _ => None,
        };
        Self { line, cause: cause(&error) }
    }
}

impl From<Error> for Mistake {
    fn from(error: Error) -> Self {
        Self::new(error.message)
    }
}

impl From<Mistake> for Error {
    fn from(mistake: Mistake) -> Self {
        Code::BadRequest.error(mistake.to_string())
    }
}

/// A version that has yet to be tried.
pub struct Compiled {
    app: App,
    storage: Storage,
    events: Vec<ScriptEvent>,
}

impl Compiled {
    /// With the new version.
    pub fn app(&self) -> &App {
        &self.app
    }

    /// Tries it on a new database, which may start as one that is at this version or the one before.
    pub fn try_out(self, start: Option<Sample>) -> Result<App, Mistake> {
        try_out(&self, start).map(|()| self.app)
    }
}

/// Makes and tries the version that follows `earlier`.
///
/// It takes milliseconds of CPU or more, so call it where blocking is allowed.
pub fn publish(earlier: &App, migration: &Migration) -> Result<AppVersion, Mistake> {
    let app = compile(earlier, migration)?.try_out(None)?;
    Ok(AppVersion::clone(&app.version(app.newest()).expect("it was just added")))
}

pub fn compile(earlier: &App, migration: &Migration) -> Result<Compiled, Mistake> {
    let last = earlier.version(earlier.newest());
    let last = last.as_deref();
    let version = last.map_or(Version(1), |last| last.version.next());
    let oldest_live = last.map_or(Version(1), |last| last.oldest_live);
    let oldest_live = oldest_live.max(migration.retire_before.unwrap_or_default());
    if oldest_live > version {
        return Err(Mistake::new(format!(
            "version {version} can't retire itself: retire versions before {version} at most"
        )));
    }
    let oldest_live = earlier.first_standing(oldest_live);
    let sql = reading::checked_text(&migration.sql)?;
    let plan = last.map(Plan::of).transpose()?;
    let Plan { storage: published, mut ids, mut retypes, time_units, sync_rules, .. } =
        plan.unwrap_or_default();
    if last.is_some_and(Plan::is_earlier) {
        retypes = crate::earlier::retypes(earlier, &published);
    }
    let first = last.map(|last| last.schema.clone()).unwrap_or_default();
    let live = Vec::from_iter(earlier.between(oldest_live, earlier.newest()));
    let live = Vec::from_iter(live.iter().map(|version| &version.schema));

    let mut events = Script::run(&sql, &first, &mut ids, version)?;
    let storing = Storing::new(&published, &live, oldest_live);
    let mut rebuildings = rebuilds::inherit_ids(&storing, &first, &mut events, &mut ids);
    shortcut::take(&published, &mut events, &mut rebuildings);
    let schema = events.last().map_or(&first, |event| &*event.after).clone();
    shadows::check(&first, &events, &live)?;
    stored_formulas::check(&first, &schema)?;
    let mut tests = transactions::key_tests(&first, &mut events, &rebuildings);
    tests.entry(events.len()).or_default().extend(inheritance::orphan_tests(earlier, &events)?);
    seeds::add_tests(earlier, &first, &events, &mut tests)?;
    let converts = live.is_empty() && migration.cluster_version >= KEEPS_IN_STEP;
    let (mut storage, stages, retypes) =
        stages::lay_out(&storing, &first, &events, &rebuildings, tests, retypes, converts)?;
    inheritance::check_counters(&storage, &events)?;
    let previous = (Version(version.0 - 1), &Names::of(&first));
    former_keys::keep_conflict_targets(previous, &published, oldest_live, &mut storage)?;
    triggers::mark(&mut storage, &schema, &live).map_err(Mistake::without_line)?;
    ids.trim(&schema);
    let effects = Some(Effects::work_out(&Release {
        storages: [&published, &storage],
        schemas: [&first, &schema],
        stages: &stages,
        sql: &migration.sql,
    }));
    let (secret, shared) = (Some(migration.secret), Vec::new());
    let plan = Plan {
        storage: storage.clone(),
        ids,
        stages,
        retypes,
        secret,
        effects,
        shared,
        cluster_version: migration.cluster_version,
        abandoned: None,
        guarded: None,
        time_units: crate::time_units::after(time_units, &sql, &schema, migration.cluster_version)?,
        sync_rules: crate::sync_rules::after(
            sync_rules,
            &sql,
            ([&first, &schema], &live),
            migration.cluster_version,
        )?,
    };

    let mut made = AppVersion {
        app: migration.app,
        app_name: migration.app_name.clone(),
        version,
        published_at: migration.published_at,
        sql: migration.sql.clone(),
        locked: migration.locked.unwrap_or(last.is_some_and(|last| last.locked)),
        oldest_live,
        restated: schema.filled_since(&first),
        plan: plan.encode(&schema),
        withdraws: false,
        schema,
    };
    if made.locked && migration.cluster_version >= KEEPS_IN_STEP {
        locked_defaults::check(&made)?;
    }
    let with = |made: &AppVersion| {
        let mut app = earlier.clone();
        app.push(Arc::new(made.clone()));
        app
    };
    let mut app = with(&made);
    cascades::check(&app, &storage)?;
    successors::check_passing_back(&app)?;
    if !migration.abandon_writes.is_empty() || !additions::moves_nothing(&events) {
        let stranded = successors::abandoned(&app, migration)?;
        let out_of_step = &stranded | &in_step::abandoned(&app, migration)?;
        let abandoned = Vec::from_iter(&out_of_step | &formulas::abandoned(&app, migration)?);
        if !abandoned.is_empty() {
            let abandoned = Since::new(migration.cluster_version, abandoned);
            let abandoned = Some(abandoned.ok_or_else(|| Mistake::new(NOT_FINALIZED))?);
            made.plan = Plan { abandoned, ..Plan::of(&made)? }.encode(&made.schema);
            app = with(&made);
        }
    }
    Ok(Compiled { app, storage, events })
}

fn try_out(
    Compiled { app, storage, events }: &Compiled,
    start: Option<Sample>,
) -> Result<(), Mistake> {
    let database = samples::new_database(app, start)?.map_err(|failure| Mistake {
        line: failure.line.filter(|_| failure.version == app.newest()),
        cause: format!("it fails on a new database: {}", failure.cause),
    })?;
    let tries_older = !additions::spares_older_versions(app, storage, events);
    let broken = survival::first_breakage(app, storage, &database, tries_older);
    let Some(broken) = broken.or_else(|| survival::emptied_virtual_table(app, events)) else {
        return Ok(());
    };
    let culprit = broken.cause.rsplit([' ', '.']).next().unwrap_or_default();
    let line_naming =
        |name: &str| events.iter().find(|event| mentions(&event.sql, name)).map(|e| e.line);
    if broken.version == app.newest() {
        let line = line_naming(culprit).or_else(|| line_naming(&broken.subject));
        return Err(Mistake { line, cause: broken.cause });
    }
    let cause = format!(
        "version {} is live and would break: {}, or publish with --retire-before {}",
        broken.version,
        broken.cause,
        broken.version.next()
    );
    Err(Mistake { line: line_naming(&broken.subject), cause })
}
