//! Leaves the network so that no caller is left in doubt about a call that this node never took.

use crate::Net;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// For the calls that were taken.
const ANSWER_TIME: Duration = Duration::from_secs(3);
/// For peers to hear the goodbye and hang up.
const GOODBYE_TIME: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(10);

impl Net {
    /// Refuses further calls and connections, answers the calls that it has, and says goodbye.
    pub async fn close(&self) {
        self.0.closing.cancel();
        let began = Instant::now();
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
