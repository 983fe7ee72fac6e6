//! DataFusion's optimizers, kept from the steps that would change an answer.
//!
//! A guard that only our own plans need can be switched off as a planted bug. A test does that, to
//! tell when the guard can go.

mod distinctness;
mod draining;
mod filters;
mod forget;
mod grouping;
mod growth;
mod held;
mod in_parts;
mod in_turn;
mod interrupt;
mod lists;
mod long_limits;
mod loops;
mod offsets;
mod pause;
mod projecting;
mod reordering;
mod repeats;
mod sharing;
mod skipping;
mod slow_windows;
mod tallying;
mod uniqueness;
mod window_keys;

pub use distinctness::Distinctness;
pub use draining::Drain;
pub use forget::Forget;
pub use grouping::resolve_grouping;
pub use growth::check_growth;
pub use held::{held, is_held, released};
pub use in_parts::InParts;
pub use interrupt::{
    check_wanted, interruptibly, part_of_current_work, until_given_up, while_wanted,
};
pub use lists::{function, guard_lists};
pub use loops::{LeftSide, let_loops_spill, loop_too_large};
pub use pause::Pause;
pub use repeats::without_repeated_keys;
pub use slow_windows::cancellable;
pub use tallying::Tallying;
pub use uniqueness::HiddenKey;
pub use window_keys::with_plain_window_keys;

use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{Optimizer, OptimizerConfig, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::aggregate_statistics::AggregateStatistics;
use datafusion::physical_optimizer::filter_pushdown::FilterPushdown;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use std::sync::Arc;
use tidewater_model::planted::planted;

/// What is the same for every operator that passes on the rows of its `input`.
macro_rules! passing_methods {
    () => {
        fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
            vec![&self.input]
        }

        fn benefits_from_input_partitioning(&self) -> Vec<bool> {
            vec![false]
        }

        fn apply_expressions(
            &self,
            _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
        ) -> Result<TreeNodeRecursion> {
            Ok(TreeNodeRecursion::Continue)
        }

        fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
            vec![ChildStats::At(partition)]
        }

        fn statistics_from_inputs(
            &self,
            inputs: &[Arc<Statistics>],
            _: &StatisticsArgs,
        ) -> Result<Arc<Statistics>> {
            Ok(inputs[0].clone())
        }
    };
}
use passing_methods;

pub fn logical_rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    let guarded: [Arc<dyn OptimizerRule + Send + Sync>; 3] = [
        Arc::new(filters::Filters::new()),
        Arc::new(reordering::Reordering::default()),
        Arc::new(sharing::Sharing::default()),
    ];
    let mut rules: Vec<Arc<dyn OptimizerRule + Send + Sync>> = Vec::new();
    for rule in Optimizer::new().rules {
        if uniqueness::BELIEVERS.contains(&rule.name()) {
            rules.push(Arc::new(uniqueness::NoKeys));
        }
        rules.push(guarded.iter().find(|ours| ours.name() == rule.name()).cloned().unwrap_or(rule));
    }
    rules.into_iter().map(|rule| Arc::new(interrupt::Asking(rule)) as _).collect()
}

/// Moves the conditions of an optimized plan towards its scans, once more.
pub fn push_down(
    plan: LogicalPlan,
    config: &dyn OptimizerConfig,
) -> datafusion::common::Result<LogicalPlan> {
    let rule = interrupt::Asking(
        Arc::new(filters::Filters::new()) as Arc<dyn OptimizerRule + Send + Sync>
    );
    Optimizer::with_rules(vec![Arc::new(rule)]).optimize(plan, config, |_, _| {})
}

/// Ours come after DataFusion has picked each join's smaller side, and before it adds shuffles and
/// sorts. Its second pushing down of filters is for scans that take them, which ours don't.
pub fn physical_rules(
    joins: Arc<dyn PhysicalOptimizerRule + Send + Sync>,
) -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let mut rules = PhysicalOptimizer::new().rules;
    rules.retain(|rule| !rule.name().starts_with(FilterPushdown::new().name()));
    // Our scans give it no exact counts to use, and it has taken one query's totals for another's.
    rules.retain(|rule| rule.name() != AggregateStatistics::new().name());
    // Run twice, it takes one column of a filter for another.
    let last = rules.iter().rposition(|rule| rule.name() == ProjectionPushdown::new().name());
    rules.remove(last.expect("it is among the default rules"));
    for rule in rules.iter_mut().filter(|rule| rule.name() == ProjectionPushdown::new().name()) {
        *rule = Arc::new(projecting::Projecting::default());
    }
    let selection = rules.iter().position(|rule| rule.name() == JoinSelection::new().name());
    let after = selection.expect("it is among the default rules") + 1;
    rules.insert(after, joins);
    let covers_merge_joins = !planted("projections-into-merge-joins");
    rules.insert(after + 1, Arc::new(forget::Forgetting { covers_merge_joins }));
    rules.insert(after + 2, Arc::new(offsets::Offsets));
    rules.insert(after + 1, Arc::new(Tallying));
    rules.insert(0, Arc::new(skipping::Skipping));
    rules.push(Arc::new(long_limits::LongLimits));
    rules.push(Arc::new(loops::Looping));
    rules.push(Arc::new(pause::Pausing));
    rules.push(Arc::new(in_parts::Parting));
    rules.push(Arc::new(draining::Draining));
    rules.into_iter().map(|rule| Arc::new(interrupt::Asking(rule)) as _).collect()
}
