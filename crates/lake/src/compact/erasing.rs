//! Takes erasures through the lake, a batch at a time: begins each, and ends it once no object has its bytes.
//!
//! When every shard is [purged](super::purge), whatever `head` doesn't lead to may still have them: a
//! replaced file, or the orphan of a job that failed. All of that is deleted, after its grace. A job
//! that was reading it may write one more orphan meanwhile, so this is done twice.

use crate::erased::ERASURES_AT_ONCE;
use crate::manifest::{BUNDLE_FOLDER, Erasing, ErasureBatch, Head, Kind, ObjectId, SHARDS_FOLDER};
use crate::objects::Outcome;
use crate::{Lake, Register};
use object_store::path::Path;
use rustc_hash::FxHashSet;
use std::time::Duration;
use tidewater_model::planted::planted;
use tidewater_model::updates::Since;
use tidewater_model::{Code, DbId, ShardId, SnapshotId, Timestamp};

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
    /// The batch, how far it has come, and the lake's last reseed, as a store that was put back has the
    /// old files again.
    of: (ErasureBatch, SnapshotId, Vec<DbId>, Timestamp),
    /// The databases that a damaged file keeps, once the purge has come as far as it can.
    held: Option<Vec<DbId>>,
    /// The files in use that were found clean beside a damaged one.
    clean: FxHashSet<ObjectId>,
    rounds: u32,
    stage: Stage,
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

    pub(super) fn erasure_patience(&self) -> Duration {
        self.options.config.erase_time() / PATIENCE_DIVISOR
    }

    pub(super) async fn tend_erasures(&self) -> Outcome<()> {
        self.commit_erasures().await?;
        self.end_erasures(&self.objects.latest()).await?;
        let head = self.objects.latest();
        if head.erasures.has_rows_to_purge()
            && let Some(held) = self.clear(&head).await?
        {
            let to = head.erasures.batch.to;
            let but = Since::new(head.version, (to, held)).filter(|it| !it.1.is_empty());
            return self.offer_erasing(but.map_or(Erasing::Cleared(to), Erasing::ClearedBut)).await;
        }
        // A new batch would start over a clearing of the held databases.
        let is_clearing = head.erasures.has_rows_to_purge()
            && self.compactor.clearing.lock().await.held.is_some();
        match head.erasures.is_purging() || is_clearing {
            true => Ok(()),
            false => self.begin_batch(&head).await,
        }
    }

    /// One that the lake has never had is ended once every group has shipped all that came before.
    async fn end_erasures(&self, head: &Head) -> Outcome<()> {
        let register = self.objects.register(head).await?;
        for unended in Vec::from_iter(register.unended().iter().copied()).chunks(ERASURES_AT_ONCE) {
            let ended = match self.ended_among(head, &register, unended).await {
                Ok(ended) => ended,
                // A damaged file of the log must hold up only the databases that it may have.
                Err(fault) if fault.is_damage() => {
                    let mut ended = Vec::new();
                    for db in unended {
                        ended.extend(
                            self.ended_among(head, &register, &[*db]).await.unwrap_or_default(),
                        );
                    }
                    ended
                }
                Err(fault) => return Err(fault),
            };
            if !ended.is_empty() {
                self.offer_erasing(Erasing::End(ended)).await?;
            }
        }
        Ok(())
    }

    async fn ended_among(
        &self,
        head: &Head,
        register: &Register,
        unended: &[DbId],
    ) -> Outcome<Vec<DbId>> {
        let (mut ended, found) = (unended.to_vec(), self.newest_of(unended).await?);
        ended.retain(|db| match found.get(db) {
            Some(database) => database.is_deleted(),
            None => register.of(*db).is_some_and(|it| it.time <= head.stamp().complete_to),
        });
        Ok(ended)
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

    /// Once it is done, it gives the databases that are held.
    async fn clear(&self, head: &Head) -> Outcome<Option<Vec<DbId>>> {
        let (clearing, erasures) = (&mut *self.compactor.clearing.lock().await, &head.erasures);
        let batch = erasures.batch;
        let of = (batch, erasures.cleared_to, erasures.held().to_vec(), head.recovered_at());
        if clearing.of != of {
            *clearing = Clearing { of, ..Clearing::default() };
        }
        if clearing.held.is_none() {
            let held = self.held_by_damage(head, &mut clearing.clean).await?;
            clearing.held = held.filter(|held| erasures.is_purging() || held != erasures.held());
        }
        let Some(held) = clearing.held.clone() else { return Ok(None) };
        while clearing.rounds < ROUNDS && !planted("keep-replaced-files") {
            clearing.stage = match &mut clearing.stage {
                Stage::Unlisted => {
                    let (own, others) = (self.list_own().await?, self.list_copies(batch.to).await?);
                    Stage::Listed { own, others, since: self.now() }
                }
                Stage::Listed { own, others, since } => {
                    if !self.narrow_to_garbage(own, batch, *since).await? {
                        return Ok(None);
                    }
                    let grace = Duration::from_secs(self.options.in_force().grace_seconds);
                    let grace = grace.max(self.options.public_grace).min(self.erasure_patience());
                    let garbage = own.drain(..).map(|it| it.1).chain(others.drain(..)).collect();
                    Stage::InGrace { garbage, until: self.now().plus(grace) }
                }
                Stage::InGrace { until, .. } if self.now() < *until => return Ok(None),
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
        if held.is_empty() {
            return Ok(Some(held));
        }
        // Nothing stops an older job from committing in a lane that is not marked as purged.
        let still = self.held_by_damage(&self.objects.latest(), &mut clearing.clean).await?;
        if still.is_some_and(|still| still.iter().all(|db| held.contains(db))) {
            return Ok(Some(held));
        }
        *clearing = Clearing::default();
        Ok(None)
    }

    async fn list_own(&self) -> Outcome<Vec<Suspect>> {
        let listed = self.objects.list(SHARDS_FOLDER).await?.into_iter();
        let spares = self.list_early_spares().await?.into_iter().map(|(of, id)| (id, of.path(id)));
        Ok(listed.filter_map(|path| Some((own_file(&path)?, path))).chain(spares).collect())
    }

    /// Those that may have rows from before a snapshot.
    pub(super) async fn list_copies(&self, before: SnapshotId) -> Outcome<Vec<Path>> {
        let mut others = Vec::new();
        if let Some((folder, is_older)) = self.compactor.copies.get() {
            others = self.objects.list(folder).await?;
            others.retain(|path| is_older(path, before));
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
        let old = suspects.iter().filter(|(id, path)| is_old_bundle(id, path));
        let old_bundles = FxHashSet::from_iter(old.map(|(id, _)| *id));
        suspects.retain(|(id, _)| !used.contains(id) || old_bundles.contains(id));
        Ok(suspects.iter().all(|(id, _)| id.born < head.fence && !used.contains(id)))
    }
}

/// The id of a Parquet file or a bundle. The bucket may be shared, so the object must have exactly one of
/// the lake's own names.
pub(super) fn own_file(path: &Path) -> Option<ObjectId> {
    let id = ObjectId::from_path(path)?;
    let number = path.parts().nth(1)?.as_ref().parse().ok();
    let named = ObjectId { offset: number.is_none().then_some(0), ..id };
    let shard = number.map(|number| ShardId { number, ..ShardId::WHOLE });
    (named.path(shard, Kind::Parquet) == *path).then_some(id)
}
