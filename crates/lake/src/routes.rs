//! The lake's HTTP routes. The gateway has checked the token.

use crate::{Lake, Status};
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use tidewater_model::Result;

impl Lake {
    /// `GET /v1/lake` and `POST /v1/lake/compact`.
    pub fn routes(&self) -> Router {
        let routes = Router::new().route("/v1/lake", get(status));
        routes.route("/v1/lake/compact", post(compact)).with_state(self.clone())
    }
}

async fn status(State(lake): State<Lake>) -> Result<Json<Status>> {
    lake.status().await.map(Json)
}

async fn compact(State(lake): State<Lake>) -> Result<Json<Status>> {
    lake.compact().await?;
    lake.status().await.map(Json)
}
