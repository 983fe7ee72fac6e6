//! The cases in `tests/cases/overload`.

cases! {}
