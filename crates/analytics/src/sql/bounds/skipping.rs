//! The ways to leave out a table's earlier changes that need no lower bound in a `WHERE`: to keep
//! the rows that match none of them, to count them off, or to keep them out of an aggregate.

use super::origin::{Bound, Origin, Scope};
use super::{Finder, PICKING};
use crate::tables::{Kind, LakeTable, Since};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, FetchType, Join, JoinType, Limit, LogicalPlan, Operator,
    SkipType, SortExpr,
};
use std::collections::BTreeSet;
use tidewater_model::TableId;

/// With [`PICKING`], the aggregates from which a consumer can take rows. Any other is a total.
const LISTING: [&str; 4] = ["array_agg", "string_agg", "any_value", "nth_value"];
const NUMBERING: [&str; 3] = ["row_number", "rank", "dense_rank"];

impl Finder {
    /// Notes in each side's columns which earlier changes the join looks up there, and returns its
    /// mark. `capped` has each side's upper bounds. An anti join leaves those changes out by itself.
    pub(super) fn look_up(
        &mut self,
        join: &Join,
        capped: &[Vec<Bound>],
        scope: &mut Scope,
    ) -> Result<Origin> {
        use JoinType::{Full, Left, LeftAnti, LeftMark, Right, RightAnti, RightMark};
        let mut mark = Origin::default();
        self.capped.truncate(self.capped.len() - capped[0].len() - capped[1].len());
        for (side, other) in [(0, &join.right), (1, &join.left)] {
            let mut bounds = BTreeSet::new();
            for bound in &capped[side] {
                if may_pass(&capped[1 - side], bound) && reads_history(other, bound.0)? {
                    bounds.insert(*bound);
                }
            }
            // What a row need not match sets no bound to it.
            let kind = (join.join_type, side);
            let is_optional =
                matches!(kind, (Left | LeftMark, 1) | (Right | RightMark, 0) | (Full, _));
            self.capped
                .extend(capped[side].iter().filter(|it| !is_optional || !bounds.contains(it)));
            match kind {
                _ if bounds.is_empty() => {}
                (LeftAnti, 1) | (RightAnti, 0) => self.note(bounds),
                (LeftMark, 1) | (RightMark, 0) => {
                    (mark.looked_up, mark.if_none) = (bounds, Some(false.into()));
                }
                _ => {
                    let (schema, columns) = &mut scope.0[side];
                    for (column, field) in columns.iter_mut().zip(schema.fields()) {
                        column.looked_up.extend(&bounds);
                        if is_optional {
                            column.if_none = field.data_type().try_into().ok();
                        }
                    }
                }
            }
        }
        Ok(mark)
    }

    /// A condition that a row meets by having found no earlier change leaves those changes out.
    pub(super) fn judge_exclusion(&mut self, condition: &Expr, scope: &Scope) {
        match condition {
            Expr::BinaryExpr(it) if it.op.is_logic_operator() => {
                self.judge_exclusion(&it.left, scope);
                self.judge_exclusion(&it.right, scope);
            }
            _ if scope.if_repeated(condition) == Some(true.into()) => {}
            _ if scope.if_none(condition) == Some(true.into()) => {
                self.note(scope.read_by(condition).looked_up);
            }
            _ => {}
        }
    }

    /// The tables whose changes these keys put in the order of a feed.
    pub(super) fn feed_order(&mut self, keys: &[SortExpr], scope: &Scope) -> Result<Vec<Bound>> {
        let origins = self.origins(keys.iter().map(|it| &it.expr).collect(), scope)?;
        let first = keys.iter().zip(origins).find(|(_, origin)| !origin.is_database);
        let rising = first.filter(|(key, origin)| key.asc && !origin.is_scrambled);
        Ok(rising.map(|(_, origin)| origin.anywhere()).unwrap_or_default())
    }

    pub(super) fn judge_offset(&mut self, limit: &Limit) -> Result<()> {
        if !matches!(limit.get_skip_type()?, SkipType::Literal(0)) {
            self.skipped.extend(&self.sorted);
        }
        Ok(())
    }

    /// The tables whose changes a window numbers, for all databases or for each.
    pub(super) fn numbered(&mut self, call: &WindowFunction, scope: &Scope) -> Result<Vec<Bound>> {
        let parts = self.origins(call.params.partition_by.iter().collect(), scope)?;
        match NUMBERING.contains(&call.fun.name()) && parts.iter().all(|it| it.is_database) {
            true => self.feed_order(&call.params.order_by, scope),
            false => Ok(Vec::new()),
        }
    }

    /// A lower bound on such numbers is an `OFFSET`, and an upper one is its `LIMIT`.
    pub(super) fn judge_numbers(&mut self, conditions: &Expr, scope: &Scope) -> Result<()> {
        let (mut skipped, mut limited) = (BTreeSet::new(), BTreeSet::new());
        for (greater, is_strict, lesser) in
            split_conjunction(conditions).into_iter().filter_map(ordered)
        {
            let least = lesser.as_literal().and_then(|it| it.cast_to(&DataType::Int64).ok());
            let skips_any = least != Some(i64::from(!is_strict).into());
            let (greater, lesser) = (self.origin(greater, scope)?, self.origin(lesser, scope)?);
            skipped.extend(greater.numbers.into_iter().filter(|_| skips_any));
            limited.extend(lesser.numbers);
        }
        self.skipped.extend(&skipped - &limited);
        Ok(())
    }

    /// Judges what any aggregate's `FILTER` says of `_snapshot`, and returns all its upper bounds. A
    /// total with a `FILTER` on `_time` is how reports compare periods.
    pub(super) fn judge_aggregated(&mut self, filter: &Expr, scope: &Scope) -> Result<Vec<Bound>> {
        let known = self.capped.len();
        for condition in split_conjunction(filter) {
            if scope.read_by(condition).has_snapshot() {
                match ordered(condition) {
                    Some((greater, is_strict, Expr::Literal(limit, _))) => {
                        let bounds = self.origin(greater, scope)?.bounds_at(Some(limit), is_strict);
                        self.note(bounds);
                    }
                    _ => self.judge(condition, scope, true)?,
                }
            }
        }
        self.capped.truncate(known);
        // With a lower bound too, it picks a period and not all that came before.
        let Origin { floors, ceilings, .. } = self.origin(filter, scope)?;
        Ok(if floors.is_empty() { ceilings } else { Vec::new() })
    }

    /// Notes the lower bounds in the condition under which an aggregate hands on a row's value. A
    /// position alone gives a consumer nothing to keep.
    pub(super) fn judge_listed(
        &mut self,
        (function, value): (&str, &Origin),
        when: &Expr,
        scope: &Scope,
    ) -> Result<()> {
        let hands_on = PICKING.contains(&function) || LISTING.contains(&function);
        if hands_on && (!value.is_position() || value.is_scrambled) {
            let floors = self.origin(when, scope)?.floors;
            self.note(floors);
        }
        Ok(())
    }
}

/// Under a `LIMIT`, to skip rows is how anybody turns pages.
pub(super) fn is_limited(node: &LogicalPlan) -> Result<bool> {
    Ok(match node {
        LogicalPlan::Limit(limit) => !matches!(limit.get_fetch_type()?, FetchType::Literal(None)),
        LogicalPlan::Sort(sort) => sort.fetch.is_some(),
        _ => false,
    })
}

/// What an aggregate is for a group that has no earlier change. `of_each` is what its argument then
/// is in each row, and is NULL if its `FILTER` passes only such changes.
pub(super) fn aggregate_if_none(
    (call, function): (&Expr, &str),
    of_each: ScalarValue,
    scope: &Scope,
) -> Option<ScalarValue> {
    let result: DataType = call.get_type(&scope.0.first()?.0).ok()?;
    let is_zero = ScalarValue::new_zero(&of_each.data_type()).is_ok_and(|zero| zero == of_each);
    match function {
        "count" => ScalarValue::new_zero(&result).ok().filter(|_| of_each.is_null()),
        _ if of_each.is_null() => result.try_into().ok(),
        "min" | "max" | "bool_or" | "bool_and" => Some(of_each),
        _ => of_each.cast_to(&result).ok().filter(|_| is_zero),
    }
}

/// The greater side of an inequality, whether it is strict, and the lesser.
fn ordered(condition: &Expr) -> Option<(&Expr, bool, &Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    match op {
        Operator::Gt | Operator::GtEq => Some((left, *op == Operator::Gt, right)),
        Operator::Lt | Operator::LtEq => Some((right, *op == Operator::Lt, left)),
        _ => None,
    }
}

/// Whether rows with these upper bounds may be past `bound`. With the same on both sides, a join asks
/// how things stood by then, as for each row's last change.
pub(super) fn may_pass(caps: &[Bound], bound: &Bound) -> bool {
    caps.iter().filter(|cap| cap.0 == bound.0).all(|cap| match (cap.1, bound.1) {
        (Since::Snapshot(cap), Since::Snapshot(bound)) => cap > bound,
        (Since::Time(cap), Since::Time(bound)) => cap > bound,
        (cap, bound) => cap != bound,
    })
}

pub(super) fn reads_history(plan: &LogicalPlan, table: TableId) -> Result<bool> {
    plan.exists(|node| {
        let LogicalPlan::TableScan(scan) = node else { return Ok(false) };
        Ok(LakeTable::of(scan).is_some_and(|it| it.kind == Kind::History && it.id() == table))
    })
}
