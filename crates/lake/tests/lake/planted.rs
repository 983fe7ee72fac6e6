//! Each planted bug must make a test of the lake fail.

use crate::{bundles, completeness, erasures, faults, histories, reshard, retention};
use std::panic::{AssertUnwindSafe, catch_unwind};
use tidewater_lake::protocol::WRITER_TIME;
use tidewater_model::planted::plant;

fn is_caught(bug: &'static str, test: impl Future<Output = ()>) {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().start_paused(true).on_thread_start(move || plant(Some(bug)));
    plant(Some(bug));
    let outcome = catch_unwind(AssertUnwindSafe(|| builder.build().unwrap().block_on(test)));
    plant(None);
    assert!(outcome.is_err(), "{bug} went unnoticed");
}

macro_rules! planted {
    ($($name:ident: $test:expr;)*) => {$(
        #[test]
        #[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
        fn $name() {
            is_caught(stringify!($name).replace('_', "-").leak(), $test);
        }
    )*};
}

planted! {
    take_late_batch_twice: histories::random_history(1);
    take_past_a_gap: histories::random_history(1);
    base_as_a_cut_in_time: histories::delete_before_a_base();
    put_head_unconditionally: faults::late_put_of_head();
    take_stale_offer: faults::lost_answer_of_head();
    confirm_without_commit: retention::stalled_writer(6 * WRITER_TIME);
    ignore_the_fence: retention::stalled_writer(6 * WRITER_TIME);
    sweep_without_the_fence: retention::stalled_writer(WRITER_TIME * 9 / 10);
    apply_an_edit_twice: retention::stalled_after_a_base();
    skip_missing_file: retention::scan_across_compaction();
    guess_completeness: completeness::cut_off_group();
    read_a_siblings_rows: reshard::one_heir_sleeps();
    delete_a_bundle_early: bundles::one_shard_is_late();
    delete_a_shared_file: reshard::one_heir_sleeps();
    show_the_erased: erasures::random_history(1);
    keep_replaced_files: erasures::orphans();
}
