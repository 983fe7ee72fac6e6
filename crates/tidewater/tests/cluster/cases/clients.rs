//! The cases in `tests/cases/clients`.

cases! {}
