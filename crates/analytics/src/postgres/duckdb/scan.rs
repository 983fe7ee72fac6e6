//! DuckDB's scans read a table in the types that it was told, as it doesn't check again the conditions
//! that it sends.

use super::generations::{Generation, Generations, PAGES_A_TASK, Scanner};
use super::{binary, text, type_for};
use crate::Engine;
use crate::dialect::selects;
use crate::mixed::is_mixed;
use crate::postgres::listing::{Relation, path_of};
use crate::postgres::told::only_table;
use crate::sql::{AppAt, Statement};
use crate::tables::{ColumnTypes, Listed, Typing};
use crate::walk;
use datafusion::arrow::datatypes::{DataType as Arrow, Schema};
use datafusion::sql::sqlparser::ast::{self, *};
use std::collections::HashSet;
use std::ops::ControlFlow;
use tidewater_model::schema::Column;
use tidewater_model::{Code, Result};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::quote;

/// Where the last task of a scan ends.
const LAST_PAGE: u64 = u32::MAX as u64;

#[derive(Clone, Copy, PartialEq)]
pub enum Protocol {
    Binary,
    Text,
}

/// Whether a plain query has the form of its scans, in which every name is quoted.
pub fn is_text_scan(app: &AppAt, scan: &ast::Statement) -> bool {
    let Some((select, (schema, _, table))) = only_table(scan, app) else { return false };
    let is_quoted = |it: &Expr| matches!(it, Expr::Identifier(name) if name.quote_style.is_some());
    select.from[0].to_string().eq_ignore_ascii_case(&format!("\"{schema}\".{}", quote(&table.name)))
        && select.projection.iter().all(|item| match item {
            SelectItem::UnnamedExpr(Expr::Cast {
                expr,
                data_type: DataType::Varchar(None),
                ..
            }) => is_quoted(expr),
            SelectItem::UnnamedExpr(expr) => is_quoted(expr),
            _ => false,
        })
}

/// If this is a scan of a table, gives the app with the types that DuckDB was told.
pub async fn adapt_scan(
    engine: &Engine,
    app: AppAt,
    scan: &mut Statement,
    scanner @ Scanner { met, .. }: Scanner<'_>,
    protocol: Protocol,
) -> Result<AppAt> {
    let Some((_, (schema, kind, table))) = only_table(&scan.ast, &app) else { return Ok(app) };
    let ast::Statement::Query(query) = &mut scan.ast else { return Ok(app) };
    let Some(select) = selects(&mut query.body).into_iter().next() else { return Ok(app) };
    let mut types = ColumnTypes::from_iter(cast_in(select).map(|it| (it.into(), Listed::Text)));
    let typed = |types: ColumnTypes| app.clone().typed(Typing::Listed(types.into()));
    let path = path_of(schema, &table.name);
    let generation = match take_pages(select) {
        None => Generation::AtLeast(met.raise(&path, 0)),
        Some((0, LAST_PAGE)) => Generation::AtLeast(met.raise(&path, 1)),
        Some((first, LAST_PAGE)) if first % PAGES_A_TASK == 0 => {
            let named = (first / PAGES_A_TASK) as usize;
            if !scanner.has_moment {
                return Err(Code::BadRequest.error(format!(
                    "DuckDB is reading {} outside its transaction, so its query could mix two snapshots. \
                     It does that in a join, once a table's types have changed twice. Attach with a new \
                     token, or send the query through postgres_query",
                    table.name
                )));
            }
            met.raise(&path, named);
            Generation::Exactly(named)
        }
        Some((first, end)) if first.checked_add(PAGES_A_TASK) == Some(end) => {
            select.selection = Some(Expr::value(Value::Boolean(false)));
            return Ok(typed(types));
        }
        Some(_) => return Err(Code::BadRequest.error("run RESET pg_pages_per_task in DuckDB")),
    };
    let mut named = HashSet::new();
    let _: ControlFlow<()> = walk::visit_expressions(&*select, |expr| {
        named.extend(name_in(expr).map(String::from));
        ControlFlow::Continue(())
    });
    let now = engine.with_computed_types(app.clone(), &scan.words).await?;
    let held = Relation::of(&now, (schema, kind, table)).columns;
    let known = Generations::read(&engine.reader().lake, &app, scanner).await?;
    // No DuckDB has listed the table, so it was told no types.
    if protocol == Protocol::Text && !known.has(&path) {
        return Ok(app);
    }
    for (column, field) in table.columns.iter().zip(held.fields()) {
        let name = field.name().to_ascii_lowercase();
        if !named.contains(&name) {
            continue;
        }
        let told = types.get(&name).copied();
        let told = told.or_else(|| serving_all(known.told(&path, &name, generation), protocol));
        let is_text = type_for(&now, table, column, field) == Listed::Text;
        // Numbers mustn't be compared as text, nor text be taken for the number that it spells.
        let told = told.filter(|told| match told {
            Listed::Text => is_text,
            _ => !is_text || Listed::of(&column.declared_type) != Listed::Text,
        });
        let Some(told) = told else {
            return Err(Code::BadRequest.error(format!(
                "the type of the column {name} of {} may have changed since DuckDB read the \
                 catalogs: run CALL pg_clear_cache(), and leave pg_use_ctid_scan and \
                 pg_pages_per_task at their defaults",
                table.name
            )));
        };
        types.insert(name, told);
    }
    let listed = typed(types);
    let columns = listed.columns(table, kind);
    select.selection.iter_mut().for_each(|it| compare_as_listed(it, &columns));
    Ok(listed)
}

/// The type that is read rightly whichever of these was told. As text, an integer is a double too.
fn serving_all(mut told: HashSet<Listed>, protocol: Protocol) -> Option<Listed> {
    if protocol == Protocol::Text && told.contains(&Listed::Bigint) {
        told.remove(&Listed::Double);
    }
    told.iter().next().copied().filter(|_| told.len() == 1)
}

/// For a plain query that may be a scan of `pg_use_text_protocol`, in which a mixed column can't be cast.
pub async fn adapt_text_scan(engine: &Engine, app: AppAt, scan: &mut Statement) -> Result<AppAt> {
    unquote_beside_untyped(engine, &app, scan).await?;
    let Some((select, (_, kind, table))) = only_table(&scan.ast, &app) else { return Ok(app) };
    let mut cast = Vec::from_iter(cast_in(select));
    let written = if cast.is_empty() { String::new() } else { select.to_string() };
    cast.retain(|name| written.contains(&format!("{}::VARCHAR", quote(name))));
    if cast.is_empty() {
        return Ok(app);
    }
    let columns = engine.with_computed_types(app.clone(), &scan.words).await?.columns(table, kind);
    let mixed = columns.fields().iter().filter(|it| is_mixed(it.data_type()));
    let names = mixed.map(|it| it.name().to_ascii_lowercase()).filter(|it| cast.contains(&&**it));
    let types = ColumnTypes::from_iter(names.map(|it| (it, Listed::Text)));
    Ok(app.typed(Typing::Listed(types.into())))
}

/// It quotes every number, and a column with no affinity would take that for text.
async fn unquote_beside_untyped(engine: &Engine, app: &AppAt, scan: &mut Statement) -> Result<()> {
    let Some((select, (schema, kind, table))) = only_table(&scan.ast, app) else { return Ok(()) };
    let is_untyped = |it: &Column| Affinity::of(&it.declared_type, true) == Affinity::None;
    let is_its = select.selection.is_some()
        && table.columns.iter().any(is_untyped)
        && select.from[0].to_string().starts_with(&format!("\"{schema}\".\""));
    if !is_its {
        return Ok(());
    }
    let all = engine.with_computed_types(app.clone(), &scan.words).await?.columns(table, kind);
    let untyped = table.columns.iter().zip(all.fields()).filter(|it| is_untyped(it.0));
    let numbers = untyped.map(|it| it.1.clone()).filter(|it| it.data_type().is_numeric());
    let numbers = Schema::new(Vec::from_iter(numbers));
    if let ast::Statement::Query(query) = &mut scan.ast
        && let SetExpr::Select(select) = &mut *query.body
    {
        select.selection.iter_mut().for_each(|it| compare_as_listed(it, &numbers));
    }
    Ok(())
}

fn name_in(expr: &Expr) -> Option<&str> {
    let Expr::Identifier(name) = expr else { return None };
    Some(&name.value)
}

/// The columns that it was told are text.
fn cast_in(select: &Select) -> impl Iterator<Item = &str> {
    select.projection.iter().filter_map(|item| match item {
        SelectItem::UnnamedExpr(Expr::Cast { expr, .. }) => name_in(expr),
        _ => None,
    })
}

/// Takes out `ctid BETWEEN '(0,0)'::tid AND '(1000,0)'::tid`, and gives its pages.
fn take_pages(select: &mut Select) -> Option<(u64, u64)> {
    let page = |expr: &Expr| {
        let text = expr.to_string().to_ascii_lowercase();
        text.strip_prefix("'(")?.strip_suffix(",0)'::tid")?.parse().ok()
    };
    let found = walk::visit_expressions_mut(&mut select.selection, |expr| match expr {
        Expr::Between { low, high, .. } if let Some(pages) = page(low).zip(page(high)) => {
            *expr = Expr::value(Value::Boolean(true));
            ControlFlow::Break(pages)
        }
        _ => ControlFlow::Continue(()),
    });
    found.break_value()
}

/// It quotes every number, and takes text to be compared by its bytes.
fn compare_as_listed(condition: &mut Expr, columns: &Schema) {
    let (column, values) = match condition {
        Expr::Nested(inner) => return compare_as_listed(inner, columns),
        Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
            compare_as_listed(left, columns);
            return compare_as_listed(right, columns);
        }
        Expr::BinaryOp { left, right, .. } => (left, std::slice::from_mut(&mut **right)),
        Expr::InList { expr, list, .. } => (expr, &mut list[..]),
        _ => return,
    };
    let Expr::Identifier(Ident { value: name, .. }) = &**column else { return };
    let field = columns.fields().iter().find(|it| it.name().eq_ignore_ascii_case(name));
    match field.map(|it| it.data_type()) {
        Some(Arrow::Int64 | Arrow::Float64) => values.iter_mut().for_each(unquote),
        // An expression has no affinity or collation. Nor has `_db`, by which scans are narrowed.
        Some(Arrow::Utf8View) if name != "_db" => {
            let plain = binary(column.as_ref().clone(), BinaryOperator::StringConcat, text(""));
            **column = Expr::Nested(plain.into());
        }
        _ => {}
    }
}

fn unquote(quoted: &mut Expr) {
    let Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(digits), .. }) = &*quoted
    else {
        return;
    };
    *quoted = match digits.parse::<i64>() {
        Ok(_) => Expr::value(Value::Number(digits.clone(), false)),
        Err(_) if digits.parse::<f64>().is_err() => return,
        Err(_) => Expr::Cast {
            kind: CastKind::Cast,
            expr: quoted.clone().into(),
            data_type: DataType::DoublePrecision,
            array: false,
            format: None,
        },
    };
}
