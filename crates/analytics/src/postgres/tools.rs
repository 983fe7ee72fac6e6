//! Rewrites the catalog queries of drivers and tools that DataFusion can't plan as they come. Most
//! ask about things that the lake's tables don't have: keys, indexes, defaults and comments.

use crate::sql;
use datafusion::sql::sqlparser::ast::*;
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use std::ops::ControlFlow;

/// Words that only a question about keys or indexes has.
const ABOUT_KEYS: [&str; 3] = ["_pg_expandarray", "pkcolumn_name", "unnest(pg_catalog.pg_index."];
const DETAIL_FUNCTIONS: [&str; 4] =
    ["obj_description", "col_description", "shobj_description", "pg_size_pretty"];
/// No column of the lake's has a row in these.
const DETAIL_TABLES: [&str; 3] = ["pg_attrdef", "pg_sequence", "pg_collation"];

/// asyncpg walks the types that a type is made of. Those that it must ask about here are all arrays
/// of types that it knows.
const ARRAY_TYPES: &str = "SELECT oid, 'pg_catalog' AS ns, typname AS name, typtype AS kind, \
    NULL AS basetype, typelem AS elemtype, typdelim AS elemdelim, NULL AS range_subtype, \
    NULL AS attrtypoids, NULL AS attrnames, 0 AS depth, NULL AS basetype_name, \
    format_type(typelem, NULL) AS elemtype_name, NULL AS range_subtype_name \
    FROM pg_catalog.pg_type WHERE array_has(CAST($1 AS BIGINT[]), CAST(oid AS BIGINT))";

pub fn plannable(statement: Statement) -> Statement {
    let mut ast = in_other_words(&statement).unwrap_or(statement);
    no_options(&mut ast);
    let _: ControlFlow<()> = visit_expressions_mut(&mut ast, |expr| {
        no_details(expr);
        escape_with_backslash(expr);
        name_type(expr);
        ControlFlow::Continue(())
    });
    ast
}

fn expression(sql: &str) -> Option<Expr> {
    Parser::new(&GenericDialect).try_with_sql(sql).and_then(|mut it| it.parse_expr()).ok()
}

fn last_name(name: &ObjectName) -> String {
    name.0.last().map(|it| it.to_string().to_ascii_lowercase()).unwrap_or_default()
}

/// Replaces a whole query. A question about keys or indexes becomes one with the same columns and no rows.
fn in_other_words(statement: &Statement) -> Option<Statement> {
    let Statement::Query(query) = statement else { return None };
    let text = query.to_string().to_ascii_lowercase();
    if text.ends_with("pg_settings where name = 'max_index_keys'") {
        return Some(sql::Statement::parse_one("SELECT '32' AS setting").ok()?.ast);
    }
    if text.starts_with("with recursive typeinfo_tree") {
        return Some(sql::Statement::parse_one(ARRAY_TYPES).ok()?.ast);
    }
    if !ABOUT_KEYS.iter().any(|word| text.contains(word)) {
        return None;
    }
    let column = |item: &SelectItem| {
        let name = match item {
            SelectItem::ExprWithAlias { alias, .. } => alias,
            SelectItem::UnnamedExpr(Expr::Identifier(name)) => name,
            SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => parts.last()?,
            _ => return None,
        };
        Some(format!("NULL AS {name}"))
    };
    let columns: Option<Vec<_>> = query.body.as_select()?.projection.iter().map(column).collect();
    Some(
        sql::Statement::parse_one(&format!("SELECT {} WHERE false", columns?.join(", "))).ok()?.ast,
    )
}

/// The library's `pg_class` has no `reloptions`.
fn no_options(statement: &mut Statement) {
    let Statement::Query(query) = statement else { return };
    let SetExpr::Select(select) = &mut *query.body else { return };
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) = item
            && let Some(alias) = parts.last().filter(|it| it.value == "reloptions").cloned()
        {
            *item = SelectItem::ExprWithAlias { expr: Expr::value(Value::Null), alias };
        }
    }
}

/// Comments, sizes, storage options, and a column's default, sequence or collation are NULL.
fn no_details(expr: &mut Expr) {
    let name = match &*expr {
        Expr::Function(call) => Some(last_name(&call.name)).filter(|name| {
            DETAIL_FUNCTIONS.contains(&&**name)
                || (name == "array_to_string" && call.args.to_string().contains("reloptions"))
        }),
        Expr::Case { conditions, else_result, .. } => match &conditions[..] {
            [only] if else_result.as_ref().is_none_or(|it| it.to_string() == "NULL") => {
                detail_of_column(&only.result)
            }
            _ => None,
        },
        _ => None,
    };
    // Two plain NULLs in a select list would have one name.
    if let Some(null) = name.and_then(|name| expression(&format!("nullif('{name}', '{name}')"))) {
        *expr = null;
    }
}

/// The table in which a subquery looks up a detail of a row of `pg_attribute`.
fn detail_of_column(expr: &Expr) -> Option<String> {
    let Expr::Subquery(query) = expr else { return None };
    let select = query.body.as_select()?;
    let TableFactor::Table { name, .. } = &select.from.first()?.relation else { return None };
    let is_of_column = select.selection.as_ref()?.to_string().contains("pg_attribute.");
    Some(last_name(name)).filter(|name| is_of_column && DETAIL_TABLES.contains(&&**name))
}

/// DataFusion's `LIKE` takes no other escape.
fn escape_with_backslash(expr: &mut Expr) {
    if let Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. } = expr
        && let Some(escape) = escape_char.take()
    {
        **pattern = call("with_backslashes", [(**pattern).clone(), Expr::Value(escape)]);
    }
}

/// To the library a `regtype` is a number, and so is its text.
fn name_type(expr: &mut Expr) {
    if let Expr::Cast { expr: inner, data_type: DataType::Text, .. } = expr
        && let Expr::Cast { data_type: DataType::Custom(name, _), .. } = &**inner
        && last_name(name) == "regtype"
    {
        *expr = call("format_type", [(**inner).clone(), Expr::value(Value::Null)]);
    }
}

fn call(name: &str, arguments: [Expr; 2]) -> Expr {
    let mut call = expression(&format!("{name}()")).expect("it is an expression");
    if let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = &mut call {
        list.args = arguments.map(|it| FunctionArg::Unnamed(it.into())).into();
    }
    call
}
