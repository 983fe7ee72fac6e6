//! Writes out a select's `*`, and the bare names of the columns that its joins share.

use super::joins::{Shown, plain_name};
use crate::dialect::syntax::{call, first_argument, label_at, name_of, tables_of};
use crate::walk;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::Expr as Planned;
use datafusion::sql::sqlparser::ast::*;
use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

/// In a subquery, the operation that takes a bare name, the shared column of that name, and the
/// names of the tables that are nearer than that column's.
pub const NEAREST: &str = "NEAREST COLUMN";

pub fn nearest(arguments: &[Planned], schema: &DFSchema) -> Planned {
    let is_nearer = match &arguments[0] {
        Planned::Column(column) => schema.has_column_with_unqualified_name(&column.name),
        Planned::OuterReferenceColumn(_, column) => column.relation.as_ref().is_some_and(|table| {
            let mut names = arguments[2..].iter().filter_map(|it| it.as_literal()?.try_as_str()?);
            names.any(|name| name == table.table())
        }),
        _ => true,
    };
    arguments[usize::from(!is_nearer)].clone()
}

pub fn write_out(
    select: &mut Select,
    order_by: Option<&mut OrderBy>,
    columns: &[Shown],
) -> Result<()> {
    let mut items = Vec::new();
    for mut item in select.projection.drain(..) {
        if let SelectItem::UnnamedExpr(expr) = &item
            && let Some(name) = bare_name(expr)
            && let Some(column) = shared(columns, name)
        {
            items.push(column.item());
            continue;
        }
        qualify(&mut item, columns);
        match item {
            SelectItem::Wildcard(options) => items.extend(star(options, columns)?),
            item => items.push(item),
        }
    }
    // Alone, a key's name means a result's column first.
    let sort_by = |key: &mut Expr| {
        let is_named = |item: &&SelectItem| matches!(&*key, Expr::Identifier(name) if name_of(item).is_some_and(|it| it.value == name.value));
        match items.iter().find(is_named) {
            Some(SelectItem::UnnamedExpr(column)) => *key = column.clone(),
            Some(_) => {}
            None => qualify(key, columns),
        }
    };
    sort_keys(order_by, select.distinct.as_mut()).for_each(sort_by);
    select.projection = items;
    qualify(&mut select.selection, columns);
    qualify(&mut select.group_by, columns);
    qualify(&mut select.having, columns);
    qualify(&mut select.named_window, columns);
    qualify(&mut select.qualify, columns);
    Ok(())
}

/// A select around this one may have put it in a [`NEAREST`].
fn bare_name(expr: &Expr) -> Option<&Ident> {
    match expr {
        Expr::Identifier(name) => Some(name),
        other => bare_name(first_argument(other, NEAREST)?),
    }
}

fn sort_keys<'a>(
    order_by: Option<&'a mut OrderBy>,
    distinct: Option<&'a mut Distinct>,
) -> impl Iterator<Item = &'a mut Expr> {
    let mut keys = Vec::new();
    if let Some(OrderBy { kind: OrderByKind::Expressions(all), .. }) = order_by {
        keys.extend(all.iter_mut().map(|it| &mut it.expr));
    }
    if let Some(Distinct::On(all)) = distinct {
        keys.extend(all);
    }
    keys.into_iter()
}

fn star(options: WildcardAdditionalOptions, columns: &[Shown]) -> Result<Vec<SelectItem>> {
    let mut left_out = match &options.opt_exclude {
        Some(ExcludeSelectItem::Single(name)) => vec![plain_name(name)?],
        Some(ExcludeSelectItem::Multiple(all)) => {
            all.iter().map(plain_name).collect::<Result<_>>()?
        }
        None => Vec::new(),
    };
    if let Some(ExceptSelectItem { first_element, additional_elements }) = options.opt_except {
        left_out.extend([first_element].into_iter().chain(additional_elements).map(|it| it.value));
    }
    if let Some(name) = left_out.iter().find(|name| columns.iter().all(|it| it.name != **name)) {
        return plan_err!("* has no column {name} to leave out");
    }
    let replaced = options.opt_replace.map_or(Vec::new(), |it| it.items);
    let item = |column: &Shown| match replaced.iter().find(|it| it.column_name.value == column.name)
    {
        Some(by) => {
            SelectItem::ExprWithAlias { expr: by.expr.clone(), alias: by.column_name.clone() }
        }
        None => column.item(),
    };
    let mut items =
        Vec::from_iter(columns.iter().filter(|it| !left_out.contains(&it.name)).map(item));
    // DataFusion takes no alias that is also another column's name.
    for (place, item) in items.iter_mut().enumerate() {
        if let SelectItem::ExprWithAlias { alias, .. } = item
            && columns.iter().filter(|it| it.name == alias.value).count() > 1
        {
            *alias = Ident::with_quote('"', label_at(&alias.value, place));
        }
    }
    Ok(items)
}

fn shared<'a>(columns: &'a [Shown], name: &Ident) -> Option<&'a Shown> {
    let mut named = columns.iter().filter(|it| it.name == name.value);
    named.next().filter(|it| it.is_shared && named.next().is_none())
}

pub fn qualify(node: &mut impl VisitMut, columns: &[Shown]) {
    let mut names = BareNames { columns, nearer: Vec::new(), keys: HashSet::new() };
    let ControlFlow::Continue(()) = walk::visit_mut(node, &mut names);
}

struct BareNames<'a> {
    columns: &'a [Shown],
    /// The tables of each subquery and select that is being visited.
    nearer: Vec<Vec<(String, Ident)>>,
    /// The sort keys of subqueries, where a bare name may be that of a result's column.
    keys: HashSet<*const Expr>,
}

impl BareNames<'_> {
    fn keep<'a>(&mut self, keys: impl Iterator<Item = &'a mut Expr>) {
        self.keys.extend(keys.map(|it| std::ptr::from_ref(&*it)));
    }
}

impl VisitorMut for BareNames<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.keep(sort_keys(query.order_by.as_mut(), None));
        let tables = query.body.as_select().map(tables_of).unwrap_or_default();
        self.nearer.push(tables);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        self.keep(sort_keys(None, select.distinct.as_mut()));
        self.nearer.push(tables_of(select));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Infallible> {
        self.nearer.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.nearer.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::Identifier(name) = &*expr
            && let Some(column) = shared(self.columns, name)
            && !self.keys.contains(&std::ptr::from_ref(&*expr))
        {
            *expr = if self.nearer.is_empty() {
                column.expr(false)
            } else {
                let tables =
                    self.nearer.iter().flatten().map(|it| Value::SingleQuotedString(it.0.clone()));
                let both = [expr.clone(), column.expr(true)];
                call(NEAREST, both.into_iter().chain(tables.map(Expr::value)))
            };
        }
        ControlFlow::Continue(())
    }
}
