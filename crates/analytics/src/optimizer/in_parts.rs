//! Runs a window that needs whole partitions on a few of them at a time, within the query's memory.
//!
//! DataFusion's operator gathers all its input before it gives a row, and reserves nothing for it.

use crate::tables::leaf_methods;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::partition;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, Statistics};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::WindowAggExec;
use datafusion::physical_plan::*;
use futures::{TryStreamExt, stream};
use std::fmt;
use std::sync::Arc;

#[derive(Debug)]
pub struct Parting;

impl PhysicalOptimizerRule for Parting {
    fn name(&self) -> &str {
        "parting"
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| match node.is::<WindowAggExec>() {
            true => Ok(Transformed::yes(InParts::over(node))),
            false => Ok(Transformed::no(node)),
        })
        .data()
    }

    fn schema_check(&self) -> bool {
        true
    }
}

#[derive(Debug)]
pub struct InParts {
    input: Arc<dyn ExecutionPlan>,
}

impl InParts {
    pub fn over(window: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        Arc::new(Self { input: window })
    }
}

impl ExecutionPlan for InParts {
    fn name(&self) -> &str {
        "InParts"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    super::passing_methods!();

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.swap_remove(0)))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let Some(window) = self.input.downcast_ref::<WindowAggExec>() else {
            return self.input.execute(partition, context);
        };
        let parts = Parts {
            rows: Some(window.input().execute(partition, context.clone())?),
            keys: window.partition_by_sort_keys()?,
            begun: None,
            memory: MemoryConsumer::new("a partition of a window").register(context.memory_pool()),
        };
        let parts = stream::try_unfold(parts, async |mut parts| {
            Result::<_>::Ok(parts.next().await?.map(|part| (part, parts)))
        });
        let (properties, window) = (window.input().properties().clone(), self.input.clone());
        let results = parts.and_then(move |batches| {
            let part = Arc::new(Part { batches, properties: properties.clone() });
            let window = execution_plan::replace_children_if_necessary(window.clone(), vec![part]);
            std::future::ready(window.and_then(|it| it.execute(partition, context.clone())))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), results.try_flatten())))
    }
}

/// Rows that are sorted by `keys`, cut where those change.
struct Parts {
    rows: Option<SendableRecordBatchStream>,
    keys: Vec<PhysicalSortExpr>,
    /// The start of the next part.
    begun: Option<RecordBatch>,
    /// It covers a part until the next is asked for.
    memory: MemoryReservation,
}

impl Parts {
    async fn next(&mut self) -> Result<Option<Vec<RecordBatch>>> {
        self.memory.free();
        let mut part = Vec::from_iter(self.begun.take());
        while let Some(rows) = &mut self.rows {
            let Some(batch) = rows.try_next().await? else {
                self.rows = None;
                break;
            };
            // The operator copies its batches into one.
            for column in batch.columns() {
                self.memory.try_grow(2 * column.to_data().get_slice_memory_size()?)?;
            }
            let start = self.start_of_last_partition(&batch)?;
            if start > 0 {
                part.push(batch.slice(0, start));
                self.begun = Some(batch.slice(start, batch.num_rows() - start));
                break;
            }
            part.push(batch);
        }
        Ok(Some(part).filter(|it| !it.is_empty()))
    }

    fn start_of_last_partition(&self, batch: &RecordBatch) -> Result<usize> {
        if self.keys.is_empty() {
            return Ok(0);
        }
        let keys = self.keys.iter().map(|key| Ok(key.evaluate_to_sort_column(batch)?.values));
        let partitions = partition(&keys.collect::<Result<Vec<_>>>()?)?;
        Ok(partitions.ranges().last().map_or(0, |last| last.start))
    }
}

/// It stands for the window's input.
#[derive(Debug)]
struct Part {
    batches: Vec<RecordBatch>,
    properties: Arc<PlanProperties>,
}

impl ExecutionPlan for Part {
    fn name(&self) -> &str {
        "Part"
    }

    leaf_methods!();

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = stream::iter(self.batches.clone().into_iter().map(Ok));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for InParts {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl DisplayAs for Part {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
