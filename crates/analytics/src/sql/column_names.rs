//! The names that PostgreSQL gives to columns with no alias, by which a query can refer to them.

use crate::dialect::selects;
use crate::walk;
use datafusion::sql::sqlparser::ast::*;
use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

/// Lets a query refer to `count` in `FROM (SELECT count(*) …)` or in such a `WITH` query, as tools
/// that wrap a query do.
pub fn name_inner_columns(statement: &mut Statement) {
    let mut inner = InnerColumns::default();
    let ControlFlow::<Infallible>::Continue(()) = walk::visit_expressions(statement, |expr| {
        let is_column = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        inner.referred_to.extend(is_column.then(|| name_of(expr)).flatten());
        ControlFlow::Continue(())
    });
    let ControlFlow::Continue(()) = walk::visit_mut(statement, &mut inner);
}

#[derive(Default)]
struct InnerColumns {
    referred_to: HashSet<String>,
}

impl VisitorMut for InnerColumns {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let named = query.with.iter_mut().flat_map(|it| &mut it.cte_tables);
        named.for_each(|it| self.name(&mut it.query));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Derived { subquery, .. } = table {
            self.name(subquery);
        }
        ControlFlow::Continue(())
    }
}

impl InnerColumns {
    /// A name that another column has, or that a star may have, stays that column's.
    fn name(&self, query: &mut Query) {
        let Some(select) = selects(&mut query.body).into_iter().next() else { return };
        let name = |item: &SelectItem| match item {
            SelectItem::UnnamedExpr(expr) => Some(name_of(expr)),
            SelectItem::ExprWithAlias { alias, .. } => Some(Some(alias.value.clone())),
            _ => None,
        };
        let names = Vec::from_iter(select.projection.iter().map(name));
        for (item, own) in select.projection.iter_mut().zip(&names) {
            let (SelectItem::UnnamedExpr(expr), Some(Some(name))) = (&*item, own) else { continue };
            let is_free = match expr {
                Expr::Identifier(_) | Expr::CompoundIdentifier(_) => false,
                _ if names.iter().filter(|it| *it == own).count() > 1 => false,
                Expr::Function(_) => true,
                _ => !names.contains(&None),
            };
            if is_free && self.referred_to.contains(name) {
                let (expr, alias) = (expr.clone(), Ident::with_quote('"', name));
                *item = SelectItem::ExprWithAlias { expr, alias };
            }
        }
    }
}

pub fn name_of(expr: &Expr) -> Option<String> {
    Some(match expr {
        Expr::Identifier(name) => name.value.clone(),
        Expr::CompoundIdentifier(parts) => parts.last()?.value.clone(),
        Expr::Function(call) => call.name.0.last()?.as_ident()?.value.clone(),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => return name_of(inner),
        Expr::Case { else_result, .. } => {
            else_result.as_deref().and_then(name_of).unwrap_or_else(|| "case".into())
        }
        Expr::Exists { negated: false, .. } => "exists".into(),
        Expr::Extract { .. } => "extract".into(),
        Expr::Floor { .. } => "floor".into(),
        Expr::Ceil { .. } => "ceil".into(),
        Expr::Position { .. } => "position".into(),
        Expr::Substring { shorthand, .. } => if *shorthand { "substr" } else { "substring" }.into(),
        Expr::AtTimeZone { .. } => "timezone".into(),
        Expr::Array(_) => "array".into(),
        _ => return None,
    })
}
