//! Keeps a database's past from being read as a version that the database itself may not take.

use crate::History;
use tidewater_lake::{Database, Standing};
use tidewater_model::{Code, Moment, Result, Version};
use tidewater_schema::{not_rolled_out, was_withdrawn};

impl History {
    /// The catalog is asked only about a version that is staged, so other reads need no edge.
    pub(crate) async fn check_is_open(&self, past: &Database, version: Version) -> Result<()> {
        let Some(app) = past.app.filter(|_| version > past.version) else { return Ok(()) };
        let lake = &self.0.lake;
        let published = match lake.version(app, version).await {
            // One that was published a moment ago is in the lake once that is complete up to now.
            Err(error) if error.code == Code::NotFound => {
                lake.view(Some(Moment::Time(lake.now()))).await?;
                lake.version(app, version).await?
            }
            found => found?,
        };
        let name = &published.app_name;
        let versions = match lake.standing(app, version).await? {
            Standing::Released => return Ok(()),
            Standing::Withdrawn { between } => return Err(was_withdrawn(name, version, between)),
            Standing::Staged => self.0.control.versions(name).await?,
        };
        match versions.rollout().filter(|_| version == versions.newest()) {
            _ if versions.is_withdrawn(version) => Err(versions.was_withdrawn(version)),
            Some(rollout) if !rollout.covers(name, &past.name) => {
                Err(not_rolled_out(rollout, name, version, &past.name))
            }
            _ => Ok(()),
        }
    }
}
