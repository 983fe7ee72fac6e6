//! Lets planning be given up, and keeps it from holding a thread that other queries run on.
//!
//! The optimizers never wait, so dropping their future stops nothing. They run on a thread apart,
//! where each rule first asks whether the plan is still wanted. A window doesn't wait within a batch
//! either, so a function that takes long for each row asks too.

use crate::errors::crashed;
use crate::runs::Account;
use datafusion::common::config::ConfigOptions;
use datafusion::common::runtime::{JoinSetTracer, set_join_set_tracer};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::physical_optimizer::{PhysicalOptimizerContext, PhysicalOptimizerRule};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::BoxFuture;
use std::any::Any;
use std::sync::Arc;
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};

tokio::task_local! {
    static GIVEN_UP: CancellationToken;
}

pub async fn interruptibly<T: Send + 'static>(
    planning: impl Future<Output = tidewater_model::Result<T>> + Send + 'static,
) -> tidewater_model::Result<T> {
    let (planning, _on_drop) = while_wanted(planning);
    let outcome = tokio::task::spawn_blocking(|| Handle::current().block_on(planning)).await;
    outcome.ok().flatten().unwrap_or_else(|| Err(crashed()))
}

/// Once the guard is dropped, the work ends at its next wait, and [`check_wanted`] fails in it and
/// in the tasks that DataFusion has started for it.
pub fn while_wanted<T>(
    work: impl Future<Output = T>,
) -> (impl Future<Output = Option<T>>, DropGuard) {
    let given_up = CancellationToken::new();
    (until_given_up(given_up.clone(), work), given_up.drop_guard())
}

pub fn until_given_up<T>(
    given_up: CancellationToken,
    work: impl Future<Output = T>,
) -> impl Future<Output = Option<T>> {
    // Only the first call sets it.
    _ = set_join_set_tracer(&HandingDown);
    given_up.clone().run_until_cancelled_owned(GIVEN_UP.scope(given_up, work))
}

/// For a part that can be given up by itself, and is also given up with the whole.
pub fn part_of_current_work() -> CancellationToken {
    GIVEN_UP.try_with(CancellationToken::child_token).unwrap_or_default()
}

/// Gives a task's token and its account for memory to the tasks that it starts.
struct HandingDown;
type Erased = Box<dyn Any + Send>;

impl JoinSetTracer for HandingDown {
    fn trace_future(&self, task: BoxFuture<'static, Erased>) -> BoxFuture<'static, Erased> {
        match GIVEN_UP.try_with(Clone::clone) {
            Ok(given_up) => {
                Box::pin(GIVEN_UP.scope(given_up, Account::current().charge_each_poll(task)))
            }
            Err(_) => task,
        }
    }

    fn trace_block(
        &self,
        task: Box<dyn FnOnce() -> Erased + Send>,
    ) -> Box<dyn FnOnce() -> Erased + Send> {
        let account = Account::current();
        Box::new(move || account.charge(task))
    }
}

pub fn check_wanted() -> Result<()> {
    match GIVEN_UP.try_with(CancellationToken::is_cancelled) {
        Ok(true) => exec_err!("the query was cancelled"),
        _ => Ok(()),
    }
}

#[derive(Debug)]
pub struct Asking<Rule: ?Sized>(pub Arc<Rule>);

impl OptimizerRule for Asking<dyn OptimizerRule + Send + Sync> {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        check_wanted()?;
        self.0.rewrite(plan, config)
    }
}

impl PhysicalOptimizerRule for Asking<dyn PhysicalOptimizerRule + Send + Sync> {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        check_wanted()?;
        self.0.optimize(plan, config)
    }

    fn optimize_with_context(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        context: &dyn PhysicalOptimizerContext,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        check_wanted()?;
        self.0.optimize_with_context(plan, context)
    }

    fn schema_check(&self) -> bool {
        self.0.schema_check()
    }
}
