//! Reads a scan's rows a row group at a time, on many cores, in no particular order.
//!
//! The lake first picks the rows from the key columns alone, as one bitmap for each file. Those of
//! live tables are cached, since analysts ask many questions of one snapshot.

use super::Namesakes;
use crate::computed::{AppView, ClassesHeld, describe_views};
use crate::declared::{Declarations, Past, Rules};
use crate::errors::{crashed, from_lake};
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::DiskManager;
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use moka::future::Cache;
use std::sync::Arc;
use std::time::Duration;
use tidewater_lake::layout::Shred;
use tidewater_lake::{
    ALL_DATABASES, App, Cut, Focus, Lake, Picked, Rows, Scan, Undecoded, once_each,
};
use tidewater_model::{
    AppId, Code, ColumnId, Error, ShardId, SnapshotId, TableId, Timestamp, Version,
};
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

const CACHED_PICK_BYTES: u64 = 256 << 20;
const IDLE_TIME: Duration = Duration::from_secs(600);
const CACHED_FACTS: u64 = 1024;
/// Row groups that each partition fetches ahead, to hide the store's latency.
pub(super) const READ_AHEAD: usize = 4;

type CutAndErasures = (Cut, SnapshotId);
/// Whether the lake was finalized, the released version, and when that and the staged one were published.
type SchemaAt = (Rules, AppId, Version, [Option<Timestamp>; 2]);
type Picks = Arc<Vec<Picked>>;

/// The lake, with what this node has worked out about it.
#[derive(Clone)]
pub struct Reader {
    pub lake: Lake,
    pub disk: Arc<DiskManager>,
    /// What all of the node's queries share.
    pub memory_bytes: usize,
    views: moka::sync::Cache<(AppId, Version, Timestamp), Arc<[AppView]>>,
    declarations: Cache<SchemaAt, Arc<Declarations>>,
    /// What some computed columns of a table or a view hold.
    pub held: Cache<(CutAndErasures, AppId, TableId, Vec<ColumnId>), ClassesHeld>,
    namesakes: Cache<(Cut, AppId), Namesakes>,
    /// By the encoded scan, less its columns.
    picks: Cache<Vec<u8>, Picks>,
}

/// The error of a scan that missed a file. The query must be planned again.
pub fn compacted_away() -> Error {
    Code::Unavailable.error("compaction replaced the files that the query was reading: try again")
}

impl Reader {
    pub fn new(lake: Lake, disk: Arc<DiskManager>, memory_bytes: usize) -> Self {
        let weigh = |key: &Vec<u8>, picks: &Picks| {
            let bytes: usize = picks.iter().map(Picked::memory_bytes).sum();
            u32::try_from(key.len() + bytes + 256).unwrap_or(u32::MAX)
        };
        let picks = Cache::builder().max_capacity(CACHED_PICK_BYTES).weigher(weigh);
        let views = moka::sync::Cache::builder().max_capacity(CACHED_FACTS);
        Self {
            lake,
            disk,
            memory_bytes,
            views: views.time_to_idle(IDLE_TIME).build(),
            declarations: Cache::builder()
                .max_capacity(CACHED_FACTS)
                .time_to_idle(IDLE_TIME)
                .build(),
            held: Cache::new(CACHED_FACTS),
            namesakes: Cache::new(CACHED_FACTS),
            picks: picks.time_to_idle(IDLE_TIME).build(),
        }
    }

    pub fn views_of(&self, App { version, .. }: &App) -> Arc<[AppView]> {
        let describe = || describe_views(&version.schema).into();
        self.views.get_with((version.app, version.version, version.published_at), describe)
    }

    pub async fn declarations_of(
        &self,
        app: &App,
        rules: Rules,
    ) -> Result<Arc<Declarations>, Error> {
        let published =
            [Some(&app.version), app.staged.as_ref()].map(|it| it.map(|it| it.published_at));
        let finding = async {
            if rules == Rules::Values {
                return Ok(Arc::default());
            }
            let past = Past::of(&self.lake, app).await?;
            Declarations::of(rules, app, &past, &self.views_of(app)).map(Arc::new)
        };
        let key = (rules, app.version.app, app.version.version, published);
        self.declarations.try_get_with(key, finding).await.map_err(Arc::unwrap_or_clone)
    }

    pub async fn namesakes(&self, scan: &Scan, shards: u32) -> Result<Namesakes, Error> {
        let checking = async {
            let of_shard = |shard| {
                let lake = self.lake.clone();
                let scan = Scan {
                    shard,
                    databases: ALL_DATABASES,
                    focus: Focus::default(),
                    ..scan.clone()
                };
                AbortOnDropHandle::new(tokio::spawn(async move { lake.databases_in(&scan).await }))
            };
            let shards =
                try_join_all(ShardId::all(shards).map(of_shard)).await.map_err(|_| crashed())?;
            let shards = shards.into_iter().collect::<Result<Vec<_>, _>>()?;
            Ok(Namesakes::among(shards.iter().flatten()))
        };
        let checked = self.namesakes.try_get_with((scan.cut, scan.app), checking).await;
        checked.map_err(Arc::unwrap_or_clone)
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

    /// The lake gives `None` for a file that compaction has replaced.
    fn unless_gone<T>(&self, read: Result<Option<T>, Error>) -> Result<T> {
        read.map_err(from_lake)?.ok_or_else(|| {
            // Whatever else was picked before that compaction is as stale.
            self.picks.invalidate_all();
            from_lake(compacted_away())
        })
    }
}

/// The place of a file in a pick, and of a row group in that file.
pub(super) type Group = (usize, usize);

/// Those that have picked rows.
pub(super) fn groups_in(picks: &[Picked]) -> impl Iterator<Item = Group> {
    picks.iter().enumerate().flat_map(|(file, picked)| {
        let groups = (0..picked.row_groups.len()).filter(|it| picked.rows_in(*it) > 0);
        groups.map(move |group| (file, group))
    })
}

fn key(scan: &Scan) -> Vec<u8> {
    let focus = scan.focus.within(scan.shard, &scan.databases);
    let rows = (scan.cut, scan.shard, scan.app, scan.table, &scan.databases, focus.databases);
    postcard::to_stdvec(&(rows, focus.erased_to)).expect("writing to memory can't fail")
}

/// One scan of one query. All its partitions share the same pick, so that between them they read
/// each row once, whatever compaction does meanwhile.
pub struct SharedScan {
    reader: Reader,
    scan: Scan,
    /// The columns that are read as one type.
    plain: Vec<Shred>,
    /// Whether each row comes with its count.
    is_tally: bool,
    picks: OnceCell<Picks>,
    groups: OnceCell<Vec<Group>>,
}

impl SharedScan {
    pub fn new(reader: Reader, scan: Scan, plain: Vec<Shred>, is_tally: bool) -> Arc<Self> {
        Arc::new(Self {
            reader,
            scan,
            plain,
            is_tally,
            picks: OnceCell::new(),
            groups: OnceCell::new(),
        })
    }

    pub(super) async fn picks(&self) -> Result<&[Picked]> {
        let picks = self.picks.get_or_try_init(|| self.reader.pick(&self.scan)).await;
        Ok(picks.map_err(from_lake)?)
    }

    pub(super) async fn fetch(&self, (file, group): Group) -> Result<Undecoded> {
        let picked = &self.picks().await?[file];
        self.reader.unless_gone(self.reader.lake.fetch_picked(&self.scan, picked, group).await)
    }

    /// Every batch that is read must pass this.
    pub(super) async fn check(&self, (file, group): Group, batch: &RecordBatch) -> Result<()> {
        let from = (&self.picks().await?[file], group);
        self.reader.lake.check_text(&self.scan, from, &self.plain, batch).await.map_err(from_lake)
    }

    async fn read(self: Arc<Self>, (file, group): Group) -> Result<Vec<RecordBatch>> {
        let (Self { reader, scan, .. }, picked) = (&*self, &self.picks().await?[file]);
        let batches = if self.is_tally {
            reader.unless_gone(reader.lake.tally_picked(scan, picked, group).await)?
        } else if scan.envelope.is_empty() && scan.shreds.is_empty() {
            let options = RecordBatchOptions::new().with_row_count(Some(picked.rows_in(group)));
            vec![RecordBatch::try_new_with_options(scan.schema(), vec![], &options)?]
        } else {
            reader.unless_gone(reader.lake.read_picked(scan, picked, group).await)?
        };
        for batch in &batches {
            self.check((file, group), batch).await?;
        }
        Ok(batches)
    }

    /// The rows of every `parts`th row group, from the `part`th. The first part also has the changes
    /// that are in no file.
    pub fn part(
        self: Arc<Self>,
        part: usize,
        parts: usize,
    ) -> impl Stream<Item = Result<RecordBatch>> + Send {
        let restated = (part == 0 && self.scan.rows != Rows::Live)
            .then(|| self.reader.lake.restated(self.scan.clone()).map_err(from_lake));
        let is_tally = self.is_tally;
        let restated = stream::iter(restated).flatten();
        let restated = restated.map_ok(move |it| vec![if is_tally { once_each(it) } else { it }]);
        let reads = async move {
            let groups = self.groups.get_or_try_init(|| async {
                Result::<_>::Ok(Vec::from_iter(groups_in(self.picks().await?)))
            });
            let groups = Vec::from_iter(groups.await?.iter().copied().skip(part).step_by(parts));
            let reads = stream::iter(groups).map(move |group| self.clone().read(group));
            Ok::<_, DataFusionError>(reads.buffer_unordered(READ_AHEAD))
        };
        // With its files cached a scan never waits, and would keep its thread from other queries,
        // and from sending this query's tasks to other nodes.
        let groups = stream::once(reads).try_flatten().chain(restated).then(async |group| {
            tokio::task::yield_now().await;
            group
        });
        groups.map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten()
    }
}
