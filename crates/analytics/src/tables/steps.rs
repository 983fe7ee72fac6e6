//! Reads a slice of several tables side by side, a few databases at a time.
//!
//! A join within databases then holds only a step's rows, however large the tables are, and its hash tables stay in the
//! processor's cache. Each row group is decoded once. Its rows of later databases wait, so a table holds at most one row
//! group of each of its runs.

use super::reader::{Group, READ_AHEAD, SharedScan, groups_in};
use super::written::stored;
use crate::errors::from_lake;
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::UInt64Type;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_lake::Undecoded;
use tidewater_lake::layout::Envelope;
use tidewater_model::DbId;
use tokio::sync::Mutex;

/// A step ends once row groups with this many rows have, in all of the tables together.
const STEP_ROWS: usize = 48_000;

/// The databases of one step.
pub type Step = RangeInclusive<DbId>;

/// One table's place in a slice. Its steps must be read in order, but need not be read to their ends.
pub struct Cursor {
    /// The last database of each row group, with its picked rows.
    ends: Vec<(DbId, usize)>,
    reading: Mutex<Reading>,
}

struct Reading {
    scan: Arc<SharedScan>,
    /// The row groups that are still to come, with their databases, in order of the first.
    groups: VecDeque<(Group, Step)>,
    /// The same, of which a few are fetched ahead.
    fetched: BoxStream<'static, Result<Undecoded>>,
    waiting: Vec<Waiting>,
    memory: MemoryReservation,
}

/// What is left of a row group. It is not empty.
struct Waiting {
    rows: RecordBatch,
    first: DbId,
    memory: MemoryReservation,
}

/// Covers a slice's databases, in order. A database is never divided.
pub fn steps_of(cursors: &[Arc<Cursor>], slice: Step) -> Vec<Step> {
    let mut ends = Vec::from_iter(cursors.iter().flat_map(|it| it.ends.iter().copied()));
    ends.sort_unstable();
    let (mut steps, mut rows, (mut start, last)) = (Vec::new(), 0, slice.into_inner());
    for (end, more) in ends {
        rows += more;
        if rows >= STEP_ROWS && (start..last).contains(&end) {
            steps.push(start..=end);
            (start, rows) = (DbId(end.0 + 1), 0);
        }
    }
    steps.push(start..=last);
    steps
}

impl Cursor {
    /// The scan must have the databases' ids.
    pub async fn open(scan: Arc<SharedScan>, context: &TaskContext) -> Result<Arc<Self>> {
        let picks = scan.picks().await?;
        let with_databases =
            |(file, group): Group| ((file, group), picks[file].databases[group].clone());
        let mut groups = Vec::from_iter(groups_in(picks).map(with_databases));
        groups.sort_by_key(|(_, databases)| *databases.start());
        let end = |((file, group), all): &(Group, Step)| (*all.end(), picks[*file].rows_in(*group));
        let ends = groups.iter().map(end).collect();
        let fetches = groups.iter().map(|(group, _)| (scan.clone(), *group));
        let fetches = stream::iter(Vec::from_iter(fetches));
        let fetched = fetches.map(|(scan, group)| async move { scan.fetch(group).await });
        let reading = Reading {
            scan,
            groups: groups.into(),
            fetched: fetched.buffered(READ_AHEAD).boxed(),
            waiting: Vec::new(),
            memory: MemoryConsumer::new("a table of a join").register(context.memory_pool()),
        };
        Ok(Arc::new(Self { ends, reading: reading.into() }))
    }

    pub fn rows(self: Arc<Self>, step: Step) -> impl Stream<Item = Result<RecordBatch>> + Send {
        stream::try_unfold((self, step), async |(cursor, step): (Arc<Self>, Step)| {
            let rows = cursor.reading.lock().await.next(&step).await?;
            Ok(rows.map(|rows| (rows, (cursor, step))))
        })
    }
}

fn databases_of(rows: &RecordBatch) -> Result<&[u64]> {
    Ok(stored(rows, Envelope::DbId.name())?.as_primitive::<UInt64Type>().values())
}

impl Reading {
    /// It may be dropped at any wait, and has then lost no rows.
    async fn next(&mut self, step: &Step) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(place) = self.waiting.iter().position(|it| it.first <= *step.end()) {
                let Waiting { rows, memory, .. } = self.waiting.swap_remove(place);
                let databases = databases_of(&rows)?;
                let start = databases.partition_point(|db| *db < step.start().0);
                let end = databases.partition_point(|db| *db <= step.end().0);
                if let Some(&first) = databases.get(end) {
                    let rows = rows.slice(end, rows.num_rows() - end);
                    self.waiting.push(Waiting { rows, first: DbId(first), memory });
                }
                if start < end {
                    return Ok(Some(rows.slice(start, end - start)));
                }
            } else if self.groups.front().is_some_and(|(_, all)| all.start() <= step.end()) {
                self.decode_next(step).await?;
            } else {
                return Ok(None);
            }
        }
    }

    async fn decode_next(&mut self, step: &Step) -> Result<()> {
        // With its files cached a scan never waits, and would keep its thread from other queries.
        tokio::task::yield_now().await;
        let fetched = self.fetched.try_next().await?.expect("one for each row group");
        let (group, databases) = self.groups.pop_front().expect("the caller has seen it");
        if databases.end() < step.start() {
            return Ok(());
        }
        let Some(rows) = fetched.decode().map_err(from_lake)? else { return Ok(()) };
        let (first, memory) = (DbId(databases_of(&rows)?[0]), self.memory.new_empty());
        if databases.end() > step.end() {
            memory.try_grow(rows.get_array_memory_size())?;
        }
        self.waiting.push(Waiting { rows: rows.clone(), first, memory });
        self.scan.check(group, &rows).await
    }
}
