//! How far an app's versions have got: which groups have them, and who still uses the old ones.

use crate::Control;
use crate::counting::{Reports, count, in_doubt};
use crate::stages::progress;
use futures::future::join_all;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tidewater_catalog::{Sql, Timeouts};
use tidewater_model::home::{AppStatus, GroupCall, GroupReply, GroupRoute};
use tidewater_model::rollout::Halt;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, Code, DbId, Epoch, Result, Timestamp, Version};
use tidewater_schema::{FOR_OLDER_VERSIONS, SuspectRelease, SuspectTotal};
use tidewater_threads::workers::{self, Priority};

/// How long a retirement waits for a group that doesn't say whether it has a database that is stuck.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize)]
pub struct Overview {
    name: String,
    newest: Version,
    locked: bool,
    oldest_live: Version,
    /// Unless the newest version was simply published for all databases.
    rollout: Option<Reach>,
    versions: Vec<VersionUse>,
    /// The databases whose upgrade changes and tests no row of theirs, and so waits for their next request.
    awaiting_a_request: u64,
    failed_upgrades: Vec<FailedUpgrade>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    suspect_totals: Vec<SuspectTotal>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    suspect_releases: Vec<SuspectRelease>,
    /// Their databases aren't counted.
    groups_not_answering: Vec<String>,
    groups_behind: Vec<String>,
}

/// What has been decided about the last release.
#[derive(Debug, Serialize)]
pub(crate) struct Course {
    version: Version,
    state: &'static str,
    /// Why it has stopped by itself, or why its withdrawal doesn't reach every database.
    reason: Option<String>,
    stage: Option<serde_json::Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    withdrawn_by: Option<Version>,
}

impl Course {
    pub fn of(newest: &StoredVersion) -> Option<Self> {
        if let Some(version) = newest.withdrawn_release() {
            let withdrawn_by = Some(newest.version);
            let pause = newest.rollout.as_ref().and_then(|it| it.halt);
            let reason = pause
                .map(|_| "the pause still holds an earlier change of rows, or a retirement".into());
            return Some(Self { version, state: "withdrawn", reason, stage: None, withdrawn_by });
        }
        let rollout = newest.rollout.as_ref()?;
        let (state, reason) = match rollout.halt {
            Some(Halt::Paused) => ("paused", None),
            Some(Halt::Stopped { failed, tried }) => {
                ("stopped", Some(format!("{failed} of the first {tried} upgrades failed")))
            }
            None if rollout.is_staged() => ("staged", None),
            None => ("released", None),
        };
        let stage = rollout.stage.as_ref().filter(|it| !it.is_whole());
        let stage =
            stage.map(|it| serde_json::json!({"databases": it.databases, "percent": it.percent()}));
        Some(Self { version: newest.version, state, reason, stage, withdrawn_by: None })
    }
}

/// How far the last release has got.
#[derive(Debug, Serialize)]
struct Reach {
    #[serde(flatten)]
    course: Course,
    databases: u64,
    /// Those that are on its version now.
    upgraded: u64,
    /// Those that can't reach it, or can't leave it once it is withdrawn.
    failed: u64,
    rows_changed: u64,
}

#[derive(Debug, Serialize)]
struct VersionUse {
    version: Version,
    published_at: String,
    locked: bool,
    retired: bool,
    withdrawn: bool,
    databases: u64,
    /// When a client last spoke it, as far as today's leaders remember.
    last_used: Option<String>,
}

#[derive(Debug, Serialize)]
struct FailedUpgrade {
    database: String,
    on_version: Version,
    to_version: Version,
    cause: String,
}

impl Control {
    pub(crate) async fn list_apps(&self) -> Result<serde_json::Value> {
        let sql = Sql::new("SELECT name, newest FROM apps ORDER BY name");
        let apps = self.catalog().read(
            sql,
            |row| serde_json::json!({"name": row.get::<String>(), "newest": row.get::<Version>()}),
        );
        Ok(serde_json::json!({"apps": apps.await?}))
    }

    /// Those of every app that there is time for.
    pub(crate) async fn suspect_releases(&self) -> Vec<SuspectRelease> {
        let mut found = Vec::new();
        let look = async {
            let names = Sql::new("SELECT name FROM apps ORDER BY name");
            for name in self.catalog().read(names, |row| row.get::<String>()).await? {
                let app = self.versions(&name).await?;
                found.extend(workers::run(Priority::Client, move || app.suspect_releases()).await);
            }
            Result::Ok(())
        };
        if !matches!(tokio::time::timeout(PATIENCE, look).await, Ok(Result::<()>::Ok(()))) {
            tracing::warn!("not every app's releases were tried: see `tidewater schema status`");
        }
        found
    }

    pub(crate) async fn reports(&self, app: AppId) -> Result<Reports> {
        let layout = self.layout().await?;
        let mut survey = self.survey(Vec::new(), layout.homes().map(|r| r.group).collect()).await;
        let report = |route: &GroupRoute| {
            let apps = survey.groups.remove(&route.group).map(|led| led.status.apps.into_iter());
            (route.clone(), apps.map(|mut apps| apps.find(|a| a.app == app).unwrap_or_default()))
        };
        Ok(layout.homes().map(report).collect())
    }

    /// Those of the moves in doubt whose targets have taken their databases.
    async fn adopted(&self, reports: &Reports) -> BTreeSet<(DbId, Epoch)> {
        let ask = async |(target, moves)| match self
            .router()
            .call_group(target, GroupCall::Adopted(moves), Timeouts::STATUS)
            .await
        {
            Ok((GroupReply::Moved(adopted), _)) => adopted,
            _ => Vec::new(),
        };
        let asks = Vec::from_iter(in_doubt(reports).into_iter().map(ask));
        let adopted = join_all(asks).await.into_iter().flatten();
        adopted.filter_map(|(db, epoch)| Some((db, epoch.ok()?))).collect()
    }

    pub(crate) async fn rollout(&self, name: &str) -> Result<Overview> {
        let versions = self.versions(name).await?;
        let newest = crate::apps::newest(&versions);
        let (mut began, mut reports) = (self.now(), self.reports(newest.app).await?);
        let adopted = self.adopted(&reports).await;
        // Only a later report is sure to count those at their new homes.
        if !adopted.is_empty() {
            (began, reports) = (self.now(), self.reports(newest.app).await?);
        }
        let (databases, mut used) =
            (count(&reports, began, &adopted), BTreeMap::<_, Timestamp>::new());
        for status in statuses(&reports) {
            for (version, time) in &status.last_used {
                used.entry(*version).and_modify(|last| *last = *time.max(last)).or_insert(*time);
            }
        }
        let course = Course::of(newest);
        let rows_changed = match &course {
            Some(course) => self.rows_changed(&reports, newest.app, course.version).await?,
            None => 0,
        };
        let (app, counts) = (versions.clone(), databases.clone());
        let mut spared = BTreeMap::<Version, u64>::new();
        for status in statuses(&reports) {
            for (version, _) in &status.databases_by_version {
                *spared.entry(*version).or_default() += status.spared_at(*version);
            }
        }
        let awaiting_a_request = workers::run(Priority::Client, move || {
            let is_held = app.rollout().is_some_and(|it| it.holds_back());
            let waiting = |(&on, &count): (&Version, &u64)| match app.reads_rows(on) {
                true => spared.get(&on).map_or(0, |it| count.min(*it)),
                false => count,
            };
            counts.iter().filter(|it| !is_held && *it.0 < app.newest()).map(waiting).sum()
        });
        let (awaiting_a_request, app) = (awaiting_a_request.await, versions.clone());
        let suspects = move || (app.suspect_totals(), app.suspect_releases());
        let (suspect_totals, suspect_releases) = workers::run(Priority::Client, suspects).await;
        let versions = versions.stored_from(Version(1)).map(|version| VersionUse {
            version: version.version,
            published_at: version.published_at.to_string(),
            locked: version.locked,
            retired: version.version < newest.oldest_live,
            withdrawn: versions.is_withdrawn(version.version),
            databases: databases.get(&version.version).copied().unwrap_or_default(),
            last_used: used.get(&version.version).map(Timestamp::to_string),
        });
        Ok(Overview {
            rollout: course.map(|course| Reach {
                databases: databases.values().sum(),
                upgraded: databases.get(&course.version).copied().unwrap_or_default(),
                failed: progress(statuses(&reports), newest.revision()).failed,
                rows_changed,
                course,
            }),
            name: name.into(),
            newest: newest.version,
            locked: newest.locked,
            oldest_live: newest.oldest_live,
            versions: versions.collect(),
            awaiting_a_request,
            failed_upgrades: failed_upgrades(&reports).collect(),
            suspect_totals: suspect_totals?.into_iter().collect(),
            suspect_releases,
            groups_not_answering: groups_where(&reports, Option::is_none),
            groups_behind: groups_where(&reports, |status| {
                status.as_ref().is_some_and(|status| status.revision() < newest.revision())
            }),
        })
    }

    /// A database whose upgrade failed can only be served under the versions that it has, unless it
    /// failed for the sake of those very versions. A group that stays silent can't hold up a
    /// retirement, which may be urgent.
    pub(crate) async fn check_nothing_is_stuck(
        &self,
        name: &str,
        app: AppId,
        retire_before: Version,
    ) -> Result<()> {
        let (began, mut reports) = (Instant::now(), self.reports(app).await?);
        while reports.iter().any(|(_, status)| status.is_none()) && began.elapsed() < PATIENCE {
            tokio::time::sleep(PATIENCE / 20).await;
            for (route, status) in self.reports(app).await? {
                match reports.iter_mut().find(|(known, _)| known.group == route.group) {
                    Some((_, known)) => *known = status.or(known.take()),
                    None => reports.push((route, status)),
                }
            }
        }
        let is_stranded = |failed: &FailedUpgrade| {
            let is_freed =
                failed.to_version <= retire_before && failed.cause.contains(FOR_OLDER_VERSIONS);
            failed.on_version < retire_before && !is_freed
        };
        let Some(stuck) = failed_upgrades(&reports).find(is_stranded) else { return Ok(()) };
        Err(Code::Conflict.error(format!(
            "version {} can't be retired while {} is stuck on it ({}): \
             mend the databases that `tidewater schema status {name}` lists",
            stuck.on_version, stuck.database, stuck.cause
        )))
    }
}

pub(crate) fn statuses(reports: &Reports) -> impl Iterator<Item = &AppStatus> {
    reports.iter().filter_map(|(_, status)| status.as_ref())
}

fn failed_upgrades(reports: &Reports) -> impl Iterator<Item = FailedUpgrade> {
    let (failed, mut seen) =
        (statuses(reports).flat_map(|status| &status.failed_upgrades), BTreeSet::new());
    failed.filter(move |info| seen.insert(info.db)).filter_map(|info| {
        let (to_version, cause) = info.failed_upgrade.clone()?;
        Some(FailedUpgrade {
            database: info.name.clone(),
            on_version: info.version,
            to_version,
            cause,
        })
    })
}

fn groups_where(reports: &Reports, test: impl Fn(&Option<AppStatus>) -> bool) -> Vec<String> {
    let found = reports.iter().filter(|(_, status)| test(status));
    found.map(|(route, _)| format!("{} in {}", route.group, route.region)).collect()
}
