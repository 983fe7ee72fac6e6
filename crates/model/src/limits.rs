//! The stated limits. Input past one is refused with `TOO_LARGE`, or fails its statement.

use std::time::Duration;

pub const REQUEST_BYTES: usize = 32 << 20;
pub const REPLY_BYTES: usize = 32 << 20;
pub const ROW_BYTES: usize = 8 << 20;
pub const SQL_BYTES: usize = 8 << 20;
/// Row changes and page deltas together.
pub const TRANSACTION_BYTES: usize = 256 << 20;
pub const DATABASE_BYTES: u64 = 10 << 30;
pub const CONNECTIONS: usize = 32_768;

pub const STATEMENT_TIME: Duration = Duration::from_secs(30);
/// How long an open transaction may wait for its client's next request.
pub const TRANSACTION_IDLE_TIME: Duration = Duration::from_secs(5);
pub const TRANSACTION_TIME: Duration = Duration::from_secs(60);
/// For a restore that is too large for memory.
pub const LARGE_TRANSACTION_TIME: Duration = Duration::from_secs(30 * 60);
pub const IDEMPOTENCY_KEY_LIFE: Duration = Duration::from_secs(24 * 60 * 60);
/// A node whose clock is further than this from its peers' does not lead.
pub const CLOCK_SKEW: Duration = Duration::from_millis(500);
