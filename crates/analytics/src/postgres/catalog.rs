//! Answers the questions that drivers and BI tools ask of `pg_catalog`.
//!
//! `datafusion-pg-catalog` rewrites such queries loosely, for instance by dropping a subquery that
//! DataFusion can't run. So a statement that reads any of the app's tables never comes this way.

use super::information::information_schema;
use super::settings::Settings;
use super::{functions, rows, tools};
use crate::errors::for_user;
use crate::sql::{AppAt, HISTORY_SCHEMA, LIVE_SCHEMA, Planner, Statement};
use datafusion::catalog::{
    CatalogProvider, MemoryCatalogProvider, MemoryCatalogProviderList, MemorySchemaProvider,
    SchemaProvider,
};
use datafusion::datasource::empty::EmptyTable;
use datafusion::execution::SessionState;
use datafusion::prelude::SessionContext;
use datafusion::sql::sqlparser::ast::{self, visit_relations};
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::setup_pg_catalog;
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;
use parking_lot::Mutex;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};
use tidewater_model::{Code, Result};

static PARSER: LazyLock<PostgresCompatibilityParser> = LazyLock::new(Default::default);

const SESSION_FUNCTIONS: [&str; 11] = [
    "version",
    "set_config",
    "to_regtype",
    "current_setting",
    "current_database",
    "current_schema",
    "current_schemas",
    "current_user",
    "session_user",
    "format_type",
    "information_schema",
];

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

    /// The loose reading, unless the statement names a table of the app's.
    pub fn for_catalog(&self, app: &AppAt) -> Option<Statement> {
        let reads_app = visit_relations(self.ast()?, |name| {
            let mut parts = name.0.iter().rev().filter_map(|part| Some(&*part.as_ident()?.value));
            let is_apps = |name: &&str| {
                app.app.version.schema.table_named(name).is_some()
                    || app.relations().any(|it| it.2.name.eq_ignore_ascii_case(name))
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
        Some(Statement { ast: tools::plannable(ast), words: Arc::default() })
    }
}

/// One connection's `pg_catalog`. Tools keep an object's OID from one query to the next.
pub struct Catalog(SessionState);

impl Catalog {
    pub fn new(
        mut session: SessionState,
        app: &str,
        settings: Arc<Mutex<Settings>>,
    ) -> Result<Self> {
        session.register_catalog_list(Arc::new(MemoryCatalogProviderList::new()));
        session.config_mut().options_mut().catalog.information_schema = false;
        session.config_mut().options_mut().catalog.default_catalog = app.into();
        let context = SessionContext::new_with_state(session);
        context.register_catalog(app, Arc::new(MemoryCatalogProvider::new()));
        setup_pg_catalog(&context, app, EmptyContextProvider).map_err(|error| for_user(*error))?;
        functions::of_connection(settings).into_iter().for_each(|it| context.register_udf(it));
        Ok(Self(context.state()))
    }

    pub async fn planner(&self, app: AppAt, statement: Statement) -> Result<Planner> {
        let catalog = self.0.catalog_list().catalog(app.name()).expect("it was registered in new");
        describe(&app, &*catalog).map_err(for_user)?;
        let context = SessionContext::new_with_state(self.0.clone());
        let sql = statement.ast.to_string().to_ascii_lowercase();
        functions::add_lookups(&context, &sql).await.map_err(for_user)?;
        Ok(Planner::in_session(context.state(), app, statement, false))
    }
}

/// Lists the app's tables with the types that their columns are sent in. Their rows aren't read here.
fn describe(app: &AppAt, catalog: &dyn CatalogProvider) -> datafusion::common::Result<()> {
    for name in [LIVE_SCHEMA, HISTORY_SCHEMA] {
        let schema = MemorySchemaProvider::new();
        for (_, kind, table) in app.relations().filter(|it| it.0 == name) {
            let columns = rows::sent_schema(&app.columns(table, kind));
            schema.register_table(table.name.clone(), Arc::new(EmptyTable::new(columns.into())))?;
        }
        catalog.register_schema(name, Arc::new(schema))?;
    }
    catalog.register_schema("information_schema", information_schema(app)?).map(drop)
}
