//! Lets a node that is stopping finish the Postgres queries that it has begun.

use super::failure;
use pgwire::error::PgWireResult;
use tidewater_model::Code;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

/// Clones share the count.
#[derive(Clone, Default)]
pub struct PostgresQueries(TaskTracker);

impl PostgresQueries {
    /// Refuses further statements, and waits until those that have begun are answered.
    pub async fn finish(&self) {
        self.0.close();
        self.0.wait().await;
    }

    /// The node waits for as long as the token lives.
    pub(super) fn begin(&self) -> PgWireResult<TaskTrackerToken> {
        let token = self.0.token();
        match self.0.is_closed() {
            true => Err(failure(Code::Unavailable.error("this node is stopping: connect again"))),
            false => Ok(token),
        }
    }
}
