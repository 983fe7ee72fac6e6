//! The cases in `tests/cases/erasure`.

cases! {}
