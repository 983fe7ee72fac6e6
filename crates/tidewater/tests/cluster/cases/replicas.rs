//! The cases in `tests/cases/replicas`.

cases! {}
