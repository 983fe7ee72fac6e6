//! A table of the lake, for DataFusion's planner.

use super::pushdown::Bounds;
use super::{Column, LakeScan, Reader, ScanSpec, Source};
use crate::errors::from_lake;
use crate::mixed::{self, Collation};
use async_trait::async_trait;
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::try_join_all;
use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_lake::{ALL_DATABASES, AddedDefault, Rows, Scan, View};
use tidewater_model::schema::Table;
use tidewater_model::{AppId, ColumnId, DbId, ShardId, TableId};

/// With more names than this, one pass over all databases beats finding each.
const MAX_NAMES_TO_FIND: usize = 8;
/// About a row group, which is the least that a partition can be given.
const ROWS_A_PARTITION: u64 = 32_768;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Live,
    History,
}

#[derive(Clone)]
pub struct LakeTable {
    reader: Reader,
    view: View,
    app: AppId,
    table: TableId,
    pub kind: Kind,
    columns: Vec<Column>,
    defaults: Vec<AddedDefault>,
    collations: Vec<(ColumnId, Collation)>,
    in_stored_order: bool,
}

impl LakeTable {
    pub fn new(
        reader: Reader,
        view: View,
        app: AppId,
        table: &Table,
        kind: Kind,
        columns: Vec<Column>,
    ) -> Self {
        let defaults = table.columns.iter().filter_map(AddedDefault::of).collect();
        let (collations, table) = (Collation::declared_in(table), table.id);
        Self {
            reader,
            view,
            app,
            table,
            kind,
            columns,
            defaults,
            collations,
            in_stored_order: false,
        }
    }

    /// One for each column.
    pub fn collations(&self) -> Vec<Option<Collation>> {
        let of = |column: &Column| {
            let id = column.source.shreds().first()?.column;
            self.collations.iter().find(|it| it.0 == id).map(|it| it.1)
        };
        self.columns.iter().map(of).collect()
    }

    /// The same table with a twin for each widened column, if it has any.
    pub fn with_twins(&self) -> Option<Self> {
        let twin = |column: &Column| match &column.source {
            Source::Widened(shreds) => Some(Column {
                name: mixed::twin_name(&column.name),
                source: Source::Mixed(shreds.into()),
            }),
            _ => None,
        };
        let mut wider = self.clone();
        wider.columns.extend(self.columns.iter().filter_map(twin));
        (wider.columns.len() > self.columns.len()).then_some(wider)
    }

    /// The same table as one stream, in order of shard, database id and key.
    pub fn in_stored_order(&self) -> Self {
        Self { in_stored_order: true, ..self.clone() }
    }

    async fn slices(&self, bounds: &Bounds) -> Result<Vec<(ShardId, RangeInclusive<DbId>)>> {
        let shards = (0..self.view.shards).map(ShardId);
        let Some(names) = bounds.names.as_ref().filter(|names| names.len() <= MAX_NAMES_TO_FIND)
        else {
            return Ok(shards.map(|shard| (shard, ALL_DATABASES)).collect());
        };
        let searches = shards.flat_map(|shard| names.iter().map(move |name| (shard, name)));
        let found = searches
            .map(|(shard, name)| self.reader.lake.databases_named(name, self.view.cut, shard));
        let found = try_join_all(found.collect::<Vec<_>>()).await.map_err(from_lake)?;
        Ok(found.concat().into_iter().map(|db| (db.shard(self.view.shards), db..=db)).collect())
    }

    fn lake_scan(&self, columns: &[Column], bounds: &Bounds) -> Scan {
        let envelope: BTreeSet<_> = columns.iter().filter_map(|c| c.source.envelope()).collect();
        let shreds: BTreeSet<_> = columns.iter().flat_map(|c| c.source.shreds()).copied().collect();
        let defaults = self.defaults.iter().filter(|default| shreds.contains(&default.shred));
        let Bounds { after_snapshot, after_time, .. } = *bounds;
        Scan {
            cut: self.view.cut,
            shard: ShardId(0),
            app: self.app,
            table: self.table,
            rows: match self.kind {
                Kind::Live => Rows::Live,
                Kind::History => Rows::Changes { after_snapshot, after_time },
            },
            databases: ALL_DATABASES,
            envelope: envelope.into_iter().collect(),
            defaults: defaults.cloned().collect(),
            shreds: shreds.into_iter().collect(),
        }
    }
}

impl fmt::Debug for LakeTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} rows of table {} of app {}", self.kind, self.table, self.app)
    }
}

#[async_trait]
impl TableProvider for LakeTable {
    fn schema(&self) -> SchemaRef {
        Arc::new(Schema::new(self.columns.iter().map(Column::field).collect::<Vec<_>>()))
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        let use_of = |filter: &&Expr| match Bounds::of([*filter]) == Bounds::default() {
            true => TableProviderFilterPushDown::Unsupported,
            false => TableProviderFilterPushDown::Inexact,
        };
        Ok(filters.iter().map(use_of).collect())
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let columns = match projection {
            Some(places) => places.iter().map(|place| self.columns[*place].clone()).collect(),
            None => self.columns.clone(),
        };
        let bounds = Bounds::of(filters);
        let whole = self.lake_scan(&columns, &bounds);
        let slices = self.slices(&bounds).await?.into_iter();
        let scans: Vec<_> =
            slices.map(|(shard, databases)| Scan { shard, databases, ..whole.clone() }).collect();
        let rows =
            try_join_all(scans.iter().map(|scan| self.reader.lake.estimate_rows(scan))).await;
        let estimated_rows: u64 = rows.map_err(from_lake)?.into_iter().sum();
        let useful = scans.len().max((estimated_rows / ROWS_A_PARTITION) as usize);
        let partitions = match self.in_stored_order {
            true => 1,
            false => useful.clamp(1, session.config().target_partitions()),
        };
        let spec = ScanSpec {
            columns,
            scans,
            partitions,
            estimated_rows,
            in_stored_order: self.in_stored_order,
        };
        Ok(Arc::new(LakeScan::new(self.reader.clone(), spec)))
    }
}
