//! `POST /v1/lake/query`.
//!
//! A reply is held back until it is whole or large, so that nearly every error gets its status. A
//! later error breaks the connection: a reply that ends cleanly is never short of rows.

mod formats;

use crate::Engine;
use crate::sql::AppAt;
use axum::body::{Body, Bytes};
use axum::extract::rejection::BytesRejection;
use axum::extract::{Extension, State};
use axum::response::{IntoResponse, Response};
use formats::{Encoder, Format};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tidewater_auth::Grant;
use tidewater_model::{Code, Moment, Result};

const HELD_BACK_BYTES: usize = 4 << 20;

impl Engine {
    /// Requests must carry a [`Grant`] in their extensions.
    pub fn routes(&self) -> axum::Router {
        axum::Router::new()
            .route("/v1/lake/query", axum::routing::post(query))
            .with_state(self.clone())
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    app: String,
    sql: String,
    #[serde(default)]
    at: serde_json::Value,
    #[serde(default)]
    format: Format,
    /// For browsers, which can't tell a broken reply from a broken network.
    #[serde(default)]
    late_error: bool,
    #[serde(default)]
    without_erased: bool,
}

impl Request {
    fn moment(&self) -> Result<Option<Moment>> {
        match &self.at {
            serde_json::Value::Null => Ok(None),
            serde_json::Value::String(text) => text.parse().map(Some),
            other => other.to_string().parse().map(Some),
        }
    }
}

async fn query(
    State(engine): State<Engine>,
    Extension(grant): Extension<Grant>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response> {
    let body = body.map_err(|error| Code::TooLarge.error(error.body_text()))?;
    let request: Request = serde_json::from_slice(&body).map_err(|error| {
        Code::BadRequest.error(format!(r#"send {{"app", "sql", "at"?, "format"?}}: {error}"#))
    })?;
    grant.check_lake(&request.app)?;
    let app = AppAt::resolve(engine.reader(), &request.app, request.moment()?).await?;
    let app = app.without_erased(request.without_erased || grant.is_without_erased());
    let view = app.view;
    let answer = engine.query_in(app, &request.sql).await?;
    let snapshot = answer.snapshot.map(|id| [("tidewater-snapshot", id.to_string())]);
    let headers = [("content-type", request.format.content_type())];
    let stale = if request.at.is_null() {
        engine.reader().lake.stale_regions_in(&view)
    } else {
        Vec::new()
    };
    let warning = (!stale.is_empty()).then(|| [("tidewater-stale-regions", stale.join(", "))]);

    let encoder = Encoder::new(request.format, answer.snapshot, &stale, &answer.schema)?;
    let mut chunks = Box::pin(encoded(engine, answer, encoder));
    let mut first = Vec::new();
    while first.len() < HELD_BACK_BYTES {
        match chunks.try_next().await? {
            Some(chunk) => first.extend(chunk),
            None => return Ok((headers, snapshot, warning, first).into_response()),
        }
    }
    let says_why = request.late_error && matches!(request.format, Format::Json);
    let chunks = chunks.map(move |chunk| match chunk {
        Err(error) if says_why => Ok(format!(r#"],"error":{}}}"#, error.to_json()).into()),
        chunk => chunk,
    });
    Ok((headers, snapshot, warning, Body::from_stream(stream::iter([Ok(first)]).chain(chunks)))
        .into_response())
}

/// Encoding is as much work as many a query, so it runs on the same threads.
fn encoded(
    engine: Engine,
    answer: crate::Answer,
    encoder: Encoder,
) -> impl Stream<Item = Result<Vec<u8>>> {
    stream::try_unfold(Some((answer, encoder)), move |state| {
        let engine = engine.clone();
        async move {
            let Some((mut answer, mut encoder)) = state else { return Ok(None) };
            let step = async move {
                Ok(match answer.try_next().await? {
                    Some(batch) => {
                        answer.scanned.check(Default::default()).await?;
                        (encoder.encode(&batch)?, Some((answer, encoder)))
                    }
                    None => (encoder.finish()?, None),
                })
            };
            engine.on_own_threads(step).await.map(Some)
        }
    })
}
