//! Apps' versions in a group's memory.
//!
//! A group keeps every version, since a database may have slept through any number of them. A node
//! is in many groups, so they share one copy of each.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use tidewater_engine::App;
use tidewater_model::schema::AppVersion;
use tidewater_model::{AppId, Version};

pub type Apps = BTreeMap<AppId, App>;

/// Adds a version if it is its app's next, and returns the copy that was kept.
pub fn add_version(apps: &mut Apps, version: &Arc<AppVersion>) -> Option<Arc<AppVersion>> {
    let is_next = newest_version(apps, version.app).next() == version.version;
    let kept = is_next.then(|| shared(version))?;
    apps.entry(version.app).or_default().push(kept.clone());
    Some(kept)
}

pub fn newest_version(apps: &Apps, app: AppId) -> Version {
    apps.get(&app).map_or(Version(0), App::newest)
}

/// Gives an equal value, so that nodes which share a process can't tell.
fn shared(version: &Arc<AppVersion>) -> Arc<AppVersion> {
    static KNOWN: Mutex<BTreeMap<(AppId, Version), Weak<AppVersion>>> = Mutex::new(BTreeMap::new());
    let mut known = KNOWN.lock().unwrap_or_else(PoisonError::into_inner);
    let known = known.entry((version.app, version.version)).or_default();
    known.upgrade().filter(|known| known == version).unwrap_or_else(|| {
        *known = Arc::downgrade(version);
        version.clone()
    })
}
