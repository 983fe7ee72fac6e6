//! Runs queries on threads of their own, at low priority and within a memory limit, so that they
//! can't starve ingest. Dropping an [`Answer`] cancels its query.

use crate::admission::Admission;
use crate::declared::{is_misfit, refuse_misfits};
use crate::erasures::Scanned;
use crate::errors::{crashed, for_user, from_lake};
use crate::joins::held_bytes;
use crate::memory::{QueryMemory, text_too_large};
use crate::optimizer::{interruptibly, let_loops_spill, loop_too_large, while_wanted};
use crate::run_memory::RunMemory;
use crate::spread::{Workers, suits_workers};
use crate::sql::{self, AppAt, Planned, Planner, Statement, Words};
use crate::tables::{Reader, SMALL_BATCH_ROWS, compacted_away};
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions, StringArray};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DataFusionError, ParamValues};
use datafusion::execution::SessionState;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::{ExecutionPlan, displayable, execute_stream};
use futures::{Stream, StreamExt};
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
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;
use tokio_util::sync::DropGuard;
use tokio_util::task::AbortOnDropHandle;

const RUNNING_QUERIES: usize = 32;
/// How long a query waits for one of the others to finish.
const QUEUE_TIME: Duration = Duration::from_secs(30);
/// How long a query keeps its memory for a client that has stopped reading.
const READER_IDLE_TIME: Duration = Duration::from_secs(600);
/// It ends a query whose client has gone without our noticing.
const QUERY_TIME: Duration = Duration::from_secs(3600);
/// How often a query that misses a file or runs out of memory is run again, before it is refused.
const RERUNS: usize = 6;
/// What each sort sets aside for merging, in the last of those runs.
pub(crate) const FRUGAL_MERGE_BYTES: usize = 1 << 20;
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

struct Shared {
    reader: Reader,
    runtime: Option<Runtime>,
    session: SessionState,
    workers: Option<Workers>,
    places: Semaphore,
    memory: Arc<QueryMemory>,
    admission: Admission,
    /// Queries that others have crowded out of that memory run again one at a time.
    turn: Semaphore,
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
            .with_memory_pool(memory.clone())
            .with_max_spill_merge_fan_in(SPILLS_A_MERGE)
            .with_temp_file_path(&resources.spill_folder)
            .build_arc()?;
        let reader = Reader::new(lake, environment.disk_manager.clone(), resources.memory_bytes);
        let mut session = sql::session(environment, resources.cores);
        session.config_mut().options_mut().optimizer.prefer_hash_join = resources.hash_joins;
        let workers =
            net.map(|net| Workers::start(net, reader.clone(), &session, runtime.handle()));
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
        let _place = if app.computes(words) { Some(self.place().await?) } else { None };
        let cores = self.0.session.config().target_partitions();
        in_time(app.with_computed_types(words, cores)).await
    }

    async fn place(&self) -> Result<impl Sized> {
        timeout(QUEUE_TIME, self.0.places.acquire()).await.map_err(|_| {
            Code::Unavailable.error(format!("{RUNNING_QUERIES} queries are running: try again"))
        })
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
            let memory = RunMemory::new(engine.0.memory.clone());
            let producing = engine.produce(&planned, Output { sender, rows_sent: 0, memory });
            let outcome = in_time(producing).await;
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

    /// A query that fails while spread, misses a file or runs out of memory is run again on this
    /// node alone. Its rows come in the same order, so those that the client already has
    /// are skipped by count.
    async fn produce(&self, planned: &Planned, mut output: Output) -> Result<()> {
        let _place = self.place().await?;
        let mut session = planned.session.clone();
        let local = physical_plan(planned, &session).await?;
        let needed_bytes = if planned.explain { 0 } else { held_bytes(&local) };
        let mut grant = self.0.admission.admit(needed_bytes).await;
        if let Some(workers) = &self.0.workers
            && suits_workers(&planned.plan)
            && let Some(session) = workers.spread(&local, &session).await
        {
            match output.plan_and_stream(planned, &session).await {
                Ok(()) => return Ok(()),
                // A misfit's refusal quotes a tenant's value, which must not reach the log.
                Err(error) if error == compacted_away() || is_misfit(&error) => {}
                Err(error) => tracing::info!(%error, "a spread query failed, and runs again here"),
            }
            metrics::counter!("tidewater_query_reruns_total").increment(1);
        }
        let mut outcome = output.stream(planned, local, &session).await.map_err(for_user);
        let (mut turn, mut has_run_alone) = (None, false);
        for _ in 0..RERUNS {
            if outcome.as_ref().is_err_and(|error| *error == text_too_large()) {
                output.memory.note_refused_text();
            }
            let options = session.config_mut().options_mut();
            let hashes = &mut options.optimizer.prefer_hash_join;
            let execution = &mut options.execution;
            match outcome.as_ref().map_err(|error| (error, error.code == Code::TooLarge)) {
                Err((error, _)) if *error == compacted_away() => {}
                Err((_, true)) if *hashes && has_join(&planned.plan) => {
                    drop(grant.take());
                    // Joins that spill take several times as long as a wait for the others.
                    match output.memory.was_crowded_out() && !has_run_alone {
                        true => {
                            (grant, has_run_alone) = (self.0.admission.admit_alone().await, true)
                        }
                        false => *hashes = false,
                    }
                }
                // Partitions that merge their spills at once can take each other's last memory,
                // and a sort needs room for a few batches.
                Err((_, true)) if execution.sort_spill_reservation_bytes > FRUGAL_MERGE_BYTES => {
                    execution.target_partitions = 1;
                    execution.sort_spill_reservation_bytes = FRUGAL_MERGE_BYTES;
                    *session.config_mut() =
                        session.config().clone().with_batch_size(SMALL_BATCH_ROWS);
                }
                Err((error, _)) if *error == loop_too_large() && let_loops_spill(options) => {}
                Err((_, true)) if output.memory.was_crowded_out() => {
                    if turn.is_none() {
                        turn = Some(self.0.turn.acquire().await);
                    }
                    timeout(QUEUE_TIME, output.memory.uncrowded()).await.map_err(|_| crowded())?;
                }
                _ => break,
            }
            metrics::counter!("tidewater_query_reruns_total").increment(1);
            outcome = output.plan_and_stream(planned, &session).await;
        }
        outcome
    }
}

async fn physical_plan(
    planned: &Planned,
    session: &SessionState,
) -> Result<Arc<dyn ExecutionPlan>> {
    let (plan, session) = (planned.plan.clone(), session.clone());
    let planning = async move {
        session.query_planner().create_physical_plan(&plan, &session).await.map_err(for_user)
    };
    interruptibly(planning).await
}

fn crowded() -> tidewater_model::Error {
    Code::Unavailable.error("other queries hold the memory that this one needs: try again")
}

fn has_join(plan: &LogicalPlan) -> bool {
    plan.exists(|node| Ok(matches!(node, LogicalPlan::Join(_)))).unwrap_or(true)
}

async fn in_time<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| Err(Code::TooLarge.error("the query was ended after an hour: narrow it"));
    timeout(QUERY_TIME, work).await.unwrap_or_else(late)
}

struct Output {
    sender: mpsc::Sender<RecordBatch>,
    rows_sent: usize,
    memory: Arc<RunMemory>,
}

impl Output {
    async fn plan_and_stream(&mut self, planned: &Planned, session: &SessionState) -> Result<()> {
        _ = timeout(QUEUE_TIME, self.memory.released()).await;
        let plan = physical_plan(planned, session).await?;
        self.stream(planned, plan, session).await.map_err(for_user)
    }

    async fn stream(
        &mut self,
        planned: &Planned,
        plan: Arc<dyn ExecutionPlan>,
        session: &SessionState,
    ) -> Result<(), DataFusionError> {
        if planned.explain {
            let text = displayable(plan.as_ref()).indent(false).to_string();
            let lines = Arc::new(StringArray::from(text.lines().collect::<Vec<_>>()));
            return self.send(RecordBatch::try_new(planned.schema.clone(), vec![lines])?).await;
        }
        let mut batches = execute_stream(plan, self.memory.context(session))?;
        let mut to_skip = self.rows_sent;
        while let Some(batch) = batches.next().await.transpose()? {
            let skipped = to_skip.min(batch.num_rows());
            to_skip -= skipped;
            let (_, mut columns, rows) =
                batch.slice(skipped, batch.num_rows() - skipped).into_parts();
            refuse_misfits(&columns.split_off(planned.schema.fields().len()))?;
            if rows > 0 {
                let options = RecordBatchOptions::new().with_row_count(Some(rows));
                let schema = planned.schema.clone();
                self.send(RecordBatch::try_new_with_options(schema, columns, &options)?).await?;
            }
        }
        Ok(())
    }

    async fn send(&mut self, batch: RecordBatch) -> Result<(), DataFusionError> {
        let rows = batch.num_rows();
        self.sender.send_timeout(batch, READER_IDLE_TIME).await.map_err(|_| {
            from_lake(Code::BadRequest.error("the query was ended, as nobody read its rows"))
        })?;
        self.rows_sent += rows;
        Ok(())
    }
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
