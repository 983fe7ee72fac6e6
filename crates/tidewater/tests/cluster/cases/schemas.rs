//! The cases in `tests/cases/schemas`.

cases! {}
