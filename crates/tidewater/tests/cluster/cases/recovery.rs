//! The cases in `tests/cases/recovery`.

cases! {}
