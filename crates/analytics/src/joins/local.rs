//! Finds the parts of a plan in which no row meets a row of another database.

use super::ByDatabase;
use crate::tables::{LakeScan, Source};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use std::sync::Arc;
use tidewater_lake::layout::Envelope;

pub fn run_by_database(
    plan: Arc<dyn ExecutionPlan>,
    config: &ConfigOptions,
) -> Result<Arc<dyn ExecutionPlan>> {
    plan.transform_down(|part| {
        if name_columns(&part).is_none() || !part.exists(|it| Ok(it.is::<HashJoinExec>()))? {
            return Ok(Transformed::no(part));
        }
        let part = part.transform_up(|node| match node.downcast_ref::<HashJoinExec>() {
            Some(join) => {
                let join = join.builder().with_partition_mode(PartitionMode::CollectLeft);
                join.recompute_properties().build_exec().map(Transformed::yes)
            }
            None => Ok(Transformed::no(node)),
        });
        let part = ProjectionPushdown::new().optimize(part?.data, config)?;
        Ok(Transformed::yes(Arc::new(ByDatabase::over_all(part)?) as _))
    })
    .data()
}

/// For each column, whether it is the name of the row's database, or else NULL. `None` if the
/// plan's rows for some databases depend on those of others.
fn name_columns(plan: &Arc<dyn ExecutionPlan>) -> Option<Vec<bool>> {
    if plan.fetch().is_some() {
        return None;
    }
    if let Some(scan) = plan.downcast_ref::<LakeScan>() {
        let is_name =
            |column: &crate::tables::Column| column.source == Source::Envelope(Envelope::DbName);
        return scan
            .spec
            .is_all_live_rows()
            .then(|| scan.spec.columns.iter().map(is_name).collect());
    }
    if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        return Some(projected(name_columns(filter.input())?, filter.projection().as_deref()));
    }
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        let input = name_columns(projection.input())?;
        return Some(projection.expr().iter().map(|it| is_name(&it.expr, &input)).collect());
    }
    let join = plan.downcast_ref::<HashJoinExec>()?;
    let (left, right) = (name_columns(join.left())?, name_columns(join.right())?);
    let on_name = join.on.iter().any(|(a, b)| is_name(a, &left) && is_name(b, &right));
    if !on_name || join.null_aware || join.null_equality == NullEquality::NullEqualsNull {
        return None;
    }
    let joined = match join.join_type {
        JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => [left, right],
        JoinType::LeftSemi | JoinType::LeftAnti => [left, vec![]],
        JoinType::RightSemi | JoinType::RightAnti => [right, vec![]],
        JoinType::LeftMark => [left, vec![false]],
        JoinType::RightMark => [right, vec![false]],
    };
    Some(projected(joined.concat(), join.projection.as_deref()))
}

fn is_name(expr: &Arc<dyn PhysicalExpr>, input: &[bool]) -> bool {
    expr.downcast_ref::<Column>().is_some_and(|column| input[column.index()])
}

fn projected(all: Vec<bool>, places: Option<&[usize]>) -> Vec<bool> {
    places.map(|places| places.iter().map(|place| all[*place]).collect()).unwrap_or(all)
}
