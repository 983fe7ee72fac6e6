//! `POST /v1/tokens`, for admins and apps, and `POST /v1/tokens/revoke`, for admins and apps that manage.

use crate::Revocations;
use crate::database::REVOCATION_DELAY;
use axum::extract::State;
use axum::routing::post;
use axum::{Extension, Json};
use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tidewater_auth::{Grant, Life, Revocation, Scope};
use tidewater_catalog::{Router, Sql, Timeouts};
use tidewater_model::home::TokenTerms;
use tidewater_model::limits::CLOCK_SKEW;
use tidewater_model::{AppId, Code, Error, NodeId, Result, Timestamp, check_name};

pub fn routes(router: Router, revocations: Revocations) -> axum::Router {
    axum::Router::new()
        .route("/v1/tokens", post(create))
        .route("/v1/tokens/revoke", post(revoke))
        .with_state((router, revocations))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct NewToken {
    db: Option<String>,
    read_only: bool,
    history: bool,
    sync: bool,
    user: Option<String>,
    app: Option<String>,
    manage: bool,
    lake: Option<String>,
    without_erased: bool,
    admin: bool,
    metrics: bool,
    support: bool,
    name: Option<String>,
    expires: Option<String>,
}

async fn create(
    State((router, revocations)): State<(Router, Revocations)>,
    Extension(caller): Extension<Grant>,
    body: Bytes,
) -> Result<Json<Value>> {
    let wanted: NewToken = parse(&body)?;
    let life = wanted.expires.as_ref().map_or(Ok(Life::default()), |text| text.parse())?;
    wanted.name.as_deref().map_or(Ok(()), Grant::check_name)?;
    let (scope, now) = wanted.scope_and_date(&router, &revocations, &caller).await?;
    caller.check_may_make(&scope)?;
    let (authority, name) = (revocations.authority(), wanted.name.as_deref());
    let (token, grant) = authority.issue_at(now, &caller, name, scope, life.0);
    Ok(Json(grant.describe(&token)))
}

impl NewToken {
    async fn scope_and_date(
        &self,
        router: &Router,
        revocations: &Revocations,
        caller: &Grant,
    ) -> Result<(Scope, Timestamp)> {
        let Self { read_only, history, without_erased, manage, .. } = *self;
        if self.db.is_none() {
            caller.check_admin()?;
        }
        if without_erased && self.lake.is_none() {
            return Err(Code::BadRequest.error("`without_erased` goes with `lake`"));
        }
        if manage && self.app.is_none() {
            return Err(Code::BadRequest.error("`manage` goes with `app`"));
        }
        if self.sync != self.user.is_some() || (self.sync && (self.db.is_none() || history)) {
            return Err(Code::BadRequest
                .error("`sync` and `user` go together, with `db` and without `history`"));
        }
        self.user.as_deref().map_or(Ok(()), Grant::check_user)?;
        let is_plain = !read_only && !history;
        let scope =
            match ((&self.db, &self.app, &self.lake), [self.admin, self.metrics, self.support]) {
                ((Some(name), None, None), [false, false, false]) => {
                    let TokenTerms { db, app, cut_off, now } = router.token_terms(name).await?;
                    if caller.only_app().is_some_and(|own| app != Some(own)) {
                        return Err(caller.forbidden("--admin"));
                    }
                    revocations.learn_last(db, cut_off).await;
                    let name = name.as_str().into();
                    let scope = match self.user.as_deref() {
                        Some(user) => Scope::Sync { db, name, user: user.into(), read_only },
                        None => Scope::Database { db, name, read_only, history },
                    };
                    return Ok((scope, now));
                }
                ((None, Some(name), None), [false, false, false]) if is_plain => Scope::App {
                    app: app_named(router, name).await?,
                    name: name.as_str().into(),
                    manage,
                },
                ((None, None, Some(app)), [false, false, false]) if !history => {
                    check_name("app", app)?;
                    Scope::Lake { app: app.as_str().into(), without_erased }
                }
                ((None, None, None), [true, false, false]) if is_plain => Scope::Admin,
                ((None, None, None), [false, true, false]) if !history => Scope::Metrics,
                ((None, None, None), [false, false, true]) if is_plain => Scope::Support,
                _ => {
                    return Err(Code::BadRequest.error(
                    "give exactly one of `db`, `app`, `lake`, `support`, `metrics` and `admin`; \
                     `read_only` and `history` go with `db`",
                ));
                }
            };
        Ok((scope, revocations.authority().now()))
    }
}

async fn app_named(router: &Router, name: &str) -> Result<AppId> {
    check_name("app", name)?;
    let sql = Sql::new("SELECT id FROM apps WHERE name = ?").bind(name);
    router.catalog().read(sql, |row| row.get()).await?.pop().ok_or_else(|| {
        Code::NotFound.error(format!("there is no app called {name}: publish its first version"))
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Revoke {
    db: Option<String>,
    id: Option<String>,
    #[serde(default)]
    keep_made: bool,
}

async fn revoke(
    State((router, revocations)): State<(Router, Revocations)>,
    Extension(caller): Extension<Grant>,
    body: Bytes,
) -> Result<Json<Value>> {
    match parse(&body)? {
        Revoke { db: Some(name), id: None, keep_made: false } => {
            caller.check_admin()?;
            revoke_all(&router, &revocations, &name).await
        }
        Revoke { db: None, id: Some(id), keep_made } => {
            let id = id.parse()?;
            caller.check_may_revoke(id)?;
            if !keep_made && caller.makers().contains(&id) {
                return Err(Code::Conflict.error(
                    "that would also void your own token, which was made through that one: add \
                     --keep-made to spare all that it made, or else revoke it with a token from \
                     `tidewater token create --admin --keys FOLDER`",
                ));
            }
            let is_by_app = caller.only_app().is_some();
            if is_by_app {
                revocations.check_room_for_apps()?;
            }
            // What an app made makes no others, so its revocation can be dropped once it has expired.
            let revocation =
                if keep_made || is_by_app { Revocation::Alone(id) } else { Revocation::Token(id) };
            let revoked = revoke_everywhere(&router, &revocations, revocation).await;
            revoked.map(|()| json!({"id": id, "revoked": true}))
        }
        _ => {
            Err(Code::BadRequest
                .error("give exactly one of `db` and `id`; `keep_made` goes with `id`"))
        }
    }
    .map(Json)
}

/// When it returns, every token that was issued before the call is refused, at the home and in the
/// past, and any that is issued from then on works. The home and the catalog see to that even for a
/// node that is cut off. The nodes' copies are for when those two are put back.
async fn revoke_all(router: &Router, revocations: &Revocations, name: &str) -> Result<Value> {
    let known = router.incarnations(name).await?;
    let catalog = router.catalog();
    let (at_home, now, was_updated) =
        futures::join!(router.token_terms_at_home(name), catalog.now(), was_updated(router));
    // Tokens of 0.3.1 go by their dates, and the catalog's last leader may have had a fast clock.
    let (dated, was_updated) = (now?.plus(CLOCK_SKEW), was_updated?);
    // The catalog's cut-off is the highest, unless it has been put back.
    let heard = known.iter().map(|one| revocations.authority().last_revocation(one.db));
    let lasts = heard.chain(at_home.map(|terms| terms.cut_off));
    let least = lasts.map(|last| Timestamp(last.0 + 1)).fold(dated, Ord::max);
    let raised = router.raise_cut_off(name, least).await;
    let before = *raised.as_ref().unwrap_or(&least);
    let mut due = Vec::from_iter(known.iter().map(|one| Revocation::Database(one.db, before)));
    if was_updated {
        due.extend(known.iter().map(|one| Revocation::Earlier(one.db)));
    }
    let spread = due.into_iter().map(|it| revocations.revoke(it));
    let spread = futures::future::try_join_all(spread.collect::<Vec<_>>());
    let at_home = async {
        raised?;
        router.raise_cut_off_at_home(name, before).await.map_err(|error| {
            Code::OutcomeUnknown
                .error(format!("the home may still take the tokens, so revoke again: {error}"))
        })?;
        tokio::time::sleep(REVOCATION_DELAY).await;
        Ok(json!({"db": name, "revoked_before": before.to_string()}))
    };
    let (spread, reply) = futures::join!(spread, at_home);
    spread?;
    // The nodes have their copies by now, so no error may say that nothing was applied.
    reply.map_err(|error: Error| match error.code {
        Code::OutcomeUnknown => error,
        _ => Code::OutcomeUnknown
            .error(format!("some nodes may still take the tokens, so revoke again: {error}")),
    })
}

/// Whether the cluster has run 0.3.1 or earlier.
async fn was_updated(router: &Router) -> Result<bool> {
    let sql = Sql::new("SELECT 1 FROM updates LIMIT 1");
    Ok(!router.catalog().read(sql, |_| ()).await?.is_empty())
}

/// It needs neither the catalog nor the store, so it works during any outage. A node that is stopped
/// counts as one that missed it, since it may start again among others that missed it too.
async fn revoke_everywhere(
    router: &Router,
    revocations: &Revocations,
    revocation: Revocation,
) -> Result<()> {
    let mut missed = revocations.revoke(revocation).await?;
    if !missed.is_empty() {
        let sql = Sql::new("SELECT id FROM nodes WHERE state = 'dead'");
        let dead = router.catalog().within(Timeouts::STATUS).read(sql, |row| row.get()).await;
        let dead: Vec<NodeId> = dead.unwrap_or_default();
        missed.retain(|node| !dead.contains(&node.id));
    }
    if missed.is_empty() {
        return Ok(());
    }
    let names: Vec<_> = missed.iter().map(|node| &*node.name).collect();
    Err(Code::OutcomeUnknown.error(format!(
        "every node refuses the token except {}, which may take it until they hear: revoke it \
         again once they answer, or declare them dead if they are gone",
        names.join(", ")
    )))
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body)
        .map_err(|error| Code::BadRequest.error(format!("the body is not valid: {error}")))
}
