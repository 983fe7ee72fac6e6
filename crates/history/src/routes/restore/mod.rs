//! `POST /v1/history/DB/restore` with `{"at": MOMENT}` or `{"undo_upgrade": N}`, and any of these:
//!
//! | Field | Meaning |
//! | --- | --- |
//! | `preview` | Say what would change, and change nothing |
//! | `limit` | List up to this many rows of each table, as a [diff](super::diff) does. `after` is what is written |
//! | `table`, `only_deleted` | Put back just a table or a list of tables, or just the rows that have been deleted |
//! | `accept` | The names of the [doubts] in spite of which it is to go ahead |
//! | `keep_saved` | In an undo, leave the rows that clients have saved since |
//! | `without_releases` | Leave out what these releases did to rows |
//! | `with_releases` | Take the rows through these, though they lose values or differ |
//! | `if_lsn` | A preview's `current.lsn`. It is a `CONFLICT` if the database has been written to since |
//! | `id` | A random name by which to [cancel](control) it. It is a `CONFLICT` if one with that name was applied |
//!
//! Puts a database back as it was, in one new write, so that history stays whole and the restore
//! can itself be undone. Rows from before a release go through its migrations first. Triggers don't
//! fire, a lock still holds, and `AUTOINCREMENT` counters never go back.
//!
//! The reply is `{"restored", "current", "schema", "columns", "tables", "releases", "applied", "lsn"}`: the state
//! that was put back and the one that it replaced, the statements that change the database's own
//! schema, and `{"table", "inserted", "updated", "deleted", "left_out"?}` for each table that changes.
//! `columns` says in sentences what those statements drop, rename and bring back.
//! `releases` has `{"version", "loses", "differs", "left_out", "tables"}` for each that changes the rows
//! on their way. It `differs` if it gives them other values than it gave at the home. One of its
//! tables `lacks` the dropped columns whose values didn't all arrive there.
//! `doubts` has `{"name", "table", "reason", "accepted"}` for each doubt.
//! `lsn` and `moment` are the database's afterwards, and null in a preview.
//!
//! An undo takes no option about deleted rows or releases. `restored` is then the state before the
//! upgrade and `upgraded` the one after it, or both are null if the database never took it. `left` has
//! `{"table", "count", "key_columns", "rows"}` for what doesn't go back, with `{"key", "reason", "columns",
//! "before", "upgraded", "now"}` for each listed row. `notes` says in sentences what else stays.
//!
//! Writers are held back only once the statements are made. Those run while the lake catches up with
//! the last writes, which are then made up for. A restore that doesn't fit in the home's memory goes
//! through its disk, as a large upgrade does.

pub mod control;
mod copies;
mod doubts;
mod dropped;
mod files;
mod followers;
mod identity;
mod links;
mod refills;
mod rekeyed;
mod reply;
mod since;
mod transaction;
mod unblocking;
mod undo;

use super::{At, at_least, bare, json, may_pass};
use crate::releases::{ReleaseReport, TableReport, check_between};
use crate::{History, Shared, items, side_by_side, wait};
use axum::Json;
use axum::extract::State;
use control::StopOnDrop;
use doubts::Doubt;
use files::{Files, Source, for_each_changed};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use since::{check_rows_can_be_paired, since};
use std::collections::BTreeSet;
use std::time::Instant;
use tidewater_catalog::Forward;
use tidewater_control::{Body, Segments};
use tidewater_lake::{Database, LoggedRecord};
use tidewater_model::record::Event;
use tidewater_model::sql::{Access, SqlRequest};
use tidewater_model::{Code, Error, Lsn, Moment, Result, Version, limits};
use tidewater_transfer::{Keys, Restore, Scope, Since, Sink, Summary};
use transaction::{Script, Transaction, is_lost, not_committed, settle};
use undo::{Undo, Upgrade};

const ATTEMPTS: usize = 4;
/// How many of the rows that it leaves an undo lists for each table, unless it is told.
const LEFT_ROWS: usize = 200;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    at: Option<At>,
    undo_upgrade: Option<Version>,
    #[serde(default)]
    preview: bool,
    limit: Option<usize>,
    table: Option<Tables>,
    #[serde(default)]
    accept: Vec<String>,
    #[serde(default)]
    keep_saved: bool,
    #[serde(default)]
    only_deleted: bool,
    #[serde(default)]
    without_releases: Vec<Version>,
    #[serde(default)]
    with_releases: Vec<Version>,
    if_lsn: Option<Lsn>,
    id: Option<String>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "a table's name, or a list of names")]
enum Tables {
    One(String),
    Many(Vec<String>),
}

pub(super) async fn post(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Body(options): Body<Options>,
) -> Result<Json<Value>> {
    doubts::check_names(&options.accept)?;
    let tables = match &options.table {
        None => Vec::new(),
        Some(Tables::One(name)) => vec![name.clone()],
        Some(Tables::Many(names)) if !names.is_empty() => names.clone(),
        Some(_) => return Err(Code::BadRequest.error("`table` must name at least one table")),
    };
    let id = options.id.clone().unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
    let running = match options.preview {
        true => Default::default(),
        false => history.0.restores.begin(&name, &id)?,
    };
    let guard = StopOnDrop(running.clone());
    let reply = async {
        let control = &history.0.control;
        let (past, upgrade) = match (options.at, options.undo_upgrade) {
            (Some(_), None) if options.keep_saved => {
                return Err(Code::BadRequest.error("`keep_saved` goes only with `undo_upgrade`"));
            }
            (Some(at), None) => (state_at(&history, &name, at).await?, None),
            (None, Some(version)) => match upgrade_to(&history, &name, version, &options).await? {
                (Some(upgrade), _) => (upgrade.before.clone(), Some(upgrade)),
                (None, current) => return Ok(reply::never_upgraded(&current, options.preview)),
            },
            _ => {
                return Err(Code::BadRequest.error("a restore takes either `at` or `undo_upgrade`"));
            }
        };
        // Any request brings the database to its app's newest version, which the rows must be for.
        let read = SqlRequest::single(bare("SELECT 1"));
        let read = control.router().sql(&name, Some(past.db), read, Forward::Allowed).await?;
        let restore = move |shared: &Shared| {
            let without_releases = &options.without_releases;
            let current = || wait(at_least(&shared.lake, past.db, read.reply.position.lsn));
            let tables = dropped::stored_names(shared, current, tables)?;
            let scope = &Scope { tables, only_deleted: options.only_deleted };
            let listed = options.limit.unwrap_or(LEFT_ROWS).min(super::diff::MOST_ROWS);
            let undo = upgrade.as_ref().map(|upgrade| Undo {
                upgrade,
                listed,
                keeps_saved: options.keep_saved,
            });
            let source =
                Source { shared, past: &past, without_releases, running: &running, scope, undo };
            let (unsure, doubts) = Default::default();
            let job = Job { source, options: &options, scope, id: &id, unsure, doubts };
            job.run(read.reply.position.lsn).map_err(|error| match error.code {
                Code::TooLarge => too_large(&past, &error),
                _ => error,
            })
        };
        history.on_thread(restore).await
    };
    reply.await.map(Json).map_err(|error| match guard.0.check() {
        // Nobody is to send it on to another node.
        Err(cancelled) if error.code.is_transient() => cancelled,
        _ => error,
    })
}

/// It must be a state of the database that has the name now.
async fn state_at(history: &History, name: &str, at: At) -> Result<Database> {
    let home = async {
        match history.0.control.describe(name).await {
            Err(error) if error.code == Code::NotFound => Ok(None),
            home => home.map(|home| Some(home.id)),
        }
    };
    let (past, home) = tokio::try_join!(history.named(name, Some(at)), home)?;
    if home.is_none() {
        let advice = format!("{name} has been deleted: bring it back with");
        return Err(Code::NotFound.error(format!("{advice} {}", fork_command(&past))));
    }
    if home != Some(past.db) {
        return Err(Code::Conflict.error(format!(
            "{name} was another database then, which has been deleted: bring it back under a \
             new name, with {}",
            fork_command(&past)
        )));
    }
    Ok(past)
}

/// The upgrade that is to be undone, and the database's newest state.
async fn upgrade_to(
    history: &History,
    name: &str,
    version: Version,
    options: &Options,
) -> Result<(Option<Upgrade>, Database)> {
    if options.only_deleted || options.without_releases.len() + options.with_releases.len() > 0 {
        let message =
            "`undo_upgrade` can't go with `only_deleted`, `with_releases` or `without_releases`";
        return Err(Code::BadRequest.error(message));
    }
    let (control, lake) = (&history.0.control, &history.0.lake);
    let home = control.describe(name).await?;
    let Some(app) = &home.app else {
        return Err(
            Code::BadRequest.error(format!("{name} has no app, so it has no upgrade to undo"))
        );
    };
    if !(Version(1)..=home.schema_version).contains(&version)
        && control.versions(app).await?.stored(version).is_none()
    {
        return Err(Code::NotFound.error(format!("{app} has no version {version}")));
    }
    let current = at_least(lake, home.id, home.lsn).await?;
    let upgrade = Upgrade::find(lake, &current, version).await?;
    // A record that goes past a withdrawn version has not run it.
    let is_skipped = match upgrade.as_ref().map(|it| it.after.version).filter(|it| *it > version) {
        Some(reached) => control.versions(app).await?.is_withdrawn_by(version, reached),
        None => false,
    };
    Ok((upgrade.filter(|_| !is_skipped), current))
}

struct Job<'a> {
    source: Source<'a>,
    options: &'a Options,
    scope: &'a Scope,
    id: &'a str,
    /// The attempts whose commit went unanswered.
    unsure: Mutex<Vec<Attempt>>,
    /// Those of the latest plan.
    doubts: Mutex<Vec<Doubt>>,
}

/// A plan, and the state that it replaces.
struct Attempt {
    summary: Summary,
    current: Database,
}

impl Job<'_> {
    /// `lsn` is the home's, as the request arrived.
    fn run(&self, lsn: Lsn) -> Result<Value> {
        let past = self.source.past;
        let mut files = Files::open_at_least(self.source, lsn)?;
        let mut with_releases = self.options.with_releases.clone();
        unblocking::check(self.source, &files.state, &mut with_releases)?;
        check_between(&with_releases, past.version, files.state.version)?;
        let (Attempt { mut summary, current }, lsn) = match self.options.preview {
            true => {
                let summary = self.plan(&files, None, &mut |_| Ok(()))?;
                (Attempt { summary, current: files.state.clone() }, None)
            }
            false => match self.insist(&mut files) {
                Ok((attempt, lsn)) => (attempt, Some(lsn)),
                Err(error)
                    if error.code == Code::BadRequest && past.version > files.state.version =>
                {
                    return Err(Code::Conflict.error(format!(
                        "{} had version {} then, and has been put back to version {}, so nothing \
                         was changed. Mend the rows that keep it from upgrading and restore again, \
                         or take the rows from a copy, made with {}",
                        past.name,
                        past.version,
                        files.state.version,
                        fork_command(past)
                    )));
                }
                Err(error) => return Err(error),
            },
        };
        dropped::name_tables(self.source.shared, &current, &mut summary.tables)?;
        let is_listed = self.options.limit.is_some();
        let mut reply = json!({
            "restored": json::state(past),
            "current": json::state(&current),
            "schema": summary.schema,
            "columns": summary.columns,
            "tables": Vec::from_iter(summary.tables.iter().map(|it| reply::table(it, is_listed))),
            "releases": files.releases,
            "doubts": *self.doubts.lock(),
            "applied": lsn.is_some_and(|lsn| lsn != current.position().lsn),
            "lsn": lsn,
            "moment": lsn.map(|lsn| json::moment(past, lsn)),
        });
        if let Some((undo, findings)) = self.source.undo.zip(files.undone) {
            reply["upgraded"] = json::state(&undo.upgrade.after);
            (reply["left"], reply["notes"]) = (json!(findings.left), json!(findings.notes));
        }
        Ok(reply)
    }

    fn restore<'a>(
        &'a self,
        files: &'a Files,
        only: Option<&'a Keys>,
        since: &'a Since,
    ) -> Restore<'a> {
        let (current, wanted) = (&files.current.connection, &files.wanted.connection);
        let listed = self.options.limit.unwrap_or(0).min(super::diff::MOST_ROWS);
        // An undo has kept to its scope in the wanted file.
        let everything = const { &Scope { tables: Vec::new(), only_deleted: false } };
        let scope = if files.undone.is_some() { everything } else { self.scope };
        Restore { current, wanted, scope, only, since, listed }
    }

    fn plan(&self, files: &Files, only: Option<&Keys>, sink: Sink<'_>) -> Result<Summary> {
        let since = since(self.source, files)?;
        let mut sink = |statement| self.source.running.check().and_then(|()| sink(statement));
        let restore = self.restore(files, only, &since);
        let mut summary = restore.plan(&mut sink)?;
        let mut doubts = match &files.undone {
            Some(findings) => findings.doubts.clone(),
            None if self.scope.is_everything() => Vec::new(),
            None => {
                let mut doubts = rekeyed::doubts(self.source, files, &summary)?;
                doubts.extend(followers::plan(
                    self.source,
                    (files, &restore),
                    &mut summary,
                    &mut sink,
                )?);
                doubts
            }
        };
        for release in files
            .releases
            .iter()
            .filter(|it| !it.left_out && !self.options.with_releases.contains(&it.version))
        {
            doubts.extend(undo::reversed(self.source, (&files.state, release), &summary)?);
        }
        dropped::name_doubts(self.source.shared, &files.state, &mut doubts)?;
        *self.doubts.lock() = doubts::mark_accepted(doubts, &self.options.accept);
        Ok(summary)
    }

    /// Starts again if the home loses the transaction, as it does in an election. Every attempt
    /// commits under the same id, so one at most is applied.
    fn insist(&self, files: &mut Files) -> Result<(Attempt, Lsn)> {
        let Source { shared, past, .. } = self.source;
        let mut outcome = self.apply(files);
        for _ in 1..ATTEMPTS {
            if !outcome.as_ref().is_err_and(is_lost) {
                break;
            }
            outcome = self.apply(files);
        }
        let unsure = std::mem::take(&mut *self.unsure.lock());
        let lsn = match outcome {
            Ok((summary, lsn, false)) => {
                return Ok((Attempt { summary, current: files.state.clone() }, lsn));
            }
            Ok((_, lsn, true)) => lsn,
            Err(error) if unsure.is_empty() => return Err(error),
            Err(error) => {
                let (router, patience) = (shared.control.router(), 2 * limits::TRANSACTION_TIME);
                let settled = wait(settle(router, &past.name, Some(past.db), self.id, patience));
                let settled = settled.map_err(|error| Code::OutcomeUnknown.error(error.message))?;
                // The id is used up now, so a request that names it is not worth sending again.
                let code =
                    if self.options.id.is_some() { Code::Conflict } else { Code::Unavailable };
                settled.ok_or_else(|| match may_pass(&error) {
                    true if error.code == Code::OutcomeUnknown => not_committed(code, &error),
                    true => code.error(error.message),
                    false => error,
                })?
            }
        };
        let made = unsure.into_iter().rfind(|it| it.current.position().lsn < lsn);
        made.map(|attempt| (attempt, lsn)).ok_or_else(|| {
            Code::Conflict.error(format!(
                "a restore with the id {} has been applied already, as record {lsn}, so this one \
                 changed nothing: give each restore a new id",
                self.id
            ))
        })
    }

    /// Leaves `files` at the state that it replaced. It says whether the record is an earlier one's
    /// with the same id.
    fn apply(&self, files: &mut Files) -> Result<(Summary, Lsn, bool)> {
        let (mut script, mut summary) = self.script(files, None)?;
        if files.undone.is_some() && !summary.writes && self.unsure.lock().is_empty() {
            return Ok((summary, files.state.position().lsn, false));
        }
        let edge = &self.source.shared.control.router().net().config().edge;
        if summary.least_bytes <= edge.rewrite_above_bytes() as u64 {
            match self.write(files, (script, summary), Access::Load) {
                // How many pages it changes is for the home to find.
                Err(error) if error.code == Code::TooLarge => {}
                written => return written,
            }
            (script, summary) = self.script(files, None)?;
        }
        self.write(files, (script, summary), Access::LargeLoad)
    }

    fn script(&self, files: &Files, only: Option<&Keys>) -> Result<(Script, Summary)> {
        let made = Script::record(self.source.shared, |sink| self.plan(files, only, sink))?;
        self.check_wanted(files, &made.1).map(|()| made)
    }

    fn write(
        &self,
        files: &mut Files,
        (mut script, mut summary): (Script, Summary),
        access: Access,
    ) -> Result<(Summary, Lsn, bool)> {
        let Source { shared, past, running, .. } = self.source;
        let (began, router) = (Instant::now(), shared.control.router());
        let mut transaction = Transaction::begin(router, (&past.name, past.db), access, running)?;
        let (time, lsn) = (transaction.time(), transaction.lsn);
        // An undo's plan can't be made up for, so it is settled before any of it is played.
        if files.undone.is_some() && lsn != files.state.position().lsn {
            self.catch_up(files, lsn, &mut summary)?;
            if !summary.keys.is_whole() {
                (script, summary) = self.script(files, None)?;
            }
        }
        let is_behind = lsn != files.state.position().lsn;
        let ((played, playing), missed) = side_by_side(
            || (transaction.play(&mut script), began.elapsed()),
            || is_behind.then(|| self.catch_up(files, lsn, &mut summary)).transpose(),
        );
        let made_up = match (played, missed?) {
            (Err(error), _) if error.code == Code::TooLarge => Err(error),
            (played, None) => played.map(|()| (summary, false)),
            (played, Some(missed)) => {
                self.make_up(&mut transaction, files, summary, played.ok().map(|()| missed))
            }
        };
        let committed = made_up.and_then(|(summary, is_stale)| {
            let is_keyed = summary.writes || is_stale || !self.unsure.lock().is_empty();
            let (id, base) = (is_keyed.then_some(self.id), transaction.lsn);
            // It may be applied whether or not it can be counted again.
            let count = || self.plan(files, Some(&summary.keys), &mut |_| Ok(())).ok();
            let ((lsn, held), counted) = side_by_side(
                || (transaction.commit(id), began.elapsed()),
                || is_stale.then(count).flatten(),
            );
            tracing::info!(db = %past.db, ?access, ?playing, ?held, "a restore has ended");
            let summary = counted.unwrap_or(summary);
            match lsn {
                Err(error) if error.code == Code::OutcomeUnknown => {
                    self.unsure.lock().push(Attempt { summary, current: files.state.clone() });
                    Err(error)
                }
                lsn => lsn.map(|lsn| (summary, lsn, is_keyed && lsn <= base)),
            }
        });
        committed.map_err(|error| match error.code {
            Code::OutcomeUnknown => error,
            _ if began.elapsed() > time => {
                Code::TooLarge.error(format!("it ran for over {time:?}"))
            }
            _ => error,
        })
    }

    /// Brings `files` to the state that a transaction began on, and returns the keys that the plan
    /// has missed. They join the summary's keys, which are given up if any row may differ now.
    fn catch_up(&self, files: &mut Files, lsn: Lsn, summary: &mut Summary) -> Result<Keys> {
        let Source { shared, past, running, .. } = self.source;
        running.check()?;
        let current = wait(at_least(&shared.lake, past.db, lsn))?;
        self.check_unchanged(&current)?;
        let missed = files.catch_up(self.source, current.clone())?;
        match &missed {
            Some(missed) => summary.keys.add_all(missed),
            None => {
                summary.keys.give_up();
                *files = Files::open(self.source, current)?;
            }
        }
        Ok(missed.unwrap_or_default())
    }

    /// Makes up for the writes that came between the plan and its transaction. `missed` is `None`
    /// unless the plan has run. Also says whether the summary has yet to count those writes, which
    /// is left for while it commits.
    fn make_up(
        &self,
        transaction: &mut Transaction,
        files: &mut Files,
        mut summary: Summary,
        missed: Option<Keys>,
    ) -> Result<(Summary, bool)> {
        let shared = self.source.shared;
        match missed.as_ref().filter(|_| summary.keys.is_whole()) {
            Some(missed) if !self.scope.is_everything() && missed.is_empty() => {
                return Ok((summary, false));
            }
            // Any write may have changed which rows or entries can come back, so those are planned again.
            Some(missed)
                if !self.scope.only_deleted && !files.links.all().any(|it| it.is_virtual) =>
            {
                let since = since(self.source, files)?;
                let restore = self.restore(files, None, &since);
                transaction
                    .play(&mut Script::record(shared, |sink| restore.correct(missed, sink))?.0)?;
                if self.scope.is_everything() {
                    return Ok((summary, true));
                }
                // The new rows must keep their foreign keys, and raise no doubt.
                let summary = self.plan(files, Some(&summary.keys), &mut |_| Ok(()))?;
                return doubts::check(self.source.past, &self.doubts.lock())
                    .map(|()| (summary, false));
            }
            _ => {}
        }
        if !transaction.start_again()? {
            self.catch_up(files, transaction.lsn, &mut summary)?;
        }
        let only = Some(&summary.keys).filter(|keys| keys.is_whole());
        let (mut script, summary) = self.script(files, only)?;
        transaction.play(&mut script).map(|()| (summary, false))
    }

    /// Refuses a restore that would do other than its user must expect.
    fn check_wanted(&self, files: &Files, summary: &Summary) -> Result<()> {
        self.check_unchanged(&files.state)?;
        if self.scope.only_deleted {
            check_rows_can_be_paired(self.source, files, summary)?;
        }
        let writes =
            |name: &str| summary.tables.iter().any(|it| it.changed() > 0 && it.table == name);
        let is_written = |table: &TableReport| table.names().any(writes);
        let blocks = |release: &&ReleaseReport| {
            let mut tables =
                release.tables.iter().filter(|it| it.names().any(|name| self.scope.has(name)));
            // If nothing else differs, it can only be the release that was to be undone.
            let harms = tables.any(|it| match self.scope.only_deleted {
                true => it.drops_rows || (it.loses && is_written(it)),
                false => it.loses || (it.overwrites && !summary.writes),
            });
            (harms || release.unlike.iter().any(|it| self.scope.has(it) && writes(it)))
                && !self.options.with_releases.contains(&release.version)
        };
        match Vec::from_iter(files.releases.iter().filter(blocks).map(|it| it.version))[..] {
            [] => doubts::check(self.source.past, &self.doubts.lock()),
            ref blocking => Err(reply::in_the_way(self.source.past, blocking, &files.releases)),
        }
    }

    /// An upgrade or a move is no write of a client's, and beginning the restore may have caused one.
    fn check_unchanged(&self, current: &Database) -> Result<()> {
        let since = self.options.if_lsn.filter(|since| *since != current.position().lsn);
        let Some(since) = since else { return Ok(()) };
        let (lake, mut writes) = (&self.source.shared.lake, BTreeSet::new());
        for record in items(lake.records(None, current)) {
            let LoggedRecord { position, event, .. } = record?;
            writes.extend((position.lsn > since && event == Event::Write).then_some(position.lsn));
        }
        if writes.is_empty() {
            return Ok(());
        }
        // Nor is a cancel, which changes no row.
        let previewed =
            wait(lake.database(current.db, Some(Moment::Record { lsn: since, db: None })));
        if let Some(previewed) =
            previewed.ok().flatten().filter(|it| it.own_schema == current.own_schema)
        {
            let mut is_written = false;
            for_each_changed(self.source, [&previewed, current], |_, changes| {
                is_written = is_written
                    || items(changes).any(|row| row.map_or(true, |row| writes.contains(&row.lsn)));
                Ok(())
            })?;
            if !is_written {
                return Ok(());
            }
        }
        let effect = match self.scope {
            Scope { only_deleted: true, .. } => "undoes only what those writes deleted",
            scope if scope.is_everything() => "undoes those writes too",
            Scope { tables, .. } if tables.len() == 1 => "undoes those writes too, in that table",
            _ => "undoes those writes too, in those tables",
        };
        Err(Code::Conflict.error(format!(
            "{} has been written to since the preview: preview it again, or restore it anyway, \
             which {effect}",
            current.name
        )))
    }
}

fn fork_command(past: &Database) -> String {
    let moment = json::moment(past, past.position().lsn);
    format!("`tidewater db create NEW --region REGION --from {}@{moment}`", past.name)
}

fn too_large(past: &Database, error: &Error) -> Error {
    // What follows the colon is advice for a client's own transaction.
    let cause = error.message.split(':').next().unwrap_or_default();
    Code::TooLarge.error(format!(
        "a restore is one write, and this one is too large ({cause}), so {} is unchanged: restore a \
         table at a time, or make a copy of that moment, which may be of any size, with {}",
        past.name,
        fork_command(past)
    ))
}
