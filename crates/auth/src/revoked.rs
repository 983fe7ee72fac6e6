//! The revocations that one node knows of. The set only grows, so any two copies merge, and no older
//! copy of a disk, the catalog or the store can take one back.

use crate::id::with_checksum;
use crate::{Grant, TokenId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use std::fmt;
use tidewater_model::{DbId, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Revocation {
    /// A token, and all that were made through it.
    Token(TokenId),
    /// A token, but not those that it made.
    Alone(TokenId),
    /// Every token of one database that was made before this. Each has a later time than the last.
    Database(DbId, Timestamp),
    /// Every token of one database that 0.3.1 or earlier made, whatever its date.
    Earlier(DbId),
    /// Every read of one database, whoever asks.
    Erased(DbId),
}

/// The spelling is stored, in a node's file and as a name in the store.
impl fmt::Display for Revocation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Token(id) => write!(f, "token-{id}"),
            Self::Alone(id) => write!(f, "alone-{id}"),
            Self::Earlier(db) => f.write_str(&with_checksum(format!("earlier-{db}-"))),
            Self::Erased(db) => f.write_str(&with_checksum(format!("erased-{db}-"))),
            Self::Database(db, before) => {
                f.write_str(&with_checksum(format!("db-{db}-{}-", before.0)))
            }
        }
    }
}

impl Revocation {
    /// `None` for text that was torn or damaged.
    pub fn parse(text: &str) -> Option<Self> {
        let read = match text.split('-').collect::<Vec<_>>()[..] {
            ["token", id] => Self::Token(id.parse().ok()?),
            ["alone", id] => Self::Alone(id.parse().ok()?),
            ["earlier", db, _] => Self::Earlier(DbId(db.parse().ok()?)),
            ["erased", db, _] => Self::Erased(DbId(db.parse().ok()?)),
            ["db", db, time, _] => {
                Self::Database(DbId(db.parse().ok()?), Timestamp(time.parse().ok()?))
            }
            _ => return None,
        };
        (read.to_string() == text).then_some(read)
    }

    /// Whether its token has expired anyway. It is kept even so, for the tokens that that one made.
    pub fn is_over(self, now: Timestamp) -> bool {
        matches!(self, Self::Token(id) | Self::Alone(id) if id.is_over(now))
    }
}

#[derive(Default)]
pub(crate) struct Revoked {
    tokens: FxHashSet<TokenId>,
    alone: FxHashSet<TokenId>,
    databases: FxHashMap<DbId, Timestamp>,
    earlier: FxHashSet<DbId>,
    erased: FxHashSet<DbId>,
}

impl Revoked {
    /// Says whether it is news.
    pub fn add(&mut self, revocation: Revocation) -> bool {
        match revocation {
            Revocation::Token(id) => self.tokens.insert(id),
            Revocation::Alone(id) => self.alone.insert(id),
            Revocation::Earlier(db) => self.earlier.insert(db),
            Revocation::Erased(db) => self.erased.insert(db),
            Revocation::Database(db, before) => {
                let known = self.databases.entry(db).or_default();
                std::mem::replace(known, before.max(*known)) < before
            }
        }
    }

    /// Whether it has voided nothing since `time` that would pass without it.
    pub fn is_needless(&self, revocation: Revocation, time: Timestamp) -> bool {
        match revocation {
            // The tokens that were made through it may never expire.
            Revocation::Token(_) | Revocation::Earlier(_) | Revocation::Erased(_) => false,
            Revocation::Alone(id) => id.is_over(time),
            Revocation::Database(db, before) => {
                self.databases.get(&db).is_some_and(|latest| before < *latest && *latest < time)
            }
        }
    }

    pub fn last_of(&self, db: DbId) -> Timestamp {
        self.databases.get(&db).copied().unwrap_or_default()
    }

    pub fn voids(&self, grant: &Grant) -> bool {
        grant.id.iter().chain(grant.makers()).any(|id| self.tokens.contains(id))
            || grant.id.is_some_and(|id| self.alone.contains(&id))
            || grant.scope.database().is_some_and(|db| {
                grant.revocable_after() < self.last_of(db)
                    || grant.follows.is_none() && self.earlier.contains(&db)
            })
    }
}
