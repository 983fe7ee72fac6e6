//! The reading half of Iceberg's REST protocol.

use super::Catalog;
use super::publish::{Published, being_rewritten};
use crate::sql::AppAt;
use axum::Json;
use axum::extract::{Extension, Path, RawQuery, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, HOST, USER_AGENT};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::Arc;
use tidewater_auth::Grant;
use tidewater_model::schema::Table;
use tidewater_model::{Code, Error, Moment, SnapshotId, TableId};

/// An error, and the exception that Iceberg's clients know it by if its code doesn't tell.
pub struct RestError(Option<&'static str>, Error);

type Reply<T = Json<Value>> = Result<T, RestError>;

#[derive(Deserialize)]
pub struct InApp {
    app: String,
}

#[derive(Deserialize)]
pub struct OfTable {
    client: Option<String>,
    app: String,
    table: String,
}

/// The namespace `APP@SNAPSHOT` has the app's tables at that snapshot.
const AT: char = '@';
const NO_SUCH_TABLE: Option<&str> = Some("NoSuchTableException");

impl From<Error> for RestError {
    fn from(error: Error) -> Self {
        Self(None, error)
    }
}

impl IntoResponse for RestError {
    fn into_response(self) -> Response {
        let (status, body) = self.1.to_iceberg_json(self.0);
        let status = StatusCode::from_u16(status).expect("a valid status");
        (status, [(CONTENT_TYPE, "application/json")], body).into_response()
    }
}

pub async fn unsupported() -> RestError {
    Code::ReadOnly.error("this catalog is read-only, and has only namespaces and tables").into()
}

pub async fn config() -> Json<Value> {
    let endpoints = [
        "GET /v1/{prefix}/namespaces",
        "GET /v1/{prefix}/namespaces/{namespace}",
        "HEAD /v1/{prefix}/namespaces/{namespace}",
        "GET /v1/{prefix}/namespaces/{namespace}/tables",
        "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
        "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}",
    ];
    // Each client gets a prefix of its own, by which its loads are told from those of others.
    let own = json!({"prefix": format!("{:016x}", rand::random::<u64>())});
    Json(json!({"defaults": {}, "overrides": own, "endpoints": endpoints}))
}

pub async fn namespaces(
    State(catalog): State<Catalog>,
    Extension(grant): Extension<Grant>,
    RawQuery(query): RawQuery,
) -> Reply {
    let query = query.unwrap_or_default();
    let mut pairs = url::form_urlencoded::parse(query.as_bytes());
    if let Some((_, parent)) = pairs.find(|(key, value)| key == "parent" && !value.is_empty()) {
        // Apps don't nest.
        return catalog.app(&grant, &parent).await.map(|_| Json(json!({"namespaces": []})));
    }
    let lake = &catalog.engine.reader().lake;
    catalog.await_the_present().await?;
    let apps = lake.apps(catalog.view().await?.0.cut).await?.into_iter();
    let apps = apps.filter(|app| grant.check_lake(app).is_ok());
    Ok(Json(json!({"namespaces": apps.map(|app| [app]).collect::<Vec<_>>()})))
}

pub async fn namespace(
    State(catalog): State<Catalog>,
    Extension(grant): Extension<Grant>,
    Path(InApp { app }): Path<InApp>,
) -> Reply {
    let snapshot = catalog.app(&grant, &app).await?.view.cut.snapshot.to_string();
    let mut properties = json!({"tidewater.snapshot": snapshot});
    if !app.contains(AT) {
        catalog.name_stale_regions(&mut properties);
    }
    Ok(Json(json!({"namespace": [app], "properties": properties})))
}

pub async fn namespace_exists(
    State(catalog): State<Catalog>,
    Extension(grant): Extension<Grant>,
    Path(InApp { app }): Path<InApp>,
) -> Reply<StatusCode> {
    catalog.app(&grant, &app).await.map(|_| StatusCode::NO_CONTENT)
}

pub async fn tables(
    State(catalog): State<Catalog>,
    Extension(grant): Extension<Grant>,
    Path(InApp { app }): Path<InApp>,
) -> Reply {
    let found = catalog.app(&grant, &app).await?;
    let tables = found.tables().map(|table| json!({"namespace": [app], "name": table.name}));
    Ok(Json(json!({"identifiers": tables.collect::<Value>()})))
}

pub async fn table_exists(
    State(catalog): State<Catalog>,
    Extension(grant): Extension<Grant>,
    Path(OfTable { app, table, .. }): Path<OfTable>,
) -> Reply<StatusCode> {
    table_named(&catalog.app_of_table(&grant, &app).await?, &table).map(|_| StatusCode::NO_CONTENT)
}

pub async fn table(
    State(catalog): State<Catalog>,
    Extension(grant): Extension<Grant>,
    Path(OfTable { client, app, table }): Path<OfTable>,
    headers: HeaderMap,
) -> Reply {
    let asked = catalog.now();
    let newest = catalog.app_of_table(&grant, &app).await?;
    let table = table_named(&newest, &table)?;
    let agent = headers.get(USER_AGENT).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let is_duckdb = agent.to_ascii_lowercase().contains("duckdb");
    let name = &table.name;
    let load;
    let names_snapshot = app.contains(AT);
    let (app, table, published, earlier) = if names_snapshot {
        let published = catalog.published(&newest, table).await;
        let unfit = Code::BadRequest.error(format!(
            "the files of {app} are no longer fit for Iceberg: name a newer snapshot, or read this \
             one with Tidewater's SQL"
        ));
        let published = published.map_err(|it| if it == being_rewritten() { unfit } else { it })?;
        (&newest, table, published, &[][..])
    } else {
        // DuckDB takes no snapshot that is younger than its statement, and its threads'
        // statements would age behind a load that waits.
        let (client, may_wait) = (client.as_deref(), !is_duckdb);
        load = catalog.join_series(&grant, client, &newest, table, may_wait, asked).await?;
        let table = super::series::table_in(&load.app, &newest, table)
            .expect("a series is joined where the table is");
        let published = catalog.during_load(&load, catalog.published(&load.app, table)).await??;
        (&load.app, table, published, &load.earlier[..])
    };
    let lake = &catalog.engine.reader().lake;
    let mut metadata = match is_duckdb {
        true => super::shown::metadata(lake, (app, table), name, &published, earlier).await?,
        false => published.metadata.clone(),
    };
    if !names_snapshot {
        catalog.name_stale_regions(&mut metadata["properties"]);
    }
    Ok(Json(json!({
        "metadata-location": published.metadata_url,
        "metadata": metadata,
        "config": catalog.file_access(&headers),
    })))
}

fn table_named<'a>(app: &'a AppAt, name: &str) -> Reply<&'a Table> {
    let named = |name: &str| app.tables().find(|table| table.name.eq_ignore_ascii_case(name));
    // Java's client writes a space as a plus.
    let spaced = name.contains('+').then(|| named(&name.replace('+', " "))).flatten();
    if let Some((table, other)) = named(name).zip(spaced) {
        let (table, other) = (&table.name, &other.name);
        let advice =
            format!("some clients send {other:?} as {table:?}: rename one of those tables");
        return Err(Code::BadRequest.error(advice).into());
    }
    named(name).or(spaced).ok_or_else(|| {
        let message = match app.views.iter().any(|view| view.name.eq_ignore_ascii_case(name)) {
            true => format!("{name:?} is a view, and has no files: read it with Tidewater's SQL"),
            false => format!("app {} has no table {name:?} in the catalog yet", app.name()),
        };
        RestError(NO_SUCH_TABLE, Code::NotFound.error(message))
    })
}

impl Catalog {
    /// Adds the regions whose latest writes the newest snapshot may lack, if there are any.
    fn name_stale_regions(&self, properties: &mut Value) {
        let stale = self.engine.reader().lake.stale_regions();
        if !stale.is_empty() {
            properties["tidewater.stale-regions"] = stale.join(", ").into();
        }
    }

    async fn app(&self, grant: &Grant, namespace: &str) -> Reply<AppAt> {
        let (name, at) =
            namespace.split_once(AT).map_or((namespace, None), |it| (it.0, Some(it.1)));
        grant.check_lake(name)?;
        if at.is_none() {
            self.await_the_present().await?;
        }
        let (reader, at) = (self.engine.reader(), at.map(|it| it.parse().map(SnapshotId)));
        let (newest, erasure) = match (self.view().await, &at) {
            (Err(error), Some(Ok(snapshot))) => self.kept_view(*snapshot).await?.ok_or(error)?,
            (view, _) => view?,
        };
        let view = match at {
            None => newest,
            Some(Ok(snapshot)) if snapshot <= newest.cut.snapshot => {
                reader.lake.view(Some(Moment::Snapshot(snapshot))).await?
            }
            // Engines repeat a load that is unavailable, and hide why one wasn't found.
            Some(_) => {
                let newest = newest.cut.snapshot;
                let advice = format!(
                    "after {AT} give the id of a snapshot that this catalog has reached: its newest \
                     is {name}{AT}{newest}"
                );
                return Err(Code::BadRequest.error(advice).into());
            }
        };
        let app =
            AppAt::of_view(reader, name, view).await?.without_erased(grant.is_without_erased());
        Ok(if erasure <= view.cut.snapshot { app.before_later_erasures() } else { app })
    }

    async fn published(&self, app: &AppAt, table: &Table) -> Result<Arc<Published>, Error> {
        self.check_erased(app, table).await?;
        let key = (self.key_of(app, table.id), [app.view.cut.snapshot, app.erased.to]);
        let publishing = async { self.publish(app, table).await.map(Arc::new) };
        self.published.try_get_with(key, publishing).await.map_err(Arc::unwrap_or_clone)
    }

    pub async fn published_at(
        &self,
        grant: &Grant,
        name: &str,
        (snapshot, table): (SnapshotId, TableId),
    ) -> Result<Arc<Published>, Error> {
        let app = self.app(grant, &format!("{name}{AT}{snapshot}")).await.map_err(|it| it.1)?;
        let table = app.tables().find(|it| it.id == table).ok_or_else(super::appendices::gone)?;
        self.published(&app, table).await
    }

    /// To the protocol, a table in a missing namespace is a missing table.
    async fn app_of_table(&self, grant: &Grant, name: &str) -> Reply<AppAt> {
        self.app(grant, name).await.map_err(|failure| match failure.1.code {
            Code::NotFound => RestError(NO_SUCH_TABLE, failure.1),
            _ => failure,
        })
    }

    /// Points the client's S3 library back at the address that it used, with its own token. With
    /// every setting given, that library has no cause to look for a cloud's.
    fn file_access(&self, headers: &HeaderMap) -> Value {
        let header = |name| headers.get(name).and_then(|value| value.to_str().ok());
        let token = header(AUTHORIZATION).and_then(|value| value.split_whitespace().nth(1));
        json!({
            "s3.endpoint": format!("{}://{}", self.scheme, header(HOST).unwrap_or_default()),
            "s3.path-style-access": "true",
            "s3.region": "us-east-1",
            "client.region": "us-east-1",
            "s3.access-key-id": "tidewater",
            "s3.secret-access-key": "unused",
            "s3.session-token": token.unwrap_or("none"),
        })
    }
}
