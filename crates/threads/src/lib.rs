//! The threads that run what blocks or takes long, so that a loop or a task never waits for it.

pub mod workers;

/// What the engine needs for SQLite. On a smaller stack it makes one of its own, for each call.
pub const STACK_BYTES: usize = 16 << 20;
