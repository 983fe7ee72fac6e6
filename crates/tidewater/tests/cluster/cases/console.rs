//! The cases in `tests/cases/console`.

cases! {
    wrong_timeline_merges_null_keys,
}
