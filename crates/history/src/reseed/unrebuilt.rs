//! Ends in the lake the databases that a reseed could not rebuild, if they are deleted with no stub.
//!
//! Reseeds up to 0.3.1 left none, so no home logs such a delete. Its log ends with the record that its
//! recovery began with, and that is how every lake node finds it. Any of them may end it.

use super::skip::is_a_skip;
use crate::History;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_lake::manifest::Head;
use tidewater_model::{DbId, Result};

const LOOK_TIME: Duration = Duration::from_millis(500);
/// A search reads every database's position, so one that has failed isn't soon repeated.
const SEARCH_AGAIN: Duration = Duration::from_secs(30);

impl History {
    /// Asks nothing of the store or the catalog in a cluster that has never lost records.
    pub(crate) async fn keep_ending_the_unrebuilt(self) {
        let (lake, mut losses, mut unrebuilt) = (&self.0.lake, Vec::new(), BTreeSet::new());
        loop {
            tokio::time::sleep(LOOK_TIME).await;
            let head = lake.last_seen_head();
            let Some(lineage) = head.lineage.as_ref().filter(|_| !is_being_reseeded(&head)) else {
                continue;
            };
            if lineage.lost != losses {
                match lake.databases(is_a_skip).await {
                    Ok(found) => {
                        (losses, unrebuilt) = (lineage.lost.clone(), found.into_keys().collect());
                    }
                    Err(_) => tokio::time::sleep(SEARCH_AGAIN).await,
                }
            }
            if let Err(error) = self.end_if_deleted(&mut unrebuilt).await {
                tracing::warn!(%error, "the lake will look again for deletes that no home logged");
            }
        }
    }

    /// Also forgets those that have ended, or have a home again.
    async fn end_if_deleted(&self, unrebuilt: &mut BTreeSet<DbId>) -> Result<()> {
        if unrebuilt.is_empty() {
            return Ok(());
        }
        let (lake, control) = (&self.0.lake, &self.0.control);
        let newest = lake.newest_of(&Vec::from_iter(unrebuilt.iter().copied())).await?;
        unrebuilt.retain(|db| newest.get(db).is_some_and(is_a_skip));
        let listings = control.listings_of(&Vec::from_iter(unrebuilt.iter().copied())).await?;
        // Until its delete has finished, a group may hold it.
        let deleted = listings.iter().filter(|it| it.has_ended());
        let mut deleted: Vec<_> = deleted.map(|it| it.db).collect();
        if deleted.is_empty() {
            return Ok(());
        }
        // One that was rebuilt after all has its adoption in a buffer, or else in the lake by now.
        for (group, _) in lake.head().await?.completeness() {
            let buffered = control.buffered(group).await?;
            deleted.retain(|db| !buffered.firsts.contains_key(db));
        }
        lake.end(&deleted, is_a_skip).await.map(drop)
    }
}

/// A reseed ends such databases itself.
fn is_being_reseeded(head: &Head) -> bool {
    head.completeness().any(|(group, _)| head.is_reseeding(group))
}
