//! The cases in `tests/cases/statements`.

cases! {}
