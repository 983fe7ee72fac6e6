//! Tells a scan which values the filter above it lets through, so that it can skip row groups.
//!
//! It reads the filter as it will run. By then a collation or an affinity is a function around the
//! column, so a bare column compares just as the files' statistics do. The filter stays.

use crate::tables::{LakeScan, ScanSpec, Source};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, InListExpr, Literal};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;
use tidewater_lake::ValueRange;
use tidewater_model::Value;

type Expr = Arc<dyn PhysicalExpr>;

#[derive(Debug)]
pub struct Skipping;

impl PhysicalOptimizerRule for Skipping {
    fn name(&self) -> &str {
        "skipping"
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| match node.downcast_ref().and_then(focused_input) {
            Some(scan) => node.map_children(|_| Ok(Transformed::yes(scan.clone()))),
            None => Ok(Transformed::no(node)),
        })
        .data()
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn focused_input(filter: &FilterExec) -> Option<Arc<dyn ExecutionPlan>> {
    let scan = filter.input().downcast_ref::<LakeScan>()?;
    // Computed values aren't those in the files, and a feed's check must see every change.
    if scan.spec.computed.is_some() || scan.spec.feed_key.is_some() {
        return None;
    }
    let ranges = |condition| {
        let each = operands(condition, Operator::Or).map(|it| ranges_of(it, &scan.spec));
        Some(each.collect::<Option<Vec<_>>>()?.concat())
    };
    let values: Arc<[_]> = operands(filter.predicate(), Operator::And).filter_map(ranges).collect();
    (!values.is_empty()).then(|| {
        let mut spec = ScanSpec::clone(&scan.spec);
        spec.scan.focus.values = values;
        Arc::new(LakeScan::new(scan.reader.clone(), spec)) as _
    })
}

/// What a chain of one operator joins. It may be too long for recursion.
fn operands(chain: &Expr, operator: Operator) -> impl Iterator<Item = &Expr> {
    let mut left = vec![chain];
    std::iter::from_fn(move || {
        loop {
            let expr = left.pop()?;
            match expr.downcast_ref::<BinaryExpr>().filter(|it| *it.op() == operator) {
                Some(both) => left.extend([both.left(), both.right()]),
                None => return Some(expr),
            }
        }
    })
}

/// Ranges of which every row that passes is in one.
fn ranges_of(test: &Expr, spec: &ScanSpec) -> Option<Vec<ValueRange>> {
    if let Some(test) = test.downcast_ref::<InListExpr>().filter(|it| !it.negated()) {
        return test.list().iter().map(|it| range((test.expr(), Operator::Eq, it), spec)).collect();
    }
    let test = test.downcast_ref::<BinaryExpr>()?;
    let swapped = || range((test.right(), test.op().swap()?, test.left()), spec);
    Some(vec![range((test.left(), *test.op(), test.right()), spec).or_else(swapped)?])
}

/// Without what the dialect adds to give reals one zero and one NaN.
fn bare(operand: &Expr) -> &Expr {
    let call = operand.downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == "one_nan");
    let sum = call.and_then(|it| it.args().first()?.downcast_ref::<BinaryExpr>());
    let adds_zero = |sum: &&BinaryExpr| {
        let added = sum.right().downcast_ref::<Literal>().map(Literal::value);
        *sum.op() == Operator::Plus && added == Some(&ScalarValue::Float64(Some(0.0)))
    };
    sum.filter(adds_zero).map_or(operand, BinaryExpr::left)
}

fn range(
    (column, operator, value): (&Expr, Operator, &Expr),
    spec: &ScanSpec,
) -> Option<ValueRange> {
    let column = spec.columns.get(bare(column).downcast_ref::<Column>()?.index())?;
    let Source::Typed(shred) = column.source else { return None };
    let value = match value.downcast_ref::<Literal>()?.value() {
        ScalarValue::Int64(number) => Value::Integer((*number)?),
        ScalarValue::Float64(number) => Value::Real((*number)?),
        // 0.1.0 didn't note text that isn't UTF-8, whose stand-in sorts alike only against ASCII.
        text => Value::Text(text.try_as_str()?.filter(|it| it.is_ascii())?.into()),
    };
    let (from, to) = match operator {
        Operator::Eq => (Included(value.clone()), Included(value)),
        Operator::Gt => (Excluded(value), Unbounded),
        Operator::GtEq => (Included(value), Unbounded),
        Operator::Lt => (Unbounded, Excluded(value)),
        Operator::LtEq => (Unbounded, Included(value)),
        _ => return None,
    };
    Some(ValueRange { shred, from, to })
}
