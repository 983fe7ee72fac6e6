//! Picks a table's live rows from what was picked at an earlier snapshot.
//!
//! Files never change. So a database keeps its bits unless it has ended or been erased, or has rows in a file that
//! the earlier pick didn't see whole. Only those databases' keys are read again.

use super::plan::{Source, Target};
use super::scan::{ended, pick};
use super::source::{Batches, ORIGIN, SourceReader, Want};
use super::{Cut, Focus, Picked, Rows, Scan};
use crate::Lake;
use crate::files::Columns;
use crate::layout::Envelope;
use crate::manifest::{File, Head};
use crate::objects::{CONCURRENCY, Objects, Outcome};
use arrow::array::{AsArray, BooleanBufferBuilder};
use arrow::datatypes::UInt64Type;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use std::sync::Arc;
use tidewater_model::{DbId, Result, SnapshotId};

/// By their files' file_keys.
type Picks = FxHashMap<u64, Picked>;

impl Lake {
    /// As [`Lake::pick`], given what the same scan picked at another snapshot. It may leave out files
    /// that have no live rows.
    pub async fn pick_after(
        &self,
        scan: &Scan,
        then: SnapshotId,
        earlier: &[Picked],
    ) -> Result<Vec<Picked>> {
        let attempt = |head: Arc<Head>| async move {
            let want = &mut scan.want_to_pick();
            want.hide_erased(&self.objects, &head).await?;
            let follows = scan.rows == Rows::Live
                && scan.cut == Cut::at(scan.cut.snapshot.max(then))
                && scan.shard.of == head.shard_count()
                && head.horizon.check(Cut::at(then)).is_ok()
                && !head.has_lost(then);
            match follows {
                true => repick(&self.objects, &head, want, Cut::at(then), earlier).await,
                false => pick(&self.objects, &head, want).await,
            }
        };
        Ok(self.objects.planned(scan.cut.snapshot, attempt).await?)
    }
}

async fn repick(
    objects: &Arc<Objects>,
    head: &Head,
    want: &Want,
    then: Cut,
    earlier: &[Picked],
) -> Outcome<Vec<Picked>> {
    let before = Target { cut: then, ..want.target.clone() };
    let (sources, had_ended, have_ended) = futures::try_join!(
        want.sources(objects, head),
        ended(objects, head, &before),
        ended(objects, head, &want.target)
    )?;
    let mut known = by_file_key(earlier.iter().filter(|it| it.source.span.within(then)).cloned());
    let mut changed = &had_ended ^ &have_ended;
    changed.extend(want.hidden.iter().flat_map(|hidden| hidden.after(then.snapshot)));
    let mut new_rows =
        rows_in(objects, want, &sources, |file| !known.contains_key(&file.id.file_key()));
    while let Some(batch) = new_rows.try_next().await? {
        changed.extend(batch.databases().chunk_by(u64::eq).map(|same| DbId(same[0])));
    }

    let want = Want { focus: Focus::on(changed), ..want.clone() };
    let with_erased = Want { hidden: None, ..want.clone() };
    let old_rows =
        rows_in(objects, &with_erased, &sources, |file| known.contains_key(&file.id.file_key()));
    let (anew, ()) = futures::try_join!(pick(objects, head, &want), clear(&mut known, old_rows))?;
    let mut anew = by_file_key(anew);
    let joined =
        |file: &File| match (known.remove(&file.id.file_key()), anew.remove(&file.id.file_key())) {
            (Some(old), Some(new)) => Some(Picked { keep: &old.keep | &new.keep, ..new }),
            (old, new) => old.or(new),
        };
    Ok(sources.iter().flat_map(|source| &source.files).filter_map(joined).collect())
}

fn by_file_key(picks: impl IntoIterator<Item = Picked>) -> Picks {
    picks.into_iter().map(|picked| (picked.file().id.file_key(), picked)).collect()
}

/// The database and the [`ORIGIN`] of each wanted row of some files, live or not, in no order.
fn rows_in(
    objects: &Arc<Objects>,
    want: &Want,
    sources: &[Source],
    is_read: impl Fn(&File) -> bool,
) -> Batches {
    let (want, schema) = (Arc::new(want.clone()), want.schema_with(&[Envelope::DbId]));
    let read = |mut source: Source| {
        source.files.retain(&is_read);
        SourceReader::new(want.clone(), schema.clone(), source).batches(objects.clone())
    };
    let reads = want.focus.prune(sources.to_vec(), Rows::Live).into_iter().map(read);
    stream::iter(Vec::from_iter(reads)).flatten_unordered(CONCURRENCY).boxed()
}

async fn clear(picks: &mut Picks, mut rows: Batches) -> Outcome<()> {
    let mut edited = FxHashMap::default();
    while let Some(batch) = rows.try_next().await? {
        let [file_keys, places] = ORIGIN.map(|it| batch[it].as_primitive::<UInt64Type>().values());
        let bits = edited.entry(file_keys[0]).or_insert_with(|| {
            let mut bits = BooleanBufferBuilder::new(0);
            bits.append_buffer(&picks[&file_keys[0]].keep);
            bits
        });
        places.iter().for_each(|place| bits.set_bit(*place as usize, false));
    }
    for (file_key, mut bits) in edited {
        picks.get_mut(&file_key).expect("only their files were read").keep = bits.finish();
    }
    Ok(())
}
