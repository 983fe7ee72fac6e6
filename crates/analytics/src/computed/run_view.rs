//! Runs a view in each database of a slice: loads the tables that it reads, and selects from it.

use super::scratch::{self, Copied, Failure};
use super::{Batches, ViewQuery, name_of};
use crate::errors::{crashed, from_lake};
use crate::mixed::MixedBuilder;
use crate::tables::{Namesakes, Reader, stored};
use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, StringViewBuilder};
use datafusion::arrow::datatypes::UInt64Type;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::{DataFusionError, Result};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use rusqlite::Connection;
use std::sync::Arc;
use tidewater_lake::Scan;
use tidewater_lake::layout::Envelope;
use tidewater_model::{DbId, ValueRef, Version};
use tidewater_schema::sql::quote;
use tidewater_schema::{Repeatable, from_sqlite};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

/// A batch is sent at about this many bytes of values.
const BATCH_BYTES: usize = 1 << 20;
/// How often SQLite looks whether the query has been cancelled.
const STEPS_A_LOOK: i32 = 10_000;

impl ViewQuery {
    /// `scan` names the moment and the databases. Rows come in order of database.
    pub fn rows(self: Arc<Self>, reader: Reader, scan: Scan, namesakes: Namesakes) -> Batches {
        let started = async move {
            let (sender, mut batches) = mpsc::channel(2);
            let running = SpawnedTask::spawn_blocking(move || {
                let mut subject = format!("the view {}", self.name);
                self.run(&reader, &scan, &namesakes, sender, &mut subject)
                    .map_err(|it| it.of(&subject))
            });
            let ended = async { running.await.unwrap_or_else(|_| Err(from_lake(crashed()))) };
            let failure = stream::once(ended).try_filter_map(async |()| Ok(None));
            stream::poll_fn(move |cx| batches.poll_recv(cx)).map(Ok).chain(failure)
        };
        stream::once(started).flatten().boxed()
    }

    fn run(
        &self,
        reader: &Reader,
        scan: &Scan,
        namesakes: &Namesakes,
        sender: mpsc::Sender<RecordBatch>,
        subject: &mut String,
    ) -> Result<(), Failure> {
        let databases = Handle::current().block_on(reader.lake.databases_in(scan));
        let databases = databases.map_err(from_lake)?;
        let copies = std::iter::once(&self.tables).chain(self.variants.copies());
        let mut scratches = Vec::new();
        for tables in copies {
            let file = reader.disk.create_tmp_file("a view")?;
            let mut connection = scratch::open(file.path())?;
            Repeatable::install(&connection)?.start(self.now, 0, Version(0));
            let watched = sender.clone();
            connection.progress_handler(STEPS_A_LOOK, Some(move || watched.is_closed()))?;
            connection.set_prepared_statement_cache_capacity(1024);
            for sql in tables.iter().map(|table| &table.create).chain(&self.objects) {
                connection.execute(sql, [])?;
            }
            let feeds = Vec::from_iter(tables.iter().map(|it| Feed::new(reader, scan, it)));
            scratches.push((connection, feeds, file));
        }
        let select = format!("SELECT * FROM {}", quote(&self.name));
        let mut output = ViewBatch::new(self);
        for (db, name) in databases {
            *subject = format!("the view {} of {name}", self.name);
            let (connection, feeds, _) = &mut scratches[self.variants.place_of(db)];
            let mut select = connection.prepare_cached(&select)?;
            feeds.iter_mut().try_for_each(|feed| feed.load(connection, db))?;
            let name = namesakes.shown(db, &name);
            let mut rows = select.query([])?;
            while let Some(row) = rows.next()? {
                output.push(&name, row)?;
                if output.bytes >= BATCH_BYTES && sender.blocking_send(output.take()?).is_err() {
                    return Ok(());
                }
            }
        }
        drop(sender.blocking_send(output.take()?));
        Ok(())
    }
}

/// One table's live rows, in order of database.
struct Feed<'a> {
    table: &'a Copied,
    batch: Option<RecordBatch>,
    rest: BoxStream<'static, tidewater_model::Result<RecordBatch>>,
}

impl<'a> Feed<'a> {
    fn new(reader: &Reader, scan: &Scan, table: &'a Copied) -> Self {
        let (envelope, shreds, defaults) = (vec![Envelope::DbId], Vec::new(), Vec::new());
        let mut scan = Scan { table: table.id, envelope, shreds, defaults, ..scan.clone() };
        table.widen(&mut scan);
        Self { table, batch: None, rest: reader.lake.scan(scan).fuse().boxed() }
    }

    /// Puts one database's rows in place of the last one's.
    fn load(&mut self, connection: &Connection, db: DbId) -> Result<(), Failure> {
        self.table.empty(connection)?;
        while let Some(batch) = self.next()? {
            let ids = stored(&batch, Envelope::DbId.name())?.as_primitive::<UInt64Type>().values();
            let start = ids.partition_point(|id| *id < db.0);
            let end = ids.partition_point(|id| *id <= db.0);
            self.table.insert(connection, &batch.slice(start, end - start))?;
            if end < ids.len() {
                self.batch = Some(batch.slice(end, ids.len() - end));
                break;
            }
        }
        Ok(())
    }

    fn next(&mut self) -> Result<Option<RecordBatch>> {
        match self.batch.take() {
            Some(batch) => Ok(Some(batch)),
            None => Handle::current().block_on(self.rest.try_next()).map_err(from_lake),
        }
    }
}

struct ViewBatch<'a> {
    view: &'a ViewQuery,
    names: StringViewBuilder,
    columns: Vec<MixedBuilder>,
    bytes: usize,
}

impl<'a> ViewBatch<'a> {
    fn new(view: &'a ViewQuery) -> Self {
        let columns = view.columns.iter().map(|_| MixedBuilder::default()).collect();
        Self { view, names: StringViewBuilder::new(), columns, bytes: 0 }
    }

    fn push(&mut self, database: &str, row: &rusqlite::Row) -> rusqlite::Result<()> {
        self.names.append_value(database);
        for (place, column) in self.columns.iter_mut().enumerate() {
            let value = from_sqlite(row.get_ref(place)?);
            if let ValueRef::Text(bytes) | ValueRef::Blob(bytes) = value {
                self.bytes += bytes.len();
            }
            self.bytes += 32;
            column.push(value);
        }
        Ok(())
    }

    fn take(&mut self) -> Result<RecordBatch, DataFusionError> {
        let Self { view, mut names, columns, .. } = std::mem::replace(self, Self::new(self.view));
        let names = (Envelope::DbName.name().to_owned(), Arc::new(names.finish()) as ArrayRef);
        let columns = view.columns.iter().zip(columns).map(|(id, it)| (name_of(*id), it.finish()));
        Ok(RecordBatch::try_from_iter(columns.chain([names]))?)
    }
}
