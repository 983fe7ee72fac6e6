//! Guesses how many rows a part of a plan gives, from the row counts in the lake's manifests.
//!
//! The lake keeps no statistics of columns. So a join is taken to follow a key of its smaller table,
//! and a condition to keep a share of the rows that depends only on its operator.

use datafusion::common::JoinType;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::{BinaryExpr, InListExpr, IsNullExpr, LikeExpr};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec,
};
use datafusion::physical_plan::{ExecutionPlan, StatisticsArgs, StatisticsContext};
use std::sync::Arc;

const EQUAL_SHARE: f64 = 0.05;
const RANGE_SHARE: f64 = 0.4;
/// Of any other condition, and of the rows that a semi or an anti join looks at.
const OTHER_SHARE: f64 = 0.5;
const ROWS_A_GROUP: f64 = 8.0;

#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    pub rows: f64,
    /// The rows that there would be with no conditions, and so the most values that a key has.
    pub unfiltered: f64,
}

impl Estimate {
    fn all(rows: f64) -> Self {
        Self { rows: rows.max(1.0), unfiltered: rows.max(1.0) }
    }

    pub fn keeping(self, share: f64) -> Self {
        Self { rows: (self.rows * share).max(1.0), ..self }
    }

    /// Of an inner join on keys that have so many distinct `values`.
    pub fn joined(self, other: Self, values: f64) -> Self {
        let pairs = Self::all(self.unfiltered * other.unfiltered / values);
        Self { rows: (self.rows * other.rows / values).max(1.0), ..pairs }
    }

    /// `None` if it reads something of unknown size, such as a series.
    pub fn of(plan: &Arc<dyn ExecutionPlan>) -> Option<Self> {
        let inputs: Vec<_> = plan.children().into_iter().map(Self::of).collect::<Option<_>>()?;
        let whole = match inputs[..] {
            [] => {
                let known = StatisticsContext::new().compute(&**plan, &StatisticsArgs::new());
                Self::all(*known.ok()?.num_rows.get_value()? as f64)
            }
            [input] if let Some(filter) = plan.downcast_ref::<FilterExec>() => {
                input.keeping(share_kept(filter.predicate()))
            }
            [input] if let Some(totals) = plan.downcast_ref::<AggregateExec>() => {
                input.grouped(totals)
            }
            [left, right] if let Some((kind, has_keys)) = kind_of_join(plan) => {
                Self::of_join(kind, has_keys, left, right)
            }
            _ => inputs.into_iter().reduce(|a, b| Self {
                rows: a.rows + b.rows,
                unfiltered: a.unfiltered + b.unfiltered,
            })?,
        };
        Some(whole.keeping(plan.fetch().map_or(1.0, |most| (most as f64 / whole.rows).min(1.0))))
    }

    fn grouped(self, by: &AggregateExec) -> Self {
        match by.mode().input_mode() {
            _ if by.group_expr().is_empty() => Self::all(1.0),
            AggregateInputMode::Partial => self,
            AggregateInputMode::Raw => {
                let groups = Self::all(self.unfiltered / ROWS_A_GROUP);
                Self { rows: groups.rows.min(self.rows), ..groups }
            }
        }
    }

    fn of_join(kind: JoinType, has_keys: bool, left: Self, right: Self) -> Self {
        let values = if has_keys { left.unfiltered.min(right.unfiltered) } else { 1.0 };
        let inner = left.joined(right, values);
        let at_least = |rows: f64| Self { rows: inner.rows.max(rows), ..inner };
        let matched = |kept: Self, by: Self| kept.keeping(OTHER_SHARE * by.rows / by.unfiltered);
        match kind {
            JoinType::Inner => inner,
            JoinType::Left => at_least(left.rows),
            JoinType::Right => at_least(right.rows),
            JoinType::Full => at_least(left.rows.max(right.rows)),
            JoinType::LeftSemi => matched(left, right),
            JoinType::RightSemi => matched(right, left),
            JoinType::LeftAnti => left.keeping(OTHER_SHARE),
            JoinType::RightAnti => right.keeping(OTHER_SHARE),
            JoinType::LeftMark => left,
            JoinType::RightMark => right,
        }
    }
}

/// With whether it has keys.
fn kind_of_join(plan: &Arc<dyn ExecutionPlan>) -> Option<(JoinType, bool)> {
    (plan.downcast_ref::<HashJoinExec>().map(|it| (*it.join_type(), true)))
        .or_else(|| plan.downcast_ref::<SortMergeJoinExec>().map(|it| (it.join_type(), true)))
        .or_else(|| plan.downcast_ref::<NestedLoopJoinExec>().map(|it| (*it.join_type(), false)))
        .or_else(|| plan.is::<CrossJoinExec>().then_some((JoinType::Inner, false)))
}

pub fn share_kept(condition: &PhysicalExprRef) -> f64 {
    if let Some(it) = condition.downcast_ref::<BinaryExpr>() {
        return match it.op() {
            Operator::And => share_kept(it.left()) * share_kept(it.right()),
            Operator::Or => (share_kept(it.left()) + share_kept(it.right())).min(1.0),
            Operator::Eq | Operator::IsNotDistinctFrom => EQUAL_SHARE,
            Operator::NotEq | Operator::IsDistinctFrom => 1.0 - EQUAL_SHARE,
            Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq => RANGE_SHARE,
            _ => OTHER_SHARE,
        };
    }
    match (condition.downcast_ref::<InListExpr>(), condition.downcast_ref::<LikeExpr>()) {
        (Some(it), _) if !it.negated() => (it.len() as f64 * EQUAL_SHARE).min(OTHER_SHARE),
        (_, Some(it)) if !it.negated() => EQUAL_SHARE,
        _ if condition.is::<IsNullExpr>() => EQUAL_SHARE,
        _ => OTHER_SHARE,
    }
}
