//! Adds virtual generated columns to a scan's batches.

use super::scratch::{self, Copied, Failure};
use super::variants::Variants;
use super::{Batches, name_of};
use crate::errors::from_lake;
use crate::mixed::MixedBuilder;
use crate::tables::{OtherVersion, stored};
use datafusion::arrow::array::{AsArray, BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::{Int32Type, UInt64Type};
use datafusion::common::{DataFusionError, Result};
use futures::StreamExt;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_lake::layout::{Envelope, op_number};
use tidewater_lake::{App, Rows, Scan};
use tidewater_model::changes::Op;
use tidewater_model::schema::{AppVersion, Column, Generated, Table};
use tidewater_model::{Code, ColumnId, DbId, Error, ValueRef};
use tidewater_schema::from_sqlite;
use tidewater_schema::sql::{commas, quote};

pub fn virtual_columns(table: &Table) -> impl Iterator<Item = &Column> {
    table.columns.iter().filter(|column| column.generated == Some(Generated::Virtual))
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Generator {
    table: Copied,
    outputs: Vec<(ColumnId, String)>,
    #[serde(default)]
    variants: Variants<Copied>,
}

impl Generator {
    /// For those of `columns` that are virtual, if any is.
    pub async fn new(
        app: &App,
        table: &Table,
        columns: &[ColumnId],
        others: impl Future<Output = Result<Vec<OtherVersion>, Error>>,
    ) -> Result<Option<Self>, Error> {
        let wanted = virtual_columns(table).filter(|column| columns.contains(&column.id));
        let outputs: Vec<_> = wanted.map(|column| (column.id, column.name.clone())).collect();
        let is_wanted = |name: &str| outputs.iter().any(|output| output.1 == name);
        if outputs.is_empty() {
            return Ok(None);
        }
        let copy_at = |version: &AppVersion| Copied::new((app, version), table, false, is_wanted);
        let table = copy_at(&app.version)?;
        let variants = Variants::of(&others.await?, &table, copy_at)?;
        Ok(Some(Self { table, outputs, variants }))
    }

    /// Has the scan read the columns' inputs in their place.
    pub fn widen(&self, scan: &mut Scan) {
        scan.shreds.retain(|shred| self.outputs.iter().all(|output| output.0 != shred.column));
        scan.envelope.retain(|column| *column != Envelope::Op);
        scan.envelope.push(Envelope::Op);
        self.table.widen(scan);
        for copy in self.variants.copies() {
            scratch::add_missing(&mut scan.envelope, std::iter::once(Envelope::DbId));
            copy.widen(scan);
        }
    }

    pub fn extend(self: Arc<Self>, batches: Batches, rows: Rows) -> Batches {
        let mut connections = Vec::new();
        let extend = move |batch: Result<RecordBatch>| {
            self.extend_one(&mut connections, batch?).map_err(|failure| {
                let names = commas(self.outputs.iter().map(|output| &output.1));
                let subject = format!("the generated column {names} of {}", self.table.name);
                match failure {
                    // A home takes no write for which a formula fails, so this one is older than that.
                    Failure::Sqlite(why) if rows != Rows::Live => from_lake(Code::PastRetention.error(format!(
                        "{subject} can't be computed for a change from before its formula: {why}. Read \
                         the whole table again, and follow its changes from the snapshot of that reply"
                    ))),
                    other => other.of(&subject),
                }
            })
        };
        batches.map(extend).boxed()
    }

    fn extend_one(
        &self,
        connections: &mut Vec<Connection>,
        batch: RecordBatch,
    ) -> Result<RecordBatch, Failure> {
        let tables = std::iter::once(&self.table).chain(self.variants.copies());
        for table in tables.clone().skip(connections.len()) {
            let new = scratch::open(None)?;
            new.execute(&table.create, [])?;
            connections.push(new);
        }
        // Which of the tables each row goes to. A delete has only its key, and so nothing to generate from.
        let ops = stored(&batch, Envelope::Op.name())?.as_primitive::<Int32Type>().values();
        let mut places =
            Vec::from_iter(ops.iter().map(|op| (*op != op_number(Op::Delete)).then_some(0)));
        if self.variants.copies().next().is_some() {
            let ids = stored(&batch, Envelope::DbId.name())?.as_primitive::<UInt64Type>();
            for (place, id) in places.iter_mut().zip(ids.values()) {
                *place = place.map(|_| self.variants.place_of(DbId(*id)));
            }
        }
        let names = commas(self.outputs.iter().map(|output| quote(&output.1)));
        let select = format!("SELECT {names} FROM {}", quote(&self.table.name));
        let mut selects = Vec::new();
        for (place, (table, connection)) in tables.zip(connections.iter()).enumerate() {
            let is_its =
                BooleanArray::from(Vec::from_iter(places.iter().map(|it| *it == Some(place))));
            let rows = filter_record_batch(&batch, &is_its).map_err(DataFusionError::from)?;
            table.empty(connection)?;
            table.insert(connection, &rows)?;
            selects.push(connection.prepare_cached(&select)?);
        }

        // With no index, rows come back as they went in.
        let mut rows = Vec::from_iter(selects.iter_mut().map(|it| it.raw_query()));
        let mut columns: Vec<_> = self.outputs.iter().map(|_| MixedBuilder::default()).collect();
        for place in places {
            let row = if let Some(place) = place { rows[place].next()? } else { None };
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
