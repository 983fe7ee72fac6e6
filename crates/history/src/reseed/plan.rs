//! Keeps in the store what a reseed still owes, so that any later run finishes it.
//!
//! Most steps follow from what the homes, the lake and the catalog have, and every run works those out
//! afresh. The others leave no such sign. Each of those is noted before whatever makes it necessary, and
//! struck out once it is done. The notes are in the store because a reseed may replace the catalog.

use super::{Options, run};
use crate::History;
use futures::{TryFutureExt, TryStreamExt};
use object_store::{ObjectStoreExt, path::Path};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_lake::Lake;
use tidewater_model::lineage::Rift;
use tidewater_model::{Code, Error, Result, Timestamp};
use tokio_util::task::AbortOnDropHandle;

const FOLDER: &str = "reseeding";
/// It holds the time at which a reseed was last known to run.
const PULSE: &str = "reseeding/pulse";
const PULSE_TIME: Duration = Duration::from_secs(10);
/// A reseed that has had no pulse for this long has ended, or has died with its node.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
const LOOK_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(super) enum Owed {
    /// The catalog may give out again the generations that libSQL's files have had.
    SkipGenerations,
    /// A database that moved between two groups' turns may have left a gap.
    CompareAgain,
}

impl Owed {
    /// The names are stored.
    fn path(self) -> Path {
        Path::from(FOLDER).join(match self {
            Self::SkipGenerations => "skip-generations",
            Self::CompareAgain => "compare-again",
        })
    }
}

/// A preview has an empty one, which stores nothing.
#[derive(Default)]
pub(super) struct Plan {
    lake: Option<Lake>,
    stored: BTreeSet<Path>,
    pulse: Option<AbortOnDropHandle<()>>,
}

impl Plan {
    /// It has what earlier runs have left.
    pub async fn open(lake: &Lake) -> Result<Self> {
        let listed = lake.store().list(Some(&FOLDER.into())).map_ok(|it| it.location);
        let stored = listed.try_collect().await.map_err(unstored)?;
        Ok(Self { lake: Some(lake.clone()), stored, pulse: None })
    }

    pub fn owes(&self, step: Owed) -> bool {
        self.stored.contains(&step.path())
    }

    pub async fn owe(&mut self, step: Owed) -> Result<()> {
        let Some(lake) = self.lake.clone() else { return Ok(()) };
        if !self.owes(step) {
            lake.store().put(&step.path(), Vec::new().into()).await.map_err(unstored)?;
            self.stored.insert(step.path());
        }
        if self.pulse.is_none() {
            beat(&lake).await?;
            self.stored.insert(PULSE.into());
            self.pulse = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                loop {
                    tokio::time::sleep(PULSE_TIME).await;
                    _ = beat(&lake).await;
                }
            })));
        }
        Ok(())
    }

    pub async fn strike_out(&mut self, step: Owed) -> Result<()> {
        self.remove(step.path()).await
    }

    /// For a run that has left no group stopped.
    pub async fn close(mut self) -> Result<()> {
        self.pulse = None;
        self.remove(PULSE.into()).await
    }

    async fn remove(&mut self, path: Path) -> Result<()> {
        let Some(lake) = self.lake.as_ref().filter(|_| self.stored.remove(&path)) else {
            return Ok(());
        };
        match lake.store().delete(&path).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(unstored(error)),
        }
    }
}

async fn beat(lake: &Lake) -> Result<()> {
    let now = lake.now().0.to_string();
    lake.store().put(&PULSE.into(), now.into()).await.map(drop).map_err(unstored)
}

fn unstored(error: object_store::Error) -> Error {
    Code::Unavailable.error(format!("the store failed on the reseed's plan: {error}"))
}

impl History {
    /// The committer's node finishes a reseed that has left groups stopped. It has no consent to discard
    /// writes, so a reseed that needs that goes on waiting for its operator.
    pub(crate) async fn keep_finishing_reseeds(self) {
        loop {
            tokio::time::sleep(LOOK_TIME).await;
            let me = self.0.control.router().net().me();
            if self.0.lake.last_seen_head().committer == me
                && let Err(error) = self.finish_abandoned_reseed().await
            {
                tracing::warn!(%error, "an interrupted reseed, if there is one, will be tried again");
            }
        }
    }

    async fn finish_abandoned_reseed(&self) -> Result<()> {
        let (lake, control) = (&self.0.lake, &self.0.control);
        let pulse = match lake.store().get(&PULSE.into()).and_then(|it| it.bytes()).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(()),
            pulse => pulse.map_err(unstored)?,
        };
        let pulse = Timestamp(String::from_utf8_lossy(&pulse).parse().unwrap_or_default());
        // What to do about a store that has been put back since is the operator's choice.
        if lake.now().since(pulse) < ABANDONED_AFTER || lake.is_behind().await? {
            return Ok(());
        }
        let ended = control.ended_groups().await.unwrap_or_default();
        let groups = control.find_groups(&ended, None).await?;
        if groups.iter().all(|(_, status)| status.rift != Some(Rift::Reseeding)) {
            return Plan::open(lake).await?.close().await;
        }
        tracing::warn!("finishing a reseed that was interrupted");
        run(self.clone(), Options::default()).await.map(drop)
    }
}
