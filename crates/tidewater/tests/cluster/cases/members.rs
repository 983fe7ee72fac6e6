//! The cases in `tests/cases/members`.

cases! {}
