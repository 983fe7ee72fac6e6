//! What a group's log has decided, apart from pages and buffered records. Every member has the same.

use crate::buffer::PendingPart;
use crate::earlier::versions::WholeVersions;
use crate::lineage::Lineage;
use crate::moves::Stamp;
use crate::pages::{FileId, Stored};
use crate::staged::Staged;
use crate::tracked::Tracked;
use crate::upgraded_rows::UpgradedRows;
use crate::versions::Logged;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::home::{GroupRoute, Leaders};
use tidewater_model::mend::Stub;
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::{AppId, Code, DbId, Epoch, Error, Lsn, Position, Term, Timestamp, Version};

#[derive(Default, Serialize, Deserialize)]
pub struct State {
    /// The time and term of the last entry.
    pub time: Timestamp,
    pub term: Term,
    pub region: Option<String>,
    pub registered: bool,
    pub closed: bool,
    pub retired: bool,
    pub databases: Tracked<Database>,
    pub arriving: BTreeMap<DbId, Arriving>,
    /// Kept for ever, so that a step that comes late is known for what it is.
    pub gone: Tracked<Gone>,
    /// The places that `gone` points to. Many databases share each.
    pub routes: Vec<GroupRoute>,
    /// Empty once it has been loaded.
    #[serde(rename = "versions")]
    pub whole_versions: WholeVersions,
    /// How many of `versions` the lake has confirmed.
    pub confirmed_versions: u64,
    /// The chunks so far of items that are too large for one entry.
    pub staged: BTreeMap<u64, Staged>,
    /// How many files the group has ever begun.
    pub births: u64,
    /// Files whose blocks the next checkpoint drops.
    pub trash: Vec<FileId>,
    pub lineage: Lineage,
    pub pending_parts: Vec<PendingPart>,
    #[serde(default)]
    pub stubs: BTreeMap<DbId, Stub>,
    #[serde(default, rename = "stored_versions")]
    pub versions: Logged,
    #[serde(default)]
    pub cluster_version: ClusterVersion,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leaders: Option<Leaders>,
    #[serde(default)]
    pub upgraded_rows: UpgradedRows,
    /// Once it is true, a database with no [`Identity::floor`] needs none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floors_are_set: Option<Since<4, bool>>,
    /// The databases of which a part came and was dropped, each with the birth of the last such file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub discarded: Option<Since<5, BTreeMap<DbId, u64>>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Database {
    pub identity: Identity,
    pub position: Position,
    pub stored: Stored,
    /// Where it is going, once it can commit nothing more in this epoch.
    pub sealed_for: Option<RouteId>,
}

/// What a database takes along when it moves, beside its pages and records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub name: Box<str>,
    pub app: Option<AppId>,
    pub version: Version,
    pub hidden: Hidden,
    pub tokens_revoked_before: Timestamp,
    pub failed_upgrade: Option<Box<(Version, String)>>,
    /// The time of its last record, for the next to follow. Zero if that is unknown.
    pub written_at: Timestamp,
    /// That of the last one that [counts as a write](tidewater_engine::is_write).
    pub changed_at: Timestamp,
    /// The newest version that a client has read from a preview. Nothing may keep that from it now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previewed: Option<Since<3, Version>>,
    /// The staged version that it can't reach.
    /// It lapses once the rollout has been resumed more often than this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newly_failed: Option<Since<3, (Version, u64)>>,
    /// The highest LSN that earlier databases of its name may have had. Its log is past that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor: Option<Since<4, Lsn>>,
}

impl Identity {
    /// Takes the time that a database's token follows, if the caller has such a token.
    pub fn check_token(&self, issued_at: Option<Timestamp>) -> Result<(), Error> {
        match issued_at.is_some_and(|issued| issued < self.tokens_revoked_before) {
            true => Err(Code::Unauthorized.error("this token has been revoked: get a new one")),
            false => Ok(()),
        }
    }
}

/// Who may not see a database yet, because it is a copy that is being filled.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Hidden {
    No,
    /// 0.2.0 began it. The lake has its rows as any other database's.
    FromClients,
    FromAll,
}

/// The pages so far of a database that is moving here, or that is here and is being rewritten.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arriving {
    /// The epoch in which it would be served.
    pub epoch: Epoch,
    pub stamp: Stamp,
    pub stored: Stored,
    pub last_heard: Timestamp,
}

/// The last that the group knows of a database that it doesn't hold.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Gone {
    /// No step for this epoch, or an earlier one, has any effect here.
    pub epoch: Epoch,
    pub fate: Fate,
    /// The LSN of the record that deleted it here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_lsn: Option<Since<4, Lsn>>,
}

impl Gone {
    pub fn new(epoch: Epoch, fate: Fate) -> Self {
        Self { epoch, fate, last_lsn: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    Deleted,
    MovedTo(RouteId),
    /// This group will never adopt it in that epoch, so it stays where it was.
    RefusedFrom(RouteId),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RouteId(u32);

impl State {
    pub fn new_file(&mut self) -> Stored {
        self.births += 1;
        Stored::new(self.births)
    }

    pub fn route(&self, id: RouteId) -> &GroupRoute {
        &self.routes[id.0 as usize]
    }

    /// Keeps the newest route of each group.
    pub fn remember_route(&mut self, route: &GroupRoute) -> RouteId {
        let known = self.routes.iter().position(|known| known.group == route.group);
        let index = known.unwrap_or(self.routes.len());
        match self.routes.get_mut(index) {
            Some(known) => known.clone_from(route),
            None => self.routes.push(route.clone()),
        }
        RouteId(index as u32)
    }

    /// The highest epoch of the database that has been settled here, one way or another.
    pub fn highest_epoch(&self, db: DbId) -> Epoch {
        let held = self.databases.get(&db).map(|database| database.position.epoch);
        held.or_else(|| self.gone.get(&db).map(|gone| gone.epoch)).unwrap_or_default()
    }

    /// The pages of every database that is here or on its way.
    pub fn files(&self) -> impl Iterator<Item = (DbId, Stored)> {
        let held = self.databases.iter().map(|(db, database)| (*db, database.stored));
        held.chain(self.arriving.iter().map(|(db, arriving)| (*db, arriving.stored)))
    }

    /// The pages of a database that is here or on its way.
    pub fn stored(&self, db: DbId) -> Option<&Stored> {
        let held = self.databases.get(&db).map(|database| &database.stored);
        held.or_else(|| self.arriving.get(&db).map(|arriving| &arriving.stored))
    }
}
