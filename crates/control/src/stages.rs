//! Stages, widens, pauses, stops and withdraws an app's newest version.
//!
//! The catalog decides each change, by rewriting that version's row. The version is then given to every
//! group again, just as when it was published.

use crate::Control;
use crate::apps::{App, HOMES, Publication, RACES, newest, no_such_app};
use crate::layout::route_in;
use crate::rollout::statuses;
use crate::spreading::Release;
use crate::survey::Survey;
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_catalog::Sql;
use tidewater_engine::Engine;
use tidewater_formats::stored::VERSION;
use tidewater_model::home::{AppStatus, DatabaseInfo, GroupRoute};
use tidewater_model::rollout::{Halt, PUT_OFF, Progress, Rollout, Stage};
use tidewater_model::updates::Since;
use tidewater_model::versions::{Revision, StoredVersion};
use tidewater_model::{AppId, Code, DbId, Result, Timestamp, Version};
use tidewater_schema::{App as Versions, check_may_be_staged, not_rolled_out};
use tidewater_threads::workers::{self, Priority};

/// Every group's status repeats the names.
const MOST_NAMED: usize = 1000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WantedStage {
    databases: Option<BTreeSet<String>>,
    percent: Option<f64>,
}

impl WantedStage {
    fn read(&self) -> Result<Stage> {
        let databases = self.databases.clone().unwrap_or_default();
        if databases.is_empty() && self.percent.is_none() {
            return Err(Code::BadRequest.error("a stage needs some databases, or a percent"));
        }
        let share = Stage::of_percent(self.percent.unwrap_or_default());
        let share = share.ok_or_else(|| Code::BadRequest.error("a percent is from 0 to 100"))?;
        check_named(&databases).map(|()| Stage { databases, ..share })
    }

    /// Publishing again changes no stage. It may be repeated after the stage has been widened.
    pub(crate) fn check_is_granted(&self, version: &StoredVersion) -> Result<()> {
        let (wanted, rollout) = (self.read()?, rollout_of(version)?);
        let stage = rollout.stage.unwrap_or_default();
        let is_within =
            wanted.millionths <= stage.millionths && wanted.databases.is_subset(&stage.databases);
        let has_changed = rollout.changed_at != version.published_at;
        if wanted == stage || has_changed && (is_within || stage.is_whole()) {
            return Ok(());
        }
        Err(Code::Conflict.error(format!(
            "version {} of {name} already has another stage, which publishing doesn't change: use \
             `tidewater schema rollout {name} --to`",
            version.version,
            name = version.app_name
        )))
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Steering {
    databases: Option<BTreeSet<String>>,
    percent: Option<f64>,
    #[serde(default)]
    pause: bool,
    #[serde(default)]
    withdraw: bool,
    /// The release to withdraw. A request that is repeated must not take back a second one.
    version: Option<Version>,
    /// The tables and columns whose writes a withdrawal may drop.
    #[serde(default)]
    abandon_writes: Vec<String>,
}

impl Control {
    pub(crate) async fn steer(&self, name: &str, steering: Steering) -> Result<Release> {
        let Steering { databases, percent, pause, withdraw, version, abandon_writes } = steering;
        let widens = databases.is_some() || percent.is_some();
        if [widens, pause, withdraw].into_iter().filter(|it| *it).count() != 1
            || (version.is_some() || !abandon_writes.is_empty()) && !withdraw
        {
            let message = r#"send one of {"percent": N}, {"pause": true} and {"withdraw": true}"#;
            return Err(Code::BadRequest.error(message));
        }
        let wanted = WantedStage { databases, percent };
        self.dial_edges();
        for _ in 0..RACES {
            let mut app = self.app(name).await?;
            let last = app.versions.last().cloned().ok_or_else(|| no_such_app(name))?;
            let release = if withdraw {
                self.withdraw(&mut app, last, version, abandon_writes.clone()).await?
            } else if pause {
                let paused = Rollout { halt: Some(Halt::Paused), ..rollout_of(&last)? };
                self.change_rollout(app, paused).await?
            } else {
                self.widen(app, &wanted).await?
            };
            if let Some(release) = release {
                return Ok(release);
            }
        }
        Err(Code::Unavailable.error("others are changing this rollout too: try again"))
    }

    /// Returns nothing if another change came first.
    async fn widen(&self, app: App, wanted: &WantedStage) -> Result<Option<Release>> {
        let last = newest(&app.versions);
        let mut rollout = widened(last, wanted, self.stage(&last.app_name, &app, wanted).await?)?;
        // Whoever resumes it has been shown the failures so far, so only further ones stop it again.
        if rollout.halt.take().is_some() {
            let reports = self.reports(app.id).await?;
            rollout.accepted_failures = progress(statuses(&reports), last.revision()).failed;
            let resumptions = rollout.resumptions.map_or(0, |it| *it) + 1;
            rollout.resumptions = Some(Since::always(resumptions));
            rollout.stopped_by = None;
        }
        self.change_rollout(app, rollout).await
    }

    /// A name that is mistyped would stage nothing, and the release would seem harmless.
    async fn stage(&self, name: &str, app: &App, wanted: &WantedStage) -> Result<Stage> {
        let stage = wanted.read()?;
        let strangers = Sql::new(
            "SELECT value FROM json_each(?) WHERE NOT EXISTS (
                SELECT 1 FROM databases WHERE name = value AND app = ? AND state != 'deleted')",
        );
        let strangers = strangers.bind(serde_json::json!(stage.databases).to_string()).bind(app.id);
        match self.catalog().read(strangers, |row| row.get::<String>()).await?.first() {
            None => Ok(stage),
            Some(stranger) => Err(Code::NotFound.error(format!(
                "{name} has no database called {stranger}: `tidewater db list --app {name}` lists them"
            ))),
        }
    }

    /// Gives the version that has just been made from `app` the stage that its publisher asks for.
    pub(crate) async fn with_stage(
        &self,
        app: &App,
        mut made: Versions,
        wanted: &WantedStage,
    ) -> Result<Versions> {
        let last = newest(&made).clone();
        let stage = Some(self.stage(&last.app_name, app, wanted).await?);
        let (tried, changed_at) = (made.clone(), last.published_at);
        if let Err(why) = workers::run(Priority::Client, move || check_may_be_staged(&tried)).await
        {
            return Err(Code::BadRequest.error(format!(
                "version {} can't be staged, since it couldn't be withdrawn: {why}. Publish that \
                 part by itself, with no stage",
                last.version
            )));
        }
        made.set_rollout(Some(Arc::new(Rollout { changed_at, stage, ..Rollout::default() })));
        Ok(made)
    }

    /// Returns nothing if another change came first.
    async fn change_rollout(&self, mut app: App, rollout: Rollout) -> Result<Option<Release>> {
        let earliest = Timestamp(newest(&app.versions).rollout_changed_at().0 + 1);
        let changed_at = self.catalog().now().await?.max(earliest);
        let recorded =
            self.record_rollout(&mut app, Rollout { changed_at, ..rollout }.into()).await?;
        let Some(groups) = recorded else { return Ok(None) };
        Ok(Some(self.hand_out(&mut app, &groups).await))
    }

    /// Takes a group's or a replaced catalog's rollout, if that is the later.
    pub async fn relearn_rollout(&self, held: &StoredVersion) -> Result<()> {
        let mut app = self.app(&held.app_name).await?;
        let is_later = app.versions.last().is_some_and(|last| held.has_later_rollout_than(last));
        match held.rollout.clone().filter(|_| is_later) {
            Some(rollout) => self.record_rollout(&mut app, rollout).await.map(drop),
            None => Ok(()),
        }
    }

    /// Returns the groups that must log it, or nothing if another change came first.
    async fn record_rollout(
        &self,
        app: &mut App,
        rollout: Arc<Rollout>,
    ) -> Result<Option<Vec<GroupRoute>>> {
        app.versions.set_rollout(Some(rollout));
        let version = newest(&app.versions).clone();
        let rewrite = Sql::new(
            "UPDATE versions SET definition = ?4 WHERE app = ?1 AND version = ?2
             AND (SELECT newest = ?2 AND rollout_changes = ?3 FROM apps WHERE id = ?1)",
        );
        let count = Sql::new(
            "UPDATE apps SET rollout_changes = ?3 + 1, everywhere = min(everywhere, ?2 - 1)
             WHERE id = ?1 AND newest = ?2 AND rollout_changes = ?3 RETURNING 1",
        );
        let [rewrite, count] = [rewrite, count]
            .map(|sql| sql.bind(app.id).bind(version.version).bind(app.rollout_changes));
        let rewrite = rewrite.bind_blob(VERSION.encode(&version));
        let [_, counted, mut groups] =
            self.catalog().write([rewrite, count, Sql::new(HOMES)]).await?;
        app.rollout_changes += 1;
        Ok((!counted.is_empty()).then(|| groups.iter_mut().map(route_in).collect()))
    }

    /// Returns nothing if another change came first.
    async fn withdraw(
        &self,
        app: &mut App,
        last: Arc<StoredVersion>,
        release: Option<Version>,
        abandon_writes: Vec<String>,
    ) -> Result<Option<Release>> {
        let release = release.unwrap_or_else(|| app.versions.last_release());
        if app.versions.is_withdrawn(release) {
            let groups_behind = self.finish_publishing(&last.app_name).await?;
            return Ok(Some(Release { version: last, groups_behind }));
        }
        Self::check_is_next_to_withdraw(&app.versions, release)?;
        let is_paused = last.rollout.as_ref().is_some_and(|it| it.holds_earlier_versions());
        let held = if is_paused { self.other_paused_version(app, release).await? } else { None };
        let stays_paused =
            held.is_some() || is_paused && app.versions.retires(app.versions.last_release());
        self.check_unpublished(&last.app_name, last.version.next()).await?;
        let (earlier, time) = (app.versions.clone(), self.time_to_publish(app).await?);
        let (abandoned, in_force) = (abandon_writes.clone(), self.cluster_version().await?);
        let withdraw = move || Engine::new().withdraw(&earlier, time, &abandoned, in_force);
        let mut made = workers::run(Priority::Client, withdraw).await?;
        self.check_drops_no_writes(&made, release, &abandon_writes).await?;
        let pause = Rollout { changed_at: time, halt: Some(Halt::Paused), ..Rollout::default() };
        made.set_rollout(stays_paused.then(|| pause.into()));
        self.release(app, made).await
    }

    fn check_is_next_to_withdraw(versions: &Versions, release: Version) -> Result<()> {
        let (name, next) = (&newest(versions).app_name, versions.last_standing_release());
        let Some(stored) = versions.stored(release).filter(|it| !it.withdraws) else {
            return Err(
                Code::NotFound.error(format!("{name} has no release with the version {release}"))
            );
        };
        if release != next {
            return Err(Code::Conflict.error(format!(
                "version {next} of {name} builds on version {release}: first run `tidewater schema \
                 rollout {name} --withdraw --release {next}`"
            )));
        }
        rollout_of(stored).map(drop)
    }

    /// A version before `release` that a pause may be keeping from a database. One whose upgrade has failed
    /// may have been mended since, and a group that is silent may have one at any version.
    async fn other_paused_version(&self, app: &App, release: Version) -> Result<Option<Version>> {
        let mut in_use = BTreeSet::new();
        for (_, status) in self.reports(app.id).await? {
            let Some(status) = status else {
                in_use.insert(Version(1));
                continue;
            };
            in_use.extend(status.databases_by_version.iter().map(|(at, _)| *at));
            in_use.extend(status.moves.iter().map(|it| it.version));
        }
        let held = in_use.into_iter().filter_map(|at| app.versions.first_paused(at));
        Ok(held.min().filter(|it| *it < release))
    }

    /// A database that can't leave a withdrawn version is mended in the one before, which has the
    /// columns that return. One that couldn't try its upgrade again is refused.
    pub(crate) async fn version_to_mend_in(
        &self,
        app: Option<&str>,
        failed: &DatabaseInfo,
    ) -> Result<Option<Version>> {
        let Some((app, (to, _))) = app.zip(failed.failed_upgrade.as_ref()) else { return Ok(None) };
        let (versions, at) = (self.versions(app).await?, failed.version);
        if let Some(rollout) =
            versions.rollout().filter(|_| versions.open_to(&failed.name, at, true) < *to)
        {
            return Err(not_rolled_out(rollout, app, *to, &failed.name));
        }
        Ok(Some(versions.last_standing(at)).filter(|it| *it < at && versions.admit(*it).is_ok()))
    }

    /// The driver's job. It leaves alone a rollout that has changed since `stop` was decided on.
    pub(crate) async fn stop_rollout(&self, stop: Stop) -> Result<()> {
        let name = Sql::new("SELECT name FROM apps WHERE id = ?").bind(stop.app);
        for name in self.catalog().read(name, |row| row.get::<String>()).await? {
            let app = self.app(&name).await?;
            let rollout = app.versions.rollout().filter(|it| it.changed_at == stop.changed_at);
            let Some(rollout) = rollout.map(|it| Rollout::clone(it)) else { continue };
            let halt = Some(Halt::Stopped { failed: stop.failed, tried: stop.tried });
            let stopped_by = Some(Since::always(stop.databases.clone()));
            if self.change_rollout(app, Rollout { halt, stopped_by, ..rollout }).await?.is_some() {
                tracing::warn!(
                    app = name,
                    stop.failed,
                    stop.tried,
                    "failures have stopped a rollout"
                );
                return Ok(());
            }
        }
        Err(Code::Unavailable.error("the groups have another rollout than the catalog"))
    }
}

/// A rollout in which too many upgrades have failed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stop {
    pub app: AppId,
    changed_at: Timestamp,
    failed: u64,
    tried: u64,
    /// Those that have failed, up to [`MOST_NAMED`].
    databases: BTreeSet<DbId>,
}

pub(crate) fn stops_due(survey: &Survey) -> impl Iterator<Item = Stop> {
    let mut by_app = BTreeMap::<_, Vec<_>>::new();
    for status in survey.groups.values().flat_map(|led| &led.status.apps) {
        by_app.entry(status.app).or_default().push(status);
    }
    by_app.into_iter().filter_map(|(app, statuses)| {
        let latest = statuses.iter().max_by_key(|it| it.revision())?;
        let rollout = latest.rollout.as_ref()?;
        let halt = rollout.stop_for(progress(statuses.iter().copied(), latest.revision()))?;
        let Halt::Stopped { failed, tried } = halt else { return None };
        let listed = statuses.iter().flat_map(|it| &it.failed_upgrades).filter(|it| {
            it.failed_upgrade
                .as_ref()
                .is_some_and(|(to, cause)| *to == latest.newest && !cause.starts_with(PUT_OFF))
        });
        let databases = listed.map(|it| it.db).take(MOST_NAMED).collect();
        Some(Stop { app, changed_at: rollout.changed_at, failed, tried, databases })
    })
}

pub(crate) fn progress<'a>(
    statuses: impl Iterator<Item = &'a AppStatus>,
    revision @ (version, _): Revision,
) -> Progress {
    let mut progress = Progress::default();
    for status in statuses {
        for &(at, count) in &status.databases_by_version {
            progress.databases += count;
            progress.upgraded += if at == version { count } else { 0 };
        }
        progress.failed += status.failures_by_version.get(&version).unwrap_or(&0);
        if status.revision() == revision {
            progress.newly_failed += status.newly_failed.map_or(0, |it| *it);
        }
    }
    progress
}

/// Refuses a new version that would carry a staged or paused one to every database, or that can't be
/// staged as it asks.
pub(crate) fn check_may_follow(earlier: &Versions, publication: &Publication) -> Result<()> {
    if let Some((rollout, last)) =
        earlier.rollout().filter(|it| it.holds_back()).zip(earlier.last())
    {
        if last.withdraws {
            return Err(Code::Conflict.error(format!(
                "earlier versions of {0} are still paused, so no other can follow them: first run \
                 `tidewater schema rollout {0} --to 100%`",
                last.app_name
            )));
        }
        let (name, state) = (&last.app_name, if rollout.is_staged() { "staged" } else { "paused" });
        return Err(Code::Conflict.error(format!(
            "version {} of {name} is still {state}, so no other can follow it: first run `tidewater \
             schema rollout {name}` with --to 100% or with --withdraw",
            last.version
        )));
    }
    let mistake = match (&publication.stage, earlier.last()) {
        (None, _) => return Ok(()),
        (_, None) => "an app's first version can't be staged, as its databases have no other",
        _ if publication.locked.is_some_and(|it| it || earlier.locked()) => {
            "a staged version can't lock or unlock its app: do that in a later one"
        }
        _ if publication.retire_before.is_some() => {
            "a staged version can't retire others: do that in a later one"
        }
        _ => return Ok(()),
    };
    Err(Code::BadRequest.error(mistake))
}

fn check_named(databases: &BTreeSet<String>) -> Result<()> {
    match databases.len() {
        ..=MOST_NAMED => Ok(()),
        _ => Err(Code::TooLarge
            .error(format!("a stage names {MOST_NAMED} databases at most: use a percent"))),
    }
}

/// The rollout of a version that can have one.
fn rollout_of(version: &StoredVersion) -> Result<Rollout> {
    let why = if version.withdraws && version.rollout.is_none() {
        "withdraws the one before it"
    } else if version.version == Version(1) {
        "is its first"
    } else if version.is_converted() {
        "was published by Tidewater 0.3.1 or earlier"
    } else {
        return Ok(version.rollout.as_deref().cloned().unwrap_or_default());
    };
    Err(Code::Conflict.error(format!(
        "{} has no rollout to change, as version {} {why}",
        version.app_name, version.version
    )))
}

/// The rollout with a stage's share and more names.
fn widened(version: &StoredVersion, wanted: &WantedStage, mut stage: Stage) -> Result<Rollout> {
    let mut rollout = rollout_of(version)?;
    if !rollout.is_staged() && !stage.is_whole() {
        return Err(Code::Conflict.error(format!(
            "version {} of {} has been released to all databases, so it has no stage: it can only be \
             paused, withdrawn, or resumed with 100%",
            version.version, version.app_name
        )));
    }
    if let Some(old) = &mut rollout.stage {
        stage.databases.append(&mut old.databases);
        stage.millionths = wanted.percent.map_or(old.millionths, |_| stage.millionths);
        if stage.is_whole() {
            stage.databases.clear();
        }
        check_named(&stage.databases)?;
        *old = stage;
    }
    Ok(rollout)
}
