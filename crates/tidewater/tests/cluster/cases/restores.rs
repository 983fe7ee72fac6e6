//! The cases in `tests/cases/restores`.

cases! {}
