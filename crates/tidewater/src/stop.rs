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
/// The longest that writing its usage may hold up an edge's handover.
const USAGE_BEFORE_HANDOVER: Duration = Duration::from_secs(1);

/// The parts of an edge or a lake node that owe anyone an answer.
pub struct Running {
    pub net: Net,
    pub control: Control,
    pub seats: Arc<Seats>,
    pub queries: PostgresQueries,
    pub edge: Option<Edge>,
    pub usage: Option<crate::usage::Usage>,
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
        let write_usage = async || {
            if let Some(usage) = &self.usage {
                usage.write_now().await;
            }
        };
        let groups = async {
            // If all edges are stopping, the catalog has no leader once its members have handed over.
            let _ = timeout(USAGE_BEFORE_HANDOVER, write_usage()).await;
            if let Some(edge) = &self.edge {
                edge.hand_over().await;
            }
        };
        let all = async { tokio::join!(duties, clients, groups) };
        if timeout(notice + STATEMENT_TIME, all).await.is_err() {
            tracing::warn!("stopping, as the last requests or the spares take too long");
        }
        write_usage().await;
        self.net.close().await;
    }
}
