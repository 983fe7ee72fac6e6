//! One column of a scan's batch, with each value exactly as it was written.

use crate::cells::Cells;
use crate::computed::name_of;
use datafusion::arrow::array::{ArrayRef, AsArray, BinaryViewArray, RecordBatch};
use datafusion::common::{Result, internal_datafusion_err};
use tidewater_lake::layout::{Envelope, Shred};
use tidewater_model::changes::Row;
use tidewater_model::{ColumnId, ValueRef};

pub struct Written<'a> {
    column: Option<ColumnId>,
    /// In each row, at most one of them is not NULL.
    parts: Vec<Cells>,
    /// It has the bytes of any text that isn't UTF-8. A computed column has no need of it.
    residual: Option<&'a BinaryViewArray>,
    rows: usize,
}

impl<'a> Written<'a> {
    /// `shreds` are all of one column's. The batch must have the residual too, unless it has the column
    /// as SQLite has computed it.
    pub fn of(batch: &'a RecordBatch, shreds: &[Shred]) -> Result<Self> {
        let (column, rows) = (shreds.first().map(|shred| shred.column), batch.num_rows());
        if let Some(computed) = column.and_then(|it| batch.column_by_name(&name_of(it))) {
            return Ok(Self { column, parts: vec![Cells::of(computed)?], residual: None, rows });
        }
        let parts = shreds.iter().map(|shred| Cells::of(stored(batch, &shred.name())?));
        Ok(Self {
            column,
            parts: parts.collect::<Result<_>>()?,
            residual: Some(stored(batch, Envelope::Residual.name())?.as_binary_view()),
            rows,
        })
    }

    /// How many of its values are not NULL.
    pub fn count(&self) -> usize {
        self.parts.iter().map(Cells::count).sum()
    }

    pub fn values(&self) -> Vec<ValueRef<'_>> {
        let mut values = vec![ValueRef::Null; self.rows];
        for part in &self.parts {
            for (slot, value) in values.iter_mut().zip(part.iter()) {
                if value != ValueRef::Null {
                    *slot = value;
                }
            }
        }
        for (slot, fields) in values.iter_mut().zip(self.residual.into_iter().flatten()) {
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
