//! The cases in `tests/cases/store`.

cases! {}
