//! Takes erasures through the lake, a batch at a time: begins each, and ends it once no object has its bytes.
//!
//! When every shard is [purged](super::purge), whatever `head` doesn't lead to may still have them: a
//! replaced file, or the orphan of a job that failed. All of that is deleted, after its grace. A job
//! that was reading it may write one more orphan meanwhile, so this is done twice.

use crate::Lake;
use crate::erased::ERASURES_AT_ONCE;
use crate::manifest::{BUNDLE_FOLDER, Erasing, ErasureBatch, Head, Kind, ObjectId, SHARDS_FOLDER};
use crate::objects::Outcome;
use object_store::path::Path;
use rustc_hash::FxHashSet;
use std::time::Duration;
use tidewater_model::planted::planted;
use tidewater_model::{Code, Result, ShardId, SnapshotId, Timestamp};

/// A batch begins once its oldest erasure has used this fraction of its time. The longer it gathers,
/// the fewer times each file is written.
const GATHERING_DIVISOR: u32 = 2;
/// No wait for a query, a writer or a backup takes more than this fraction.
const PATIENCE_DIVISOR: u32 = 16;
/// No query runs for longer, so none that began before an erasure finds its rows gone.
const QUERY_TIME: Duration = Duration::from_secs(60 * 60);
const ROUNDS: u32 = 2;

/// A folder of the store with copies of rows, and whether an object there may be from before a snapshot.
pub(crate) type Copies = (&'static str, fn(&Path, SnapshotId) -> bool);

type Suspect = (ObjectId, Path);

/// It is only in memory: a node that takes over starts again.
#[derive(Default)]
pub(super) struct Clearing {
    /// With the lake's last reseed, as a store that was put back has the old files again.
    batch: (ErasureBatch, Timestamp),
    rounds: u32,
    stage: Stage,
    /// When the youngest object of the first listing was born. A batch's old files are no younger.
    youngest: Option<Timestamp>,
    /// The objects of the last listing that were in use, and so are clean.
    spared: FxHashSet<Path>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Unlisted,
    /// Each of the lake's own may yet be committed. The others are [`Copies`].
    Listed {
        own: Vec<Suspect>,
        others: Vec<Path>,
        since: Timestamp,
    },
    InGrace {
        garbage: Vec<Path>,
        until: Timestamp,
    },
}

impl Lake {
    /// Has each purge delete such objects too.
    pub fn purge_copies_in(&self, folder: &'static str, is_older: fn(&Path, SnapshotId) -> bool) {
        self.compactor.copies.get_or_init(|| (folder, is_older));
    }

    fn erasure_patience(&self) -> Duration {
        self.options.config.erase_time() / PATIENCE_DIVISOR
    }

    pub(super) async fn tend_erasures(&self) -> Outcome<()> {
        self.commit_erasures().await?;
        self.end_erasures(&self.objects.latest()).await?;
        let head = self.objects.latest();
        match head.erasures.is_purging() {
            true if self.clear(&head).await? => {
                self.offer_erasing(Erasing::Cleared(head.erasures.batch.to)).await
            }
            true => Ok(()),
            false => self.begin_batch(&head).await,
        }
    }

    /// One that the lake has never had is ended once every group has shipped all that came before.
    async fn end_erasures(&self, head: &Head) -> Outcome<()> {
        let register = self.objects.register(head).await?;
        for unended in Vec::from_iter(register.unended().iter().copied()).chunks(ERASURES_AT_ONCE) {
            let (mut ended, found) = (unended.to_vec(), self.newest_of(unended).await?);
            ended.retain(|db| match found.get(db) {
                Some(database) => database.is_deleted(),
                None => register.of(*db).is_some_and(|it| it.time <= head.stamp().complete_to),
            });
            if !ended.is_empty() {
                self.offer_erasing(Erasing::End(ended)).await?;
            }
        }
        Ok(())
    }

    async fn begin_batch(&self, head: &Head) -> Outcome<()> {
        let register = self.objects.register(head).await?;
        let age = |db| self.now().since(register.of(db).expect("it is in the register").time);
        let waiting = register.between(head.erasures.batch.to, head.erasures.last()).iter();
        let is_unread = |db| age(db) >= QUERY_TIME.min(self.erasure_patience());
        let ready = waiting.take_while(|it| is_unread(it.db)).filter(|it| it.has_ended);
        let gathering = self.options.config.erase_time() / GATHERING_DIVISOR;
        let last = ready.clone().last().filter(|_| ready.clone().any(|it| age(it.db) >= gathering));
        match last.map(|erasure| erasure.snapshot) {
            Some(to) => self.offer_erasing(Erasing::Begin(to)).await,
            None => Ok(()),
        }
    }

    /// For a bucket that may have the last batch's old files again. It is repeated until it says that they are
    /// gone. On the node that has just deleted them, that takes only a listing, unless some have come back.
    pub async fn clear_again(&self, head: &Head) -> Result<bool> {
        if head.erasures.is_purging() || !self.clear(head).await? {
            return Ok(false);
        }
        let mut clearing = self.compactor.clearing.lock().await;
        if clearing.batch != (head.erasures.batch, head.recovered_at()) {
            return Ok(false);
        }
        let is_back = |(id, path): &Suspect| {
            Some(id.born) <= clearing.youngest && !clearing.spared.contains(path)
        };
        let is_clear = !self.list_own().await?.iter().any(is_back);
        if !is_clear {
            // No job reads what has come back, so one round is enough.
            clearing.rounds = ROUNDS - 1;
        }
        Ok(is_clear)
    }

    /// Has the next [`Lake::clear_again`] start afresh, unless a later batch has begun meanwhile.
    pub async fn forget_clearing(&self, head: &Head) {
        let mut clearing = self.compactor.clearing.lock().await;
        if clearing.batch.0 == head.erasures.batch {
            *clearing = Clearing::default();
        }
    }

    /// Says whether it is done.
    async fn clear(&self, head: &Head) -> Outcome<bool> {
        let (mut clearing, batch) = (self.compactor.clearing.lock().await, head.erasures.batch);
        if clearing.batch != (batch, head.recovered_at()) {
            for shard in head.shard_ids().filter(|_| head.erasures.is_purging()) {
                if !self.is_purged(head, shard).await? {
                    return Ok(false);
                }
            }
            *clearing = Clearing { batch: (batch, head.recovered_at()), ..Clearing::default() };
        }
        let clearing = &mut *clearing;
        while clearing.rounds < ROUNDS && !planted("keep-replaced-files") {
            clearing.stage = match &mut clearing.stage {
                Stage::Unlisted => {
                    let (own, others) = (self.list_own().await?, self.list_copies(batch).await?);
                    let births = own.iter().map(|(id, _)| id.born);
                    clearing.youngest.get_or_insert(births.fold(batch.began, Timestamp::max));
                    clearing.spared = own.iter().map(|(_, path)| path.clone()).collect();
                    Stage::Listed { own, others, since: self.now() }
                }
                Stage::Listed { own, others, since } => {
                    if !self.narrow_to_garbage(own, batch, *since).await? {
                        return Ok(false);
                    }
                    let grace = Duration::from_secs(self.options.in_force().grace_seconds);
                    let grace = grace.max(self.options.public_grace).min(self.erasure_patience());
                    own.iter().for_each(|(_, path)| _ = clearing.spared.remove(path));
                    let garbage = own.drain(..).map(|it| it.1).chain(others.drain(..)).collect();
                    Stage::InGrace { garbage, until: self.now().plus(grace) }
                }
                Stage::InGrace { until, .. } if self.now() < *until => return Ok(false),
                Stage::InGrace { garbage, .. } => {
                    *garbage = Vec::from_iter(self.objects.delete(garbage.clone()).await?);
                    if let Some(kept) = garbage.first() {
                        return Err(Code::Unavailable
                            .error(format!("the store keeps {kept}"))
                            .into());
                    }
                    clearing.rounds += 1;
                    Stage::Unlisted
                }
            };
        }
        Ok(true)
    }

    /// The bucket may be shared, so it takes only objects with exactly one of the lake's own names.
    async fn list_own(&self) -> Outcome<Vec<Suspect>> {
        let own = |path: Path| {
            let id = ObjectId::from_path(&path)?;
            let number = path.parts().nth(1)?.as_ref().parse().ok();
            let named = ObjectId { offset: number.is_none().then_some(0), ..id };
            let shard = number.map(|number| ShardId { number, ..ShardId::WHOLE });
            (named.path(shard, Kind::Parquet) == path).then_some((id, path))
        };
        Ok(self.objects.list(SHARDS_FOLDER).await?.into_iter().filter_map(own).collect())
    }

    async fn list_copies(&self, batch: ErasureBatch) -> Outcome<Vec<Path>> {
        let mut others = Vec::new();
        if let Some((folder, is_older)) = self.compactor.copies.get() {
            others = self.objects.list(folder).await?;
            others.retain(|path| is_older(path, batch.to));
        }
        Ok(others)
    }

    /// Drops those that are in use, and so are clean. Says whether the rest can never be committed.
    async fn narrow_to_garbage(
        &self,
        suspects: &mut Vec<Suspect>,
        batch: ErasureBatch,
        since: Timestamp,
    ) -> Outcome<bool> {
        let youngest = suspects.iter().map(|(id, _)| id.born).max().unwrap_or_default();
        if self.now().since(since) >= self.erasure_patience()
            && self.objects.latest().fence <= youngest
        {
            self.offer_erasing(Erasing::Fence(Timestamp(youngest.0 + 1))).await?;
        }
        let mut used = FxHashSet::default();
        for shard in ShardId::all(self.objects.latest().founding_shards()) {
            used.extend(self.pinned_parts(shard).await?);
        }
        let head = self.objects.newest().await?;
        if head.erasures.batch != batch {
            return Ok(false);
        }
        for shard in head.shard_ids() {
            used.extend(self.used_in_shard(&head, shard).await?);
        }
        // One shard may use a bundle whose file for another was refused.
        let is_old_bundle = |id: &ObjectId, path: &Path| {
            id.born <= batch.began && path.prefix_matches(&BUNDLE_FOLDER.into())
        };
        suspects.retain(|(id, path)| !used.contains(id) || is_old_bundle(id, path));
        Ok(suspects.iter().all(|(id, _)| id.born < head.fence && !used.contains(id)))
    }
}
