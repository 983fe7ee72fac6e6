//! Doubling the shards while the lake serves. See [`crate::manifest::Inherited`].

use crate::Lake;
use crate::manifest::Head;
use crate::needed::known_in_shard;
use crate::objects::Outcome;
use crate::protocol::Offer;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{Code, Result};
use tokio::time::Instant;

const RETRY_TIME: Duration = Duration::from_millis(200);
const LOADS_AT_ONCE: usize = 8;

impl Lake {
    /// Returns once the lake has so many shards. That takes one commit.
    pub async fn reshard(&self, shards: u32) -> Result<()> {
        // A lake that is only being made has no shards to split.
        let view = self.view(None).await?;
        if view.shards != shards {
            self.objects.latest().check_split(shards)?;
            self.check_shards_load().await?;
        }
        let give_up = Instant::now() + self.options.patience;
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

    /// A shard that is running keeps its databases' positions in memory, but its heirs must read them. This reads past
    /// the node's cache, as other nodes would.
    async fn check_shards_load(&self) -> Result<()> {
        let (stored, head) = self.as_stored().await?;
        let loads = Vec::from_iter(head.shard_ids().map(|it| stored.load(it).map_ok(drop)));
        let loaded = stream::iter(loads).buffer_unordered(LOADS_AT_ONCE).try_collect().await;
        loaded.map_err(|fault| match fault.is_damage() {
            true => Code::Conflict
                .error(format!("nothing was changed, as the new shards could not start: {fault}")),
            false => fault.into(),
        })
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
