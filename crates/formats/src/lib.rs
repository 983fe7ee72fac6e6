//! How Tidewater's messages and stored values are encoded.
//!
//! - [`codec`] is the encoding, and says how a definition may change.
//! - [`cluster`] says when a new field or variant may be written.
//! - [`stored`] names every stored format, with its magic, its version and where it is defined.
//! - [`earlier`] reads what versions up to 0.3.1 stored.

pub mod cluster;
pub mod codec;
pub mod earlier;
pub mod envelope;
mod format;
pub mod stored;

pub use format::{Format, Unreadable};
