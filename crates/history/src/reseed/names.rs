//! Decides which database holds each name, when the homes, the lake and the catalog disagree.
//!
//! The three hear of creates and deletes apart, and a catalog that was put back may give out a name that is
//! in use. So a database that the catalog lacks may have rivals. [`holder`] picks one, and the others end.
//! Nothing is rebuilt until the catalog lists it, and a reseed doesn't succeed until it lists them all.

use super::outranked::ENDED;
use super::{ASKED_TOGETHER, Action, MOST_ROUNDS, Reseeding, Step};
use crate::interruptions::between_steps;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_control::DeletedDatabase;
use tidewater_lake::Database;
use tidewater_model::home::{DatabaseInfo, GroupRoute, GroupStatus};
use tidewater_model::{Code, DbId, GroupId, Result};

/// A database, and the group that has it or is to be given it.
pub(super) type Homed = (GroupId, DatabaseInfo);

/// The databases that may have one name, and whether each has whole rows at a home or in the lake.
type Claims = BTreeMap<DbId, bool>;

/// What is left to do about names once every group ships again.
#[derive(Default)]
pub(super) struct Naming {
    /// The databases with rows that the catalog lacked at the last survey.
    unlisted: Vec<DbId>,
    /// Those that a group holds, and whose names go to others.
    displaced: BTreeMap<DbId, Homed>,
    /// Those others.
    heirs: Vec<Homed>,
}

impl Naming {
    pub fn displaces(&self, db: DbId) -> bool {
        self.displaced.contains_key(&db)
    }
}

/// A name means the latest of its databases that have rows.
fn holder(claims: &Claims) -> Option<DbId> {
    claims.iter().map(|(db, has_rows)| (has_rows, *db)).max().map(|it| it.1)
}

/// A database of the lake's, as the catalog is to list it.
pub(super) fn homed(it: &Database) -> Homed {
    let (db, name, app, position) = (it.db, it.name.clone(), it.app, it.position());
    (it.group, DatabaseInfo { db, name, app, position, ..DatabaseInfo::default() })
}

impl Reseeding {
    /// Frees each name for its holder, except that a rival which a group holds ends only later.
    pub(super) async fn settle_names(&mut self, held: Vec<(GroupId, &DatabaseInfo)>) -> Result<()> {
        let is_home = |(group, it): &(GroupId, &DatabaseInfo)| {
            self.owners.get(&it.db).is_some_and(|owner| owner.1 == *group)
        };
        let held = BTreeMap::from_iter(held.into_iter().filter(is_home).map(|it| (it.1.db, it)));
        let contests = self.find_contests(held.values().map(|it| it.1));
        let unheld = contests.iter().flat_map(Claims::keys).filter(|db| !held.contains_key(db));
        let unheld = Vec::from_iter(unheld.copied());
        self.look_again(&unheld).await?;
        if unheld.iter().any(|db| self.owners.contains_key(db)) {
            let cause = "a database is being made or moved, and another has its name: try again";
            return Err(Code::Unavailable.error(cause));
        }
        let mut ended = Vec::new();
        for claims in &contests {
            let holder = holder(claims).expect("a contest has claims");
            for (&db, &has_rows) in claims.iter().filter(|it| *it.0 != holder) {
                let (home, in_lake) = (held.get(&db), self.in_lake.get(&db));
                if self.has_ended_anywhere(db) {
                    // Its name was free for the holder, so any copy of it is an old one.
                    if let Some((group, _)) = home {
                        self.outranked.entry(*group).or_default().insert(db, ENDED);
                    }
                    ended.push(db);
                    continue;
                }
                let step = match (home, in_lake) {
                    (Some(&(group, it)), _) => {
                        self.naming.displaced.insert(db, (group, it.clone()));
                        Step::between(Action::Delete, group, Some(it), in_lake)
                    }
                    (None, Some(it)) => Step::between(Action::Delete, it.group, None, in_lake),
                    (None, None) => Step::forgetting(&self.listings[&db]),
                };
                self.steps.lock().push(Step { discards_writes: has_rows, ..step });
                ended.extend(home.is_none().then_some(db));
            }
            if claims.keys().any(|db| self.naming.displaces(*db)) {
                let at_home = held.get(&holder).map(|(group, it)| (*group, (*it).clone()));
                self.naming.heirs.push(at_home.unwrap_or_else(|| homed(&self.in_lake[&holder])));
            }
        }
        self.check_consent()?;
        self.list_as_deleted(&ended).await?;
        self.note_deleted(&ended).await
    }

    /// The claims to each name that several databases have. Among those that it lists, the catalog has
    /// no such name, so one of them is always a database that it lacks.
    fn find_contests<'a>(&mut self, held: impl Iterator<Item = &'a DatabaseInfo>) -> Vec<Claims> {
        let served = held.filter(|it| !it.is_hidden && !self.has_ended_anywhere(it.db));
        let in_lake = self.ownerless().filter(|it| self.is_wanted(it));
        let mut with_rows = Vec::from_iter(served.map(|it| (it.db, it.name.as_str())));
        with_rows.extend(in_lake.map(|it| (it.db, it.name.as_str())));
        let unlisted = with_rows.iter().filter(|it| !self.listings.contains_key(&it.0));
        let (unlisted, names): (Vec<_>, BTreeSet<_>) = unlisted.copied().unzip();
        let listed = self.listings.values().filter(|it| !it.has_ended());
        let all = (listed.map(|it| (it.db, it.name.as_str(), false)))
            .chain(with_rows.into_iter().map(|(db, name)| (db, name, true)));
        let mut contests = BTreeMap::<_, Claims>::new();
        for (db, name, has_rows) in all.filter(|it| names.contains(it.1)) {
            contests.entry(name).or_default().insert(db, has_rows);
        }
        let contests = contests.into_values().filter(|it| it.len() > 1).collect();
        self.naming = Naming { unlisted, ..Naming::default() };
        contests
    }

    /// Their pasts are found by the catalog, and only what it lists can be erased.
    async fn list_as_deleted(&self, databases: &[DbId]) -> Result<()> {
        let known = databases.iter().filter_map(|db| self.in_lake.get(db));
        let deleted = known.map(|it| DeletedDatabase {
            deleted_at: self.lake.now(),
            ..super::merge::as_deleted(it)
        });
        match self.is_preview {
            true => Ok(()),
            false => self.control().list_deleted(&Vec::from_iter(deleted)).await,
        }
    }

    /// Comes once every group ships again, so that all the rows of a displaced database reach the lake's
    /// past. Users go on making databases meanwhile, so a name may have to be settled again.
    pub(super) async fn finish_naming(
        &mut self,
        groups: &[(GroupRoute, GroupStatus)],
    ) -> Result<()> {
        for _ in 0..MOST_ROUNDS {
            let Naming { unlisted, displaced, heirs } = std::mem::take(&mut self.naming);
            for (group, info) in displaced.values() {
                self.control().displace(*group, info).await?;
                between_steps()?;
            }
            for (group, info) in &heirs {
                self.control().relearn_databases(*group, &[info]).await?;
            }
            if heirs.is_empty() && self.are_listed(&unlisted).await? {
                return Ok(());
            }
            self.owners.clear();
            self.survey(groups).await?;
            self.see_to_the_homeless(&[]).await?;
        }
        Err(Code::OutcomeUnknown.error(
            "the catalog has yet to list every database, as names are being reused meanwhile",
        ))
    }

    async fn are_listed(&self, databases: &[DbId]) -> Result<bool> {
        for page in databases.chunks(ASKED_TOGETHER) {
            if self.control().listings_of(page).await?.len() < page.len() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

#[test]
fn a_name_goes_to_the_latest_database_that_has_rows() {
    let holder = |claims: [(u64, bool); 3]| holder(&claims.map(|it| (DbId(it.0), it.1)).into());
    assert_eq!(holder([(5, true), (7, true), (6, true)]), Some(DbId(7)));
    assert_eq!(holder([(5, true), (7, false), (6, true)]), Some(DbId(6)));
}
