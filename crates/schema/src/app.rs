//! All the versions of one app, and which of them a client may speak.

use crate::effects::{Effects, KnownStakes};
use crate::flaws::Flaws;
use crate::following::has_other_formulas;
use crate::keys::{ForeignKey, SuspectIndex};
use crate::lens::{LastTriggers, Lens};
use crate::lone_lock::{LoneGuard, LoneLock, assert_none_is_held};
use crate::plan::{KEYED, Plan};
use crate::series::Series;
use crate::storage::Storage;
use crate::upgrade::wording::may_fail;
use crate::withdrawals::Withdrawn;
use parking_lot::Mutex;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use tidewater_model::rollout::Rollout;
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::versions::{Image, StoredVersion};
use tidewater_model::{AppId, Code, Result, Version};

thread_local!(static APART: Cell<u64> = const { Cell::new(0) });

/// Past this many, the lens on the oldest storage makes room.
const CACHED_LENSES: usize = 256;

/// By the version of the database, then of the client.
type Lenses = BTreeMap<(Version, Version), Arc<Lens>>;
type Turns = BTreeMap<(Version, Version), Weak<Mutex<()>>>;
type Suspects = BTreeMap<Version, Arc<[SuspectIndex]>>;
type LastKeys = BTreeMap<Version, Arc<[ForeignKey]>>;

/// Cheap to clone. A clone doesn't see versions that are added later.
#[derive(Clone, Debug, Default)]
pub struct App(Arc<Versions>);

#[derive(Debug, Default)]
struct Versions {
    series: Series,
    /// Those that are taken to be other than they were published.
    replaced: BTreeMap<Version, Arc<AppVersion>>,
    /// The newest version whose migration changes rows, and that no database passes over.
    last_change_of_data: Version,
    /// In the order of their withdrawals.
    withdrawn: Vec<Withdrawn>,
    lenses: LoneLock<Lenses>,
    /// Whoever builds a lens holds its lock.
    building: LoneLock<Turns>,
    /// The answers of [`App::reads_rows`].
    tested: LoneLock<BTreeMap<Version, bool>>,
    /// No version that is published today adds to them.
    flaws: Arc<OnceLock<Flaws>>,
    /// The answers of [`App::effects`].
    effects: LoneLock<BTreeMap<Version, Arc<Effects>>>,
    stakes: LoneLock<KnownStakes>,
    /// The foreign keys that each version is the last to have.
    last_keys: LoneLock<LastKeys>,
    /// The indexes that each version drops a keeping trigger of.
    suspects: LoneLock<Suspects>,
    /// The triggers that each version drops along with a table or column.
    last_triggers: LoneLock<LastTriggers>,
    /// The answers of [`App::up_to`] and [`App::held_at`].
    shortened: LoneLock<BTreeMap<(Version, Option<Terms>), App>>,
    /// Set if a version that it leaves out has changed them.
    later_terms: Option<Terms>,
}

/// What clients may do, as of one version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Terms {
    locked: bool,
    oldest_live: Version,
}

impl Terms {
    fn of(version: &StoredVersion) -> Self {
        Self { locked: version.locked, oldest_live: version.oldest_live }
    }
}

/// A copy is made only to be changed, so it leaves out the answers that a change may outdate.
impl Clone for Versions {
    fn clone(&self) -> Self {
        Self {
            series: self.series.clone(),
            replaced: self.replaced.clone(),
            last_change_of_data: self.last_change_of_data,
            withdrawn: self.withdrawn.clone(),
            lenses: self.lenses.clone(),
            flaws: self.flaws.clone(),
            stakes: self.stakes.map(KnownStakes::lasting),
            last_keys: self.last_keys.clone(),
            suspects: self.suspects.clone(),
            last_triggers: self.last_triggers.clone(),
            shortened: self.shortened.clone(),
            later_terms: self.later_terms,
            ..Self::default()
        }
    }
}

impl Versions {
    fn is_followed_by(&self, next: &StoredVersion) -> bool {
        let (newest, digest) = self.series.last().map(|last| (last.version, last.digest)).unzip();
        next.version == newest.unwrap_or_default().next()
            && next.base.is_none_or(|base| Some(base) == digest)
    }

    fn add(&mut self, next: Arc<StoredVersion>, decoded: Option<Arc<AppVersion>>) {
        let is_first = self.series.last().is_none();
        assert!(is_first || self.is_followed_by(&next), "versions come in order");
        if let Some(release) = next.withdrawn_release() {
            self.withdrawn.push(release..next.version);
            self.lenses.get_mut().retain(|(stored, _), _| *stored < release);
            self.last_change_of_data = self.change_of_data_before(release);
        } else if next.changes_rows {
            self.last_change_of_data = next.version;
        }
        if next.plan_format < KEYED {
            self.flaws = Arc::default();
        }
        self.shortened.get_mut().clear();
        self.lenses.get_mut().retain(|(_, client), _| *client >= next.oldest_live);
        self.last_keys.get_mut().retain(|version, _| *version >= next.oldest_live);
        self.last_triggers.get_mut().retain(|version, _| *version > next.oldest_live);
        let is_withdrawn = |version| self.withdrawn.iter().any(|run| run.start == version);
        self.suspects.get_mut().retain(|it, _| *it > next.oldest_live || is_withdrawn(*it));
        self.series.add(next, decoded);
    }

    fn change_of_data_before(&self, version: Version) -> Version {
        let stored = |version| self.series.stored(version);
        let counts = |version: &Version| {
            let changes_rows = match self.replaced.get(version) {
                Some(replaced) => replaced.changes_rows(),
                None => stored(*version).is_some_and(|it| it.changes_rows),
            };
            changes_rows
                && !self.withdrawn.iter().any(|run| (run.start..=run.end).contains(version))
        };
        (1..version.0).map(Version).rfind(counts).unwrap_or_default()
    }
}

impl FromIterator<Arc<AppVersion>> for App {
    fn from_iter<I: IntoIterator<Item = Arc<AppVersion>>>(all: I) -> Self {
        let mut app = Self::default();
        all.into_iter().for_each(|version| app.push(version));
        app
    }
}

/// They may start at any checkpoint that is no later than [`App::first_needed`]. Such an app serves
/// its newest version, and must not be asked about those that it lacks.
impl FromIterator<Arc<StoredVersion>> for App {
    fn from_iter<I: IntoIterator<Item = Arc<StoredVersion>>>(all: I) -> Self {
        let mut versions = Versions::default();
        all.into_iter().for_each(|version| versions.add(version, None));
        Self(Arc::new(versions))
    }
}

impl App {
    /// The first version that it takes to make and to serve a database at this one.
    pub fn first_needed(version: &StoredVersion) -> Version {
        let stands_alone = version.has_image() && version.first_plan_format >= KEYED;
        if stands_alone { version.oldest_live } else { Version(1) }
    }

    /// Whether this is the next version, and differs from the newest and not from a namesake of that.
    pub fn is_followed_by(&self, next: &StoredVersion) -> bool {
        self.0.is_followed_by(next)
    }

    /// How to store the next version, without an image.
    pub fn to_stored(&self, next: &AppVersion) -> Arc<StoredVersion> {
        Arc::new(self.0.series.next(next))
    }

    /// Adds the next version.
    pub fn add(&mut self, next: Arc<StoredVersion>) {
        self.add_decoded(next, None);
    }

    /// As [`App::add`], for one that has yet to be stored.
    pub fn push(&mut self, next: Arc<AppVersion>) {
        self.add_decoded(self.to_stored(&next), Some(next));
    }

    fn add_decoded(&mut self, next: Arc<StoredVersion>, decoded: Option<Arc<AppVersion>>) {
        let mut versions = Versions::clone(&self.0);
        versions.add(next, decoded);
        self.0 = Arc::new(versions);
    }

    /// Gives the newest version its image.
    pub fn add_image(&mut self, image: &Image) {
        Arc::make_mut(&mut self.0).series.add_image(image);
    }

    /// The app as it would be with these in the place of its own versions.
    pub(crate) fn with_replaced(&self, replaced: BTreeMap<Version, Arc<AppVersion>>) -> Self {
        let mut versions =
            Versions { series: self.0.series.clone(), replaced, ..Versions::default() };
        versions.last_change_of_data =
            versions.change_of_data_before(self.0.last_change_of_data.next());
        Self(Arc::new(versions))
    }

    /// Replaces that of the newest version.
    pub fn set_rollout(&mut self, rollout: Option<Arc<Rollout>>) {
        if self.rollout() != rollout.as_ref() {
            Arc::make_mut(&mut self.0).series.set_rollout(rollout);
        }
    }

    /// The app as it was when this version was the newest.
    #[must_use]
    pub fn up_to(&self, version: Version) -> Self {
        self.shortened(version, None)
    }

    /// The app for a database that a rollout holds at this version. Only the rollout's own version
    /// has its lock and retirement held: an earlier one's were in force before the pause.
    #[must_use]
    pub fn held_at(&self, version: Version) -> Self {
        if version >= self.newest() {
            return self.clone();
        }
        let terms = |version| self.stored(version).map(|it| Terms::of(it));
        let released = Version(self.last_release().0 - 1);
        self.shortened(
            version,
            terms(released.max(version)).filter(|it| Some(*it) != terms(version)),
        )
    }

    fn shortened(&self, version: Version, later_terms: Option<Terms>) -> Self {
        if version >= self.newest() {
            return self.clone();
        }
        let key = (version, later_terms);
        if let Some(known) = self.0.shortened.lock().get(&key) {
            return known.clone();
        }
        let kept = self.stored_from(self.first()).take_while(|it| it.version <= version);
        let mut app = Self::from_iter(kept.cloned());
        let versions = Arc::make_mut(&mut app.0);
        versions.later_terms = later_terms;
        versions.lenses = LoneLock::new(self.lenses_up_to(version));
        self.0.shortened.lock().entry(key).or_insert(app).clone()
    }

    /// Those that it has built, and that would be the same without its later versions. A stage or a pause
    /// hands most of an app's traffic to a shorter app at once, which could serve none of it without them.
    fn lenses_up_to(&self, version: Version) -> Lenses {
        let mut lenses = self.0.lenses.lock().clone();
        let is_as_published = self.0.replaced.is_empty();
        lenses.retain(|&(stored, _), _| {
            is_as_published && stored <= version && !self.is_withdrawn(stored)
        });
        lenses
    }

    /// Shares all that it has, lenses included, with every equal app in the process that does so.
    pub fn share(&mut self) {
        type Key = ((u64, AppId), Version);
        static KNOWN: LoneLock<BTreeMap<Key, Weak<Versions>>> = LoneLock::new(BTreeMap::new());
        let Some(key) = self.last().map(|last| ((APART.get(), last.app), last.version)) else {
            return;
        };
        let is_equal = |known: &Arc<Versions>| known.series.has_same_versions(&self.0.series);
        let mut known = KNOWN.lock();
        if let Some(found) = known.get(&key).and_then(Weak::upgrade).filter(is_equal) {
            self.0 = found;
            return;
        }
        known.extract_if((key.0, Version(0))..key, |_, it| it.strong_count() == 0).for_each(drop);
        known.insert(key, Arc::downgrade(&self.0));
    }

    /// From now on this thread's apps share nothing with other threads'. What an app has ready decides
    /// where a request runs, so simulations that shared one wouldn't replay.
    pub fn keep_this_thread_apart() {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        APART.set(NEXT.fetch_add(1, Relaxed));
    }

    /// The newest version, as it is stored.
    pub fn last(&self) -> Option<&Arc<StoredVersion>> {
        self.0.series.last()
    }

    /// The first version that it has.
    pub fn first(&self) -> Version {
        self.0.series.first().map_or(Version(1), |first| first.version)
    }

    pub fn stored(&self, version: Version) -> Option<&Arc<StoredVersion>> {
        assert!(version == Version(0) || version >= self.first(), "{version} was not fetched");
        self.0.series.stored(version)
    }

    pub fn stored_from(
        &self,
        first: Version,
    ) -> impl DoubleEndedIterator<Item = &Arc<StoredVersion>> + Clone {
        (first.0..=self.newest().0).filter_map(|number| self.stored(Version(number)))
    }

    /// The lake may have the one before a converted version whole, so that must need no other.
    pub fn for_lake(&self, version: Version) -> Option<Arc<StoredVersion>> {
        match self.stored(version)? {
            it if it.is_converted() => Some(StoredVersion::alone(&*self.version(version)?).into()),
            it => Some(it.clone()),
        }
    }

    /// One that is retired may have to be decoded, which takes a millisecond for a hundred tables.
    pub fn version(&self, version: Version) -> Option<Arc<AppVersion>> {
        self.stored(version)?;
        self.0.replaced.get(&version).cloned().or_else(|| self.0.series.version(version))
    }

    /// Those from `first` to `last` that `last` doesn't know as withdrawn, each decoded as it is reached.
    pub fn between(
        &self,
        first: Version,
        last: Version,
    ) -> impl DoubleEndedIterator<Item = Arc<AppVersion>> + Clone {
        let stands = move |it: &Version| !self.is_withdrawn_by(*it, last);
        (first.0..=last.0).map(Version).filter(stands).filter_map(|it| self.version(it))
    }

    /// Each version on the [path](App::path) from `first` to `last`, after the one that it is reached from.
    pub fn steps(
        &self,
        first: Version,
        last: Version,
    ) -> impl Iterator<Item = [Arc<AppVersion>; 2]> {
        self.path(first, last)
            .filter_map(|it| Some([self.version(Version(it.0 - 1))?, self.version(it)?]))
    }

    /// All that it has.
    pub fn versions(&self) -> impl DoubleEndedIterator<Item = Arc<AppVersion>> + Clone {
        (self.first().0..=self.newest().0).filter_map(|number| self.version(Version(number)))
    }

    /// A new database at this version, if one was kept when that was published.
    pub fn image(&self, version: Version) -> Option<Image> {
        self.0.series.image(version).filter(|_| self.0.replaced.is_empty())
    }

    pub fn newest(&self) -> Version {
        self.last().map_or(Version(0), |newest| newest.version)
    }

    fn terms(&self) -> Terms {
        self.0.later_terms.or_else(|| self.last().map(|it| Terms::of(it))).unwrap_or_default()
    }

    /// It is past the newest for a database that is [held](App::held_at) on a retired version.
    pub fn oldest_live(&self) -> Version {
        self.terms().oldest_live
    }

    pub fn locked(&self) -> bool {
        self.terms().locked
    }

    /// Whether this version's migration changes rows.
    pub fn changes_rows(&self, version: Version) -> bool {
        match self.0.replaced.get(&version) {
            Some(replaced) => replaced.changes_rows(),
            None => self.stored(version).is_some_and(|it| it.changes_rows),
        }
    }

    /// Whether upgrading from `from` changes rows, so that even an idle database should.
    pub fn changes_data(&self, from: Version) -> bool {
        from < self.0.last_change_of_data
            || self.path(from, self.first_standing(from)).any(|it| self.changes_rows(it))
    }

    /// Whether upgrading from `from` changes rows, restates or recomputes them, or tests them against a new
    /// rule. Even an idle database should then try, so that the lake has its rows as they now read, and a
    /// failure is known before its version is retired. So should one whose version was withdrawn.
    pub fn reads_rows(&self, from: Version) -> bool {
        self.is_known_to_read_rows(from).unwrap_or_else(|| {
            let storage = |version| Plan::storage_of(&*self.version(version)?).ok();
            let storages = || storage(from).zip(storage(self.newest()));
            let versions = || self.version(from).zip(self.version(self.newest()));
            let mut later = self.path(from, self.newest()).filter_map(|it| self.stored(it));
            let reads = later.any(|it| !it.restated.is_empty())
                || versions().is_some_and(|(old, new)| has_other_formulas(&old, &new))
                || storages().is_some_and(|(old, new)| may_fail(&old, &new));
            self.0.tested.lock().insert(from, reads);
            reads
        })
    }

    /// The answer of [`App::reads_rows`], if that needs no plan decoded.
    pub fn is_known_to_read_rows(&self, from: Version) -> Option<bool> {
        if from >= self.newest() || self.changes_data(from) || self.is_withdrawn(from) {
            return Some(from < self.newest());
        }
        self.0.tested.lock().get(&from).copied()
    }

    pub(crate) fn withdrawn(&self) -> impl DoubleEndedIterator<Item = &Withdrawn> + Clone {
        self.0.withdrawn.iter()
    }

    pub(crate) fn known_effects(&self) -> LoneGuard<'_, BTreeMap<Version, Arc<Effects>>> {
        self.0.effects.lock()
    }

    pub(crate) fn known_stakes(&self) -> LoneGuard<'_, KnownStakes> {
        self.0.stakes.lock()
    }

    pub(crate) fn known_last_keys(&self) -> LoneGuard<'_, LastKeys> {
        self.0.last_keys.lock()
    }

    pub(crate) fn known_suspects(&self) -> LoneGuard<'_, Suspects> {
        self.0.suspects.lock()
    }

    pub(crate) fn known_last_triggers(&self) -> LoneGuard<'_, LastTriggers> {
        self.0.last_triggers.lock()
    }

    pub(crate) fn flaws(&self) -> &Flaws {
        assert_none_is_held();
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
        self.flawed().take_while(|it| *it <= last).filter(|it| self.changes_rows(*it)).collect()
    }

    /// The versions that 0.3.0 or earlier published.
    pub(crate) fn flawed(&self) -> impl Iterator<Item = Version> {
        let any = self.last().filter(|last| last.first_plan_format < KEYED);
        let all = any.into_iter().flat_map(|_| self.stored_from(Version(1)));
        all.filter(|it| it.plan_format < KEYED).map(|it| it.version)
    }

    /// Whether a replay of this version draws the random numbers that a home does.
    pub fn draws_alike(&self, version: Version) -> bool {
        self.stored(version).is_some_and(|version| version.plan_format >= KEYED)
    }

    /// Refuses a version that is retired, withdrawn or not published.
    pub fn admit(&self, version: Version) -> Result<()> {
        let name = self.last().map_or("the app", |last| &last.app_name);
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
        if self.is_withdrawn(version) {
            return Err(self.was_withdrawn(version));
        }
        Ok(())
    }

    /// The lens for a client of `asked` on a database that is at `stored`. A client that names no
    /// version gets the database's own.
    pub fn lens(&self, stored: Version, asked: Option<Version>) -> Result<Arc<Lens>> {
        asked.map_or(Ok(()), |asked| self.admit(asked))?;
        self.past_lens(stored, asked.unwrap_or(stored))
    }

    /// That of [`App::past_lens`], if it has been built. That takes milliseconds.
    pub fn known_lens(&self, stored: Version, client: Version) -> Option<Arc<Lens>> {
        self.0.lenses.lock().get(&(stored, client)).cloned()
    }

    /// Like [`App::lens`], for any version that was live when `stored` was the newest.
    pub fn past_lens(&self, stored: Version, client: Version) -> Result<Arc<Lens>> {
        if let Some(lens) = self.known_lens(stored, client) {
            return Ok(lens);
        }
        let turn = self.turn_to_build(stored, client);
        assert_none_is_held();
        let _building = turn.lock();
        if let Some(lens) = self.known_lens(stored, client) {
            return Ok(lens);
        }
        let lens = Arc::new(self.build_lens(stored, client)?);
        crate::sql::effort::end_if_stopped();
        let mut lenses = self.0.lenses.lock();
        if lenses.len() >= CACHED_LENSES {
            lenses.pop_first();
        }
        Ok(lenses.entry((stored, client)).or_insert(lens).clone())
    }

    /// Hundreds of requests may find a lens missing while it is built. They wait for that one.
    fn turn_to_build(&self, stored: Version, client: Version) -> Arc<Mutex<()>> {
        let mut building = self.0.building.lock();
        building.retain(|_, turn| turn.strong_count() > 0);
        let turn = building.get(&(stored, client)).and_then(Weak::upgrade).unwrap_or_default();
        building.insert((stored, client), Arc::downgrade(&turn));
        turn
    }

    fn build_lens(&self, stored: Version, client: Version) -> Result<Lens> {
        let is_published = (Version(1)..=self.newest()).contains(&client);
        let (Some(newest), true) = (self.version(stored), is_published) else {
            if stored == Version(0) && client == stored {
                return Ok(Lens::new(&Storage::default(), &Schema::default(), client));
            }
            return Err(Code::NotFound.error(format!(
                "there is no schema version {}: the newest is {}",
                if is_published { stored } else { client },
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
        if self.is_withdrawn_by(client, stored) {
            return Err(self.was_withdrawn(client));
        }
        let spoken = match client == stored {
            true => newest.clone(),
            false => self.version(client).expect("it is published"),
        };
        let mut lens = Lens::of_client(self, &Plan::storage_of(&newest)?, [&newest, &spoken])?;
        self.between(newest.oldest_live, stored).for_each(|live| lens.note_live(&live.schema));
        lens.identify(&newest, &spoken, self.returning_for([&newest, &spoken]));
        Ok(lens)
    }
}
