//! The SQL that a query of the catalogs may have.
//!
//! DataFusion runs such a query with its own operators, functions and casts, not with the dialect's.
//! So it gets only those that give PostgreSQL's answers for names, flags and whole numbers.

use super::tools::{last_name, type_name};
use crate::walk;
use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;
use tidewater_model::{Code, Result};

/// Besides those whose names start with `pg_`.
const CATALOG_FUNCTIONS: &str = "version set_config to_regtype to_regclass current_setting \
    current_database current_catalog current_schema current_schemas current_user session_user \
    format_type quote_ident parse_ident obj_description col_description shobj_description \
    has_table_privilege has_schema_privilege has_database_privilege has_any_column_privilege";
const CATALOG_TYPES: &str = "oid regclass regtype regproc regnamespace";
const FUNCTIONS: &str = "coalesce nullif lower upper length replace split_part starts_with concat \
    string_to_array array_to_string array_contains array_has array_upper array_lower array_length unnest \
    generate_series count min max sum bool_and bool_or string_agg array_agg row_number \
    with_backslashes at_least_zero";
const TYPES: &str = "text varchar name bool boolean smallint int integer bigint int2 int4 int8";

fn is_in(list: &str, name: &str) -> bool {
    list.split(' ').any(|it| it == name)
}

/// Whether only the catalogs have a table, a function or a type of this name.
pub fn is_catalogs(name: &str) -> bool {
    name.starts_with("pg_") || is_in(CATALOG_FUNCTIONS, name) || is_in(CATALOG_TYPES, name)
}

pub fn check(statement: &Statement) -> Result<()> {
    let ControlFlow::Break(what) = walk::visit(statement, &mut AllowList) else { return Ok(()) };
    Err(Code::BadRequest.error(format!(
        "{what:.100} can't be used in a query of the catalogs: ask for it in a query of its own"
    )))
}

struct AllowList;

impl Visitor for AllowList {
    type Break = String;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<String> {
        refuse(miscounted(&query.body))
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<String> {
        refuse(match table {
            TableFactor::Table { sample: Some(_), .. } => Some("TABLESAMPLE".into()),
            TableFactor::Table { name, args: Some(_), .. } => unlisted_function(name),
            _ => None,
        })
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        refuse(unlisted(expr))
    }
}

fn refuse(what: Option<String>) -> ControlFlow<String> {
    what.map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

fn miscounted(body: &SetExpr) -> Option<String> {
    let SetExpr::SetOperation { op, set_quantifier, left, right } = body else { return None };
    let is_miscounted = *op != SetOperator::Union && *set_quantifier == SetQuantifier::All;
    (is_miscounted.then(|| format!("{op} ALL"))).or(miscounted(left)).or(miscounted(right))
}

fn unlisted_function(name: &ObjectName) -> Option<String> {
    let name = last_name(name);
    (!is_catalogs(&name) && !is_in(FUNCTIONS, &name)).then(|| format!("{name}()"))
}

fn unlisted(expr: &Expr) -> Option<String> {
    use BinaryOperator::*;
    let is_listed = match expr {
        Expr::Function(call) if call.over.is_some() => {
            let is_spelled_out =
                |it: &_| matches!(it, WindowType::WindowSpec(it) if it.window_name.is_none());
            last_name(&call.name) == "row_number" && call.over.iter().all(is_spelled_out)
        }
        Expr::Function(call) => return unlisted_function(&call.name),
        Expr::Cast { data_type, .. } => {
            let name = type_name(data_type);
            let item = name.trim_end_matches("[]");
            let is_listed = is_in(TYPES, item) || is_in(CATALOG_TYPES, item);
            return (!is_listed).then(|| format!("the type {name}"));
        }
        Expr::BinaryOp { op, .. } => {
            let is_listed = matches!(op, And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq)
                || matches!(
                    op,
                    Plus | Minus | Multiply | Divide | Modulo | BitwiseAnd | StringConcat
                )
                || matches!(op, PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch);
            return (!is_listed).then(|| format!("the operator {op}"));
        }
        Expr::UnaryOp { op, .. } => matches!(op, UnaryOperator::Not | UnaryOperator::Minus),
        Expr::Value(literal) => match &literal.value {
            Value::Number(digits, _) => digits.parse::<i64>().is_ok(),
            Value::SingleQuotedString(_) | Value::EscapedStringLiteral(_) => true,
            other => matches!(other, Value::Boolean(_) | Value::Null | Value::Placeholder(_)),
        },
        // The parser lets the right side run on, past an `AND`.
        Expr::IsDistinctFrom(_, right) | Expr::IsNotDistinctFrom(_, right) => {
            !matches!(**right, Expr::BinaryOp { .. })
        }
        Expr::Identifier(_)
        | Expr::CompoundIdentifier(_)
        | Expr::CompoundFieldAccess { .. }
        | Expr::Nested(_)
        | Expr::IsNull(_)
        | Expr::IsNotNull(_)
        | Expr::IsTrue(_)
        | Expr::IsNotTrue(_)
        | Expr::IsFalse(_)
        | Expr::IsNotFalse(_)
        | Expr::InList { .. }
        | Expr::InSubquery { .. }
        | Expr::Between { .. }
        | Expr::Like { .. }
        | Expr::ILike { .. }
        | Expr::Case { .. }
        | Expr::Exists { .. }
        | Expr::Subquery(_)
        | Expr::Substring { .. }
        | Expr::Trim { .. }
        | Expr::Array(_) => true,
        _ => false,
    };
    (!is_listed).then(|| expr.to_string())
}
