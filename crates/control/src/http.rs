//! The management routes. The gateway checks tokens before a request gets here.

use crate::apps::Publication;
use crate::databases::Filter;
use crate::dry_run::Proposal;
use crate::repair::Repair;
use crate::rollout::Course;
use crate::spreading::Release;
use crate::stages::Steering;
use crate::{Control, Wanted};
use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, RawQuery, Request, State};
use axum::http::request::Parts;
use axum::routing::{get, post, put};
use axum::{Extension, Json, Router};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tidewater_auth::{Grant, MayBeRevoked};
use tidewater_model::lease::NEEDS_KEYS;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{Code, Error, Result, Version, limits};

/// How many databases one request may create.
const CREATES: usize = 100_000;

impl Control {
    pub fn routes(&self) -> Router {
        Router::new()
            .route("/ready", get(ready))
            .route("/v1/openapi.json", get(openapi))
            .route("/v1/cluster", get(cluster))
            .route("/v1/cluster/finalize", post(finalize))
            .route("/v1/cluster/vouch", post(vouch))
            .route("/v1/status", get(status))
            .route("/v1/apps", get(list_apps))
            .route("/v1/apps/{app}", get(rollout))
            .route("/v1/apps/{app}/dry-run", post(dry_run))
            .route("/v1/apps/{app}/python-libsql", put(allow_python_libsql))
            .route("/v1/apps/{app}/rollout", post(steer))
            .route("/v1/apps/{app}/versions", get(versions))
            .route("/v1/apps/{app}/versions/{version}", put(publish).get(version))
            .route("/v1/databases", get(list).post(create_many))
            .route("/v1/databases/{db}", put(create).get(describe).delete(delete))
            .route("/v1/databases/{db}/mend", post(mend))
            .route("/v1/databases/{db}/move", post(move_database))
            .route("/v1/databases/{db}/python-libsql", put(allow_python_libsql_at))
            .route("/v1/databases/{db}/erasures", get(erasures))
            .route("/v1/regions/{region}", get(progress))
            .route("/v1/regions/{region}/evacuate", post(evacuate))
            .route("/v1/regions/{region}/reopen", post(reopen))
            .route("/v1/nodes/{node}/add", post(add_node))
            .route("/v1/nodes/{node}/drain", post(drain_node))
            .route("/v1/nodes/{node}/declare-dead", post(declare_dead))
            .with_state(self.clone())
    }
}

/// A JSON body, whatever its `Content-Type` says. An empty one is `{}`.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Body<T> {
    type Rejection = Error;

    async fn from_request(request: Request, _: &S) -> Result<Self> {
        let bytes = axum::body::to_bytes(request.into_body(), limits::REQUEST_BYTES).await;
        let bytes = bytes.map_err(|_| {
            let most = limits::REQUEST_BYTES >> 20;
            Code::TooLarge.error(format!("the body broke off, or is over {most} MiB: send less"))
        })?;
        let text = if bytes.trim_ascii().is_empty() { b"{}".as_slice() } else { &bytes };
        serde_json::from_slice(text).map(Self).map_err(|error| {
            Code::BadRequest.error(format!("the body is not what this call takes: {error}"))
        })
    }
}

/// A path's variable segments.
pub struct Segments<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Segments<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let path = Path::from_request_parts(parts, state).await;
        path.map(|Path(segments)| Self(segments)).map_err(|e| Code::BadRequest.error(e.body_text()))
    }
}

type Name = Segments<String>;
type Reply = Result<Json<Value>>;

fn reply(outcome: Result<impl Serialize>) -> Reply {
    outcome.map(|value| Json(json!(value)))
}

async fn ready(State(control): State<Control>, RawQuery(query): RawQuery) -> Reply {
    let verdict = match query.as_deref() {
        Some("cluster") => control.check_cluster_is_ready().await,
        Some("stop") => control.check_safe_to_stop().await,
        _ => control.check_node_is_ready(),
    };
    reply(verdict.map(|()| json!({"ready": true})))
}

async fn openapi() -> impl axum::response::IntoResponse {
    ([("content-type", "application/json")], include_str!("openapi.json"))
}

async fn cluster(State(control): State<Control>) -> Json<Value> {
    Json(control.cluster().await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Vouch {
    region: Option<String>,
    proof: Option<String>,
}

async fn vouch(
    State(control): State<Control>,
    may_be_revoked: Option<Extension<MayBeRevoked>>,
    Body(Vouch { region, proof }): Body<Vouch>,
) -> Reply {
    if may_be_revoked.is_some() && proof.is_none() {
        let message = format!("this edge has no lease and vouched for nothing, {NEEDS_KEYS}");
        return Err(Code::Forbidden.error(message));
    }
    reply(control.vouch(region, proof.as_deref()).await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Finalize {}

async fn finalize(State(control): State<Control>, Body(Finalize {}): Body<Finalize>) -> Reply {
    let (previous, version) = control.finalize().await?;
    let mut reply = json!({"version": version, "previous_version": previous});
    let suspects = control.suspect_releases().await;
    if !suspects.is_empty() {
        reply["suspect_releases"] = json!(suspects);
    }
    Ok(Json(reply))
}

async fn status(State(control): State<Control>) -> Json<Value> {
    Json(control.status().await)
}

async fn list_apps(State(control): State<Control>) -> Reply {
    reply(control.list_apps().await)
}

async fn rollout(State(control): State<Control>, Segments(app): Name) -> Reply {
    reply(control.rollout(&app).await)
}

async fn mend(
    State(control): State<Control>,
    Segments(db): Name,
    Body(repair): Body<Repair>,
) -> Reply {
    reply(control.repair(&db, repair).await)
}

async fn dry_run(
    State(control): State<Control>,
    Segments(app): Name,
    Body(proposal): Body<Proposal>,
) -> Reply {
    reply(control.dry_run(&app, proposal).await)
}

/// It is not in the body, where a node of 0.4.0 would refuse it.
#[derive(Deserialize)]
struct Origin {
    file: Option<String>,
}

async fn publish(
    State(control): State<Control>,
    Segments((app, number)): Segments<(String, Version)>,
    origin: Result<Query<Origin>, QueryRejection>,
    Body(publication): Body<Publication>,
) -> Reply {
    let Query(origin) = origin.map_err(|error| Code::BadRequest.error(error.body_text()))?;
    let release = control.publish(&app, number, publication).await?;
    if let Some(file) = origin.file {
        control.note_file(&release.version, &file).await?;
    }
    Ok(released(release))
}

async fn steer(
    State(control): State<Control>,
    Segments(app): Name,
    Body(steering): Body<Steering>,
) -> Reply {
    control.steer(&app, steering).await.map(released)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Allowance {
    allowed: bool,
}

async fn allow_python_libsql(
    State(control): State<Control>,
    Segments(app): Name,
    Body(Allowance { allowed }): Body<Allowance>,
) -> Reply {
    control.allow_python_libsql(&app, allowed).await?;
    Ok(Json(json!({"app": app, "allowed": allowed})))
}

async fn allow_python_libsql_at(
    State(control): State<Control>,
    Segments(db): Name,
    Body(Allowance { allowed }): Body<Allowance>,
) -> Reply {
    control.allow_python_libsql_at(&db, allowed).await?;
    Ok(Json(json!({"db": db, "allowed": allowed})))
}

fn released(release: Release) -> Json<Value> {
    let mut body = published(&release.version);
    body["rollout"] = json!(Course::of(&release.version));
    body["groups_behind"] = release.groups_behind.into();
    Json(body)
}

async fn versions(State(control): State<Control>, Segments(app): Name) -> Reply {
    let versions = control.versions(&app).await?;
    let files = control.files_of(crate::apps::newest(&versions).app).await?;
    let versions = Vec::from_iter(versions.stored_from(Version(1)).map(|it| {
        let mut body = published(it);
        if let Some(file) = files.get(&it.version) {
            body["file"] = json!(file);
        }
        body
    }));
    reply(Ok(json!({"versions": versions})))
}

async fn version(
    State(control): State<Control>,
    Segments((app, number)): Segments<(String, Version)>,
) -> Reply {
    let versions = control.versions(&app).await?;
    let found = versions.stored(number).ok_or_else(|| {
        Code::NotFound.error(format!("{app} has versions 1 to {}, not {number}", versions.newest()))
    });
    reply(found.map(|version| published(version)))
}

fn published(version: &StoredVersion) -> Value {
    json!({
        "app": version.app_name,
        "version": version.version,
        "sql": version.sql(),
        "locked": version.locked,
        "oldest_live": version.oldest_live,
        "withdraws": version.withdrawn_release(),
        "published_at": version.published_at.to_string(),
    })
}

async fn list(
    State(control): State<Control>,
    Extension(caller): Extension<Grant>,
    filter: Result<Query<Filter>, QueryRejection>,
) -> Reply {
    let Query(filter) = filter.map_err(|error| Code::BadRequest.error(error.body_text()))?;
    if caller.only_app().is_some() && filter.app.is_some() {
        caller.check_app(filter.app.as_deref())?;
    }
    reply(control.list(filter, caller.only_app()).await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Create {
    region: String,
    app: Option<String>,
}

async fn create(
    State(control): State<Control>,
    Segments(name): Name,
    Extension(caller): Extension<Grant>,
    Body(Create { region, app }): Body<Create>,
) -> Reply {
    caller.check_app(app.as_deref())?;
    reply(control.create(Wanted { name, region, app }).await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CreateMany {
    databases: Vec<Wanted>,
}

/// An error status would say that none was made, so the failures go in the reply.
async fn create_many(
    State(control): State<Control>,
    Extension(caller): Extension<Grant>,
    Body(many): Body<CreateMany>,
) -> Reply {
    many.databases.iter().try_for_each(|wanted| caller.check_app(wanted.app.as_deref()))?;
    if many.databases.len() > CREATES {
        return Err(Code::TooLarge.error(format!("create at most {CREATES} databases a request")));
    }
    let (mut databases, mut failed) = (Vec::new(), Vec::new());
    for (outcome, wanted) in
        control.create_many(&many.databases).await?.into_iter().zip(many.databases)
    {
        match outcome {
            Ok(described) => databases.push(described),
            Err(Error { code, message }) => {
                failed.push(json!({"name": wanted.name, "code": code, "message": message}));
            }
        }
    }
    Ok(Json(json!({"databases": databases, "failed": failed})))
}

async fn describe(
    State(control): State<Control>,
    Segments(name): Name,
    Extension(caller): Extension<Grant>,
) -> Reply {
    match control.describe_in(&name, caller.only_app()).await {
        Err(error) => Err(control.unless_erased(&name, &caller, error).await),
        described => reply(described),
    }
}

async fn erasures(State(control): State<Control>, Segments(name): Name) -> Reply {
    reply(control.erasures_of(&name).await.map(|erasures| json!({"erasures": erasures})))
}

async fn delete(
    State(control): State<Control>,
    Segments(name): Name,
    Extension(caller): Extension<Grant>,
) -> Reply {
    let deleted = control.delete(&name, caller.only_app()).await;
    reply(deleted.map(|()| json!({"name": name, "deleted": true})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Move {
    region: String,
}

async fn move_database(
    State(control): State<Control>,
    Segments(name): Name,
    Extension(caller): Extension<Grant>,
    Body(to): Body<Move>,
) -> Reply {
    reply(control.move_database(&name, caller.only_app(), &to.region).await)
}

async fn progress(State(control): State<Control>, Segments(region): Name) -> Reply {
    reply(control.progress(&region).await)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Evacuate {
    to: Option<Vec<String>>,
}

async fn evacuate(
    State(control): State<Control>,
    Segments(region): Name,
    Body(Evacuate { to }): Body<Evacuate>,
) -> Reply {
    let moved = control.evacuate(&region, to.unwrap_or_default()).await;
    reply(moved.map(|moved| json!({"moved": moved})))
}

async fn reopen(State(control): State<Control>, Segments(region): Name) -> Reply {
    reply(control.reopen(&region).await.map(|()| json!({"name": region, "state": "open"})))
}

async fn add_node(State(control): State<Control>, Segments(node): Name) -> Reply {
    reply(control.add_node(&node).await.map(|()| json!({"name": node, "state": "active"})))
}

async fn drain_node(State(control): State<Control>, Segments(node): Name) -> Reply {
    reply(control.drain_node(&node).await.map(|()| json!({"name": node, "state": "drained"})))
}

async fn declare_dead(State(control): State<Control>, Segments(node): Name) -> Reply {
    reply(control.declare_dead(&node).await.map(|()| json!({"name": node, "state": "dead"})))
}
