//! Joins that fit in memory, and that don't cross the network when they needn't.
//!
//! DataFusion's option `prefer_hash_join` picks between two ways to plan them. With it, a join on
//! `_db` runs [`ByDatabase`]. Without it, every join is one that can spill.

mod by_database;
mod local;
mod membership;
mod spilling;
mod subqueries;

pub use by_database::ByDatabase;
pub use membership::with_three_valued_in;
pub use subqueries::{refuse_wrong_joins, with_single_values};

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_plan::ExecutionPlan;
use std::sync::Arc;

/// DataFusion's rules, with ours after it has picked each join's smaller side, and before it adds
/// shuffles and sorts.
pub fn optimizer_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let mut rules = PhysicalOptimizer::new().rules;
    let selection = rules.iter().position(|rule| rule.name() == JoinSelection::new().name());
    rules.insert(selection.expect("it is among the default rules") + 1, Arc::new(Joins));
    rules
}

#[derive(Debug)]
struct Joins;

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
