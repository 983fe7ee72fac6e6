//! Has the scan under a plain count give each distinct row once, with how often it occurs.
//!
//! The filters and the grouping then see a few rows of each row group, and add those numbers up. They are the same
//! operators with the same expressions, so no answer changes.

use crate::declared::finalized;
use crate::tables::{self, LakeScan, ScanSpec, Source};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion_distributed::DistributedConfig;
use std::sync::Arc;
use tidewater_lake::COUNT_COLUMN;
use tidewater_model::updates::Since;

type Plan = Arc<dyn ExecutionPlan>;

/// With more, few rows are alike.
const MOST_COLUMNS: usize = 4;

#[derive(Debug)]
pub struct Tallying;

impl PhysicalOptimizerRule for Tallying {
    fn name(&self) -> &str {
        "tallying"
    }

    fn optimize(&self, plan: Plan, config: &ConfigOptions) -> Result<Plan> {
        let is_spread = DistributedConfig::from_config_options(config).is_ok();
        if is_spread && !can_be_sent(&plan)? {
            return Ok(plan);
        }
        plan.transform_up(|node| {
            let counts = node.downcast_ref::<AggregateExec>().filter(|it| only_counts_rows(it));
            let adding = counts.map(adding_up).transpose()?.flatten();
            Ok(adding.map_or(Transformed::no(node), Transformed::yes))
        })
        .data()
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Nodes of earlier versions don't know tallies.
fn can_be_sent(plan: &Plan) -> Result<bool> {
    plan.exists(|node| {
        let head = node.downcast_ref::<LakeScan>().map(|it| it.reader.lake.last_seen_head());
        Ok(head.is_some_and(|head| Since::<4, _>::new(head.version, ()).is_some()))
    })
}

fn only_counts_rows(totals: &AggregateExec) -> bool {
    let is_constant =
        |it: &PhysicalExprRef| it.downcast_ref::<Literal>().is_some_and(|it| !it.value().is_null());
    let counts_rows = |it: &Arc<AggregateFunctionExpr>| {
        it.fun().name() == "count" && !it.is_distinct() && it.expressions().iter().all(is_constant)
    };
    *totals.mode() == AggregateMode::Partial
        && !totals.group_expr().has_grouping_set()
        && !totals.group_expr().input_exprs().iter().any(is_volatile)
        && totals.filter_expr().iter().all(Option::is_none)
        && !totals.aggr_expr().is_empty()
        && totals.aggr_expr().iter().all(counts_rows)
}

/// A tally's rows are partial counts already, and only need to be merged.
fn adding_up(counts: &AggregateExec) -> Result<Option<Plan>> {
    let Some(tally) = tally_of(counts.input())? else { return Ok(None) };
    let (schema, count) = (counts.schema(), last_column(&tally));
    let values = counts.group_expr().input_exprs().into_iter().chain(std::iter::repeat(count));
    let named = values.zip(schema.fields()).map(|(value, field)| (value, field.name().clone()));
    let partial = ProjectionExec::try_new(Vec::from_iter(named), tally)?;
    let merging = AggregateExec::try_new(
        AggregateMode::PartialReduce,
        counts.group_expr().as_final(),
        counts.aggr_expr().into(),
        counts.filter_expr().into(),
        Arc::new(partial),
        counts.input_schema(),
    );
    Ok(Some(Arc::new(merging?)))
}

fn last_column(plan: &Plan) -> PhysicalExprRef {
    Arc::new(Column::new(COUNT_COLUMN, plan.schema().fields().len() - 1))
}

/// The plan with the counts as one more column, if each of its rows comes from one row of a table.
fn tally_of(plan: &Plan) -> Result<Option<Plan>> {
    if let Some(scan) = plan.downcast_ref::<LakeScan>() {
        return Ok(tallied(scan));
    }
    if let Some(filter) = plan.downcast_ref::<FilterExec>()
        && filter.fetch().is_none()
        && !is_volatile(filter.predicate())
        && let Some(input) = tally_of(filter.input())?
    {
        let count = input.schema().fields().len() - 1;
        let kept =
            filter.projection().as_ref().map(|it| it.iter().copied().chain([count]).collect());
        let filter = FilterExecBuilder::new(filter.predicate().clone(), input);
        return Ok(Some(Arc::new(filter.apply_projection(kept)?.build()?)));
    }
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>()
        && !projection.expr().iter().any(|it| is_volatile(&it.expr))
        && let Some(input) = tally_of(projection.input())?
    {
        let own = projection.expr().iter().map(|it| (it.expr.clone(), it.alias.clone()));
        let all = Vec::from_iter(own.chain([(last_column(&input), COUNT_COLUMN.into())]));
        return Ok(Some(Arc::new(ProjectionExec::try_new(all, input)?)));
    }
    Ok(None)
}

fn tallied(scan: &LakeScan) -> Option<Plan> {
    let mut spec = ScanSpec::clone(&scan.spec);
    let is_plain = spec.computed.is_none() && spec.feed_key.is_none() && !spec.in_stored_order;
    (is_plain && spec.columns.len() <= MOST_COLUMNS).then(|| {
        spec.columns.push(tables::Column::new(COUNT_COLUMN, Source::Count(finalized(()))));
        Arc::new(LakeScan::new(scan.reader.clone(), spec)) as Plan
    })
}
