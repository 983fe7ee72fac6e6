//! Joins that fit in memory, and that don't cross the network when they needn't.
//!
//! DataFusion's option `prefer_hash_join` picks between two ways to plan them. With it, a join on
//! `_db` runs [`ByDatabase`]. Without it, every join is one that can spill.

mod by_database;
mod local;
mod spilling;

pub use by_database::ByDatabase;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use std::sync::Arc;

#[derive(Debug)]
pub struct Joins;

impl PhysicalOptimizerRule for Joins {
    fn name(&self) -> &str {
        "tidewater_joins"
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        match config.optimizer.prefer_hash_join {
            true => local::run_by_database(plan, config),
            false => spilling::with_joins_that_spill(plan),
        }
    }

    fn schema_check(&self) -> bool {
        true
    }
}
