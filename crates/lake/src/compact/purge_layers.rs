//! Purges a shard's shared files where they lie, when a damaged one keeps their rows from being shredded.

use super::edit::Edit;
use super::purge::{Clean, Sieve};
use crate::Lake;
use crate::files::Columns;
use crate::manifest::{Head, Mixed, ShardManifest};
use crate::objects::Outcome;
use crate::read::plan::{Form, Source};
use arrow::array::BooleanArray;
use futures::TryStreamExt;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::SnapshotId;

/// One commit replaces this many at most, so that the fence doesn't pass the first.
const COMMIT_FILES: usize = 16;

impl Lake {
    /// `None` once they are clean. Until then, whether a step was committed.
    pub(super) async fn purge_layers(
        &self,
        head: &Head,
        manifest: &ShardManifest,
        sieve: Sieve,
        clean: &mut Clean,
    ) -> Outcome<Option<bool>> {
        let batch = head.erasures.batch.to;
        let clean = clean.entry((batch, sieve.lane)).or_default();
        // The damaged file itself may be among them, and must not hold up the others.
        let (mut replaced, mut failure) = (BTreeMap::new(), None);
        for old @ Mixed { file, span, .. } in manifest.shared_files() {
            if span.first <= batch
                && replaced.len() < COMMIT_FILES
                && !clean.contains(&file.id)
                && sieve.may_be_in(file).next().is_some()
            {
                let job = self.clone().sift_shared(head.snapshot, sieve.clone(), old.clone());
                let room = (&self.compactor.shredders, old.raw_bytes);
                match self.on_one_of(room, job).await {
                    Ok(new) => _ = replaced.insert(file.id, new),
                    Err(fault) => failure = Some(fault),
                }
            }
        }
        if replaced.is_empty() && !manifest.lanes.is_empty() {
            return failure.map_or(Ok(None), Err);
        }
        clean.extend(replaced.values().flatten().map(|new| new.file.id));
        self.commit_edit(sieve.shard, Edit::PurgeLayers(replaced)).await.map(Some)
    }

    async fn sift_shared(self, at: SnapshotId, sieve: Sieve, old: Mixed) -> Outcome<Option<Mixed>> {
        let mut rows =
            self.rows_of_all_lanes(at, sieve.shard, vec![Source::mixed(&old, Form::Quiet)]);
        let (mut left, mut lanes) = (Vec::new(), BTreeSet::new());
        while let Some(batch) = rows.try_next().await? {
            let kept =
                BooleanArray::from_iter(sieve.erased.rows(&batch).map(|is_doomed| !is_doomed));
            let kept =
                arrow::compute::filter_record_batch(&batch, &kept).expect("a flag for each row");
            lanes.extend(kept.lanes());
            left.push(kept);
        }
        if lanes.is_empty() {
            return Ok(None);
        }
        self.write_shared(sieve.shard, &left, lanes, Duration::ZERO).await.map(Some)
    }
}
