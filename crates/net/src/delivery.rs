//! Messages whose senders learn when they are no longer on their way, and which go round a cut link.
//!
//! A call follows each on its connection, so any answer to that shows that the message has arrived. A sender
//! that waits for this before it repeats itself can't flood a narrow link.

use crate::connection::Connection;
use crate::frame::Kind;
use crate::upkeep::TICK;
use crate::{Net, Service};
use serde::Serialize;
use std::{sync::Arc, time::Duration};
use tidewater_model::NodeId;
use tokio::time::{sleep, timeout};

/// A peer gives signs of life even in the middle of a frame, so after this silence a message counts as lost.
const PATIENCE: Duration = Duration::from_secs(1);

impl Net {
    /// As [`Net::send`]. It calls `ended` once the message has arrived or is lost. If it is lost, later ones
    /// go by way of one of the `go_betweens`, should that reach the node.
    pub fn send_and_follow<Message: Serialize + ?Sized>(
        &self,
        to: NodeId,
        service: Service,
        message: &Message,
        go_betweens: impl FnOnce(&Self) -> Vec<NodeId> + Send + 'static,
        ended: impl FnOnce() + Send + 'static,
    ) {
        if to == self.me() {
            self.send(to, service, message);
            return ended();
        }
        let connection = self.connection(to, self.way_of_messages(to, service));
        connection.send(service, message);
        let (net, patience) = (self.clone(), PATIENCE + 4 * self.round_trip(to));
        self.0.runtime.spawn(async move {
            if !has_carried_all(connection, patience).await {
                net.try_a_detour(to, go_betweens(&net));
            }
            ended();
        });
    }
}

async fn has_carried_all(connection: Arc<Connection>, patience: Duration) -> bool {
    if timeout(patience, connection.opened()).await != Ok(Ok(())) {
        return false;
    }
    let Ok((_pending, answer)) = connection.clone().call(Kind::Call, Service::Clock, &()) else {
        return false;
    };
    let silence = async {
        while connection.silence() < patience {
            sleep(TICK).await;
        }
    };
    tokio::select! {
        answer = answer => answer.is_ok(),
        () = silence => false,
    }
}
