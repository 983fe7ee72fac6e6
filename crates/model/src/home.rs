//! What other parts ask of an edge: calls to a group's leader, and calls to one node.
//!
//! Every call but [`GroupCall::Sql`] is safe to repeat.

use crate::changes::Changes;
use crate::erasure::{Purge, Purged, Residue};
use crate::follow::{Follow, Followed};
use crate::lineage::{Heard, Link, Rift, Sender};
use crate::mend::{Mend, Mended};
use crate::rollout::Rollout;
use crate::sql::{SqlReply, SqlRequest};
use crate::updates::{ClusterVersion, Since};
use crate::versions::{Revision, StoredVersion};
use crate::{AppId, DbId, Epoch, Error, GroupId, Lsn, NodeId, Position, Term, Timestamp, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError, RwLock};

/// Where to find a group. Only a hint: the group's own log decides who is in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRoute {
    pub group: GroupId,
    pub region: String,
    /// The first is the one that should lead.
    pub members: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupCall {
    /// Replies `Sql`. `witness` is the sender's own term in the group, read from [`LocalGroups`]
    /// after the client's request arrived. It saves the leader from asking whether it still leads.
    Sql {
        db: DbId,
        request: SqlRequest,
        witness: Option<Term>,
    },
    /// Replies `Databases`. The group must have the app's versions.
    Create(Vec<NewDatabase>),
    /// Replies `Done`. Also bars a `Create` for this id that arrives late.
    Delete(DbId),
    /// Replies `Databases`, with one.
    Describe(DbId),
    /// Replies `Databases`, in order of id.
    List {
        after: DbId,
        limit: u32,
    },
    /// Replies `Done`. Versions go in order, and those that the group has are skipped.
    Publish(Vec<Arc<StoredVersion>>),
    /// Replies `Moved`, once each database is served at the target or is known to stay. One
    /// that is here in a later epoch than the one given has moved since, and stays.
    Move {
        databases: Vec<(DbId, Epoch)>,
        target: GroupRoute,
    },
    /// Replies `Done`. The database refuses tokens that follow a lower cut-off from now on.
    RevokeTokens {
        db: DbId,
        before: Timestamp,
    },
    /// Replies `Done`. A closed group refuses to create or adopt databases.
    SetClosed(bool),
    /// Replies `Done` once these are the voters, each caught up. The first should lead. A caller that
    /// may have a rival takes a [`Turn`], and then checks that it still wants them.
    SetMembers(Vec<NodeId>, Option<Turn>),
    /// Replies `Done` once the lake knows that this empty group will never log again.
    Retire,
    /// Replies `Status`.
    Status,
    /// Replies `Done`. A copy that 0.2.0 had filled can be found by its name from now on.
    Reveal(DbId),
    /// Replies `Databases`: up to this many of those that take the most requests.
    Busiest(u32),
    /// Replies `Trials`, having tried unpublished versions on up to `sample` of their app's databases.
    Trial {
        versions: Vec<Arc<StoredVersion>>,
        sample: u32,
    },
    /// Replies `Databases`: those that are sealed for one of these groups.
    SealedFor(Vec<GroupId>),
    /// Replies `Moved`, with those of these databases that it has ever adopted in that epoch or a later one.
    Adopted(Vec<(DbId, Epoch)>),
    /// Replies `Done`. Ends moves whose target has been written off, as the lake has decided.
    /// `revoked` has the catalog's word on their tokens, which the target may have taken with it.
    Unseal {
        verdicts: Vec<Verdict>,
        revoked: Vec<(DbId, Timestamp)>,
    },
    /// Replies `Databases`. Makes a hidden database for a copy, which stays at `version` until it
    /// is complete.
    Reserve {
        database: NewDatabase,
        version: Version,
    },
    /// Replies `Databases`, once the copy can be found by its name and is on its way to analysts.
    Complete(DbId, WholeCopy),
    /// Deletes a copy and replies `Done`, unless it is complete. Then it replies `Databases`.
    Abandon(DbId),
    Mend(Mend),
    /// Replies `TokenTerms`.
    TokenTerms(DbId),
    /// Replies `Trials`, with one: the rows that the request would change, and how the database's
    /// failed upgrade would go after that. Nothing is kept.
    TryRepair(DbId, Box<SqlRequest>),
    /// Replies `Done` once the group's log has this cluster version, or a later one.
    Finalize(ClusterVersion),
    /// Replies `Followed`.
    Follow(Follow),
    /// Replies `Done` once the database has this floor or a higher one, and its log is past that.
    SkipPast(Since<4, (DbId, Lsn)>),
    /// Replies `Done` once the group has logged that every database under a reused name has its floor.
    FloorsAreSet(Since<4, ()>),
    /// Replies `Filled` while the copy lacks pages. It replies `Done` once all are in its place, by one record.
    Fill(Since<4, Fill>),
}

/// Some of the pages that a copy is to have, which are more than it was made with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fill {
    pub db: DbId,
    /// How many there are in all.
    pub count: u32,
    /// They are taken only if they are the first, or follow on from those that the home has.
    pub first: u32,
    pub pages: Bytes,
    pub own_schema: Option<Arc<crate::schema::Schema>>,
}

/// What a database's new token must say.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TokenTerms {
    pub db: DbId,
    pub app: Option<AppId>,
    /// That of the last revocation. A token that follows a lower one is void.
    pub cut_off: Timestamp,
    /// The token opens the database's past from here.
    pub now: Timestamp,
}

/// The rows of the app's tables in a copy, as the changes of the record that completes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WholeCopy {
    /// The state that they were read from. At any other, the call is a `CONFLICT`.
    pub as_of: Position,
    pub changes: Changes,
    pub parts: Vec<Bytes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupReply {
    Sql(SqlReply),
    Databases(Vec<DatabaseInfo>),
    /// Each database's epoch at the target, or why it didn't move.
    Moved(Vec<(DbId, Result<Epoch, Refusal>)>),
    Status(Box<GroupStatus>),
    Done,
    Trials(Vec<Result<Trial, Untried>>),
    Mended(Mended),
    TokenTerms(TokenTerms),
    Followed(Followed),
    /// The LSN of the record that deleted the database.
    Deleted(Since<4, Lsn>),
    /// How many of a copy's pages the home has.
    Filled(Since<4, u32>),
}

/// What becomes of the copy of a database that was sealed for a group that is lost for good.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Verdict {
    pub db: DbId,
    pub sealed_in: Epoch,
    /// When the lake gave it back to the source. `None` if its log went on without the source.
    pub given_back: Option<Timestamp>,
    /// The LSN of the record by which the lake skipped those that the target may have used.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub skipped_to: Option<Since<3, Lsn>>,
}

impl Verdict {
    /// The epoch of a database that is given back. It skips the one that the target may have used.
    pub fn epoch_after(sealed_in: Epoch) -> Epoch {
        sealed_in.next().next()
    }
}

/// How an upgrade would go on one database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trial {
    pub database: String,
    pub rows_changed: u64,
    pub failed_version: Option<Version>,
    pub cause: Option<String>,
    /// A few of the values that would change.
    #[serde(default)]
    pub values: Vec<ChangedValue>,
}

/// A cell, or with no column a whole row. Values are for people: as in SQL, but cut short.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangedValue {
    pub table: String,
    pub key: String,
    pub column: Option<String>,
    pub before: Option<String>,
    pub after: Option<String>,
}

/// A sampled database for which the node couldn't find out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Untried {
    pub database: String,
    pub reason: String,
}

/// Why a call has no reply. The first two mean that nothing ran.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// `members` is empty if this node isn't in the group.
    NotLeader {
        leader: Option<NodeId>,
        members: Vec<NodeId>,
    },
    /// The database left for `to`, to be served there in `epoch`.
    Moved {
        to: GroupRoute,
        epoch: Epoch,
    },
    Failed(Error),
}

/// A group's answer about a database that it neither has nor has seen leave.
pub fn absent() -> Error {
    crate::Code::NotFound.error("the database does not exist")
}

const OVERLOADED: &str =
    "this database's home is overloaded, and did not run this request: try again shortly";

/// A leader's answer to a call that has passed its deadline in the queue. Its key was not looked up.
pub fn overloaded() -> Error {
    crate::Code::Unavailable.error(OVERLOADED)
}

pub fn is_overloaded(error: &Error) -> bool {
    error.message == OVERLOADED
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewDatabase {
    pub db: DbId,
    pub name: String,
    pub app: Option<AppId>,
    /// A copy, which is left out of [`NodeCall::Locate`] until it is complete.
    pub hidden: bool,
    /// The highest LSN that earlier databases of this name may have had. The new one skips past it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor: Option<Since<4, Lsn>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DatabaseInfo {
    pub db: DbId,
    pub name: String,
    pub app: Option<AppId>,
    pub position: Position,
    pub version: Version,
    pub size_bytes: u64,
    pub requests_per_second: f32,
    /// The version that it could not upgrade to, and why.
    pub failed_upgrade: Option<(Version, String)>,
    /// The LSN at which that upgrade last failed, unless a later try is known to be needed.
    pub upgrade_failed_at: Option<Lsn>,
    /// The time of its last record, or zero if that is unknown.
    pub written_at: Timestamp,
    pub is_hidden: bool,
}

impl DatabaseInfo {
    pub fn ends_with(&self, last: Link) -> bool {
        self.position == last.position && [Timestamp(0), last.time].contains(&self.written_at)
    }
}

/// A moment in a leader's term. It takes no members by an earlier turn than it last did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn(pub Term, pub std::time::Duration);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupStatus {
    pub term: Term,
    pub turn: Turn,
    pub members: Vec<NodeId>,
    /// Members that answer the leader and have its log.
    pub healthy: Vec<NodeId>,
    /// Whether the lake knows of the group. Until then it takes no databases.
    pub registered: bool,
    pub closed: bool,
    pub databases: u64,
    pub size_bytes: u64,
    pub requests_per_second: f32,
    /// The commit time of the oldest record that the lake has not confirmed.
    pub oldest_unconfirmed: Option<Timestamp>,
    pub apps: Vec<AppStatus>,
    /// When the leader's process started. Its disk may have been put back before that.
    pub started_at: Timestamp,
    /// Why it has stopped, or can't ship.
    pub rift: Option<Rift>,
    /// What it would say of itself in a shipment, once its term has begun.
    pub sender: Option<Box<Sender>>,
    /// Whether the lake has told this leader that they share one history.
    pub is_checked: bool,
    /// Whether it serves nothing until it is vouched for.
    pub awaits_witness: bool,
    /// Whether most members' folders are copies, for which only an operator can vouch.
    pub rests_on_copies: bool,
    /// The targets that databases are sealed for, and that have stopped answering.
    pub stalled_on: Vec<GroupId>,
    /// Some of the databases with a damaged page that no member has lent for a while.
    pub unmended: Vec<String>,
    /// Some of the databases that a reseed could not rebuild here.
    pub unrebuilt: Vec<String>,
    /// As its own log has it, once it has had a leader.
    #[serde(default)]
    pub region: Option<String>,
    #[serde(default)]
    pub cluster_version: ClusterVersion,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leaders: Option<Leaders>,
    /// Whether it has logged [`GroupCall::FloorsAreSet`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floors_are_set: Option<Since<4, bool>>,
}

/// A group's last few leaders, newest first, each with the time at which it began.
pub type Leaders = Since<2, Vec<(NodeId, Timestamp)>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AppStatus {
    pub app: AppId,
    pub newest: Version,
    pub databases_by_version: Vec<(Version, u64)>,
    /// When this leader last served a client of each version.
    pub last_used: Vec<(Version, Timestamp)>,
    pub failed_upgrades: Vec<DatabaseInfo>,
    /// Its databases that are sealed, or that came or went lately. Another group may count them too, or none.
    pub moves: Vec<MoveSeen>,
    /// That of the newest version.
    #[serde(default)]
    pub rollout: Option<Arc<Rollout>>,
    /// How many databases have failed to reach each version. An upgrade that only waits is no failure.
    #[serde(default)]
    pub failures_by_version: BTreeMap<Version, u64>,
    /// How many rows its upgrades to each of the last few versions have changed.
    #[serde(default)]
    pub rows_changed: BTreeMap<Version, u64>,
    /// How many of the failures of a version with a stage came after its rollout was last resumed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newly_failed: Option<Since<3, u64>>,
    /// How many dormant databases stay at each version, as they have no row that their upgrade bears on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spared: Option<Since<4, BTreeMap<Version, u64>>>,
}

impl AppStatus {
    /// How many of the databases at a version the sweep has spared. One that has moved away is still listed for a while.
    pub fn spared_at(&self, version: Version) -> u64 {
        let spared = self.spared.as_ref().and_then(|it| it.get(&version).copied());
        let here = self.databases_by_version.iter().find(|it| it.0 == version).map(|it| it.1);
        spared.min(here).unwrap_or_default()
    }

    pub fn revision(&self) -> Revision {
        (self.newest, self.rollout.as_ref().map(|it| it.changed_at).unwrap_or_default())
    }
}

/// What one end of a move knows of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MoveSeen {
    pub db: DbId,
    /// The one that it has at the new home.
    pub epoch: Epoch,
    pub version: Version,
    pub step: MoveStep,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum MoveStep {
    Sealed { target: GroupId },
    Adopted { from: GroupId, time: Timestamp },
    Released(Timestamp),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeCall {
    /// Makes this node one of a new group's first members.
    FoundGroup(GroupRoute),
    /// These nodes will never answer again, so nobody waits for them when coming back.
    DeclareDead(Vec<NodeId>),
    /// Stops those of these groups that this node leads.
    WriteOff(Vec<GroupId>),
    Status,
    /// Fills only `found` and `views`. Any member answers at once, from memory.
    Locate {
        names: Vec<String>,
        groups: Vec<GroupId>,
    },
    /// These groups were emptied and retired, so the node deletes what it has of them.
    Dissolve(Vec<GroupId>),
    /// The group begins a new log, so the node forgets that it has left the old one.
    ForgetLeaving(GroupId),
    /// Lets a group that has never had a leader elect one without these founders.
    FoundWithout(GroupId, Vec<NodeId>),
    /// The groups in which another member reaches more of the lake, and so should lead.
    CutOffFromLake(Vec<GroupId>),
    /// The marks that these groups have left with others, or zero. One that lacks its own stops.
    Marks(Vec<(GroupId, Timestamp)>),
    /// An operator's word for the groups that this node leads, or for those of one region. The
    /// reply lists as `unvouched` those whose wait it has ended.
    Vouch(Option<String>),
    /// The same from a caller who has shown only a token, which grants no lease.
    VouchWithoutLease(Option<String>),
    /// Fills only `purged` and `residue`.
    Purge(Purge),
    /// The marks that other nodes remember of these groups. One that lacks its own waits for the lake's
    /// sure word, or an operator's.
    RecentMarks(Since<3, Vec<(GroupId, Timestamp)>>),
}

/// The reply to every [`NodeCall`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub groups: Vec<GroupId>,
    pub leading: Vec<GroupId>,
    /// Groups in which this node can't vote yet, each with the members that it waits for.
    pub coming_back: Vec<(GroupId, Vec<NodeId>)>,
    /// Groups that it leads, and that serve nothing until they are vouched for, with their regions.
    pub unvouched: Vec<(GroupId, String)>,
    /// Those of them that only an operator can vouch for.
    pub on_copies: Vec<GroupId>,
    /// The marks of the groups that it leads, where the lake is late in confirming their records.
    pub late_marks: Vec<(GroupId, Timestamp)>,
    pub electorates: Vec<Electorates>,
    /// The groups that it has left, each with the term and index of its removal.
    pub left: BTreeMap<GroupId, (Term, u64)>,
    pub buffer_bytes: u64,
    pub buffer_cap_bytes: u64,
    pub disk_free_bytes: u64,
    /// The highest snapshot that any of its groups has heard of.
    pub heard: Heard,
    /// The asked names that this node holds a copy of.
    pub found: Vec<(String, DbId, GroupId)>,
    /// The asked groups and those in `found`, where this node is a member.
    pub views: Vec<GroupView>,
    /// How long it is until the first of its groups stops for want of a lease, and a whole one's length.
    #[serde(default)]
    pub lease: Option<(std::time::Duration, std::time::Duration)>,
    /// The lease that a [`NodeCall::Vouch`] has granted it.
    #[serde(default)]
    pub granted_lease: Option<std::time::Duration>,
    /// It answers, but is of no more use to its groups than a node that is down.
    #[serde(default)]
    pub has_hung_disk: bool,
    #[serde(default)]
    pub disputes: Vec<Dispute>,
    #[serde(default)]
    pub purged: Option<Purged>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub residue: Option<Since<3, Residue>>,
    /// Whether the receipts of one of its leaders show that the lake has committed in that leader's present term.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_shipped: Option<Since<3, bool>>,
    /// The names of the replicas that it has set aside in `parted/`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parted: Option<Since<3, Vec<String>>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fitness: Option<Since<5, crate::fitness::EdgeFitness>>,
}

/// A group of which other members hold another history, while nothing shows which is the later.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dispute {
    pub group: GroupId,
    pub rivals: Vec<NodeId>,
    /// When this member's was last vouched for, by the clocks of that time.
    pub vouched_at: Timestamp,
}

/// The sets of voters in each of which a member's log says that a leader needs a majority.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Electorates {
    pub group: GroupId,
    /// The term and index at which that log ends.
    pub last: (Term, u64),
    pub sets: Vec<Vec<NodeId>>,
    /// Those of them that this member has been told are dead.
    pub dead: Vec<NodeId>,
}

/// What one member believes about its group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupView {
    pub group: GroupId,
    pub term: Term,
    pub leader: Option<NodeId>,
    pub members: Vec<NodeId>,
}

/// What this node knows of the groups that it votes in. The edge writes it, and the router reads it.
///
/// A term is put here before the node says anything in that term.
#[derive(Clone, Debug, Default)]
pub struct LocalGroups(Arc<RwLock<BTreeMap<GroupId, LocalView>>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalView {
    pub term: Term,
    pub leader: Option<NodeId>,
}

impl LocalGroups {
    pub fn get(&self, group: GroupId) -> Option<LocalView> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).get(&group).copied()
    }

    pub fn set(&self, group: GroupId, view: Option<LocalView>) {
        let mut groups = self.0.write().unwrap_or_else(PoisonError::into_inner);
        match view {
            Some(view) => groups.insert(group, view),
            None => groups.remove(&group),
        };
    }
}
