//! Notices a bucket that has an erased database's files again, though its `head` says that they are gone.
//!
//! A backup that is synced without deletes keeps every object that it has ever seen. So the bucket holds one
//! empty object, a *mark*, whose name says how far it has been cleared. Each batch replaces it once the old files
//! are gone, and a backup that has kept those has kept the old mark too.

use futures::TryStreamExt;
use object_store::{ObjectStoreExt, path::Path};
use std::collections::BTreeSet;
use tidewater_lake::{Lake, manifest::Head};
use tidewater_model::{Code, Error, Result, SnapshotId};

const FOLDER: &str = "cleared";

/// What the committer's node knows of the bucket's marks.
#[derive(Default)]
pub(crate) struct Marks {
    stored: BTreeSet<SnapshotId>,
    /// The end of the lake's last jump when they were listed. Every restore of a bucket ends in one.
    listed_after: Option<SnapshotId>,
}

impl Marks {
    /// Finds out which there are, and adds that of `head`.
    async fn refresh(&mut self, lake: &Lake, head: &Head) -> Result<()> {
        let jump = head.lineage.as_ref().and_then(|it| Some(it.skipped.last()?.end));
        if self.stored.is_empty() || self.listed_after != jump {
            let listed: Vec<_> =
                lake.store().list(Some(&FOLDER.into())).try_collect().await.map_err(unstored)?;
            let stored = listed.iter().filter_map(|it| {
                let mark = SnapshotId(it.location.filename()?.parse().ok()?);
                (path_of(mark) == it.location).then_some(mark)
            });
            *self = Self { stored: stored.collect(), listed_after: jump };
        }
        let current = head.erasures.cleared_to;
        if !self.stored.contains(&current) {
            lake.store().put(&path_of(current), "".into()).await.map_err(unstored)?;
            self.stored.insert(current);
        }
        Ok(())
    }

    /// Takes the next step towards a bucket with no earlier mark. No object has a byte of the databases that
    /// had ended by the snapshot that it returns.
    pub async fn clear(&mut self, lake: &Lake, head: &Head) -> Result<SnapshotId> {
        self.refresh(lake, head).await?;
        let earlier = Vec::from_iter(self.stored.range(..head.erasures.cleared_to).copied());
        if !earlier.is_empty() && lake.clear_again(head).await? {
            for mark in earlier {
                match lake.store().delete(&path_of(mark)).await {
                    Ok(()) | Err(object_store::Error::NotFound { .. }) => self.stored.remove(&mark),
                    Err(error) => return Err(unstored(error)),
                };
            }
        }
        Ok(*self.stored.first().expect("it has the current one"))
    }
}

fn path_of(mark: SnapshotId) -> Path {
    format!("{FOLDER}/{:020}", mark.0).into()
}

fn unstored(error: object_store::Error) -> Error {
    Code::Unavailable.error(format!("the store failed on the marks of erasures: {error}"))
}
