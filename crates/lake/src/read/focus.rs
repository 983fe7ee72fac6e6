//! What a scan's caller has no use for, so that files and row groups can be skipped.

use super::plan::Source;
use super::{Cut, Rows, ValueRange};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_model::record::Cause;
use tidewater_model::updates::Since;
use tidewater_model::{DbId, ShardId, SnapshotId};

/// The default skips nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Focus {
    /// The scan returns no other databases' rows.
    pub databases: Option<Arc<BTreeSet<DbId>>>,
    /// Of the changes beyond this, any may be missing or wrong, so the caller must drop them all.
    /// Unlike the scan's own cut, it may be past retention, and it means nothing for live rows.
    pub changes_until: Option<Cut>,
    /// The databases that were erased by this snapshot have no rows. By default, nor has any that the
    /// node knows of when the scan starts.
    #[serde(default)]
    pub erased_to: Option<SnapshotId>,
    /// The caller drops every row that isn't in one range of each list, so any such may be missing.
    #[serde(default)]
    pub values: Arc<[Vec<ValueRange>]>,
    /// The caller drops every change that has none of these causes, so any such may be missing or wrong.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub causes: Option<Since<4, Vec<Cause>>>,
}

impl Focus {
    pub fn on(databases: impl IntoIterator<Item = DbId>) -> Self {
        Self { databases: Some(Arc::new(databases.into_iter().collect())), ..Self::default() }
    }

    /// With only the databases that lie in a range of a shard.
    #[must_use]
    pub fn within(&self, shard: ShardId, range: &RangeInclusive<DbId>) -> Self {
        let own = |all: &Arc<BTreeSet<DbId>>| {
            let inside = all.range(range.start()..).take_while(|db| *db <= range.end());
            Arc::new(inside.copied().filter(|db| shard.holds(*db)).collect())
        };
        Self { databases: self.databases.as_ref().map(own), ..self.clone() }
    }

    /// From the first of its databases to the last.
    pub(crate) fn extent(&self) -> Option<RangeInclusive<DbId>> {
        let all = self.databases.as_ref()?;
        Some(*all.first()?..=*all.last()?)
    }

    pub(super) fn wants(&self, cause: Option<Cause>) -> bool {
        self.causes.as_ref().is_none_or(|all| cause.is_some_and(|it| all.contains(&it)))
    }

    pub fn has_any(&self, range: &RangeInclusive<DbId>) -> bool {
        let next = self.databases.as_ref().map(|all| all.range(range.start()..).next());
        next.is_none_or(|next| next.is_some_and(|db| db <= range.end()))
    }

    pub(super) fn prune(&self, mut sources: Vec<Source>, rows: Rows) -> Vec<Source> {
        let until = self.changes_until.filter(|_| rows != Rows::Live);
        sources.retain(|source| until.is_none_or(|until| source.span.touches(until)));
        for source in &mut sources {
            source.files.retain(|file| self.has_any(&(file.first_db..=file.last_db)));
        }
        sources
    }
}
