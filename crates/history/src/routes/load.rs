//! Makes a new database out of an old moment or a file. Its name leads nowhere until it is whole,
//! and a load that fails or stalls leaves nothing behind.
//!
//! `POST /v1/history/DB/fork` with `{"name", "region", "at"?: MOMENT}` copies `DB` to `name`. The
//! fork has the same app, at its newest version. The reply is that of `GET /v1/databases/NAME`.
//!
//! `tidewater db create --from FILE` reads the file itself, and sends its rows:
//!
//! 1. `POST /v1/history/DB/import` with `{"region", "app"?}` replies `{"id", "schema"}`. `schema` has
//!    the statements that make the app's tables.
//! 2. `POST /v1/history/DB/import/ID` takes the next statements, encoded with postcard.
//! 3. `PUT` to the same path finishes the import, and replies like a fork. `DELETE` abandons it.

use super::{At, bare, chain, check};
use crate::file::OpenFile;
use crate::{History, Shared, tables, wait};
use axum::Json;
use axum::extract::State;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_control::{Body, Control, Described, Reservation, Segments, Wanted};
use tidewater_lake::Database;
use tidewater_model::schema::AppVersion;
use tidewater_model::sql::{Access, SqlRequest, Statement};
use tidewater_model::{Code, Result, limits};
use tidewater_transfer::Batches;
use tokio_util::task::AbortOnDropHandle;

const MOST_IMPORTS: usize = 64;
/// An import whose command has been silent for this long is abandoned.
const IDLE_TIME: Duration = Duration::from_secs(60);
/// A full buffer drains as the lake catches up, and a load is what fills it.
const RETRIES: (u32, Duration) = (120, Duration::from_millis(500));

struct Load {
    reservation: Reservation,
    access: Access,
    /// The version that the rows are for.
    version: Option<Arc<AppVersion>>,
    requests: u64,
}

impl Load {
    async fn begin(control: &Control, wanted: Wanted, access: Access) -> Result<Self> {
        let version = newest(control, wanted.app.as_deref()).await?;
        Ok(Self { reservation: control.reserve(wanted).await?, access, version, requests: 0 })
    }

    /// As one transaction, with a key that makes it safe to send again.
    async fn add(&mut self, statements: Vec<Statement>) -> Result<()> {
        self.requests += 1;
        let request = SqlRequest {
            commands: chain([bare("BEGIN")].into_iter().chain(statements).chain([bare("COMMIT")])),
            close: true,
            // A home that took them under an earlier one would migrate them a second time.
            version: self.version.as_ref().map(|version| version.version),
            access: self.access,
            idempotency_key: Some(format!("tidewater load {}", self.requests)),
            ..SqlRequest::default()
        };
        for tries_left in (0..RETRIES.0).rev() {
            match self.reservation.sql(request.clone()).await.and_then(|reply| check(&reply)) {
                Err(error)
                    if tries_left > 0
                        && (error.code.is_transient() || error.code == Code::OutcomeUnknown) =>
                {
                    tokio::time::sleep(RETRIES.1).await;
                }
                outcome => return outcome,
            }
        }
        unreachable!("the last try returns")
    }

    async fn end(self, control: &Control, outcome: Result<()>) -> Result<Described> {
        let app = self.version.as_ref().map(|version| version.app_name.as_str());
        // A release comes first, as it may be why the rows didn't fit.
        let outcome = match newest(control, app).await {
            Ok(newest) if newest != self.version => {
                Err(Code::Conflict.error("the app got a new version meanwhile: start again"))
            }
            newest => outcome.and(newest.map(drop)),
        };
        if let Err(error) = outcome {
            // If this fails too, the database is deleted once its claim runs out.
            _ = self.reservation.abandon().await;
            return Err(error);
        }
        self.reservation.reveal().await
    }
}

async fn newest(control: &Control, app: Option<&str>) -> Result<Option<Arc<AppVersion>>> {
    let Some(app) = app else { return Ok(None) };
    Ok(control.versions(app).await?.pop())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Fork {
    name: String,
    region: String,
    at: Option<At>,
}

pub(super) async fn fork(
    State(history): State<History>,
    Segments(source): Segments<String>,
    Body(Fork { name, region, at }): Body<Fork>,
) -> Result<Json<Described>> {
    let source = history.named(&source, at).await?;
    let fork = move |shared: &Shared| {
        let app =
            source.app.map(|app| wait(shared.lake.version(app, source.version))).transpose()?;
        let wanted = Wanted { name, region, app: app.map(|version| version.app_name.clone()) };
        let mut load = wait(Load::begin(&shared.control, wanted, Access::Fork))?;
        let outcome = send_copy(shared, source, &mut load);
        wait(load.end(&shared.control, outcome))
    };
    history.on_thread(fork).await.map(Json)
}

fn send_copy(shared: &Shared, source: Database, load: &mut Load) -> Result<()> {
    let version = load.version.as_ref().map(|version| version.version);
    let release = shared.release(source.app, version.unwrap_or_default())?;
    let made = OpenFile::new(shared, &release.new_database(shared)?)?;
    let file = shared.copy(source, version).change(|copy| copy.open_as_file(shared))?;
    let mut batches = Batches::new(|statements| wait(load.add(statements)));
    tidewater_transfer::fill(&file.connection, &made.connection, &mut |statement| {
        batches.push(statement)
    })?;
    batches.flush()
}

/// The imports that are waiting for their next call, each with the timer that abandons it.
#[derive(Default)]
pub(crate) struct Imports(Mutex<HashMap<u64, (Load, AbortOnDropHandle<()>)>>);

impl History {
    fn park(&self, id: u64, load: Load) {
        let history = self.clone();
        let timer = tokio::spawn(async move {
            tokio::time::sleep(IDLE_TIME).await;
            history.0.imports.0.lock().remove(&id);
        });
        self.0.imports.0.lock().insert(id, (load, AbortOnDropHandle::new(timer)));
    }

    fn unpark(&self, id: u64) -> Result<Load> {
        let gone = "the import was interrupted, and nothing of it is kept: run it again";
        let parked = self.0.imports.0.lock().remove(&id);
        parked.map(|(load, _)| load).ok_or_else(|| Code::NotFound.error(gone))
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
    let load = Load::begin(&history.0.control, Wanted { name, region, app }, Access::Load).await?;
    let (first, rest) = load
        .version
        .as_ref()
        .map(|version| tables::definitions(&version.schema))
        .unwrap_or_default();
    let id = rand::random();
    history.park(id, load);
    Ok(Json(json!({"id": id.to_string(), "schema": ([first, rest].concat())})))
}

pub(super) async fn add(
    State(history): State<History>,
    Segments((_, id)): Segments<(String, u64)>,
    body: axum::body::Body,
) -> Result<Json<Value>> {
    let bytes = axum::body::to_bytes(body, limits::REQUEST_BYTES).await.ok();
    let statements =
        bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).ok_or_else(|| {
            Code::BadRequest.error(
                "the rows can't be read: import with the cluster's own release of `tidewater`",
            )
        })?;
    let mut load = history.unpark(id)?;
    match load.add(statements).await {
        Ok(()) => history.park(id, load),
        failed => drop(load.end(&history.0.control, failed).await?),
    }
    Ok(Json(json!({})))
}

pub(super) async fn finish(
    State(history): State<History>,
    Segments((_, id)): Segments<(String, u64)>,
) -> Result<Json<Described>> {
    history.unpark(id)?.end(&history.0.control, Ok(())).await.map(Json)
}

pub(super) async fn abandon(
    State(history): State<History>,
    Segments((_, id)): Segments<(String, u64)>,
) -> Result<Json<Value>> {
    history.unpark(id)?.reservation.abandon().await?;
    Ok(Json(json!({})))
}
