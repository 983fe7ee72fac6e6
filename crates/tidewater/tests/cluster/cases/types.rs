//! The cases in `tests/cases/types`.

cases! {}
