//! Leaves the network so that no caller is left in doubt about a call that this node never took.

use crate::Net;
use std::pin::pin;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// For the calls that were taken.
const ANSWER_TIME: Duration = Duration::from_secs(3);
/// The part of that in which this node waits to hear how its own calls have ended.
const CUTTING_TIME: Duration = Duration::from_secs(2);
/// For peers to hear the goodbye and hang up.
const GOODBYE_TIME: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(10);

impl Net {
    /// Refuses further calls and connections, answers the calls that it has, and says goodbye.
    pub async fn close(&self) {
        self.close_from(Instant::now()).await;
    }

    /// Closes within the same time, but first calls off this node's own calls until their callers are `done`.
    pub async fn cut_short_and_close(&self, done: impl Future<Output = ()>) {
        let (began, mut done) = (Instant::now(), pin!(done));
        // A caller may send its call again.
        while began.elapsed() < CUTTING_TIME {
            let connections = self.0.connections.lock().clone();
            connections.iter().for_each(|connection| connection.call_off());
            if timeout(10 * POLL, &mut done).await.is_ok() {
                break;
            }
        }
        self.close_from(began).await;
    }

    async fn close_from(&self, began: Instant) {
        self.0.closing.cancel();
        while began.elapsed() < ANSWER_TIME + GOODBYE_TIME {
            let mut open = self.0.connections.lock().clone();
            open.retain(|connection| !connection.is_closed());
            if open.is_empty() {
                return;
            }
            open.iter().for_each(|connection| connection.part(began.elapsed() >= ANSWER_TIME));
            sleep(POLL).await;
        }
    }
}
