//! Makes a new database out of an old moment or a file. Nobody sees any of it until it is whole,
//! and a load that fails or stalls leaves nothing behind.
//!
//! `POST /v1/history/DB/fork` with `{"name", "region", "at"?: MOMENT, "without_releases"?: [N]}`
//! copies `DB` to `name`, as it is `now` unless a moment is given. The fork has the same app, at the
//! newest version that its rows fit. The
//! reply is that of `GET /v1/databases/NAME`, with `releases` as for a [restore](super::restore), and
//! `held_back: {"by_version", "cause"}` if there is a version that they don't fit.
//!
//! `tidewater db create --from FILE` reads the file itself, and sends its rows:
//!
//! 1. `POST /v1/history/DB/import` with `{"region", "app"?}` replies `{"id", "schema", "declared",
//!    "reserved", "retyped", "late", "last"}`. `schema` has the statements that make the app's tables in stock
//!    SQLite, `declared` its other objects as they were published, `reserved` the names that its live
//!    versions have, `retyped` its tables with retyped columns, `late` those to fill after the others,
//!    and `last` the statements to send after the rows.
//! 2. `POST /v1/history/DB/import/ID?batch=N` takes the next statements, encoded with postcard. The home
//!    takes batches only in order, from 1, and only until the database is complete.
//! 3. `PUT` to the same path with `?batches=COUNT` finishes the import, and replies with the database.
//!    `DELETE` abandons it.
//!
//! The calls after the first are safe to repeat, and any lake node takes them.

use super::whole_fork::WholeFork;
use super::{At, at_least, bare, chain, check, may_pass};
use crate::file::OpenFile;
use crate::releases::{Carried, cannot_leave_out};
use crate::retyped::Retyped;
use crate::{History, Shared, tables, wait};
use axum::Json;
use axum::extract::{Query, State};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};
use tidewater_control::{Body, Control, Described, Reservation, Segments, Wanted};
use tidewater_engine::{App, PASS_BACK};
use tidewater_model::home::WholeCopy;
use tidewater_model::schema::AppVersion;
use tidewater_model::sql::{Access, SqlRequest, Statement, batch_key, late_batch};
use tidewater_model::{Code, DbId, Position, Result, Version, limits};
use tidewater_schema::counter_names;
use tidewater_schema::sql::literal;
use tidewater_transfer::{Batches, Origin};
use tokio_util::task::AbortOnDropHandle;

const MOST_IMPORTS: usize = 64;
/// An import whose command has been silent for this long is abandoned.
const IDLE_TIME: Duration = Duration::from_secs(60);
/// A full buffer drains as the lake catches up, and a load is what fills it.
pub(super) const PATIENCE: (Duration, Duration) =
    (Duration::from_secs(90), Duration::from_millis(500));
/// A copy's rows are read again if it moves to another home before they enter.
const COMPLETIONS: u32 = 5;

/// Adds a batch as one transaction, with a key that makes it safe to send again.
pub(super) async fn add_batch(
    copy: &mut Reservation,
    access: Access,
    number: u64,
    statements: Vec<Statement>,
) -> Result<()> {
    let mut request = SqlRequest {
        commands: chain([bare("BEGIN")].into_iter().chain(statements).chain([bare("COMMIT")])),
        close: true,
        access,
        idempotency_key: Some(batch_key(number)),
        ..SqlRequest::default()
    };
    // Unlike a fork, a file has only the newest version's columns.
    request.session.pragmas.extend((access == Access::Load).then(|| (PASS_BACK.into(), 1)));
    let deadline = Instant::now() + PATIENCE.0;
    loop {
        match copy.sql(request.clone()).await.and_then(|reply| check(&reply)) {
            Err(error) if may_pass(&error) && Instant::now() < deadline => {
                copy.check_kept().await?
            }
            outcome => return outcome,
        }
        tokio::time::sleep(PATIENCE.1).await;
    }
}

/// The rows of the app's tables in a copy that was filled by SQL, which the lake has taken as it takes any.
fn logged_rows(shared: &Shared, copy: &Reservation, as_of: Position) -> Result<WholeCopy> {
    if let Some(app) = copy.app() {
        let filled = wait(at_least(&shared.lake, copy.db(), as_of.lsn))?;
        if filled.first_lsn.is_none() {
            return wait(shared.lake.whole_copy(&filled, app));
        }
    }
    Ok(WholeCopy { as_of, changes: Default::default(), parts: Vec::new() })
}

/// Completes a copy that was filled by so many `batches`. Only within [`History::on_thread`].
fn complete_batches(
    shared: &Shared,
    copy: &mut Reservation,
    batches: Option<u64>,
) -> Result<Described> {
    // The home takes an empty batch after the last only if it has them all.
    let check_has_all = |copy: &mut Reservation| {
        let Some(last) = batches else { return Ok(()) };
        match wait(add_batch(copy, Access::Fork, last.saturating_add(1), Vec::new())) {
            Err(error) if error == late_batch() => Ok(()),
            checked => checked,
        }
    };
    check_has_all(copy)?;
    complete(copy, |copy, as_of| {
        // It is a repeat by now, which vouches for this position and leaves it as it is.
        check_has_all(copy)?;
        logged_rows(shared, copy, as_of)
    })
}

/// `rows` gives the copy's rows as of a position. Only within [`History::on_thread`].
fn complete(
    copy: &mut Reservation,
    mut rows: impl FnMut(&mut Reservation, Position) -> Result<WholeCopy>,
) -> Result<Described> {
    let mut once = || {
        let as_of = wait(copy.position())?;
        let whole = rows(copy, as_of)?;
        wait(copy.complete(whole))
    };
    let mut is_unknown = false;
    for tries_left in (0..COMPLETIONS).rev() {
        let error = match once() {
            Ok(described) => return Ok(described),
            Err(error) if error.code == Code::NotFound => {
                return Err(Code::Conflict.error("the copy was deleted while it was loading"));
            }
            Err(error) => error,
        };
        is_unknown |= error.code == Code::OutcomeUnknown;
        if tries_left == 0 || !(may_pass(&error) || error.code == Code::Conflict) {
            return Err(if is_unknown { Code::OutcomeUnknown.error(error.message) } else { error });
        }
    }
    unreachable!("the last try returns")
}

async fn versions(control: &Control, app: Option<&str>) -> Result<App> {
    let Some(app) = app else { return Ok(App::default()) };
    control.versions(app).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Fork {
    name: String,
    region: String,
    at: Option<At>,
    #[serde(default)]
    without_releases: Vec<Version>,
}

pub(super) async fn fork(
    State(history): State<History>,
    Segments(source): Segments<String>,
    Body(Fork { name, region, at, without_releases }): Body<Fork>,
) -> Result<Json<Value>> {
    let source = history.named(&source, at.or(Some(At::Now))).await?;
    let newest = history.0.lake.database(source.db, None).await?;
    let last = newest.as_ref().unwrap_or(&source);
    history
        .0
        .control
        .check_may_fork(source.db, (&last.region, last.position().epoch), &region)
        .await?;
    let fork = move |shared: &Shared| {
        let app =
            source.app.map(|app| wait(shared.lake.version(app, source.version))).transpose()?;
        let app = app.map(|version| version.app_name.clone());
        let versions = wait(versions(&shared.control, app.as_deref()))?;
        let newest = versions.open_to(&name, source.version, false);
        let is_held = |it: &&Version| newest < **it && **it <= versions.newest();
        if let Some(release) = without_releases.iter().find(is_held) {
            return Err(Code::BadRequest.error(format!(
                "release {release} is not rolled out to {name}, so it can't be left out. A fork \
                 without that option lacks it too, until the rollout reaches it"
            )));
        }
        let Carried { file, version, releases, misfit, .. } =
            Carried::for_home(shared, &source, newest, &without_releases, None, &|_| true)?;
        // The copy would stay at an earlier version, and its home would then run all of the release.
        if let Some((version, cause)) = &misfit
            && let Some(release) = without_releases.iter().filter(|it| *it >= version).min()
        {
            let cause = format!("at version {version}: {cause}");
            return Err(cannot_leave_out(&source, *release, &cause));
        }
        if without_releases.iter().any(|it| !versions.is_withdrawn(*it)) {
            crate::stamps::advance(shared, &source, version, &file.connection)?;
        }
        let release = shared.live_release(source.app, version)?;
        let made = OpenFile::new(shared, &release.new_database(shared)?)?;
        let succeeds = (*source.name == *name).then_some(&source);
        let whole = WholeFork::of(shared, [&file, &made], &release, succeeds)?;
        let mut copy = wait(shared.control.reserve(Wanted { name, region, app }, version))?;
        let noted = wait(shared.control.note_fork(source.db, copy.db()));
        // An erasure that this node has yet to hear of will list the copy.
        let filled = noted
            .and_then(|()| match wait(shared.lake.is_erased(source.db))? {
                true => Err(tidewater_lake::was_erased(&source.name)),
                false => Ok(()),
            })
            .and_then(|()| match &whole {
                Some(whole) => {
                    let stored = whole.fill(&mut copy)?;
                    complete(&mut copy, |copy, as_of| match as_of == stored.as_of {
                        true => Ok(stored.clone()),
                        false => whole.rows_again(copy, as_of),
                    })
                }
                None => {
                    let batches = fill(&file, &made, &mut copy)?;
                    complete_batches(shared, &mut copy, Some(batches))
                }
            });
        // If this fails too, the database is deleted once its claim runs out.
        let mut reply = json!(filled.inspect_err(|_| _ = wait(copy.abandon()))?);
        reply["releases"] = json!(releases);
        if let Some((version, cause)) = misfit {
            reply["held_back"] = json!({"by_version": version, "cause": cause});
        }
        Ok(reply)
    };
    history.on_tool_thread(fork).await.map(Json)
}

/// Returns how many batches it took.
fn fill(file: &OpenFile, made: &OpenFile, copy: &mut Reservation) -> Result<u64> {
    let mut number = 0;
    let mut batches = Batches::new(|statements| {
        number += 1;
        wait(add_batch(copy, Access::Fork, number, statements))
    });
    tidewater_transfer::fill(&file.connection, &made.connection, Origin::Stored, &mut |it| {
        batches.push(it)
    })?;
    batches.flush()?;
    Ok(number)
}

/// The imports that this node keeps claimed between their calls, each with the timer that ends that.
#[derive(Default)]
pub(crate) struct Imports(Mutex<HashMap<DbId, (Reservation, AbortOnDropHandle<()>)>>);

impl History {
    fn park(&self, copy: Reservation) {
        let (history, db) = (self.clone(), copy.db());
        let timer = tokio::spawn(async move {
            tokio::time::sleep(IDLE_TIME).await;
            history.0.imports.0.lock().remove(&db);
        });
        self.0.imports.0.lock().insert(db, (copy, AbortOnDropHandle::new(timer)));
    }

    /// The last call may have gone to another node.
    async fn unpark(&self, name: &str, db: DbId) -> Result<Reservation> {
        let parked = self.0.imports.0.lock().remove(&db);
        let copy = match parked {
            Some((copy, _)) => Some(copy),
            None => self.0.control.reserved(name, db).await?,
        };
        let gone = "the import was interrupted, and nothing of it is kept: run it again";
        copy.ok_or_else(|| Code::NotFound.error(gone))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Import {
    region: String,
    app: Option<String>,
}

pub(super) async fn begin(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Body(Import { region, app }): Body<Import>,
) -> Result<Json<Value>> {
    if history.0.imports.0.lock().len() >= MOST_IMPORTS {
        return Err(
            Code::Unavailable.error(format!("{MOST_IMPORTS} imports are running: wait for one"))
        );
    }
    let versions = versions(&history.0.control, app.as_deref()).await?;
    let versions = versions.up_to(versions.open_to(&name, Version(0), false));
    let (late, refilled) = (versions.imported_last()?, versions.refilled_by_import()?);
    let versions = Vec::from_iter(versions.between(versions.oldest_live(), versions.newest()));
    let newest = versions.last();
    let version = newest.map_or(Version(0), |newest| newest.version);
    let (mut schema, mut last) = (Vec::new(), Vec::new());
    let (mut reserved, mut untyped) = (BTreeSet::new(), Vec::new());
    if let Some(newest) = newest {
        for live in &versions {
            reserved.extend(live.schema.tables.iter().map(|it| &it.name));
            reserved.extend(live.schema.objects.iter().map(|it| &it.name));
        }
        let retyped = Retyped::of(newest)?;
        untyped.extend(
            newest.schema.tables.iter().filter(|it| retyped.has_any(it)).map(|it| &it.name),
        );
        let (first, rest) = tables::definitions(&retyped.portable(&retyped, &[&newest.schema])?[0]);
        (schema, last) = ([first, rest].concat(), share_counters(newest)?);
    }
    let declared =
        Vec::from_iter(newest.iter().flat_map(|it| &it.schema.objects).map(|it| &it.sql));
    let copy = history.0.control.reserve(Wanted { name, region, app }, version).await?;
    let id = copy.db().0.to_string();
    history.park(copy);
    Ok(Json(json!({
        "id": id, "schema": schema, "declared": declared, "reserved": reserved, "retyped": untyped,
        "late": late, "refilled": refilled, "last": last,
    })))
}

/// A table has a counter under each name that a live version knows it by, and a file has only one.
fn share_counters(version: &AppVersion) -> Result<Vec<String>> {
    let mut statements = Vec::new();
    for (table, names) in counter_names(version)? {
        let Some(table) = version.schema.table(table).map(|it| literal(&it.name)) else { continue };
        let own = format!(
            "SELECT max(seq) AS seq FROM sqlite_sequence WHERE name = {table} COLLATE NOCASE"
        );
        for name in names.iter().map(|name| literal(name)) {
            statements.push(format!(
                "INSERT INTO sqlite_sequence SELECT {name}, seq FROM ({own})
                 WHERE seq NOTNULL AND NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = {name})"
            ));
            statements.push(format!(
                "UPDATE sqlite_sequence SET seq = ({own}) WHERE name = {name} AND seq < ({own})"
            ));
        }
    }
    Ok(statements)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Batch {
    batch: u64,
}

pub(super) async fn add(
    State(history): State<History>,
    Segments((name, id)): Segments<(String, u64)>,
    Query(Batch { batch }): Query<Batch>,
    body: axum::body::Body,
) -> Result<Json<Value>> {
    let bytes = axum::body::to_bytes(body, limits::REQUEST_BYTES).await.ok();
    let statements =
        bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).ok_or_else(|| {
            Code::BadRequest.error(
                "the rows can't be read: import with the cluster's own release of `tidewater`",
            )
        })?;
    let mut copy = history.unpark(&name, DbId(id)).await?;
    if copy.is_complete() {
        return Err(Code::Conflict.error(format!("{name} is not being imported")));
    }
    let added = add_batch(&mut copy, Access::Load, batch, statements).await;
    match &added {
        Err(error) if !may_pass(error) => _ = copy.abandon().await,
        _ => history.park(copy),
    }
    added.map(|()| Json(json!({})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Sent {
    /// The command of 0.5.0 and earlier doesn't say.
    batches: Option<u64>,
}

pub(super) async fn finish(
    State(history): State<History>,
    Segments((name, id)): Segments<(String, u64)>,
    Query(Sent { batches }): Query<Sent>,
) -> Result<Json<Described>> {
    let mut copy = history.unpark(&name, DbId(id)).await?;
    let batches = batches.filter(|_| !copy.is_complete());
    let finish = move |shared: &Shared| match complete_batches(shared, &mut copy, batches) {
        Err(error) if !may_pass(&error) => {
            _ = wait(copy.abandon());
            Err(error)
        }
        completed => completed,
    };
    history.on_thread(finish).await.map(Json)
}

pub(super) async fn abandon(
    State(history): State<History>,
    Segments((name, id)): Segments<(String, u64)>,
) -> Result<Json<Value>> {
    match history.unpark(&name, DbId(id)).await {
        Err(gone) if gone.code == Code::NotFound => {}
        copy => copy?.abandon().await?,
    }
    Ok(Json(json!({})))
}
