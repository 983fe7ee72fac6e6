//! Adds virtual generated columns to a scan's batches.

use super::scratch::{self, Copied, Failure};
use super::{Batches, name_of};
use crate::mixed::MixedBuilder;
use crate::tables::stored;
use datafusion::arrow::array::{AsArray, BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::Int32Type;
use datafusion::common::{DataFusionError, Result};
use futures::StreamExt;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_lake::layout::{Envelope, op_number};
use tidewater_lake::{App, Scan};
use tidewater_model::changes::Op;
use tidewater_model::schema::{Column, Generated, Table};
use tidewater_model::{ColumnId, Error, ValueRef};
use tidewater_schema::from_sqlite;
use tidewater_schema::sql::{commas, quote};

pub fn virtual_columns(table: &Table) -> impl Iterator<Item = &Column> {
    table.columns.iter().filter(|column| column.generated == Some(Generated::Virtual))
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Generator {
    table: Copied,
    outputs: Vec<(ColumnId, String)>,
}

impl Generator {
    /// For those of `columns` that are virtual, if any is.
    pub fn new(app: &App, table: &Table, columns: &[ColumnId]) -> Result<Option<Self>, Error> {
        let wanted = virtual_columns(table).filter(|column| columns.contains(&column.id));
        let outputs: Vec<_> = wanted.map(|column| (column.id, column.name.clone())).collect();
        let is_wanted = |name: &str| outputs.iter().any(|output| output.1 == name);
        let table = (!outputs.is_empty()).then(|| Copied::new(app, table, false, is_wanted));
        Ok(table.transpose()?.map(|table| Self { table, outputs }))
    }

    /// Has the scan read the columns' inputs in their place.
    pub fn widen(&self, scan: &mut Scan) {
        scan.shreds.retain(|shred| self.outputs.iter().all(|output| output.0 != shred.column));
        scan.envelope.retain(|column| *column != Envelope::Op);
        scan.envelope.push(Envelope::Op);
        self.table.widen(scan);
    }

    pub fn extend(self: Arc<Self>, batches: Batches) -> Batches {
        let mut connection = None;
        let extend = move |batch: Result<RecordBatch>| {
            self.extend_one(&mut connection, batch?).map_err(|failure| {
                let names = commas(self.outputs.iter().map(|output| &output.1));
                failure.of(&format!("the generated column {names} of {}", self.table.name))
            })
        };
        batches.map(extend).boxed()
    }

    fn extend_one(
        &self,
        connection: &mut Option<Connection>,
        batch: RecordBatch,
    ) -> Result<RecordBatch, Failure> {
        let connection = match connection {
            Some(open) => open,
            None => {
                let new = scratch::open(None)?;
                new.execute(&self.table.create, [])?;
                connection.insert(new)
            }
        };
        // A delete has only its key, and so nothing to generate from.
        let ops = stored(&batch, Envelope::Op.name())?.as_primitive::<Int32Type>();
        let is_whole = BooleanArray::from_unary(ops, |op| op != op_number(Op::Delete));
        let whole = filter_record_batch(&batch, &is_whole).map_err(DataFusionError::from)?;
        self.table.empty(connection)?;
        self.table.insert(connection, &whole)?;

        // With no index, rows come back as they went in.
        let names = commas(self.outputs.iter().map(|output| quote(&output.1)));
        let select = format!("SELECT {names} FROM {}", quote(&self.table.name));
        let mut select = connection.prepare_cached(&select)?;
        let mut rows = select.query([])?;
        let mut columns: Vec<_> = self.outputs.iter().map(|_| MixedBuilder::default()).collect();
        for is_whole in is_whole.values() {
            let row = if is_whole { rows.next()? } else { None };
            for (place, column) in columns.iter_mut().enumerate() {
                let value = row.map(|row| row.get_ref(place)).transpose()?;
                column.push(value.map_or(ValueRef::Null, from_sqlite));
            }
        }
        let names = batch.schema_ref().fields().iter().map(|field| field.name().clone());
        let new = self.outputs.iter().zip(columns).map(|(it, new)| (name_of(it.0), new.finish()));
        let all = names.zip(batch.columns().iter().cloned()).chain(new);
        Ok(RecordBatch::try_from_iter(all).map_err(DataFusionError::from)?)
    }
}
