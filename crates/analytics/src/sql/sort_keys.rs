//! Lets `ORDER BY` and `DISTINCT ON` mean a result column by the name that PostgreSQL gives it, as
//! `cost` in `SELECT cost::int … ORDER BY cost`.

use super::name_of;
use crate::dialect::unbracket;
use datafusion::sql::sqlparser::ast::*;
use std::convert::Infallible;
use std::ops::ControlFlow;

pub fn sort_by_result_names(statement: &mut Statement) {
    let ControlFlow::Continue(()) = VisitMut::visit(statement, &mut SortKeys);
}

struct SortKeys;

impl VisitorMut for SortKeys {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let Some(select) = first_select(&mut query.body) else {
            return ControlFlow::Continue(());
        };
        let mut keys = Vec::new();
        if let Some(OrderBy { kind: OrderByKind::Expressions(sorts), .. }) = &mut query.order_by {
            keys.extend(sorts.iter_mut().map(|it| &mut it.expr));
        }
        if let Some(Distinct::On(on)) = &mut select.distinct {
            keys.extend(on);
        }
        for key in keys {
            unbracket(key);
            if let Expr::Identifier(name) = key
                && let Some(meant) = meant_by(&name.value, &select.projection)
            {
                *key = meant;
            }
        }
        ControlFlow::Continue(())
    }
}

fn first_select(body: &mut SetExpr) -> Option<&mut Select> {
    match body {
        SetExpr::Select(select) => Some(select),
        SetExpr::Query(query) => first_select(&mut query.body),
        SetExpr::SetOperation { left, .. } => first_select(left),
        _ => None,
    }
}

/// The item of this name, if that is an expression with no alias. PostgreSQL refuses a name that
/// different items have, so that is left to mean an alias or a column, as in SQLite.
fn meant_by(name: &str, items: &[SelectItem]) -> Option<Expr> {
    let is_named = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) => name_of(expr).is_some_and(|it| it == name),
        SelectItem::ExprWithAlias { alias, .. } => alias.value == name,
        _ => false,
    };
    let place = items.iter().position(is_named)?;
    let first = &items[place];
    if items.iter().any(|it| (is_named(it) && it != first) || repeats(it, first)) {
        return None;
    }
    let is_single = |it: &SelectItem| {
        matches!(it, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. })
    };
    match first {
        SelectItem::UnnamedExpr(Expr::Identifier(_) | Expr::CompoundIdentifier(_)) => None,
        // After a star, its place isn't known.
        SelectItem::UnnamedExpr(expr) if !items[..place].iter().all(is_single) => {
            Some(expr.clone())
        }
        SelectItem::UnnamedExpr(_) => {
            Some(Expr::value(Value::Number((place + 1).to_string(), false)))
        }
        _ => None,
    }
}

/// Whether `star` is one that gives the column after which `item` is named.
fn repeats(star: &SelectItem, item: &SelectItem) -> bool {
    let SelectItem::UnnamedExpr(expr) = item else { return false };
    match (star, namesake(expr)) {
        (SelectItem::Wildcard(_), Expr::Identifier(_) | Expr::CompoundIdentifier(_)) => true,
        (SelectItem::QualifiedWildcard(table, _), Expr::CompoundIdentifier(parts)) => {
            parts.iter().rev().nth(1).is_some_and(|it| table.to_string() == format!("{it}.*"))
        }
        _ => false,
    }
}

fn namesake(expr: &Expr) -> &Expr {
    match expr {
        Expr::Nested(inner)
        | Expr::Cast { expr: inner, .. }
        | Expr::Case { else_result: Some(inner), .. } => namesake(inner),
        other => other,
    }
}
