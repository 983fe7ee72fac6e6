//! Results in Postgres's types. A mixed column is text.

use super::failure;
use crate::cells::{Cells, text_of};
use crate::errors::for_user;
use crate::mixed::is_mixed;
use arrow_pg::datatypes::{arrow_schema_to_pg_fields, encode_recordbatch};
use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, StringArray};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::Result;
use futures::{Stream, TryStreamExt, stream};
use pgwire::api::portal::Format;
use pgwire::api::results::{FieldInfo, QueryResponse};
use pgwire::error::PgWireResult;
use std::sync::Arc;
use tidewater_model::Code;

pub fn fields(schema: &Schema, format: &Format) -> PgWireResult<Vec<FieldInfo>> {
    if matches!(format, Format::Individual(formats) if formats.len() != schema.fields().len()) {
        return Err(failure(
            Code::BadRequest.error("give one result format, or one for each column"),
        ));
    }
    arrow_schema_to_pg_fields(&sent_schema(schema), format, None)
}

pub fn response(
    fields: Vec<FieldInfo>,
    batches: impl Stream<Item = PgWireResult<RecordBatch>> + Send + 'static,
) -> QueryResponse {
    let fields = Arc::new(fields);
    let columns = fields.clone();
    let rows = batches.and_then(move |batch| {
        let batch = sent_batch(&batch).map_err(|error| failure(for_user(error)));
        std::future::ready(
            batch.map(|batch| stream::iter(encode_recordbatch(columns.clone(), batch))),
        )
    });
    QueryResponse::new(fields, rows.try_flatten())
}

pub fn sent_type(data_type: &DataType) -> DataType {
    match data_type {
        // Ranks and counts, which Postgres gives as bigint.
        DataType::UInt64 => DataType::Int64,
        DataType::Null => DataType::Utf8,
        other if is_mixed(other) => DataType::Utf8,
        other => other.clone(),
    }
}

fn sent_schema(schema: &Schema) -> Schema {
    let retyped =
        |field: &Arc<Field>| Field::clone(field).with_data_type(sent_type(field.data_type()));
    Schema::new(schema.fields().iter().map(retyped).collect::<Vec<_>>())
}

fn sent_batch(batch: &RecordBatch) -> Result<RecordBatch> {
    let convert = |array: &ArrayRef| -> Result<ArrayRef> {
        if is_mixed(array.data_type()) {
            return Ok(Arc::new(StringArray::from_iter(Cells::of(array)?.iter().map(text_of))));
        }
        let strict = CastOptions { safe: false, ..CastOptions::default() };
        Ok(cast_with_options(array, &sent_type(array.data_type()), &strict)?)
    };
    let arrays = batch.columns().iter().map(convert).collect::<Result<_>>()?;
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(sent_schema(batch.schema_ref()).into(), arrays, &rows)?)
}
