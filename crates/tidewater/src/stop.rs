//! How a node stops without failing a request.

use std::sync::Arc;
use std::time::Duration;
use tidewater_analytics::PostgresQueries;
use tidewater_control::Control;
use tidewater_edge::Edge;
use tidewater_gateway::Seats;
use tidewater_model::limits::STATEMENT_TIME;
use tidewater_net::Net;
use tokio::time::{sleep, timeout};

/// The parts of an edge or a lake node that owe anyone an answer.
pub struct Running {
    pub net: Net,
    pub control: Control,
    pub seats: Arc<Seats>,
    pub queries: PostgresQueries,
    pub edge: Option<Edge>,
}

impl Running {
    /// It serves as usual until balancers have had their notice, and follows its groups to the end.
    pub async fn stop(&self) {
        tracing::info!("stopping");
        self.control.announce_stop();
        let notice = Duration::from_secs(self.net.config().stop_notice_seconds.into());
        let clients = async {
            sleep(notice).await;
            tokio::join!(self.seats.empty(), self.queries.finish());
        };
        let groups = async {
            if let Some(edge) = &self.edge {
                edge.hand_over().await;
            }
        };
        if timeout(notice + STATEMENT_TIME, async { tokio::join!(clients, groups) }).await.is_err()
        {
            tracing::warn!("stopping with requests unanswered, since they take too long");
        }
        self.net.close().await;
    }
}
