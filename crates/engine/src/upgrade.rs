//! Makes new databases, and brings old ones to later versions of their app.

pub mod additions;

use crate::capture::Mode;
use crate::connection::open_handle;
use crate::crashes::Work;
use crate::host::{Host, containing};
use crate::meter::Stop;
use crate::rewrite::Overflow;
use crate::shape::Shape;
use crate::sqlite::{File, Host as _};
use crate::unreported::Sequences;
use crate::{App, Commit, Context, Engine, Rewrite, Scratch, examination, request, stale_entries};
use rustix::time::{ClockId, clock_gettime};
use std::{sync::Arc, time::Duration};
use tidewater_model::changes::Changes;
use tidewater_model::record::{Cause, Event};
use tidewater_model::{Code, Error, Result, Timestamp, Version, limits};
use tidewater_schema::{Captured, Failure, Fates, Inputs, Lens, Partings, Recorder};

/// A full database must be able to take an index, and to hold a table twice while it is copied.
const UPGRADED_BYTES: u64 = 4 * limits::DATABASE_BYTES;

/// An upgrade holds its database's writers, so one that runs away must end. It gets a second more
/// for this many pages, which is many times what copying and indexing them takes.
const PAGES_A_SECOND: u32 = 1024;

/// A preview has shown that the upgrade ends, and a slower run must not take its clients back.
const TIME_ONCE_SHOWN: Duration = Duration::from_hours(24);

/// How often an upgrade starts again whose time ran out while the machine stood still.
const TRIES_AFTER_STALLS: u32 = 2;

pub enum Upgraded {
    Done {
        /// `None` if the database stays at the version that it had.
        commit: Option<Commit>,
        /// The first version that its rows don't fit, and why.
        failure: Option<(Version, String)>,
    },
    /// As `Done`, for an upgrade that needed its scratch files.
    Rewritten {
        rewrite: Box<Rewrite>,
        failure: Option<(Version, String)>,
    },
    OverBudget,
    /// It needs more memory than it is allowed, and has no scratch files.
    TooLarge,
    /// The node is to blame, so a later try may succeed.
    Refused(Error),
}

/// What an upgrade may use.
#[derive(Clone)]
pub struct Allowance {
    /// How many bytes of pages and rows it may change in memory.
    pub memory_bytes: usize,
    pub scratch: Option<Arc<dyn Scratch>>,
    /// How long it may take on an empty database.
    pub least_time: Duration,
    /// The last version that clients have read from a preview.
    pub shown: Version,
    /// An earlier try ended as [`Upgraded::TooLarge`], so this one goes straight to the files.
    pub is_large: bool,
    /// When the database was last written. No migration's clock reads an earlier time.
    pub last_write: Timestamp,
    /// Whether the pages are the database itself, and not a copy of its past.
    pub is_home: bool,
    /// If the database stays at its version, it gets any [examination](crate::Outcome::NeedsExamination) that is due.
    pub examines: bool,
    /// As [`Inputs::partings`].
    pub partings: Option<Partings>,
}

impl Default for Allowance {
    fn default() -> Self {
        let (memory_bytes, least_time) = (limits::TRANSACTION_BYTES, limits::TRANSACTION_TIME);
        let last_write = Timestamp::default();
        Self {
            memory_bytes,
            scratch: None,
            least_time,
            shown: Version(0),
            is_large: false,
            last_write,
            is_home: false,
            examines: false,
            partings: None,
        }
    }
}

impl Allowance {
    pub(crate) fn inputs(&self, context: &Context<'_>) -> Inputs {
        let Self { last_write, is_home, .. } = *self;
        let (db, entropy, partings) = (context.db.0, context.seed, self.partings.clone());
        Inputs { db, entropy, last_write, is_home, partings, ..Inputs::default() }
    }
}

/// Whether a record counts for [`Allowance::last_write`]. One that comes at a time of the cluster's
/// choosing doesn't, so a migration gives the same rows whenever and wherever it runs.
pub fn is_write(event: &Event) -> bool {
    !matches!(
        event,
        Event::Upgrade
            | Event::LargeUpgrade { .. }
            | Event::Seal { .. }
            | Event::Adopt { .. }
            | Event::Skip(_)
    )
}

#[derive(Clone, Copy, PartialEq)]
pub enum Job {
    Reach(Version),
    /// It is done with no commit if there is no [shortcut](crate::shortcut).
    Shortcut(Version),
    /// Looks for [stale entries](stale_entries), and keeps nothing.
    CheckSearches,
    /// Without `repairs` it only notes that it has been tried.
    Examine {
        repairs: bool,
        /// What that look has found.
        is_stale: bool,
    },
}

pub enum Attempt {
    Done(Option<Commit>),
    Rewritten(Box<Rewrite>),
    Checked {
        is_stale: bool,
    },
    Failed(Failure),
    /// It passed this limit.
    Exceeded(Error),
    /// It ran for over this long.
    Overdue(Duration),
}

pub fn overdue(time: Duration) -> String {
    format!(
        "the upgrade ran for over {time:?}: a statement may need an index that the migration \
         doesn't make first"
    )
}

/// How long this thread has had a processor.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a time above zero")
}

impl Engine {
    /// Goes as far towards a version as the database's rows allow, in memory.
    pub fn upgrade(&self, context: Context<'_>, to: Version) -> Upgraded {
        self.upgrade_within(context, to, &Allowance::default())
    }

    /// Goes as far towards a version as the database's rows allow.
    pub fn upgrade_within(
        &self,
        context: Context<'_>,
        to: Version,
        allowance: &Allowance,
    ) -> Upgraded {
        let (pages, writes, began) =
            (&mut *context.pages, context.writes.clone(), processor_time());
        self.try_shortcut(Context { pages, writes, ..context }, to, allowance).unwrap_or_else(
            |ran_out| {
                self.reach_furthest(context, to, allowance, began, ran_out.map(Attempt::Overdue))
            },
        )
    }

    /// As [`Engine::upgrade_within`] at a home, if the release only changes text, adds tables and indexes,
    /// and runs plain writes. Any other upgrade is over budget, and so is one that fails.
    pub fn upgrade_by_shortcut(
        &self,
        context: Context<'_>,
        to: Version,
        allowance: &Allowance,
    ) -> Upgraded {
        self.try_shortcut(context, to, allowance).unwrap_or(Upgraded::OverBudget)
    }

    /// The error has the time that ran out, if it did. That counts as the first try at the long way,
    /// which would run the same statements and hold the database for as long again.
    fn try_shortcut(
        &self,
        context: Context<'_>,
        to: Version,
        allowance: &Allowance,
    ) -> Result<Upgraded, Option<Duration>> {
        if !allowance.is_home || allowance.scratch.is_some() || allowance.partings.is_some() {
            return Err(None);
        }
        let inputs = allowance.inputs(&context);
        match self.attempt(context, Job::Shortcut(to), (allowance, &inputs), None) {
            Ok(Attempt::Done(commit @ Some(_))) => Ok(Upgraded::Done { commit, failure: None }),
            Ok(Attempt::Exceeded(_)) => Ok(Upgraded::TooLarge),
            Ok(Attempt::Overdue(time)) => Err(Some(time)),
            _ => Err(None),
        }
    }

    /// As [`Engine::upgrade_within`], with no try at a shortcut.
    pub fn upgrade_the_long_way(
        &self,
        context: Context<'_>,
        to: Version,
        allowance: &Allowance,
    ) -> Upgraded {
        self.reach_furthest(context, to, allowance, processor_time(), None)
    }

    /// `tried` is the outcome of a try at `to` that was made since the processor time `began`.
    fn reach_furthest(
        &self,
        context: Context<'_>,
        mut to: Version,
        allowance: &Allowance,
        began: Duration,
        mut tried: Option<Attempt>,
    ) -> Upgraded {
        let (mut reached, mut best, mut failure) = (Version(0), Attempt::Done(None), None);
        let mut scratch = allowance.scratch.clone().filter(|_| allowance.is_large);
        let (inputs, mut stalls) = (allowance.inputs(&context), 0);
        loop {
            let (pages, writes) = (&mut *context.pages, context.writes.clone());
            let (context, spills) = (Context { pages, writes, ..context }, scratch.is_some());
            // The search for the last version that the rows fit must not end on a withdrawn one.
            let job = Job::Reach(context.app.map_or(to, |app| app.last_standing(to)));
            let attempt = || self.attempt(context, job, (allowance, &inputs), scratch.take());
            let failed = match tried.take().map_or_else(attempt, Ok) {
                Ok(Attempt::Overdue(time))
                    if stalls < TRIES_AFTER_STALLS && processor_time() - began < time / 2 =>
                {
                    (scratch, stalls) = (allowance.scratch.clone().filter(|_| spills), stalls + 1);
                    continue;
                }
                Ok(Attempt::Overdue(time)) => Some((to, overdue(time))),
                Err(Stop::OverBudget) => return Upgraded::OverBudget,
                Err(stop) => return Upgraded::Refused(stop.into_error()),
                Ok(Attempt::Exceeded(_)) if allowance.scratch.is_none() => {
                    return Upgraded::TooLarge;
                }
                Ok(Attempt::Exceeded(_)) if !spills => {
                    scratch.clone_from(&allowance.scratch);
                    continue;
                }
                Ok(Attempt::Exceeded(error)) => Some((to, error.message)),
                Ok(Attempt::Failed(failed)) => Some((failed.version, failed.to_string())),
                Ok(done) => {
                    (reached, best) = (to, done);
                    None
                }
            };
            // The version that a failure names is nearly always the first that fails. Only if the
            // one before it fails too is that searched for.
            let is_first = failure.is_none();
            failure = failed.or(failure);
            let Some(&(bad, _)) = failure.as_ref() else { break };
            to = Version(if is_first { bad.0 - 1 } else { reached.0.midpoint(bad.0) });
            if to <= reached {
                break;
            }
        }
        match best {
            Attempt::Done(None) if allowance.examines => self.examine(context, allowance, failure),
            Attempt::Done(commit) => Upgraded::Done { commit, failure },
            Attempt::Rewritten(rewrite) => Upgraded::Rewritten { rewrite, failure },
            _ => unreachable!("only a success is kept"),
        }
    }

    pub(crate) fn attempt(
        &self,
        context: Context<'_>,
        job: Job,
        (allowance, inputs): (&Allowance, &Inputs),
        scratch: Option<Arc<dyn Scratch>>,
    ) -> Result<Attempt, Stop> {
        let app = context.app;
        Host::serve(context, |host| {
            let from = host.draft.borrow().header.version;
            let is_new = host.page_count(File::Main) == 0;
            let to = match job {
                Job::Reach(to) if to <= from && !is_new => return Ok(Attempt::Done(None)),
                Job::Shortcut(to) if to <= from || is_new => return Ok(Attempt::Done(None)),
                Job::Reach(to) | Job::Shortcut(to) => to,
                Job::CheckSearches | Job::Examine { .. } => from,
            };
            let (memory_bytes, pages) = (allowance.memory_bytes, host.page_count(File::Main));
            let is_shown = from < to && to <= allowance.shown;
            let least_time = if is_shown { TIME_ONCE_SHOWN } else { allowance.least_time };
            let time = least_time + Duration::from_secs((pages / PAGES_A_SECOND).into());
            host.meter.start_upgrade(time);
            host.most_change_bytes.set(memory_bytes);
            host.most_database_bytes.set(UPGRADED_BYTES);
            host.meter.most_scratch_bytes.set(memory_bytes);
            if let Some(scratch) = scratch {
                Overflow::begin(host, scratch, memory_bytes)?;
            }
            let migrate = || containing(|| self.migrate(host, app, inputs, (job, to)));
            let migrated = Work::Upgrade(host.db, to).run(migrate).unwrap_or_else(|refusal| {
                let (version, line, transient) = (to, None, false);
                Ok(Attempt::Failed(Failure { version, line, cause: refusal.message, transient }))
            });
            match (host.meter.is_overdue(), host.meter.end_statement()) {
                (_, None) => {}
                (false, Some(excess)) => return Ok(Attempt::Exceeded(excess)),
                (true, Some(_)) => return Ok(Attempt::Overdue(time)),
            }
            match migrated? {
                Attempt::Failed(failure) if failure.transient => {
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
        inputs: &Inputs,
        (job, to): (Job, Version),
    ) -> Result<Attempt, Stop> {
        if job == Job::Shortcut(to) {
            return Ok(Attempt::Done(
                app.and_then(|app| self.take_shortcut(host, app, inputs, to)),
            ));
        }
        if job == Job::CheckSearches {
            return stale_entries::check(host, app);
        }
        let (mut header, is_new) =
            (host.draft.borrow().header.clone(), host.page_count(File::Main) == 0);
        let handle = open_handle(host)?;
        let before = Arc::new(Shape::read(&handle, self.0.side.own(host)?)?);
        let (from, examines) = (header.version, matches!(job, Job::Examine { .. }));
        let has_checked = examines && stale_entries::due(host, app)?.is_some();
        if examines && !has_checked && !examination::is_due(&header, app, &before) {
            return Ok(Attempt::Done(None));
        }
        let repairs = !matches!(job, Job::Examine { repairs: false, .. });
        let given = inputs;
        let inputs = &Inputs {
            owes_defaults: repairs && !header.has_logged_defaults,
            checks_indexes: repairs && examines && !header.is_examined,
            checks_entries: repairs && examines && !header.has_checked_entries,
            ..given.clone()
        };
        let (no_app, has_app) = (App::default(), app.is_some());
        host.capture.borrow_mut().start_from(before.clone());
        let sequences = match inputs.earlier_rows {
            Some(_) => Sequences::default(),
            None => Sequences::read(&handle, &before)?,
        };
        let (mut own, mut rows) = (before.own.clone(), None);
        if let Some(app) = Some(app.unwrap_or(&no_app)).filter(|_| examines || has_app && to > from)
        {
            if inputs.is_home
                && let Some(failure) = additions::refusal(&handle, &header, app, to)?
            {
                return Ok(Attempt::Failed(failure));
            }
            let overflow = host.overflow.get();
            overflow.map_or(Ok(()), |overflow| overflow.prepare_upgrade(&handle))?;
            handle.execute_batch("BEGIN")?;
            let changes = match overflow {
                None => tidewater_schema::upgrade(&handle, app, from, to, inputs, &mut &*host),
                Some(overflow) => {
                    let ran = overflow.gather(host, |large| {
                        tidewater_schema::upgrade_large(
                            &handle,
                            app,
                            from,
                            to,
                            inputs,
                            &mut &*host,
                            large,
                        )
                    })?;
                    ran.map(|it| rows = Some(it)).map(|()| Changes::default())
                }
            };
            given.has_drawn.set(inputs.has_drawn.get());
            let changes = match changes {
                Ok(changes) => changes,
                Err(failure) => return Ok(Attempt::Failed(failure)),
            };
            if let Err(error) = handle.execute_batch("COMMIT") {
                // A deferred foreign key is the only thing that the rows can fail on this late.
                let transient =
                    error.sqlite_error_code() != Some(rusqlite::ErrorCode::ConstraintViolation);
                let cause = error.to_string();
                return Ok(Attempt::Failed(Failure { version: to, line: None, cause, transient }));
            }
            changes.iter().for_each(|change| host.capture.borrow_mut().push(change));
            if let Some((overflow, rows)) = overflow.zip(rows.as_mut()) {
                Overflow::restore(&handle)?;
                overflow.keep_if_few(host, rows)?;
            } else {
                // The meter keeps the verdict.
                _ = host.check_size();
            }
            if examines {
                header.has_heirs = match repairs {
                    true => tidewater_schema::has_heirs(&handle, app, to)?,
                    false => app.may_have_heirs(to),
                };
            } else if header.has_own_schema {
                // A rename reaches into the database's own views, triggers and foreign keys.
                own = own.follow(&handle, "", Some(&*app.past_lens(to, to)?))?;
            } else if before.has_sequences {
                own.followed.note_counters(&handle)?;
            }
        }
        let after = Arc::new(Shape::read(&handle, own)?);
        // One that is out of date must stay so until a write catches up with the schema.
        let fingerprint = if examines { header.fingerprint } else { after.fingerprint(&handle)? };
        let now = Sequences::read(&handle, &after)?;
        {
            let (mut draft, mut capture) = (host.draft.borrow_mut(), host.capture.borrow_mut());
            now.capture_since(&sequences, &mut capture);
            (capture.now.shape, capture.lens) = (after, None);
            (draft.header.fingerprint, draft.header.version) = (fingerprint, to);
            draft.header.is_examined |= is_new || examines;
            draft.header.has_logged_defaults |= is_new || inputs.is_home;
            draft.header.has_heirs = header.has_heirs;
            draft.header.has_no_orphans = false;
            if to > from && app.is_some_and(|app| additions::is_watched(app, to)) {
                additions::note_upgrade(&mut draft.header, from);
            }
            draft.header.has_checked_entries |= examines || !before.has_suspect_index;
            if let (Job::Examine { is_stale, .. }, true) = (job, has_checked) {
                stale_entries::note_check(&mut draft.header, is_stale, host.cluster_version);
            }
            capture.commit();
            draft.commit();
        }
        Ok(match (request::collect(&self.0, host, &before, Cause::Upgrade)?, rows) {
            (Some(commit), Some(rows)) => {
                Attempt::Rewritten(Rewrite::new(host, commit, rows).into())
            }
            (commit, _) => Attempt::Done(commit),
        })
    }
}

impl Recorder for &Host<'_> {
    fn watch(&mut self, lens: Arc<Lens>) {
        let mut capture = self.capture.borrow_mut();
        (capture.lens, capture.mode) = (Some(lens), Mode::KnownTables);
    }

    fn take(&mut self) -> Option<Changes> {
        let mut capture = self.capture.borrow_mut();
        capture.mode = Mode::Off;
        match self.overflow.get().map(|overflow| overflow.take()) {
            Some(Ok(Some(changes))) => return Some(changes),
            Some(Err(error)) => _ = self.scratch_failed(error),
            _ => {}
        }
        Some(capture.take_uncommitted()).filter(|changes| !changes.0.is_empty())
    }

    fn take_fates(&mut self) -> Fates {
        std::mem::take(&mut self.capture.borrow_mut().fates)
    }

    fn own_tables(&self) -> Vec<Captured> {
        let shape = self.capture.borrow().now.shape.clone();
        shape.own.followed.schema.tables.iter().map(Captured::from).collect()
    }
}
