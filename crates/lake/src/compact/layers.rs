//! Lanes with few rows share files, which lie in layers. Each layer is under half the size of the one before.
//!
//! Shredding takes the newest layers in with the fresh files, and leaves one new layer. So a row is
//! written a few times, however long it waits. A lane's runs must come before its shared rows, so it
//! gets a run only from a job that has taken every layer that holds it. If damage keeps one from being taken,
//! even a large lane goes into the new layer, in pieces.

use super::early_spares::{Early, inverted};
use super::run_writer::span_of;
use crate::Lake;
use crate::files::{Columns, Effort, FileWriter, raw_bytes};
use crate::manifest::{File, Kind, Lane, Mixed, ObjectId, ShardManifest, Span};
use crate::objects::Outcome;
use crate::read::plan::{Form, Source};
use crate::read::source::Batches;
use arrow::array::{BooleanArray, RecordBatch};
use futures::TryStreamExt;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::ShardId;

/// A read of one lane decodes all of its file, so a layer goes on in another at this size in memory.
const FILE_BYTES: u64 = 2 << 20;
/// Past this much in one layer, the largest lanes get runs although they are small.
const LAYER_BYTES: u64 = 32 << 20;
/// Only runs expire, so rows wait for no more than this fraction of the retention.
const WAIT_DIVISOR: u32 = 32;
const LEAST_WAIT: Duration = Duration::from_secs(2 * 60);
/// While writes go on, a layer is written again within about the age of its rows. Until they are this old,
/// its CPU costs more than its bytes.
const YOUNG: Duration = Duration::from_secs(2 * 60);

fn bytes_of(files: &[Mixed]) -> u64 {
    files.iter().map(|mixed| mixed.raw_bytes).sum()
}

/// How many of the oldest layers are too large to be worth writing again for these fresh files.
pub(super) fn worth_keeping(layers: &[Vec<Mixed>], fresh: &[Mixed], small_bytes: u64) -> usize {
    let (mut kept, mut taken) = (layers.len(), bytes_of(fresh));
    while kept > 0 && bytes_of(&layers[kept - 1]) <= small_bytes.max(2 * taken) {
        kept -= 1;
        taken += bytes_of(&layers[kept]);
    }
    kept
}

/// The shared files after so many layers. A lane's pieces are read in turn, so memory doesn't grow with them.
pub(super) fn sources_after(manifest: &ShardManifest, kept: usize) -> Vec<Source> {
    let layers =
        manifest.layers[kept..].iter().map(Vec::as_slice).chain([manifest.quiet.as_slice()]);
    let source = |pieces: &[Mixed]| Source {
        files: pieces.iter().map(|it| it.file.clone()).collect(),
        span: pieces.iter().fold(pieces[0].span, |span, it| span.join(it.span)),
        ..Source::mixed(&pieces[0], Form::Quiet)
    };
    layers.flat_map(|layer| layer.chunk_by(|a, b| a.lanes == b.lanes)).map(source).collect()
}

impl Lake {
    /// Those up to the last that has a large lane's pieces, which each job would otherwise write again.
    pub(super) fn large_layers_worth_keeping(
        &self,
        manifest: &ShardManifest,
        fresh: &[Mixed],
    ) -> usize {
        let worth = worth_keeping(&manifest.layers, fresh, self.options.small_layer_bytes);
        let rows = |layer: &[Mixed]| layer.iter().map(|it| it.file.rows).sum::<u64>();
        let is_large =
            |it: &Vec<Mixed>| rows(it) > self.options.held_rows || bytes_of(it) > LAYER_BYTES;
        manifest.layers[..worth].iter().rposition(is_large).map_or(0, |last| last + 1)
    }

    pub(super) fn longest_wait(&self) -> Duration {
        self.at_most(LEAST_WAIT).max(self.options.retention() / WAIT_DIVISOR)
    }

    pub(super) fn is_damaged(&self, shard: ShardId, file: &File) -> bool {
        self.objects.damage.has(&file.id.path(Some(shard), Kind::Parquet))
    }

    /// How many of the oldest layers must stay as they are, since the last of them has a damaged file.
    pub(super) fn layers_to_set_aside(&self, shard: ShardId, manifest: &ShardManifest) -> usize {
        let is_damaged = |it: &Mixed| self.is_damaged(shard, &it.file);
        let last = manifest.layers.iter().rposition(|layer| layer.iter().any(is_damaged));
        last.map_or(0, |last| last + 1)
    }

    /// The lanes of each file of the new layer.
    pub(super) fn plan_layer(
        &self,
        lanes: &BTreeMap<Lane, Vec<RecordBatch>>,
        kept: &[Mixed],
    ) -> Vec<BTreeSet<Lane>> {
        let tied = BTreeSet::from_iter(kept.iter().flat_map(|mixed| &mixed.lanes));
        // Or the layer would soon be overdue again, for the next lane.
        let oldest = self.now().minus(self.longest_wait() / 2);
        let may_wait = |batches: &[RecordBatch]| {
            batches.iter().map(|it| it.num_rows() as u64).sum::<u64>() < self.options.quiet_rows
                && batches.iter().filter_map(span_of).all(|span| span.earliest > oldest)
        };
        let sized = lanes.iter().map(|(lane, it)| (it.iter().map(raw_bytes).sum::<u64>(), *lane));
        let (mut files, mut in_file, mut in_layer) = (Vec::<BTreeSet<_>>::new(), 0, 0);
        for (bytes, lane) in BTreeSet::from_iter(sized) {
            let fits = bytes <= FILE_BYTES && in_layer + bytes <= LAYER_BYTES;
            if tied.contains(&lane) || (fits && may_wait(&lanes[&lane])) {
                match files.last_mut().filter(|_| in_file + bytes <= FILE_BYTES) {
                    Some(file) => _ = file.insert(lane),
                    None => {
                        files.push([lane].into());
                        in_file = 0;
                    }
                }
                (in_file, in_layer) = (in_file + bytes, in_layer + bytes);
            }
        }
        files
    }

    pub(super) async fn write_pieces(
        &self,
        shard: ShardId,
        lane: Lane,
        mut rows: Batches,
        time: Duration,
    ) -> Outcome<Vec<Mixed>> {
        let (mut pieces, mut next) = (Vec::new(), rows.try_next().await?);
        while next.is_some() {
            let (mut held, mut bytes) = (Vec::new(), 0);
            while let Some(batch) =
                next.take_if(|_| bytes < self.options.file_bytes.min(LAYER_BYTES))
            {
                bytes += raw_bytes(&batch);
                held.extend(Some(batch).filter(|it| it.num_rows() > 0));
                next = rows.try_next().await?;
            }
            if !held.is_empty() {
                pieces.push(self.write_shared(shard, &held, [lane].into(), time).await?);
            }
        }
        Ok(pieces)
    }

    /// The file outlasts the fence for `time` more.
    pub(super) async fn write_shared(
        &self,
        shard: ShardId,
        batches: &[RecordBatch],
        lanes: BTreeSet<Lane>,
        time: Duration,
    ) -> Outcome<Mixed> {
        let id = self.new_id();
        let id = ObjectId { born: id.born.plus(time), ..id };
        let own = |batch: &RecordBatch| {
            let keep = BooleanArray::from_iter(batch.lanes().map(|lane| lanes.contains(&lane)));
            arrow::compute::filter_record_batch(batch, &keep).expect("a flag for each row")
        };
        let batches = Vec::from_iter(batches.iter().map(own));
        let span = batches.iter().filter_map(span_of).reduce(Span::join);
        let span = span.expect("a quiet lane has rows");
        let is_young = self.now().since(span.earliest) < YOUNG;
        let mut writer =
            FileWriter::shared(id, if is_young { Effort::Quick } else { Effort::Thorough });
        batches.iter().for_each(|batch| writer.write(batch));
        let raw_bytes = writer.raw_bytes();
        let (file, bytes) = writer.finish();
        let bytes = crate::parity::with_parity(bytes, self.objects.latest().version);
        self.put_file(shard, file.id, bytes.clone()).await?;
        if self.objects.latest().has_early_spares() {
            // It fails with its job, which then leaves no file in a store that is full.
            self.put_for_job(Early::Shared.path(file.id), inverted(&bytes)).await?;
        }
        self.objects.cache.originals.keep(&file, &bytes);
        // However many they are, as they say which lanes must stay.
        Ok(Mixed { lanes: Vec::from_iter(lanes), ..Mixed::new(file, span, [].into(), raw_bytes) })
    }
}
