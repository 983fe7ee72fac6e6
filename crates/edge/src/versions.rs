//! Apps' versions in a group's memory.
//!
//! A group keeps every version, since a database may have slept through any number of them. Each
//! takes about the room of its change, and all of a node's groups share one copy.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_engine::App;
use tidewater_model::schema::AppVersion;
use tidewater_model::versions::{Revision, StoredVersion};
use tidewater_model::{AppId, Timestamp, Version};

pub type Apps = BTreeMap<AppId, App>;
/// Versions in the order in which they were logged, each with that time. One comes again for each
/// change to its rollout.
pub type Timed = Vec<(Arc<StoredVersion>, Timestamp)>;

/// Takes a version if it is its app's next, or its newest with a later rollout, and says whether it was.
pub fn add_version(apps: &mut Apps, version: &Arc<StoredVersion>) -> bool {
    let mut app = apps.get(&version.app).cloned().unwrap_or_default();
    if app.is_followed_by(version) {
        app.add(version.clone());
    } else if app.last().is_some_and(|last| version.has_later_rollout_than(last)) {
        app.set_rollout(version.rollout.clone());
    } else {
        return false;
    }
    app.share();
    apps.insert(version.app, app);
    true
}

pub fn revision(apps: &Apps, app: AppId) -> Revision {
    apps.get(&app).and_then(App::last).map(|last| last.revision()).unwrap_or_default()
}

pub fn newest_version(apps: &Apps, app: AppId) -> Version {
    apps.get(&app).map_or(Version(0), App::newest)
}

/// Every version that a group has logged.
#[derive(Clone, Default)]
pub struct Logged {
    pub apps: Apps,
    order: Vec<(AppId, Version, Timestamp)>,
    /// Whether the ledger has them only as 0.3.1 or earlier wrote them.
    is_converted: bool,
}

impl Serialize for Logged {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.since(0).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Logged {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut logged = Self::default();
        for (version, time) in Timed::deserialize(deserializer)? {
            let is_repeat =
                logged.apps.get(&version.app).is_some_and(|it| it.last() == Some(&version));
            if is_repeat || add_version(&mut logged.apps, &version) {
                logged.order.push((version.app, version.version, time));
            }
        }
        Ok(logged)
    }
}

impl Logged {
    pub fn new(versions: Timed) -> Self {
        let (mut logged, mut by_app) = (Self::default(), BTreeMap::<_, Vec<_>>::new());
        for (version, time) in versions {
            logged.order.push((version.app, version.version, time));
            let all = by_app.entry(version.app).or_default();
            all.pop_if(|last: &mut Arc<StoredVersion>| last.version == version.version);
            all.push(version);
        }
        logged.apps = by_app.into_iter().map(|(id, all)| (id, App::from_iter(all))).collect();
        logged.apps.values_mut().for_each(App::share);
        logged
    }

    pub fn converted(versions: Timed) -> Self {
        Self { is_converted: true, ..Self::new(versions) }
    }

    pub fn add(&mut self, version: &Arc<StoredVersion>, time: Timestamp) {
        if add_version(&mut self.apps, version) {
            self.order.push((version.app, version.version, time));
        }
    }

    /// For the log of 0.3.1 or earlier.
    pub fn add_whole(&mut self, version: &AppVersion, time: Timestamp) {
        let app = self.apps.get(&version.app).cloned().unwrap_or_default();
        self.add(&app.to_stored(version), time);
    }

    pub fn count(&self) -> usize {
        self.order.len()
    }

    /// When the version at this place in the order was logged.
    pub fn time_of(&self, place: usize) -> Option<Timestamp> {
        self.order.get(place).map(|(_, _, time)| *time)
    }

    /// The places from `first` on of those that are wanted.
    pub fn places(
        &self,
        first: usize,
        wanted: impl Fn(usize, AppId, Version) -> bool,
    ) -> impl Iterator<Item = usize> {
        (first..self.order.len())
            .filter(move |at| wanted(*at, self.order[*at].0, self.order[*at].1))
    }

    /// The version at a place in the order, as the lake takes it.
    pub fn for_lake(&self, place: usize) -> (Arc<StoredVersion>, Timestamp) {
        let (app, version, time) = self.order[place];
        (self.apps[&app].for_lake(version).expect("it was logged"), time)
    }

    /// Those from place `first` on.
    pub fn since(&self, first: usize) -> Timed {
        let load = |&(app, version, time)| {
            (self.apps[&app].stored(version).expect("it was logged").clone(), time)
        };
        self.order[first..].iter().map(load).collect()
    }

    /// What a ledger that has so many versions lacks, with the place of the first.
    pub fn take_news(&mut self, written: usize) -> Option<(usize, Timed)> {
        let first = if std::mem::take(&mut self.is_converted) { 0 } else { written };
        (first < self.count()).then(|| (first, self.since(first)))
    }
}
