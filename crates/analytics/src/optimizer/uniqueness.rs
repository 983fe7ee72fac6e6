//! Keeps DataFusion from believing that some columns decide the others.
//!
//! It learns that from a `GROUP BY`, and still believes it after a join and another grouping, or of
//! an outer join's NULLs. It then adds or drops the keys of groups and sorts.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchemaRef, FunctionalDependencies, Result};
use datafusion::logical_expr::{Distinct, LogicalPlan};
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Select, Value, VisitorMut};
use std::convert::Infallible;
use std::ops::ControlFlow;

/// The optimizer's rules that use the belief.
pub const BELIEVERS: [&str; 4] = [
    "replace_distinct_aggregate",
    "eliminate_join",
    "eliminate_duplicated_expr",
    "optimize_projections",
];

/// For the SQL planner: each `GROUP BY` gains a constant key, which no query above it can see.
pub struct HiddenKey;

impl VisitorMut for HiddenKey {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        let is_sets =
            |key: &Expr| matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_));
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by
            && !keys.is_empty()
            && !keys.iter().any(is_sets)
        {
            keys.push(Expr::value(Value::SingleQuotedString("HIDDEN KEY".into())));
        }
        ControlFlow::Continue(())
    }
}

/// For the optimizer: it runs before each of the [`BELIEVERS`].
#[derive(Debug)]
pub struct NoKeys;

impl OptimizerRule for NoKeys {
    fn name(&self) -> &str {
        "no_keys"
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        plan.transform_up(|mut node| {
            if let Some(schema) = own_schema(&mut node)
                && !schema.functional_dependencies().is_empty()
            {
                let none = FunctionalDependencies::empty();
                *schema = schema.as_ref().clone().with_functional_dependencies(none)?.into();
                return Ok(Transformed::yes(node));
            }
            Ok(Transformed::no(node))
        })
    }
}

fn own_schema(node: &mut LogicalPlan) -> Option<&mut DFSchemaRef> {
    Some(match node {
        LogicalPlan::Aggregate(it) => &mut it.schema,
        LogicalPlan::Distinct(Distinct::On(it)) => &mut it.schema,
        LogicalPlan::Join(it) => &mut it.schema,
        LogicalPlan::Projection(it) => &mut it.schema,
        LogicalPlan::RecursiveQuery(it) => &mut it.schema,
        LogicalPlan::SubqueryAlias(it) => &mut it.schema,
        LogicalPlan::Union(it) => &mut it.schema,
        LogicalPlan::Unnest(it) => &mut it.schema,
        LogicalPlan::Window(it) => &mut it.schema,
        _ => return None,
    })
}
