//! The cases in `tests/cases/streams`.

cases! {}
