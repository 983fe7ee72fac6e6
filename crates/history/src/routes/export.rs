//! `GET /v1/history/DB/export?at=MOMENT`
//!
//! The database as an ordinary SQLite file, under the schema that it had then. Values, storage
//! classes and rowids are exact. `Tidewater-Position` says which state it is. The moment is `now`
//! unless it is given. With
//! `written_off=true` it is the copy that a written-off group holds, if that group runs again.

use super::At;
use crate::load::Loader;
use crate::reseed::home::{HomeCopy, app_in};
use crate::{History, Shared, export, failed, tables, wait};
use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_TYPE, HeaderName};
use axum::response::IntoResponse;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use serde::Deserialize;
use std::fs::File;
use std::future::poll_fn;
use tidewater_auth::Grant;
use tidewater_control::Segments;
use tidewater_lake::Database;
use tidewater_model::home::DatabaseInfo;
use tidewater_model::memory::{Claim, MEMORY};
use tidewater_model::{Code, Error, GroupId, Position, Result};
use tidewater_net::client_files;
use tokio::sync::{mpsc, oneshot};
use tokio_util::io::ReaderStream;

const CHUNK_BYTES: usize = 256 << 10;
/// While it is downloaded, an export holds a chunk as it is read, as it is passed on and as it is sent.
const DOWNLOAD_BYTES: usize = 3 * CHUNK_BYTES;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    at: Option<At>,
    #[serde(default)]
    written_off: bool,
}

pub(super) async fn get(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Extension(caller): Extension<Grant>,
    Query(options): Query<Options>,
) -> Result<impl IntoResponse> {
    let held = client_files::take(1).ok_or_else(no_file)?;
    let (db, (file, position)) = match options {
        Options { at, written_off: false } => {
            let database = history.named_in(&name, caller.only_app(), at.or(Some(At::Now))).await?;
            (database.db, history.on_tool_thread(move |shared| from_lake(shared, &database)).await?)
        }
        Options { at: None | Some(At::Now), .. } => {
            caller.check_support()?;
            let (group, info) = history.0.control.written_off_copy(&name).await?;
            if history.0.lake.is_erased(info.db).await? {
                return Err(tidewater_lake::was_erased(&name));
            }
            (info.db, history.on_tool_thread(move |shared| from_home(shared, group, &info)).await?)
        }
        _ => {
            return Err(
                Code::BadRequest.error("a written-off copy has no past: leave out the moment")
            );
        }
    };
    let mut claim = MEMORY.revocable_claim(&name);
    claim.resize(DOWNLOAD_BYTES)?;
    let headers = [
        (CONTENT_TYPE, "application/vnd.sqlite3".into()),
        (CONTENT_LENGTH, file.metadata().map_err(failed)?.len().to_string()),
        (CONTENT_DISPOSITION, format!("attachment; filename=\"{name}.sqlite\"")),
        (HeaderName::from_static("tidewater-position"), position.to_string()),
    ];
    let chunks = ReaderStream::with_capacity(tokio::fs::File::from_std(file), CHUNK_BYTES);
    let erased = history.0.control.router().net().erased().clone();
    let chunks = chunks.map(move |chunk| {
        let _until_the_last_chunk = &held;
        match erased.contains(db) {
            true => Err(tidewater_lake::was_erased(&name)),
            false => chunk.map_err(failed),
        }
    });
    Ok((headers, Body::from_stream(until_revoked(chunks, claim))))
}

/// Nobody polls a body whose client has stopped reading, so a task holds the chunks and the claim.
fn until_revoked(
    mut chunks: impl Stream<Item = Result<Bytes>> + Send + Unpin + 'static,
    claim: Claim,
) -> impl Stream<Item = Result<Bytes>> {
    let (ask, mut asked) = mpsc::unbounded_channel::<oneshot::Sender<Option<Result<Bytes>>>>();
    tokio::spawn(async move {
        let serve = async {
            while let Some(asker) = asked.recv().await {
                _ = asker.send(chunks.next().await);
            }
        };
        tokio::select! {
            () = serve => {}
            _ = poll_fn(|context| claim.poll_revoked(context.waker())) => {}
        }
    });
    stream::try_unfold(ask, |ask| async move {
        let (asker, answer) = oneshot::channel();
        _ = ask.send(asker);
        let chunk = answer.await.map_err(|_| no_memory())?.transpose()?;
        Ok(chunk.map(|chunk| (chunk, ask)))
    })
}

fn no_memory() -> Error {
    Code::Unavailable.error("this lake node needed the export's memory for others: try again")
}

fn no_file() -> Error {
    Code::Unavailable.error(
        "this lake node's clients hold all the open files that they may: try again, with fewer \
         exports at once",
    )
}

fn from_lake(shared: &Shared, database: &Database) -> Result<(File, Position)> {
    let release = shared.live_release(database.app, database.version)?;
    let stored = tables::stored(release.app.as_ref(), database)?;
    wait(shared.fetch_ahead(database, None, &Vec::from_iter(stored.iter().map(|it| it.id))));
    let file = export::write(shared, release.app.as_ref(), database, &|out, table| {
        let _turn = shared.turn_to_scan(&[(database, table.id)])?;
        let rows = shared.lake.rows(database, table.id);
        Loader::new(table, rows, false).write(out, &mut { usize::MAX }).map(drop)
    })?;
    Ok((file.reopen().map_err(failed)?, database.position()))
}

fn from_home(shared: &Shared, group: GroupId, info: &DatabaseInfo) -> Result<(File, Position)> {
    let (app, home) = (app_in(shared, group, info)?, HomeCopy::fetch(shared, group, info)?);
    let file = export::write(shared, app.as_ref(), &home.database, &|out, table| {
        home.copy_table(table, out)
    })?;
    Ok((file.reopen().map_err(failed)?, home.database.position()))
}
