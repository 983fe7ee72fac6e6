//! The values of a packed file: settled changes, which no outside engine is given.
//!
//! An update repeats most of the row before it. So each typed column is wrapped in a struct, which
//! is null where the value is that of the row before, and text is kept as [words](super::words).
//! A database's first row in a row group repeats nothing, so a read can start there.

use super::words::{WordWriter, Words};
use super::{Columns, batch_of};
use crate::layout::{self, Shred};
use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewBuilder, BooleanArray, RecordBatch, StringViewBuilder,
    StructArray, UInt32Array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{FilterBuilder, take};
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef};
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
///
/// Rows that `keep` leaves out are dropped before their text is spelled out, which is most of the
/// work: at an old snapshot, few of a run's rows are live.
pub fn unpack(
    batch: &RecordBatch,
    plain: SchemaRef,
    words: &Words,
    keep: Option<&BooleanArray>,
) -> Option<RecordBatch> {
    let keep = keep.filter(|keep| keep.false_count() > 0);
    let keep = keep.map(|keep| FilterBuilder::new(keep).optimize().build());
    let kept = |array: ArrayRef| match &keep {
        Some(keep) => keep.filter(&array).ok(),
        None => Some(array),
    };
    let unpacked = |(stored, field): (&ArrayRef, &FieldRef)| {
        let Some(column) = stored.as_struct_opt() else { return kept(stored.clone()) };
        let picked = |values: ArrayRef| match column.nulls().filter(|it| it.null_count() > 0) {
            Some(is_new) => take(&values, &kept(latest_new(is_new)?)?, None).ok(),
            None => kept(values),
        };
        let values = column.column(0).clone();
        match (field.data_type(), &keep) {
            (DataType::Utf8View, Some(_)) => spell_out(&picked(values)?, words),
            (DataType::Utf8View, None) => picked(spell_out(&values, words)?),
            _ => picked(values),
        }
    };
    let columns =
        batch.columns().iter().zip(plain.fields()).map(unpacked).collect::<Option<_>>()?;
    Some(batch_of(plain, columns, keep.map_or(batch.num_rows(), |keep| keep.count())))
}

/// For each row, the one that holds its value.
fn latest_new(is_new: &NullBuffer) -> Option<ArrayRef> {
    is_new.is_valid(0).then_some(())?;
    let mut latest = 0;
    let sources = (0..).zip(is_new).map(|(row, is_new)| {
        latest = if is_new { row } else { latest };
        latest
    });
    Some(Arc::new(UInt32Array::from_iter_values(sources)))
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
