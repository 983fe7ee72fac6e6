//! Lets `ORDER BY` and `DISTINCT ON` mean a result column by the name that PostgreSQL gives it, as
//! `cost` in `SELECT cost::int … ORDER BY cost`.

use super::name_of;
use crate::dialect::{column_or_item, unbracket, unbracket_sorted};
use crate::walk;
use datafusion::sql::sqlparser::ast::*;
use std::convert::Infallible;
use std::ops::ControlFlow;

pub fn sort_by_result_names(statement: &mut Statement) {
    let ControlFlow::Continue(()) = walk::visit_mut(statement, &mut SortKeys);
}

struct SortKeys;

impl VisitorMut for SortKeys {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        unbracket_sorted(query);
        let sorts_see_tables = query.body.as_select().is_some();
        let Some(select) = first_select(&mut query.body) else {
            return ControlFlow::Continue(());
        };
        let mut keys = Vec::new();
        if let Some(OrderBy { kind: OrderByKind::Expressions(sorts), .. }) = &mut query.order_by {
            keys.extend(sorts.iter_mut().map(|it| (&mut it.expr, sorts_see_tables)));
        }
        if let Some(Distinct::On(on)) = &mut select.distinct {
            keys.extend(on.iter_mut().map(|it| (it, true)));
        }
        for (key, sees_tables) in keys {
            unbracket(key);
            if let Expr::Identifier(name) = key
                && let Some(meant) = meant_by(name, &select.projection, sees_tables)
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
fn meant_by(name: &Ident, items: &[SelectItem], sees_tables: bool) -> Option<Expr> {
    let is_named = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) => name_of(expr).is_some_and(|it| it == name.value),
        SelectItem::ExprWithAlias { alias, .. } => alias.value == name.value,
        _ => false,
    };
    let place = items.iter().position(is_named)?;
    let SelectItem::UnnamedExpr(expr) = &items[place] else { return None };
    if matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
        || items.iter().any(|it| is_named(it) && *it != items[place])
    {
        return None;
    }
    let starred = Vec::from_iter(items.iter().filter_map(|it| column_of(it, name, sees_tables)));
    Some(match starred.is_empty() {
        true => Expr::value(Value::Number((place + 1).to_string(), false)),
        false => column_or_item(starred, place),
    })
}

/// If an item is a star, the column of this name that it may give.
fn column_of(item: &SelectItem, name: &Ident, sees_tables: bool) -> Option<Expr> {
    let (table, options) = match item {
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), it) => {
            (Some(table), it)
        }
        SelectItem::Wildcard(it) => (None, it),
        _ => return None,
    };
    if leaves_out(options, &name.value) {
        return None;
    }
    let mut replaced = options.opt_replace.iter().flat_map(|it| &it.items);
    let is_replaced = replaced.any(|it| it.column_name.value == name.value);
    Some(match table.filter(|_| sees_tables && !is_replaced) {
        Some(table) => {
            let table = table.0.iter().filter_map(ObjectNamePart::as_ident);
            Expr::CompoundIdentifier(table.chain([name]).cloned().collect())
        }
        None => Expr::Identifier(name.clone()),
    })
}

fn leaves_out(options: &WildcardAdditionalOptions, name: &str) -> bool {
    let excluded = match &options.opt_exclude {
        Some(ExcludeSelectItem::Single(only)) => std::slice::from_ref(only),
        Some(ExcludeSelectItem::Multiple(all)) => all,
        None => &[],
    };
    let excluded = excluded.iter().filter_map(|it| it.0.last()?.as_ident());
    let excepted = options.opt_except.iter();
    let excepted =
        excepted.flat_map(|it| [&it.first_element].into_iter().chain(&it.additional_elements));
    excluded.chain(excepted).any(|it| it.value == name)
}
