//! How many rows the upgrades in a group have changed, for the status of a rollout.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::{AppId, Version};

const KEPT_VERSIONS: usize = 8;

/// By the version that the upgrades reached. A database that moves away leaves its share here.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UpgradedRows(BTreeMap<AppId, BTreeMap<Version, u64>>);

impl UpgradedRows {
    pub fn add(&mut self, app: Option<AppId>, version: Version, rows: usize) {
        let Some(app) = app.filter(|_| rows > 0) else { return };
        let counts = self.0.entry(app).or_default();
        *counts.entry(version).or_default() += rows as u64;
        if counts.len() > KEPT_VERSIONS {
            counts.pop_first();
        }
    }

    pub fn of(&self, app: AppId) -> BTreeMap<Version, u64> {
        self.0.get(&app).cloned().unwrap_or_default()
    }
}
