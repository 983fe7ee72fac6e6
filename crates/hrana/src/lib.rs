//! The Hrana protocol.
