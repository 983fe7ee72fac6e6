//! `POST /v1/tokens` and `POST /v1/tokens/revoke`, both for admins.

use crate::database::REVOCATION_DELAY;
use axum::Json;
use axum::extract::State;
use axum::routing::post;
use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tidewater_auth::{Authority, Life, Scope};
use tidewater_catalog::Router;
use tidewater_model::limits::CLOCK_SKEW;
use tidewater_model::{Code, Result, Timestamp, check_name};

pub fn routes(router: Router, authority: Authority) -> axum::Router {
    axum::Router::new()
        .route("/v1/tokens", post(create))
        .route("/v1/tokens/revoke", post(revoke))
        .with_state((router, authority))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct NewToken {
    db: Option<String>,
    read_only: bool,
    lake: Option<String>,
    admin: bool,
    metrics: bool,
    support: bool,
    expires: Option<String>,
}

async fn create(
    State((router, authority)): State<(Router, Authority)>,
    body: Bytes,
) -> Result<Json<Value>> {
    let NewToken { db, read_only, lake, admin, metrics, support, expires } = parse(&body)?;
    let life = expires.map_or(Ok(Life::default()), |text| text.parse())?;
    let scope = match (db, lake, [admin, metrics, support]) {
        (Some(name), None, [false, false, false]) => {
            check_name("database", &name)?;
            // A deleted database still has a past to read.
            let db = router.incarnations(&name).await?[0].db;
            Scope::Database { db, name: name.into(), read_only }
        }
        (None, Some(app), [false, false, false]) => {
            check_name("app", &app)?;
            Scope::Lake { app: app.into() }
        }
        (None, None, [true, false, false]) if !read_only => Scope::Admin,
        (None, None, [false, true, false]) => Scope::Metrics,
        (None, None, [false, false, true]) if !read_only => Scope::Support,
        _ => {
            return Err(Code::BadRequest.error(
                "give exactly one of `db`, `lake`, `support`, `metrics` and `admin`; \
                 `read_only` goes with `db`",
            ));
        }
    };
    let (token, grant) = authority.issue(scope, life.0);
    Ok(Json(json!({"token": token, "expires_at": grant.expires_at.map(|end| end.to_string())})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Revocation {
    db: String,
}

/// When it returns, every token that was issued before the call is refused, at the home and in the
/// past, and any that is issued from then on works.
async fn revoke(
    State((router, _)): State<(Router, Authority)>,
    body: Bytes,
) -> Result<Json<Value>> {
    let Revocation { db: name } = parse(&body)?;
    check_name("database", &name)?;
    // The node that issued a token may have a clock ahead of this one's.
    let before = Timestamp::now().plus(CLOCK_SKEW);
    router.revoke_tokens(&name, before).await?;
    tokio::time::sleep(REVOCATION_DELAY.max(2 * CLOCK_SKEW)).await;
    Ok(Json(json!({"db": name, "revoked_before": before.to_string()})))
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body)
        .map_err(|error| Code::BadRequest.error(format!("the body is not valid: {error}")))
}
