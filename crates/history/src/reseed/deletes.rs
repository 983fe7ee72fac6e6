//! Finds the databases that have ended, when the catalog and the lake have both lost that.

use super::{ASKED_TOGETHER, Action, Reseeding};
use std::collections::BTreeSet;
use tidewater_control::{Listing, several_at_once};
use tidewater_lake::Database;
use tidewater_model::home::DatabaseInfo;
use tidewater_model::{DbId, GroupId, Result};

impl Reseeding {
    pub(super) fn is_deleted(&self, db: DbId) -> bool {
        self.deleted.contains(&db)
            || self.is_erased(db)
            || self.listings.get(&db).is_some_and(Listing::is_deleted)
    }

    pub(super) fn has_ended_anywhere(&self, db: DbId) -> bool {
        self.is_deleted(db) || self.in_lake.get(&db).is_some_and(Database::is_deleted)
    }

    pub(super) fn is_erased(&self, db: DbId) -> bool {
        self.control().router().net().erased().contains(db)
    }

    pub(super) fn unheld(&self) -> impl Iterator<Item = &Listing> {
        self.listings.values().filter(|it| it.is_live() && !self.owners.contains_key(&it.db))
    }

    /// Asks the groups about each database that is thought alive, and that none of them holds.
    pub(super) async fn relearn_deletes(&mut self) -> Result<()> {
        let unheld = self.homeless().map(|it| it.db).chain(self.unheld().map(|it| it.db));
        let unheld: Vec<_> = BTreeSet::from_iter(unheld).into_iter().collect();
        let mut deleted = Vec::new();
        for page in unheld.chunks(ASKED_TOGETHER) {
            let asks = self.routes.keys().map(|group| self.control().deleted_in(*group, page));
            deleted.extend(several_at_once(asks.collect()).await?.concat());
        }
        self.note_deleted(&deleted).await
    }

    /// A catalog from before an erasure has that database live. Its name is freed at once if no group
    /// has it to delete, or if another database is served under that name.
    pub(super) async fn relearn_erasures(&mut self, mut held: Vec<&DatabaseInfo>) -> Result<()> {
        held.retain(|it| !self.is_erased(it.db));
        let names: BTreeSet<_> = held.iter().map(|it| &it.name).collect();
        let (mut ended, mut to_delete) = (Vec::new(), Vec::new());
        for it in self.listings.values().filter(|it| self.is_erased(it.db) && !it.has_ended()) {
            match self.owners.contains_key(&it.db) && !names.contains(&it.name) {
                true => to_delete.push(it.db),
                false => ended.push(it.db),
            }
        }
        if !self.is_preview {
            for page in to_delete.chunks(ASKED_TOGETHER) {
                self.control().delete_again(page).await?;
            }
        }
        self.note_deleted(&ended).await
    }

    /// The databases whose deletes a stopped group has yet to ship. One may have come from a group
    /// that was reseeded before it, and so be in no list.
    pub(super) async fn find_deletes_in(
        &mut self,
        group: GroupId,
        buffered: &[DbId],
    ) -> Result<BTreeSet<DbId>> {
        if self.is_preview {
            return Ok(BTreeSet::new());
        }
        let mut deleted = Vec::new();
        for page in buffered.chunks(ASKED_TOGETHER) {
            deleted.extend(self.control().deleted_in(group, page).await?);
        }
        // An old copy of it may still be in a group whose turn is to come.
        self.look_again(&deleted).await?;
        self.in_lake.extend(self.lake.newest_of(&deleted).await?);
        self.seen_to.retain(|db| deleted.binary_search(db).is_err());
        self.note_deleted(&deleted).await?;
        Ok(deleted.into_iter().collect())
    }

    /// Users go on deleting databases, and revoking their tokens, until the group has stopped. So this
    /// comes after that, for each database that it might be given back.
    pub(super) async fn list_again(&mut self, group: GroupId) -> Result<()> {
        if self.is_preview || group == GroupId::CATALOG {
            return Ok(());
        }
        let lost = self.homeless().filter(|it| it.group == group || self.target_of(it) == group);
        for page in lost.map(|it| it.db).collect::<Vec<_>>().chunks(ASKED_TOGETHER) {
            let listed = self.control().listings_of(page).await?;
            self.listings.extend(listed.into_iter().map(|it| (it.db, it)));
        }
        Ok(())
    }

    /// Frees the names of the databases that have ended in the lake, or whose only copies were dropped. A
    /// delete finds no home for those, and old pointers may lead it in a circle.
    pub(super) async fn finish_deletes(&mut self) -> Result<()> {
        let mut ended = self.control().unfinished_deletes().await?;
        let deleted = BTreeSet::from_iter(
            self.steps.lock().iter().filter(|it| it.action == Action::Delete).map(|it| it.id),
        );
        ended.extend(&deleted);
        let newest = self.lake.newest_of(&ended).await?;
        ended.retain(|db| newest.get(db).map_or(deleted.contains(db), Database::is_deleted));
        self.look_again(&ended).await?;
        ended.retain(|db| !self.owners.contains_key(db));
        self.note_deleted(&ended).await
    }

    pub(super) async fn note_deleted(&mut self, databases: &[DbId]) -> Result<()> {
        self.deleted.extend(databases);
        for db in databases {
            self.listings.get_mut(db).into_iter().for_each(Listing::delete);
        }
        match self.is_preview {
            true => Ok(()),
            false => self.control().forget_lost(&[], databases, &[]).await,
        }
    }
}
