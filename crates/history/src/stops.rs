//! Finds again, as databases are recovered, which of them fail a version whose rollout has stopped.
//!
//! Only a home knows that an upgrade has failed, and only such a database may be mended and try again.

use crate::Shared;
use crate::releases::Carried;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_engine::App;
use tidewater_lake::Database;
use tidewater_model::updates::Since;
use tidewater_model::{AppId, Code, Result, Version};

/// The apps with a rollout that has not ended.
#[derive(Default)]
pub(crate) struct Stops(BTreeMap<AppId, App>);

impl Stops {
    pub async fn read(shared: &Shared, among: BTreeSet<AppId>) -> Result<Self> {
        let mut apps = BTreeMap::new();
        let all = shared.lake.newest_versions().await?;
        for (app, name, _) in Vec::from_iter(all.into_iter().filter(|it| among.contains(&it.0))) {
            match shared.control.versions(&name).await {
                Ok(versions) if versions.rollout().is_some() => _ = apps.insert(app, versions),
                Err(error) if error.code != Code::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(Self(apps))
    }

    /// A trial that can't be run doesn't stop a recovery.
    pub fn failed_upgrade(
        &self,
        shared: &Shared,
        database: &Database,
    ) -> Option<Since<3, (Version, String)>> {
        let versions = self.0.get(&database.app?)?;
        let [open, to] =
            [false, true].map(|failed| versions.open_to(&database.name, database.version, failed));
        let to = Since::new(shared.lake.last_seen_head().version, to).filter(|_| open < to)?;
        let tried = Carried::toward(shared, database, *to, &[], None).inspect_err(|error| {
            tracing::warn!(db = database.name, %error, "a stopped upgrade could not be tried");
        });
        let failure = tried.ok()?.misfit.filter(|(version, _)| *version > open)?;
        Some(to.map(|_| failure))
    }
}
