//! The cases in `tests/cases/sync`.

cases! {}
