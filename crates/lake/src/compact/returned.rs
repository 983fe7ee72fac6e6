//! Deletes the files of erased databases that have come back to the bucket, as with a backup.
//!
//! A suspect is a file that `head` doesn't use, and that was born before this node saw the last batch
//! end. Its keys are read, and it is deleted at once if it has a cleared database's rows. No reader or
//! backup can need such a file, since the purge had deleted it before. Bundles, early spares and Iceberg's
//! copies go by their names, as they do in a purge.

use super::doomed::{Doomed, Find};
use super::erasing::own_file;
use crate::Lake;
use crate::files::OpenFile;
use crate::manifest::{BUNDLE_FOLDER, Head, ObjectId, shard_folder};
use crate::objects::{CONCURRENCY, Fault, Outcome};
use futures::{StreamExt, stream};
use object_store::path::Path;
use rustc_hash::FxHashSet;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::planted::planted;
use tidewater_model::{Code, DbId, Result, ShardId, SnapshotId, Timestamp};

/// What a node remembers between its looks.
#[derive(Default)]
pub(super) struct Returned {
    /// What had been cleared, what was held, and when the lake was last recovered.
    cleared: (SnapshotId, Vec<DbId>, Timestamp),
    /// No file that was born later has rows of the cleared databases.
    seen_at: Timestamp,
    /// For each folder, the suspects of its last listing that have no such rows.
    clean: BTreeMap<u32, FxHashSet<ObjectId>>,
}

impl Lake {
    /// Looks wherever these databases, or with `None` any, can have had rows. It succeeds only if no
    /// object there has a cleared database's bytes any more, and says whether it had to delete any.
    pub async fn delete_returned(&self, databases: Option<&BTreeSet<DbId>>) -> Result<bool> {
        let head = self.objects.newest().await?;
        let has_had = |shard: &ShardId, db: &DbId| {
            head.shard_counts().any(|count| db.shard(count).number == shard.number)
        };
        let mut had_any = self.delete_returned_by_name().await?;
        for shard in head.shard_ids() {
            if databases.is_none_or(|all| all.iter().any(|db| has_had(&shard, db))) {
                had_any |=
                    self.objects.planned(SnapshotId(0), |_| self.delete_returned_to(shard)).await?;
            }
        }
        Ok(had_any)
    }

    pub(super) async fn delete_returned_by_name(&self) -> Outcome<bool> {
        let head = self.objects.newest().await?;
        let (erasures, register) = (&head.erasures, self.objects.register(&head).await?);
        let Some(last) = register.between(SnapshotId(0), erasures.cleared_to).last() else {
            return Ok(false);
        };
        let began = if erasures.is_purging() { last.time } else { erasures.batch.began };
        let is_old = |id: ObjectId| {
            id.born <= began
                && id.born < head.fence
                && head.is_unused_since(id, Timestamp(i64::MAX))
        };
        let mut returned = self.objects.list(BUNDLE_FOLDER).await?;
        returned.retain(|path| own_file(path).is_some_and(is_old));
        returned.extend(self.list_copies(erasures.cleared_to).await?);
        check_none_is_kept(
            self.sweep_early_spares(self.with_returned(&head, |it| it.seen_at)).await?,
        )?;
        self.delete_at_once(returned).await
    }

    pub(super) async fn delete_returned_to(&self, shard: ShardId) -> Outcome<bool> {
        if self.objects.latest().erasures.cleared_to == SnapshotId(0) {
            return Ok(false);
        }
        let listed =
            self.objects.list_as(&shard_folder(shard), |it| (it.location, it.size)).await?;
        let mut used = FxHashSet::from_iter(self.pinned_parts(shard).await?);
        let head = self.objects.newest().await?;
        for user in [shard].into_iter().chain(head.sharing_folder_of(shard)) {
            used.extend(self.used_in_shard(&head, user).await?);
        }
        let (seen_at, known) =
            self.with_returned(&head, |it| (it.seen_at, it.clean.get(&shard.number).cloned()));
        let listed =
            listed.into_iter().filter_map(|(path, bytes)| Some((own_file(&path)?, path, bytes)));
        let (known, suspects): (Vec<_>, Vec<_>) = listed
            .filter(|(id, ..)| id.born <= seen_at && !used.contains(id))
            .partition(|(id, ..)| known.as_ref().is_some_and(|it| it.contains(id)));
        let register = self.objects.register(&head).await?;
        let cleared =
            register.all().map(|it| it.db).filter(|db| register.is_cleared(*db, &head.erasures));
        let cleared = Doomed::from_iter(cleared);
        let looks =
            Vec::from_iter(suspects.iter().map(|it| self.has_returned(&head, &cleared, it)));
        let verdicts: Vec<_> = stream::iter(looks).buffered(CONCURRENCY).collect().await;
        let mut clean = FxHashSet::from_iter(known.into_iter().map(|(id, ..)| id));
        let (mut returned, mut failure) = (Vec::new(), None);
        for ((id, path, _), verdict) in suspects.into_iter().zip(verdicts) {
            match verdict {
                Ok(true) => returned.push(path),
                Ok(false) => _ = clean.insert(id),
                Err(Fault::Gone(_)) => {}
                Err(fault) => failure = Some(fault),
            }
        }
        self.with_returned(&head, |it| it.clean.insert(shard.number, clean));
        let had_any = self.delete_at_once(returned).await?;
        failure.map_or(Ok(had_any), Err)
    }

    /// A file that can't be read counts as returned, unless it is young enough to be committed yet.
    async fn has_returned(
        &self,
        head: &Head,
        cleared: &Doomed,
        (id, path, bytes): &(ObjectId, Path, u64),
    ) -> Outcome<bool> {
        let look = async {
            let file = OpenFile::open_unlisted(&self.objects, *id, path, *bytes).await?;
            cleared.find(&self.objects, &file, Find::Any).await
        };
        match look.await {
            Err(fault) if fault.is_unreadable() && id.born < head.fence => Ok(true),
            found => Ok(!found?.is_empty()),
        }
    }

    /// What was remembered under other erasures is dropped first.
    fn with_returned<T>(&self, head: &Head, act: impl FnOnce(&mut Returned) -> T) -> T {
        let cleared =
            (head.erasures.cleared_to, head.erasures.held().to_vec(), head.recovered_at());
        let mut returned = self.compactor.returned.lock();
        if returned.cleared != cleared {
            let seen_at = self.now().max(head.fence).max(head.stamp().time);
            *returned = Returned { cleared, seen_at, clean: BTreeMap::new() };
        }
        act(&mut returned)
    }

    async fn delete_at_once(&self, returned: Vec<Path>) -> Outcome<bool> {
        if planted("keep-replaced-files") {
            return Ok(false);
        }
        let Some(first) = returned.first() else { return Ok(false) };
        tracing::warn!(objects = returned.len(), %first, "deleting erased databases' files that have come back");
        check_none_is_kept(self.objects.delete(returned).await?).map(|()| true)
    }
}

fn check_none_is_kept(kept: FxHashSet<Path>) -> Outcome<()> {
    match kept.iter().next() {
        Some(kept) => Err(Code::Unavailable.error(format!("the store keeps {kept}")).into()),
        None => Ok(()),
    }
}
