//! The cases in `tests/cases/analysts`.

cases! {}
