//! Ties the tasks that a node does for a spread query to one [`Run`] on that node.
//!
//! The coordinator names its run in a header, which nodes of 0.5.0 neither send nor read. The run lasts while
//! any of its tasks has a channel from the coordinator. Then its plans and its memory are let go, which the
//! library would do only during some later query.

use crate::memory::QueryMemory;
use crate::runs::{Run, RunState};
use crate::tables::leaf_methods;
use axum::http::{HeaderMap, Request};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, exec_datafusion_err};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SendableRecordBatchStream, SessionStateBuilder, TaskContext};
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::stream::RecordBatchReceiverStream;
use datafusion::physical_plan::*;
use datafusion_distributed::*;
use futures::StreamExt;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, Weak};
use tonic::body::Body;

const RUN: &str = "x-tidewater-run";
const BATCH_ROWS: &str = "x-tidewater-batch-rows";

/// This node's part in one run of a spread query.
pub struct Part(Arc<Run>);

impl Drop for Part {
    fn drop(&mut self) {
        self.0.memory.write_off();
    }
}

#[derive(Clone)]
pub struct Parts {
    memory: Arc<QueryMemory>,
    shared: Arc<RuntimeEnv>,
    by_name: Arc<Mutex<HashMap<u64, Weak<Part>>>>,
}

impl Parts {
    pub fn new(memory: Arc<QueryMemory>, shared: Arc<RuntimeEnv>) -> Self {
        Self { memory, shared, by_name: Arc::default() }
    }

    /// The coordinator's own part, and the headers for all of the run's tasks.
    pub fn coordinate(&self, run: Arc<Run>, batch_rows: usize) -> (Arc<Part>, HeaderMap) {
        let (name, mut headers) = (rand::random::<u64>(), HeaderMap::new());
        headers.insert(RUN, name.into());
        headers.insert(BATCH_ROWS, batch_rows.into());
        (self.join(name, || run), headers)
    }

    /// A channel from a coordinator keeps the part alive for as long as its body is read.
    pub fn receive(&self, mut request: Request<Body>) -> Request<Body> {
        if !request.uri().path().ends_with("/CoordinatorChannel") {
            return request;
        }
        let name = number_in(request.headers(), RUN).unwrap_or_else(rand::random);
        request.headers_mut().insert(RUN, name.into());
        let part = self.join(name, || Run::start(&self.memory).into());
        request.map(|body| {
            let chunks = axum::body::Body::new(body).into_data_stream();
            Body::new(axum::body::Body::from_stream(
                chunks.inspect(move |_| _ = Arc::as_ptr(&part)),
            ))
        })
    }

    fn join(&self, name: u64, run: impl FnOnce() -> Arc<Run>) -> Arc<Part> {
        let mut by_name = self.by_name.lock();
        by_name.retain(|_, part| part.strong_count() > 0);
        let part = by_name.get(&name).and_then(Weak::upgrade);
        let part = part.unwrap_or_else(|| Arc::new(Part(run())));
        by_name.insert(name, Arc::downgrade(&part));
        part
    }

    /// The session of a task that came with these headers.
    pub fn session(
        &self,
        mut builder: SessionStateBuilder,
        headers: &HeaderMap,
    ) -> Result<SessionStateBuilder> {
        let part = number_in(headers, RUN).and_then(|it| self.by_name.lock().get(&it)?.upgrade());
        let run = part.ok_or_else(is_over)?.0.state();
        if let Some(rows @ 1..) = number_in(headers, BATCH_ROWS) {
            run.set_batch_rows(rows as usize);
            let config = builder.config().take().unwrap_or_default();
            builder = builder.with_config(config.with_batch_size(rows as usize));
        }
        let builder = builder.with_runtime_env(run.memory.environment(&self.shared));
        Ok(builder.with_distributed_worker_plan_rewrite_handler(Tying(run)))
    }
}

fn number_in(headers: &HeaderMap, name: &str) -> Option<u64> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

fn is_over() -> datafusion::common::DataFusionError {
    exec_datafusion_err!("the run of this task is over")
}

struct Tying(Arc<RunState>);

impl WorkerPlanRewriteHandler for Tying {
    fn rewrite_worker_plan(
        &self,
        WorkerPlanRewriteEvent { plan, .. }: WorkerPlanRewriteEvent,
    ) -> Result<WorkerPlanRewriteEventResponse> {
        let tie = |plan| Tied::new(plan, self.0.clone());
        // The library looks for these at the top, and replaces them.
        let plan = match plan.is::<RepartitionExec>() || plan.is::<BroadcastExec>() {
            true => plan.map_children(|input| Ok(Transformed::yes(tie(input)))).data()?,
            false => tie(plan),
        };
        Ok(WorkerPlanRewriteEventResponse::new(plan))
    }
}

/// Runs a task's plan as the work of a run, and keeps neither the plan nor its streams beyond that run.
#[derive(Debug)]
struct Tied {
    plan: Weak<dyn ExecutionPlan>,
    run: Arc<RunState>,
    properties: Arc<PlanProperties>,
}

impl Tied {
    #[expect(clippy::new_ret_no_self, reason = "plans hold their operators this way")]
    fn new(plan: Arc<dyn ExecutionPlan>, run: Arc<RunState>) -> Arc<dyn ExecutionPlan> {
        let properties = plan.properties().clone();
        let tied = Self { plan: Arc::downgrade(&plan), run: run.clone(), properties };
        tokio::spawn(async move {
            run.until_over().await;
            drop(plan);
        });
        Arc::new(tied)
    }
}

impl ExecutionPlan for Tied {
    fn name(&self) -> &str {
        "Tied"
    }

    leaf_methods!();

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let mut output = RecordBatchReceiverStream::builder(self.schema(), 1);
        let (plan, run, sender) = (self.plan.upgrade(), self.run.clone(), output.tx());
        output.spawn(async move {
            let sending = async {
                let mut batches = plan.ok_or_else(is_over)?.execute(partition, context)?;
                while let Some(batch) = batches.next().await.transpose()? {
                    if sender.send(Ok(batch)).await.is_err() {
                        break;
                    }
                }
                Ok(())
            };
            run.work(sending).await
        });
        Ok(output.build())
    }
}

impl DisplayAs for Tied {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
