//! Notices a bucket that has an erased database's files again, though its `head` says that they are gone.
//!
//! A backup that is synced without deletes keeps every object that it has ever seen. So the bucket holds one
//! empty object, a *mark*, whose name says how far it has been cleared. Each batch replaces it once the old files
//! are gone, and a backup that has kept those has kept the old mark too.
//!
//! 0.4.0 wrote no marks, so nothing shows whether a backup has the files that it deleted. A bucket in which it ended
//! a batch is cleared again after each reseed, and a mark of a second kind says when that was last done.

use futures::TryStreamExt;
use object_store::{ObjectStoreExt, path::Path};
use std::collections::BTreeSet;
use tidewater_lake::{Lake, manifest::Head};
use tidewater_model::{Code, Error, Result, SnapshotId, Timestamp};

const FOLDER: &str = "cleared";
const UNMARKED: &str = "unmarked-";

/// What the committer's node knows of the bucket's marks.
#[derive(Default)]
pub(crate) struct Marks {
    stored: BTreeSet<SnapshotId>,
    /// When the bucket was rid of the batches that had no mark. Empty if it had none.
    unmarked: BTreeSet<Timestamp>,
    /// The end of the lake's last jump when they were listed. Every restore of a bucket ends in one.
    listed_after: Option<SnapshotId>,
}

impl Marks {
    /// Finds out which there are, and adds that of `head`.
    async fn refresh(&mut self, lake: &Lake, head: &Head) -> Result<()> {
        let jump = head.lineage.as_ref().and_then(|it| Some(it.skipped.last()?.end));
        // A backup may also be copied over a bucket that is in use.
        let has_cleared = head.erasures.cleared_to > SnapshotId(0);
        if self.stored.is_empty() || self.listed_after != jump || has_cleared {
            let listed: Vec<_> =
                lake.store().list(Some(&FOLDER.into())).try_collect().await.map_err(unstored)?;
            let stored = listed.iter().filter_map(|it| {
                let mark = SnapshotId(it.location.filename()?.parse().ok()?);
                (path_of(mark) == it.location).then_some(mark)
            });
            let unmarked = listed.iter().filter_map(|it| {
                let time = Timestamp(it.location.filename()?.strip_prefix(UNMARKED)?.parse().ok()?);
                (path_of_unmarked(time) == it.location).then_some(time)
            });
            *self =
                Self { stored: stored.collect(), unmarked: unmarked.collect(), listed_after: jump };
        }
        let current = head.erasures.cleared_to;
        if self.stored.is_empty() && has_cleared {
            put(lake, path_of_unmarked(head.erasures.batch.began)).await?;
            self.unmarked.insert(head.erasures.batch.began);
        }
        if !self.stored.contains(&current) {
            put(lake, path_of(current)).await?;
            self.stored.insert(current);
        }
        Ok(())
    }

    /// Takes the next step towards a bucket with no earlier mark. No object has a byte of the databases that
    /// had ended by the snapshot that it returns.
    pub async fn clear(&mut self, lake: &Lake, head: &Head) -> Result<SnapshotId> {
        self.refresh(lake, head).await?;
        let earlier = Vec::from_iter(self.stored.range(..head.erasures.cleared_to).copied());
        let outdated = Vec::from_iter(self.unmarked.range(..head.recovered_at()).copied());
        if !(earlier.is_empty() && outdated.is_empty()) && lake.clear_again(head).await? {
            for mark in earlier {
                delete(lake, path_of(mark)).await?;
                self.stored.remove(&mark);
            }
            for time in outdated {
                put(lake, path_of_unmarked(head.recovered_at())).await?;
                self.unmarked.insert(head.recovered_at());
                delete(lake, path_of_unmarked(time)).await?;
                self.unmarked.remove(&time);
            }
            lake.forget_clearing(head).await;
        }
        if self.unmarked.first().is_some_and(|time| *time < head.recovered_at()) {
            return Ok(SnapshotId(0));
        }
        Ok(*self.stored.first().expect("it has the current one"))
    }
}

async fn put(lake: &Lake, mark: Path) -> Result<()> {
    lake.store().put(&mark, "".into()).await.map(drop).map_err(unstored)
}

async fn delete(lake: &Lake, mark: Path) -> Result<()> {
    match lake.store().delete(&mark).await {
        Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
        Err(error) => Err(unstored(error)),
    }
}

fn path_of_unmarked(time: Timestamp) -> Path {
    format!("{FOLDER}/{UNMARKED}{:020}", time.0).into()
}

fn path_of(mark: SnapshotId) -> Path {
    format!("{FOLDER}/{:020}", mark.0).into()
}

fn unstored(error: object_store::Error) -> Error {
    Code::Unavailable.error(format!("the store failed on the marks of erasures: {error}"))
}
