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

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use std::sync::Arc;
use tidewater_model::planted::planted;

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
