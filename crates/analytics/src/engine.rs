//! Runs queries on threads of their own, at low priority and within a memory limit, so that they
//! can't starve ingest. Dropping an [`Answer`] cancels its query.

use crate::admission::Admission;
use crate::erasures::Scanned;
use crate::errors::{crashed, for_user, from_lake};
use crate::memory::QueryMemory;
use crate::optimizer::while_wanted;
use crate::producer::produce;
use crate::runs::{Run, RunMemory};
use crate::spread::Workers;
use crate::sql::{self, AppAt, Planned, Planner, Statement, Words};
use crate::tables::Reader;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::ParamValues;
use datafusion::execution::SessionState;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use futures::{Stream, TryFutureExt};
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use std::{fs, io};
use thread_priority::{ThreadPriority, set_current_thread_priority};
use tidewater_lake::Lake;
use tidewater_model::{Code, Moment, Result, SnapshotId};
use tidewater_net::Net;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::timeout;
use tokio_util::sync::DropGuard;
use tokio_util::task::AbortOnDropHandle;

const RUNNING_QUERIES: usize = 32;
/// How long a query waits for one of the others to finish.
pub(crate) const QUEUE_TIME: Duration = Duration::from_secs(30);
/// It ends a query whose client has gone without our noticing.
const QUERY_TIME: Duration = Duration::from_secs(3600);
/// Unbounded, one merge takes all the memory that is free.
const SPILLS_A_MERGE: usize = 8;
/// Nice 5 on Linux: a third of the weight of an ingest thread. At the lowest priority, queries all
/// but stop on a busy machine.
const PRIORITY: u8 = 35;
/// Planning recurses once for each operator. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 64 << 20;
/// Each partition that reads a view has a thread, and may wait for another such partition.
const VIEW_THREADS: usize = 4096;

/// What one node may spend on queries.
#[derive(Clone, Debug)]
pub struct Resources {
    pub cores: usize,
    pub memory_bytes: usize,
    /// Emptied at start.
    pub spill_folder: PathBuf,
    /// Without them every join is one that spills, as in a query that has run out of memory.
    pub hash_joins: bool,
}

impl Resources {
    /// As the node is configured, with all its cores.
    pub fn of(net: &Net) -> io::Result<Self> {
        Ok(Self {
            cores: std::thread::available_parallelism()?.get(),
            memory_bytes: net.config().lake.query_memory.as_u64() as usize,
            spill_folder: net.my_config().dir.join("spill"),
            hash_joins: true,
        })
    }
}

/// The query engine of one lake node. Clones share it.
#[derive(Clone)]
pub struct Engine(Arc<Shared>);

pub(crate) struct Shared {
    reader: Reader,
    runtime: Option<Runtime>,
    session: SessionState,
    pub workers: Option<Workers>,
    places: Semaphore,
    pub memory: Arc<QueryMemory>,
    pub admission: Admission,
    /// Queries that others have crowded out of that memory run again one at a time.
    pub turn: Semaphore,
}

impl Shared {
    pub async fn place(&self) -> Result<SemaphorePermit<'_>> {
        let place = timeout(QUEUE_TIME, self.places.acquire()).await.ok().and_then(Result::ok);
        place.ok_or_else(|| {
            Code::Unavailable.error(format!("{RUNNING_QUERIES} queries are running: try again"))
        })
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Engine {
    /// With a `net`, large queries spread over the lake's nodes, and this one takes its share.
    pub fn new(lake: Lake, net: Option<Net>, resources: &Resources) -> io::Result<Self> {
        let priority = PRIORITY.try_into().expect("a priority from 0 to 99");
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(resources.cores)
            // A node survives a panic on threads of this name alone.
            .thread_name("query")
            .max_blocking_threads(VIEW_THREADS)
            .thread_stack_size(STACK_BYTES)
            .on_thread_start(move || {
                drop(set_current_thread_priority(ThreadPriority::Crossplatform(priority)))
            })
            .enable_all()
            .build()?;
        if resources.spill_folder.exists() {
            fs::remove_dir_all(&resources.spill_folder)?;
        }
        fs::create_dir_all(&resources.spill_folder)?;
        let memory = Arc::new(QueryMemory::new(resources.memory_bytes));
        let environment = RuntimeEnvBuilder::new()
            .with_memory_pool(RunMemory::new(memory.clone()))
            .with_max_spill_merge_fan_in(SPILLS_A_MERGE)
            .with_temp_file_path(&resources.spill_folder)
            .build_arc()?;
        let reader = Reader::new(lake, environment.disk_manager.clone(), resources.memory_bytes);
        let mut session = sql::session(environment, resources.cores);
        session.config_mut().options_mut().optimizer.prefer_hash_join = resources.hash_joins;
        let workers = net.map(|net| {
            Workers::start(net, reader.clone(), (&session, memory.clone()), runtime.handle())
        });
        let (places, turn) = (Semaphore::new(RUNNING_QUERIES), Semaphore::new(1));
        let (runtime, admission) = (Some(runtime), Admission::new(memory.clone()));
        Ok(Self(Arc::new(Shared {
            reader,
            runtime,
            session,
            workers,
            places,
            memory,
            admission,
            turn,
        })))
    }

    /// Starts one statement against an app. `None` is the newest snapshot.
    pub async fn query(&self, app: &str, sql: &str, at: Option<Moment>) -> Result<Answer> {
        self.query_in(AppAt::resolve(self.reader(), app, at).await?, sql).await
    }

    pub(crate) async fn query_in(&self, app: AppAt, sql: &str) -> Result<Answer> {
        let (engine, sql) = (self.clone(), sql.to_owned());
        let planned = self.on_own_threads(async move {
            let planner = engine.planner(app, Statement::parse_one(&sql)?).await?;
            planner.plan(ParamValues::List(Vec::new())).await
        });
        Ok(self.run(planned.await?))
    }

    pub(crate) async fn planner(&self, app: AppAt, statement: Statement) -> Result<Planner> {
        let app = self.with_computed_types(app, &statement.words).await?;
        Planner::new(self.session(), app, statement)
    }

    /// Finding the types of computed columns reads rows, and so has a query's limits.
    pub(crate) async fn with_computed_types(&self, app: AppAt, words: &Words) -> Result<AppAt> {
        let cores = self.0.session.config().target_partitions();
        if !app.computes(words) {
            return in_time(app.with_computed_types(words, cores)).await;
        }
        let (_place, run) = (self.0.place().await?, Run::start(&self.0.memory));
        let finding = in_time(app.with_computed_types(words, cores)).map_err(from_lake);
        run.work(finding).await.map_err(for_user)
    }

    pub(crate) fn reader(&self) -> &Reader {
        &self.0.reader
    }

    pub(crate) fn session(&self) -> SessionState {
        self.0.session.clone()
    }

    pub(crate) fn threads(&self) -> &Handle {
        self.0.runtime.as_ref().expect("it is taken only on drop").handle()
    }

    pub(crate) async fn on_own_threads<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        AbortOnDropHandle::new(self.threads().spawn(work)).await.unwrap_or_else(|_| Err(crashed()))
    }

    pub(crate) fn run(&self, mut planned: Planned) -> Answer {
        let scanned = Arc::new(Scanned::new(self.reader().lake.clone(), planned.view.shards));
        planned.session.config_mut().set_extension(scanned.clone());
        let (engine, (sender, batches)) = (self.clone(), mpsc::channel(2));
        let (snapshot, schema) = (planned.snapshot(), planned.schema.clone());
        let uses = planned.uses.names();
        let (query, wanted) = while_wanted(async move {
            let started = Instant::now();
            let outcome = in_time(produce(&engine.0, &planned, sender)).await;
            let code = outcome.as_ref().map_or_else(|error| error.code.name(), |()| "OK");
            metrics::counter!("tidewater_queries_total", "code" => code).increment(1);
            metrics::histogram!("tidewater_query_seconds").record(started.elapsed());
            outcome
        });
        Answer {
            snapshot,
            schema,
            uses,
            scanned,
            batches,
            task: Some(AbortOnDropHandle::new(self.threads().spawn(query))),
            _wanted: wanted,
        }
    }
}

async fn in_time<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| Err(Code::TooLarge.error("the query was ended after an hour: narrow it"));
    timeout(QUERY_TIME, work).await.unwrap_or_else(late)
}

/// A running query, as a stream of batches. If it ends without an error, the answer is whole.
pub struct Answer {
    /// `None` for a read at a time.
    pub snapshot: Option<SnapshotId>,
    pub schema: SchemaRef,
    /// The part of [`crate::accepted`] that the query uses.
    pub uses: Vec<&'static str>,
    pub(crate) scanned: Arc<Scanned>,
    batches: mpsc::Receiver<RecordBatch>,
    task: Option<AbortOnDropHandle<Option<Result<()>>>>,
    _wanted: DropGuard,
}

impl Stream for Answer {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Some(batch) = ready!(self.batches.poll_recv(cx)) {
            return Poll::Ready(Some(Ok(batch)));
        }
        let Some(task) = &mut self.task else { return Poll::Ready(None) };
        let outcome =
            ready!(Pin::new(task).poll(cx)).ok().flatten().unwrap_or_else(|| Err(crashed()));
        self.task = None;
        Poll::Ready(outcome.err().map(Err))
    }
}
