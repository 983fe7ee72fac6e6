//! S3's delays and failures, for a store that stands in for it on one machine.

use std::ops::Range;
use std::time::Duration;
use tidewater_model::config::LikeS3;

const READ_MS: Range<u64> = 20..40;
const WRITE_MS: Range<u64> = 100..200;
const STRAGGLER_MS: Range<u64> = 1000..3000;
/// On one connection.
const BYTES_A_SECOND: f64 = 80e6;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
}

/// How long a request waits for the first byte of its reply.
pub fn delay(like: LikeS3, access: Access) -> Duration {
    let usual = rand::random_range(if access == Access::Read { READ_MS } else { WRITE_MS });
    let straggles = rand::random_bool(like.straggler_percent / 100.0);
    Duration::from_millis(usual + if straggles { rand::random_range(STRAGGLER_MS) } else { 0 })
}

pub fn transfer_time(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND)
}

/// Whether a request is refused, as one of too many.
pub fn is_refused(like: LikeS3) -> bool {
    rand::random_bool(like.failure_percent / 100.0)
}
