//! Runs a planned query until it has given all its rows.
//!
//! A run that fails while spread, misses a file or lacks memory is followed by another, which goes about it in
//! a way that suits the failure. Rows always come in the same order, so those that the client has are skipped by count.

use crate::admission::Grant;
use crate::declared::{is_misfit, refuse_misfits};
use crate::engine::{QUEUE_TIME, Shared};
use crate::errors::{for_user, from_lake};
use crate::joins::held_bytes;
use crate::memory::text_too_large;
use crate::optimizer::{interruptibly, let_loops_spill, loop_too_large};
use crate::runs::{Ending, Run, RunState, until_uncrowded};
use crate::spread::suits_workers;
use crate::sql::Planned;
use crate::tables::{LEAST_BATCH_ROWS, SMALL_BATCH_ROWS, compacted_away, fitting_batch_rows};
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions, StringArray};
use datafusion::common::DataFusionError;
use datafusion::common::tree_node::TreeNode;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, GroupingSet, LogicalPlan};
use datafusion::physical_plan::{ExecutionPlan, displayable, execute_stream};
use futures::{FutureExt, StreamExt};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{Code, Error, Result};
use tokio::sync::{SemaphorePermit, mpsc};
use tokio::time::timeout;

/// A client that has read nothing for this long holds up no other query.
const IDLE_AFTER: Duration = Duration::from_secs(1);
/// How long a query waits for a client that has stopped reading.
const READER_IDLE_TIME: Duration = Duration::from_secs(600);
/// How long a query that was crowded out waits for those that still run, before it tries beside them.
const TIME_FOR_OTHERS: Duration = Duration::from_secs(10);
/// How often a query that misses a file or runs out of memory is run again on this node, before it is refused.
const RERUNS: usize = 8;
/// How often a query that lacked memory beside others is spread again.
const RESPREADS: usize = 2;
/// What each sort sets aside for merging, in the last of those runs.
pub const FRUGAL_MERGE_BYTES: usize = 1 << 20;
/// The batches of a query whose joins or functions make rows too wide even for small ones.
const TINY_BATCH_ROWS: usize = 64;
/// A batch is grouped once for each grouping set before any memory is reserved. That makes about this many rows at most.
const GROUPED_ROWS: usize = 16_384;

pub async fn produce(
    node: &Shared,
    planned: &Planned,
    sender: mpsc::Sender<RecordBatch>,
) -> Result<()> {
    let mut producer = Producer {
        node,
        planned,
        sender,
        session: planned.session.clone(),
        rows_sent: 0,
        place: Some(node.place().await?),
        grant: None,
        turn: None,
        is_admitted: false,
        may_spread: suits_workers(&planned.plan),
        has_run_alone: false,
        reruns: 0,
        respreads: 0,
    };
    if let rows @ ..=SMALL_BATCH_ROWS = GROUPED_ROWS / grouping_sets(&planned.plan) {
        producer.set_batch_rows(rows.max(LEAST_BATCH_ROWS));
    }
    while let Some(failure) = producer.run().await? {
        producer.mend(failure).await?;
        metrics::counter!("tidewater_query_reruns_total").increment(1);
    }
    Ok(())
}

struct Producer<'a> {
    node: &'a Shared,
    planned: &'a Planned,
    sender: mpsc::Sender<RecordBatch>,
    /// It has the settings for the next run.
    session: SessionState,
    rows_sent: usize,
    place: Option<SemaphorePermit<'a>>,
    grant: Grant<'a>,
    /// Its turn among the queries that have no other way left.
    turn: Option<SemaphorePermit<'a>>,
    is_admitted: bool,
    may_spread: bool,
    has_run_alone: bool,
    reruns: usize,
    respreads: usize,
}

struct Failure {
    error: Error,
    run: Arc<RunState>,
    was_spread: bool,
}

impl<'a> Producer<'a> {
    /// Gives the failure of a run that another might mend.
    async fn run(&mut self) -> Result<Option<Failure>> {
        let local = physical_plan(self.planned, &self.session).await?;
        if !std::mem::replace(&mut self.is_admitted, true) && !self.planned.explain {
            self.grant = self.wait_aside(self.node.admission.admit(held_bytes(&local))).await?;
        }
        let run = Arc::new(Run::start(&self.node.memory));
        run.set_batch_rows(self.session.config().batch_size());
        let spread = match self.node.workers.as_ref().filter(|_| self.may_spread) {
            Some(workers) => workers.spread(&local, &self.session, &run).await,
            None => None,
        };
        let streaming = async {
            let session = spread.as_ref().map_or(&self.session, |it| &it.0);
            let context = run.memory.context(session);
            let plan = match spread {
                Some(_) => physical_plan(self.planned, session).await.map_err(from_lake)?,
                None => local,
            };
            match self.planned.explain {
                true => self.explain(&*plan, &run).await,
                false => self.stream(execute_stream(plan, context)?, &run).await,
            }
        };
        let error = run.work(streaming).await.err().map(for_user);
        Ok(error.map(|error| Failure { error, run: run.state(), was_spread: spread.is_some() }))
    }

    /// Prepares the next run, or gives the error that the query ends with.
    async fn mend(&mut self, Failure { error, run, was_spread }: Failure) -> Result<()> {
        if error == unread() {
            return Err(error);
        }
        if run.ending() == Some(Ending::GaveWay) {
            self.is_admitted = false;
            return self.until_client_reads().await.map(drop);
        }
        let batch_rows = self.session.config().batch_size();
        if let Some(rows) = fitting_batch_rows(&error).filter(|rows| *rows < batch_rows) {
            self.set_batch_rows(rows);
        } else if was_spread {
            self.mend_spread(error, &run).await?;
        } else {
            self.may_spread = false;
            self.mend_here(error, &run).await?;
        }
        _ = timeout(QUEUE_TIME, run.memory.released()).await;
        Ok(())
    }

    async fn mend_spread(&mut self, error: Error, run: &RunState) -> Result<()> {
        let was_crowded = error.code == Code::TooLarge
            && (run.memory.was_beside_others() || run.ending() == Some(CROWDED));
        self.respreads += 1;
        self.may_spread = was_crowded && self.respreads <= RESPREADS;
        if self.may_spread {
            return self.wait_alone().await;
        }
        // A misfit's refusal quotes a tenant's value, which must not reach the log.
        if error != compacted_away() && !is_misfit(&error) {
            tracing::info!(%error, "a spread query failed, and runs again here");
        }
        Ok(())
    }

    async fn mend_here(&mut self, error: Error, run: &RunState) -> Result<()> {
        self.reruns += 1;
        if self.reruns > RERUNS || (error.code != Code::TooLarge && error != compacted_away()) {
            return Err(error);
        }
        if error == compacted_away() {
            return Ok(());
        }
        if error == text_too_large() {
            run.memory.note_refused_text();
        }
        let is_crowded = run.ending().map_or(run.memory.was_crowded_out(), |it| it == CROWDED);
        let is_unreserved = run.ending().is_some() || error == text_too_large();
        let batch_rows = self.session.config().batch_size();
        let options = self.session.config_mut().options_mut();
        let has_hash_join = options.optimizer.prefer_hash_join && has_join(&self.planned.plan);
        if is_crowded && !self.has_run_alone && (has_hash_join || run.ending().is_some()) {
            // Joins that spill take several times as long as a wait for the others.
            self.wait_alone().await?;
        } else if has_hash_join {
            options.optimizer.prefer_hash_join = false;
            self.grant = None;
        } else if options.execution.sort_spill_reservation_bytes > FRUGAL_MERGE_BYTES {
            // Partitions that merge their spills at once can take each other's last memory,
            // and a sort needs room for a few batches.
            options.execution.target_partitions = 1;
            options.execution.sort_spill_reservation_bytes = FRUGAL_MERGE_BYTES;
            self.set_batch_rows(batch_rows.min(SMALL_BATCH_ROWS));
        } else if error == loop_too_large() && let_loops_spill(options) {
            // That call has changed the options.
        } else if is_crowded {
            if self.turn.is_none() {
                self.turn = self.wait_aside(self.node.turn.acquire()).await?.ok();
            }
            if !self.wait_for_room(QUEUE_TIME).await? {
                return Err(crowded());
            }
        } else if is_unreserved && batch_rows > TINY_BATCH_ROWS {
            self.set_batch_rows(TINY_BATCH_ROWS);
        } else if batch_rows == LEAST_BATCH_ROWS {
            self.set_batch_rows(1);
        } else {
            return Err(error);
        }
        Ok(())
    }

    fn set_batch_rows(&mut self, rows: usize) {
        *self.session.config_mut() = self.session.config().clone().with_batch_size(rows);
    }

    /// Lines up with the other queries that were crowded out, and then lets those that still run finish.
    async fn wait_alone(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.has_run_alone, true) {
            self.grant = None;
            self.grant = self.wait_aside(self.node.admission.admit_alone()).await?;
        }
        self.wait_for_room(TIME_FOR_OTHERS).await.map(drop)
    }

    async fn wait_for_room(&mut self, patience: Duration) -> Result<bool> {
        Ok(self.wait_aside(timeout(patience, until_uncrowded(&self.node.memory))).await?.is_ok())
    }

    /// A query that waits for memory leaves its place to one that needs none.
    async fn wait_aside<T>(&mut self, waiting: impl Future<Output = T>) -> Result<T> {
        let mut waiting = std::pin::pin!(waiting);
        if let Some(at_once) = waiting.as_mut().now_or_never() {
            return Ok(at_once);
        }
        self.place = None;
        let outcome = waiting.await;
        self.place = Some(self.node.place().await?);
        Ok(outcome)
    }

    async fn explain(
        &mut self,
        plan: &dyn ExecutionPlan,
        run: &RunState,
    ) -> Result<(), DataFusionError> {
        let text = displayable(plan).indent(false).to_string();
        let lines = Arc::new(StringArray::from(text.lines().collect::<Vec<_>>()));
        self.send(RecordBatch::try_new(self.planned.schema.clone(), vec![lines])?, run).await
    }

    async fn stream(
        &mut self,
        mut batches: datafusion::execution::SendableRecordBatchStream,
        run: &RunState,
    ) -> Result<(), DataFusionError> {
        let (schema, mut to_skip) = (&self.planned.schema, self.rows_sent);
        while let Some(batch) = batches.next().await.transpose()? {
            let skipped = to_skip.min(batch.num_rows());
            to_skip -= skipped;
            let (_, mut columns, rows) =
                batch.slice(skipped, batch.num_rows() - skipped).into_parts();
            refuse_misfits(&columns.split_off(schema.fields().len()))?;
            if rows > 0 {
                let options = RecordBatchOptions::new().with_row_count(Some(rows));
                let batch = RecordBatch::try_new_with_options(schema.clone(), columns, &options)?;
                self.send(batch, run).await?;
            }
        }
        Ok(())
    }

    async fn send(&mut self, batch: RecordBatch, run: &RunState) -> Result<(), DataFusionError> {
        let room = match timeout(IDLE_AFTER, self.sender.clone().reserve_owned()).await {
            Ok(Ok(room)) => room,
            _ => {
                (self.grant, self.turn, self.has_run_alone) = (None, None, false);
                run.set_idle(true);
                let room = self.until_client_reads().await.map_err(from_lake)?;
                run.set_idle(false);
                room
            }
        };
        self.rows_sent += batch.num_rows();
        room.send(batch);
        Ok(())
    }

    async fn until_client_reads(&self) -> Result<mpsc::OwnedPermit<RecordBatch>> {
        let room = timeout(READER_IDLE_TIME, self.sender.clone().reserve_owned()).await;
        room.ok().and_then(Result::ok).ok_or_else(unread)
    }
}

const CROWDED: Ending = Ending::Full { is_crowded: true };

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

fn crowded() -> Error {
    Code::Unavailable.error("other queries hold the memory that this one needs: try again")
}

fn unread() -> Error {
    Code::BadRequest.error("the query was ended, as nobody read its rows")
}

/// The most that any aggregate of the plan has.
fn grouping_sets(plan: &LogicalPlan) -> usize {
    let keys = if let LogicalPlan::Aggregate(it) = plan { &it.group_expr[..] } else { &[] };
    let own = match keys {
        [Expr::GroupingSet(GroupingSet::Cube(keys))] => 2usize.saturating_pow(keys.len() as u32),
        [Expr::GroupingSet(GroupingSet::Rollup(keys))] => keys.len() + 1,
        [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => sets.len(),
        _ => 1,
    };
    plan.inputs().into_iter().map(grouping_sets).fold(own.max(1), usize::max)
}

fn has_join(plan: &LogicalPlan) -> bool {
    plan.exists(|node| Ok(matches!(node, LogicalPlan::Join(_)))).unwrap_or(true)
}
