//! Slices of the databases, which cores and nodes take in turn, and what operators over them share.

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Statistics;
use datafusion::common::stats::Precision;
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::{Partitioning, PlanProperties, StatisticsArgs};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_lake::{ALL_DATABASES, Lake, Scan};
use tidewater_model::{DbId, Result, ShardId};

/// A slice begins and ends inside a row group of each run, so smaller ones would waste decoding.
const LEAST_ROWS: u64 = 250_000;
/// Enough for every core of a few nodes to have several.
const SLICES_A_SHARD: u64 = 8;
/// A join of computed rows holds one slice's for each core.
pub const MOST_ROWS: u64 = 500_000;
/// A guess at the size of a value. It only has to tell a join which side is the smaller.
const BYTES_A_VALUE: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slice {
    pub shard: ShardId,
    pub databases: RangeInclusive<DbId>,
    /// About how many the files hold, live or not.
    pub rows: u64,
}

impl Slice {
    /// Every database once, in order of shard and id.
    pub async fn all(lake: &Lake, scan: &Scan, shards: u32) -> Result<Vec<Self>> {
        let of_shard = async |shard| {
            let scan = Scan { shard, databases: ALL_DATABASES, ..scan.clone() };
            let rows = lake.estimate_rows(&scan).await?;
            let count = (rows / LEAST_ROWS).clamp(1, SLICES_A_SHARD).max(rows.div_ceil(MOST_ROWS));
            let ranges = lake.split_databases(&scan, count).await?;
            let rows = rows / ranges.len() as u64;
            Result::<Vec<_>>::Ok(
                ranges.into_iter().map(|databases| Self { shard, databases, rows }).collect(),
            )
        };
        Ok(try_join_all(ShardId::all(shards).map(of_shard).collect::<Vec<_>>()).await?.concat())
    }

    pub fn of(&self, scan: &Scan) -> Scan {
        Scan { shard: self.shard, databases: self.databases.clone(), ..scan.clone() }
    }

    pub fn rows_in(slices: &[Self]) -> u64 {
        slices.iter().map(|slice| slice.rows).sum()
    }

    /// The `part`th of `parts` stretches with about as many rows. Shards differ by up to twice, as
    /// each cuts its bases in its own time.
    pub fn share(slices: &[Self], part: usize, parts: usize) -> &[Self] {
        let weight = |slice: &Self| u128::from(slice.rows) + 1;
        let all: u128 = slices.iter().map(weight).sum();
        let start_of = |part: usize| {
            let mut before = 0;
            let is_earlier = |slice: &&Self| {
                before += weight(slice);
                (2 * before - weight(slice)) * (parts as u128) < 2 * all * part as u128
            };
            slices.iter().take_while(is_earlier).count()
        };
        &slices[start_of(part)..start_of(part + 1)]
    }

    /// Joins neighbours, up to `most_rows`. Every slice opens all its shard's small files, so one
    /// core shouldn't take more slices than it must.
    pub fn joined(slices: &[Self], most_rows: u64) -> Vec<Self> {
        let mut joined: Vec<Self> = Vec::new();
        for slice in slices {
            let is_before = |last: &&mut Self| {
                last.shard == slice.shard
                    && last.databases.end().0.checked_add(1) == Some(slice.databases.start().0)
                    && last.rows + slice.rows <= most_rows
            };
            match joined.last_mut().filter(is_before) {
                Some(last) => {
                    last.databases = *last.databases.start()..=*slice.databases.end();
                    last.rows += slice.rows;
                }
                None => joined.push(slice.clone()),
            }
        }
        joined
    }

    pub fn statistics(
        slices: &[Self],
        of: &PlanProperties,
        args: &StatisticsArgs,
    ) -> Arc<Statistics> {
        let parts = args.partition().map_or(1, |_| of.partitioning.partition_count());
        let (rows, schema) = (Self::rows_in(slices) as usize / parts, of.eq_properties.schema());
        let bytes = rows * schema.fields().len() * BYTES_A_VALUE;
        let statistics = Statistics::new_unknown(schema)
            .with_num_rows(Precision::Inexact(rows))
            .with_total_byte_size(Precision::Inexact(bytes));
        statistics.into()
    }
}

pub fn leaf_properties(schema: SchemaRef, partitions: usize) -> Arc<PlanProperties> {
    let (equal, split) = (EquivalenceProperties::new(schema), Partitioning::UnknownPartitioning);
    PlanProperties::new(equal, split(partitions), EmissionType::Incremental, Boundedness::Bounded)
        .into()
}

/// The methods of an `ExecutionPlan` that has a field `properties`, and no children.
macro_rules! leaf_methods {
    () => {
        fn properties(&self) -> &Arc<PlanProperties> {
            &self.properties
        }

        fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
            Vec::new()
        }

        fn apply_expressions(
            &self,
            _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
        ) -> Result<TreeNodeRecursion> {
            Ok(TreeNodeRecursion::Continue)
        }

        fn with_new_children(
            self: Arc<Self>,
            _: Vec<Arc<dyn ExecutionPlan>>,
        ) -> Result<Arc<dyn ExecutionPlan>> {
            Ok(self)
        }
    };
}

pub(crate) use leaf_methods;
