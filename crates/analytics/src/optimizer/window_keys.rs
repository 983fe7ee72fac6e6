//! Computes the keys of each window beneath it. DataFusion doesn't see that rows which it has sorted
//! by some expressions, such as a comparison, are sorted by them.

use crate::rewrite::{columns_of, node_expressions};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Window, ident};

pub fn with_plain_window_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Window(_) => with_plain_keys(node).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    })
    .data()
}

fn with_plain_keys(node: LogicalPlan) -> Result<LogicalPlan> {
    let (shown, mut computed) = (columns_of(&node), Vec::<Expr>::new());
    let name = |place: usize| format!("WINDOW KEY {place}");
    let node = node_expressions(node, &mut |mut expr, _| {
        let Expr::WindowFunction(call) = &mut expr else { return Ok(Transformed::no(expr)) };
        let sorts = call.params.order_by.iter_mut().map(|it| &mut it.expr);
        for key in call.params.partition_by.iter_mut().chain(sorts) {
            if key.any_column_refs() && key.try_as_col().is_none() {
                let place = computed.iter().position(|it| it == key).unwrap_or_else(|| {
                    computed.push(key.clone());
                    computed.len() - 1
                });
                *key = ident(name(place));
            }
        }
        Ok(Transformed::yes(expr))
    })?;
    match node.data {
        LogicalPlan::Window(Window { input, window_expr, .. }) if !computed.is_empty() => {
            let keys =
                computed.into_iter().enumerate().map(|(at, key)| key.unalias().alias(name(at)));
            let input =
                Projection::try_new(columns_of(&input).into_iter().chain(keys).collect(), input)?;
            let window = Window::try_new(window_expr, LogicalPlan::Projection(input).into())?;
            Projection::try_new(shown, LogicalPlan::Window(window).into())
                .map(LogicalPlan::Projection)
        }
        other => Ok(other),
    }
}
