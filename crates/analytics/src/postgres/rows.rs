//! Results in Postgres's types. A mixed column is text.

use super::{error, failure, numerics};
use crate::cells::{Cells, free_numerics_as_doubles, text_of};
use crate::dialect::{Role, clock_text, time, to_boolean};
use crate::errors::for_user;
use crate::mixed::is_mixed;
use arrow_pg::datatypes::arrow_schema_to_pg_fields;
use arrow_pg::encoder::encode_value;
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, ListArray, RecordBatch, StringArray,
};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{
    DataType, Field, Float64Type, Int64Type, Schema, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use datafusion::arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use datafusion::common::{Result, exec_err};
use pgwire::api::Type;
use pgwire::api::portal::Format;
use pgwire::api::results::{DataRowEncoder, FieldFormat, FieldInfo, Tag};
use pgwire::error::PgWireResult;
use pgwire::messages::PgWireBackendMessage as Message;
use pgwire::messages::data::{DataRow, RowDescription};
use std::sync::Arc;
use tidewater_model::{Code, ValueRef};

pub fn fields(schema: &Schema, format: &Format) -> PgWireResult<Vec<FieldInfo>> {
    if matches!(format, Format::Individual(formats) if formats.len() != schema.fields().len()) {
        return Err(failure(
            Code::BadRequest.error("give one result format, or one for each column"),
        ));
    }
    arrow_schema_to_pg_fields(&sent_schema(schema), format, None)
}

pub fn description(fields: &[FieldInfo]) -> Message {
    Message::RowDescription(RowDescription::new(fields.iter().map(Into::into).collect()))
}

pub fn completion(tag: &str, rows: Option<usize>) -> Message {
    let tag = rows.into_iter().fold(Tag::new(tag), Tag::with_rows);
    Message::CommandComplete(tag.into())
}

pub fn encode(
    fields: &Arc<Vec<FieldInfo>>,
    batch: &RecordBatch,
) -> PgWireResult<impl Iterator<Item = PgWireResult<DataRow>> + Send + use<>> {
    let column = |(field, array): (&FieldInfo, &ArrayRef)| {
        let is_flag = *field.datatype() == Type::BOOL && *array.data_type() == DataType::Int64;
        let sent = if is_flag { to_boolean(array) } else { sent_array(array) };
        let mut array = sent.map_err(|error| failure(for_user(error)))?;
        if *field.datatype() == Type::NUMERIC {
            array = numerics::encode(&array, field.format()).map_err(|it| failure(for_user(it)))?;
        } else if let Some(times) = array.as_primitive_opt::<Time64MicrosecondType>() {
            // The library's times have no 24:00.
            array = match field.format() {
                FieldFormat::Binary => Arc::new(times.reinterpret_cast::<Int64Type>()),
                FieldFormat::Text => Arc::new(StringArray::from_iter(
                    times.iter().map(|at| at.map(|it| clock_text(it.unsigned_abs()))),
                )),
            };
        } else if lists_end_of_day(&array) {
            return Err(failure(
                Code::BadRequest.error("an array with the time 24:00 can't be sent: unnest it"),
            ));
        } else if field.format() == FieldFormat::Text {
            array = for_text_format(field.name(), array)?;
        }
        Ok((Field::new(field.name(), array.data_type().clone(), true), array))
    };
    let columns = fields.iter().zip(batch.columns()).map(column);
    let columns = columns.collect::<PgWireResult<Vec<_>>>()?;
    let (fields, mut encoder) = (fields.clone(), DataRowEncoder::new(fields.clone()));
    Ok((0..batch.num_rows()).map(move |row| {
        for ((held, array), sent) in columns.iter().zip(fields.iter()) {
            // The library doesn't look whether an interval is NULL.
            match array.is_null(row) {
                true => encoder.encode_field(&None::<i8>)?,
                false => encode_value(&mut encoder, array, row, held, sent)?,
            }
        }
        Ok(encoder.take_row())
    }))
}

/// The library's numerics, which arrays are sent with, are too short for these.
fn lists_free_numerics(of: &DataType) -> bool {
    matches!(of, DataType::List(item) if matches!(item.data_type(), DataType::Decimal256(..)))
}

fn sent_type(data_type: &DataType) -> DataType {
    match data_type {
        // Ranks and counts, which Postgres gives as bigint.
        DataType::UInt64 => DataType::Int64,
        DataType::Null => DataType::Utf8,
        list if lists_free_numerics(list) => DataType::new_list(DataType::Float64, true),
        other if is_mixed(other) => DataType::Utf8,
        other => other.clone(),
    }
}

pub fn sent_schema(schema: &Schema) -> Schema {
    let retyped = |field: &Arc<Field>| {
        Field::clone(field).with_data_type(match Role::of(field) {
            Some(Role::Boolean) => DataType::Boolean,
            _ if numerics::is_marked(field)
                || matches!(field.data_type(), DataType::Decimal256(..)) =>
            {
                DataType::Decimal128(38, 0)
            }
            _ => sent_type(field.data_type()),
        })
    };
    Schema::new(schema.fields().iter().map(retyped).collect::<Vec<_>>())
}

fn sent_array(array: &ArrayRef) -> Result<ArrayRef> {
    if is_mixed(array.data_type()) {
        return Ok(Arc::new(StringArray::from_iter(Cells::of(array)?.iter().map(text_of))));
    }
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let (mut array, sent) = (array.clone(), sent_type(array.data_type()));
    if lists_free_numerics(array.data_type()) {
        array = free_numerics_as_doubles(&array)?;
    }
    let items = array.as_list_opt::<i32>().and_then(|it| it.values().as_primitive_opt());
    let is_long = |it: &Decimal128Array| it.iter().flatten().any(|n| n.unsigned_abs() >> 96 > 0);
    if items.is_some_and(is_long) {
        return exec_err!("a numeric in an array may have 28 digits: cast it to text");
    }
    Ok(cast_with_options(&array, &sent, &strict)?)
}

fn for_text_format(name: &str, array: ArrayRef) -> PgWireResult<ArrayRef> {
    // The library writes `inf`, which Java can't read, and drops the sign of zero.
    let spelling = |x: f64| match x {
        f64::INFINITY => Some("Infinity"),
        f64::NEG_INFINITY => Some("-Infinity"),
        _ => (x == 0.0 && x.is_sign_negative()).then_some("-0"),
    };
    if let Some(reals) = array.as_primitive_opt::<Float64Type>()
        && reals.iter().flatten().any(|x| spelling(x).is_some())
    {
        let text = |x: f64| spelling(x).map_or_else(|| format!("{x:?}"), String::from);
        return Ok(Arc::new(StringArray::from_iter(reals.iter().map(|x| x.map(text)))));
    }
    // The library doesn't put an array's times in quotes, and Java then drops their spaces.
    if let Some(lists) = array.as_list_opt::<i32>()
        && let Some(times) = lists.values().as_primitive_opt::<TimestampMicrosecondType>()
    {
        let zone = times.timezone().map_or("", |_| "+00");
        let texts = times.iter().map(|at| Some(time::text(at?).ok()? + zone));
        let (item, texts) =
            (Field::new_list_field(DataType::Utf8, true), StringArray::from_iter(texts));
        let (offsets, nulls) = (lists.offsets().clone(), lists.nulls().cloned());
        return Ok(Arc::new(ListArray::new(item.into(), offsets, Arc::new(texts), nulls)));
    }
    if array.data_type().is_string() {
        let cells = Cells::of(&array).map_err(|error| failure(for_user(error)))?;
        if cells.iter().any(|value| matches!(value, ValueRef::Text(text) if text.contains(&0))) {
            let advice = format!(
                "{name} has text with a NUL, where a client would cut it short: ask for binary \
                 results, or select replace({name}, chr(0), '')"
            );
            return Err(error("22021", advice));
        }
    }
    Ok(array)
}

/// The library would send that time as NULL.
fn lists_end_of_day(array: &ArrayRef) -> bool {
    let has_it = |items: ArrayRef| {
        items
            .as_primitive::<Time64MicrosecondType>()
            .iter()
            .any(|it| it == Some(MICROSECONDS_IN_DAY))
    };
    let lists = array.as_list_opt::<i32>();
    let of_times =
        lists.filter(|it| it.values().as_primitive_opt::<Time64MicrosecondType>().is_some());
    of_times.is_some_and(|it| it.iter().flatten().any(has_it))
}
