//! The cases in `tests/cases/connectors`.

cases! {}
