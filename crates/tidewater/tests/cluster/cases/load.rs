//! The cases in `tests/cases/load`.

cases! {}
