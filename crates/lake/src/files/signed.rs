//! Iceberg has no unsigned types, so a file that it shows has the same bits in signed columns.

use super::batch_of;
use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::datatypes::{Int32Type, Int64Type, UInt32Type, UInt64Type};
use std::sync::Arc;

pub fn signed_schema(schema: &Schema) -> SchemaRef {
    let signed = |field: &Arc<Field>| {
        Field::clone(field).with_data_type(match field.data_type() {
            DataType::UInt64 => DataType::Int64,
            DataType::UInt32 => DataType::Int32,
            other => other.clone(),
        })
    };
    Arc::new(Schema::new(schema.fields().iter().map(signed).collect::<Vec<_>>()))
}

/// Gives a batch that was read with [`signed_schema`] the types of `schema` again.
pub fn unsigned(batch: &RecordBatch, schema: SchemaRef) -> RecordBatch {
    let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| -> ArrayRef {
        match field.data_type() {
            DataType::UInt64 => {
                Arc::new(column.as_primitive::<Int64Type>().unary::<_, UInt64Type>(|n| n as u64))
            }
            DataType::UInt32 => {
                Arc::new(column.as_primitive::<Int32Type>().unary::<_, UInt32Type>(|n| n as u32))
            }
            _ => column.clone(),
        }
    });
    batch_of(schema.clone(), columns.collect(), batch.num_rows())
}
