//! Turns migrations into schema versions.
