//! The library's `pg_catalog`, with the columns and tables that tools need and it lacks.

use super::information;
use super::listing::Relation;
use crate::declared::DeclaredType;
use async_trait::async_trait;
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::{SchemaProvider, TableProvider};
use datafusion::common::{JoinType, Result, ScalarValue, internal_datafusion_err};
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, col, ident, lit, when};
use parking_lot::Mutex;
use pgwire::api::Type;
use serde_json::{Value, json};
use std::sync::Arc;

/// Tables with no rows, and their columns.
pub const ADDED: [(&str, &str); 2] = [
    ("pg_indexes", "schemaname tablename indexname tablespace indexdef"),
    ("pg_stat_wal_receiver", "#pid status"),
];

#[derive(Debug)]
pub struct Amended {
    pub library: Arc<dyn SchemaProvider>,
    /// The rows of [`numeric_sizes`], for the tables that were last listed.
    pub sizes: Arc<Mutex<Vec<Value>>>,
}

/// The `atttypmod` of each numeric with a fixed scale, which the library leaves at -1.
pub fn numeric_sizes(relations: &[Relation]) -> Vec<Value> {
    let mut all = Vec::new();
    for table in relations {
        for field in table.columns.fields() {
            if let Some(DeclaredType::Numeric { precision, scale }) = DeclaredType::noted_in(field)
            {
                let modifier = (i32::from(precision) << 16 | i32::from(scale)) + 4;
                all.push(json!({"schema": table.schema, "table": table.name, "column": field.name(), "modifier": modifier}));
            }
        }
    }
    all
}

impl Amended {
    async fn scan(&self, name: &str) -> Result<LogicalPlanBuilder> {
        let table =
            self.library.table(name).await?.ok_or_else(|| internal_datafusion_err!("no {name}"))?;
        LogicalPlanBuilder::scan(name, provider_as_source(table), None)
    }

    /// Gives the rows of `pg_attribute` a `modifier`, which is NULL for all but those numerics.
    async fn with_sizes(
        &self,
        attributes: LogicalPlanBuilder,
        sizes: &[Value],
    ) -> Result<LogicalPlanBuilder> {
        let sizes = provider_as_source(Arc::new(information::table(
            &["schema table column #modifier"],
            sizes,
        )?));
        let is_its_table = [
            ident("relname").eq(ident("table")),
            ident("relnamespace").eq(col("pg_namespace.oid")),
        ];
        let sized = LogicalPlanBuilder::scan("sizes", sizes, None)?
            .join_on(
                self.scan("pg_namespace").await?.build()?,
                JoinType::Inner,
                [ident("nspname").eq(ident("schema"))],
            )?
            .join_on(self.scan("pg_class").await?.build()?, JoinType::Inner, is_its_table)?;
        let is_its_column =
            [ident("attrelid").eq(col("pg_class.oid")), ident("attname").eq(ident("column"))];
        // Some tools count on the order of the rows.
        attributes
            .join_on(sized.build()?, JoinType::Left, is_its_column)?
            .sort_by([ident("attrelid"), ident("attnum")])
    }
}

/// The columns of a table that are replaced or added.
fn amendments(table: &str) -> Result<Vec<(&'static str, Expr)>> {
    let no_list = |of| lit(ScalarValue::new_null_list(of, true, 1));
    Ok(match table {
        // A client that is told of pages splits its scan by `ctid`. -1 rows means "not counted".
        "pg_class" => vec![
            ("relpages", lit(0)),
            ("reltuples", lit(-1.0)),
            ("reloptions", no_list(DataType::Utf8)),
        ],
        "pg_constraint" => ["conkey", "confkey"].map(|it| (it, no_list(DataType::Int16))).into(),
        // See `listing::UNKNOWN`.
        "pg_attribute" => {
            let [stand_in, unknown] = [Type::TIME, Type::UNKNOWN].map(|it| lit(it.oid() as i32));
            let of = || ident("atttypid");
            vec![("atttypid", when(of().eq(stand_in), unknown).otherwise(of())?)]
        }
        _ => Vec::new(),
    })
}

#[async_trait]
impl SchemaProvider for Amended {
    fn table_names(&self) -> Vec<String> {
        self.library.table_names().into_iter().chain(ADDED.map(|it| it.0.into())).collect()
    }

    fn table_exist(&self, name: &str) -> bool {
        self.library.table_exist(name) || ADDED.iter().any(|it| it.0 == name)
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        if let Some((_, columns)) = ADDED.iter().find(|it| it.0 == name) {
            return Ok(Some(Arc::new(information::table(&[columns], &[])?)));
        }
        let (table, mut amended) = (self.library.table(name).await?, amendments(name)?);
        let Some(own) = table.clone().filter(|_| !amended.is_empty()) else { return Ok(table) };
        let (mut rows, sizes) = (self.scan(name).await?, self.sizes.lock().clone());
        if name == "pg_attribute" && !sizes.is_empty() {
            rows = self.with_sizes(rows, &sizes).await?;
            amended.push(("atttypmod", coalesce(vec![ident("modifier"), ident("atttypmod")])));
        }
        let mut columns = Vec::new();
        for field in own.schema().fields() {
            let (name, metadata) = (field.name(), Some(field.metadata().into()));
            let replaced = amended.extract_if(.., |it| it.0 == name).next();
            columns
                .push(replaced.map_or(ident(name), |it| it.1.alias_with_metadata(name, metadata)));
        }
        columns.extend(amended.into_iter().map(|(name, value)| value.alias(name)));
        Ok(Some(Arc::new(ViewTable::new(rows.project(columns)?.build()?, None))))
    }
}
