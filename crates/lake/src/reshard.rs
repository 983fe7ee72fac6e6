//! Doubling the shards while the lake serves. See [`crate::manifest::Inherited`].

use crate::Lake;
use crate::protocol::Offer;
use std::time::Duration;
use tidewater_model::{Code, Result};
use tokio::time::Instant;

const RETRY_TIME: Duration = Duration::from_millis(200);

impl Lake {
    /// Returns once the lake has so many shards. That takes one commit.
    pub async fn reshard(&self, shards: u32) -> Result<()> {
        let give_up = Instant::now() + self.options.patience;
        // A lake that is only being made has no shards to split.
        self.view(None).await?;
        loop {
            let head = self.objects.newest().await?;
            head.check_split(shards)?;
            if head.shard_count() == shards {
                return Ok(());
            } else if Instant::now() >= give_up {
                return Err(Code::Unavailable.error(
                    "the lake's committer is not answering, and may yet split the shards: try again",
                ));
            }
            let offer = Offer { reshard: Some(shards), ..Offer::default() };
            if self.offer(head.committer, offer).await.is_none() {
                tokio::time::sleep(RETRY_TIME).await;
            }
        }
    }
}
