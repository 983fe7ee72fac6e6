//! Refuses settings that disagree with what was fixed when the lake was made.

use crate::Lake;
use tidewater_model::{Code, Result};

impl Lake {
    /// A `head` that can't be read is not a matter of settings, and is reported elsewhere.
    pub async fn check_settings(&self) -> Result<()> {
        let head = self.objects.read_head().await.ok().flatten().map(|(head, _)| head);
        let head = head.filter(|head| head.check_cluster(self.net.cluster()).is_ok());
        let made_with = head.map_or(0, |head| head.shards.len() as u32);
        let wanted = self.options.config.shards;
        if made_with == 0 || made_with == wanted {
            return Ok(());
        }
        Err(Code::BadRequest.error(format!(
            "lake.shards is {wanted}, but this lake was made with {made_with}, and that can't \
             change: set it back to {made_with}"
        )))
    }
}
