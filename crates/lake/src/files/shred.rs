//! Moving values between the residual and typed columns, with their storage classes and bytes.

use super::{Columns, batch_of};
use crate::AddedDefault;
use crate::layout::{self, Envelope, Shred};
use arrow::array::{
    Array, ArrayBuilder, ArrayRef, AsArray, BinaryViewArray, BinaryViewBuilder, BooleanArray,
    Float64Builder, Int64Builder, RecordBatch, Scalar, StringViewBuilder,
};
use arrow::datatypes::{FieldRef, Float64Type, Int64Type, Schema};
use rustc_hash::FxHashSet;
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::changes::{Op, Row};
use tidewater_model::{StorageClass, ValueRef};

/// Builds one typed column from values that come in order of row, with gaps.
enum Typed {
    Integer(Int64Builder),
    Real(Float64Builder),
    Text(StringViewBuilder),
    Blob(BinaryViewBuilder),
}

impl Typed {
    fn new(class: StorageClass, rows: usize) -> Self {
        match class {
            StorageClass::Integer => Self::Integer(Int64Builder::with_capacity(rows)),
            StorageClass::Real => Self::Real(Float64Builder::with_capacity(rows)),
            StorageClass::Text => Self::Text(StringViewBuilder::with_capacity(rows)),
            StorageClass::Blob => Self::Blob(BinaryViewBuilder::with_capacity(rows)),
        }
    }

    fn pad_to(&mut self, row: usize) {
        match self {
            Self::Integer(column) => (column.len()..row).for_each(|_| column.append_null()),
            Self::Real(column) => (column.len()..row).for_each(|_| column.append_null()),
            Self::Text(column) => (column.len()..row).for_each(|_| column.append_null()),
            Self::Blob(column) => (column.len()..row).for_each(|_| column.append_null()),
        }
    }

    /// Says whether the column now holds the value exactly.
    fn set(&mut self, row: usize, value: ValueRef<'_>) -> bool {
        self.pad_to(row);
        match (self, value) {
            (Self::Integer(column), ValueRef::Integer(n)) => column.append_value(n),
            (Self::Real(column), ValueRef::Real(x)) => column.append_value(x),
            (Self::Blob(column), ValueRef::Blob(bytes)) => column.append_value(bytes),
            (Self::Text(column), ValueRef::Text(bytes)) => {
                let Ok(text) = str::from_utf8(bytes) else {
                    column.append_value(String::from_utf8_lossy(bytes));
                    return false;
                };
                column.append_value(text);
            }
            _ => unreachable!("a value goes to the column of its class"),
        }
        true
    }

    fn finish(mut self, rows: usize) -> ArrayRef {
        self.pad_to(rows);
        match self {
            Self::Integer(mut column) => Arc::new(column.finish()),
            Self::Real(mut column) => Arc::new(column.finish()),
            Self::Text(mut column) => Arc::new(column.finish()),
            Self::Blob(mut column) => Arc::new(column.finish()),
        }
    }
}

/// Gives each value in the residual a typed column. With `only`, the other values are dropped.
pub fn shred(batch: &RecordBatch, only: Option<&[Shred]>) -> RecordBatch {
    let (residual, rows) = (batch.binaries(Envelope::Residual), batch.num_rows());
    let only = only.map(|only| only.iter().copied().collect::<BTreeSet<_>>());
    // By field id. A filled slot without a column is a shred that isn't wanted.
    let mut slots = Vec::<Option<(Shred, Option<Typed>)>>::new();
    let (mut inexact, mut rest) = (Vec::new(), BinaryViewBuilder::with_capacity(rows));
    for (row, fields) in residual.iter().enumerate() {
        inexact.clear();
        for (column, value) in Row(fields.unwrap_or_default()).fields() {
            let Some(class) = value.class() else { continue };
            let shred = Shred { column, class };
            let id = shred.field_id() as usize;
            if slots.len() <= id {
                slots.resize_with(id + 1, || None);
            }
            let (_, typed) = slots[id].get_or_insert_with(|| {
                let wanted = only.as_ref().is_none_or(|only| only.contains(&shred));
                (shred, wanted.then(|| Typed::new(class, rows)))
            });
            if typed.as_mut().is_some_and(|typed| !typed.set(row, value)) {
                Row::push_field(&mut inexact, column, value);
            }
        }
        rest.append_option(Some(&inexact).filter(|inexact| !inexact.is_empty()));
    }
    let typed = slots
        .into_iter()
        .flatten()
        .filter_map(|(shred, typed)| Some((Arc::new(shred.field()), typed?.finish(rows))));
    replace(batch, typed.chain([(Envelope::Residual.field().into(), Arc::new(rest.finish()) as _)]))
}

/// The typed columns that [`shred`] and then [`fill_defaults`] would give a batch.
pub fn shreds_for(batch: &RecordBatch, defaults: &[AddedDefault]) -> FxHashSet<Shred> {
    let rows = batch.binaries(Envelope::Residual).iter().flatten();
    let fields = rows.flat_map(|fields| Row(fields).fields());
    let held = fields.filter_map(|(column, value)| Some(Shred { column, class: value.class()? }));
    let rows = batch.ints(Envelope::Version).iter().zip(batch.ints(Envelope::Op));
    let oldest = rows.filter(|(_, op)| **op != layout::op_number(Op::Delete)).map(|it| *it.0).min();
    let is_needed = |it: &&AddedDefault| oldest.is_some_and(|oldest| oldest < it.added_in.0 as i32);
    held.chain(defaults.iter().filter(is_needed).map(|default| default.shred)).collect()
}

/// Puts every value in the residual. Where a column comes twice, the first is the exact one.
pub fn unshred(batch: &RecordBatch) -> RecordBatch {
    let typed: Vec<_> = layout::shreds_of(batch.schema_ref()).collect();
    if typed.is_empty() {
        return batch.clone();
    }
    let mut fields = Vec::new();
    let mut residuals = BinaryViewBuilder::with_capacity(batch.num_rows());
    for (row, exact) in batch.binaries(Envelope::Residual).iter().enumerate() {
        fields.clear();
        fields.extend_from_slice(exact.unwrap_or_default());
        for &(place, shred) in &typed {
            let column = batch.column(place);
            if column.is_valid(row) {
                Row::push_field(&mut fields, shred.column, value_at(column, shred.class, row));
            }
        }
        residuals.append_value(&fields);
    }
    let residuals: BinaryViewArray = residuals.finish();
    replace(batch, [(Envelope::Residual.field().into(), Arc::new(residuals) as _)])
}

fn value_at(column: &ArrayRef, class: StorageClass, row: usize) -> ValueRef<'_> {
    match class {
        StorageClass::Integer => ValueRef::Integer(column.as_primitive::<Int64Type>().value(row)),
        StorageClass::Real => ValueRef::Real(column.as_primitive::<Float64Type>().value(row)),
        StorageClass::Text => ValueRef::Text(column.as_string_view().value(row).as_bytes()),
        StorageClass::Blob => ValueRef::Blob(column.as_binary_view().value(row)),
    }
}

/// Writes each default into the rows, other than deletes, that are older than its column.
pub fn fill_defaults(batch: &RecordBatch, defaults: &[AddedDefault]) -> RecordBatch {
    let (versions, ops) = (batch.ints(Envelope::Version), batch.ints(Envelope::Op));
    let filled = defaults.iter().filter_map(|default| {
        let is_older = |row: usize| {
            versions[row] < default.added_in.0 as i32 && ops[row] != layout::op_number(Op::Delete)
        };
        let older =
            BooleanArray::from(arrow::buffer::BooleanBuffer::collect_bool(ops.len(), is_older));
        if older.true_count() == 0 {
            return None;
        }
        let field = default.shred.field();
        let nulls = || arrow::array::new_null_array(field.data_type(), ops.len());
        let stored = batch.column_by_name(field.name()).cloned().unwrap_or_else(nulls);
        let mut value = Typed::new(default.shred.class, 1);
        value.set(0, default.value.as_ref());
        let filled =
            arrow::compute::kernels::zip::zip(&older, &Scalar::new(value.finish(1)), &stored);
        Some((Arc::new(field), filled.expect("both sides have one type and length")))
    });
    replace(batch, filled)
}

/// Sets columns by name, adding those that the batch lacks.
pub fn replace(
    batch: &RecordBatch,
    new: impl IntoIterator<Item = (FieldRef, ArrayRef)>,
) -> RecordBatch {
    let (mut fields, mut columns) =
        (batch.schema_ref().fields().to_vec(), batch.columns().to_vec());
    for (field, column) in new {
        match fields.iter().position(|old| old.name() == field.name()) {
            Some(place) => columns[place] = column,
            None => {
                fields.push(field);
                columns.push(column);
            }
        }
    }
    batch_of(Arc::new(Schema::new(fields)), columns, batch.num_rows())
}
