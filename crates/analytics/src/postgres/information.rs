//! `information_schema` as Postgres has it. DataFusion's own names Arrow's types, which tools don't
//! know. The lake has no constraints, and no SQL of its own for a view, so those tables are empty.

use super::listing::{Relation, UNKNOWN};
use crate::declared::DeclaredType;
use crate::sql::{HISTORY_SCHEMA, LIVE_SCHEMA};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::arrow::json::ReaderBuilder;
use datafusion::catalog::{MemTable, MemorySchemaProvider, SchemaProvider};
use datafusion::common::Result;
use serde_json::{Value, json};
use std::sync::Arc;

const TABLE: &str = "table_catalog table_schema table_name";
const CONSTRAINT: &str = "constraint_catalog constraint_schema constraint_name";
/// A `#` marks a number.
const COLUMN: &str = "column_name #ordinal_position column_default is_nullable data_type udt_name \
    udt_schema #character_maximum_length #character_octet_length #numeric_precision \
    #numeric_precision_radix #numeric_scale #datetime_precision is_identity is_generated";

pub fn information_schema(app: &str, relations: &[Relation]) -> Result<Arc<dyn SchemaProvider>> {
    let (mut schemata, mut tables, mut columns) = (Vec::new(), Vec::new(), Vec::new());
    for schema in [LIVE_SCHEMA, HISTORY_SCHEMA] {
        schemata.push(json!({"catalog_name": app, "schema_name": schema}));
        for table in relations.iter().filter(|it| it.schema == schema) {
            let named = json!({
                "table_catalog": app,
                "table_schema": schema,
                "table_name": table.name,
                "table_type": "BASE TABLE",
            });
            for (position, field) in (1..).zip(table.columns.fields()) {
                columns.push(describe(named.clone(), position, field));
            }
            tables.push(named);
        }
    }
    let key = "column_name #ordinal_position #position_in_unique_constraint";
    let unique = "unique_constraint_catalog unique_constraint_schema unique_constraint_name";
    let schema = MemorySchemaProvider::new();
    for (name, columns, rows) in [
        ("schemata", &["catalog_name schema_name schema_owner"][..], &schemata[..]),
        ("tables", &[TABLE, "table_type"], &tables),
        ("columns", &[TABLE, COLUMN], &columns),
        ("views", &[TABLE, "view_definition"], &[]),
        ("table_constraints", &[CONSTRAINT, TABLE, "constraint_type"], &[]),
        ("key_column_usage", &[CONSTRAINT, TABLE, key], &[]),
        ("constraint_column_usage", &[TABLE, "column_name", CONSTRAINT], &[]),
        ("referential_constraints", &[CONSTRAINT, unique, "update_rule delete_rule"], &[]),
        ("character_sets", &["character_set_name"], &[json!({"character_set_name": "UTF8"})]),
    ] {
        schema.register_table(name.into(), Arc::new(table(columns, rows)?))?;
    }
    Ok(Arc::new(schema))
}

fn describe(mut row: Value, position: i32, field: &Field) -> Value {
    let (name, short_name) = match field.data_type() {
        DataType::Boolean => ("boolean", "bool"),
        DataType::Int64 => ("bigint", "int8"),
        DataType::Float64 => ("double precision", "float8"),
        DataType::BinaryView => ("bytea", "bytea"),
        DataType::Date32 => ("date", "date"),
        DataType::Decimal128(..) => ("numeric", "numeric"),
        DataType::Timestamp(_, None) => ("timestamp without time zone", "timestamp"),
        DataType::Timestamp(..) => ("timestamp with time zone", "timestamptz"),
        other if *other == UNKNOWN => ("unknown", "unknown"),
        _ => ("text", "text"),
    };
    row["column_name"] = json!(field.name());
    row["ordinal_position"] = json!(position);
    row["is_nullable"] = json!(if field.is_nullable() { "YES" } else { "NO" });
    (row["data_type"], row["udt_name"]) = (json!(name), json!(short_name));
    if let Some(DeclaredType::Numeric { precision, scale }) = DeclaredType::noted_in(field) {
        (row["numeric_precision"], row["numeric_scale"]) = (json!(precision), json!(scale));
        row["numeric_precision_radix"] = json!(10);
    }
    row["udt_schema"] = json!("pg_catalog");
    (row["is_identity"], row["is_generated"]) = (json!("NO"), json!("NEVER"));
    row
}

pub fn table(columns: &[&str], rows: &[Value]) -> Result<MemTable> {
    let field = |name: &str| match name.strip_prefix('#') {
        Some(name) => Field::new(name, DataType::Int32, true),
        None => Field::new(name, DataType::Utf8, true),
    };
    let fields: Vec<_> = columns.iter().flat_map(|names| names.split(' ')).map(field).collect();
    let schema = Arc::new(Schema::new(fields));
    let mut decoder = ReaderBuilder::new(schema.clone()).build_decoder()?;
    decoder.serialize(rows)?;
    let batch = decoder.flush()?.unwrap_or_else(|| RecordBatch::new_empty(schema.clone()));
    MemTable::try_new(schema, vec![vec![batch]])
}
