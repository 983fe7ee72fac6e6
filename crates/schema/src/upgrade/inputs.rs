//! What an upgrade depends on, beside the database and its app.

use super::Partings;
use std::cell::Cell;
use std::collections::BTreeSet;
use tidewater_model::changes::Changes;
use tidewater_model::{Timestamp, Version};

#[derive(Clone, Default)]
pub struct Inputs {
    /// The database's id. With a version's secret, it decides what that migration draws.
    pub db: u64,
    /// Takes the secrets' place in a new database, whose making is never replayed. At a home it also
    /// stands in for a version that has none.
    pub entropy: u128,
    /// When the database was last written. No migration's clock reads an earlier time.
    pub last_write: Timestamp,
    /// Whether the result is the database itself, and not a copy of its past. A copy must get what
    /// an earlier version of Tidewater gave it, where a home refuses to do the same harm.
    pub is_home: bool,
    /// Where a replay's retypes note the keys that they part, for its caller to judge. A home judges
    /// its own.
    pub partings: Option<Partings>,
    /// Whether history may lack the defaults that [versions missed](crate::App::misses_defaults)
    /// which the database is already past.
    pub owes_defaults: bool,
    /// Whether to check each index that [may have lost words](super::may_have_lost_words), and repair it if so.
    pub checks_indexes: bool,
    /// Whether to do the same for each [ordinary index that may be stale](super::with_suspect_indexes).
    pub checks_entries: bool,
    /// Makes a new database's schema, and runs no migration.
    pub is_bare: bool,
    /// If the database is still being made, the inserts of all its rows. The upgrade then reports the
    /// changes since it had none.
    pub earlier_rows: Option<Changes>,
    /// If it is set, the migrations of other versions are known to do nothing.
    pub replayed: Option<BTreeSet<Version>>,
    /// Is set if a migration draws a random number, so that the result is this database's alone.
    pub has_drawn: Cell<bool>,
}

impl Inputs {
    /// Whether to run this version's migration.
    pub(super) fn runs(&self, version: Version) -> bool {
        !self.is_bare && self.replayed.as_ref().is_none_or(|only| only.contains(&version))
    }

    /// The key of the random numbers. A replay of a version that has no secret gets none.
    pub(super) fn key(&self, is_new: bool, secret: Option<[u8; 32]>) -> Option<[u8; 32]> {
        let fresh =
            (is_new || self.is_home).then(|| blake3::hash(&self.entropy.to_le_bytes()).into());
        let secret = secret.filter(|_| !is_new).or(fresh)?;
        Some(blake3::keyed_hash(&secret, &self.db.to_le_bytes()).into())
    }
}
