//! A version's plan: how it is stored, and what its migration does to rows.
//!
//! DDL leaves no steps. A database goes straight from the storage that it has to the one that it
//! needs, and stops on the way only where rows change.

use crate::describe::Ids;
use crate::earlier;
use crate::effects::Effects;
use crate::plan_sharing::Shared;
use crate::retypes::Retypes;
use crate::storage::Storage;
use crate::sync_rules::SyncRules;
use crate::time_units::TimeUnits;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_formats::{codec, stored::PLAN};
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::{Code, ColumnId, Result, TableId};

const MAGIC: &[u8] = PLAN.magic;
/// The first format that is not compressed, so that it differs little from the version before.
const PLAIN: u8 = 5;
/// The first format that only 0.3.1 and later have run. It has a secret.
pub const KEYED: u8 = 4;
/// Before this, a migration kept whole the foreign keys that a withdrawn version had dropped.
pub const STANDING_DROPS: ClusterVersion = ClusterVersion(3);
/// Before this, no client fired a trigger that was dropped with a column which it reads, and none passed
/// writes back.
pub const FIRES_FORMER_TRIGGERS: ClusterVersion = ClusterVersion(4);
/// From this on, more counts as a copy, newer clients fire an original's own triggers, and an upgrade obeys the
/// lock and may convert retyped values.
pub const KEEPS_IN_STEP: ClusterVersion = ClusterVersion(5);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    pub storage: Storage,
    pub ids: Ids,
    pub stages: Vec<Stage>,
    pub retypes: Retypes,
    /// Keys the migration's random numbers.
    pub secret: Option<[u8; 32]>,
    /// `None` if 0.3.1 or earlier published it.
    #[serde(default)]
    pub effects: Option<Effects>,
    /// While it is stored, what has been left out of each stage.
    #[serde(default)]
    pub shared: Vec<Shared>,
    /// The one in force when it was published. A later version of Tidewater that runs migrations
    /// otherwise does so only from its own cluster version on, so that all nodes give the same rows.
    #[serde(default)]
    pub cluster_version: ClusterVersion,
    /// The moved columns whose writes by older versions need not reach the copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub abandoned: Option<Since<4, Vec<(TableId, ColumnId)>>>,
    /// `None` if no migration up to this one has stated a unit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_units: Option<Since<4, TimeUnits>>,
    /// `None` if no migration up to this one has stated a rule.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sync_rules: Option<Since<4, SyncRules>>,
    /// In a withdrawal, the names of the [additions](crate::Addition) whose writes were not abandoned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guarded: Option<Since<5, Vec<String>>>,
}

/// A point in a migration at which a database stops, and the schema at that point.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stage {
    pub line: u32,
    pub schema: Schema,
    pub storage: Storage,
    /// Whether rows are tested against the foreign keys that are new since the last stage.
    pub checks_keys: bool,
    /// How the rows of a rebuilt table get from the last stage to this one.
    pub merge: Option<Merge>,
    /// Rebuilt tables that have yet to get these names back. A database's own objects still use them.
    pub awaited: Vec<(TableId, String)>,
    pub steps: Vec<PlanStep>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PlanStep {
    pub line: u32,
    pub action: Action,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Action {
    /// One of the migration's own statements.
    Run { sql: String, settings: StatementSettings },
    /// Leaves values converted for good, and fires no trigger.
    Settle { sql: String },
    /// Fails the upgrade if `select` finds a row while an older version is live.
    Protect { select: String, cause: String },
    /// Notes how many rows lack a parent in one table or in any, for the later step with this id.
    CountOrphans { id: u32, parent: Option<String> },
    /// Fails the upgrade if there are more now.
    CompareOrphans { id: u32, parent: String },
    /// Comes before a table is dropped in a transaction that has used rows.
    BeforeDrop { id: u32, table: String },
    /// Ends a transaction in which a table was dropped.
    Commit { id: u32 },
    /// Fails the upgrade if `select` finds a row.
    Refuse { select: String, cause: String },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatementSettings {
    pub foreign_keys: bool,
    /// Whether `defer_foreign_keys` is on.
    pub defers: bool,
    /// Whether it sets `changes()` and `last_insert_rowid()`.
    pub is_counted: bool,
    pub ending: TransactionEnd,
}

/// What becomes of broken deferred foreign keys after a step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum TransactionEnd {
    /// A later step may mend them.
    #[default]
    Open,
    /// They fail the upgrade.
    Commit,
    /// `defer_foreign_keys` is turned off, and SQLite then forgets them.
    Forgiven,
}

/// A table takes the rows that the migration copied into its replacement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Merge {
    pub table: TableId,
    pub replacement: TableId,
    /// For each column of the replacement, the table's column that it becomes.
    pub columns: Vec<(ColumnId, ColumnId)>,
    /// The table's columns that were copied as they are, NULLs aside.
    pub unchanged: Vec<ColumnId>,
    /// Set in earlier formats, where the replacement's rows don't note their origins.
    pub earlier: Option<Pairing>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pairing {
    /// Whether the copy kept each row's rowid.
    pub same_rowids: bool,
    /// Otherwise, unique columns by which a row can be found again, if there are any.
    pub same_key: Vec<ColumnId>,
}

/// The cluster version that was in force when a version was published.
pub fn published_under(version: &AppVersion) -> Result<ClusterVersion> {
    Plan::as_stored(version).map(|plan| plan.cluster_version)
}

impl Plan {
    /// `schema` is its version's.
    pub fn encode(mut self, schema: &Schema) -> Bytes {
        let share = |stage| Shared::leave_out(stage, schema, &self.storage);
        self.shared = self.stages.iter_mut().map(share).collect();
        let mut bytes = [MAGIC, &[PLAN.version, u8::from(!self.stages.is_empty())]].concat();
        codec::append(&mut bytes, &self);
        bytes.into()
    }

    pub fn of(version: &AppVersion) -> Result<Self> {
        let mut plan = Self::as_stored(version)?;
        for (shared, stage) in plan.shared.drain(..).zip(&mut plan.stages) {
            shared.put_back(stage, &version.schema, &plan.storage);
        }
        Ok(plan)
    }

    /// Costs less than all of the plan.
    pub fn storage_of(version: &AppVersion) -> Result<Storage> {
        Self::as_stored(version).map(|plan| plan.storage)
    }

    pub fn abandoned_by(version: &AppVersion) -> Result<Vec<(TableId, ColumnId)>> {
        Ok(Self::as_stored(version)?.abandoned.map(Since::into_inner).unwrap_or_default())
    }

    pub fn guarded_by(version: &AppVersion) -> Result<Option<Vec<String>>> {
        Ok(Self::as_stored(version)?.guarded.map(Since::into_inner))
    }

    fn as_stored(version: &AppVersion) -> Result<Self> {
        let decode = || {
            let [format, _, body @ ..] = version.plan.strip_prefix(MAGIC)? else {
                return None;
            };
            match *format {
                PLAIN.. => PLAN.decode_body(*format, body).ok(),
                _ => earlier::plan(*format, body, &version.sql),
            }
        };
        decode().ok_or_else(|| {
            Code::Unavailable.error(format!(
                "version {} of {} is in a format that this node doesn't know: run the newest \
                 Tidewater on it",
                version.version, version.app_name
            ))
        })
    }

    /// Whether it is of format 1 or 2.
    pub fn is_earlier(version: &AppVersion) -> bool {
        version.plan_format() < earlier::STAGED
    }

    /// Whether it is of format 4 or later, so that neither 0.3.0 nor anything earlier has run it.
    pub fn is_current(version: &AppVersion) -> bool {
        version.plan_format() >= KEYED
    }
}

#[test]
fn a_plan_keeps_the_cluster_version_that_it_was_published_under() {
    for cluster_version in [1, 2].map(ClusterVersion) {
        let migration = crate::Migration { cluster_version, ..Default::default() };
        let version = crate::publish(&crate::App::default(), &migration).unwrap();
        assert_eq!(Plan::of(&version).unwrap().cluster_version, cluster_version);
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::stored::<Plan>("plan", PLAN);
}
