//! Answers the questions that drivers and BI tools ask of `pg_catalog`.
//!
//! `datafusion-pg-catalog` rewrites such queries loosely, for instance by dropping a subquery that
//! DataFusion can't run. So a statement that reads any of the app's tables never comes this way.

use super::information::information_schema;
use super::settings::SERVER_VERSION;
use crate::errors::for_user;
use crate::sql::{AppAt, HISTORY_SCHEMA, LIVE_SCHEMA, Planner, Statement};
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::{MemoryCatalogProvider, MemoryCatalogProviderList};
use datafusion::common::ScalarValue;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::prelude::SessionContext;
use datafusion::sql::sqlparser::ast::{self, visit_expressions_mut, visit_relations};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::setup_pg_catalog;
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};
use tidewater_model::{Code, Result};

static PARSER: LazyLock<PostgresCompatibilityParser> = LazyLock::new(Default::default);

const SESSION_FUNCTIONS: [&str; 8] = [
    "version",
    "current_database",
    "current_schema",
    "current_schemas",
    "current_user",
    "session_user",
    "format_type",
    "information_schema",
];

const DETAIL_FUNCTIONS: [&str; 4] =
    ["obj_description", "col_description", "shobj_description", "pg_size_pretty"];

/// A statement from a Postgres client, in both of the ways in which it can be read.
#[derive(Clone, Debug)]
pub struct ClientStatement {
    /// An error if only the loose parser took it.
    pub exact: Result<Statement>,
    loose: Option<ast::Statement>,
}

impl ClientStatement {
    pub fn parse_all(sql: &str) -> Result<Vec<Self>> {
        let exact = Statement::parse_all(sql);
        let about_catalog =
            |word: &str| word.starts_with("pg_") || SESSION_FUNCTIONS.contains(&word);
        let loose = match &exact {
            Ok(all) if !all.iter().take(1).any(|it| it.words.iter().any(about_catalog)) => None,
            Err(error) if error.code == Code::TooLarge => None,
            _ => PARSER.parse(sql).ok(),
        };
        match (exact, loose) {
            (Ok(exact), loose) => {
                let mut loose = loose.filter(|all| all.len() == exact.len()).into_iter().flatten();
                Ok(exact
                    .into_iter()
                    .map(|it| Self { exact: Ok(it), loose: loose.next() })
                    .collect())
            }
            (Err(error), Some(loose)) => {
                let only_loose = |it| Self { exact: Err(error.clone()), loose: Some(it) };
                Ok(loose.into_iter().map(only_loose).collect())
            }
            (Err(error), None) => Err(error),
        }
    }

    pub fn ast(&self) -> Option<&ast::Statement> {
        self.exact.as_ref().map(|exact| &exact.ast).ok().or(self.loose.as_ref())
    }

    /// The query of a `DECLARE`.
    pub fn of_cursor(&self) -> Self {
        let query = |statement: &ast::Statement| match statement {
            ast::Statement::Declare { stmts } => {
                stmts.first()?.for_query.clone().map(ast::Statement::Query)
            }
            _ => None,
        };
        let exact =
            self.exact.clone().map(|it| Statement { ast: query(&it.ast).unwrap_or(it.ast), ..it });
        Self { exact, loose: self.loose.as_ref().and_then(query) }
    }

    /// The loose reading, unless the statement names a table of the app's.
    pub fn for_catalog(&self, app: &AppAt) -> Option<Statement> {
        let reads_app = visit_relations(self.ast()?, |name| {
            let mut parts = name.0.iter().rev().filter_map(|part| Some(&*part.as_ident()?.value));
            let is_apps = |name: &&str| {
                app.app.version.schema.table_named(name).is_some()
                    || app.views.iter().any(|view| view.name.eq_ignore_ascii_case(name))
            };
            let table = parts.next().filter(is_apps);
            let in_app = parts.next().is_none_or(|schema| {
                [LIVE_SCHEMA, HISTORY_SCHEMA].iter().any(|ours| ours.eq_ignore_ascii_case(schema))
            });
            if table.is_some() && in_app {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        });
        let ast = self.loose.clone().filter(|_| reads_app.is_continue())?;
        let mut ast = no_keys(&ast).unwrap_or(ast);
        no_details(&mut ast);
        Some(Statement { ast, words: Arc::default() })
    }
}

/// The JDBC driver asks for keys and indexes in SQL that DataFusion can't plan. The lake's tables
/// have none, so such a question becomes one with the same columns and no rows.
fn no_keys(statement: &ast::Statement) -> Option<ast::Statement> {
    let ast::Statement::Query(query) = statement else { return None };
    let text = query.to_string().to_ascii_lowercase();
    if text.ends_with("pg_settings where name = 'max_index_keys'") {
        return Some(Statement::parse_one("SELECT '32' AS setting").ok()?.ast);
    }
    if !["_pg_expandarray", "pkcolumn_name"].iter().any(|word| text.contains(word)) {
        return None;
    }
    let column = |item: &ast::SelectItem| {
        let name = match item {
            ast::SelectItem::ExprWithAlias { alias, .. } => alias,
            ast::SelectItem::UnnamedExpr(ast::Expr::Identifier(name)) => name,
            ast::SelectItem::UnnamedExpr(ast::Expr::CompoundIdentifier(parts)) => parts.last()?,
            _ => return None,
        };
        Some(format!("NULL AS {name}"))
    };
    let columns: Option<Vec<_>> = query.body.as_select()?.projection.iter().map(column).collect();
    Some(Statement::parse_one(&format!("SELECT {} WHERE false", columns?.join(", "))).ok()?.ast)
}

/// psql's `+` commands ask for comments, sizes and storage options. The lake's tables have none.
fn no_details(statement: &mut ast::Statement) {
    let _: ControlFlow<()> = visit_expressions_mut(statement, |expr| {
        let ast::Expr::Function(call) = expr else { return ControlFlow::Continue(()) };
        let name = call.name.0.last().map(|it| it.to_string().to_ascii_lowercase());
        let name = name.unwrap_or_default();
        if DETAIL_FUNCTIONS.contains(&&*name)
            || (name == "array_to_string" && call.args.to_string().contains("reloptions"))
        {
            // Two plain NULLs in a select list would have one name.
            let null = format!("nullif('{name}', '{name}')");
            let parser = Parser::new(&GenericDialect).try_with_sql(&null);
            *expr = parser.and_then(|mut it| it.parse_expr()).expect("it is an expression");
        }
        ControlFlow::Continue(())
    });
}

/// One connection's `pg_catalog`. Tools keep an object's OID from one query to the next.
pub struct Catalog(SessionState);

impl Catalog {
    pub fn new(mut session: SessionState, app: &str) -> Result<Self> {
        session.register_catalog_list(Arc::new(MemoryCatalogProviderList::new()));
        session.config_mut().options_mut().catalog.information_schema = false;
        let context = SessionContext::new_with_state(session);
        context.register_catalog(app, Arc::new(MemoryCatalogProvider::new()));
        setup_pg_catalog(&context, app, EmptyContextProvider).map_err(|error| for_user(*error))?;
        let version =
            format!("PostgreSQL {SERVER_VERSION} (Tidewater {})", env!("CARGO_PKG_VERSION"));
        let answer =
            Arc::new(move |_: &[_]| Ok(ColumnarValue::Scalar(ScalarValue::from(&*version))));
        context.register_udf(create_udf(
            "version",
            vec![],
            DataType::Utf8,
            Volatility::Stable,
            answer,
        ));
        Ok(Self(context.state()))
    }

    pub fn planner(&self, app: AppAt, statement: Statement) -> Result<Planner> {
        let catalog = self.0.catalog_list().catalog(app.name()).expect("it was registered in new");
        app.register(&*catalog, str::to_owned, |_| false).map_err(for_user)?;
        let information = information_schema(&app).map_err(for_user)?;
        catalog.register_schema("information_schema", information).map_err(for_user)?;
        Ok(Planner::in_session(self.0.clone(), app, statement, false))
    }
}
