//! The cases in `tests/cases/crashes`.

cases! {}
