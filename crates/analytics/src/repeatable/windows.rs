//! Keeps window functions from seeing the order of rows that tie.
//!
//! One that counts rows gets every column of its input as a further sort key. One that works on
//! groups of ties, as `rank` and the default frame do, must keep its keys, and needs no more
//! unless it picks or lists single rows.

use super::aggregates::{order_free, shows_order};
use super::order::break_ties;
use super::sorted::{is_statistical, sorted};
use crate::rewrite::columns_of;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::*;
use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

/// Swaps an aggregate that serves as a window function for its exact form.
pub fn exact(mut call: WindowFunction, schema: &DFSchema) -> Result<Expr> {
    // Those that count rows will have a total order, and needn't sort each frame again. But taking
    // a row out of a frame that moves would leave its rounding error behind.
    let frame = &call.params.window_frame;
    let ordered =
        is_statistical(call.fun.name()) && counts_rows(frame) && frame.start_bound.is_unbounded();
    if let WindowFunctionDefinition::AggregateUDF(function) = &mut call.fun
        && !shows_order(function.name())
        && !ordered
    {
        let params = &mut call.params;
        *function = order_free(function.clone(), &mut params.args, params.distinct, schema)?;
        // DataFusion's own can't take a row out of a frame, or give 0 once it is empty.
        if matches!(function.name(), "bit_and" | "bit_or" | "bit_xor")
            && !params.window_frame.start_bound.is_unbounded()
        {
            *function = sorted(function.clone()).into();
        }
    }
    Ok(call.into())
}

/// Runs after the optimizer, so that only the columns that the query needs become sort keys.
pub fn settle_windows(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Window(window) => settle(window).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    })
    .data()
}

/// A window that the plan has twice, as in a `WITH` query that is read twice, must break its ties
/// alike in both places. So it does that before the optimizer leaves each with other columns.
pub fn settle_repeated_windows(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut counts = HashMap::<Window, usize>::new();
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Window(window) = node {
            *counts.entry(window.clone()).or_default() += 1;
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let are_repeated = RefCell::new(Vec::new());
    let note = |node: LogicalPlan| {
        if let LogicalPlan::Window(window) = &node {
            are_repeated.borrow_mut().push(counts.get(window).is_some_and(|count| *count > 1));
        }
        Ok(Transformed::no(node))
    };
    let settle_noted = |node| match node {
        LogicalPlan::Window(window) if are_repeated.borrow_mut().pop() == Some(true) => {
            settle(window).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_down_up_with_subqueries(note, settle_noted).data()
}

fn settle(window: Window) -> Result<LogicalPlan> {
    let (mut unchanged, mut ordered) = (Vec::new(), Vec::new());
    for expr in window.window_expr {
        match expr.clone().unalias_nested().data {
            Expr::WindowFunction(mut call) if sees_single_rows(&call) => {
                call.params.window_frame = frame_of_rows(&call)?;
                break_ties(&mut call.params.order_by, columns_of(&window.input));
                let (relation, name) = expr.qualified_name();
                ordered.push(Expr::WindowFunction(call).alias_qualified(relation, name));
            }
            _ => unchanged.push(expr),
        }
    }
    // The functions of one node must sort alike, and the optimizer may have respelled some keys.
    let nodes = unchanged.chunk_by(|a, b| keys_of(a) == keys_of(b)).chain(ordered.chunks(1));
    let mut plan = window.input;
    for exprs in nodes {
        plan = Arc::new(LogicalPlan::Window(Window::try_new(exprs.into(), plan)?));
    }
    let columns = window.schema.columns().into_iter().map(Expr::Column).collect();
    Projection::try_new(columns, plan).map(LogicalPlan::Projection)
}

fn keys_of(expr: &Expr) -> Option<(&[Expr], &[SortExpr])> {
    match expr {
        Expr::Alias(alias) => keys_of(&alias.expr),
        Expr::WindowFunction(call) => Some((&call.params.partition_by, &call.params.order_by)),
        _ => None,
    }
}

pub fn is_whole(frame: &WindowFrame) -> bool {
    frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded()
}

fn counts_rows(frame: &WindowFrame) -> bool {
    frame.units == WindowFrameUnits::Rows && !is_whole(frame)
}

fn ignores_its_frame(function: &str) -> bool {
    matches!(function, "row_number" | "ntile" | "lag" | "lead")
}

pub fn sees_single_rows(call: &WindowFunction) -> bool {
    match call.fun.name() {
        "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
        name => {
            ignores_its_frame(name) || shows_order(name) || counts_rows(&call.params.window_frame)
        }
    }
}

/// A frame of rows that gives the answer of the call's own frame, whatever keys are added.
fn frame_of_rows(call: &WindowFunction) -> Result<WindowFrame> {
    let (name, frame) = (call.fun.name(), &call.params.window_frame);
    let picks_the_very_first = name == "first_value"
        && call.params.null_treatment != Some(NullTreatment::IgnoreNulls)
        && frame.start_bound.is_unbounded()
        && frame.end_bound == WindowFrameBound::CurrentRow;
    if frame.units == WindowFrameUnits::Rows {
        Ok(frame.clone())
    } else if is_whole(frame) {
        Ok(WindowFrame::new(None))
    } else if ignores_its_frame(name) || picks_the_very_first {
        Ok(WindowFrame::new(Some(true)))
    } else {
        plan_err!(
            "{name}() over a RANGE or GROUPS frame depends on the order of rows that tie, so its \
             answer could change. Give it a frame such as ROWS BETWEEN UNBOUNDED PRECEDING AND \
             CURRENT ROW"
        )
    }
}
