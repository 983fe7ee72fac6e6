//! Doubling the shards while the lake serves. See [`crate::manifest::Inherited`].

use crate::Lake;
use crate::manifest::Head;
use crate::needed::known_in_shard;
use crate::objects::Outcome;
use crate::protocol::Offer;
use std::sync::Arc;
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
            self.objects.planned(head.snapshot, |head| self.check_files_are_renewed(head)).await?;
            let offer = Offer { reshard: Some(shards), ..Offer::default() };
            if self.offer(head.committer, offer).await.is_none() {
                tokio::time::sleep(RETRY_TIME).await;
            }
        }
    }

    /// In a file with no checksums, a damaged database id shows only in the count of rows that
    /// compaction reads, and an heir doesn't know how many of them are its own.
    async fn check_files_are_renewed(&self, head: Arc<Head>) -> Outcome<()> {
        for shard in head.shard_ids() {
            let files = known_in_shard(&self.objects, &head, shard).await?.files;
            if files.iter().any(|file| file.tail.checksum.is_none()) {
                let message = "compaction is still rewriting files of 0.2.0 or earlier: try again \
                               later, and see `tidewater status` if that lasts";
                return Err(Code::Conflict.error(message).into());
            }
        }
        Ok(())
    }
}
