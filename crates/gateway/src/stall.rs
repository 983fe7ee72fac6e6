//! Tells a client that has stopped reading from one that reads slowly, for every kind of connection.
//!
//! Linux calls a socket writable only once a third of its buffer is free, which takes a slow client minutes.
//! But it takes a write as soon as any is. So a full socket is written to now and then, whatever the poller says.

use std::time::{Duration, Instant};

/// How long a client may leave its reply unread.
pub const WRITE_STALL_TIME: Duration = Duration::from_secs(60);
/// How often a full socket is tried.
pub const RETRY_EVERY: Duration = Duration::from_secs(1);

/// Since when a client has left its socket full.
#[derive(Default)]
pub struct Stall(Option<Instant>);

impl Stall {
    /// Takes the outcome of a try at writing, and says whether the client has read nothing for too long.
    pub fn is_over_after(&mut self, has_sent: bool, has_more: bool, now: Instant) -> bool {
        let since = self.0.filter(|_| !has_sent).unwrap_or(now);
        self.0 = has_more.then_some(since);
        has_more && now > since + WRITE_STALL_TIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_progress_gives_a_client_its_whole_time_again() {
        let (mut stall, start) = (Stall::default(), Instant::now());
        let tries = [(0, true), (59, false), (60, true), (120, false), (121, false)];
        let mut after =
            |(at, has_sent)| stall.is_over_after(has_sent, true, start + RETRY_EVERY * at);
        assert_eq!(tries.map(&mut after), [false, false, false, false, true]);
    }
}
