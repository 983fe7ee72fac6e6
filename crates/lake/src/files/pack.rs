//! The values of a packed file: settled changes, which no outside engine is given.
//!
//! An update repeats most of the row before it. So each typed column is wrapped in a struct, which
//! is null where the value is that of the row before, and text is kept as [words](super::words).
//! A database's first row in a row group repeats nothing, so a read can start there.

use super::words::{WordWriter, Words};
use super::{Columns, batch_of};
use crate::layout::{self, Shred};
use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewBuilder, RecordBatch, StringViewBuilder, StructArray,
    UInt32Array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::kernels::cmp::distinct;
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use std::sync::Arc;
use tidewater_model::StorageClass;

fn wrapped(shred: Shred) -> Fields {
    let field = shred.field();
    let is_text = shred.class == StorageClass::Text;
    [if is_text { field.with_data_type(DataType::BinaryView) } else { field }].into_iter().collect()
}

/// How a packed file stores the columns of `plain`.
pub fn packed_schema(plain: &Schema) -> SchemaRef {
    let mut fields = plain.fields().to_vec();
    for (place, shred) in layout::shreds_of(plain) {
        fields[place] = Field::new_struct(shred.name(), wrapped(shred), true).into();
    }
    Arc::new(Schema::new(fields))
}

/// `batch` is not empty, and lies within one row group.
pub fn pack(batch: &RecordBatch, words: &mut WordWriter) -> RecordBatch {
    let (rows, databases, mut columns) =
        (batch.num_rows(), batch.databases(), batch.columns().to_vec());
    let shreds = layout::shreds_of(batch.schema_ref()).map(|(place, shred)| {
        let column = batch.column(place);
        let differs = distinct(&column.slice(0, rows - 1), &column.slice(1, rows - 1));
        let differs = differs.expect("both sides have one type and length");
        let is_new =
            |row| row == 0 || differs.value(row - 1) || databases[row - 1] != databases[row];
        (place, shred, BooleanBuffer::collect_bool(rows, is_new))
    });
    let shreds: Vec<_> = shreds.collect();
    if words.is_empty() {
        let texts = shreds.iter().filter(|(_, shred, _)| shred.class == StorageClass::Text);
        words.prime(texts.flat_map(|(place, _, is_new)| {
            let texts = batch.column(*place).as_string_view().iter().zip(is_new);
            texts.filter_map(|(text, is_new)| text.filter(|_| is_new))
        }));
    }
    for (place, shred, is_new) in shreds {
        if shred.class == StorageClass::Text {
            let (mut coded, mut codes) = (BinaryViewBuilder::with_capacity(rows), Vec::new());
            for (text, is_new) in columns[place].as_string_view().iter().zip(&is_new) {
                codes.clear();
                let text = text.filter(|_| is_new).inspect(|text| words.encode(text, &mut codes));
                coded.append_option(text.map(|_| &codes));
            }
            columns[place] = Arc::new(coded.finish());
        }
        let (values, nulls) = (vec![columns[place].clone()], Some(NullBuffer::new(is_new)));
        columns[place] = Arc::new(StructArray::new(wrapped(shred), values, nulls));
    }
    batch_of(packed_schema(batch.schema_ref()), columns, rows)
}

/// `batch` starts with a database's first row in its row group. `None` if it is damaged.
pub fn unpack(batch: &RecordBatch, plain: SchemaRef, words: &Words) -> Option<RecordBatch> {
    let mut columns = batch.columns().to_vec();
    for (place, shred) in layout::shreds_of(&plain) {
        let column = batch.column(place).as_struct();
        let mut values = column.column(0).clone();
        if shred.class == StorageClass::Text {
            values = spell_out(&values, words)?;
        }
        if let Some(is_new) = column.nulls().filter(|nulls| nulls.null_count() > 0) {
            is_new.is_valid(0).then_some(())?;
            let mut latest = 0;
            let sources = (0..).zip(is_new).map(|(row, is_new)| {
                latest = if is_new { row } else { latest };
                latest
            });
            let sources = UInt32Array::from_iter_values(sources);
            values = arrow::compute::take(&values, &sources, None).ok()?;
        }
        columns[place] = values;
    }
    Some(batch_of(plain, columns, batch.num_rows()))
}

fn spell_out(coded: &ArrayRef, words: &Words) -> Option<ArrayRef> {
    let (mut texts, mut text) = (StringViewBuilder::with_capacity(coded.len()), String::new());
    for codes in coded.as_binary_view() {
        match codes {
            Some(codes) => words.decode(codes, &mut text).map(|()| texts.append_value(&text))?,
            None => texts.append_null(),
        }
    }
    Some(Arc::new(texts.finish()))
}
