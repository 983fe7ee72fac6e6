//! The cases in `tests/cases/engine`.

cases! {}
