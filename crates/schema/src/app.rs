//! All the versions of one app, and which of them a client may speak.

use crate::effects::Effects;
use crate::flaws::Flaws;
use crate::keys::ForeignKey;
use crate::lens::Lens;
use crate::pack::{PACKED_VERSIONS, VersionPack};
use crate::plan::Plan;
use crate::storage::Storage;
use crate::upgrade::wording::may_fail;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::{AppId, Code, Result, Version};

/// Past this many, the lens on the oldest storage makes room.
const CACHED_LENSES: usize = 256;

/// By the version of the database, then of the client.
type Lenses = BTreeMap<(Version, Version), Arc<Lens>>;
type LastKeys = BTreeMap<Version, Arc<[ForeignKey]>>;

/// Cheap to clone. A clone doesn't see versions that are added later.
#[derive(Clone, Debug, Default)]
pub struct App(Arc<Versions>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Versions {
    /// The oldest, once [`App::keep`] has found them retired.
    packs: Vec<VersionPack>,
    whole: Vec<Arc<AppVersion>>,
    /// The newest version whose migration changes rows.
    last_change_of_data: Version,
    #[serde(skip)]
    lenses: Mutex<Lenses>,
    /// The answers of [`App::reads_rows`].
    #[serde(skip)]
    tested: Mutex<BTreeMap<Version, bool>>,
    /// No version that is published today adds to them.
    #[serde(skip)]
    flaws: Arc<OnceLock<Flaws>>,
    /// The answers of [`App::effects`].
    #[serde(skip)]
    effects: Mutex<BTreeMap<Version, Arc<Effects>>>,
    /// The foreign keys that each version is the last to have.
    #[serde(skip)]
    last_keys: Mutex<LastKeys>,
}

impl Versions {
    fn copy(&self) -> Self {
        let (packs, whole) = (self.packs.clone(), self.whole.clone());
        let lenses = Mutex::new(self.lenses.lock().clone());
        let (tested, flaws) = (Mutex::default(), self.flaws.clone());
        let (last_change_of_data, effects) = (self.last_change_of_data, Mutex::default());
        let last_keys = Mutex::default();
        Self { packs, whole, last_change_of_data, lenses, tested, flaws, effects, last_keys }
    }

    fn packed(&self) -> usize {
        self.packs.len() * PACKED_VERSIONS
    }

    fn add(&mut self, version: Arc<AppVersion>) {
        let count = self.packed() + self.whole.len();
        assert_eq!(version.version.0 as usize, count + 1, "versions come in order");
        if Plan::has_stages(&version) {
            self.last_change_of_data = version.version;
        }
        if !Plan::is_current(&version) {
            self.flaws = Arc::default();
        }
        self.lenses.get_mut().retain(|(_, client), _| *client >= version.oldest_live);
        self.whole.push(version);
    }

    /// An equal app that is in memory already, or else this one.
    fn shared(self) -> App {
        static KNOWN: Mutex<BTreeMap<(AppId, Version), Weak<Versions>>> =
            Mutex::new(BTreeMap::new());
        let Some(key) = self.whole.last().map(|last| (last.app, last.version)) else {
            return App::default();
        };
        let is_equal = |known: &Arc<Self>| {
            let mut pairs = known.whole.iter().zip(&self.whole);
            known.packs == self.packs && pairs.all(|(a, b)| Arc::ptr_eq(a, b) || a == b)
        };
        let mut known = KNOWN.lock();
        if let Some(found) = known.get(&key).and_then(Weak::upgrade).filter(is_equal) {
            return App(found);
        }
        let app = App(Arc::new(self));
        known.extract_if((key.0, Version(0))..key, |_, it| it.strong_count() == 0).for_each(drop);
        known.insert(key, Arc::downgrade(&app.0));
        app
    }
}

impl FromIterator<Arc<AppVersion>> for App {
    fn from_iter<I: IntoIterator<Item = Arc<AppVersion>>>(all: I) -> Self {
        let mut versions = Versions::default();
        all.into_iter().for_each(|version| versions.add(version));
        Self(Arc::new(versions))
    }
}

impl Serialize for App {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for App {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Versions::deserialize(deserializer).map(Versions::shared)
    }
}

impl App {
    /// Adds the next version.
    pub fn push(&mut self, version: Arc<AppVersion>) {
        let mut versions = self.0.copy();
        versions.add(version);
        self.0 = Arc::new(versions);
    }

    /// As [`App::push`], for an app that stays in memory. It packs retired versions, and shares all
    /// that it has, lenses included, with every equal app in the process.
    pub fn keep(&mut self, version: Arc<AppVersion>) {
        let (mut versions, oldest_live) = (self.0.copy(), version.oldest_live);
        versions.add(version);
        while versions.packed() + PACKED_VERSIONS < oldest_live.0 as usize {
            let retired: Vec<_> = versions.whole.drain(..PACKED_VERSIONS).collect();
            versions.packs.push(VersionPack::new(&retired));
        }
        *self = versions.shared();
    }

    /// The same app, in which no version from `first` on is packed.
    pub fn unpacked_from(&self, first: Version) -> Self {
        let kept = first.0.saturating_sub(1) as usize / PACKED_VERSIONS;
        if kept >= self.0.packs.len() {
            return self.clone();
        }
        let mut versions = self.0.copy();
        let opened = versions.packs.split_off(kept);
        versions.whole.splice(0..0, opened.iter().flat_map(VersionPack::versions));
        Self(Arc::new(versions))
    }

    /// Those that aren't packed, which are all of them unless [`App::keep`] added them.
    pub fn versions(&self) -> &[Arc<AppVersion>] {
        &self.0.whole
    }

    /// `None` for one that is packed, too.
    pub fn version(&self, version: Version) -> Option<&Arc<AppVersion>> {
        self.0.whole.get((version.0 as usize).checked_sub(self.0.packed() + 1)?)
    }

    pub fn newest(&self) -> Version {
        Version((self.0.packed() + self.0.whole.len()) as u32)
    }

    pub fn oldest_live(&self) -> Version {
        self.0.whole.last().map_or(Version(0), |newest| newest.oldest_live)
    }

    pub fn locked(&self) -> bool {
        self.0.whole.last().is_some_and(|newest| newest.locked)
    }

    /// Whether upgrading from `from` changes rows, so that even an idle database should.
    pub fn changes_data(&self, from: Version) -> bool {
        from < self.0.last_change_of_data
    }

    /// Whether upgrading from `from` changes rows, restates them, or tests them against a new rule.
    /// Even an idle database should then try, so that the feed has its rows as they now read, and a
    /// failure is known before its version is retired.
    pub fn reads_rows(&self, from: Version) -> bool {
        if from >= self.newest() || self.changes_data(from) {
            return from < self.newest();
        }
        *self.0.tested.lock().entry(from).or_insert_with(|| {
            let app = self.unpacked_from(from);
            if app.versions().iter().any(|it| it.version > from && !it.restated.is_empty()) {
                return true;
            }
            let storage = |version| Some(Plan::of(app.version(version)?).ok()?.storage);
            storage(from).zip(storage(app.newest())).is_some_and(|(old, new)| may_fail(&old, &new))
        })
    }

    pub(crate) fn known_effects(&self) -> MutexGuard<'_, BTreeMap<Version, Arc<Effects>>> {
        self.0.effects.lock()
    }

    pub(crate) fn known_last_keys(&self) -> MutexGuard<'_, LastKeys> {
        self.0.last_keys.lock()
    }

    pub(crate) fn flaws(&self) -> &Flaws {
        self.0.flaws.get_or_init(|| Flaws::of(self))
    }

    /// Whether a version after `from`, up to `to`, keeps the default of a column that it adds from history.
    pub fn misses_defaults(&self, from: Version, to: Version) -> bool {
        self.flaws().missed_defaults.iter().any(|it| from < it.version && it.version <= to)
    }

    /// Whether a database at this version may have the children of a table that was made again.
    pub fn may_have_heirs(&self, stored: Version) -> bool {
        self.flaws().heirs.iter().any(|it| it.0 <= stored)
    }

    /// The names that a lens has for those tables.
    pub fn made_again(&self, lens: &Lens) -> Vec<String> {
        let tables =
            lens.tables().filter(|table| self.flaws().heirs.iter().any(|it| it.1 == table.id));
        tables.map(|table| table.name.clone()).collect()
    }

    /// The versions up to `last` that use rows, and that were published with no trial under a home's limits.
    pub fn untried(&self, last: Version) -> Vec<Version> {
        let app = self.unpacked_from(Version(1));
        let all = app.versions().iter().take(last.0 as usize);
        all.filter(|it| !Plan::is_current(it) && Plan::has_stages(it))
            .map(|it| it.version)
            .collect()
    }

    /// Whether a replay of this version draws the random numbers that a home does.
    pub fn draws_alike(&self, version: Version) -> bool {
        self.version(version).is_some_and(|version| Plan::is_current(version))
    }

    /// Refuses a version that is retired or not published.
    pub fn admit(&self, version: Version) -> Result<()> {
        let name = self.0.whole.first().map_or("the app", |first| &first.app_name);
        let (oldest, newest) = (self.oldest_live(), self.newest());
        if version == Version(0) || version > newest {
            return Err(Code::NotFound
                .error(format!("{name} has no schema version {version}: the newest is {newest}")));
        }
        if version < oldest {
            return Err(Code::VersionRetired.error(format!(
                "schema version {version} of {name} is retired: update the client to a version \
                 from {oldest} to {newest}"
            )));
        }
        Ok(())
    }

    /// The lens for a client of `asked` on a database that is at `stored`. A client that names no
    /// version gets the database's own.
    pub fn lens(&self, stored: Version, asked: Option<Version>) -> Result<Arc<Lens>> {
        asked.map_or(Ok(()), |asked| self.admit(asked))?;
        self.past_lens(stored, asked.unwrap_or(stored))
    }

    /// Like [`App::lens`], for any version that was live when `stored` was the newest.
    pub fn past_lens(&self, stored: Version, client: Version) -> Result<Arc<Lens>> {
        if let Some(lens) = self.0.lenses.lock().get(&(stored, client)) {
            return Ok(lens.clone());
        }
        let lens = Arc::new(self.unpacked_from(client.min(stored)).build_lens(stored, client)?);
        crate::sql::effort::end_if_stopped();
        let mut lenses = self.0.lenses.lock();
        if lenses.len() >= CACHED_LENSES {
            lenses.pop_first();
        }
        Ok(lenses.entry((stored, client)).or_insert(lens).clone())
    }

    fn build_lens(&self, stored: Version, client: Version) -> Result<Lens> {
        let (Some(newest), Some(spoken)) = (self.version(stored), self.version(client)) else {
            if stored == Version(0) && client == stored {
                return Ok(Lens::new(&Storage::default(), &Schema::default(), client));
            }
            return Err(Code::NotFound.error(format!(
                "there is no schema version {}: the newest is {}",
                if self.version(client).is_none() { client } else { stored },
                self.newest()
            )));
        };
        if client > stored {
            return Err(Code::Conflict.error(format!(
                "this database could not upgrade past schema version {stored}, so it can't serve \
                 version {client}: `tidewater schema status {}` says why",
                newest.app_name
            )));
        }
        if client < newest.oldest_live {
            return Err(Code::VersionRetired.error(format!(
                "schema version {client} was retired by version {stored}: ask for a version from {}",
                newest.oldest_live
            )));
        }
        let mut lens = Lens::of_client(self, &Plan::of(newest)?.storage, [newest, spoken])?;
        let app = self.unpacked_from(newest.oldest_live);
        for live in (newest.oldest_live.0..=stored.0).filter_map(|n| app.version(Version(n))) {
            lens.claim_names(&live.schema);
        }
        lens.identify(newest, spoken);
        Ok(lens)
    }
}
