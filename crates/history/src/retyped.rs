//! Exports rewrite a schema for stock SQLite just as phones' files need it.

pub use tidewater_sync::retyped::Retyped;
