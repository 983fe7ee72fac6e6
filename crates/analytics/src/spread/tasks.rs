//! Splits a scan into one task for each worker, and carries those tasks to them.

use crate::declared::finalized;
use crate::joins::ByDatabase;
use crate::optimizer::{Drain, Forget, InParts, LeftSide, Pause};
use crate::tables::{LakeScan, Reader, ScanSpec, Slice};
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_distributed::*;
use datafusion_proto::bytes::{
    physical_plan_from_bytes_with_extension_codec, physical_plan_to_bytes_with_extension_codec,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;
use tidewater_formats::codec;
use tidewater_model::updates::Since;

/// Raised when [`Task`] changes. During an upgrade, a query then runs on one node.
const FORMAT: u32 = 8;

#[derive(Serialize, Deserialize)]
enum Task {
    Scan(Arc<ScanSpec>),
    ByDatabase {
        plan: Bytes,
        slices: Vec<Slice>,
        partitions: usize,
    },
    Forget,
    Pause {
        slices: bool,
    },
    InParts,
    LeftSide,
    /// With whether it stands over the join.
    Drain(Since<4, bool>),
}

fn slices_of(plan: &Arc<dyn ExecutionPlan>) -> Option<&[Slice]> {
    let of_scan = plan.downcast_ref::<LakeScan>().map(|scan| &scan.spec.slices[..]);
    of_scan.or_else(|| Some(&plan.downcast_ref::<ByDatabase>()?.slices))
}

pub fn count(event: DesiredTaskCountEvent) -> Option<Result<DesiredTaskCountEventResponse>> {
    Some(Ok(DesiredTaskCountEventResponse::desired(slices_of(event.plan)?.len().max(1))))
}

/// Each task gets slices that lie together, so that few nodes open any one file.
pub fn split(event: ScaleUpLeafNodeEvent) -> Option<Result<ScaleUpLeafNodeEventResponse>> {
    let (all, tasks) = (slices_of(event.plan)?, event.task_count);
    let part = |task: usize| -> Option<Arc<dyn ExecutionPlan>> {
        let slices = Slice::share(all, task, tasks).to_vec();
        if let Some(whole) = event.plan.downcast_ref::<ByDatabase>() {
            return Some(Arc::new(ByDatabase::new(whole.plan.clone(), slices, whole.partitions())));
        }
        let whole = event.plan.downcast_ref::<LakeScan>()?;
        let spec = ScanSpec { slices, ..ScanSpec::clone(&whole.spec) };
        Some(Arc::new(LakeScan::new(whole.reader.clone(), spec)))
    };
    let parts: Vec<_> = (0..tasks).map(part).collect::<Option<_>>()?;
    let parts = DistributedLeafExec::try_new(event.plan.clone(), parts);
    Some(parts.map(|parts| ScaleUpLeafNodeEventResponse::new(Arc::new(parts))))
}

#[derive(Clone)]
pub struct ScanCodec(pub Reader);

impl fmt::Debug for ScanCodec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ScanCodec")
    }
}

impl PhysicalExtensionCodec for ScanCodec {
    fn try_encode(
        &self,
        node: Arc<dyn ExecutionPlan>,
        out: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let unsent = || internal_datafusion_err!("can't send {}", node.name());
        let task = match node.downcast_ref::<ByDatabase>() {
            Some(part) => Task::ByDatabase {
                plan: physical_plan_to_bytes_with_extension_codec(part.plan.clone(), self)?,
                slices: part.slices.clone(),
                partitions: part.partitions(),
            },
            None if node.is::<Forget>() => Task::Forget,
            None if node.is::<InParts>() => Task::InParts,
            None if node.is::<LeftSide>() => Task::LeftSide,
            None if let Some(drain) = node.downcast_ref::<Drain>() => {
                Task::Drain(finalized(drain.is_over_join))
            }
            None if let Some(pause) = node.downcast_ref::<Pause>() => {
                Task::Pause { slices: pause.slices }
            }
            None => Task::Scan(node.downcast_ref::<LakeScan>().ok_or_else(unsent)?.spec.clone()),
        };
        codec::write(out, &(FORMAT, task)).map_err(|_| unsent())
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        inputs: &[Arc<dyn ExecutionPlan>],
        context: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        match codec::decode(bytes) {
            Ok((FORMAT, Task::Scan(spec))) => {
                Ok(Arc::new(LakeScan::new(self.0.clone(), Arc::unwrap_or_clone(spec))))
            }
            Ok((FORMAT, Task::ByDatabase { plan, slices, partitions })) => {
                let plan = physical_plan_from_bytes_with_extension_codec(&plan, context, self)?;
                Ok(Arc::new(ByDatabase::new(plan, slices, partitions)))
            }
            Ok((FORMAT, Task::Forget)) if let [input] = inputs => Ok(Forget::over(input.clone())),
            Ok((FORMAT, Task::InParts)) if let [input] = inputs => Ok(InParts::over(input.clone())),
            Ok((FORMAT, Task::LeftSide)) if let [input] = inputs => {
                Ok(LeftSide::over(input.clone(), false))
            }
            Ok((FORMAT, Task::Pause { slices })) if let [input] = inputs => {
                Ok(Pause::over(input.clone(), slices))
            }
            Ok((FORMAT, Task::Drain(is_over_join))) if let [input] = inputs => {
                Ok(Drain::over(input.clone(), *is_over_join))
            }
            _ => Err(internal_datafusion_err!("a scan from a node of another version")),
        }
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<Task>("query-task");
}
