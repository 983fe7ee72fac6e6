//! Keeps pauses, stops and stages through a reseed. The lake has each version only with the rollout that
//! it first came with, so a later one is in a catalog or a group, or nowhere.

use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_model::rollout::{Halt, Rollout};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{Timestamp, Version};

/// An app's newest version, as a replaced catalog had it. The names are stored, as JSON.
#[derive(Serialize, Deserialize)]
pub(super) struct Newest {
    pub app: String,
    version: Version,
    published_at: Timestamp,
    pub rollout: Option<Arc<Rollout>>,
}

impl Newest {
    pub fn of(it: &StoredVersion) -> Self {
        let (app, rollout) = (it.app_name.clone(), it.rollout.clone());
        Self { app, version: it.version, published_at: it.published_at, rollout }
    }

    pub fn is(&self, it: &StoredVersion) -> bool {
        (&self.app, self.version, self.published_at) == (&it.app_name, it.version, it.published_at)
    }
}

/// The rollout for an app's newest version, which only the lake has. If no `replaced` catalog knew how
/// that stood, and it would change rows, it is paused.
pub(super) fn relearnt(version: &StoredVersion, replaced: &[Newest]) -> Option<Arc<Rollout>> {
    let known = replaced.iter().filter(|it| it.is(version)).map(|it| it.rollout.clone());
    if let Some(latest) = known.max_by_key(|it| it.as_ref().map(|it| it.changed_at)) {
        return latest;
    }
    let can_pause = version.version > Version(1) && !version.withdraws && !version.is_converted();
    if !can_pause || !version.changes_rows {
        return version.rollout.clone();
    }
    tracing::warn!(app = version.app_name, "a rollout's state is lost, so it is paused");
    Some(Arc::new(Rollout {
        changed_at: Timestamp(version.rollout_changed_at().0 + 1),
        halt: Some(Halt::Paused),
        ..version.rollout.as_deref().cloned().unwrap_or_default()
    }))
}
