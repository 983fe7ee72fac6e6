//! Finds the storage classes that computed columns hold, by computing them.

use super::{Batches, Computed, name_of};
use crate::errors::{crashed, for_user};
use crate::mixed;
use crate::tables::{Reader, Slice, compacted_away};
use datafusion::common::runtime::JoinSet;
use futures::TryStreamExt;
use std::collections::BTreeSet;
use tidewater_lake::layout::Shred;
use tidewater_lake::{Scan, is_wide};
use tidewater_model::{ColumnId, Result};

/// How often it starts again, because compaction took a file.
const ATTEMPTS: usize = 4;

#[derive(Clone, Default)]
pub struct ClassesHeld {
    pub shreds: BTreeSet<Shred>,
    /// The columns with a value that a double, or UTF-8, would change.
    pub wide: BTreeSet<ColumnId>,
}

pub async fn held_by(
    reader: &Reader,
    (computed, columns): (&Computed, &[ColumnId]),
    scan: &Scan,
    slices: &[Slice],
    cores: usize,
) -> Result<ClassesHeld> {
    let attempt = async || {
        let (mut all, mut running, mut waiting) =
            (ClassesHeld::default(), JoinSet::new(), slices.iter());
        loop {
            for slice in waiting.by_ref().take(cores - running.len()) {
                running.spawn(held_in(computed.batches(reader, slice.of(scan)), columns.to_vec()));
            }
            let Some(part) = running.join_next().await else { return Ok(all) };
            let part = part.map_err(|_| crashed())??;
            all.shreds.extend(part.shreds);
            all.wide.extend(part.wide);
        }
    };
    for _ in 1..ATTEMPTS {
        match attempt().await {
            Err(error) if error == compacted_away() => {}
            outcome => return outcome,
        }
    }
    attempt().await
}

async fn held_in(mut batches: Batches, columns: Vec<ColumnId>) -> Result<ClassesHeld> {
    let mut held = ClassesHeld::default();
    while let Some(batch) = batches.try_next().await.map_err(for_user)? {
        for &column in &columns {
            for value in mixed::values(&batch[&name_of(column)]) {
                held.shreds.extend(value.class().map(|class| Shred { column, class }));
                held.wide.extend(is_wide(value).then_some(column));
            }
        }
    }
    Ok(held)
}
