//! Keeps a grouping from computing the groups that the join above it would drop.
//!
//! A subquery such as `(SELECT avg(n) FROM lines WHERE part = parts.id)` is a grouping of all the
//! lines, joined to the parts. If a condition keeps few of the parts, those are read a second time,
//! and only their lines are grouped. As in [`super::graph`], nothing that can fail gets fewer rows.

use super::estimate::Estimate;
use super::graph::{Graph, Plan, among, is_safe};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, Result};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::joins::{HashJoinExecBuilder, JoinOn};
use datafusion::physical_plan::projection::ProjectionExec;

/// The most of its table's rows that the other input may keep.
const MOST_SHARE: f64 = 0.1;
const SAFE_TOTALS: [&str; 5] = ["count", "min", "max", "exact_sum", "exact_avg"];

pub fn drop_unmatched_groups(graph: &mut Graph) -> Result<()> {
    let inputs = 0..graph.inputs.len();
    let few = Vec::from_iter(inputs.clone().filter(|it| is_few_of_one_table(&graph.inputs[*it])));
    for (few, grouped) in few.into_iter().flat_map(|a| inputs.clone().map(move |b| (a, b))) {
        let mut on = Vec::new();
        for [a, b] in graph.keys.iter().flat_map(|[a, b]| [[a, b], [b, a]]) {
            if graph.input_of([a]) == Some(few) && graph.input_of([b]) == Some(grouped) {
                on.push((among(a, &graph.columns_of(few))?, among(b, &graph.columns_of(grouped))?));
            }
        }
        if let Some(plan) = matched_first(&graph.inputs[grouped], &graph.inputs[few], on)? {
            graph.inputs[grouped] = plan;
        }
    }
    Ok(())
}

/// A plan with no join in it holds no state, and so can be run from two places.
fn is_few_of_one_table(plan: &Plan) -> bool {
    let mut all = std::iter::successors(Some(plan), |it| it.children().first().copied());
    all.all(|it| ["LakeScan", "FilterExec", "ProjectionExec"].contains(&it.name()))
        && Estimate::of(plan).is_some_and(|it| it.rows <= MOST_SHARE * it.unfiltered)
}

/// Follows the keys down to the rows of a grouping, and keeps only those that match one of `few`.
fn matched_first(plan: &Plan, few: &Plan, on: JoinOn) -> Result<Option<Plan>> {
    let (passed_on, takes_rows) = if let Some(it) = plan.downcast_ref::<ProjectionExec>() {
        (Vec::from_iter(it.expr().iter().map(|it| it.expr.clone())), false)
    } else if let Some(it) = plan.downcast_ref::<AggregateExec>().filter(|it| is_plain(it)) {
        (it.group_expr().input_exprs(), it.mode().input_mode() == AggregateInputMode::Raw)
    } else {
        return Ok(None);
    };
    let below = |(a, b): (_, PhysicalExprRef)| {
        Some((a, passed_on.get(b.downcast_ref::<Column>()?.index())?.clone()))
    };
    let (on, input): (JoinOn, _) = (on.into_iter().filter_map(below).collect(), plan.children()[0]);
    let sizes = Estimate::of(few).zip(Estimate::of(input));
    let input = match takes_rows {
        _ if on.is_empty() || !passed_on.iter().all(is_safe) => None,
        false => matched_first(input, few, on)?,
        true if sizes.is_none_or(|(few, rows)| few.unfiltered > rows.rows) => None,
        true => {
            let join =
                HashJoinExecBuilder::new(few.clone(), input.clone(), on, JoinType::RightSemi);
            Some(join.build_exec()?)
        }
    };
    input
        .map(|it| plan.clone().map_children(|_| Ok(Transformed::yes(it.clone()))).data())
        .transpose()
}

fn is_plain(totals: &AggregateExec) -> bool {
    totals.group_expr().is_single()
        && totals.filter_expr().iter().flatten().all(is_safe)
        && totals.aggr_expr().iter().all(|it| {
            SAFE_TOTALS.contains(&it.fun().name()) && it.expressions().iter().all(is_safe)
        })
}
