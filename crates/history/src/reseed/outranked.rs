//! Finds a group that serves a database which has moved on, because it was put back to before that.
//!
//! If no witness had heard of the move's seal, nothing else shows that the group is an old copy.

use super::{ASKED_TOGETHER, Reseeding};
use tidewater_model::home::GroupReply;
use tidewater_model::mend::Mend;
use tidewater_model::{GroupId, Result};

impl Reseeding {
    /// A move that is under way has sealed the copy before its target has it. So one that is not
    /// sealed after the survey, and is still there after that, belongs to no such move.
    pub(super) async fn serves_what_has_moved(&self, group: GroupId) -> Result<bool> {
        let Some(mut suspects) = self.outranked.get(&group).cloned() else { return Ok(false) };
        let targets = self.routes.keys().copied().collect();
        for sealed in self.control().sealed_in(group, targets).await? {
            suspects.remove(&sealed.db);
        }
        for page in Vec::from_iter(suspects.keys().copied()).chunks(ASKED_TOGETHER) {
            if let GroupReply::Databases(held) =
                self.control().mend(group, Mend::Find(page.into())).await?
                && held.iter().any(|it| it.position.epoch < suspects[&it.db])
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
