//! The cases in `tests/cases/reseeds`.

cases! {}
