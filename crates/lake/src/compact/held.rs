//! Lets a batch of erasures end beside a damaged file.
//!
//! A shard with such a file can't be marked as purged. So the committer's node reads the keys of that
//! shard's files, and `head` lists as *held* the databases that may still have rows there. The others'
//! erasures complete, and later batches begin. The held ones complete after the file is mended.

use super::doomed::{Doomed, Find, erasure_of};
use super::purge::{Sieve, suspects, uncleared};
use crate::Lake;
use crate::files::OpenFile;
use crate::manifest::{File, Head, Lane, ObjectId};
use crate::objects::Outcome;
use crate::read::plan::fresh_files;
use rustc_hash::FxHashSet;
use std::collections::BTreeSet;
use tidewater_model::updates::Since;
use tidewater_model::{DbId, ShardId};

/// Every commit writes the list. A batch that would hold more waits for the file to be mended.
const MOST_HELD: usize = 4096;

impl Lake {
    /// The databases that must be held for the batch to end, which is usually none. It is `None` while
    /// the purge must be waited for. `clean` has the files that this has found clean of the batch.
    pub(super) async fn held_by_damage(
        &self,
        head: &Head,
        clean: &mut FxHashSet<ObjectId>,
    ) -> Outcome<Option<Vec<DbId>>> {
        let is_late = self.now().since(head.erasures.batch.began) >= self.erasure_patience();
        let mut held = BTreeSet::new();
        for shard in head.shard_ids() {
            if self.is_purged(head, shard).await? {
                continue;
            } else if !is_late || Since::<4, _>::new(head.version, ()).is_none() {
                return Ok(None);
            }
            let erased = uncleared(&*self.objects.register(head).await?, head);
            let Some(found) = self.left_beside_damage(head, shard, erased, clean).await? else {
                return Ok(None);
            };
            held.extend(found.into_iter().map(erasure_of));
        }
        Ok((held.len() <= MOST_HELD).then(|| Vec::from_iter(held)))
    }

    /// The databases that may have rows in a shard, if one of the files that may have them is damaged.
    async fn left_beside_damage(
        &self,
        head: &Head,
        shard: ShardId,
        erased: Doomed,
        clean: &mut FxHashSet<ObjectId>,
    ) -> Outcome<Option<BTreeSet<DbId>>> {
        let (mut left, mut has_damage) = (BTreeSet::new(), false);
        let mut sieve = Sieve { shard, lane: Lane::Own, erased };
        for (lane, file) in self.unpurged_files(head, shard).await? {
            sieve.lane = lane;
            if clean.contains(&file.id) || sieve.may_be_in(&file).next().is_none() {
                continue;
            }
            let mut found = None;
            let look = async {
                let open = OpenFile::open(&self.objects, shard, &file, false).await?;
                match found
                    .insert(sieve.erased.find(&self.objects, &open, Find::All).await?)
                    .is_empty()
                {
                    true => Ok(_ = clean.insert(file.id)),
                    // Its keys are sound, but its values may not be.
                    false => OpenFile::check(&self.objects, shard, &file).await,
                }
            };
            match look.await {
                Err(fault) if self.objects.is_damaged_or_lost(&fault) => has_damage = true,
                outcome => outcome?,
            }
            match found {
                Some(found) => left.extend(found),
                None => left.extend(self.of_lane(lane, sieve.may_be_in(&file).collect()).await),
            }
        }
        Ok(has_damage.then_some(left))
    }

    /// A file of several lanes is given as one of [`Lane::Own`], which any database may have rows in.
    async fn unpurged_files(&self, head: &Head, shard: ShardId) -> Outcome<Vec<(Lane, File)>> {
        let (manifest, batch) = (self.manifest(head, shard).await?, head.erasures.batch.to);
        let fresh = fresh_files(&self.objects, head, shard, |span| span.first <= batch).await?;
        let mixed = manifest.shared_files().chain(&fresh).filter(|it| it.span.first <= batch);
        let mut files = Vec::from_iter(mixed.map(|it| (Lane::Own, it.file.clone())));
        for (lane, recent) in manifest.lanes.iter().filter(|(_, it)| it.purged_to < batch) {
            let whole = self.whole_lane(shard, recent).await?;
            files.extend(suspects(&whole, batch).map(|file| (*lane, file.clone())));
        }
        Ok(files)
    }

    /// Leaves out those that the log shows to be of another app than the lane's.
    async fn of_lane(&self, lane: Lane, mut databases: Vec<DbId>) -> Vec<DbId> {
        if let Lane::Table(app, _) = lane
            && let Ok(found) = self.newest_of(&databases).await
        {
            databases.retain(|db| found.get(db).is_none_or(|it| it.app == Some(app)));
        }
        databases
    }
}
