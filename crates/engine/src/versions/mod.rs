//! An app's versions at the edge: each one's view of the same b-trees, upgrades, and locks.

use std::sync::Arc;
use tidewater_model::Version;
use tidewater_model::schema::AppVersion;

/// The versions of one app that a group has logged. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct App {
    versions: Vec<Arc<AppVersion>>,
}

impl App {
    /// Adds the next version.
    pub fn push(&mut self, version: Arc<AppVersion>) {
        self.versions.push(version);
    }

    pub fn newest(&self) -> Version {
        Version(self.versions.len() as u32)
    }
}
