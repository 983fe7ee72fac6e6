//! Reads a client's statement, and decides whether it is about the catalogs or the app's tables.
//!
//! A statement is about the catalogs only if it names one of their tables, functions or types, and
//! none of the app's tables. Any other is in the dialect, and is checked as over HTTP.

use super::{allowed, tools};
use crate::sql::{AppAt, HISTORY_SCHEMA, LIVE_SCHEMA, Statement, parse_as_postgres};
use crate::walk;
use datafusion::sql::sqlparser::ast::{self, Expr};
use std::ops::ControlFlow;
use std::sync::Arc;
use tidewater_model::{Code, Result};

const CATALOG_SCHEMAS: [&str; 2] = ["pg_catalog", "information_schema"];

/// A statement from a Postgres client, in both of the ways in which it can be read.
#[derive(Clone, Debug)]
pub struct ClientStatement {
    /// An error if the dialect's parser didn't take it.
    pub exact: Result<Statement>,
    /// As PostgreSQL's parser reads it, if it may be about the catalogs.
    loose: Option<ast::Statement>,
}

impl ClientStatement {
    pub fn parse_all(sql: &str) -> Result<Vec<Self>> {
        let exact = Statement::parse_all(sql);
        let is_catalogs =
            |word: &str| CATALOG_SCHEMAS.contains(&word) || allowed::is_catalogs(word);
        let loose = match &exact {
            Ok(all) if !all.iter().any(|it| it.words.iter().any(is_catalogs)) => None,
            Err(error) if error.code != Code::BadRequest => None,
            _ => parse_as_postgres(sql).filter(|all| !all.is_empty()),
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

    /// The query of a `DECLARE` or a `COPY`.
    pub fn inner_query(&self) -> Self {
        let query = |statement: &ast::Statement| match statement {
            ast::Statement::Declare { stmts } => {
                stmts.first()?.for_query.clone().map(ast::Statement::Query)
            }
            ast::Statement::Copy { source: ast::CopySource::Query(query), .. } => {
                Some(ast::Statement::Query(query.clone()))
            }
            _ => None,
        };
        let exact =
            self.exact.clone().map(|it| Statement { ast: query(&it.ast).unwrap_or(it.ast), ..it });
        Self { exact, loose: self.loose.as_ref().and_then(query) }
    }

    /// What to ask of the catalogs, if the statement is about them.
    pub fn for_catalog(&self, app: &AppAt) -> Result<Option<Statement>> {
        let Some(written) = self.ast() else { return Ok(None) };
        let Some(loose) = &self.loose else {
            let reads_schemas =
                reads(written, |schema, _| schema.is_some_and(|it| CATALOG_SCHEMAS.contains(&it)));
            return match reads_schemas {
                true => Err(Code::BadRequest.error(
                    "this query of the catalogs can't be read: keep to PostgreSQL's syntax",
                )),
                false => Ok(None),
            };
        };
        let reads_catalogs = reads(written, |schema, table| match schema {
            Some(schema) => CATALOG_SCHEMAS.contains(&schema),
            None => table.starts_with("pg_") && !is_apps(app, table),
        });
        let reads_app = self.reads_tables_of(app);
        // Beside the catalogs' other tables, a bare `pg_class` is theirs, as in PostgreSQL.
        let is_only_apps = |schema: Option<&str>, table: &str| {
            names_table_of(app, schema, table) && (schema.is_some() || !table.starts_with("pg_"))
        };
        if reads_catalogs && reads(written, is_only_apps) {
            return Err(Code::BadRequest
                .error("a query can't read both the catalogs and the app's tables: send two"));
        }
        if !reads_catalogs && (reads_app || !calls_catalogs(written)) {
            return Ok(None);
        }
        let ast = tools::plannable(loose.clone());
        allowed::check(&ast)?;
        Ok(Some(Statement { ast, words: Arc::default() }))
    }

    pub fn reads_tables_of(&self, app: &AppAt) -> bool {
        self.ast().is_some_and(|written| {
            reads(written, |schema, table| names_table_of(app, schema, table))
        })
    }
}

fn names_table_of(app: &AppAt, schema: Option<&str>, table: &str) -> bool {
    schema.is_none_or(|it| [LIVE_SCHEMA, HISTORY_SCHEMA].contains(&it)) && is_apps(app, table)
}

fn is_apps(app: &AppAt, name: &str) -> bool {
    app.app.version.schema.table_named(name).is_some()
        || app.relations().any(|it| it.2.name.eq_ignore_ascii_case(name))
        || app.views.iter().any(|view| view.name.eq_ignore_ascii_case(name))
}

/// `is_wanted` gets a schema, if one is named, and a table, in lower case.
fn reads(statement: &ast::Statement, is_wanted: impl Fn(Option<&str>, &str) -> bool) -> bool {
    let found = walk::visit_relations(statement, |name| {
        let parts = name.0.iter().rev().filter_map(|part| part.as_ident());
        let mut parts = parts.map(|part| part.value.to_ascii_lowercase());
        let (table, schema) = (parts.next().unwrap_or_default(), parts.next());
        stop_if(is_wanted(schema.as_deref(), &table))
    });
    found.is_break()
}

fn calls_catalogs(statement: &ast::Statement) -> bool {
    let found = walk::visit_expressions(statement, |expr| {
        stop_if(match expr {
            Expr::Function(call) => allowed::is_catalogs(&tools::last_name(&call.name)),
            Expr::Cast { data_type, .. } => allowed::is_catalogs(&tools::type_name(data_type)),
            Expr::Identifier(name) => name.value.eq_ignore_ascii_case("current_schema"),
            _ => false,
        })
    });
    found.is_break()
}

fn stop_if(is_found: bool) -> ControlFlow<()> {
    if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}
