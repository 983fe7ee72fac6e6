//! The cases in `tests/cases/access`.

cases! {}
