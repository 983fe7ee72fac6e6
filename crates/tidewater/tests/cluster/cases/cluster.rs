//! The cases in `tests/cases/cluster`.

cases! {}
