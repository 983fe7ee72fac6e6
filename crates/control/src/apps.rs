//! Publishes an app's versions.
//!
//! The catalog decides what version N is, once. It is then logged in every group, and touches no
//! database, so the cost doesn't depend on how many there are.

use crate::Control;
use crate::layout::route_in;
use crate::spreading::Release;
use crate::stages::{WantedStage, check_may_follow};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_catalog::{Sql, Timeouts};
use tidewater_engine::Engine;
use tidewater_formats::stored::{DEFINITION, VERSION};
use tidewater_model::home::{GroupCall, GroupRoute};
use tidewater_model::versions::{StoredVersion, first_page};
use tidewater_model::{
    AppId, Code, Error, GroupId, Result, Timestamp, Version, check_name, limits,
};
use tidewater_schema::{App as Versions, Migration, same_text};
use tidewater_threads::workers::{self, Priority};

/// How many apps a new group is given at a time.
const APPS_AT_ONCE: usize = 8;
/// An app's versions from some number on. They end with the first that brings them to 4 MiB, so that
/// they fit in a reply.
const PAGE: &str = "
    WITH sizes AS MATERIALIZED (
        SELECT app, version, length(definition) AS bytes FROM versions JOIN apps ON apps.id = app
        WHERE name = ? AND version >= ? ORDER BY version LIMIT 4096
    ), starts AS MATERIALIZED (
        SELECT app, version, sum(bytes) OVER (ORDER BY version) - bytes AS start FROM sizes
    )
    SELECT definition FROM starts CROSS JOIN versions USING (app, version)
    WHERE start < 4 << 20 ORDER BY version";
/// How many races with other publishers one call may lose.
pub(crate) const RACES: usize = 32;
pub(crate) const HOMES: &str =
    "SELECT id, region, members FROM groups WHERE state IN ('open', 'closed') AND region != ''";

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Publication {
    pub sql: String,
    pub locked: Option<bool>,
    pub retire_before: Option<Version>,
    #[serde(default)]
    pub abandon_writes: Vec<String>,
    pub stage: Option<WantedStage>,
}

/// An app as the catalog has it. One with no versions doesn't exist yet, and has the next free id.
#[derive(Clone)]
pub(crate) struct App {
    pub id: AppId,
    pub versions: Versions,
    everywhere: Version,
    pub rollout_changes: usize,
}

impl Control {
    /// All of an app's versions. Never empty.
    pub async fn versions(&self, name: &str) -> Result<Versions> {
        let versions = self.app(name).await?.versions;
        if versions.last().is_none() {
            return Err(no_such_app(name));
        }
        Ok(versions)
    }

    /// Versions never change, so only those that this node hasn't seen are read. Its newest is
    /// read again for its rollout, and since a catalog that was put back gives out the numbers of lost ones again.
    pub(crate) async fn app(&self, name: &str) -> Result<App> {
        check_name("app", name)?;
        let mut known = self.0.versions.get(name).unwrap_or_default();
        let (mut first, mut is_cached) = (known.newest(), known.last().is_some());
        loop {
            let app = Sql::new(
                "SELECT id, everywhere, newest, rollout_changes FROM apps WHERE name = ?
                 UNION ALL SELECT max(?, coalesce(max(id), 0)) + 1, 0, 0, 0 FROM apps ORDER BY 1",
            );
            let app = app.bind(name).bind(crate::ids::least_app(self.now()));
            let page = Sql::new(PAGE).bind(name).bind(first);
            let [mut app, mut page] = self.catalog().read_all([app, page]).await?;
            let (id, everywhere, newest) = (app[0].get(), app[0].get(), app[0].get::<Version>());
            let rollout_changes = app[0].get();
            let (page, before) = (
                Vec::from_iter(page.iter_mut().map(|it| it.blob())),
                known.last().map(|it| it.revision()),
            );
            let follow = move || followed_by(known, first, &page);
            let Some(followed) = workers::run(Priority::Client, follow).await? else {
                self.0.versions.remove(name);
                if !std::mem::take(&mut is_cached) {
                    let message = format!("the catalog's versions of {name} changed: try again");
                    return Err(Code::Unavailable.error(message));
                }
                (known, first) = Default::default();
                continue;
            };
            (first, known) = (followed.newest().next(), followed);
            if known.last().map(|it| it.revision()) > before {
                self.0.versions.insert(name.into(), known.clone());
            }
            if known.newest() >= newest {
                return Ok(App { id, everywhere, rollout_changes, versions: known });
            }
        }
    }

    pub(crate) async fn publish(
        &self,
        name: &str,
        number: Version,
        publication: Publication,
    ) -> Result<Release> {
        if number == Version(0) {
            return Err(Code::BadRequest.error("versions are numbered from 1"));
        }
        if publication.sql.len() > limits::SQL_BYTES {
            let most = limits::SQL_BYTES >> 20;
            return Err(Code::TooLarge.error(format!("a migration may have {most} MiB: split it")));
        }
        self.dial_edges();
        self.check_unpublished(name, number).await?;
        for _ in 0..RACES {
            let mut app = self.app(name).await?;
            let release = if let Some(version) = app.versions.stored(number).cloned() {
                check_same(&version, &publication)?;
                let groups_behind = match app.everywhere < number {
                    true => self.finish_publishing(name).await?,
                    false => Vec::new(),
                };
                Some(Release { version, groups_behind })
            } else {
                let versions = self.compile(name, &app, number, publication.clone()).await?;
                self.release(&mut app, versions).await?
            };
            if let Some(release) = release {
                return release.check_in_force(&publication, &app.versions, app.everywhere);
            }
        }
        Err(Code::Unavailable.error("too many apps are being published at once: try again"))
    }

    /// Gives an app its next version. Returns nothing if another publisher came first.
    pub(crate) async fn release(
        &self,
        app: &mut App,
        versions: Versions,
    ) -> Result<Option<Release>> {
        let recorded = self.record(newest(&versions), Some(app.rollout_changes)).await?;
        let Some(groups) = recorded else { return Ok(None) };
        app.versions = versions;
        Ok(Some(self.hand_out(app, &groups).await))
    }

    /// Gives the groups what the catalog has just taken.
    pub(crate) async fn hand_out(&self, app: &mut App, groups: &[GroupRoute]) -> Release {
        let version = newest(&app.versions).clone();
        app.versions.share();
        self.0.versions.insert(version.app_name.clone(), app.versions.clone());
        let groups_behind = self.spread(&app.versions, groups).await;
        if groups_behind.is_empty() {
            // Nobody need wait for this: if it is lost, the driver does it.
            let (control, app) = (self.clone(), app.clone());
            tokio::spawn(async move { control.note_everywhere(&app).await });
        }
        Release { version, groups_behind }
    }

    pub(crate) async fn time_to_publish(&self, app: &App) -> Result<Timestamp> {
        let earliest = app.versions.last().map(|last| Timestamp(last.published_at.0 + 1));
        Ok(self.catalog().now().await?.max(earliest.unwrap_or_default()))
    }

    /// The app as it would be with its next version.
    pub(crate) async fn compile(
        &self,
        name: &str,
        app: &App,
        number: Version,
        publication: Publication,
    ) -> Result<Versions> {
        let next = app.versions.newest().next();
        if number != next {
            return Err(Code::Conflict.error(format!(
                "the next version of {name} is {next}: publish it before {number}"
            )));
        }
        check_may_follow(&app.versions, &publication)?;
        let Publication { sql, locked, retire_before, abandon_writes, stage } = publication;
        let last = app.versions.last();
        if let Some(before) = retire_before.filter(|r| last.is_some_and(|v| *r > v.oldest_live)) {
            self.check_nothing_is_stuck(name, app.id, app.versions.first_standing(before)).await?;
        }
        let (published_at, cluster_version) =
            futures::try_join!(self.time_to_publish(app), self.cluster_version())?;
        let migration = Migration {
            app: app.id,
            app_name: name.into(),
            sql,
            locked,
            retire_before,
            abandon_writes,
            published_at,
            secret: rand::random(),
            cluster_version,
        };
        let earlier = app.versions.clone();
        let publish = move || Engine::new().publish(&earlier, &migration);
        let made = workers::run(Priority::Client, publish).await?;
        match stage {
            Some(stage) => self.with_stage(app, made, &stage).await,
            None => Ok(made),
        }
    }

    /// Returns the groups that must log the version, or nothing if another publisher came first, or
    /// the app no longer has so many `rollout_changes`.
    pub(crate) async fn record(
        &self,
        version: &StoredVersion,
        rollout_changes: Option<usize>,
    ) -> Result<Option<Vec<GroupRoute>>> {
        let StoredVersion { app, app_name, version: number, .. } = version;
        let definition = VERSION.encode(version);
        let make = Sql::new("INSERT OR IGNORE INTO apps (id, name) VALUES (?, ?)");
        let add = Sql::new(
            "INSERT INTO versions SELECT id, ?3, ?4 FROM apps
             WHERE id = ?1 AND name = ?2 AND newest = ?3 - 1
             AND rollout_changes = coalesce(?5, rollout_changes) RETURNING 1",
        );
        let count = Sql::new(
            "UPDATE apps SET newest = (SELECT max(version) FROM versions WHERE app = ?1)
             WHERE id = ?1",
        );
        let [_, added, _, mut groups] = (self.catalog())
            .write([
                make.bind(app).bind(app_name),
                add.bind(app)
                    .bind(app_name)
                    .bind(number)
                    .bind_blob(definition)
                    .bind(rollout_changes),
                count.bind(app),
                Sql::new(HOMES),
            ])
            .await?;
        Ok((!added.is_empty()).then(|| groups.iter_mut().map(route_in).collect()))
    }

    /// Names the groups that still lack the newest version.
    pub(crate) async fn finish_publishing(&self, name: &str) -> Result<Vec<String>> {
        let app = self.app(name).await?;
        app.versions.last().ok_or_else(|| no_such_app(name))?;
        let groups = self.catalog().read(Sql::new(HOMES), route_in).await?;
        let behind = self.spread(&app.versions, &groups).await;
        if behind.is_empty() {
            self.note_everywhere(&app).await?;
        }
        Ok(behind)
    }

    async fn note_everywhere(&self, app: &App) -> Result<()> {
        let sql = Sql::new(
            "UPDATE apps SET everywhere = max(everywhere, ?) WHERE id = ? AND rollout_changes = ?",
        );
        let sql = sql.bind(app.versions.newest()).bind(app.id).bind(app.rollout_changes);
        self.catalog().write([sql]).await.map(drop)
    }

    /// With those before it, if the group lacks them too. Each try goes back further.
    pub(crate) async fn give_newest(&self, route: &GroupRoute, versions: &Versions) -> Result<()> {
        self.router().learn(route);
        let mut count = 1;
        loop {
            let first = Version(versions.newest().0.saturating_sub(count) + 1);
            match self.give_versions(route.group, versions, first).await {
                Err(error) if error.code == Code::Conflict && first > Version(1) => count *= 16,
                given => return given,
            }
        }
    }

    pub(crate) async fn give_versions(
        &self,
        group: GroupId,
        versions: &Versions,
        first: Version,
    ) -> Result<()> {
        let (lacking, mut given) = (versions.for_group(first), 0);
        while given < lacking.len() {
            let page = first_page(&lacking[given..]);
            given += page.len();
            self.router().call_group(group, GroupCall::Publish(page), Timeouts::COMMIT).await?;
        }
        Ok(())
    }

    /// Gives a group every version but those that it `has`, which are each app's up to some number.
    /// Returns how many of the catalog's versions and changes to rollouts it then has, over all apps.
    pub(crate) async fn give_all_versions(
        &self,
        group: GroupId,
        has: BTreeMap<AppId, Version>,
    ) -> Result<usize> {
        let apps = Sql::new("SELECT id, name, newest, rollout_changes FROM apps");
        let apps =
            self.catalog().read(apps, |row| (row.get(), row.get(), row.get(), row.get())).await?;
        let give = async |(app, name, newest, changes): (AppId, String, usize, usize)| {
            let had = has.get(&app).map_or(0, |version| version.0 as usize);
            // It may have the newest with an earlier rollout.
            let had = if changes > 0 { had.min(newest - 1) } else { had };
            if had >= newest {
                return Ok::<_, Error>(newest);
            }
            let versions = self.versions(&name).await?;
            self.give_versions(group, &versions, Version(had as u32 + 1)).await?;
            Ok(versions.newest().0 as usize + changes)
        };
        let gives: Vec<_> = apps.into_iter().map(&give).collect();
        let counts = stream::iter(gives).buffer_unordered(APPS_AT_ONCE);
        Ok(counts.try_collect::<Vec<usize>>().await?.into_iter().sum())
    }
}

/// That of an app which exists.
pub(crate) fn newest(versions: &Versions) -> &Arc<StoredVersion> {
    versions.last().expect("an app has a version")
}

pub(crate) fn no_such_app(name: &str) -> Error {
    Code::NotFound.error(format!(
        "there is no app called {name}: make it with `tidewater schema publish {name} FOLDER`"
    ))
}

/// Adds the catalog's rows from version `first` on, which may be the newest that is `known`. `None` if
/// the catalog has other versions than those.
fn followed_by(
    mut known: Versions,
    first: Version,
    rows: &[impl AsRef<[u8]>],
) -> Result<Option<Versions>> {
    let mut rows = rows.iter().map(AsRef::as_ref);
    if let Some(newest) = known.stored(first) {
        let again = rows.next().map(|row| decode(&Versions::default(), row)).transpose()?;
        let again = again.filter(|it| it.published_at == newest.published_at);
        let Some(again) = again else { return Ok(None) };
        known.set_rollout(again.rollout.clone());
    }
    for row in rows {
        let next = decode(&known, row)?;
        if !known.is_followed_by(&next) {
            return Ok(None);
        }
        known.add(next);
    }
    Ok(Some(known))
}

/// A row that 0.3.1 or earlier wrote has its version whole.
fn decode(before: &Versions, row: &[u8]) -> Result<Arc<StoredVersion>> {
    let version = match row.starts_with(VERSION.magic) {
        true => VERSION.decode(row),
        false => DEFINITION.decode(row).map(|whole| before.to_stored(&whole)),
    };
    version.map_err(|why| {
        Code::Unavailable.error(format!("a version of this app can't be read: {why}"))
    })
}

pub(crate) fn check_same(version: &StoredVersion, again: &Publication) -> Result<(), Error> {
    let difference = if !same_text(&version.sql(), &again.sql) {
        "with different text"
    } else if again.locked.is_some_and(|locked| locked != version.locked) {
        if version.locked { "as locked" } else { "without a lock" }
    } else if again.retire_before.is_some_and(|before| before > version.oldest_live) {
        "without retiring those versions"
    } else if again.stage.is_some() && version.rollout.as_ref().is_none_or(|it| it.stage.is_none())
    {
        "without a stage"
    } else {
        return again.stage.as_ref().map_or(Ok(()), |stage| stage.check_is_granted(version));
    };
    Err(Code::Conflict.error(format!(
        "version {} of {} was already published {difference}, and a version never changes: \
         put the change in a new one, whose SQL may be empty",
        version.version, version.app_name
    )))
}
