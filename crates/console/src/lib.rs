//! The web console: static pages that are built into the binary, and call the public interface with
//! the user's own token.
//!
//! Nothing served here depends on the cluster's data, so none of it needs a token. The pages may
//! load nothing from elsewhere, and the browser refuses to turn any string of theirs into markup.

use axum::extract::{Path, Query};
use axum::http::header;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_model::{Code, Result, Timestamp, typed_moment};

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! files {
    ($($name:literal),* $(,)?) => { &[$(($name, include_str!(concat!("../web/", $name)))),*] };
}

const PAGE: &str = include_str!("../web/index.html");
const FILES: &[(&str, &str)] = files![
    "api.js",
    "caseless.js",
    "console.css",
    "csv.js",
    "dom.js",
    "format.js",
    "grid.css",
    "grid.js",
    "icon.svg",
    "main.js",
    "navigation.js",
    "node.js",
    "values.js",
    "views.css",
    "widgets.js",
    "views/database/activity.js",
    "views/database/changes.js",
    "views/database/confirmation.js",
    "views/database/log.js",
    "views/database/page.js",
    "views/database/restore.js",
    "views/database/row.js",
    "views/database/tables.js",
    "views/database/timeline.js",
    "views/databases.js",
    "views/overview.js",
    "views/query.js",
    "views/rollouts.js",
    "views/sign-in.js",
    "views/top.js",
];

/// `clock` gives the cluster's time.
pub fn routes(clock: impl Fn() -> Timestamp + Clone + Send + Sync + 'static) -> Router {
    // The page reads which view it is from its own address.
    let page = get(async || serve("text/html; charset=utf-8", PAGE));
    let views = ["/console", "/console/", "/console/{view}", "/console/db/{name}"];
    (views.into_iter().fold(Router::new(), |router, view| router.route(view, page.clone())))
        .route("/", get(async || Redirect::temporary("/console")))
        .route("/console/files/{*name}", get(file))
        .route("/console/moment", get(async move |Query(typed)| moment(typed, clock())))
}

async fn file(Path(name): Path<String>) -> Result<Response> {
    let found = FILES.iter().find(|(known, _)| *known == name);
    let (_, text) = found.ok_or_else(|| Code::NotFound.error("the console has no such file"))?;
    let kind = match name.rsplit('.').next() {
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    Ok(serve(kind, text))
}

fn serve(kind: &'static str, text: &'static str) -> Response {
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        // Files of two releases must never mix.
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, text).into_response()
}

#[derive(Deserialize)]
struct Typed {
    text: String,
    zone: String,
}

/// Reads a moment as the command line does, in the user's zone and by the cluster's clock.
fn moment(Typed { text, zone }: Typed, now: Timestamp) -> Result<Json<Value>> {
    let now =
        jiff::Timestamp::from_microsecond(now.0).and_then(|it| it.in_tz(&zone)).map_err(|_| {
            Code::BadRequest
                .error(format!("this node doesn't know the time zone {zone}: pick another"))
        })?;
    Ok(Json(json!({"moment": typed_moment::parse(&text, &now)?.to_string()})))
}
