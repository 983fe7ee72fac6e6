//! The scans of DuckDB's Postgres extension.
//!
//! It reads the catalogs once, and then takes each column's bytes for the type that it saw there,
//! on any connection. It doesn't check again the conditions that it sends. So its scans read the
//! tables in their listed types.
//!
//! A release can change a listed type. From then on, DuckDB is told that the column has a type that
//! it doesn't know, and so asks for it as `c::VARCHAR`. A scan without that cast is from a DuckDB
//! that read the catalogs before the release.

use super::told::only_table;
use crate::dialect::selects;
use crate::sql::AppAt;
use crate::tables::{ColumnNames, Typing};
use datafusion::arrow::datatypes::{DataType as Arrow, Schema};
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::*;
use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use tidewater_model::{AppId, Code, Result, Timestamp, Version};

const CACHED_VERSIONS: u64 = 256;

/// It alone writes `(FORMAT "binary")`, with those quotes.
pub fn is_its_copy(options: &[CopyOption]) -> bool {
    matches!(options, [CopyOption::Format(name)] if name.quote_style == Some('"'))
}

/// For an app's version, the names that have been listed with several types up to then.
pub struct Retyped(moka::future::Cache<(AppId, Version, Timestamp), Arc<ColumnNames>>);

impl Default for Retyped {
    fn default() -> Self {
        Self(moka::future::Cache::new(CACHED_VERSIONS))
    }
}

impl Retyped {
    async fn of(&self, app: &AppAt) -> Result<Arc<ColumnNames>> {
        let newest = &app.app.version;
        let finding = async {
            let (mut first, mut retyped) = (HashMap::new(), ColumnNames::new());
            for version in 1..=newest.version.0 {
                let then = app.under(Version(version)).await?.into_listed();
                for (_, kind, table) in then.relations() {
                    for field in then.columns(table, kind).fields() {
                        let names =
                            (table.name.to_ascii_lowercase(), field.name().to_ascii_lowercase());
                        let has = field.data_type();
                        if first.entry(names.clone()).or_insert_with(|| has.clone()) != has {
                            retyped.insert(names);
                        }
                    }
                }
            }
            Ok(Arc::new(retyped))
        };
        let key = (newest.app, newest.version, newest.published_at);
        self.0.try_get_with(key, finding).await.map_err(Arc::unwrap_or_clone)
    }

    /// If this is DuckDB's query of the columns, gives the retyped ones a type that it doesn't know.
    pub async fn hide_types(&self, app: &AppAt, statement: &mut Statement) -> Result<()> {
        let Some(type_name) = type_name_in(statement) else { return Ok(()) };
        let column = |name: &str| Expr::Identifier(Ident::new(name));
        let is = |name, value: &str| {
            let op = BinaryOperator::PGILikeMatch;
            let pattern = value.replace('\\', "\\\\").replace('%', "\\%").replace('_', "\\_");
            binary(column(name), op, text(&pattern))
        };
        let hidden = |(table, column): &(String, String)| CaseWhen {
            condition: binary(is("relname", table), BinaryOperator::And, is("attname", column)),
            result: text("retyped"),
        };
        let conditions: Vec<_> = self.of(app).await?.iter().map(hidden).collect();
        if !conditions.is_empty() {
            *type_name = Expr::Case {
                case_token: AttachedToken::empty(),
                end_token: AttachedToken::empty(),
                operand: None,
                conditions,
                else_result: Some(type_name.clone().into()),
            };
        }
        Ok(())
    }

    /// If this is a scan of a table, gives the app with the types that DuckDB was told.
    pub async fn adapt_scan(&self, app: AppAt, scan: &mut Statement) -> Result<AppAt> {
        let Some((_, kind, table)) = only_table(scan, &app) else { return Ok(app) };
        let retyped = self.of(&app).await?;
        let listed = app.clone().typed(Typing::Listed(retyped.clone()));
        let Statement::Query(query) = scan else { return Ok(app) };
        let name = table.name.to_ascii_lowercase();
        for select in selects(&mut query.body) {
            let mut as_text = Vec::new();
            for item in &select.projection {
                if let SelectItem::UnnamedExpr(Expr::Cast { expr, .. }) = item {
                    as_text.push(expr.as_ref().clone());
                }
            }
            let stale = visit_expressions(&*select, |expr| match expr {
                Expr::Identifier(column)
                    if retyped.contains(&(name.clone(), column.value.clone()))
                        && !as_text.contains(expr) =>
                {
                    ControlFlow::Break(column.value.clone())
                }
                _ => ControlFlow::Continue(()),
            });
            if let ControlFlow::Break(column) = stale {
                return Err(Code::BadRequest.error(format!(
                    "a release has changed the type of the column {column} of {name} since DuckDB \
                     read the catalogs: run CALL pg_clear_cache()"
                )));
            }
            let columns = listed.columns(table, kind);
            select.selection.iter_mut().for_each(|it| compare_as_listed(it, &columns));
        }
        Ok(listed)
    }
}

fn type_name_in(statement: &mut Statement) -> Option<&mut Expr> {
    let Statement::Query(query) = statement else { return None };
    let items = selects(&mut query.body).into_iter().next()?.projection.iter_mut();
    let mut aliased: HashMap<_, _> = HashMap::from_iter(items.filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((alias.value.clone(), expr)),
        _ => None,
    }));
    let is_its =
        ["namespace_id", "type_modifier", "ndim"].iter().all(|it| aliased.contains_key(*it));
    aliased.remove("type_name").filter(|_| is_its)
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
        Err(_) => Expr::Cast {
            kind: CastKind::Cast,
            expr: quoted.clone().into(),
            data_type: DataType::DoublePrecision,
            array: false,
            format: None,
        },
    };
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: left.into(), op, right: right.into() }
}

fn text(text: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(text.into()))
}
