//! Planted bugs that a set piece catches more surely than random seeds do.

use crate::{moves, serving, storage};
use tidewater_model::planted::plant;

fn is_caught(bug: &str, test: fn()) {
    plant(Some(bug));
    assert!(std::panic::catch_unwind(test).is_err(), "{bug} went unnoticed");
}

#[test]
fn p1_a_checkpoint_without_its_sync() {
    is_caught(
        "checkpoint-without-sync",
        storage::a_power_cut_at_any_point_of_a_checkpoint_loses_nothing,
    );
}

#[test]
fn p2_shipping_before_the_commit() {
    is_caught(
        "ship-uncommitted",
        serving::p3_a_leader_that_is_cut_off_answers_nothing_and_forgets_what_it_ran,
    );
}

#[test]
fn p1_taking_the_pages_of_an_earlier_round() {
    is_caught("take-late-pages", moves::pages_that_come_again_after_a_later_round_are_ignored);
}
