//! The cases in `tests/cases/console`.

cases! {}
