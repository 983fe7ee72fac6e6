//! The cases in `tests/cases/homes`.

cases! {}
