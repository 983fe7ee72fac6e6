//! Finds a lower bound on `_snapshot` that no scan can see, since a subquery or a join gives it.
//!
//! One that is itself made of `_snapshot`, as in a join of history with history, is no consumer's
//! place in the feed.

use super::name_of;
use crate::walk;
use datafusion::sql::sqlparser::ast::BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, Minus, Plus};
use datafusion::sql::sqlparser::ast::*;
use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

pub const SNAPSHOT: &str = "_snapshot";

pub fn computes_bound(statement: &Statement) -> bool {
    let ours = HashSet::from([SNAPSHOT.into()]);
    let mut names = Names { derived: ours.clone(), ours, is_borrowed: false };
    let ControlFlow::Continue(()) = walk::visit(statement, &mut names);
    any_expr(statement, |expr| match expr {
        Expr::BinaryOp { left, op, right }
        | Expr::AnyOp { left, compare_op: op, right, .. }
        | Expr::AllOp { left, compare_op: op, right } => {
            (matches!(op, Gt | GtEq | Eq) && names.is_bounded(left, right))
                || (matches!(op, Lt | LtEq | Eq) && names.is_bounded(right, left))
        }
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => match unwrapped(expr) {
            Expr::BinaryOp { left, op: Lt | LtEq, right } => names.is_bounded(left, right),
            Expr::BinaryOp { left, op: Gt | GtEq, right } => names.is_bounded(right, left),
            _ => false,
        },
        Expr::Between { expr, low, .. } => names.is_bounded(expr, low),
        Expr::InSubquery { expr, subquery, .. } => {
            names.is_ours(expr) && names.is_foreign(subquery)
        }
        _ => false,
    })
}

struct Names {
    /// `_snapshot`, and the aliases that have its value.
    ours: HashSet<String>,
    /// Those, and the aliases of whatever mentions one, if only to sort by it.
    derived: HashSet<String>,
    /// Whether something else has the alias `_snapshot`.
    is_borrowed: bool,
}

impl Names {
    fn is_ours(&self, expr: &Expr) -> bool {
        match unwrapped(expr) {
            Expr::BinaryOp { left, op: Plus | Minus, right } => {
                matches!(**right, Expr::Value(_)) && self.is_ours(left)
            }
            Expr::Function(Function { args: FunctionArguments::List(list), .. }) => {
                name_of(expr).is_some_and(|it| it == "min" || it == "max")
                    && matches!(&list.args[..], [FunctionArg::Unnamed(FunctionArgExpr::Expr(it))] if self.is_ours(it))
            }
            other => is_column_in(&self.ours, other),
        }
    }

    fn are_in(&self, node: &impl Visit) -> bool {
        any_expr(node, |part| is_column_in(&self.derived, part))
    }

    fn is_foreign(&self, bound: &impl Visit) -> bool {
        self.is_borrowed || !self.are_in(bound)
    }

    fn is_bounded(&self, value: &Expr, bound: &Expr) -> bool {
        let (value, bound) = (first_of_row(value), first_of_row(bound));
        self.is_ours(value)
            && any_expr(bound, |part| is_column(part) || matches!(part, Expr::Subquery(_)))
            && self.is_foreign(bound)
    }
}

impl Visitor for Names {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<Infallible> {
        for item in &select.projection {
            let SelectItem::ExprWithAlias { expr, alias } = item else { continue };
            if self.is_ours(expr) {
                self.ours.insert(alias.value.clone());
            }
            match self.are_in(expr) {
                true => drop(self.derived.insert(alias.value.clone())),
                false => self.is_borrowed |= alias.value == SNAPSHOT,
            }
        }
        ControlFlow::Continue(())
    }
}

fn is_column(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

fn is_column_in(names: &HashSet<String>, expr: &Expr) -> bool {
    is_column(expr) && name_of(expr).is_some_and(|name| names.contains(&name))
}

fn unwrapped(expr: &Expr) -> &Expr {
    match expr {
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => unwrapped(inner),
        other => other,
    }
}

fn first_of_row(expr: &Expr) -> &Expr {
    match expr {
        Expr::Tuple(row) => row.first().unwrap_or(expr),
        other => other,
    }
}

fn any_expr(node: &impl Visit, test: impl Fn(&Expr) -> bool) -> bool {
    let stop =
        |it: &Expr| if test(it) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    walk::visit_expressions(node, stop).is_break()
}
