//! The cases in `tests/cases/rollouts`.

cases! {}
