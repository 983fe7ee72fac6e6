//! All the versions of one app, and which of them a client may speak.

use crate::lens::Lens;
use crate::plan::Plan;
use crate::storage::Storage;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::{Code, Result, Version};

/// Past this many, the lens on the oldest storage makes room.
const CACHED_LENSES: usize = 256;

/// By the version of the database, then of the client.
type Lenses = BTreeMap<(Version, Version), Arc<Lens>>;

/// Cheap to clone. A clone doesn't see versions that are added later.
#[derive(Clone, Debug, Default)]
pub struct App {
    versions: Arc<Vec<Arc<AppVersion>>>,
    /// The newest version whose migration changes rows.
    last_change_of_data: Version,
    lenses: Arc<Mutex<Lenses>>,
}

impl FromIterator<Arc<AppVersion>> for App {
    fn from_iter<I: IntoIterator<Item = Arc<AppVersion>>>(versions: I) -> Self {
        let mut app = Self::default();
        versions.into_iter().for_each(|version| app.push(version));
        app
    }
}

impl App {
    /// Adds the next version.
    pub fn push(&mut self, version: Arc<AppVersion>) {
        assert_eq!(version.version, self.newest().next(), "versions come in order");
        if Plan::has_stages(&version) {
            self.last_change_of_data = version.version;
        }
        let mut lenses = self.lenses.lock().clone();
        lenses.retain(|(_, client), _| *client >= version.oldest_live);
        self.lenses = Arc::new(Mutex::new(lenses));
        Arc::make_mut(&mut self.versions).push(version);
    }

    pub fn versions(&self) -> &[Arc<AppVersion>] {
        &self.versions
    }

    pub fn version(&self, version: Version) -> Option<&Arc<AppVersion>> {
        self.versions.get((version.0 as usize).checked_sub(1)?)
    }

    pub fn newest(&self) -> Version {
        Version(self.versions.len() as u32)
    }

    pub fn oldest_live(&self) -> Version {
        self.versions.last().map_or(Version(0), |newest| newest.oldest_live)
    }

    pub fn locked(&self) -> bool {
        self.versions.last().is_some_and(|newest| newest.locked)
    }

    /// Whether upgrading from `from` changes rows, so that even an idle database should.
    pub fn changes_data(&self, from: Version) -> bool {
        from < self.last_change_of_data
    }

    /// Refuses a version that is retired or not published.
    pub fn admit(&self, version: Version) -> Result<()> {
        let name = self.versions.first().map_or("the app", |first| &first.app_name);
        let (oldest, newest) = (self.oldest_live(), self.newest());
        if self.version(version).is_none() {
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
        if let Some(lens) = self.lenses.lock().get(&(stored, client)) {
            return Ok(lens.clone());
        }
        let lens = Arc::new(self.build_lens(stored, client)?);
        let mut lenses = self.lenses.lock();
        if lenses.len() >= CACHED_LENSES {
            lenses.pop_first();
        }
        Ok(lenses.entry((stored, client)).or_insert(lens).clone())
    }

    fn build_lens(&self, stored: Version, client: Version) -> Result<Lens> {
        let (Some(newest), Some(spoken)) = (self.version(stored), self.version(client)) else {
            if stored == Version(0) && client == stored {
                let empty = Schema::default();
                return Ok(Lens::new(&Storage::default(), &empty, &empty, client));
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
        let mut lens =
            Lens::new(&Plan::of(newest)?.storage, &newest.schema, &spoken.schema, client);
        for live in &self.versions[newest.oldest_live.0 as usize - 1..stored.0 as usize] {
            lens.claim_names(&live.schema);
        }
        Ok(lens)
    }
}
