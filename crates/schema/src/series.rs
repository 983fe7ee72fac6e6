//! An app's stored versions in memory. Each is decoded when it is asked for, so that an app costs
//! little more than its changes, however many versions it has.

use crate::lone_lock::LoneLock;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use tidewater_model::Version;
use tidewater_model::rollout::Rollout;
use tidewater_model::schema::AppVersion;
use tidewater_model::versions::{Chain, Image, StoredVersion};

/// How many retired versions stay decoded. Live ones all do.
const DECODED_RETIRED: usize = 16;

#[derive(Debug, Default)]
pub struct Series {
    chains: Vec<Arc<Chain>>,
    decoded: LoneLock<Decoded>,
    newest_image: OnceLock<Option<Image>>,
}

#[derive(Clone, Debug, Default)]
struct Decoded {
    live: BTreeMap<Version, Arc<AppVersion>>,
    /// The last to be used comes last.
    retired: VecDeque<Arc<AppVersion>>,
}

impl Decoded {
    fn get(&mut self, version: Version) -> Option<Arc<AppVersion>> {
        self.live.get(&version).cloned().or_else(|| {
            let found = self.retired.iter().position(|it| it.version == version)?;
            self.retired.remove(found).inspect(|it| self.retired.push_back(it.clone()))
        })
    }

    fn add(&mut self, version: Arc<AppVersion>, oldest_live: Version) -> Arc<AppVersion> {
        if version.version >= oldest_live {
            return self.live.entry(version.version).or_insert(version).clone();
        }
        if self.retired.len() == DECODED_RETIRED {
            self.retired.pop_front();
        }
        self.retired.push_back(version.clone());
        version
    }
}

impl Clone for Series {
    fn clone(&self) -> Self {
        let decoded = self.decoded.clone();
        Self { chains: self.chains.clone(), decoded, newest_image: OnceLock::new() }
    }
}

impl Series {
    pub fn first(&self) -> Option<&Arc<StoredVersion>> {
        self.chains.first()?.0.first()
    }

    pub fn last(&self) -> Option<&Arc<StoredVersion>> {
        self.chains.last()?.0.last()
    }

    pub fn has_same_versions(&self, other: &Self) -> bool {
        let digest = |chain: &Arc<Chain>| chain.0.last().map(|it| it.digest);
        self.chains.iter().map(digest).eq(other.chains.iter().map(digest))
            && self.last().map(|it| &it.rollout) == other.last().map(|it| &it.rollout)
    }

    /// How to store the next version.
    pub fn next(&self, version: &AppVersion) -> StoredVersion {
        self.chains.last().map_or_else(|| StoredVersion::alone(version), |it| it.next(version))
    }

    pub fn add(&mut self, stored: Arc<StoredVersion>, decoded: Option<Arc<AppVersion>>) {
        let (known, oldest_live) = (self.decoded.get_mut(), stored.oldest_live);
        let retired = Vec::from_iter(known.live.extract_if(..oldest_live, |_, _| true));
        for version in retired.into_iter().map(|it| it.1).chain(decoded) {
            known.add(version, oldest_live);
        }
        self.chains.extend(stored.base.is_none().then(Arc::default));
        self.last_chain().0.push(stored);
    }

    pub fn add_image(&mut self, image: &Image) {
        self.last_chain().add_image(image);
    }

    pub fn set_rollout(&mut self, rollout: Option<Arc<Rollout>>) {
        let last = self.last_chain().0.last_mut().expect("no chain is empty");
        Arc::make_mut(last).rollout = rollout;
    }

    fn last_chain(&mut self) -> &mut Chain {
        self.newest_image.take();
        Arc::make_mut(self.chains.last_mut().expect("the first version is a checkpoint"))
    }

    fn chain_of(&self, version: Version) -> Option<&Chain> {
        let after = self.chains.partition_point(|chain| chain.0[0].version <= version);
        Some(&self.chains[after.checked_sub(1)?])
    }

    pub fn stored(&self, version: Version) -> Option<&Arc<StoredVersion>> {
        self.chain_of(version)?.get(version)
    }

    pub fn version(&self, version: Version) -> Option<Arc<AppVersion>> {
        if let Some(known) = self.decoded.lock().get(version) {
            return Some(known);
        }
        let decoded = Arc::new(self.chain_of(version)?.version(version)?);
        Some(self.decoded.lock().add(decoded, self.last()?.oldest_live))
    }

    pub fn image(&self, version: Version) -> Option<Image> {
        let read = || self.chain_of(version)?.image(version);
        match version == self.last()?.version {
            true => self.newest_image.get_or_init(read).clone(),
            false => read(),
        }
    }
}
