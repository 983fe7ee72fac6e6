//! Apps' versions in a group's memory.
//!
//! A group keeps every version, since a database may have slept through any number of them. Those
//! that are retired are packed, and all of a node's groups share one copy.

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::fmt;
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
#[derive(Clone, Default)]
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

/// Stands where the first format has the length of its list of whole versions.
const PACKED_FORMAT: u64 = u64::MAX;

impl Serialize for Logged {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (PACKED_FORMAT, (&self.apps, &self.order)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Logged {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, EitherFormat)
    }
}

struct EitherFormat;

impl<'de> Visitor<'de> for EitherFormat {
    type Value = Logged;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a group's app versions")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Logged, A::Error> {
        let cut_short = || A::Error::custom("the versions are cut short");
        let count: u64 = fields.next_element()?.ok_or_else(cut_short)?;
        let mut logged = Logged::default();
        if count == PACKED_FORMAT {
            (logged.apps, logged.order) = fields.next_element()?.ok_or_else(cut_short)?;
            return Ok(logged);
        }
        for _ in 0..count {
            let (version, time) = fields.next_element()?.ok_or_else(cut_short)?;
            logged.add(&version, time);
        }
        Ok(logged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_versions_come_back_whole_from_either_format() {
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
        };
        let all: Vec<_> = (2..540).map(|n| (Arc::new(version(n)), Timestamp(n.into()))).collect();
        let whole = postcard::to_stdvec(&all).unwrap();
        let packed = postcard::to_stdvec(&postcard::from_bytes::<Logged>(&whole).unwrap()).unwrap();
        assert!(packed.len() < whole.len() / 10);
        let logged: Logged = postcard::from_bytes(&packed).unwrap();
        assert_eq!(logged.select(0, |_, _, _| true), all);
        assert_eq!(logged.select(300, |at, _, _| at < 302), all[300..302]);
    }
}
