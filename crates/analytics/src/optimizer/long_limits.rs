//! Lets a sort under a `LIMIT` spill. DataFusion holds all that the limit and its offset span.

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use std::sync::Arc;

/// It acts only when a query runs again for want of memory.
#[derive(Debug)]
pub struct LongLimits;

impl PhysicalOptimizerRule for LongLimits {
    fn name(&self) -> &str {
        "long_limits"
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        if config.execution.sort_spill_reservation_bytes > crate::producer::FRUGAL_MERGE_BYTES {
            return Ok(plan);
        }
        plan.transform_up(|node| {
            let Some((sort, rows)) = node.downcast_ref::<SortExec>().zip(node.fetch()) else {
                return Ok(Transformed::no(node));
            };
            let whole = SortExec::new(sort.expr().clone(), sort.input().clone())
                .with_preserve_partitioning(sort.preserve_partitioning());
            Ok(Transformed::yes(Arc::new(LocalLimitExec::new(Arc::new(whole), rows)) as _))
        })
        .data()
    }

    fn schema_check(&self) -> bool {
        true
    }
}
