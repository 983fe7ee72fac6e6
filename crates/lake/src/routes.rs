//! The lake's HTTP routes. The gateway has checked the token.

use crate::{Lake, Status};
use axum::body::Bytes;
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use tidewater_model::{Code, Result};

impl Lake {
    /// `GET /v1/lake`, and `POST /v1/lake/compact` and `/v1/lake/reshard`.
    pub fn routes(&self) -> Router {
        let routes =
            Router::new().route("/v1/lake", get(status)).route("/v1/lake/reshard", post(reshard));
        routes.route("/v1/lake/compact", post(compact)).with_state(self.clone())
    }
}

async fn status(State(lake): State<Lake>) -> Result<Json<Status>> {
    lake.confirmed_head().await?;
    lake.status().await.map(Json)
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Resharding {
    shards: u32,
}

async fn reshard(State(lake): State<Lake>, body: Bytes) -> Result<Json<Status>> {
    let Json(Resharding { shards }) = Json::from_bytes(&body).map_err(|_| {
        Code::BadRequest.error(r#"give just the new number of shards, such as {"shards": 16}"#)
    })?;
    lake.reshard(shards).await?;
    lake.status().await.map(Json)
}

async fn compact(State(lake): State<Lake>) -> Result<Json<Status>> {
    lake.compact().await?;
    lake.status().await.map(Json)
}
