//! The cases in `tests/cases/past`.

cases! {}
