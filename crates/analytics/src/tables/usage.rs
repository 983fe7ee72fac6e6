//! `_usage`: a row for each of an app's databases and each hour in which it was used or sized.

use super::Erased;
use super::pushdown::{Bounds, at_most, exceeds};
use crate::errors::from_lake;
use async_trait::async_trait;
use datafusion::arrow::array::*;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::stream::{self, BoxStream, Peekable};
use futures::{StreamExt, TryStreamExt};
use std::collections::{BTreeMap, HashMap, HashSet, btree_map};
use std::fmt;
use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use tidewater_lake::{ALL_DATABASES, Focus, Lake, Rows, Scan, View};
use tidewater_model::usage::{Batch, Counts, Hour};
use tidewater_model::{AppId, DbId, Error, ShardId, SnapshotId, TableId, Timestamp};

pub const USAGE: &str = "_usage";
/// About what a database takes while the table is read, apart from its name.
const BYTES_A_DATABASE: usize = 128;

static SCHEMA: LazyLock<SchemaRef> = LazyLock::new(|| {
    let hour = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    let keys = [("_db", DataType::Utf8View), ("_db_id", DataType::Int64), ("hour", hour)];
    let counts = ["requests", "rows_read", "rows_written", "stored_bytes"];
    let all = keys.into_iter().chain(counts.map(|name| (name, DataType::Int64)));
    Schema::new(Vec::from_iter(all.map(|(name, of)| Field::new(name, of, false)))).into()
});

#[derive(Clone)]
pub struct UsageTable {
    lake: Lake,
    app: AppId,
    view: View,
    erased: Erased,
    filters: Vec<Expr>,
}

/// Holds the sums of one hour at a time.
struct Reading {
    lake: Lake,
    names: HashMap<DbId, Option<String>>,
    batches: Peekable<BoxStream<'static, Result<Batch, Error>>>,
    hour: Timestamp,
    sums: btree_map::IntoIter<DbId, Counts>,
    _memory: MemoryReservation,
}

impl UsageTable {
    pub fn new(lake: Lake, app: AppId, view: View, erased: Erased) -> Self {
        Self { lake, app, view, erased, filters: Vec::new() }
    }

    fn hours(&self) -> RangeInclusive<Hour> {
        let after = self.filters.iter().filter_map(|it| exceeds(it, "hour")).max();
        let last = self.filters.iter().filter_map(|it| at_most(it, "hour")).min();
        Hour::after(Timestamp(after.unwrap_or(0)))..=Hour::of(Timestamp(last.unwrap_or(i64::MAX)))
    }

    /// Each of the app's databases, with its name if its rows are wanted.
    async fn names(&self, memory: &MemoryReservation) -> Result<HashMap<DbId, Option<String>>> {
        let Bounds { names: named, ids, .. } = Bounds::of(&self.filters);
        let (mut pages, mut names) = (self.lake.names_in(self.app, self.view), HashMap::new());
        while let Some(page) = pages.try_next().await.map_err(from_lake)? {
            memory.try_grow(page.iter().map(|it| BYTES_A_DATABASE + it.1.len()).sum())?;
            for (db, name) in page {
                let is_wanted = named.as_ref().is_none_or(|it| it.contains(&name))
                    && ids.as_ref().is_none_or(|it| it.contains(&db));
                names.insert(db, is_wanted.then_some(name));
            }
        }
        self.leave_out_erased(&mut names).await.map_err(from_lake)?;
        Ok(names)
    }

    /// Erasures do to it what they do to the history of any of the app's tables.
    async fn leave_out_erased(
        &self,
        names: &mut HashMap<DbId, Option<String>>,
    ) -> Result<(), Error> {
        let register = self.lake.erasures(&*self.lake.head().await?).await?;
        let erased = register.hidden_between(SnapshotId(0), self.erased.to);
        let wanted = erased.filter(|db| names.get_mut(db).and_then(Option::take).is_some());
        let scan = Scan {
            cut: self.view.cut,
            shard: ShardId::WHOLE,
            app: self.app,
            table: TableId(1),
            rows: Rows::since(*self.hours().start()),
            databases: ALL_DATABASES,
            envelope: Vec::new(),
            shreds: Vec::new(),
            defaults: Vec::new(),
            focus: Focus { erased_to: Some(self.erased.to), ..Focus::on(wanted) },
        };
        self.erased.check(&self.lake, &scan, self.view).await
    }

    async fn start(self, memory: MemoryReservation) -> Result<Reading> {
        let (names, hours) = (self.names(&memory).await?, self.hours());
        let batches = match hours.is_empty() {
            true => stream::empty().boxed(),
            false => self.lake.usage(self.app, self.view.cut, hours).await.map_err(from_lake)?,
        };
        let (lake, batches, (hour, sums)) = (self.lake, batches.peekable(), Default::default());
        Ok(Reading { lake, names, batches, hour, sums, _memory: memory })
    }
}

impl Reading {
    /// Says whether there was one.
    async fn add_up_next_hour(&mut self) -> Result<bool, Error> {
        let mut next = self.batches.try_next().await?;
        let Some(hour) = next.as_ref().map(|it| it.hour) else { return Ok(false) };
        let (mut sums, mut seen) = (BTreeMap::<DbId, Counts>::new(), HashSet::new());
        while let Some(Batch { id, databases, .. }) = next {
            for (db, counts) in seen.insert(id).then_some(databases).into_iter().flatten() {
                match self.names.get(&db) {
                    Some(Some(_)) => sums.entry(db).or_default().add(counts),
                    Some(None) => {}
                    None => self.lake.check_names_are_kept(hour)?,
                }
            }
            tokio::task::consume_budget().await;
            let is_of_hour = |it: &Result<Batch, _>| !it.as_ref().is_ok_and(|it| it.hour != hour);
            next = Pin::new(&mut self.batches).next_if(is_of_hour).await.transpose()?;
        }
        (self.hour, self.sums) = (hour.start(), sums.into_iter());
        Ok(true)
    }

    async fn next(&mut self, most_rows: usize) -> Result<Option<RecordBatch>> {
        while self.sums.len() == 0 {
            if !self.add_up_next_hour().await.map_err(from_lake)? {
                return Ok(None);
            }
        }
        let rows = Vec::from_iter(self.sums.by_ref().take(most_rows));
        let numbers = |of: fn(&(DbId, Counts)) -> u64| -> ArrayRef {
            Arc::new(Int64Array::from_iter_values(rows.iter().map(|it| of(it) as i64)))
        };
        let names = StringViewArray::from_iter(rows.iter().map(|it| self.names[&it.0].as_deref()));
        let hours = TimestampMicrosecondArray::from_value(self.hour.0, rows.len());
        let columns: Vec<ArrayRef> = vec![
            Arc::new(names),
            numbers(|it| it.0.0),
            Arc::new(hours.with_timezone("UTC")),
            numbers(|it| it.1.requests),
            numbers(|it| it.1.rows_read),
            numbers(|it| it.1.rows_written),
            numbers(|it| it.1.stored_bytes),
        ];
        Ok(Some(RecordBatch::try_new(SCHEMA.clone(), columns)?))
    }
}

impl fmt::Debug for UsageTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "usage of app {}", self.app)
    }
}

impl PartitionStream for UsageTable {
    fn schema(&self) -> &SchemaRef {
        &SCHEMA
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let memory = MemoryConsumer::new(USAGE).register(context.memory_pool());
        let most_rows = context.session_config().batch_size();
        let batches = stream::once(self.clone().start(memory)).map_ok(move |reading| {
            stream::try_unfold(reading, move |mut reading| async move {
                Result::<_>::Ok(reading.next(most_rows).await?.map(|batch| (batch, reading)))
            })
        });
        Box::pin(RecordBatchStreamAdapter::new(SCHEMA.clone(), batches.try_flatten()))
    }
}

#[async_trait]
impl TableProvider for UsageTable {
    fn schema(&self) -> SchemaRef {
        SCHEMA.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        _: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let rows = Arc::new(Self { filters: filters.into(), ..self.clone() });
        Ok(Arc::new(StreamingTableExec::try_new(
            SCHEMA.clone(),
            vec![rows],
            projection,
            [],
            false,
            None,
        )?))
    }
}
