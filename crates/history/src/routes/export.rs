//! `GET /v1/history/DB/export?at=MOMENT`
//!
//! The database as an ordinary SQLite file, under the schema that it had then. Values, storage
//! classes and rowids are exact. `Tidewater-Position` says which state it is. The moment is `now`
//! unless it is given. With
//! `written_off=true` it is the copy that a written-off group holds, if that group runs again.

use super::At;
use crate::load::{Loader, is_clash, not_unique};
use crate::reseed::home::{HomeCopy, app_in};
use crate::{History, Shared, failed, tables};
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_TYPE, HeaderName};
use axum::response::IntoResponse;
use rusqlite::Connection;
use serde::Deserialize;
use std::fs::File;
use tempfile::NamedTempFile;
use tidewater_control::Segments;
use tidewater_engine::{App, start_loading};
use tidewater_lake::Database;
use tidewater_model::home::DatabaseInfo;
use tidewater_model::schema::{Column, Schema, Table};
use tidewater_model::{Code, GroupId, Position, Result, Version};
use tidewater_schema::sequence_table;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::TableDefinition;
use tidewater_schema::sql::{Edits, Tokens};
use tokio_util::io::ReaderStream;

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
    Query(options): Query<Options>,
) -> Result<impl IntoResponse> {
    let (file, position) = match options {
        Options { at, written_off: false } => {
            let database = history.named(&name, at.or(Some(At::Now))).await?;
            history.on_thread(move |shared| from_lake(shared, &database)).await?
        }
        Options { at: None | Some(At::Now), .. } => {
            let (group, info) = history.0.control.written_off_copy(&name).await?;
            history.on_thread(move |shared| from_home(shared, group, &info)).await?
        }
        _ => {
            return Err(
                Code::BadRequest.error("a written-off copy has no past: leave out the moment")
            );
        }
    };
    let headers = [
        (CONTENT_TYPE, "application/vnd.sqlite3".into()),
        (CONTENT_LENGTH, file.metadata().map_err(failed)?.len().to_string()),
        (CONTENT_DISPOSITION, format!("attachment; filename=\"{name}.sqlite\"")),
        (HeaderName::from_static("tidewater-position"), position.to_string()),
    ];
    let chunks = ReaderStream::with_capacity(tokio::fs::File::from_std(file), 256 << 10);
    Ok((headers, Body::from_stream(chunks)))
}

fn from_lake(shared: &Shared, database: &Database) -> Result<(File, Position)> {
    let release = shared.release(database.app, database.version)?;
    export(shared, release.app.as_ref(), database, |out, table| {
        let rows = shared.lake.rows(database, table.id);
        Loader::new(table, rows, false).write(out, &mut { usize::MAX }).map(drop)
    })
}

fn from_home(shared: &Shared, group: GroupId, info: &DatabaseInfo) -> Result<(File, Position)> {
    let (app, home) = (app_in(shared, group, info)?, HomeCopy::fetch(shared, group, info)?);
    export(shared, app.as_ref(), &home.database, |out, table| home.copy_table(table, out))
}

fn export(
    shared: &Shared,
    app: Option<&App>,
    database: &Database,
    fill: impl Fn(&Connection, &Table) -> Result<()>,
) -> Result<(File, Position)> {
    // A column may have been retyped by any version.
    let app = app.map(|app| app.unpacked_from(Version(1)));
    let app = app.as_ref();
    let mut schemas: Vec<Schema> = tables::schemas(app, database).cloned().collect();
    if let Some(app) = app {
        schemas[0]
            .tables
            .iter_mut()
            .for_each(|table| table.sql = without_retyped_affinity(app, table));
    }
    let (first, rest): (Vec<_>, Vec<_>) = schemas.iter().map(tables::definitions).unzip();

    let file = NamedTempFile::new_in(&shared.folder).map_err(failed)?;
    let out = Connection::open(&file).map_err(failed)?;
    let run = |statements: &[String]| statements.iter().try_for_each(|sql| out.execute_batch(sql));
    start_loading(&out).map_err(failed)?;
    out.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF; BEGIN")
        .map_err(failed)?;
    run(&first.concat()).map_err(failed)?;
    let counters = sequence_table();
    let has_counters = out.table_exists(None, counters.name.as_str()).map_err(failed)?;
    for table in
        schemas.iter().flat_map(|schema| &schema.tables).chain(has_counters.then_some(&counters))
    {
        fill(&out, table)?;
    }
    for sql in rest.concat() {
        match out.execute_batch(&sql) {
            Err(error) if is_clash(&error) => out.execute_batch(&not_unique(&sql)),
            made => made,
        }
        .map_err(failed)?;
    }
    out.execute_batch("COMMIT").map_err(failed)?;
    Ok((file.reopen().map_err(failed)?, database.position()))
}

/// A retyped column keeps `'007'` beside `7`, which SQLite allows only if it declares no type.
fn without_retyped_affinity(app: &App, table: &Table) -> String {
    let tokens = Tokens::new(&table.sql);
    let definition = TableDefinition::new(&tokens);
    let affinity = |column: &Column| Affinity::of(&column.declared_type, definition.strict);
    let earlier = app.versions().iter().filter_map(|version| version.schema.table(table.id));
    let earlier: Vec<_> = earlier.flat_map(|table| &table.columns).collect();
    let mut edits = Edits::new(&tokens);
    for (column, text) in table.columns.iter().zip(&definition.columns) {
        let declared =
            text.span.start + 1..text.clauses.first().map_or(text.span.end, |(_, span)| span.start);
        let retyped =
            earlier.iter().any(|was| was.id == column.id && affinity(was) != affinity(column));
        if retyped && !declared.is_empty() {
            edits.replace(declared, if definition.strict { "ANY" } else { "" });
        }
    }
    if edits.is_empty() { table.sql.clone() } else { edits.apply(tokens.all()) }
}
