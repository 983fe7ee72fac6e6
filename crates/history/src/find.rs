//! Which of the databases that have had a name is meant at a moment.
//!
//! One's delete can reach the lake after the next one's create, so a moment may hold both. The older
//! is meant. The answer is then the same whether or not the asker has heard of the newer.
//!
//! Each of them has its own record 118, so `r118` means the newest's, unless it says whose.

use crate::History;
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use tidewater_lake::{Database, was_erased};
use tidewater_model::{Code, DbId, Error, Moment, Result, SnapshotId, Timestamp};

/// At about 50 bytes each.
const CACHED_DELETIONS: usize = 100_000;
const LOOKUPS_AT_ONCE: usize = 16;

/// When databases were deleted, so that a name with many costs no more than another.
pub struct Deletions(Cache<DbId, (SnapshotId, Timestamp)>);

impl Default for Deletions {
    fn default() -> Self {
        Self(Cache::new(CACHED_DELETIONS))
    }
}

impl Deletions {
    pub fn clear(&self) {
        self.0.clear();
    }

    fn is_known_by(&self, db: DbId, moment: Option<Moment>) -> bool {
        self.0.get(&db).is_some_and(|(snapshot, time)| match moment {
            Some(Moment::Snapshot(asked)) => snapshot <= asked,
            Some(Moment::Time(asked)) => time <= asked,
            Some(Moment::Record { .. }) => false,
            None => true,
        })
    }
}

/// The lake blames its groups for a time that has yet to come.
fn explain(error: Error, moment: Option<Moment>, now: Timestamp) -> Error {
    match moment {
        Some(Moment::Time(time)) if error.code == Code::NotYet && time > now => Code::NotYet.error(
            format!("{time} is in the future, as it is now {now}: ask for an earlier moment"),
        ),
        _ => error,
    }
}

impl History {
    /// `candidates` come newest first. `None` is the newest snapshot.
    pub(crate) async fn find(
        &self,
        name: &str,
        candidates: &[DbId],
        moment: Option<Moment>,
    ) -> Result<Database> {
        self.forget_lost_history();
        let (lake, deletions) = (&self.0.lake, &self.0.deletions);
        let candidates = match moment {
            Some(Moment::Record { db, .. }) => {
                let place = candidates.iter().position(|one| db.is_none_or(|db| db == *one));
                let other = || Code::NotFound.error(format!("that record is not one of {name}'s"));
                std::slice::from_ref(&candidates[place.ok_or_else(other)?])
            }
            _ => candidates,
        };
        // The newest that is known to be gone is still looked up, for the sake of the error.
        let last_gone = candidates.iter().copied().find(|db| deletions.is_known_by(*db, moment));
        let wanted = candidates.iter().rev().copied();
        let wanted =
            wanted.filter(|db| Some(*db) == last_gone || !deletions.is_known_by(*db, moment));
        let lookups: Vec<_> = wanted.map(|db| lake.database(db, moment)).collect();
        let (mut found, mut deleted) = (stream::iter(lookups).buffered(LOOKUPS_AT_ONCE), None);
        while let Some(database) =
            found.try_next().await.map_err(|it| explain(it, moment, lake.now()))?
        {
            match database.filter(|it| it.first_lsn.is_some()) {
                Some(gone) if gone.is_deleted() => {
                    deletions.0.insert(gone.db, (gone.last.snapshot, gone.last.time));
                    deleted = Some((gone.db, gone.last.time));
                }
                Some(erased) if lake.is_erased(erased.db).await? => return Err(was_erased(name)),
                Some(database) => return Ok(database),
                None => {}
            }
        }
        if let Some(nearest) = deleted.map(|it| it.0).or(candidates.first().copied())
            && lake.is_erased(nearest).await?
        {
            return Err(was_erased(name));
        }
        let when = match moment {
            Some(Moment::Time(time)) => format!("at {time}"),
            Some(Moment::Snapshot(snapshot)) => format!("at snapshot {snapshot}"),
            Some(Moment::Record { lsn, .. }) => format!("after record {lsn}"),
            None => "in the newest snapshot".into(),
        };
        Err(Code::NotFound.error(match deleted {
            Some((_, deleted)) => format!(
                "{name} did not exist {when}: it was deleted at {deleted}, so ask for an earlier moment"
            ),
            None => format!("{name} did not yet exist {when}: ask for a later moment"),
        }))
    }
}
