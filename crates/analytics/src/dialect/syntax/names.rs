//! The names of a query's columns.
//!
//! An expression is labelled by its text, as in SQLite, and two columns may have one name.
//! DataFusion needs a name of its own for each, and confuses an alias with a table's column. So
//! names get their place added at the end, which [`label_shown`] takes off again.

use super::clauses::{all_of, derived, no_rows, query_of, table_alias};
use super::expressions::{call, function_call, number};
use crate::dialect::binder::{COLUMN_OR_ALIAS, COLUMN_OR_ITEM, OWN_COLUMN_OR_ALIAS};
use crate::walk;
use datafusion::common::Column;
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{self, LogicalPlan, Projection};
use datafusion::sql::sqlparser::ast::*;
use std::convert::Infallible;
use std::ops::ControlFlow;

const MARK: &str = " AT PLACE ";
/// The alias of the table that gives a query its names back.
pub const NAMED: &str = "NAMED";

pub fn label_at(name: &str, place: usize) -> String {
    format!("{}{MARK}{place}", label_shown(name))
}

pub fn label_shown(name: &str) -> &str {
    name.rsplit_once(MARK).map_or(name, |(label, _)| label)
}

/// The selects of one query, from the left.
pub fn selects(body: &mut SetExpr) -> Vec<&mut Select> {
    match body {
        SetExpr::Select(select) => vec![select],
        SetExpr::SetOperation { left, right, .. } => {
            let mut all = selects(left);
            all.extend(selects(right));
            all
        }
        _ => Vec::new(),
    }
}

/// Visits expressions, innermost first, but not those of subqueries.
pub fn each_own_expr(node: &mut impl VisitMut, visit: impl FnMut(&mut Expr)) {
    struct Own<F>(usize, F);

    impl<F: FnMut(&mut Expr)> VisitorMut for Own<F> {
        type Break = Infallible;

        fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
            self.0 += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
            self.0 -= 1;
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
            if self.0 == 0 {
                self.1(expr);
            }
            ControlFlow::Continue(())
        }
    }
    let ControlFlow::Continue(()) = walk::visit_mut(node, &mut Own(0, visit));
}

pub fn name_of(item: &SelectItem) -> Option<&Ident> {
    match item {
        SelectItem::ExprWithAlias { alias: name, .. }
        | SelectItem::UnnamedExpr(Expr::Identifier(name)) => Some(name),
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => parts.last(),
        _ => None,
    }
}

fn rename(item: &mut SelectItem, name: String) {
    if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item {
        *item =
            SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
    }
}

/// DataFusion would take the 1 of `DISTINCT ON (1)` or `ROLLUP (1)` for a constant.
fn resolve_place(key: &mut Expr, items: &[SelectItem]) {
    if let Expr::Value(ValueWithSpan { value: Value::Number(place, _), .. }) = key
        && let Some(SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) =
            place.parse().ok().and_then(|it: usize| items.get(it.checked_sub(1)?))
    {
        *key = Expr::Nested(expr.clone().into());
    }
}

/// In brackets, a sort key's name is still an alias first, and its number a place.
pub fn unbracket(key: &mut Expr) {
    let mut inner = &*key;
    while let Expr::Nested(next) = inner {
        inner = next;
    }
    if matches!(inner, Expr::Identifier(_) | Expr::Value(_)) {
        *key = inner.clone();
    }
}

/// A sort key that means the first of `columns` that exists, or else the item at `place`.
pub fn column_or_item(columns: Vec<Expr>, place: usize) -> Expr {
    function_call(COLUMN_OR_ITEM, columns.into_iter().chain([number(place)]))
}

/// Gives a [`column_or_item`] its item's label. Beside a star, a place is not that in the result.
fn name_item(key: &mut Expr, items: &[SelectItem]) {
    if let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = key
        && name.0.last().and_then(|it| it.as_ident()).is_some_and(|it| it.value == COLUMN_OR_ITEM)
        && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(last))) = list.args.last_mut()
        && let Ok(place) = last.to_string().parse::<usize>()
    {
        let label = match items.get(place) {
            Some(SelectItem::ExprWithAlias { alias, .. }) => alias.value.clone(),
            // A query in brackets is labelled later.
            Some(item) => label_at(&item.to_string(), place),
            None => return,
        };
        *last = Expr::Identifier(Ident::with_quote('"', label));
    }
}

/// The label in a [`column_or_item`] that has been lowered. It never means a column.
fn item_of(key: &mut Expr) -> Option<&mut Expr> {
    if let Expr::BinaryOp { left, op: BinaryOperator::Custom(called), .. } = key
        && called == COLUMN_OR_ITEM
        && let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = &mut **left
        && let FunctionArg::Unnamed(FunctionArgExpr::Expr(last)) = list.args.last_mut()?
    {
        return Some(last);
    }
    None
}

/// The items that name a query's columns.
pub fn first_items(body: &SetExpr) -> &[SelectItem] {
    match body {
        SetExpr::Select(select) => &select.projection,
        SetExpr::Query(query) => first_items(&query.body),
        SetExpr::SetOperation { left, .. } => first_items(left),
        _ => &[],
    }
}

/// Labels each expression while it still has its text, and tells repeated names apart.
pub fn label(query: &mut Query) {
    if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by {
        keys.iter_mut().for_each(|key| unbracket(&mut key.expr));
    }
    for select in selects(&mut query.body) {
        let items = &mut select.projection;
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            keys.iter_mut().for_each(|key| resolve_place(key, items));
        }
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            for key in keys {
                if let Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) = key {
                    sets.iter_mut().flatten().for_each(|key| resolve_place(key, items));
                }
            }
        }
        let has_star = items
            .iter()
            .any(|it| matches!(it, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..)));
        let mut taken = std::collections::HashSet::new();
        for (place, item) in items.iter_mut().enumerate() {
            let name = match (&*item, name_of(item)) {
                (_, Some(name)) => name.value.clone(),
                (SelectItem::UnnamedExpr(expr), None) => expr.to_string(),
                _ => continue,
            };
            if !taken.insert(name.clone())
                || (has_star && matches!(item, SelectItem::UnnamedExpr(_)))
            {
                rename(item, label_at(&name, place));
            } else if name_of(item).is_none() {
                rename(item, name);
            }
        }
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            keys.iter_mut().for_each(|key| name_item(key, items));
        }
    }
    if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by {
        keys.iter_mut().for_each(|key| name_item(&mut key.expr, first_items(&query.body)));
    }
    // After `DISTINCT`, DataFusion finds a key among the columns only by its name.
    if let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (&*query.body, &mut query.order_by)
        && select.distinct == Some(Distinct::Distinct)
    {
        for key in
            keys.iter_mut().filter(|it| !matches!(it.expr, Expr::Identifier(_) | Expr::Value(_)))
        {
            let alias = select.projection.iter().find_map(|item| match item {
                SelectItem::ExprWithAlias { expr, alias } if *expr == key.expr => Some(alias),
                _ => None,
            });
            alias.into_iter().for_each(|it| key.expr = Expr::Identifier(it.clone()));
        }
    }
}

/// What one item of `GROUP BY` groups by.
pub fn group_keys(item: &mut Expr) -> Vec<&mut Expr> {
    match item {
        Expr::Nested(key) => group_keys(key),
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
            sets.iter_mut().flatten().flat_map(group_keys).collect()
        }
        key => vec![key],
    }
}

/// Applies PostgreSQL's rules for a name that is an alias. Alone in `ORDER BY` or `DISTINCT ON` it
/// means the alias. Anywhere else it means a table's column, if there is one.
pub fn hide_aliases(query: &mut Query, is_outermost: bool) {
    let SetExpr::Select(select) = &mut *query.body else { return hide_in_arms(&mut query.body) };
    let mut keys: Vec<&mut Expr> = match &mut query.order_by {
        Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => {
            keys.iter_mut().map(|it| &mut it.expr).collect()
        }
        _ => Vec::new(),
    };
    let names = Vec::from_iter(select.projection.iter().filter_map(name_of).map(|it| &it.value));
    let is_output = |key: &Expr| match key {
        Expr::Identifier(name) => names.contains(&&name.value),
        other => matches!(other, Expr::Value(_)),
    };
    let aliases = Vec::from_iter(select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(&alias.value),
        _ => None,
    }));
    let mut may_be_confused =
        matches!(select.distinct, Some(Distinct::On(_))) || !keys.iter().all(|key| is_output(key));
    let mut note = |expr: &mut Expr| {
        may_be_confused |= matches!(expr, Expr::Identifier(name) if aliases.contains(&&name.value));
    };
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
        let computed = keys.iter_mut().filter(|it| !matches!(it, Expr::Identifier(_)));
        computed.for_each(|key| each_own_expr(key, &mut note));
    }
    each_own_expr(&mut select.having, &mut note);
    each_own_expr(&mut select.qualify, &mut note);
    if !is_outermost && (!may_be_confused || aliases.is_empty()) {
        return;
    }
    let mut hidden = Vec::new();
    for (place, item) in select.projection.iter_mut().enumerate() {
        if let SelectItem::ExprWithAlias { alias, .. } = item {
            let new = Ident::with_quote('"', label_at(&alias.value, place));
            hidden.push((alias.value.clone(), new.clone()));
            *alias = new;
        }
    }
    let alias_for = |expr: &Expr| match expr {
        Expr::Identifier(name) => {
            hidden.iter().find(|it| it.0 == name.value).map(|it| Expr::Identifier(it.1.clone()))
        }
        _ => None,
    };
    let either = |expr: &mut Expr| {
        if let Some(alias) = alias_for(expr) {
            *expr = call(COLUMN_OR_ALIAS, [expr.clone(), alias]);
        }
    };
    if let Some(Distinct::On(on)) = &mut select.distinct {
        keys.extend(on);
    }
    for key in keys {
        if let Some(item) = item_of(key)
            && let Some(alias) = alias_for(item)
        {
            *item = alias;
        }
        match alias_for(key) {
            Some(alias) => *key = alias,
            None => each_own_expr(key, either),
        }
    }
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
        for key in keys.iter_mut().flat_map(group_keys) {
            match alias_for(key) {
                Some(alias) => *key = call(OWN_COLUMN_OR_ALIAS, [key.clone(), alias]),
                None => each_own_expr(key, either),
            }
        }
    }
    each_own_expr(&mut select.having, either);
    each_own_expr(&mut select.qualify, either);
    // A query inside another needs its names back, which takes a query around it.
    if !is_outermost {
        let column = |name| TableAliasColumnDef { name, data_type: None };
        let pairs = hidden.into_iter().flat_map(|(name, new)| [new, Ident::with_quote('"', name)]);
        let alias = TableAlias { columns: pairs.map(column).collect(), ..table_alias(NAMED) };
        let inner = std::mem::replace(query, query_of(no_rows()));
        *query.body = all_of(derived(SetExpr::Query(inner.into()), Some(alias)));
    }
}

/// Each select of a set operation is as a query inside another.
fn hide_in_arms(body: &mut SetExpr) {
    let SetExpr::SetOperation { left, right, .. } = body else { return };
    for arm in [left, right] {
        let mut own = query_of(std::mem::replace(arm, no_rows()));
        hide_aliases(&mut own, false);
        *arm = own.body;
    }
}

/// Plans the table that [`hide_aliases`] makes. Its alias lists each hidden name, and then its own.
pub fn plan_named(
    subquery: Query,
    alias: TableAlias,
    context: &mut dyn RelationPlannerContext,
) -> datafusion::common::Result<RelationPlanning> {
    let plan = context.plan(derived(*subquery.body, None))?;
    let named = |column: Column| {
        let pair = alias.columns.chunks(2).find(|pair| pair[0].name.value == column.name);
        let column = logical_expr::Expr::Column(column);
        pair.map_or(column.clone(), |pair| column.alias(&pair[1].name.value))
    };
    let columns = plan.schema().columns().into_iter().map(named).collect();
    let plan = LogicalPlan::Projection(Projection::try_new(columns, plan.into())?);
    Ok(RelationPlanning::Planned(PlannedRelation::new(plan, Some(table_alias(NAMED))).into()))
}
