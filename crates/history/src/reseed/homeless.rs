//! Sees to the databases that the lake or the catalog has, and no group holds.
//!
//! Each is rebuilt, ended in the lake, or forgotten. Which of those it is follows from what the three sides
//! have now, and not from what this run has done, so a run also finds what an earlier one has left.

use super::{Action, Reseeding, Step};
use std::collections::BTreeSet;
use tidewater_control::{Listing, several_at_once};
use tidewater_model::{DbId, GroupId, Result};

impl Reseeding {
    /// The groups that have just been `reseeded` have nothing more of these databases to ship.
    pub(super) async fn see_to_the_homeless(&mut self, reseeded: &[GroupId]) -> Result<()> {
        self.wait_for_the_rejoining().await?;
        let unshipped = self.unheld().filter(|it| !self.in_lake.contains_key(&it.db));
        let unshipped = Vec::from_iter(unshipped.map(|it| it.db));
        let homeless = self.homeless().map(|it| it.db).filter(|db| !self.seen_to.contains(db));
        let asked = Vec::from_iter(homeless.chain(unshipped.iter().copied()));
        self.look_again(&asked).await?;
        if !self.is_preview && !asked.is_empty() {
            self.listings = self.control().listings().await?;
        }
        // A write-off sees to those of a group that is dead.
        let is_dead = |it: &Listing| it.is_wanted() && self.is_dead(it.home);
        let left = self.homeless().filter(|it| !self.seen_to.contains(&it.db));
        let left = left.filter(|it| !self.listings.get(&it.db).is_some_and(is_dead));
        let (mut wanted, mut ended): (Vec<_>, Vec<_>) =
            left.cloned().partition(|it| self.is_wanted(it));
        // One that the catalog lacks is waiting for its name.
        wanted.retain(|it| self.is_preview || self.listings.contains_key(&it.db));
        let mut lost = Vec::from_iter(unshipped.iter().filter_map(|db| self.listings.get(db)));
        lost.retain(|it| it.is_live() && !is_dead(it) && !self.owners.contains_key(&it.db));

        let may_ship = |group| self.routes.contains_key(&group) && !reseeded.contains(&group);
        let places = ended.iter().map(|it| (it.db, it.group));
        let places = places.chain(lost.iter().map(|it| (it.db, it.home)));
        let coming = self.with_news(places.filter(|it| may_ship(it.1)).map(|it| it.0).collect());
        let coming = coming.await?;
        ended.retain(|it| !coming.contains(&it.db));
        lost.retain(|it| !coming.contains(&it.db));

        ended.iter().for_each(|it| self.note(Action::Delete, it.group, None, Some(it)));
        self.steps.lock().extend(lost.iter().copied().map(Step::forgetting));
        if !self.is_preview {
            self.lake.end(&Vec::from_iter(ended.iter().map(|it| it.db)), |_| true).await?;
            self.between_steps()?;
            let lost = Vec::from_iter(lost.iter().map(|it| it.db));
            self.control().forget_lost(&[], &lost, &[]).await?;
            let targets = BTreeSet::from_iter(wanted.iter().map(|it| self.target_of(it)));
            let catching_up = targets.into_iter().map(|group| self.control().catch_up(group));
            several_at_once(catching_up.collect()).await?;
        }
        self.recover(wanted).await
    }

    /// Those of which a group has more for the lake, or has given it more since the survey. A group lets
    /// go only of what the lake has, so the lake is asked last.
    async fn with_news(&self, databases: Vec<DbId>) -> Result<BTreeSet<DbId>> {
        if databases.is_empty() {
            return Ok(BTreeSet::new());
        }
        let asks = self.routes.keys().map(|group| self.control().buffered(*group));
        let buffers = several_at_once(asks.collect()).await?;
        let newest = self.lake.newest_of(&databases).await?;
        let has_news = |db: &DbId| {
            let [then, now] = [&self.in_lake, &newest].map(|it| it.get(db).map(|it| it.position()));
            then != now || buffers.iter().any(|it| it.firsts.contains_key(db))
        };
        Ok(databases.into_iter().filter(has_news).collect())
    }
}
