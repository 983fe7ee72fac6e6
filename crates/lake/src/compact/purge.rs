//! Takes a batch of erased databases out of one shard's files.
//!
//! No more of their rows can arrive, so shredding first brings all of them into lanes. Each file that
//! holds any is then written again without them. A lane is marked as purged by the same commit that
//! finds all its files clean, and no job that read it before that may commit afterwards.
//!
//! Beside a damaged shared file, the others are [purged where they lie](super::purge_layers) before any lane is marked.
//! A damaged file that may have such rows stays, and its lane is not marked until it has been mended.

use super::doomed::{Doomed, Find};
use super::edit::{Edit, LaneEdit};
use super::run_writer::time_for;
use crate::files::{Columns, OpenFile};
use crate::manifest::{File, Head, Lane, LaneFiles, ObjectId, Run, ShardManifest};
use crate::objects::{Fault, Outcome};
use crate::read::plan::fresh_files;
use crate::{Lake, Register};
use arrow::array::{BooleanArray, RecordBatch};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;
use tidewater_model::{DbId, ShardId, SnapshotId};

/// One commit replaces about this much at most, so that little is lost if it fails.
const COMMIT_BYTES: u64 = 256 << 20;
const COMMIT_FILES: usize = 256;

/// For each lane, the files that this node has found or made clean of a batch.
pub(super) type Clean = BTreeMap<(SnapshotId, Lane), FxHashSet<ObjectId>>;

#[derive(Clone)]
pub(super) struct LanePurge {
    batch: SnapshotId,
    /// Each with what is left of it.
    pub replaced: BTreeMap<ObjectId, Option<File>>,
    clean: FxHashSet<ObjectId>,
}

impl LanePurge {
    pub fn apply(&self, lane: &mut LaneFiles) {
        for run in lane.bases.iter_mut().chain(&mut lane.runs) {
            let (rows, files) = (run.rows(), std::mem::take(&mut run.files).into_iter());
            let left = |file: File| self.replaced.get(&file.id).cloned().unwrap_or(Some(file));
            run.files = files.filter_map(left).collect();
            if run.rows() < rows {
                run.growth = (run.growth as f64 * run.rows() as f64 / rows as f64) as i64;
            }
        }
        lane.runs.retain(|run| !run.files.is_empty());
        if suspects(lane, self.batch).all(|file| self.clean.contains(&file.id)) {
            lane.purged_to = lane.purged_to.max(self.batch);
        }
    }
}

/// A long job's files are left out. They are clean if its inputs are, and go if any is replaced.
pub(super) fn suspects(lane: &LaneFiles, batch: SnapshotId) -> impl Iterator<Item = &File> {
    let runs = lane.runs.iter().filter(move |run| run.span.first <= batch);
    lane.bases.iter().chain(runs).flat_map(|run: &Run| &run.files)
}

/// Says which of a lane's rows must go.
#[derive(Clone)]
pub(super) struct Sieve {
    pub shard: ShardId,
    pub lane: Lane,
    /// Of any shard, as an inherited file has others' rows too.
    pub erased: Doomed,
}

impl Sieve {
    /// The databases whose rows a file may have, by its bounds.
    pub fn may_be_in(&self, file: &File) -> impl Iterator<Item = DbId> {
        let (is_shared, has_any) =
            (file.id.inherited.is_some(), self.lane.is_data() || self.lane == Lane::Log);
        let within = self.erased.among(file.first_db..=file.last_db);
        within.filter(move |db| has_any && (is_shared || self.shard.holds(*db)))
    }

    fn sift(&self, batch: &RecordBatch) -> RecordBatch {
        let rows = self.erased.rows(batch).zip(batch.databases());
        let kept = rows.map(|(is_erased, db)| !is_erased && self.shard.holds(DbId(*db)));
        arrow::compute::filter_record_batch(batch, &BooleanArray::from_iter(kept))
            .expect("a flag for each row")
    }
}

impl Lake {
    async fn has_fresh_rows_to_purge(&self, head: &Head, shard: ShardId) -> Outcome<bool> {
        let batch = head.erasures.batch.to;
        let fresh = fresh_files(&self.objects, head, shard, |span| span.first <= batch).await?;
        Ok(fresh.iter().any(|mixed| mixed.span.first <= batch))
    }

    pub(super) async fn is_purged(&self, head: &Head, shard: ShardId) -> Outcome<bool> {
        let (manifest, batch) = (self.manifest(head, shard).await?, head.erasures.batch.to);
        Ok(manifest.lanes.values().all(|lane| lane.purged_to >= batch)
            && has_clean_layers(&manifest, batch)
            && !self.has_fresh_rows_to_purge(head, shard).await?)
    }

    /// Does one commit's worth, and says whether there may be more to do at once.
    pub(super) async fn purge_next(&self, shard: ShardId) -> Outcome<bool> {
        let jobs = self.compactor.jobs_of(shard);
        let mut clean = jobs.purge.lock().await;
        let head = self.objects.latest();
        let batch = head.erasures.batch.to;
        if !head.erasures.has_rows_to_purge() {
            clean.clear();
            return Ok(false);
        }
        let (register, manifest) =
            (self.objects.register(&head).await?, self.manifest(&head, shard).await?);
        let has_damage = self.layers_to_set_aside(shard, &manifest) > 0;
        let are_clean = has_clean_layers(&manifest, batch);
        // A damaged file fails every time, and must not hold up the others.
        let mut failure = None;
        if self.has_fresh_rows_to_purge(&head, shard).await? || !(are_clean || has_damage) {
            // Such fresh files are due anyway, and only a job that isn't forced sets layers aside.
            return self.shred_next(shard, if has_damage { SnapshotId(0) } else { batch }).await;
        } else if !are_clean {
            let sieve = Sieve { shard, lane: Lane::Own, erased: uncleared(&register, &head) };
            match self.purge_layers(&head, &manifest, sieve, &mut clean).await {
                Ok(Some(committed)) => return Ok(committed),
                Err(fault) if fault.is_damage() => failure = Some(fault),
                outcome => drop(outcome?),
            }
        }
        // Once a damaged layer is mended, its rows will come into the lanes.
        let may_mark = failure.is_none();
        let (mut lots, mut room) = (Vec::new(), (COMMIT_FILES, COMMIT_BYTES));
        for (lane, recent) in manifest.lanes.iter().filter(|(_, it)| it.purged_to < batch) {
            let (files, clean) =
                (self.whole_lane(shard, recent).await?, clean.entry((batch, *lane)).or_default());
            let sieve = sieve(&register, shard, *lane, files.purged_to..=batch);
            lots.extend(next_lot(&files, batch, &sieve, clean, &mut room).map(|lot| (sieve, lot)));
        }
        // They share a commit, so each must outlast the fence for as long as all take.
        let time = lots.iter().flat_map(|it| &it.1).map(|it| time_for(it.rows, it.bytes)).sum();
        let mut edits = Vec::new();
        for (sieve, lot) in lots {
            let (lane, pool) = (sieve.lane, &self.compactor.long_mergers);
            let clean = clean.entry((batch, lane)).or_default();
            let purged = match lot.is_empty() {
                true => Ok(Purged::default()),
                false => {
                    self.on_one_of((pool, 0), self.clone().purge_files(sieve, lot, time)).await
                }
            };
            let Ok(purged) = purged.map_err(|fault| failure = Some(fault)) else { continue };
            let (replaced, may_mark) = (purged.replaced, may_mark && purged.damage.is_none());
            failure = purged.damage.or(failure);
            clean.extend(
                purged.clean.into_iter().chain(replaced.values().flatten().map(|new| new.id)),
            );
            if may_mark || !replaced.is_empty() {
                let batch = if may_mark { batch } else { SnapshotId(0) };
                edits.push((
                    lane,
                    LaneEdit::Purge(LanePurge { batch, replaced, clean: clean.clone() }),
                ));
            }
        }
        let any = !edits.is_empty() && self.commit_edit(shard, Edit::Lanes(edits)).await?;
        failure.filter(|fault| !(any && fault.is_damage())).map_or(Ok(any), Err)
    }

    async fn purge_files(self, sieve: Sieve, files: Vec<File>, time: Duration) -> Outcome<Purged> {
        let mut purged = Purged::default();
        for old in files {
            let purge = async {
                let open = OpenFile::open(&self.objects, sieve.shard, &old, false).await?;
                if sieve.erased.find(&self.objects, &open, Find::Any).await?.is_empty() {
                    purged.clean.push(old.id);
                    return Ok(());
                }
                let id = self.new_id();
                let id = ObjectId { born: id.born.plus(time), ..id };
                let new = self.copy_file(sieve.shard, (&old, &open), id, |it| sieve.sift(&it));
                purged.replaced.insert(old.id, new.await?);
                metrics::counter!("tidewater_lake_purged_bytes_total").increment(old.bytes);
                Outcome::Ok(())
            };
            match purge.await {
                Err(fault) if self.objects.is_damaged_or_lost(&fault) => {
                    purged.damage = Some(fault)
                }
                outcome => outcome?,
            }
        }
        Ok(purged)
    }
}

/// What became of some of a lane's files.
#[derive(Default)]
struct Purged {
    clean: Vec<ObjectId>,
    replaced: BTreeMap<ObjectId, Option<File>>,
    damage: Option<Fault>,
}

/// The rows of the present batch, and of the databases that earlier ones have left.
pub(super) fn uncleared(register: &Register, head: &Head) -> Doomed {
    let erasures = &head.erasures;
    let batch = register.between(erasures.cleared_to, erasures.batch.to).iter();
    batch.filter(|it| it.has_ended).map(|it| it.db).chain(erasures.held().iter().copied()).collect()
}

/// No lane is marked until they are, and no row of the batch can come into one after that.
fn has_clean_layers(manifest: &ShardManifest, batch: SnapshotId) -> bool {
    manifest.shared_files().all(|mixed| mixed.span.first > batch)
        || manifest.lanes.values().any(|lane| lane.purged_to >= batch)
}

fn sieve(
    register: &Register,
    shard: ShardId,
    lane: Lane,
    ended: RangeInclusive<SnapshotId>,
) -> Sieve {
    let erasures = register.between(*ended.start(), *ended.end()).iter();
    Sieve { shard, lane, erased: erasures.filter(|it| it.has_ended).map(|it| it.db).collect() }
}

/// The files to look into next, as far as there is `room`. `None` if the lane must wait.
fn next_lot(
    lane: &LaneFiles,
    batch: SnapshotId,
    sieve: &Sieve,
    clean: &mut FxHashSet<ObjectId>,
    room: &mut (usize, u64),
) -> Option<Vec<File>> {
    // Replacing one of these would waste hours of that job's work.
    let task = lane.underway.as_ref().and_then(|job| super::policy::Task::of(job, lane));
    let being_read = FxHashSet::from_iter(task.iter().flat_map(|it| it.files()).map(|it| it.id));
    let (mut lot, mut is_all) = (Vec::new(), true);
    for file in suspects(lane, batch) {
        if clean.contains(&file.id) || sieve.may_be_in(file).next().is_none() {
            clean.insert(file.id);
        } else if being_read.contains(&file.id) || room.0 == 0 || room.1 == 0 {
            is_all = false;
        } else {
            *room = (room.0 - 1, room.1.saturating_sub(file.bytes));
            lot.push(file.clone());
        }
    }
    (is_all || !lot.is_empty()).then_some(lot)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_base_that_was_made_before_a_purge_is_not_committed_after_it() {
        let (mut lane, batch) = (LaneFiles::default(), SnapshotId(7));
        let base = |read_at| LaneEdit::UnlessPurged(read_at, LaneEdit::Base(Run::default()).into());
        let early = base(lane.purged_to);
        LanePurge { batch, replaced: [].into(), clean: Default::default() }.apply(&mut lane);
        assert_eq!(early.apply(&mut lane, Default::default()), None);
        assert_eq!(base(batch).apply(&mut lane, Default::default()), Some(()));
    }
}
