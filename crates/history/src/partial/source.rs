//! Fetches parts of one large table from the lake, on several threads and within a bound.

use crate::{Shared, wait};
use futures::TryStreamExt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tidewater_lake::{Database, RowGroup};
use tidewater_model::schema::Column;
use tidewater_model::{Result, TableId, ValueRef};
use tokio::runtime::Handle;

/// Below both of these, loading all of a table takes about as long as a few requests to the store.
const LARGE_ROWS: u64 = 30_000;
const LARGE_BYTES: u64 = 8 << 20;
/// They wait for the store for much of their time.
const THREADS: usize = 32;
/// A row group is decoded whole, but only this share of it is made into pages for one row's sake.
const PIECES_IN_GROUP: i128 = 16;

pub type Rowids = RangeInclusive<i64>;

pub struct TableSource {
    pub database: Arc<Database>,
    table: TableId,
    /// The first rowids of row groups, in order. What lies between two is best read by one thread.
    fences: Vec<i64>,
    /// The first rowids of the pieces in which it is fetched, in order, from the least that can be.
    pub pieces: Vec<i64>,
    /// About how many rows it has at most.
    pub most_rows: u64,
}

impl TableSource {
    /// `None` for a table that isn't large.
    pub fn new(database: Arc<Database>, table: TableId, mut groups: Vec<RowGroup>) -> Option<Self> {
        let total = |size: fn(&RowGroup) -> u64| groups.iter().map(size).sum::<u64>();
        let most_rows = total(|group| group.rows);
        if most_rows < LARGE_ROWS && total(|group| group.bytes) < LARGE_BYTES {
            return None;
        }
        groups.sort_by_key(|group| *group.rowids.start());
        let mut fences: Vec<_> = groups.iter().map(|group| *group.rowids.start()).collect();
        fences.dedup();
        let mut pieces = vec![i64::MIN];
        for group in groups {
            let [first, last] =
                [group.rowids.start(), group.rowids.end()].map(|it| i128::from(*it));
            let count = PIECES_IN_GROUP.min(1 + i128::from(group.rows / 512 + (group.bytes >> 17)));
            pieces.extend((1..count).map(|piece| (first + (last - first) * piece / count) as i64));
            pieces.push((last as i64).saturating_add(1));
        }
        pieces.sort_unstable();
        pieces.dedup();
        (pieces.len() > 1).then_some(Self { database, table, fences, pieces, most_rows })
    }

    /// Gives these columns of each row in the ranges to `take`, which returns how many bytes it keeps of it, and
    /// then each thread's share to `finish`. The shares are in order. `None` if `take` gave up, or
    /// would keep more than `most_bytes`.
    pub fn fetch<Share: Default + Send>(
        &self,
        shared: &Shared,
        (ranges, columns): (&[Rowids], &[Column]),
        most_bytes: usize,
        take: impl Fn(&mut Share, i64, &[ValueRef<'_>]) -> Option<usize> + Sync,
        finish: impl Fn(&mut Share) + Sync,
    ) -> Result<Option<Vec<Share>>> {
        let (runtime, kept) = (Handle::current(), AtomicUsize::new(0));
        let read = |ranges: Arc<[Rowids]>| {
            let (_entered, mut share, mut bytes) = (runtime.enter(), Share::default(), 0);
            let mut batches = shared.lake.part_of(&self.database, self.table, ranges, columns);
            while let Some(rows) = wait(batches.try_next())? {
                let take = |rowid, values: &[ValueRef<'_>]| {
                    take(&mut share, rowid, values).map(|more| bytes += more)
                };
                let is_taken = rows.try_for_each(columns, take).is_some();
                if !is_taken || kept.fetch_add(std::mem::take(&mut bytes), Relaxed) > most_bytes {
                    return Ok(None);
                }
            }
            finish(&mut share);
            Ok(Some(share))
        };
        let groups = self.by_group(ranges);
        let threads = groups.len().clamp(1, THREADS.min(shared.room.most_groups()));
        let _turn = wait(shared.room.for_groups(&self.database.name, threads));
        std::thread::scope(|scope| {
            let shares = groups.chunks(groups.len().div_ceil(threads).max(1));
            let threads: Vec<_> =
                shares.map(|it| scope.spawn(|| read(it.concat().into()))).collect();
            let ended = threads.into_iter().map(|thread| thread.join());
            ended.map(|it| it.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
        })
    }

    fn by_group(&self, ranges: &[Rowids]) -> Vec<Vec<Rowids>> {
        let cut: Vec<_> = ranges.iter().flat_map(|range| split(range, &self.fences[1..])).collect();
        let group = |range: &Rowids| self.fences.partition_point(|fence| fence <= range.start());
        cut.chunk_by(|a, b| group(a) == group(b)).map(<[_]>::to_vec).collect()
    }
}

/// Cuts a range so that each of `starts` that lies in it begins a part. They are in order.
pub fn split(range: &Rowids, starts: &[i64]) -> Vec<Rowids> {
    let up_to = |bound: &i64| starts.partition_point(|start| start <= bound);
    let within = &starts[up_to(range.start())..up_to(range.end())];
    let firsts = [range.start()].into_iter().chain(within);
    let lasts = within.iter().map(|next| next - 1).chain([*range.end()]);
    firsts.zip(lasts).map(|(first, last)| *first..=last).collect()
}
