//! Reads a scan's rows a row group at a time, on many cores, in no particular order.
//!
//! The lake first picks the rows from the key columns alone, as one bitmap for each file. Those of
//! live tables are cached, since analysts ask many questions of one snapshot.

use crate::errors::from_lake;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::common::{DataFusionError, Result};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use moka::future::Cache;
use std::sync::Arc;
use std::time::Duration;
use tidewater_lake::{Lake, Picked, Rows, Scan};
use tidewater_model::{Code, Error};
use tokio::sync::OnceCell;

const CACHED_PICK_BYTES: u64 = 256 << 20;
const CACHED_PICK_IDLE_TIME: Duration = Duration::from_secs(600);
/// Row groups that each partition fetches ahead, to hide the store's latency.
const READ_AHEAD: usize = 4;

type Picks = Arc<Vec<Picked>>;

/// The lake, with this node's cache of picked rows.
#[derive(Clone)]
pub struct Reader {
    pub lake: Lake,
    /// By the encoded scan, less its columns.
    picks: Cache<Vec<u8>, Picks>,
}

/// The error of a scan that missed a file. The query must be planned again.
pub fn compacted_away() -> Error {
    Code::Unavailable.error("compaction replaced the files that the query was reading: try again")
}

impl Reader {
    pub fn new(lake: Lake) -> Self {
        let weigh = |_: &Vec<u8>, picks: &Picks| {
            let bytes: usize = picks.iter().map(Picked::memory_bytes).sum();
            u32::try_from(bytes + 256).unwrap_or(u32::MAX)
        };
        let picks = Cache::builder().max_capacity(CACHED_PICK_BYTES).weigher(weigh);
        Self { lake, picks: picks.time_to_idle(CACHED_PICK_IDLE_TIME).build() }
    }

    async fn pick(&self, scan: &Scan) -> Result<Picks, Error> {
        let picking = async { self.lake.pick(scan).await.map(Arc::new) };
        match scan.rows {
            Rows::Live => {
                self.picks.try_get_with(key(scan), picking).await.map_err(Arc::unwrap_or_clone)
            }
            // Only picking finds out that some of the changes have expired.
            Rows::Changes { .. } => picking.await,
        }
    }

    async fn read(&self, scan: &Scan, file: &Picked, group: usize) -> Result<Vec<RecordBatch>> {
        if scan.envelope.is_empty() && scan.shreds.is_empty() {
            let rows = &file.row_groups[group];
            let count = file.keep.slice(rows.start, rows.len()).count_set_bits();
            let options = RecordBatchOptions::new().with_row_count(Some(count));
            return Ok(vec![RecordBatch::try_new_with_options(scan.schema(), vec![], &options)?]);
        }
        let batches = self.lake.read_picked(scan, file, group).await.map_err(from_lake)?;
        if batches.is_none() {
            // Whatever else was picked before that compaction is as stale.
            self.picks.invalidate_all();
        }
        batches.ok_or_else(|| from_lake(compacted_away()))
    }
}

fn key(scan: &Scan) -> Vec<u8> {
    let rows = (scan.cut, scan.shard, scan.app, scan.table, &scan.databases);
    postcard::to_stdvec(&rows).expect("writing to memory can't fail")
}

/// One scan of one query. All its partitions share the same pick, so that between them they read
/// each row once, whatever compaction does meanwhile.
pub struct SharedScan {
    reader: Reader,
    scan: Scan,
    picks: OnceCell<Picks>,
}

impl SharedScan {
    pub fn new(reader: Reader, scan: Scan) -> Arc<Self> {
        Arc::new(Self { reader, scan, picks: OnceCell::new() })
    }

    /// The rows of every `parts`th row group, from the `part`th.
    pub fn part(
        self: Arc<Self>,
        part: usize,
        parts: usize,
    ) -> impl Stream<Item = Result<RecordBatch>> + Send {
        let reads = async move {
            let picks = self.picks.get_or_try_init(|| self.reader.pick(&self.scan)).await;
            let picks = picks.map_err(from_lake)?.clone();
            let groups = picks.iter().enumerate().flat_map(|(file, picked)| {
                (0..picked.row_groups.len()).map(move |group| (file, group))
            });
            let groups: Vec<_> = groups.skip(part).step_by(parts).collect();
            let reads = stream::iter(groups).map(move |(file, group)| {
                let (shared, picks) = (self.clone(), picks.clone());
                async move { shared.reader.read(&shared.scan, &picks[file], group).await }
            });
            Ok::<_, DataFusionError>(reads.buffer_unordered(READ_AHEAD))
        };
        // With its files cached a scan never waits, and would keep its thread from other queries,
        // and from sending this query's tasks to other nodes.
        let groups = stream::once(reads).try_flatten().then(async |group| {
            tokio::task::yield_now().await;
            group
        });
        groups.map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten()
    }
}
