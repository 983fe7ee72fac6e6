//! Apps' versions in a group's memory.
//!
//! A group keeps every version, since a database may have slept through any number of them. Those
//! that are retired are packed, and all of a node's groups share one copy.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_engine::App;
use tidewater_model::schema::AppVersion;
use tidewater_model::{AppId, Timestamp, Version};

pub type Apps = BTreeMap<AppId, App>;

/// Adds a version if it is its app's next, and says whether it was.
pub fn add_version(apps: &mut Apps, version: &Arc<AppVersion>) -> bool {
    let is_next = newest_version(apps, version.app).next() == version.version;
    if is_next {
        apps.entry(version.app).or_default().keep(version.clone());
    }
    is_next
}

pub fn newest_version(apps: &Apps, app: AppId) -> Version {
    apps.get(&app).map_or(Version(0), App::newest)
}

/// Every version that a group has logged.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Logged {
    pub apps: Apps,
    order: Vec<(AppId, Version, Timestamp)>,
}

impl Logged {
    pub fn add(&mut self, version: &Arc<AppVersion>, time: Timestamp) {
        if add_version(&mut self.apps, version) {
            self.order.push((version.app, version.version, time));
        }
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

    /// Those from place `first` on that are wanted, in order and with their times.
    pub fn select(
        &self,
        first: usize,
        wanted: impl Fn(usize, AppId, Version) -> bool,
    ) -> Vec<(Arc<AppVersion>, Timestamp)> {
        let mut unpacked = Apps::new();
        let chosen = (first..).zip(&self.order[first..]).filter(|(at, it)| wanted(*at, it.0, it.1));
        let load = |(_, &(id, version, time))| {
            let app = unpacked.entry(id).or_insert_with(|| self.apps[&id].unpacked_from(version));
            (app.version(version).expect("it was logged").clone(), time)
        };
        chosen.map(load).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_formats::{codec, stored::LEDGER};

    type Versions = Vec<(Arc<AppVersion>, Timestamp)>;

    /// Of two apps, which have each retired enough for four packs.
    fn versions() -> Versions {
        let version = |n: u32| AppVersion {
            app: AppId(n % 2),
            app_name: "app".into(),
            version: Version(n / 2),
            published_at: Timestamp(n.into()),
            sql: format!("-- {n}{}", " and so on".repeat(500)),
            locked: false,
            oldest_live: Version((n / 2).max(4) - 3),
            schema: Default::default(),
            plan: Default::default(),
            restated: Vec::new(),
        };
        (2..540).map(|n| (Arc::new(version(n)), Timestamp(n.into()))).collect()
    }

    fn assert_packed_and_whole(logged: &Logged, all: &Versions) {
        let packed = codec::encode(logged);
        assert!(packed.len() < codec::size(all) / 10);
        let logged: Logged = codec::decode(&packed).unwrap();
        assert_eq!(logged.select(0, |_, _, _| true), *all);
        assert_eq!(logged.select(300, |at, _, _| at < 302), all[300..302]);
    }

    #[test]
    fn packed_versions_come_back_whole() {
        let (all, mut logged) = (versions(), Logged::default());
        all.iter().for_each(|(version, time)| logged.add(version, *time));
        assert_packed_and_whole(&logged, &all);
    }

    /// An old checkpoint has the same reader for them as this, an old ledger's third kind of frame.
    fn read_as_0_2_0_listed(all: &[(Arc<AppVersion>, Timestamp)]) -> Logged {
        #[derive(Deserialize)]
        enum Frame {
            Databases,
            Gone,
            Versions(Logged),
        }
        let list = Vec::from_iter(all.iter().map(|(it, time)| {
            let head = (it.app, &it.app_name, it.version, it.published_at);
            (head, &it.sql, it.locked, it.oldest_live, &it.schema, &it.plan, time)
        }));
        let bytes = postcard::to_stdvec(&(2u8, list)).unwrap();
        let Frame::Versions(logged) = LEDGER.decode_body(1, &bytes).unwrap() else {
            panic!("it is another kind of frame")
        };
        logged
    }

    #[test]
    fn the_list_of_0_2_0_is_packed_and_comes_back_whole_with_the_versions_added_since() {
        let all = versions();
        for listed in [all.len(), 300] {
            let mut logged = read_as_0_2_0_listed(&all[..listed]);
            all[listed..].iter().for_each(|(version, time)| logged.add(version, *time));
            assert_packed_and_whole(&logged, &all);
        }
    }
}
