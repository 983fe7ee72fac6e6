//! DataFusion's rule for `grouping()` drops the hidden number of each row's grouping set. Our own
//! steps may have named that among all of a plan's columns, so the rule is run here, and keeps it.

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Projection};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;

pub fn resolve_grouping(plan: LogicalPlan, options: &ConfigOptions) -> Result<LogicalPlan> {
    let resolve = |node: LogicalPlan| {
        let columns = node.schema().columns();
        let hidden = columns.iter().position(|it| it.name == Aggregate::INTERNAL_GROUPING_ID);
        let (LogicalPlan::Aggregate(_), Some(place)) = (&node, hidden) else {
            return Ok(Transformed::no(node));
        };
        Ok(Transformed::yes(match ResolveGroupingFunction::new().analyze(node, options)? {
            LogicalPlan::Projection(mut it) if it.expr.len() < columns.len() => {
                it.expr.insert(place, Expr::Column(columns[place].clone()));
                LogicalPlan::Projection(Projection::try_new(it.expr, it.input)?)
            }
            other => other,
        }))
    };
    plan.transform_up(resolve).data()
}
