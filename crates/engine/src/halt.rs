//! How the engine's callbacks stop SQLite.

/// A step can take far longer than it should, so the clock is read after each run of this many.
pub const STEPS_BETWEEN_LOOKS: u64 = 100;

/// The host has noted why. SQLite only learns that it must stop.
pub struct Halt;
