//! The first compaction: a shard's oldest fresh files become one shredded run for each lane.
//!
//! Lanes with few new rows go on together in [layers](super::layers), until they have enough or have
//! waited long enough. So the number of puts follows the rows, not the number of tables.

use super::early_spares::Early;
use super::edit::{Edit, Shredded};
use super::layers::{sources_after, worth_keeping};
use super::run_writer::{RunWriter, time_for};
use crate::files::shred::shreds_for;
use crate::files::{Columns, Style};
use crate::layout::Envelope;
use crate::manifest::{Apps, Head, Held, Lane, Mixed, Run, ShardManifest};
use crate::objects::Outcome;
use crate::read::merge::merge;
use crate::read::plan::{Form, Source, Target, fresh_files};
use crate::read::source::{Batches, Purpose, Values, Want};
use crate::{ALL_DATABASES, Cut, Lake, Rows};
use arrow::array::{BooleanArray, RecordBatch, UInt32Array};
use futures::{StreamExt, TryStreamExt};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{ShardId, SnapshotId};

/// Shredding starts at this many fresh files, this much in them, or when the oldest is this old.
const DUE_FILES: usize = 24;
/// Shards gain files at one rate. With one threshold they would all come due in the same second.
const DUE_SPREAD: usize = 8;
const DUE_BYTES: u64 = 64 << 20;
const DUE_TIME: Duration = Duration::from_secs(30);
/// One job holds its rows in memory, so it stops taking files here.
const JOB_FILES: usize = 4096;
const JOB_BYTES: u64 = 128 << 20;
const LANES_AT_ONCE: usize = 8;

impl Lake {
    /// Runs one job if one is due, and says whether it did. All rows up to `forced_to` are due.
    pub(super) async fn shred_next(&self, shard: ShardId, forced_to: SnapshotId) -> Outcome<bool> {
        let jobs = self.compactor.jobs_of(shard);
        let _turn = jobs.shred.lock().await;
        let head = self.objects.latest();
        let manifest = self.manifest(&head, shard).await?;
        let fresh = self.oldest_fresh(&head, shard).await?;

        let now = self.options.now();
        let forced =
            manifest.shared_files().chain(&fresh).any(|mixed| mixed.span.first <= forced_to);
        let set_aside = if forced { 0 } else { self.layers_to_set_aside(shard, &manifest) };
        let is_overdue = set_aside == 0
            && manifest.shared_files().any(|it| now.since(it.span.earliest) >= self.longest_wait());
        // Iceberg shows only what is shredded, and a purge deletes every bundle that is older than itself.
        let awaits_erasure = |mixed: &Mixed| {
            mixed.span.first <= head.erasures.last()
                || mixed.file.id.born <= head.erasures.batch.began
        };
        let due = fresh.len() >= DUE_FILES - shard.number as usize % DUE_SPREAD
            || fresh.iter().map(|mixed| mixed.raw_bytes).sum::<u64>() >= DUE_BYTES
            || fresh
                .first()
                .is_some_and(|mixed| now.since(mixed.file.id.born) >= self.at_most(DUE_TIME))
            || is_overdue
            || fresh.iter().any(awaits_erasure);
        if !forced && !due {
            return Ok(false);
        }

        let all = || manifest.shared_files().chain(&fresh);
        // A lane that is streamed gets a run, unless damage has set its older rows aside.
        let may_stream = fresh.iter().any(Mixed::is_part)
            || all().map(|mixed| mixed.file.rows).sum::<u64>() > self.options.held_rows;
        let kept = match forced || is_overdue || may_stream || manifest.quiet.is_some() {
            true => 0,
            false => worth_keeping(&manifest.layers, &fresh, self.options.small_layer_bytes),
        };
        let kept = match set_aside {
            0 => kept,
            _ => kept.max(set_aside).max(self.large_layers_worth_keeping(&manifest, &fresh)),
        };
        let raw_bytes = all().map(|mixed| mixed.raw_bytes).sum::<u64>();
        let room = (&self.compactor.shredders, raw_bytes.min(JOB_BYTES));
        let left = manifest.layers[..kept].iter().map(Vec::len).sum::<usize>();
        let job = self.clone().shred_files(head, shard, (manifest, kept), fresh, forced);
        let edit = self.on_one_of(room, job).await?;
        let taken = [&edit.replaced_fresh[..], &edit.shared[left..]].concat();
        // Other shards may still need a bundle's.
        let own = edit.replaced_fresh.iter().filter(|id| id.offset.is_none() && id.heirs() == 1);
        let shared = edit.shared[left..].iter().filter(|id| id.heirs() == 1);
        let spares = own.map(|id| Early::Fresh.path(*id));
        let spares = spares.chain(shared.map(|id| Early::Shared.path(*id))).collect();
        if self.commit_edit(shard, Edit::Shred(edit)).await? {
            self.objects.cache.originals.forget(taken);
            self.delete_early_spares(spares).await;
        }
        Ok(true)
    }

    /// Under a very short retention, the newest shredded snapshot must still be a retained one.
    pub(super) fn at_most(&self, wait: Duration) -> Duration {
        wait.min(self.options.retention() / 4)
    }

    async fn oldest_fresh(&self, head: &Head, shard: ShardId) -> Outcome<Vec<Mixed>> {
        let pages = &head.shard(shard)?.pages;
        let mut files = 0;
        let first_left_out = pages.iter().find(|page| {
            files += page.totals.files as usize;
            files > JOB_FILES.max(pages[0].totals.files as usize)
        });
        let end = first_left_out.map_or(head.snapshot.next(), |page| page.span.first);
        let mut fresh = fresh_files(&self.objects, head, shard, |span| span.first < end).await?;
        fresh.retain(|mixed| mixed.span.first < end);
        // Files of one snapshot stay together, as the manifest records only a snapshot.
        let (mut bytes, mut count) = (0, 0);
        for files in fresh.chunk_by(|a, b| a.span.last == b.span.last) {
            if bytes < JOB_BYTES {
                bytes += files.iter().map(|mixed| mixed.raw_bytes).sum::<u64>();
                count += files.len();
            }
        }
        fresh.truncate(count);
        Ok(fresh)
    }

    async fn shred_files(
        self,
        head: Arc<Head>,
        shard: ShardId,
        (manifest, kept): (Arc<ShardManifest>, usize),
        fresh: Vec<Mixed>,
        forced: bool,
    ) -> Outcome<Shredded> {
        let left = manifest.layers[..kept].concat();
        let quiet = sources_after(&manifest, kept);
        let all: Vec<_> = quiet.iter().cloned().chain(Source::fresh(&fresh)).collect();
        let sources = all.iter().filter(|source| source.form != Form::Parts).cloned();
        let parts = fresh.iter().filter(|it| it.is_part()).map(|it| it.lanes[0]);
        let mut streamed = BTreeSet::from_iter(parts);
        let rows = self.rows_of_all_lanes(head.snapshot, shard, sources.collect());
        let batches = hold(rows, &mut streamed, self.options.held_rows).await?;

        let mut lanes = by_lane(&batches);
        // The job's large lanes are all committed together.
        let taken = manifest.shared_files().skip(left.len()).chain(&fresh);
        let time = taken.map(|mixed| time_for(mixed.file.rows, mixed.raw_bytes)).sum();
        let (mut large, mut pieces) = (Vec::new(), Vec::new());
        for lane in streamed {
            let rows = self.rows_of_lane(head.snapshot, shard, lane, &quiet, &fresh);
            // Its run would come before its older rows, in a layer that was set aside.
            match left.iter().any(|mixed| mixed.lanes.contains(&lane)) {
                true => pieces.extend(self.write_pieces(shard, lane, rows, time).await?),
                false => {
                    large.push((lane, self.shred_large(&head, shard, lane, rows, time).await?))
                }
            }
        }
        let layer = if forced { Vec::new() } else { self.plan_layer(&lanes, &left) };
        lanes.retain(|lane, _| !layer.iter().any(|file| file.contains(lane)));
        let layer = layer
            .into_iter()
            .map(|lanes| self.write_shared(shard, &batches, lanes, Duration::ZERO));
        let layer = futures::stream::iter(layer.collect::<Vec<_>>()).buffered(LANES_AT_ONCE);
        let apps = self.objects.apps(&head).await?;
        let runs = lanes.into_iter().map(|(lane, rows)| self.write_run(&apps, shard, lane, rows));
        let runs = futures::stream::iter(runs.collect::<Vec<_>>()).buffered(LANES_AT_ONCE);
        let taken_from = head.shard(shard)?.taken_to;
        Ok(Shredded {
            taken_from,
            taken_to: fresh.last().map_or(taken_from, |mixed| mixed.span.last),
            shared: manifest.shared_files().map(|mixed| mixed.file.id).collect(),
            kept,
            replaced_fresh: fresh.iter().map(|mixed| mixed.file.id).collect(),
            runs: [large, runs.try_collect().await?].concat(),
            layer: [pieces, layer.try_collect().await?].concat(),
        })
    }

    pub(super) fn rows_of_all_lanes(
        &self,
        at: SnapshotId,
        shard: ShardId,
        sources: Vec<Source>,
    ) -> Batches {
        let cut = Cut::at(at);
        let target =
            Target { shard, lane: Lane::Own, cut, rows: Rows::ALL, databases: ALL_DATABASES };
        let want =
            Want { purpose: Purpose::Split, ..Want::new(target, &Envelope::ALL, Values::Encoded) };
        merge(self.objects.clone(), want, sources, None)
    }

    fn rows_of_lane(
        &self,
        at: SnapshotId,
        shard: ShardId,
        lane: Lane,
        quiet: &[Source],
        fresh: &[Mixed],
    ) -> Batches {
        let fresh: Vec<_> = fresh.iter().filter(|mixed| mixed.may_hold(lane)).cloned().collect();
        let sources = quiet.iter().cloned();
        let sources = sources.chain(Source::fresh(&fresh)).collect();
        let cut = Cut::at(at);
        let target = Target { shard, lane, cut, rows: Rows::ALL, databases: ALL_DATABASES };
        let want = Want {
            purpose: Purpose::Compact,
            ..Want::new(target, &Envelope::ALL, Values::Encoded)
        };
        merge(self.objects.clone(), want, sources, None)
    }

    /// A lane that has parts of a large upgrade, or very many rows, is streamed, as it need not fit in memory.
    async fn shred_large(
        &self,
        head: &Head,
        shard: ShardId,
        lane: Lane,
        mut batches: Batches,
        time: Duration,
    ) -> Outcome<Run> {
        let apps = self.objects.apps(head).await?;
        let table = self.table_now(&apps, lane).await?;
        let mut shreds: BTreeSet<_> = table.defaults.iter().map(|default| default.shred).collect();
        if let Lane::Table(app, id) = lane {
            for key in apps.0.get(&app).iter().flat_map(|index| index.held.keys()) {
                if let (true, Held::Class(shred)) = (key.0 == id, key.1) {
                    shreds.insert(shred);
                }
            }
        }
        let mut writer = RunWriter::new(self, shard, &Vec::from_iter(shreds), Style::Plain, time);
        while let Some(batch) = batches.try_next().await? {
            match lane {
                Lane::Own => writer.write(&batch).await?,
                _ => writer.shred_and_write(batch, &table.defaults).await?,
            }
        }
        writer.finish(table.defaulted_columns().collect()).await
    }

    async fn write_run(
        &self,
        apps: &Apps,
        shard: ShardId,
        lane: Lane,
        batches: Vec<RecordBatch>,
    ) -> Outcome<(Lane, Run)> {
        let table = self.table_now(apps, lane).await?;
        let shredded = batches.iter().filter(|_| lane != Lane::Own);
        let shreds: BTreeSet<_> = shredded.flat_map(|it| shreds_for(it, &table.defaults)).collect();
        let mut writer =
            RunWriter::new(self, shard, &Vec::from_iter(shreds), Style::Plain, Duration::ZERO);
        for batch in batches {
            match lane {
                Lane::Own => writer.write(&batch).await?,
                _ => writer.shred_and_write(batch, &table.defaults).await?,
            }
        }
        Ok((lane, writer.finish(table.defaulted_columns().collect()).await?))
    }
}

/// The rows of the lanes that aren't `streamed`. While those are too many, the largest joins them.
async fn hold(
    mut rows: Batches,
    streamed: &mut BTreeSet<Lane>,
    most: u64,
) -> Outcome<Vec<RecordBatch>> {
    let without = |batch: &RecordBatch, lanes: &BTreeSet<Lane>| {
        let keep = BooleanArray::from_iter(batch.lanes().map(|lane| !lanes.contains(&lane)));
        let kept = arrow::compute::filter_record_batch(batch, &keep).expect("a flag for each row");
        (kept.num_rows() > 0).then_some(kept)
    };
    let (mut held, mut counts) = (Vec::new(), FxHashMap::<Lane, u64>::default());
    while let Some(batch) = rows.try_next().await? {
        let Some(batch) = without(&batch, streamed) else { continue };
        batch.lanes().filter(|it| it.is_data()).for_each(|it| *counts.entry(it).or_default() += 1);
        held.push(batch);
        while counts.values().sum::<u64>() > most
            && let Some((&largest, _)) = counts.iter().max_by_key(|(lane, rows)| (**rows, **lane))
        {
            counts.remove(&largest);
            streamed.insert(largest);
            held = held.iter().filter_map(|batch| without(batch, streamed)).collect();
        }
    }
    Ok(held)
}

fn by_lane(batches: &[RecordBatch]) -> BTreeMap<Lane, Vec<RecordBatch>> {
    let mut lanes = BTreeMap::<_, Vec<_>>::new();
    for batch in batches {
        let mut rows = FxHashMap::<_, Vec<u32>>::default();
        (0..).zip(batch.lanes()).for_each(|(row, lane)| rows.entry(lane).or_default().push(row));
        for (lane, rows) in rows {
            let taken = arrow::compute::take_record_batch(batch, &UInt32Array::from(rows));
            lanes.entry(lane).or_default().push(taken.expect("rows of this batch"));
        }
    }
    lanes
}
