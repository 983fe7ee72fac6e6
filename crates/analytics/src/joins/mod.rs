//! Joins that come in a good order, that fit in memory, and that don't cross the network when they needn't.
//!
//! DataFusion's option `prefer_hash_join` picks between two ways to plan them. With it, a join on
//! `_db` runs [`ByDatabase`]. Without it, every join is one that can spill.

mod by_database;
mod estimate;
mod graph;
mod groups;
mod local;
mod order;
mod spilling;

pub use by_database::ByDatabase;

use crate::tables::LakeScan;
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::HashJoinExec;
use estimate::Estimate;
use std::sync::Arc;
use tidewater_model::planted::planted;

/// About how much memory a plan's joins and views hold, which they can't spill.
pub fn held_bytes(plan: &Arc<dyn ExecutionPlan>) -> u64 {
    let own = if let Some(part) = plan.downcast_ref::<ByDatabase>() {
        part.partition_bytes() * part.partitions() as u64
    } else if let Some(HashJoinExec { left, .. }) = plan.downcast_ref() {
        let row_bytes = by_database::BYTES_A_VALUE * left.schema().fields().len() as u64;
        Estimate::of(left).map_or(0, |it| (it.rows as u64).saturating_mul(row_bytes))
    } else if let Some(scan) = plan.downcast_ref::<LakeScan>() {
        scan.spec.view_bytes()
    } else {
        0
    };
    plan.children().into_iter().map(held_bytes).fold(own, u64::saturating_add)
}

#[derive(Debug)]
pub struct Joins {
    orders_filter_columns: bool,
}

impl Joins {
    pub fn new() -> Self {
        Self { orders_filter_columns: !planted("merge-filter-as-swapped") }
    }
}

impl PhysicalOptimizerRule for Joins {
    fn name(&self) -> &str {
        "tidewater_joins"
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let plan = order::in_best_order(plan, config.execution.target_partitions)?;
        match config.optimizer.prefer_hash_join {
            true => local::run_by_database(plan, config),
            false => spilling::with_joins_that_spill(plan, self.orders_filter_columns),
        }
    }

    fn schema_check(&self) -> bool {
        true
    }
}
