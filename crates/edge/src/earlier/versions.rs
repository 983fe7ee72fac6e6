//! Apps' versions as 0.3.1 and earlier kept them: each one whole, and the retired ones compressed together.

use crate::versions::Logged;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_engine::App;
use tidewater_formats::codec;
use tidewater_model::schema::AppVersion;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, Timestamp, Version};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WholeVersions {
    apps: BTreeMap<AppId, WholeApp>,
    order: Vec<(AppId, Version, Timestamp)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct WholeApp {
    packs: Vec<Bytes>,
    whole: Vec<Arc<AppVersion>>,
    last_change_of_data: Version,
}

type Converted = Arc<[Arc<StoredVersion>]>;

impl WholeVersions {
    /// `None` if there are no versions.
    pub fn convert(self) -> Option<Logged> {
        let apps = BTreeMap::from_iter(self.apps.into_iter().map(|(id, it)| (id, it.convert())));
        let stored = |(app, version, time): (_, Version, _)| {
            (apps[&app][version.0 as usize - 1].clone(), time)
        };
        let versions = Vec::from_iter(self.order.into_iter().map(stored));
        (!versions.is_empty()).then(|| Logged::converted(versions))
    }
}

impl WholeApp {
    /// It takes milliseconds for each version, and a node's groups nearly all have the same ones.
    fn convert(self) -> Converted {
        static DONE: Mutex<BTreeMap<[u8; 32], Converted>> = Mutex::new(BTreeMap::new());
        let unpack = |pack: &Bytes| -> Vec<Arc<AppVersion>> {
            let plain = zstd::decode_all(&pack[..]).expect("a checksummed pack decodes");
            codec::decode(&plain).expect("a checksummed pack decodes")
        };
        let convert = || {
            let app: App = self.packs.iter().flat_map(unpack).chain(self.whole.clone()).collect();
            app.stored_from(Version(1)).cloned().collect()
        };
        let key = blake3::hash(&codec::encode(&self)).into();
        DONE.lock().entry(key).or_insert_with(convert).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_formats::stored::LEDGER;

    /// Of two apps, which have each retired enough for four packs.
    fn versions() -> Vec<(Arc<AppVersion>, Timestamp)> {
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
            withdraws: false,
        };
        (2..540).map(|n| (Arc::new(version(n)), Timestamp(n.into()))).collect()
    }

    /// An old checkpoint has the same reader for them as this, an old ledger's third kind of frame.
    fn read_as_0_2_0_listed(all: &[(Arc<AppVersion>, Timestamp)]) -> Logged {
        #[derive(Deserialize)]
        enum Frame {
            Databases,
            Gone,
            Versions(WholeVersions),
        }
        let list = Vec::from_iter(all.iter().map(|(it, time)| {
            let head = (it.app, &it.app_name, it.version, it.published_at);
            (head, &it.sql, it.locked, it.oldest_live, &it.schema, &it.plan, time)
        }));
        let bytes = postcard::to_stdvec(&(2u8, list)).unwrap();
        let Frame::Versions(whole) = LEDGER.decode_body(1, &bytes).unwrap() else {
            panic!("it is another kind of frame")
        };
        whole.convert().unwrap_or_default()
    }

    #[test]
    fn the_list_of_0_2_0_shrinks_and_comes_back_whole_with_the_versions_added_since() {
        let all = versions();
        for listed in [all.len(), 300, 0] {
            let mut logged = read_as_0_2_0_listed(&all[..listed]);
            all[listed..].iter().for_each(|(version, time)| logged.add_whole(version, *time));
            let stored = codec::encode(&logged.since(0));
            assert!(stored.len() < codec::size(&all) / 10);
            let logged = Logged::new(codec::decode(&stored).unwrap());
            let whole = |(it, time): (Arc<StoredVersion>, _)| {
                (logged.apps[&it.app].version(it.version).unwrap(), time)
            };
            assert_eq!(Vec::from_iter(logged.since(0).into_iter().map(whole)), all);
            assert_eq!(Vec::from_iter(logged.since(300).into_iter().map(whole)), all[300..]);
        }
    }
}
