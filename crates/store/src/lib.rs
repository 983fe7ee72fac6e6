//! The embedded S3 service, and the client that lake nodes use for it or any other S3 service.
//!
//! The lake's safety rests on conditional puts, so [`connect`] refuses a store that fails a probe
//! of them.

mod client;
pub mod distance;
mod endpoint;
mod failure;
mod http;
mod keys;
mod listing;
mod objects;
mod probe;
mod service;
mod stragglers;
mod throttle;
mod tries;
mod uploads;

pub use client::{client_of, connect, open};
pub use endpoint::EXTERNAL_STORE;
pub use keys::make_keys;
pub use probe::{ProbeError, patiently, probe};
pub use service::serve;
pub use stragglers::MayRace;
pub use throttle::first_in_line;
pub use tries::Limit;

/// As the version in a get, it has the embedded store give bytes that fail its own checksums, for the reader to mend.
pub const UNCHECKED: &str = "unchecked";
