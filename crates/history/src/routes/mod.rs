//! The routes under `/v1/history/`, which need a support token, or to fork or import an admin's.
//! An app's managing token may export.
//!
//! A moment is a snapshot id, an RFC 3339 time, a record such as `r118`, or `now`, which waits a second
//! or two for every write that has been acknowledged.
//! One that is left out means `now` for a copy. Otherwise it means the newest snapshot, and never waits.
//! A reply names each state of the database that it is about as
//! `{"moment", "epoch", "lsn", "time", "snapshot", "schema_version"}`. `moment` names its last
//! record, and `time` is that record's. So is `snapshot`, unless a snapshot was asked for.
//! Values are JSON numbers, strings and nulls, `{"base64"}` for a blob, and `{"real": "inf"}` or
//! `{"real": "-inf"}`.
//!
//! | Route | Described in |
//! | --- | --- |
//! | `GET /v1/history/DB/timeline` | [`timeline`] |
//! | `GET /v1/history/DB/diff` | [`diff`] |
//! | `GET /v1/history/DB/row` | [`row`] |
//! | `GET /v1/history/DB/export` | [`export`] |
//! | `POST /v1/history/DB/restore` | [`restore`] |
//! | `POST /v1/history/DB/fork`, and `/v1/history/DB/import` | [`load`] |
//! | `POST /v1/lake/write-off` | [`write_off`] |

mod comparison;
pub mod diff;
mod effects;
pub mod export;
mod former_names;
mod holdings;
pub(crate) mod json;
mod lineage;
pub mod load;
mod pairing;
mod rebuilds;
mod recast;
mod renumbered;
pub mod restore;
pub mod row;
mod rules;
mod steps;
pub mod timeline;
mod trees;
mod whole_fork;
pub mod write_off;

pub(crate) use load::Imports;
pub(crate) use restore::control::Restores;

use crate::History;
use axum::routing::{delete, get, post};
use serde::{Deserialize, Deserializer};
use std::time::{Duration, Instant};
use tidewater_lake::{Database, Lake};
use tidewater_model::sql::{Command, Condition, Output, SqlReply, Statement, Step};
use tidewater_model::{AppId, Code, DbId, Error, Lsn, Moment, Result, SnapshotId};

/// How long to wait for the lake to have a write, and how often to look.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(30), Duration::from_millis(100));
const USUAL_LAG: Duration = Duration::from_secs(1);

impl History {
    pub fn routes(&self) -> axum::Router {
        axum::Router::new()
            .route("/v1/history/{db}/timeline", get(timeline::get))
            .route("/v1/history/{db}/diff", get(diff::get))
            .route("/v1/history/{db}/row", get(row::get))
            .route("/v1/history/{db}/export", get(export::get))
            .route("/v1/history/{db}/restore", post(restore::post))
            .route("/v1/history/{db}/restore/{id}", delete(restore::control::cancel))
            .route("/v1/history/{db}/verify", post(crate::verify::post))
            .route("/v1/history/{db}/fork", post(load::fork))
            .route("/v1/history/{db}/import", post(load::begin))
            .route(
                "/v1/history/{db}/import/{id}",
                post(load::add).put(load::finish).delete(load::abandon),
            )
            .route("/v1/apps/{app}/changes", get(crate::feed::app::get))
            .route("/v1/lake/write-off", get(write_off::get).post(write_off::post))
            .route("/v1/databases/{db}/erase", post(crate::erase::post))
            .route("/v1/lake/reseed", post(crate::reseed::post))
            .with_state(self.clone())
    }

    /// Whichever database had the name at the moment.
    async fn named(&self, name: &str, at: Option<At>) -> Result<Database> {
        self.named_in(name, None, at).await
    }

    /// The same, as if there were no databases but those of `only_app`.
    async fn named_in(
        &self,
        name: &str,
        only_app: Option<AppId>,
        at: Option<At>,
    ) -> Result<Database> {
        let moment = match at {
            None => None,
            Some(At::Moment(moment)) => Some(moment),
            Some(At::Now) => {
                let home = self.0.control.describe_in(name, only_app).await?;
                return at_least(&self.0.lake, home.id, home.lsn).await;
            }
        };
        let candidates = match only_app {
            Some(app) => self.0.control.namesakes_in(name, app).await?,
            None => self.candidates(name, moment).await?,
        };
        tokio::select! {
            found = self.find(name, &candidates, moment) => found,
            Some(never) = self.lacks_record(name, only_app, moment) => Err(never),
        }
    }

    /// For a record that the lake keeps its reader waiting for, and that the home has not written.
    async fn lacks_record(
        &self,
        name: &str,
        only_app: Option<AppId>,
        moment: Option<Moment>,
    ) -> Option<Error> {
        let Some(Moment::Record { lsn, db }) = moment else { return None };
        tokio::time::sleep(USUAL_LAG).await;
        let home = self.0.control.describe_in(name, only_app).await.ok()?;
        (db.is_none_or(|db| db == home.id) && home.lsn < lsn).then(|| {
            Code::NotFound.error(format!("{name} has no record {lsn}: its last is r{}", home.lsn))
        })
    }

    /// The same database at a later moment, whichever has its name by then. A moment after its
    /// deletion gives its last state, and one before `state` gives that.
    async fn later(&self, state: &Database, at: Option<At>) -> Result<Database> {
        let (lake, db) = (&self.0.lake, state.db);
        let later = match at {
            None => lake.database(db, None).await?,
            Some(At::Moment(Moment::Record { db: Some(other), .. })) if other != db => {
                return Err(Code::BadRequest.error("those moments are of two different databases"));
            }
            Some(At::Moment(moment)) => lake.database(db, Some(moment)).await?,
            Some(At::Now) => match self.0.control.describe(&state.name).await {
                Ok(home) if home.id == db => Some(at_least(lake, db, home.lsn).await?),
                Err(error) if error.code != Code::NotFound => return Err(error),
                _ => lake.database(db, Some(Moment::Time(lake.now()))).await?,
            },
        };
        match later.filter(|later| later.position().lsn > state.position().lsn) {
            Some(deleted) if deleted.is_deleted() => before_deletion(lake, &deleted).await,
            later => Ok(later.unwrap_or_else(|| state.clone())),
        }
    }
}

async fn before_deletion(lake: &Lake, deleted: &Database) -> Result<Database> {
    let last = Moment::Record { lsn: Lsn(deleted.position().lsn.0 - 1), db: None };
    let last = lake.database(deleted.db, Some(last)).await?;
    last.ok_or_else(|| Code::NotFound.error(format!("{} was never whole", deleted.name)))
}

/// The newest state in the lake, once that has reached an LSN. If the database has been deleted by
/// then, it is the last state that had its rows.
pub(crate) async fn at_least(lake: &Lake, db: DbId, lsn: Lsn) -> Result<Database> {
    let deadline = Instant::now() + PATIENCE.0;
    while Instant::now() < deadline {
        match lake.database(db, None).await? {
            Some(deleted) if deleted.is_deleted() => return before_deletion(lake, &deleted).await,
            Some(database) if database.position().lsn >= lsn => return Ok(database),
            _ => tokio::time::sleep(PATIENCE.1).await,
        }
    }
    Err(Code::NotYet.error("the lake doesn't have the database's last writes yet: try again"))
}

/// A moment in a query string or a body.
#[derive(Clone, Copy)]
enum At {
    Moment(Moment),
    Now,
}

impl<'de> Deserialize<'de> for At {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "a snapshot id, a record or an RFC 3339 time")]
        enum Spelling {
            Snapshot(SnapshotId),
            Text(String),
        }
        match Spelling::deserialize(deserializer)? {
            Spelling::Snapshot(id) => Ok(Self::Moment(Moment::Snapshot(id))),
            Spelling::Text(text) if text == "now" => Ok(Self::Now),
            Spelling::Text(text) => {
                text.parse().map(Self::Moment).map_err(serde::de::Error::custom)
            }
        }
    }
}

/// Runs each statement only if the one before it worked.
fn chain(statements: impl IntoIterator<Item = Statement>) -> Vec<Command> {
    let step = |(place, statement): (u32, _)| Step {
        condition: place.checked_sub(1).map(Condition::Ok),
        statement,
    };
    vec![Command::Batch((0..).zip(statements).map(step).collect())]
}

/// The first failure in the reply to a [`chain`].
fn check(reply: &SqlReply) -> Result<()> {
    let failure = reply.results.iter().find_map(|result| match result {
        Ok(Output::Batch(steps)) => steps.iter().flatten().find_map(|step| step.as_ref().err()),
        other => other.as_ref().err(),
    });
    failure.map_or(Ok(()), |failure| Err(failure.clone().into()))
}

fn bare(sql: &str) -> Statement {
    Statement::new(sql, Vec::new())
}

/// Whether a call that is safe to repeat is worth repeating.
fn may_pass(error: &Error) -> bool {
    error.code.is_transient() || error.code == Code::OutcomeUnknown
}
