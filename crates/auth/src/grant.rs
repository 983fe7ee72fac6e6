//! What a verified token allows. Whatever is not listed here is forbidden.

use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_model::sql::Access;
use tidewater_model::{Code, DbId, Error, Result, Timestamp};

/// The spelling of the variants is part of the token format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Scope {
    Admin,
    /// One database and its past. The id keeps a later database of that name shut. The name lets
    /// any other be refused unseen, so a token can't be used to learn which names exist.
    Database {
        db: DbId,
        name: Arc<str>,
        read_only: bool,
    },
    /// Reading across all of one app's databases.
    Lake {
        app: Arc<str>,
    },
    /// Reading any one database and its past, restoring it, and seeing how the cluster is.
    Support,
    /// `/metrics` alone, so that a scraper needs no admin token.
    Metrics,
}

/// The caller of a request. The gateway puts one in the extensions of every request that it
/// passes to an axum router.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    pub scope: Scope,
    pub issued_at: Timestamp,
    pub expires_at: Option<Timestamp>,
}

impl Grant {
    /// Every caller of a cluster that needs no tokens.
    pub const UNCHECKED: Self =
        Self { scope: Scope::Admin, issued_at: Timestamp(0), expires_at: None };

    pub fn check_admin(&self) -> Result<()> {
        self.allow(self.scope == Scope::Admin, "--admin")
    }

    pub fn check_support(&self) -> Result<()> {
        self.allow(matches!(self.scope, Scope::Admin | Scope::Support), "--support")
    }

    pub fn check_metrics(&self) -> Result<()> {
        self.allow(matches!(self.scope, Scope::Admin | Scope::Metrics), "--metrics")
    }

    /// For a route whose handler goes on to call [`Grant::check_lake`].
    pub fn check_any_lake(&self) -> Result<()> {
        self.allow(matches!(self.scope, Scope::Admin | Scope::Lake { .. }), "--lake APP")
    }

    pub fn check_lake(&self, app: &str) -> Result<()> {
        match &self.scope {
            Scope::Admin => Ok(()),
            Scope::Lake { app: own } if **own == *app => Ok(()),
            _ => Err(self.forbidden(&format!("--lake {app}"))),
        }
    }

    /// What the caller may do under a database's name, and the id that it must have, if any.
    pub fn database_access(&self, name: &str) -> Result<(Access, Option<DbId>)> {
        match &self.scope {
            Scope::Admin => Ok((Access::ReadWrite, None)),
            Scope::Support => Ok((Access::ReadOnly, None)),
            Scope::Database { db, name: own, read_only } if **own == *name => {
                Ok((if *read_only { Access::ReadOnly } else { Access::ReadWrite }, Some(*db)))
            }
            _ => Err(self.forbidden(&format!("--db {name}"))),
        }
    }

    /// The error for a caller who needs the token that `tidewater token create OPTIONS` makes.
    pub fn forbidden(&self, options: &str) -> Error {
        let has = match &self.scope {
            Scope::Admin => "the cluster".into(),
            Scope::Database { name, .. } => format!("database {name}"),
            Scope::Lake { app } => format!("the lake of app {app}"),
            Scope::Support => "support".into(),
            Scope::Metrics => "metrics".into(),
        };
        Code::Forbidden.error(format!(
            "this token is for {has}, and doesn't cover this request: \
             make one that does with `tidewater token create {options}`"
        ))
    }

    fn allow(&self, allowed: bool, options: &str) -> Result<()> {
        if allowed { Ok(()) } else { Err(self.forbidden(options)) }
    }
}
