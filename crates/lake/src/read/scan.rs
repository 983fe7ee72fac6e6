//! Scans: a plan and a merge that survive the loss of their files.
//!
//! The order of rows doesn't depend on the files. So a scan that misses one plans again from a newer
//! `head`, starts at the database that it had reached, and skips what it has already returned.

use super::merge::{Ended, merge};
use super::newest::{Kept, mark_live};
use super::plan::{Form, Source, Target};
use super::source::{Batches, ORIGIN, Purpose, Values, Want};
use super::{Cut, Picked, Rows, Scan};
use crate::Lake;
use crate::files::{Columns, OpenFile, conform, log};
use crate::layout::Envelope;
use crate::manifest::{File, Head, Kind, Lane};
use crate::objects::{Missed, Objects, Outcome};
use arrow::array::{Array, AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::datatypes::{UInt32Type, UInt64Type};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use rustc_hash::FxHashSet;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_model::{Code, DbId, Result, ShardId, Version};

impl Scan {
    pub(crate) fn want(&self) -> Want {
        let Self { shard, cut, rows, .. } = *self;
        let lane = Lane::of(Some(self.app), self.table);
        let focus = self.focus.within(shard, &self.databases);
        let databases = focus.extent().unwrap_or_else(|| self.databases.clone());
        let values = Values::Typed(self.shreds.clone(), self.defaults.clone());
        let want = Want::new(Target { shard, lane, cut, rows, databases }, &self.envelope, values);
        Want { app: (lane == Lane::Deleted).then_some(self.app), focus, ..want }
    }

    pub(super) fn want_to_pick(&self) -> Want {
        Want { purpose: Purpose::Pick, envelope: Vec::new(), values: Values::NONE, ..self.want() }
    }
}

impl Rows {
    /// Whoever asks for the changes after a lost snapshot holds rows that no change will undo.
    pub(super) fn check_bound(self, head: &Head) -> Result<()> {
        match self {
            // The last id of a jump only stands for "from the snapshot after it on".
            Rows::Changes { after_snapshot: Some(after), .. }
                if after > head.horizon.snapshot
                    && head.has_lost(after)
                    && head.has_lost(after.next()) =>
            {
                Err(Code::PastRetention.error(format!(
                    "snapshot {after} was never made, or was lost when the store was put back from \
                     an older copy, so no changes follow on from it: load the live tables afresh"
                )))
            }
            _ => Ok(()),
        }
    }
}

impl Lake {
    /// Rows in order of database id, key, LSN and sequence. Only the sizes of the batches depend
    /// on the files. If a file is compacted away meanwhile, the scan carries on from the new ones.
    pub fn scan(&self, scan: Scan) -> BoxStream<'static, Result<RecordBatch>> {
        let schema = scan.schema();
        let objects = self.objects.clone();
        let batches = stream::once(async move {
            scan.rows.check_bound(&*objects.at_least(scan.cut.snapshot).await?)?;
            Outcome::Ok(read(objects, scan.want()))
        });
        let batches = batches.try_flatten();
        batches.map_ok(move |batch| conform(&batch, &schema)).err_into().boxed()
    }

    pub(super) async fn sources(&self, scan: &Scan) -> Result<Vec<Source>> {
        let want = &scan.want();
        let plan = |head: Arc<Head>| async move { want.sources(&self.objects, &head).await };
        Ok(self.objects.planned(scan.cut.snapshot, plan).await?)
    }

    /// An upper bound on a scan's rows, from the manifests alone.
    pub async fn estimate_rows(&self, scan: &Scan) -> Result<u64> {
        Ok(self.sources(scan).await?.iter().map(rows_of).sum())
    }

    /// Cuts a scan's databases into at most `parts` ranges, in order and with about as many rows.
    pub async fn split_databases(
        &self,
        scan: &Scan,
        parts: u64,
    ) -> Result<Vec<RangeInclusive<DbId>>> {
        // The largest source has the most files, and so says the most about where rows lie.
        let largest = self.sources(scan).await?.into_iter().max_by_key(rows_of);
        let (all, files) = largest.map_or((0, Vec::new()), |it| (rows_of(&it), it.files));
        let end_of = |part: u64| {
            let mut rows = all * part / parts;
            let file = files
                .iter()
                .find(|file| rows.checked_sub(file.rows).map(|left| rows = left).is_none())?;
            let share = u128::from(file.last_db.0 - file.first_db.0) * u128::from(rows);
            Some(DbId(file.first_db.0 + (share / u128::from(file.rows)) as u64))
        };
        let (mut start, last) = scan.databases.clone().into_inner();
        let mut ranges = Vec::new();
        for end in (1..parts).filter_map(end_of) {
            if (start..last).contains(&end) {
                ranges.push(start..=end);
                start = DbId(end.0 + 1);
            }
        }
        ranges.push(start..=last);
        Ok(ranges)
    }

    /// The files that a scan reads, each with the rows that it returns from there.
    pub async fn pick(&self, scan: &Scan) -> Result<Vec<Picked>> {
        let pick = |head: Arc<Head>| async move {
            scan.rows.check_bound(&head)?;
            let want = &mut scan.want_to_pick();
            want.hide_erased(&self.objects, &head).await?;
            pick(&self.objects, &head, want).await
        };
        Ok(self.objects.planned(scan.cut.snapshot, pick).await?)
    }

    /// The ids of a shard's databases that had any of these names by the cut, deleted ones included.
    pub async fn databases_named(
        &self,
        names: &BTreeSet<&str>,
        cut: Cut,
        shard: ShardId,
    ) -> Result<Vec<DbId>> {
        let databases = super::ALL_DATABASES;
        let target = Target { shard, lane: Lane::Created, cut, rows: Rows::Live, databases };
        let mut batches =
            read(self.objects.clone(), Want::new(target, &[Envelope::DbName], Values::NONE));
        let mut found = Vec::new();
        while let Some(batch) = batches.try_next().await? {
            let rows = batch.names().iter().zip(batch.databases());
            found.extend(
                rows.filter(|row| row.0.is_some_and(|name| names.contains(name)))
                    .map(|row| DbId(*row.1)),
            );
        }

        Ok(found)
    }

    /// The ids and names of the app's databases in a scan's range that exist at its cut, in order.
    /// It leaves out those that were erased by the snapshot which the scan's focus names.
    pub async fn databases_in(&self, scan: &Scan) -> Result<Vec<(DbId, String)>> {
        let target = &Target { lane: Lane::Created, rows: Rows::Live, ..scan.want().target };
        let deleted = |head: Arc<Head>| async move { ended(&self.objects, &head, target).await };
        let deleted = self.objects.planned(scan.cut.snapshot, deleted).await?;
        let erased = |head: Arc<Head>| async move {
            let mut rows = scan.want();
            if scan.focus.erased_to.is_some() {
                rows.hide_erased(&self.objects, &head).await?;
            }
            Ok(FxHashSet::from_iter(rows.hidden.iter().flat_map(|it| it.after(<_>::default()))))
        };
        let erased = self.objects.planned(scan.cut.snapshot, erased).await?;
        let want = Want::new(target.clone(), &[Envelope::DbName, Envelope::App], Values::NONE);
        let want = Want { focus: scan.want().focus, ..want };
        let (mut batches, mut found) = (read(self.objects.clone(), want), Vec::new());
        while let Some(batch) = batches.try_next().await? {
            let apps = batch.envelope(Envelope::App).as_primitive::<UInt32Type>();
            for (row, db) in batch.databases().iter().copied().map(DbId).enumerate() {
                let is_gone = deleted.contains(&db) || erased.contains(&db);
                if apps.is_valid(row) && apps.value(row) == scan.app.0 && !is_gone {
                    found.push((db, batch.names().value(row).into()));
                }
            }
        }
        Ok(found)
    }

    /// The databases in a scan's range with their versions at its cut.
    pub async fn versions_in(&self, scan: &Scan) -> Result<Vec<(DbId, Version)>> {
        let Want { target, focus, .. } = scan.want();
        let target = Target { lane: Lane::Log, rows: Rows::Live, ..target };
        let want = Want::new(target, &[Envelope::Version], Values::NONE);
        let rowids = Some([log::POSITION_ROW..=log::POSITION_ROW].into());
        let want = Want { app: Some(scan.app), rowids, focus, ..want };
        let (mut batches, mut found) = (read(self.objects.clone(), want), Vec::new());
        while let Some(batch) = batches.try_next().await? {
            let all = batch.databases().iter().zip(batch.ints(Envelope::Version).iter());
            found.extend(all.map(|(db, at)| (DbId(*db), Version(*at as u32))));
        }
        Ok(found)
    }
}

fn rows_of(source: &Source) -> u64 {
    source.files.iter().map(|file| file.rows).sum()
}

struct Progress {
    objects: Arc<Objects>,
    want: Want,
    batches: Option<Batches>,
    missed: Missed,
    /// The rows returned of the first database in the target's range, which follows the scan.
    returned: usize,
    to_skip: usize,
}

/// The wanted columns and the database id.
pub(crate) fn read(objects: Arc<Objects>, want: Want) -> Batches {
    let (missed, returned, to_skip) = Default::default();
    let progress = Progress { objects, want, batches: None, missed, returned, to_skip };
    let batches = stream::try_unfold(progress, async |mut progress: Progress| {
        loop {
            match progress.next().await {
                Ok(batch) => return Ok(batch.map(|batch| (batch, progress))),
                Err(fault) => progress.missed.replan(&progress.objects, fault).await?,
            };
            (progress.batches, progress.to_skip) = (None, progress.returned);
        }
    });
    batches.boxed()
}

impl Progress {
    async fn next(&mut self) -> Outcome<Option<RecordBatch>> {
        let batches = match &mut self.batches {
            Some(batches) => batches,
            None => {
                let head = self.objects.at_least(self.want.target.cut.snapshot).await?;
                self.want.hide_erased(&self.objects, &head).await?;
                let (sources, ended) = plan(&self.objects, &head, &self.want).await?;
                self.batches.insert(merge(self.objects.clone(), self.want.clone(), sources, ended))
            }
        };
        while let Some(batch) = batches.try_next().await? {
            let skipped = self.to_skip.min(batch.num_rows());
            self.to_skip -= skipped;
            let batch = batch.slice(skipped, batch.num_rows() - skipped);
            let Some(&last) = batch.databases().last() else { continue };
            let range = &mut self.want.target.databases;
            if range.start().0 != last {
                (*range, self.returned) = (DbId(last)..=*range.end(), 0);
            }
            self.returned += batch.num_rows() - batch.databases().partition_point(|db| *db < last);
            return Ok(Some(batch));
        }
        Ok(None)
    }
}

/// A target's sources, and what to leave out of its live rows.
async fn plan(
    objects: &Arc<Objects>,
    head: &Head,
    want: &Want,
) -> Outcome<(Vec<Source>, Option<Ended>)> {
    let Want { target, all_alive, .. } = want;
    let is_empty = !want.focus.has_any(&target.databases);
    if *all_alive || is_empty || target.rows != Rows::Live || !target.lane.is_data() {
        return Ok((want.sources(objects, head).await?, None));
    }
    let (sources, deleted) =
        futures::try_join!(want.sources(objects, head), ended(objects, head, target))?;
    let ended = move |db, _| deleted.contains(&db);
    Ok((sources, Some(Arc::new(ended))))
}

/// Those that have no live rows at a target's cut.
pub(super) async fn ended(
    objects: &Arc<Objects>,
    head: &Head,
    of: &Target,
) -> Outcome<FxHashSet<DbId>> {
    let mut ended = deleted(objects, head, of).await?;
    ended.extend(head.given_up_by(of.cut.snapshot));
    Ok(ended)
}

/// The databases in a target's range that were deleted by its cut.
pub(crate) async fn deleted(
    objects: &Arc<Objects>,
    head: &Head,
    of: &Target,
) -> Outcome<FxHashSet<DbId>> {
    let target = Target { lane: Lane::Deleted, ..of.clone() };
    let sources = target.plan(objects, head).await?;
    let want = Want::new(target, &[], Values::NONE);
    let mut batches = merge(objects.clone(), want, sources, None);
    let mut deleted = FxHashSet::default();
    while let Some(batch) = batches.try_next().await? {
        deleted.extend(batch.databases().iter().copied().map(DbId));
    }
    Ok(deleted)
}

pub(super) async fn pick(objects: &Arc<Objects>, head: &Head, want: &Want) -> Outcome<Vec<Picked>> {
    let shard = want.target.shard;
    let (sources, ended) = plan(objects, head, want).await?;
    let files: Vec<_> =
        sources.iter().flat_map(|source| source.files.iter().map(move |f| (source, f))).collect();
    let mut kept = Kept::default();
    for (_, file) in &files {
        let mut bits = BooleanBufferBuilder::new(file.rows as usize);
        bits.append_n(file.rows as usize, false);
        kept.insert(file.id.file_key(), bits);
    }
    let is_live = want.target.rows == Rows::Live;
    if !(is_live && mark_live(objects, want, (&sources, ended.as_ref()), &mut kept).await?) {
        let mut batches = merge(objects.clone(), want.clone(), sources.clone(), ended);
        while let Some(batch) = batches.try_next().await? {
            let [file_keys, rows] =
                ORIGIN.map(|it| batch[it].as_primitive::<UInt64Type>().values());
            for (file_key, row) in file_keys.iter().zip(rows) {
                kept.get_mut(file_key).expect("a file of the plan").set_bit(*row as usize, true);
            }
        }
    }
    let mut picked = Vec::new();
    for (source, file) in &files {
        // Two heirs of the shard may name one file.
        let Some(mut keep) = kept.remove(&file.id.file_key()) else { continue };
        let open = OpenFile::open(objects, shard, file, true).await?;
        let (shredded, defaults) = match &source.form {
            Form::Run(defaults) => (!open.is_packed(), defaults.clone()),
            _ => (false, Default::default()),
        };
        picked.push(Picked {
            shard,
            path: file.id.path(Some(shard), Kind::Parquet),
            bytes: file.bytes,
            keep: keep.finish(),
            row_groups: open.group_rows().collect(),
            databases: (0..open.group_rows().count()).map(|it| open.databases(it)).collect(),
            shredded,
            source: Source {
                files: vec![File::clone(file)],
                span: source.span,
                form: source.form.clone(),
                heir: None,
            },
            defaults,
        });
    }
    Ok(picked)
}
