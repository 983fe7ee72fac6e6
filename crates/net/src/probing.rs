//! Finds out whether a link in doubt carries large packets, both ways.
//!
//! One with a wrong MTU carries greetings and signs of life, so it looks well in every lull. Its connection
//! then stops at the first large frame. So calls go round it until a large probe has been answered.

use crate::frame::{Kind, Traffic};
use crate::{CallError, Net, Service};
use std::time::Duration;
use tidewater_model::NodeId;
use tokio::time::timeout;

/// It fills a packet of any usual MTU. A node answers a probe with one of its own.
pub(crate) const LARGE_PROBE: &str = match str::from_utf8(&[b' '; 10_000]) {
    Ok(spaces) => spaces,
    Err(_) => unreachable!(),
};
/// Long enough for a packet that is lost by chance to be sent twice more.
const ANSWER_TIME: Duration = Duration::from_secs(1);

impl Net {
    /// Probes the link until it is found sound, or the node can't be reached at all.
    pub(crate) fn doubt_link(&self, to: NodeId) {
        if self.0.detours.doubted.lock().insert(to) {
            let net = self.clone();
            self.0.runtime.spawn(async move {
                if net.probe(to).await {
                    net.note_sound_link(to);
                }
                net.0.detours.doubted.lock().remove(&to);
            });
        }
    }

    async fn probe(&self, to: NodeId) -> bool {
        let (patience, mut unanswered) = (ANSWER_TIME + 4 * self.round_trip(to), 0_u64);
        loop {
            let connection = self.connection(to, Traffic::Probe);
            let sent = connection
                .opened()
                .await
                .ok()
                .and_then(|()| connection.call(Kind::Call, Service::Probe, LARGE_PROBE).ok());
            let Some((_pending, mut answer)) = sent else { return false };
            // A probe that is never answered ends when its connection is closed for its silence.
            let answer = loop {
                match timeout(patience, &mut answer).await {
                    Ok(answer) => break answer,
                    Err(_) => self.try_a_detour(to, self.neighbours(to)),
                }
            };
            // 0.4.1 refuses a probe, which shows as much of the way there.
            if matches!(answer, Ok(Ok(_) | Err(CallError::NotSent))) {
                return true;
            }
            // The first may have gone on an old connection, to a node that is dead. The second followed a greeting.
            unanswered += 1;
            if unanswered == 2 {
                tracing::warn!(peer = %to, "large packets get no answer from a peer: check the MTU");
            }
            // The closed connection makes way for the next.
            tokio::time::sleep(crate::upkeep::TICK).await;
        }
    }
}
