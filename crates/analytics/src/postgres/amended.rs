//! The library's `pg_catalog`, with the columns and tables that tools need and it lacks.

use super::information;
use async_trait::async_trait;
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::{SchemaProvider, TableProvider};
use datafusion::common::{Result, ScalarValue};
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, ident, lit, when};
use pgwire::api::Type;
use std::sync::Arc;

/// Tables with no rows, and their columns.
pub const ADDED: [(&str, &str); 2] = [
    ("pg_indexes", "schemaname tablename indexname tablespace indexdef"),
    ("pg_stat_wal_receiver", "#pid status"),
];

#[derive(Debug)]
pub struct Amended(pub Arc<dyn SchemaProvider>);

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
        self.0.table_names().into_iter().chain(ADDED.map(|it| it.0.into())).collect()
    }

    fn table_exist(&self, name: &str) -> bool {
        self.0.table_exist(name) || ADDED.iter().any(|it| it.0 == name)
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        if let Some((_, columns)) = ADDED.iter().find(|it| it.0 == name) {
            return Ok(Some(Arc::new(information::table(&[columns], &[])?)));
        }
        let (table, mut amended) = (self.0.table(name).await?, amendments(name)?);
        let Some(own) = table.clone().filter(|_| !amended.is_empty()) else { return Ok(table) };
        let mut columns = Vec::new();
        for field in own.schema().fields() {
            let (name, metadata) = (field.name(), Some(field.metadata().into()));
            let replaced = amended.extract_if(.., |it| it.0 == name).next();
            columns
                .push(replaced.map_or(ident(name), |it| it.1.alias_with_metadata(name, metadata)));
        }
        columns.extend(amended.into_iter().map(|(name, value)| value.alias(name)));
        let rows = LogicalPlanBuilder::scan(name, provider_as_source(own), None)?;
        Ok(Some(Arc::new(ViewTable::new(rows.project(columns)?.build()?, None))))
    }
}
