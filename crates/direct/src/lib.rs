//! The direct protocol of `docs/direct-protocol.md`, for clients and for edges. Nothing here does I/O,
//! and no input can make it panic.
//!
//! A sender adds frames to a buffer, and sends that as one [`websocket`] message. A receiver takes
//! them from the message one by one.

mod fields;
mod from_client;
mod from_edge;
pub mod websocket;

pub use from_client::{FromClient, Head, Mode, Sql, Statement};
pub use from_edge::{Columns, FromEdge, ReplyHead, StatementRows};

pub const PATH: &str = "/direct";
pub const SUBPROTOCOL: &str = "tidewater.1";
/// The most that a client may send in one WebSocket message.
pub const CLIENT_MESSAGE_BYTES: usize = 256 << 10;
/// The most that an edge sends in one WebSocket message.
pub const EDGE_MESSAGE_BYTES: usize = 1 << 20;
/// Slots of each kind go from 1 to this.
pub const SLOTS: u16 = 4096;
/// For all the tokens and statements in a connection's slots.
pub const SLOT_BYTES: usize = 2 << 20;

/// How the other side has broken the protocol. It is short enough for a close frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Violation(pub &'static str);

pub type Result<T> = std::result::Result<T, Violation>;
