//! Answers the questions that drivers and BI tools ask of `pg_catalog`.
//!
//! Their session knows the columns of the app's tables, and has no way to their rows.

use super::amended::{Amended, numeric_sizes};
use super::functions;
use super::information::information_schema;
use super::listing::Relation;
use super::settings::Settings;
use crate::errors::for_user;
use crate::sql::{AppAt, HISTORY_SCHEMA, LIVE_SCHEMA, Planner, Statement};
use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::*;
use datafusion::common::plan_err;
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::SessionContext;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::pg_catalog::{PgCatalogSchemaProvider, PgCatalogStaticTables};
use datafusion_pg_catalog::setup_pg_catalog;
use parking_lot::Mutex;
use std::sync::{Arc, LazyLock};
use tidewater_model::Result;

/// They take over a megabyte, which the library would have each connection keep.
static FIXED_TABLES: LazyLock<Arc<PgCatalogStaticTables>> =
    LazyLock::new(|| PgCatalogStaticTables::try_new().expect("they are built in").into());

/// One connection's `pg_catalog`. Tools keep an object's OID from one query to the next.
pub struct PgCatalog(SessionState, Arc<Mutex<Vec<serde_json::Value>>>);

impl PgCatalog {
    pub fn new(
        mut session: SessionState,
        app: &str,
        settings: Arc<Mutex<Settings>>,
    ) -> Result<Self> {
        session.register_catalog_list(Arc::new(MemoryCatalogProviderList::new()));
        session.config_mut().options_mut().catalog.information_schema = false;
        session.config_mut().options_mut().catalog.default_catalog = app.into();
        let context = SessionContext::new_with_state(session);
        let catalog = Arc::new(MemoryCatalogProvider::new());
        context.register_catalog(app, catalog.clone());
        setup_pg_catalog(&context, app, EmptyContextProvider).map_err(|error| for_user(*error))?;
        let catalogs = context.state().catalog_list().clone();
        let library =
            PgCatalogSchemaProvider::try_new(catalogs, FIXED_TABLES.clone(), EmptyContextProvider);
        let library = Arc::new(library.map_err(for_user)?);
        let sizes = Arc::<Mutex<_>>::default();
        catalog
            .register_schema("pg_catalog", Arc::new(Amended { library, sizes: sizes.clone() }))
            .map_err(for_user)?;
        functions::of_connection(settings).into_iter().for_each(|it| context.register_udf(it));
        let format_type = context.udf("format_type").map_err(for_user)?;
        context.register_udf(functions::FormatType(format_type).into());
        Ok(Self(context.state(), sizes))
    }

    pub async fn planner(
        &self,
        app: AppAt,
        relations: &[Relation],
        statement: Statement,
    ) -> Result<Planner> {
        let catalog = self.0.catalog_list().catalog(app.name()).expect("it was registered in new");
        describe(app.name(), relations, &*catalog).map_err(for_user)?;
        *self.1.lock() = numeric_sizes(relations);
        let context = SessionContext::new_with_state(self.0.clone());
        let sql = statement.ast.to_string().to_ascii_lowercase();
        functions::add_lookups(&context, &sql).await.map_err(for_user)?;
        Ok(Planner::in_session(context.state(), app, statement, false))
    }
}

/// The library's schema holds the list of catalogs that it is in, so neither would ever be freed.
impl Drop for PgCatalog {
    fn drop(&mut self) {
        let catalogs = self.0.catalog_list();
        for name in catalogs.catalog_names() {
            catalogs.register_catalog(name, Arc::new(MemoryCatalogProvider::new()));
        }
    }
}

/// Lists the app's tables with their columns.
fn describe(
    app: &str,
    relations: &[Relation],
    catalog: &dyn CatalogProvider,
) -> datafusion::common::Result<()> {
    for name in [LIVE_SCHEMA, HISTORY_SCHEMA] {
        let schema = MemorySchemaProvider::new();
        for table in relations.iter().filter(|it| it.schema == name) {
            let columns = table.columns.clone();
            schema.register_table(table.name.clone(), Arc::new(Unreadable(columns.into())))?;
        }
        catalog.register_schema(name, Arc::new(schema))?;
    }
    catalog.register_schema("information_schema", information_schema(app, relations)?).map(drop)
}

/// One of the app's tables. A query that gets as far as its rows fails, and doesn't find it empty.
#[derive(Debug)]
struct Unreadable(SchemaRef);

#[async_trait]
impl TableProvider for Unreadable {
    fn schema(&self) -> SchemaRef {
        self.0.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
        plan_err!("a query of the catalogs can't read the app's tables: send two queries")
    }
}
