//! Makes a query's answer depend on nothing but its text and the rows at its moment.
//!
//! Scans deliver rows in any order, split in any way: files are compacted, cores differ and nodes
//! come and go. So each operator that could notice is changed to one that can't:
//!
//! - Results and limits are sorted by all their columns, after the keys that were asked for.
//! - Sums are exact, and other aggregates see their values sorted.
//! - Windows break ties by all their input's columns.
//! - What can fail is computed only for the rows that the conditions before it let through.
//!
//! Rows that still tie are equal, so their order can't be seen. What is left is refused.

mod aggregates;
mod bits;
mod checked;
mod conditions;
mod distinct;
mod exact;
mod groups;
mod inherited;
mod items;
mod lean;
mod lists;
mod moving;
mod order;
mod reals;
mod sorted;
mod sum;
mod windows;

pub use aggregates::line_up;
pub use conditions::{guard_filtered, settle_conditions};
pub use inherited::inherit_order;
pub use lean::lean_functions;
pub use lists::{counts_its_results, settle_lists};
pub use order::settle_order;
pub use reals::settle_reals;
pub use sorted::sorts_its_values;
pub use windows::{settle_repeated_windows, settle_windows};

use crate::rewrite;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{AggregateUDF, Expr, LogicalPlan, ScalarUDF, Volatility};
use datafusion::optimizer::AnalyzerRule;

/// The functions that plans are rewritten to use. Workers look them up by name.
pub fn functions() -> (Vec<ScalarUDF>, Vec<AggregateUDF>) {
    let aggregates = sum::functions().chain(sorted::functions()).chain(lists::functions());
    (checked::functions().chain(reals::functions()).collect(), aggregates.collect())
}

/// Swaps in the functions that are exact, once their arguments have their final types.
#[derive(Debug)]
pub struct ExactFunctions;

impl AnalyzerRule for ExactFunctions {
    fn name(&self) -> &str {
        "exact_functions"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        rewrite::expressions(plan, |expr, schema| match expr {
            Expr::ScalarFunction(call)
                if call.func.signature().volatility == Volatility::Volatile =>
            {
                plan_err!(
                    "{}() gives another answer each time, and a query must always give the same \
                     one. To take a sample, filter on a hash of a key, such as md5(_db) < '1'",
                    call.name()
                )
            }
            Expr::AggregateFunction(call) => aggregates::settle(call, schema).map(Transformed::yes),
            Expr::WindowFunction(call) => windows::exact(*call, schema).map(Transformed::yes),
            other => checked::arithmetic(other, schema),
        })
    }
}
