//! How a node stops without failing a request.

use std::sync::Arc;
use std::time::Duration;
use tidewater_analytics::PostgresQueries;
use tidewater_control::Control;
use tidewater_edge::Edge;
use tidewater_gateway::Seats;
use tidewater_model::limits::STATEMENT_TIME;
use tidewater_net::Net;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

/// An edge that waits for a spare takes requests for this long, which leaves the last time to end.
const SERVING_WHILE_NEEDED: Duration = Duration::from_secs(25);

/// An edge keeps its groups for this long while a slow request runs, which leaves the handover time to end.
const LEADING_FOR_SLOW_REQUESTS: Duration = Duration::from_secs(22);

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
    /// If some would stop with it, it stays while a spare is brought in.
    pub async fn stop(&self) {
        tracing::info!("stopping");
        self.control.announce_stop();
        let notice = Duration::from_secs(self.net.config().stop_notice_seconds.into());
        let relieved = Notify::new();
        let duties = async {
            if self.edge.is_some() {
                self.control.wait_until_not_needed().await;
            }
            relieved.notify_one();
        };
        let clients = async {
            let _ = tokio::join!(sleep(notice), timeout(SERVING_WHILE_NEEDED, relieved.notified()));
            tokio::join!(self.seats.empty(), self.queries.finish());
        };
        let groups = async {
            if let Some(edge) = &self.edge {
                edge.hand_over(LEADING_FOR_SLOW_REQUESTS).await;
            }
        };
        let all = async { tokio::join!(duties, clients, groups) };
        if timeout(notice + STATEMENT_TIME, all).await.is_err() {
            tracing::warn!("stopping, as the last requests or the spares take too long");
            return self.net.cut_short_and_close(self.seats.empty()).await;
        }
        if let Some(edge) = &self.edge {
            edge.leave_notes().await;
        }
        self.net.close().await;
    }
}
