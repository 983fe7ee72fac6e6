//! Splits a scan into one task for each worker, and carries those tasks to them.

use crate::tables::{LakeScan, Reader, ScanSpec};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_distributed::*;
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use std::fmt;
use std::sync::Arc;

/// Raised when [`ScanSpec`] changes. During an upgrade, a query then runs on one node.
const FORMAT: u32 = 1;

pub fn count(event: DesiredTaskCountEvent) -> Option<Result<DesiredTaskCountEventResponse>> {
    let scans = event.plan.downcast_ref::<LakeScan>()?.spec.scans.len();
    Some(Ok(DesiredTaskCountEventResponse::desired(scans.max(1))))
}

pub fn split(event: ScaleUpLeafNodeEvent) -> Option<Result<ScaleUpLeafNodeEventResponse>> {
    let whole = event.plan.downcast_ref::<LakeScan>()?;
    let part = |task| -> Arc<dyn ExecutionPlan> {
        let scans = whole.spec.scans.iter().skip(task).step_by(event.task_count).cloned().collect();
        let estimated_rows = whole.spec.estimated_rows / event.task_count as u64;
        let spec = ScanSpec { scans, estimated_rows, ..ScanSpec::clone(&whole.spec) };
        Arc::new(LakeScan::new(whole.reader.clone(), spec))
    };
    let parts = DistributedLeafExec::try_new(event.plan.clone(), (0..event.task_count).map(part));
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
        let scan = node.downcast_ref::<LakeScan>();
        let written = scan.and_then(|scan| postcard::to_io(&(FORMAT, &scan.spec), out).ok());
        written.map(drop).ok_or_else(|| internal_datafusion_err!("can't send {}", node.name()))
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        _: &[Arc<dyn ExecutionPlan>],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        match postcard::from_bytes(bytes) {
            Ok((FORMAT, spec)) => Ok(Arc::new(LakeScan::new(self.0.clone(), spec))),
            _ => Err(internal_datafusion_err!("a scan from a node of another version")),
        }
    }
}
