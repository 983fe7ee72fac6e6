//! The cases in `tests/cases/limits`.

cases! {
    loss_written_off_group_acknowledges_writes fails with "write was acknowledged",
}
