//! Finds the databases that have ended, when the catalog and the lake have both lost that.

use super::{ASKED_TOGETHER, Action, Reseeding, Step};
use std::collections::{BTreeMap, BTreeSet};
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

    pub(super) fn is_erased(&self, db: DbId) -> bool {
        self.control().router().net().erased().contains(db)
    }

    fn unheld(&self) -> impl Iterator<Item = &Listing> {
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

    /// Those of these databases that have been deleted, and of which no group has more for the lake.
    pub(super) async fn never_to_end(&self, mut alive: Vec<Database>) -> Result<Vec<Database>> {
        // The group that deleted it may have lost that. Until a delete has finished, one may hold it.
        alive.retain(|it| {
            self.deleted.contains(&it.db)
                || self.listings.get(&it.db).is_some_and(Listing::has_ended)
        });
        if alive.is_empty() {
            return Ok(alive);
        }
        let asks = self.routes.keys().map(|group| self.control().buffered(*group));
        for buffered in several_at_once(asks.collect()).await? {
            alive.retain(|it| !buffered.firsts.contains_key(&it.db));
        }
        let newest = self.lake.newest_of(&Vec::from_iter(alive.iter().map(|it| it.db))).await?;
        Ok(newest.into_values().filter(|it| !it.is_deleted()).collect())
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

    /// A delete finds no home for a database that a reseed has ended, and old pointers may lead it
    /// in a circle.
    pub(super) async fn finish_deletes(&mut self) -> Result<()> {
        let mut ended = self.lake.newest_of(&self.control().unfinished_deletes().await?).await?;
        ended.retain(|_, it| it.is_deleted());
        let mut ended = Vec::from_iter(ended.into_keys());
        self.look_again(&ended).await?;
        ended.retain(|db| !self.owners.contains_key(db));
        self.control().forget_lost(&[], &ended, &[]).await
    }

    /// A database that is served keeps its name. One that the catalog has given it to, and that no
    /// group holds, ends.
    pub(super) async fn free_names(&mut self, mut held: Vec<&DatabaseInfo>) -> Result<()> {
        held.retain(|it| {
            let has_ended = self.in_lake.get(&it.db).is_some_and(Database::is_deleted);
            !it.is_hidden && !has_ended && !self.listings.contains_key(&it.db)
        });
        let names: BTreeSet<_> = held.iter().map(|it| &it.name).collect();
        let is_displaced = |it: &&Listing| {
            names.contains(&it.name) && !self.in_lake.get(&it.db).is_some_and(Database::is_deleted)
        };
        let mut displaced: BTreeMap<_, _> =
            self.unheld().filter(is_displaced).map(|it| (it.db, it.clone())).collect();
        self.look_again(&Vec::from_iter(displaced.keys().copied())).await?;
        displaced.retain(|db, _| !self.owners.contains_key(db));
        self.steps.lock().extend(displaced.values().map(|it| match self.in_lake.get(&it.db) {
            None => Step::new(&it.name, it.home, Action::Forget),
            last => {
                Step { discards_writes: true, ..Step::between(Action::Delete, it.home, None, last) }
            }
        }));
        self.check_consent()?;
        let displaced: Vec<_> = displaced.into_keys().collect();
        if !self.is_preview {
            self.lake.end(&displaced, |_| true).await?;
        }
        self.seen_to.extend(&displaced);
        self.note_deleted(&displaced).await
    }

    /// A catalog that was put back may have given out a name that was in use. As everywhere, the
    /// name then means the latest of those databases, so the others end.
    pub(super) fn find_namesakes(&mut self, mut held: Vec<(GroupId, &DatabaseInfo)>) -> Result<()> {
        held.retain(|(group, it)| {
            let has_ended = self.in_lake.get(&it.db).is_some_and(Database::is_deleted);
            let is_home = self.owners.get(&it.db).is_some_and(|owner| owner.1 == *group);
            is_home && !it.is_hidden && !has_ended && !self.is_deleted(it.db)
        });
        held.sort_by(|(_, a), (_, b)| (&a.name, a.db).cmp(&(&b.name, b.db)));
        for all in held.chunk_by(|a, b| a.1.name == b.1.name).filter(|all| all.len() > 1) {
            self.steps.lock().extend(all[..all.len() - 1].iter().map(|(group, it)| Step {
                discards_writes: true,
                ..Step::between(Action::Delete, *group, Some(it), self.in_lake.get(&it.db))
            }));
            self.namesakes.push(all.iter().map(|(group, it)| (*group, (*it).clone())).collect());
        }
        self.check_consent()
    }

    /// Comes once every group ships again, so that all their rows reach the lake's past.
    pub(super) async fn end_namesakes(&self) -> Result<()> {
        for ((home, latest), earlier) in self.namesakes.iter().filter_map(|all| all.split_last()) {
            for (group, info) in earlier {
                self.control().displace(*group, info).await?;
            }
            self.control().relearn_databases(*home, &[latest]).await?;
        }
        Ok(())
    }

    async fn note_deleted(&mut self, databases: &[DbId]) -> Result<()> {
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
