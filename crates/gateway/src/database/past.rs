//! Sends a read of the past to a lake node.

use futures::FutureExt;
use futures::future::{OptionFuture, maybe_done};
use quick_cache::sync::Cache;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_catalog::{Incarnation, Router, no_such_database};
use tidewater_model::config::Role;
use tidewater_model::sql::{PastRequest, SqlReply, SqlRequest};
use tidewater_model::{Code, DbId, Moment, Result, Timestamp};
use tidewater_net::{Net, Service};

/// How long this node goes on believing that a token isn't revoked. Revoking waits this long.
pub const REVOCATION_DELAY: Duration = Duration::from_secs(2);
const DIAL_TIME: Duration = Duration::from_secs(10);
const CACHED_NAMES: usize = 10_000;

pub struct Past {
    router: Router,
    /// Each name's databases, and when the catalog was asked.
    names: Cache<String, (Instant, Arc<[Incarnation]>)>,
}

impl Past {
    pub fn new(router: Router) -> Self {
        tokio::spawn(stay_connected(router.net().clone()));
        Self { router, names: Cache::new(CACHED_NAMES) }
    }

    /// With `only`, no other database that has had the name is read.
    pub async fn run(
        &self,
        name: &str,
        moment: Moment,
        only: Option<DbId>,
        earliest: Option<Timestamp>,
        request: SqlRequest,
    ) -> Result<SqlReply> {
        let call =
            PastRequest { name: name.into(), candidates: Vec::new(), moment, earliest, request };
        let ask = |candidates| self.ask_lake(PastRequest { candidates, ..call.clone() });
        let cached = self.names.get(name);
        // A record is the newest database's, which an old list may lack.
        let needs_newest = matches!(moment, Moment::Record { db: None, .. }) && only.is_none();
        let is_trusted = cached.as_ref().filter(|_| !needs_newest).is_some_and(|(asked, _)| {
            call.request.token_issued_at.is_none() || asked.elapsed() < REVOCATION_DELAY
        });
        let guess = match (cached, only) {
            (Some((_, known)), _) => candidates(&known, only, &call).ok(),
            (None, Some(db)) => Some(vec![db]),
            (None, None) => {
                self.router.find_nearby(name).await.ok().flatten().map(|it| vec![it.db])
            }
        };
        // The catalog may be far away, so the lake is asked about the likeliest list meanwhile.
        let mut early = pin!(maybe_done(OptionFuture::from(guess.clone().map(ask))));
        // The oldest database that had the name at the moment is meant, so rows from an old list are
        // still right. Only an error can be due to a database that the list lacks.
        if is_trusted {
            early.as_mut().await;
            let outcome = early.as_mut().output_mut().and_then(Option::as_mut);
            if outcome.is_some_and(|outcome| outcome.is_ok() || only.is_some()) {
                return early.take_output().flatten().expect("it has an outcome");
            }
        }
        let fresh = tokio::select! {
            never = early.as_mut().then(|()| std::future::pending()) => never,
            fresh = self.look_up(only, &call) => fresh?,
        };
        if Some(&fresh) != guess.as_ref() {
            return ask(fresh).await;
        }
        early.as_mut().await;
        early.take_output().flatten().expect("there was a guess")
    }

    /// Without the catalog, the lake node finds a name's databases itself, and a database's home says
    /// which of its tokens are revoked.
    async fn look_up(&self, only: Option<DbId>, call: &PastRequest) -> Result<Vec<DbId>> {
        let (name, asked) = (&call.name, Instant::now());
        let known: Arc<[_]> = match self.router.incarnations_promptly(name).await {
            Err(error) if error.code == Code::Unavailable => {
                let Some(db) = only else { return Ok(Vec::new()) };
                if let Ok(terms) = self.router.token_terms_at_home(name).await
                    && terms.db == db
                {
                    return candidates(
                        &[Incarnation { db, tokens_revoked_before: terms.cut_off }],
                        only,
                        call,
                    );
                }
                self.router.incarnations(name).await?.into()
            }
            known => known?.into(),
        };
        self.names.insert(name.clone(), (asked, known.clone()));
        candidates(&known, only, call)
    }

    async fn ask_lake(&self, call: PastRequest) -> Result<SqlReply> {
        self.router.call_lake(&call.name, Service::Past, &call).await
    }
}

/// A new connection would cost a first read three more round trips.
async fn stay_connected(net: Net) {
    loop {
        net.config().with_role(Role::Lake).for_each(|node| net.dial(node.id, Service::Past));
        tokio::time::sleep(DIAL_TIME).await;
    }
}

fn candidates(known: &[Incarnation], only: Option<DbId>, call: &PastRequest) -> Result<Vec<DbId>> {
    let allowed: Vec<_> = known.iter().filter(|one| only.is_none_or(|db| db == one.db)).collect();
    let issued_at = call.request.token_issued_at;
    if allowed.iter().any(|one| issued_at.is_some_and(|time| time < one.tokens_revoked_before)) {
        return Err(Code::Unauthorized
            .error("this token was revoked: make a new one with `tidewater token create`"));
    }
    if allowed.is_empty() {
        return Err(no_such_database(&call.name));
    }
    Ok(allowed.iter().map(|one| one.db).collect())
}
