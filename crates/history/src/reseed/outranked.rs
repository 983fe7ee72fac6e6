//! Finds a group that serves a database which has moved on or been deleted, because it was put back
//! to before that.
//!
//! If no witness has the mark of that step, nothing else shows that the group is an old copy.

use super::{ASKED_TOGETHER, Reseeding};
use tidewater_control::Listing;
use tidewater_lake::Database;
use tidewater_model::home::{DatabaseInfo, GroupReply};
use tidewater_model::mend::Mend;
use tidewater_model::{Epoch, GroupId, Result};

/// What a delete outranks every copy with.
pub(super) const ENDED: Epoch = Epoch(u32::MAX);

impl Reseeding {
    /// Notes those of a group's copies of which another group, the lake or the catalog knows better.
    pub(super) fn note_outranked(&mut self, group: GroupId, held: &[DatabaseInfo]) {
        let later = |info: &DatabaseInfo| {
            let has_ended = self.in_lake.get(&info.db).is_some_and(Database::is_deleted)
                || self.listings.get(&info.db).is_some_and(Listing::has_ended);
            let elsewhere = self.owners.get(&info.db).map(|owner| owner.0);
            let in_lake = self.moved_on(group, info).map(|it| it.position().epoch);
            let latest = has_ended.then_some(ENDED).max(elsewhere).max(in_lake)?;
            (latest > info.position.epoch).then_some((info.db, latest))
        };
        let outranked = held.iter().filter(|it| !it.is_hidden).filter_map(later).collect();
        self.outranked.insert(group, outranked);
    }

    /// A move or a delete that is under way has sealed or removed the copy before anybody else knows
    /// of it. So one that is not sealed after the survey, and is still there after that, is stale.
    pub(super) async fn serves_a_stale_copy(&self, group: GroupId) -> Result<bool> {
        let mut suspects = self.outranked.get(&group).cloned().unwrap_or_default();
        if suspects.is_empty() {
            return Ok(false);
        }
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
