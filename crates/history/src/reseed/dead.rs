//! What a reseed leaves to a write-off.
//!
//! A reseed passes over a group of which a majority has been declared dead. But that may only be cut
//! off, and serve on under its lease. So no database that it may have is given another home.

use super::Reseeding;
use std::collections::BTreeMap;
use tidewater_lake::Database;
use tidewater_model::home::GroupRoute;
use tidewater_model::{DbId, GroupId, Result};

impl Reseeding {
    pub(super) fn is_dead(&self, group: GroupId) -> bool {
        let is_gone = self.strays.contains(&group) || self.retired.contains(&group);
        !self.routes.contains_key(&group) && !self.emptied.contains(&group) && !is_gone
    }

    /// Whether the last home that the lake or the catalog knows of is a dead group.
    pub(super) fn is_with_the_dead(&self, database: &Database) -> bool {
        let Some(listed) = self.listings.get(&database.db) else { return false };
        let is_behind = listed.epoch < database.position().epoch;
        listed.is_wanted()
            && self.is_wanted(database)
            && self.is_dead(if is_behind { database.group } else { listed.home })
    }

    /// A write-off finds a database by the catalog. So that is told of each that no group holds, and
    /// that the lake has seen arrive in a dead group, or that was on its way to one.
    pub(super) async fn list_with_the_dead(&mut self) -> Result<()> {
        if self.listings.is_empty() {
            return Ok(());
        }
        let mut moves = self.control().unfinished_moves().await?;
        moves.retain(|(db, (target, _))| self.is_dead(*target) && !self.owners.contains_key(db));
        self.look_again(&Vec::from_iter(moves.iter().map(|it| it.0))).await?;
        let moves = BTreeMap::from_iter(moves);
        let home = |it: &Database| {
            let (listed, epoch) = (self.listings.get(&it.db)?, it.position().epoch);
            if self.is_with_the_dead(it) {
                return (listed.epoch < epoch).then_some((it.db, it.group, epoch));
            }
            let (target, left_in) = *moves.get(&it.db)?;
            (left_in >= epoch.max(listed.epoch)).then_some((it.db, target, left_in.next()))
        };
        let homes = Vec::from_iter(self.ownerless().filter_map(home));
        for (db, group, epoch) in &homes {
            self.listings.entry(*db).and_modify(|it| (it.home, it.epoch) = (*group, *epoch));
        }
        match self.is_preview {
            true => Ok(()),
            false => self.control().forget_lost(&[], &[], &homes).await,
        }
    }

    /// The databases that a group has sealed for a dead one, which may have adopted them.
    pub(super) async fn sealed_for_the_dead(
        &self,
        group: GroupId,
    ) -> Result<BTreeMap<DbId, GroupRoute>> {
        let (control, mut sealed) = (self.control(), BTreeMap::new());
        for target in control.mostly_dead().await?.iter().filter(|it| self.is_dead(it.group)) {
            let found = control.sealed_in(group, vec![target.group]).await?;
            sealed.extend(found.iter().map(|it| (it.db, target.clone())));
        }
        Ok(sealed)
    }
}
