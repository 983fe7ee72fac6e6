//! Keeps damage to a file of 0.2.0 or earlier, which has no checksums, from stopping the node.

use super::Columns;
use crate::layout::{Envelope, OPS};
use arrow::array::RecordBatch;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use tidewater_model::changes::Row;

thread_local! {
    static IS_DECODING: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread would fail one read of such a file, and harm nothing else.
pub fn is_containing_panics() -> bool {
    IS_DECODING.get()
}

/// `None` if `decode` panics, as the library does on some bytes.
pub(super) fn containing<T>(decode: impl FnOnce() -> T) -> Option<T> {
    IS_DECODING.set(true);
    let decoded = catch_unwind(AssertUnwindSafe(decode));
    IS_DECODING.set(false);
    decoded.ok()
}

/// Panics on values that would make a later reader panic.
pub(super) fn assert_well_formed(batch: &RecordBatch) {
    let has = |column: Envelope| batch.column_by_name(column.name()).is_some();
    if has(Envelope::Op) {
        assert!(batch.ints(Envelope::Op).iter().all(|op| (*op as usize) < OPS.len()));
    }
    if has(Envelope::Residual) {
        let rows = batch.binaries(Envelope::Residual).iter().flatten();
        rows.flat_map(|fields| Row(fields).fields()).for_each(drop);
    }
}
