//! Refuses settings that the lake has never had, and can't have had since its backup was made.

use crate::Lake;
use tidewater_model::{Code, Result};

impl Lake {
    /// A `head` that can't be read is not a matter of settings, and is reported elsewhere.
    pub async fn check_settings(&self) -> Result<()> {
        let head = self.objects.read_head().await.ok().flatten().map(|(head, _)| head);
        let head = head.filter(|head| head.check_cluster(self.net.cluster()).is_ok());
        let wanted = self.options.config.shards;
        let Some(head) = head.filter(|head| head.shard_counts().all(|count| count != wanted))
        else {
            return Ok(());
        };
        let shards = head.shard_count();
        // The lake may be from a backup that was made before a resharding.
        if head.check_split(wanted).is_ok() {
            tracing::warn!(
                "lake.shards is {wanted}, but this lake keeps its {shards} until you run \
                 `tidewater lake reshard {wanted}`"
            );
            return Ok(());
        }
        Err(Code::BadRequest.error(format!(
            "lake.shards is {wanted}, but this lake has {shards}: set it back to {shards}. To get \
             more, run `tidewater lake reshard`"
        )))
    }
}
