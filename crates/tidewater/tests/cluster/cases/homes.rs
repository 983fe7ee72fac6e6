//! The cases in `tests/cases/homes`.

cases! {
    loss_write_after_a_read_only_transaction_brings_old_pages_back,
}
