//! Hrana 1 to 3 in JSON, the protocol of libSQL's clients, to and from [`SqlRequest`] and
//! [`SqlReply`]. Nothing here does I/O, and no input can make it panic.
//!
//! [`http`] covers one request and its reply, and [`socket`] a whole WebSocket connection.
//!
//! [`SqlRequest`]: tidewater_model::sql::SqlRequest
//! [`SqlReply`]: tidewater_model::sql::SqlReply

mod alone;
mod baton;
mod commands;
mod confined;
mod cursor;
mod ending;
pub mod http;
mod in_vain;
mod mark;
mod read;
mod rows;
mod salvage;
pub mod socket;
mod standing;
mod stray;
mod unreadable;
mod write;

pub use alone::may_write_alone;
pub use baton::Batons;
pub use confined::{UnreadScript, is_pythons_replica};
pub use ending::Ending;
pub use in_vain::{InVain, starts_with_any};
pub use mark::Mark;
pub use stray::{Probe, is_python, refuse_stray};
pub use unreadable::TextGuard;
pub use write::Encode;
