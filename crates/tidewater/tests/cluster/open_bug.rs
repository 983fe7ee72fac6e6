//! The mark for a test of a bug that is still open. The README lists each.

use std::panic::{AssertUnwindSafe, catch_unwind};

/// Passes only if `test` fails, with a message that contains `symptom`.
pub fn fails_with(symptom: &str, test: impl FnOnce()) {
    let Err(panic) = catch_unwind(AssertUnwindSafe(test)) else {
        panic!("the test passes now: remove this mark, and the bug from the known issues");
    };
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    let message = formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
    assert!(message.contains(symptom), "it failed, but not with {symptom:?}: {message}");
}

#[test]
fn the_bugs_own_failure_passes() {
    fails_with("2 rows", || panic!("lost {} rows", std::hint::black_box(2)));
}

#[test]
#[should_panic(expected = "remove this mark")]
fn a_test_that_passes_must_lose_its_mark() {
    fails_with("2 rows", || ());
}

#[test]
#[should_panic(expected = "but not with")]
fn another_failure_is_not_excused() {
    fails_with("2 rows", || panic!("the cluster did not start"));
}
