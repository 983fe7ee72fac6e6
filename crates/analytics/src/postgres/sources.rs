//! What stands in the `FROM` of a query of the catalogs, where DataFusion differs from PostgreSQL.

use super::tools::{call, last_name};
use crate::dialect::{derived, each_own_expr, label_at, selects, table_alias};
use crate::sql::{self, name_of};
use crate::walk;
use datafusion::sql::sqlparser::ast::*;
use std::convert::Infallible;
use std::ops::ControlFlow;

/// The lake has no policies, extended statistics or publications.
const EMPTY_TABLES: [&str; 3] = ["pg_policy", "pg_statistic_ext", "pg_publication"];
const AGGREGATES: [&str; 8] =
    ["count", "min", "max", "sum", "bool_and", "bool_or", "string_agg", "array_agg"];
/// The functions of one value that tools put in a `FROM`.
const PLAIN_FUNCTIONS: [&str; 3] = ["string_to_array", "parse_ident", "current_schemas"];

/// A function in a `FROM` is a table of one column, which is called as the table is.
pub fn select_from_functions(statement: &mut Statement) {
    struct Functions;

    impl VisitorMut for Functions {
        type Break = Infallible;

        fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
            if let Some(rows) = as_subquery(table) {
                *table = rows;
            }
            ControlFlow::Continue(())
        }
    }
    let ControlFlow::Continue(()) = walk::visit_mut(statement, &mut Functions);
}

fn as_subquery(table: &mut TableFactor) -> Option<TableFactor> {
    let TableFactor::Table { name, alias, args: Some(arguments), with_ordinality: false, .. } =
        table
    else {
        return None;
    };
    let function = last_name(name);
    if function != "generate_series" && !PLAIN_FUNCTIONS.contains(&&*function) {
        return None;
    }
    let alias = alias.get_or_insert_with(|| table_alias(&function));
    if alias.columns.is_empty() {
        alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
    }
    if function == "generate_series" {
        return None;
    }
    let arguments = arguments.args.iter().map(|it| match it {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) => Some(it.clone()),
        _ => None,
    });
    let value = call(&function, arguments.collect::<Option<Vec<_>>>()?);
    let mut row = select_of("SELECT NULL")?;
    row.projection = vec![SelectItem::UnnamedExpr(value)];
    Some(derived(SetExpr::Select(row.into()), Some(alias.clone())))
}

/// A select that needs a row of an empty catalog gives none, so what it would compute needn't be
/// planned. One with parameters is left, as its client will bind them.
pub fn skip_empty_tables(statement: &mut Statement) {
    let has_parameters = walk::visit_expressions(statement, |expr| match expr {
        Expr::Value(ValueWithSpan { value: Value::Placeholder(_), .. }) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    let (Statement::Query(query), ControlFlow::Continue(())) = (statement, has_parameters) else {
        return;
    };
    let has_arms = matches!(*query.body, SetExpr::SetOperation { .. });
    for select in selects(&mut query.body) {
        if let Some(empty) = without_rows(select) {
            *select = empty;
            query.order_by.take_if(|_| !has_arms);
        }
    }
}

fn without_rows(select: &mut Select) -> Option<Select> {
    let is_needed = |from: &TableWithJoins| {
        use JoinOperator::{CrossJoin, Inner, Join, Left, LeftOuter};
        let TableFactor::Table { name, args: None, .. } = &from.relation else { return false };
        EMPTY_TABLES.contains(&&*last_name(name))
            && from.joins.iter().all(|it| {
                matches!(
                    it.join_operator,
                    Join(_) | Inner(_) | Left(_) | LeftOuter(_) | CrossJoin(_)
                )
            })
    };
    let mut has_total = select.having.is_some();
    each_own_expr(select, |expr| {
        has_total |=
            matches!(expr, Expr::Function(it) if AGGREGATES.contains(&&*last_name(&it.name)));
    });
    if has_total || !select.from.iter().any(is_needed) {
        return None;
    }
    let mut empty = select_of("SELECT CAST(NULL AS TEXT) WHERE false")?;
    let SelectItem::UnnamedExpr(null) = empty.projection.remove(0) else { return None };
    for (place, item) in select.projection.iter().enumerate() {
        let name = match item {
            SelectItem::ExprWithAlias { alias, .. } => alias.value.clone(),
            SelectItem::UnnamedExpr(expr) => name_of(expr).unwrap_or_else(|| "?column?".into()),
            _ => return None,
        };
        let alias = Ident::with_quote('"', label_at(&name, place));
        empty.projection.push(SelectItem::ExprWithAlias { expr: null.clone(), alias });
    }
    Some(empty)
}

fn select_of(text: &str) -> Option<Select> {
    let Statement::Query(query) = sql::Statement::parse_one(text).ok()?.ast else { return None };
    query.body.as_select().cloned()
}
