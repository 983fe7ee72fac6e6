//! One column of a scan's batch, with each value exactly as it was written.

use crate::cells::Cells;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, RecordBatch};
use datafusion::common::{Result, internal_datafusion_err};
use tidewater_lake::layout::{Envelope, Shred};
use tidewater_model::changes::Row;
use tidewater_model::{ColumnId, ValueRef};

pub struct Written<'a> {
    column: Option<ColumnId>,
    /// In each row, at most one of them is not NULL.
    parts: Vec<Cells>,
    /// It has the bytes of any text that isn't UTF-8.
    residual: &'a BinaryViewArray,
}

impl<'a> Written<'a> {
    /// `shreds` are all of one column's. The batch must have the residual too.
    pub fn of(batch: &'a RecordBatch, shreds: &[Shred]) -> Result<Self> {
        let parts = shreds.iter().map(|shred| Cells::of(stored(batch, &shred.name())?));
        Ok(Self {
            column: shreds.first().map(|shred| shred.column),
            parts: parts.collect::<Result<_>>()?,
            residual: stored(batch, Envelope::Residual.name())?.as_binary_view(),
        })
    }

    pub fn values(&self) -> Vec<ValueRef<'_>> {
        let mut values = vec![ValueRef::Null; self.residual.len()];
        for part in &self.parts {
            for (slot, value) in values.iter_mut().zip(part.iter()) {
                if value != ValueRef::Null {
                    *slot = value;
                }
            }
        }
        for (slot, fields) in values.iter_mut().zip(self.residual) {
            let mut fields = fields.into_iter().flat_map(|fields| Row(fields).fields());
            if let Some((_, exact)) = fields.find(|field| Some(field.0) == self.column) {
                *slot = exact;
            }
        }
        values
    }
}

pub fn stored<'a>(batch: &'a RecordBatch, name: &str) -> Result<&'a ArrayRef> {
    batch.column_by_name(name).ok_or_else(|| internal_datafusion_err!("no {name} in scan"))
}
