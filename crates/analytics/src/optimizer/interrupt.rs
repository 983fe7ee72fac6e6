//! Lets planning be given up, and keeps it from holding a thread that other queries run on.
//!
//! The optimizers never wait, so dropping their future stops nothing. They run on a thread apart,
//! where each rule first asks whether the plan is still wanted.

use crate::errors::crashed;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::physical_optimizer::{PhysicalOptimizerContext, PhysicalOptimizerRule};
use datafusion::physical_plan::ExecutionPlan;
use std::sync::Arc;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

tokio::task_local! {
    static GIVEN_UP: CancellationToken;
}

pub async fn interruptibly<T: Send + 'static>(
    planning: impl Future<Output = tidewater_model::Result<T>> + Send + 'static,
) -> tidewater_model::Result<T> {
    let given_up = CancellationToken::new();
    let _on_drop = given_up.clone().drop_guard();
    let planning = given_up.clone().run_until_cancelled_owned(GIVEN_UP.scope(given_up, planning));
    let outcome = tokio::task::spawn_blocking(|| Handle::current().block_on(planning)).await;
    outcome.ok().flatten().unwrap_or_else(|| Err(crashed()))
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
