//! Rewrites the catalog queries of drivers and tools that DataFusion can't plan as they come. Most
//! ask about things that the lake's tables don't have: keys, indexes, defaults and comments.

use super::amended::ADDED;
use super::{arrays, sources};
use crate::dialect::{label_at, selects};
use crate::sql;
use crate::sql::name_of;
use crate::walk;
use datafusion::sql::sqlparser::ast::*;
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion_pg_catalog::sql::rules::*;
use std::ops::ControlFlow;

/// Words that only a question about keys or indexes has.
const ABOUT_KEYS: [&str; 5] = [
    "_pg_expandarray",
    "pkcolumn_name",
    "unnest(pg_catalog.pg_index.",
    "unnest(con.conkey)",
    "generate_subscripts(conkey",
];
const DETAIL_FUNCTIONS: [&str; 4] =
    ["obj_description", "col_description", "shobj_description", "pg_size_pretty"];
/// No column of the lake's has a row in these.
const DETAIL_TABLES: [&str; 3] = ["pg_attrdef", "pg_sequence", "pg_collation"];
/// The library has a function's name in these, where PostgreSQL has its OID and shows its name.
const FUNCTION_COLUMNS: [&str; 4] = ["typinput", "typoutput", "typreceive", "typsend"];

/// asyncpg walks the types that a type is made of. Those that it must ask about here are all arrays
/// of types that it knows.
const ARRAY_TYPES: &str = "SELECT oid, 'pg_catalog' AS ns, typname AS name, typtype AS kind, \
    NULL AS basetype, typelem AS elemtype, typdelim AS elemdelim, NULL AS range_subtype, \
    NULL AS attrtypoids, NULL AS attrnames, 0 AS depth, NULL AS basetype_name, \
    format_type(typelem, NULL) AS elemtype_name, NULL AS range_subtype_name \
    FROM pg_catalog.pg_type WHERE array_has(CAST($1 AS BIGINT[]), CAST(oid AS BIGINT))";

pub fn plannable(statement: Statement) -> Statement {
    let mut ast = in_other_words(&statement).unwrap_or(statement);
    sources::skip_empty_tables(&mut ast);
    sources::select_from_functions(&mut ast);
    name_columns(&mut ast);
    let _: ControlFlow<()> = walk::visit_expressions_mut(&mut ast, |expr| {
        no_details(expr);
        escape_with_backslash(expr);
        name_type(expr);
        plain_cast(expr);
        compare_function(expr);
        name_user(expr);
        spell_out_call(expr);
        join_as_text(expr);
        arrays::clamp_subscripts(expr);
        arrays::spell_out_literal(expr);
        arrays::among_rows(expr);
        ControlFlow::Continue(())
    });
    let _: ControlFlow<()> = walk::visit_relations_mut(&mut ast, |name| {
        if name.0.len() == 1 && ADDED.iter().any(|it| it.0 == last_name(name)) {
            name.0.insert(0, ObjectNamePart::Identifier("pg_catalog".into()));
        }
        ControlFlow::Continue(())
    });
    let rules: [&dyn SqlStatementRewriteRule; 10] = [
        &AliasDuplicatedProjectionRewrite,
        &ResolveUnqualifiedIdentifier,
        &RewriteArrayAnyAllOperation,
        &PrependUnqualifiedPgTableName,
        &StripCallableQualifier,
        &FixArrayLiteral,
        &CurrentUserVariableToSessionUserFunctionCall,
        &StripCollate,
        &RewritePgCatalogOperator,
        &RewriteRegCastToSubquery::new(),
    ];
    rules.into_iter().fold(ast, |ast, rule| rule.rewrite(ast))
}

pub fn expression(sql: &str) -> Option<Expr> {
    Parser::new(&GenericDialect).try_with_sql(sql).and_then(|mut it| it.parse_expr()).ok()
}

pub fn last_name(name: &ObjectName) -> String {
    name.0.last().and_then(|it| Some(it.as_ident()?.value.to_ascii_lowercase())).unwrap_or_default()
}

pub fn type_name(of: &DataType) -> String {
    of.to_string().to_ascii_lowercase().trim_start_matches("pg_catalog.").into()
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
    let columns: Option<Vec<_>> =
        selects(&mut query.body.clone()).first()?.projection.iter().map(column).collect();
    Some(
        sql::Statement::parse_one(&format!("SELECT {} WHERE false", columns?.join(", "))).ok()?.ast,
    )
}

/// Gives the result's columns PostgreSQL's names, which DataFusion needs to be distinct.
fn name_columns(statement: &mut Statement) {
    let Statement::Query(query) = statement else { return };
    for select in selects(&mut query.body) {
        let mut taken = Vec::new();
        for (place, item) in select.projection.iter_mut().enumerate() {
            let SelectItem::UnnamedExpr(expr) = item else { continue };
            let name = name_of(expr).map_or("?column?".into(), |it| it.to_ascii_lowercase());
            let is_column = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
            if !is_column || taken.contains(&name) || name == "current_schema" {
                let alias = Ident::with_quote('"', label_at(&name, place));
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
            } else {
                taken.push(name);
            }
        }
    }
}

/// Comments, sizes, storage options, and a column's default, sequence or collation are NULL.
fn no_details(expr: &mut Expr) {
    let name = match &*expr {
        Expr::Subquery(_) => detail_of_column(expr),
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
    let is_of_column = select.selection.as_ref()?.to_string().contains(".att");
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

/// A table's name is looked up as queries find it, and a letter needs no cast to be one.
fn plain_cast(expr: &mut Expr) {
    let Expr::Cast { expr: inner, data_type, .. } = expr else { return };
    let Expr::Value(ValueWithSpan { value, .. }) = &**inner else { return };
    *expr = match (&*type_name(data_type), value) {
        ("char" | "\"char\"", Value::SingleQuotedString(it)) if it.len() == 1 => (**inner).clone(),
        ("regclass", Value::SingleQuotedString(it)) if it.parse::<u32>().is_ok() => return,
        ("regclass", Value::SingleQuotedString(_) | Value::Placeholder(_)) => {
            call("to_regclass", [(**inner).clone()])
        }
        _ => return,
    };
}

/// Compared with anything but text, one of the [`FUNCTION_COLUMNS`] stands for an OID.
fn compare_function(expr: &mut Expr) {
    let Expr::BinaryOp { left, op: BinaryOperator::Eq | BinaryOperator::NotEq, right } = expr
    else {
        return;
    };
    let is_text =
        |it: &Expr| matches!(it, Expr::Value(it) if it.value.clone().into_string().is_some());
    if is_text(left) || is_text(right) {
        return;
    }
    for side in [left, right] {
        let is_column = matches!(**side, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        if is_column && name_of(side).is_some_and(|it| FUNCTION_COLUMNS.contains(&&*it)) {
            **side = call("pg_function_oid", [(**side).clone()]);
        }
    }
}

/// The library knows `user` only by its longer name.
fn name_user(expr: &mut Expr) {
    if let Expr::Function(Function { name, args: FunctionArguments::None, .. }) = expr
        && last_name(name) == "user"
    {
        *name = Ident::new("current_user").into();
    }
}

/// A client may read, and do nothing else. `format` becomes `concat`.
fn spell_out_call(expr: &mut Expr) {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else {
        return;
    };
    let mut arguments = list.args.iter().filter_map(|it| match it {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) => Some(it.clone()),
        _ => None,
    });
    let spelled = match &*last_name(name) {
        "format" => formatted(arguments),
        name if name.starts_with("has_") && name.ends_with("_privilege") => {
            let reading = Value::SingleQuotedString("(select|usage|connect) *(,|$)".into());
            let (op, right) = (BinaryOperator::PGRegexIMatch, Expr::value(reading).into());
            arguments.next_back().map(|it| Expr::BinaryOp { left: it.into(), op, right })
        }
        _ => None,
    };
    if let Some(spelled) = spelled {
        *expr = spelled;
    }
}

/// DataFusion gives `string_agg` the type that stands for JSON, which can't be sorted.
fn join_as_text(expr: &mut Expr) {
    if matches!(expr, Expr::Function(call) if last_name(&call.name) == "string_agg") {
        *expr = Expr::Cast {
            kind: CastKind::Cast,
            expr: expr.clone().into(),
            data_type: DataType::Text,
            array: false,
            format: None,
        };
    }
}

/// `None` unless the first argument is a literal with only `%s` and `%I` in it.
fn formatted(mut arguments: impl Iterator<Item = Expr>) -> Option<Expr> {
    let Expr::Value(template) = arguments.next()? else { return None };
    let template = template.into_string()?;
    let text = |it: &str| Expr::value(Value::SingleQuotedString(it.into()));
    let mut pieces = template.split('%');
    let mut parts = vec![text(pieces.next()?)];
    for piece in pieces {
        let (letter, rest) = piece.split_at_checked(1)?;
        parts.push(match letter {
            "s" => arguments.next()?,
            "I" => call("quote_ident", [arguments.next()?]),
            _ => return None,
        });
        parts.push(text(rest));
    }
    Some(call("concat", parts))
}

pub fn call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let mut call = expression(&format!("{name}()")).expect("it is an expression");
    if let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = &mut call {
        list.args = arguments.into_iter().map(|it| FunctionArg::Unnamed(it.into())).collect();
    }
    call
}
