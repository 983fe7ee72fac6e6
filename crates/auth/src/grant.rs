//! What a verified token allows. Whatever is not listed here is forbidden.

use crate::TokenId;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_model::sql::Access;
use tidewater_model::{AppId, Code, DbId, Error, Result, Timestamp};

const NAME_CHARACTERS: usize = 128;
/// An admin's token names at most this many makers, so that every token stays short.
const ADMIN_MAKERS: usize = 8;

/// The spelling of the variants is part of the token format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Scope {
    Admin,
    /// One database. The id keeps a later database of that name shut. The name lets
    /// any other be refused unseen, so a token can't be used to learn which names exist.
    Database {
        db: DbId,
        name: Arc<str>,
        read_only: bool,
        /// Opens all of its past, and not only what it has held since the token was issued.
        #[serde(default)]
        history: bool,
    },
    /// Syncing one user's rows of one database, and nothing else.
    Sync {
        db: DbId,
        name: Arc<str>,
        user: Arc<str>,
        read_only: bool,
    },
    /// One app's databases and their past, creating them, and making their tokens.
    App {
        app: AppId,
        name: Arc<str>,
        /// Also listing, describing, capping, moving, exporting and deleting them, and revoking the
        /// tokens that the app's tokens made.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        manage: bool,
    },
    /// Reading across all of one app's databases.
    Lake {
        app: Arc<str>,
        /// Its queries of earlier moments leave erased databases out, and aren't refused.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        without_erased: bool,
    },
    /// Reading any one database and its past, restoring it, and seeing how the cluster is.
    Support,
    /// `/metrics` alone, so that a scraper needs no admin token.
    Metrics,
}

impl Scope {
    /// The database of a token that is for just one.
    pub fn database(&self) -> Option<DbId> {
        if let Self::Database { db, .. } | Self::Sync { db, .. } = self { Some(*db) } else { None }
    }
}

/// As the options of `tidewater token create` that make it, without their dashes.
impl std::fmt::Display for Scope {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Admin => f.write_str("admin"),
            Self::Database { name, read_only, history, .. } => {
                let read_only = if *read_only { " read-only" } else { "" };
                write!(f, "db {name}{read_only}{}", if *history { " history" } else { "" })
            }
            Self::Sync { name, user, read_only, .. } => {
                write!(
                    f,
                    "db {name} sync user {user}{}",
                    if *read_only { " read-only" } else { "" }
                )
            }
            Self::App { name, manage: false, .. } => write!(f, "app {name}"),
            Self::App { name, .. } => write!(f, "app {name} manage"),
            Self::Lake { app, without_erased: false } => write!(f, "lake {app}"),
            Self::Lake { app, .. } => write!(f, "lake {app} without-erased"),
            Self::Support => f.write_str("support"),
            Self::Metrics => f.write_str("metrics"),
        }
    }
}

/// The caller of a request. The gateway puts one in the extensions of every request that it
/// passes to an axum router.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// `None` on a cluster that needs no tokens.
    pub id: Option<TokenId>,
    /// The tokens through which this one was made, oldest first. Revoking any revokes this.
    pub makers: Option<Arc<[TokenId]>>,
    pub name: Option<Arc<str>>,
    pub scope: Scope,
    pub issued_at: Timestamp,
    /// For a database's token, the last revocation of that database before it was made.
    pub follows: Option<Timestamp>,
    pub expires_at: Option<Timestamp>,
}

/// Marks a request whose token may have been revoked for longer than a lease, without this node's knowledge.
#[derive(Clone, Copy)]
pub struct MayBeRevoked;

impl Grant {
    /// Every caller of a cluster that needs no tokens.
    pub const UNCHECKED: Self = Self {
        id: None,
        makers: None,
        name: None,
        scope: Scope::Admin,
        issued_at: Timestamp(0),
        follows: None,
        expires_at: None,
    };

    /// A token that was given no name goes by its scope.
    pub fn name(&self) -> String {
        self.name.as_deref().map_or_else(|| self.scope.to_string(), String::from)
    }

    /// What whoever made the token is told.
    pub fn describe(&self, token: &str) -> serde_json::Value {
        let (scope, end) = (self.scope.to_string(), self.expires_at.map(|end| end.to_string()));
        serde_json::json!({
            "token": token, "id": self.id, "name": self.name(), "scope": scope, "expires_at": end,
        })
    }

    /// A revocation of its database voids it, if that is later than this.
    pub fn revocable_after(&self) -> Timestamp {
        self.follows.unwrap_or(self.issued_at)
    }

    pub fn makers(&self) -> &[TokenId] {
        self.makers.as_deref().unwrap_or_default()
    }

    /// Refuses to lengthen a chain of admins' tokens that is at its limit.
    pub fn check_may_make(&self, scope: &Scope) -> Result<()> {
        if *scope != Scope::Admin || self.makers().len() < ADMIN_MAKERS {
            return Ok(());
        }
        Err(Code::Forbidden.error(format!(
            "this token was made through {ADMIN_MAKERS} others, so it can't make an admin's: use \
             an earlier one, or `tidewater token create --admin --keys FOLDER`"
        )))
    }

    pub fn check_name(name: &str) -> Result<()> {
        Self::check_line("name", name)
    }

    pub fn check_user(user: &str) -> Result<()> {
        Self::check_line("user", user)
    }

    fn check_line(what: &str, name: &str) -> Result<()> {
        let is_sized = !name.trim().is_empty() && name.chars().count() <= NAME_CHARACTERS;
        if is_sized && !name.contains(char::is_control) {
            return Ok(());
        }
        Err(Code::BadRequest.error(format!(
            "a token's {what} must be one line of 1 to {NAME_CHARACTERS} characters"
        )))
    }

    /// For a route whose handler goes on to call [`Grant::check_app`].
    pub fn check_any_app(&self) -> Result<()> {
        self.allow(matches!(self.scope, Scope::Admin | Scope::App { .. }), "--app APP")
    }

    /// For a route whose handler goes on to keep to [`Grant::only_app`].
    pub fn check_any_manager(&self) -> Result<()> {
        let manages = matches!(self.scope, Scope::Admin | Scope::App { manage: true, .. });
        self.allow(manages, "--app APP --manage")
    }

    pub fn check_may_revoke(&self, id: TokenId) -> Result<()> {
        self.check_any_manager()?;
        if self.only_app().is_none_or(|app| id.is_made_by(app)) {
            return Ok(());
        }
        Err(Code::Forbidden.error(
            "no token of this app made that one, or it was made by Tidewater 0.3.1 or earlier: \
             revoke it with an admin's token",
        ))
    }

    /// Whether the caller may create a database with this app, or with none.
    pub fn check_app(&self, app: Option<&str>) -> Result<()> {
        match (&self.scope, app) {
            (Scope::Admin, _) => Ok(()),
            (Scope::App { name, .. }, Some(app)) if **name == *app => Ok(()),
            (_, Some(app)) => Err(self.forbidden(&format!("--app {app}"))),
            (_, None) => Err(self.forbidden("--admin")),
        }
    }

    /// The app that a database must have for the caller to open it, if there is such a limit.
    pub fn only_app(&self) -> Option<AppId> {
        if let Scope::App { app, .. } = self.scope { Some(app) } else { None }
    }

    /// The start of the past that the caller may read, if it is not all of it.
    pub fn earliest(&self) -> Option<Timestamp> {
        matches!(self.scope, Scope::Database { history: false, .. }).then_some(self.issued_at)
    }

    pub fn is_without_erased(&self) -> bool {
        matches!(self.scope, Scope::Lake { without_erased: true, .. })
    }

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
            Scope::Lake { app: own, .. } if **own == *app => Ok(()),
            _ => Err(self.forbidden(&format!("--lake {app}"))),
        }
    }

    /// What the caller may do under a database's name, and the id that it must have, if any.
    /// Whoever finds the database must also check [`Grant::only_app`].
    pub fn database_access(&self, name: &str) -> Result<(Access, Option<DbId>)> {
        match &self.scope {
            Scope::Admin | Scope::App { .. } => Ok((Access::ReadWrite, None)),
            Scope::Support => Ok((Access::ReadOnly, None)),
            Scope::Database { db, name: own, read_only, .. } if **own == *name => {
                Ok((if *read_only { Access::ReadOnly } else { Access::ReadWrite }, Some(*db)))
            }
            _ => Err(self.forbidden(&format!("--db {name}"))),
        }
    }

    /// What the calls of sync may do for the caller, and the user whose rows they must keep to, if any.
    pub fn for_sync(mut self) -> (Self, Option<Arc<str>>) {
        let Scope::Sync { db, name, user, read_only } = self.scope else { return (self, None) };
        self.scope = Scope::Database { db, name, read_only, history: false };
        (self, Some(user))
    }

    /// The error for a caller who needs the token that `tidewater token create OPTIONS` makes.
    pub fn forbidden(&self, options: &str) -> Error {
        let has = match &self.scope {
            Scope::Admin => "the cluster".into(),
            Scope::Database { name, .. } => format!("database {name}"),
            Scope::Sync { name, .. } => format!("syncing one user's rows of database {name}"),
            Scope::App { name, .. } => format!("the databases of app {name}"),
            Scope::Lake { app, .. } => format!("the lake of app {app}"),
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
